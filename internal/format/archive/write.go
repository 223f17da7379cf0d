package archive

import (
	"context"
	"fmt"

	"github.com/turntable-db/turntable/internal/table"
)

// Addition is the history and the names of some versions, encoded but not yet uploaded. They
// go into the same object as the manifest that first lists them, which saves a PUT.
type Addition struct {
	segments Segments // at most one in each series
	bytes    []byte
}

// NewAddition encodes records, which must be consecutive versions.
func NewAddition(records []table.Record) Addition {
	var (
		whole   = Segment{First: records[0].Version, Last: records[len(records)-1].Version}
		entries [len(AllSeries)][]entry
		landed  [len(AllSeries)][]span
		ends    = streamEnds{}
	)
	for i := range records {
		r := &records[i]
		// A checkpoint's epoch lies ahead, and would keep all these keys longer. Its own name
		// may go early: a repeat of it is refused anyway, since its base has been replaced.
		if r.Kind != table.Checkpoint {
			whole.Epoch = max(whole.Epoch, r.Epoch)
		}
		for j := range r.Writes {
			w := &r.Writes[j]
			s := seriesOf(w.Name)
			if s == Producers {
				landed[s] = append(landed[s], spanOf(w.Name))
			}
			entries[s] = append(entries[s], entryOf(r, w))
			ends.add(r, w)
		}
	}
	entries[Producers] = ends.appendTo(entries[Producers])

	var (
		out      []byte
		segments Segments
	)
	for _, s := range AllSeries {
		p := whole
		p.Offset = int64(len(out))
		switch {
		case s == History:
			writeHistory(&out, &p, records)
		case len(entries[s]) > 0:
			writeRun(&out, &p, entries[s], joinSpans(landed[s]))
		default:
			continue
		}
		segments[s] = []Segment{p}
	}
	return Addition{segments, out}
}

// Compact uploads one segment that can replace the segments from … to-1 of one of m's series.
// Only a compaction that starts right after the last final segment may be final.
func (a *Archive) Compact(ctx context.Context, m *Manifest, s Series, from, to int, final bool, newKey func() string) (Segment, error) {
	if finals := CountFinal(m.Segments[s]); from < finals || final && from > finals {
		return Segment{}, fmt.Errorf("a compaction from segment %d would leave the %d final segments out of order", from, finals)
	}
	var before *Segment
	if s == Producers && final && from > 0 {
		before = &m.Segments[s][from-1]
	}
	return a.combine(ctx, m.Table, s, Segment{Final: final}, m.Segments[s][from:to], before, newKey)
}

// combine completes p with all that some neighbours hold, and uploads it. before is as for compactRuns.
func (a *Archive) combine(ctx context.Context, id table.ID, s Series, p Segment, inputs []Segment, before *Segment, newKey func() string) (Segment, error) {
	p.First, p.Last = inputs[0].First, inputs[len(inputs)-1].Last
	var size int64
	for i := range inputs {
		p.Epoch, size = max(p.Epoch, inputs[i].Epoch), size+inputs[i].Size
	}

	var (
		out []byte
		err error
	)
	if s == History {
		out = make([]byte, 0, size)
		err = a.compactHistory(ctx, &out, &p, inputs)
	} else {
		err = a.compactRuns(ctx, &out, id, &p, inputs, before)
	}
	if err != nil {
		return Segment{}, err
	}
	err = a.upload(ctx, &p, s, out, newKey)
	return p, err
}
