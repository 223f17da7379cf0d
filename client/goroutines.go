package client

import (
	"bytes"
	"runtime"
	"strconv"
)

// maxUntold is how many goroutines' failures a Writer remembers at least. It can't see that a goroutine has ended.
const maxUntold = 1 << 14

type goroutineID uint64

// thisGoroutine reads the id from the heading of a stack trace, "goroutine 7 [running]:". Go never uses one twice.
func thisGoroutine() goroutineID {
	var heading [40]byte
	digits, _, _ := bytes.Cut(bytes.TrimPrefix(heading[:runtime.Stack(heading[:], false)], []byte("goroutine ")), []byte(" "))
	id, _ := strconv.ParseUint(string(digits), 10, 64) // Without ids, all goroutines would count as one.
	return goroutineID(id)
}

// untold has the failures of each goroutine's writes, until a Flush of its own has reported them.
type untold struct {
	recent, older map[goroutineID]failures
}

func (u *untold) add(id goroutineID, more failures) {
	all := u.take(id)
	if all.add(more); u.recent == nil || len(u.recent) == maxUntold {
		u.recent, u.older = map[goroutineID]failures{}, u.recent
	}
	u.recent[id] = all
}

func (u *untold) take(id goroutineID) failures {
	all := u.older[id]
	all.add(u.recent[id])
	delete(u.older, id)
	delete(u.recent, id)
	return all
}
