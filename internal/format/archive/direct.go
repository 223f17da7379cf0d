package archive

import (
	"context"

	"github.com/turntable-db/turntable/internal/table"
)

// This file makes a segment straight from its records, as checkpoints and compactions would have made it in the end.
// None depends on another, so the benchmark can make an hour's side by side (package bench/age).

// NewSeriesAddition is NewAddition for one series, at the newest format. The records need only have the writes that belong in it.
//
// before is for a final run of Producers that follows another. It has the last earlier name of each producer, none of
// which may have left a gap since sequence 1. The run then carries on their chain.
func NewSeriesAddition(s Series, records []table.Record, before []table.Name) (a Addition) {
	p := segmentOf(records)
	if len(before) == 0 {
		a.bytes = encodeSeries(table.NewestFormat(), s, &p, records)
	} else {
		entries, landed := namesOf(s, records)
		chain := append(make([]span, 0, len(landed)+len(before)), landed...)
		for _, name := range before {
			chain = append(chain, span{spanOf(name).producer, 1, name.Sequence})
		}
		if chain = joinSpans(chain); len(chain) <= maxChainSpans {
			landed, p.Chained = chain, true
		}
		p.ThirdLine = true
		writeRun(&a.bytes, &p, entries, joinSpans(landed))
	}
	if a.bytes != nil {
		a.segments[s] = []Segment{p}
	}
	return a
}

// UploadFinal stores such an addition in an object of its own. It returns its segment, if it has one, as a final one.
func (a *Archive) UploadFinal(ctx context.Context, s Series, addition Addition, newKey func() string) (final []Segment, err error) {
	if final = addition.segments[s]; len(final) > 0 {
		final[0].Final = true
		err = a.upload(ctx, &final[0], s, addition.bytes, newKey)
	}
	return final, err
}

// Size returns how many bytes it has.
func (a Addition) Size() int { return len(a.bytes) }
