package table

import (
	"cmp"
	"iter"
	"slices"

	"github.com/turntable-db/turntable/internal/format/pb"
)

// A user gives up a write whose pack is lost by deleting its version. The user has not asked for those rows to go,
// so a repeat of the write must not be called a duplicate. From that delete on, the write counts as having LostDigest.

// FormatGivenUp lets a Removal have a GivenUp.
const FormatGivenUp = FormatReceipts

// GivenUp is the writes of one version that a delete has found to be lost.
type GivenUp struct {
	Version uint64
	// Writes has their places in that version's Record.Writes.
	Writes []uint32
}

// GivesUp returns nil unless r is such a delete.
func (r *Record) GivesUp() *GivenUp {
	if r.Change.Removal == nil {
		return nil
	}
	return r.Change.Removal.GivenUp
}

// WithoutGivenUp returns some records, which are in order, with LostDigest for the writes that any of them gives up. It changes none of them.
func WithoutGivenUp(records []Record) []Record {
	result, cloned := records, false
	for i := range records {
		g := records[i].GivesUp()
		if g == nil {
			continue
		}
		at, found := slices.BinarySearchFunc(records, g.Version, func(r Record, version uint64) int { return cmp.Compare(r.Version, version) })
		if !found {
			continue // Its rows could still be read when it was archived.
		} else if !cloned {
			result, cloned = slices.Clone(records), true
		}
		writes := slices.Clone(result[at].Writes)
		for place := range g.Within(len(writes)) {
			writes[place].Digest = LostDigest
		}
		result[at].Writes = writes
	}
	return result
}

// Within yields the places, but none that a version with so many writes lacks.
func (g *GivenUp) Within(writes int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, place := range g.Writes {
			if int(place) < writes && !yield(int(place)) {
				return
			}
		}
	}
}

func (g *GivenUp) proto() *pb.GivenUp {
	if g == nil {
		return nil
	}
	return &pb.GivenUp{Version: g.Version, Writes: g.Writes}
}

func givenUpFromProto(p *pb.GivenUp) *GivenUp {
	if p == nil {
		return nil
	}
	return &GivenUp{p.Version, p.Writes}
}
