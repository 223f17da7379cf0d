//go:build !linux

package tuning

// AskForHugePages does something only on Linux.
func AskForHugePages() {}
