package maintain

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// This file decides when a table's checkpoint is due. It does no I/O and reads no clock.
//
// A checkpoint costs three PUTs whatever its size, and a tail costs memory for as long as each
// of its writes waits. For a given total of waiting writes, the PUTs are fewest if each table's
// interval is in inverse proportion to the square root of its rate. That is what a bound on
// (writes in the tail) × (age of the oldest) gives.

// jitter is by how much each tail's age counts for more or less. Without it, tables that began
// together would make their checkpoints together for ever.
const jitter = 0.4

// haste is how many times as fast tails age while some packs have a single copy, or the catalog is nearly full.
const haste = 10

// backlog is the work that waits for a table's next checkpoint.
type backlog struct {
	since    time.Time // zero if there is none
	patience float64   // from 1-jitter to 1+jitter
	writes   int
	bytes    int64
	urgent   bool
}

// start notes that there is some work.
func (b *backlog) start(id table.ID, now time.Time) {
	if b.since.IsZero() {
		b.since, b.patience = now, 1+jitter*(2*fraction(fmt.Append(nil, id, now.UnixNano()))-1)
	}
}

// hurry makes the checkpoint due at once.
func (b *backlog) hurry(id table.ID, now time.Time) {
	b.start(id, now)
	b.urgent = true
}

// add puts back an earlier backlog, whose checkpoint has failed.
func (b *backlog) add(earlier backlog) {
	if !earlier.since.IsZero() {
		*b = backlog{earlier.since, earlier.patience, b.writes + earlier.writes, b.bytes + earlier.bytes, b.urgent || earlier.urgent}
	}
}

// fraction hashes b to a number from 0 to 1.
func fraction(b []byte) float64 {
	sum := sha256.Sum256(b)
	return float64(binary.BigEndian.Uint32(sum[:])) / (1 << 32)
}

func (l *Limits) due(b *backlog, now time.Time, epochLength time.Duration) bool {
	return !b.since.IsZero() && (b.urgent || l.exceeded(b.writes, b.bytes, float64(now.Sub(b.since))/float64(epochLength)/b.patience))
}

// exceeded reports whether a tail of this size, and this age in epochs, should be archived.
func (l *Limits) exceeded(writes int, bytes int64, age float64) bool {
	thrift := max(min(l.thrift, l.slowdown), 1)
	if writes < quietWrites {
		age /= max(l.slowdown, 1)
	} else {
		age /= thrift
	}
	return writes >= l.TailWrites || bytes >= l.TailBytes || age >= float64(l.TailEpochs) || float64(writes)*age >= l.TailWriteEpochs*thrift
}

// isBusy reports whether a tail has grown so fast that a checkpoint which hung for some seconds would slow its writers.
func (l *Limits) isBusy(tail []table.Record) bool {
	writes := 0
	for i := range tail {
		writes += len(tail[i].Writes)
	}
	return writes >= l.PartWrites
}

// settled reports whether a table has nothing to archive. A checkpoint cannot cover the
// version that it makes, so that one version alone is no reason for another.
func settled(s *table.Snapshot) bool {
	return s.Head.Version == 0 || s.Root.Erased || s.Root.Manifest != "" && s.Head.Version == s.Root.Through+1
}

// A standby keeps no state, since it changes every epoch. It goes by the epochs in the
// catalog, and counts only what landed standbyEpochs ago or earlier, which is a whole epoch at least.
const standbyEpochs = 2

// mayBeOverdue tells from a table's head and root whether its tail is worth a standby's reading.
func (l *Limits) mayBeOverdue(s *table.Snapshot) bool {
	// A tail that ages slowly is looked at as rarely.
	skipped := s.Head.Version-s.Root.Through < quietWrites && (s.Epoch+table.Epoch(s.ID))%table.Epoch(max(l.slowdown, 1)) != 0
	if settled(s) || skipped {
		return false
	}
	named, ok := table.EpochOf(s.Root.Manifest)
	sinceCheckpoint := float64(s.Epoch+l.LeadEpochs) - float64(named)
	return !ok || sinceCheckpoint >= standbyEpochs && l.exceeded(int(s.Head.Version-s.Root.Through), 0, (sinceCheckpoint-1)/(1+jitter))
}

// overdue reports whether even the most patient owner would have archived s's tail by now.
func (l *Limits) overdue(s *table.Snapshot) bool {
	var writes int
	var bytes int64
	oldest := s.Epoch
	for i := range s.Tail {
		// A checkpoint's epoch lies ahead, like those of its objects.
		if r := &s.Tail[i]; r.Kind != table.Checkpoint && r.Epoch+standbyEpochs <= s.Epoch {
			oldest, writes = min(oldest, r.Epoch), writes+len(r.Writes)
			for j := range r.Writes {
				bytes += r.Writes[j].File.Length
			}
		}
	}
	return writes > 0 && l.exceeded(writes, bytes, float64(s.Epoch-oldest-1)/(1+jitter))
}
