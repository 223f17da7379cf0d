//go:build !linux

package main

// move has nothing to do where jobs are not pinned.
func (*job) move([]int) {}
