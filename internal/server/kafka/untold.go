package kafka

import (
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
)

// A batch that waits for an earlier one is soon answered with an error, but its write goes on, and lands together with that
// earlier one. The producer then sends such batches again, oldest first. If each took an upload, the holder's answer and
// a stamp only to be found a repeat, a producer could fall behind faster than it caught up.
//
// So a node remembers the writes whose outcomes it has not told, and a retry gets the outcome of that very write.
// That is only a late answer to the first try, so it needs no evidence of its own. Forgetting a write costs only time.

const (
	// The untold writes have so many bytes, of which each takes about untoldBytes besides its stream's name.
	untoldCacheBytes, untoldBytes = 8 << 20, 512
	// untoldFor is for how long after it began a write answers retries. It is too short for a producer's epochs to go round.
	untoldFor = 30 * time.Second
)

// writeKey is the same for two batches only if one is a retry of the other, and the holder would judge both alike.
type writeKey struct {
	self          table.Incarnation
	table         table.ID
	generation    uint64
	name          table.Name
	digest        uint64
	timestamp     int64
	resumesBefore uint64
}

// begun is the write of a batch that has a producer id. Its outcome is set before done is closed.
type begun struct {
	key     writeKey
	at      time.Time
	done    chan struct{}
	receipt table.Receipt
	offset  int64
	err     error
}

func (w *begun) ended() bool {
	select {
	case <-w.done:
		return true
	default:
		return false
	}
}

// rejoin reports whether b is the retry of an untold write, which then ends it. Otherwise b's own write must begin.
func (s *Server) rejoin(b *batch, records *kmsg.RecordBatch, w *write.Write) bool {
	key := writeKey{s.Writes.Status().Self, w.Table, w.Generation, w.Name, w.Digest, records.FirstTimestamp, w.ResumesBefore}
	if first, ok := s.untold.Get(key); ok && time.Since(first.at) < untoldFor && (!first.ended() || first.err == nil) {
		b.write, b.done, b.rejoined = first, first.done, true
		return true
	}
	b.write = &begun{key: key, at: time.Now(), done: b.done}
	return false
}

// noteTold takes what a batch's producer is told.
func (s *Server) noteTold(b *batch, err error) {
	w := b.write
	b.write = nil // since an idle stream keeps its last batch
	switch {
	case w == nil:
	case err != nil && !b.rejoined:
		s.untold.Add(w.key, w, untoldBytes+int64(len(w.key.name.Key)))
	case err == nil && b.rejoined:
		s.untold.Remove(w.key)
	}
}
