package archive

import (
	"cmp"
	"context"
	"iter"

	"github.com/turntable-db/turntable/internal/table"
)

// This file makes a segment straight from its records, as checkpoints and compactions would have made it in the end.
// None depends on another, so the benchmark can make an hour's side by side (package bench/age).

// NewSeriesAddition is NewAddition for one series, at the newest format. The records come in stretches, and need only have the writes that belong in it.
//
// before is for a final run of Producers that follows another. It has the last earlier name of each producer, none of
// which may have left a gap since sequence 1. The run then carries on their chain.
func NewSeriesAddition(s Series, stretches iter.Seq[[]table.Record], before []table.Name) (a Addition) {
	var (
		p       Segment
		entries []entry
		landed  []span
	)
	history := historyWriter{out: &a.bytes}
	for records := range stretches {
		own := segmentOf(records)
		if p.First, p.Last, p.Epoch = cmp.Or(p.First, own.First), own.Last, max(p.Epoch, own.Epoch); s == History {
			history.add(records)
			continue
		}
		names, spans := namesOf(s, records)
		entries, landed = append(entries, names...), append(landed, spans...)
	}
	if landed = joinSpans(landed); len(before) > 0 {
		earlier := make([]span, len(before))
		for i, name := range before {
			earlier[i] = span{spanOf(name).producer, 1, name.Sequence}
		}
		if chain := unionOfSpans(nil, landed, joinSpans(earlier)); len(chain) <= maxChainSpans(len(entries)) {
			landed, p.Chained = chain, true
		}
	}
	if s == History {
		history.finish(&p)
	} else if len(entries) > 0 {
		p.ThirdLine = true
		writeRun(&a.bytes, &p, entries, landed)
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
