package table

import (
	"math"

	"github.com/turntable-db/turntable/internal/format/pb"
)

// After a restore, senders send their lost writes and deletes again, each sender at its own pace. They then land in another
// order than at first, and perhaps behind new writes. So each records where it had first landed, and that order can still be told.

// FormatFirstLandings lets a Write have a First.
const FormatFirstLandings = FormatReceipts

// FirstLanding is where a request had landed before a restore lost it. It is zero for any other request.
type FirstLanding struct {
	// Restore is the epoch of the last restore before that landing, or 0. A restore gives lost versions' numbers to new ones.
	Restore Epoch
	Version uint64
}

// AfterAll is the rank of a write that is newer than all which a restore has lost.
const AfterAll = math.MaxUint64

// RankSince returns a number that puts the record's i-th write in order with the versions that were made after one restore
// and before the next. It is the write's version among those, or 0 if it came before them all, or AfterAll.
func (r *Record) RankSince(restore Epoch, i int) uint64 {
	w := &r.Writes[r.NamedBy(i)]
	landing := FirstLanding{w.Attempt.Origin.RestoredIn(), r.Version}
	if landing.Restore > restore && w.First != (FirstLanding{}) {
		landing = w.First
	}
	switch {
	case landing.Restore < restore:
		return 0
	case landing.Restore > restore:
		return AfterAll
	}
	return landing.Version
}

// NamedBy returns the place of the write whose name a client repeats. That is i, unless the record's i-th write is a part.
func (r *Record) NamedBy(i int) int {
	for i > 0 && r.Writes[i].Name.Kind == ByPart {
		i--
	}
	return i
}

func (f FirstLanding) proto() *pb.FirstLanding {
	if f == (FirstLanding{}) {
		return nil
	}
	return &pb.FirstLanding{Restore: uint64(f.Restore), Version: f.Version}
}
