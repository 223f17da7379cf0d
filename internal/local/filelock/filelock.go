// Package filelock claims files and directories for one process. The kernel ends a claim
// when its process dies, so none is ever left stale.
package filelock

import (
	"errors"
	"os"
	"syscall"
)

// ErrHeld means that someone else has the lock.
var ErrHeld = errors.New("locked by another process")

// Try locks a file or directory without waiting. Closing the result unlocks it.
func Try(path string) (*os.File, error) { return lock(path, syscall.LOCK_EX|syscall.LOCK_NB) }

// Held reports whether someone has locked path with Try.
func Held(path string) bool {
	f, err := lock(path, syscall.LOCK_SH|syscall.LOCK_NB)
	if err == nil {
		f.Close()
	}
	return errors.Is(err, ErrHeld)
}

// AwaitRelease returns once no one has path locked with Try.
func AwaitRelease(path string) {
	if f, err := lock(path, syscall.LOCK_SH); err == nil {
		f.Close()
	}
}

func lock(path string, how int) (*os.File, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
		err = syscall.Flock(int(f.Fd()), how)
	}
	if err == nil {
		return f, nil
	}
	f.Close()
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, ErrHeld
	}
	return nil, err
}
