package commit

import (
	"maps"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// The writes of a stream (table/stream.go) land in order. They reach the holder in any order, and
// each waits in the queue until its stream has got as far as its first row.

// maxStreamEnds bounds the ends that a table's copy keeps although they are archived, on the smallest nodes.
const maxStreamEnds = 1 << 16

// streamEnds has the end of every stream that was written to above a version, which is index.from or an earlier one:
// a slow stream would otherwise need a request to the store for each of its writes.
type streamEnds struct {
	ends  map[string]streamEnd
	epoch table.Epoch // of the newest record
	swept table.Epoch
	// above is that version, and last the newest that it covers.
	above, last uint64
	// most is maxStreamEnds for this cluster's nodes, or 0 while that is not known.
	most int
}

type streamEnd struct {
	table.Landing
	epoch table.Epoch
}

func (s *streamEnds) remember(r *table.Record) {
	s.skipTo(r.Version - 1)
	s.epoch, s.last = max(s.epoch, r.Epoch), r.Version
	for i := range r.Writes {
		if w := &r.Writes[i]; w.Name.Kind == table.ByStream {
			if s.ends == nil {
				s.ends = map[string]streamEnd{}
			}
			s.ends[w.Name.Key] = streamEnd{w.EndLanding(r.Version), r.Epoch}
		}
	}
}

// skipTo notes that the versions up to one will not be remembered any more.
func (s *streamEnds) skipTo(version uint64) {
	if version > s.last {
		s.above, s.last = version, version
	}
}

// forget drops those ends up to an archived version that are old, and as many others as exceed the bound.
func (s *streamEnds) forget(through uint64) {
	s.skipTo(through)
	excess := len(s.ends) - max(s.most, maxStreamEnds)
	if s.swept == s.epoch && excess <= 0 {
		return
	}
	s.swept = s.epoch
	// A whole version's ends go or stay together, since the simulator's runs must not depend on a map's order.
	var crowdedUpTo uint64
	if excess > 0 {
		versions := make([]uint64, 0, len(s.ends))
		for _, e := range s.ends {
			versions = append(versions, e.Version)
		}
		slices.Sort(versions)
		crowdedUpTo = versions[excess-1]
	}
	maps.DeleteFunc(s.ends, func(_ string, e streamEnd) bool {
		goes := e.Version <= through && (e.Version <= crowdedUpTo || e.epoch+table.NameEpochs/2 < s.epoch)
		if goes {
			s.above = max(s.above, e.Version)
		}
		return goes
	})
	if len(s.ends) == 0 {
		s.ends = nil // a map never shrinks
	}
}

// findEnd is find for the name of a stream's end.
func (x *index) findEnd(name table.Name, a *archived) (landing table.Landing, known bool) {
	if end, ok := x.streams.ends[name.Key]; ok {
		return end.Landing, true
	}
	// Had the stream gone on since the store answered, its end would be in memory. So an answer outlasts checkpoints.
	// It must: a busy table has one every second, and lookups that wait for longer would all be in vain.
	if a.notUpTo != 0 && a.notUpTo >= x.streams.above {
		return a.found, true
	}
	*a = archived{}
	return x.ruleOut(name, a)
}
