package mesh

import (
	"bytes"
	"slices"
	"testing"
)

func TestControlMessagesOvertakeRowsAndAreNotDroppedForThem(t *testing.T) {
	q := newQueue()
	serial := byte(0)
	add := func(c Channel, size, times int) {
		for range times {
			serial++
			q.add(append(frame{byte(c)}, bytes.Repeat([]byte{serial}, size)...))
		}
	}
	var sent []Channel
	var latest [channels]byte
	turn := func() bool {
		<-q.ready
		for _, frame := range q.take() {
			c, number := Channel(frame[0]), frame[len(frame)-1]
			if number <= latest[c] {
				t.Errorf("on channel %d, message %d came after %d", c, number, latest[c])
			}
			sent, latest[c] = append(sent, c), number
		}
		return len(q.ready) > 0
	}
	const large = 1<<20 - 100
	add(Cache, large, 20)
	add(Uploads, large, 20)
	turn()
	add(Commits, 100, 2)
	add(Probes, 100, 1)
	for range 5 {
		turn()
	}
	add(Uploads, large, 1)
	for turn() {
	}
	want := slices.Concat([]Channel{Uploads, Probes, Commits, Commits}, slices.Repeat([]Channel{Uploads}, 8), slices.Repeat([]Channel{Cache}, 8))
	if !slices.Equal(sent, want) {
		t.Errorf("sent %v, want %v", sent, want)
	}
}
