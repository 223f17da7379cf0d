package catalog

import (
	"time"

	"github.com/turntable-db/turntable/internal/sys/lru"
)

const (
	// A tail is long if it takes more than one part in longShare of the room for the others.
	longShare = 4
	// The long ones have so many times that room, which takes the longest that a tail may become.
	longRoom     = 2
	longIdleLife = 3 * time.Second
)

// keptTails holds tails by their tables' names. A long one is read from the catalog again, whole, by each round of readers that
// finds it missing, which takes the CPU that its checkpoint needs. So the long ones have room of their own, in
// which the last stays whatever its size. They neither drive the short ones out, nor are driven out by them.
type keptTails struct {
	short, long *lru.Cache[string, keptTail]
	longFrom    int64
}

func newKeptTails(bytes int64) *keptTails {
	return &keptTails{
		short:    lru.New[string, keptTail](lru.Config{Bytes: bytes, MaxIdle: tailIdleLife, Sweeps: true}),
		long:     lru.New[string, keptTail](lru.Config{Bytes: longRoom * bytes, MaxIdle: longIdleLife, Sweeps: true, KeepNewest: true}),
		longFrom: bytes / longShare,
	}
}

func (k *keptTails) Get(name string) (keptTail, bool) {
	if tail, ok := k.short.Get(name); ok {
		return tail, true
	}
	return k.long.Get(name)
}

func (k *keptTails) Add(name string, tail keptTail, bytes int64) {
	into, other := k.short, k.long
	if bytes > k.longFrom {
		into, other = other, into
	}
	into.Add(name, tail, bytes)
	other.Remove(name)
}

func (k *keptTails) Remove(name string) {
	k.short.Remove(name)
	k.long.Remove(name)
}
