// Package buffers lends memory for bytes that are needed only for a moment, such as a message on its way to a socket.
// That memory is still in a cache when it is next lent, and the collector never has to free it.
package buffers

import (
	"math/bits"
	"sync"
)

// Below least, new memory costs less than a pool does.
const least = 512

// pools has one for least, and for each doubling of that up to 4 MiB.
var pools [14]sync.Pool

func classOf(size int) int { return bits.Len(uint(size-1) / least) }

// Get returns an empty buffer with room for size bytes, and for fewer than twice as many.
func Get(size int) []byte {
	class := classOf(size)
	if size <= least/2 || class >= len(pools) {
		return make([]byte, 0, size)
	}
	if b, ok := pools[class].Get().(*[]byte); ok {
		return *b
	}
	return make([]byte, 0, least<<class)
}

// Put takes back a buffer from Get, which nothing may use afterwards.
func Put(b []byte) {
	if class := classOf(cap(b)); class < len(pools) && cap(b) == least<<class {
		pools[class].Put(new(b[:0]))
	}
}
