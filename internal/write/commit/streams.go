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

// streamEnds has the end of every stream that was written to above index.from, and of some more:
// a slow stream would otherwise need a request to the store for each of its writes.
type streamEnds struct {
	ends  map[string]streamEnd
	epoch table.Epoch // of the newest record
	swept table.Epoch
	// most is maxStreamEnds for this cluster's nodes, or 0 while that is not known.
	most int
}

type streamEnd struct {
	table.Landing
	epoch table.Epoch
}

func (s *streamEnds) remember(r *table.Record) {
	s.epoch = max(s.epoch, r.Epoch)
	for i := range r.Writes {
		if w := &r.Writes[i]; w.Name.Kind == table.ByStream {
			if s.ends == nil {
				s.ends = map[string]streamEnd{}
			}
			s.ends[w.Name.Key] = streamEnd{w.EndLanding(r.Version), r.Epoch}
		}
	}
}

// forget drops those ends up to an archived version that are old, and as many others as exceed the bound.
func (s *streamEnds) forget(through uint64) {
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
		return e.Version <= through && (e.Version <= crowdedUpTo || e.epoch+table.NameEpochs/2 < s.epoch)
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
	if a.notUpTo < x.olderRoot.Through {
		*a = archived{} // the stream may have gone on since
	}
	return x.ruleOut(name, a)
}
