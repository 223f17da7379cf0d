//go:build !linux

package tuning

type hugePages struct{}

func (*hugePages) fit(bool) {}
