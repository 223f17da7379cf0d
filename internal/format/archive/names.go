package archive

import (
	"context"
	"fmt"
	"runtime"
	"slices"

	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// maxParallelBlocks is above the number of runs that a busy table has, so that a
// lookup fetches its block of each in one round trip.
const maxParallelBlocks = 64

// Names is the archived part of a dedup index. It knows the names of the writes in the
// versions up to one root's Through. It is safe for concurrent use.
//
// Making one takes only the manifest. The blocks of its runs' summaries are loaded as lookups
// need them, or by Prefetch.
type Names struct {
	archive  *Archive
	manifest *Manifest
	parts    [len(AllSeries)][]part // of Keys and of Producers
}

var _ table.OlderNames = (*Names)(nil)

// part is a summary, and the runs that it stands for.
type part struct {
	*run
	// chain, if it is not nil, is the runs that this one's spans cover, itself last. Otherwise
	// the summary is its Bloom filter.
	chain []Segment
}

// Names returns the dedup index of root.
func (a *Archive) Names(ctx context.Context, root table.Root) (*Names, error) {
	m, err := a.Manifest(ctx, root)
	if err != nil {
		return nil, err
	}
	n := &Names{archive: a, manifest: m}
	for _, s := range []Series{Keys, Producers} {
		for rest := m.Segments[s]; len(rest) > 0; {
			length, bloomBytes := 1, rest[0].bloomBytes()
			for ; length < len(rest) && rest[length].Chained; length++ {
				bloomBytes += rest[length].bloomBytes()
			}
			// Spans cost 32 bytes for a producer or a gap, and filters 4.5 for a write. Whichever
			// is smaller is used.
			chain, last := rest[:length], &rest[length-1]
			if rest = rest[length:]; last.Spans > 0 && last.spanBytes() < bloomBytes && (length > 1 || last.Filter == nil) {
				n.parts[s] = append(n.parts[s], part{a.run(m.Table, last), chain})
				continue
			}
			for i := range chain {
				n.parts[s] = append(n.parts[s], part{run: a.run(m.Table, &chain[i])})
			}
		}
	}
	return n, nil
}

// ForgottenIn is that of table.Aging.
func (n *Names) ForgottenIn(e table.Epoch) uint64 {
	if runs := n.manifest.ExpiredKeys(e); runs > 0 {
		return n.manifest.Segments[Keys][runs-1].Last
	}
	return 0
}

// query is a name, made ready for any number of summaries.
type query struct {
	name    table.Name
	hash    hash
	probes  probes
	span    span
	hasSpan bool
}

func newQuery(name table.Name) query {
	h := hashOf(name)
	return query{name: name, hash: h, probes: probesOf(h)}
}

func (q *query) asSpan() span {
	if !q.hasSpan {
		q.span, q.hasSpan = spanOf(q.name), true
	}
	return q.span
}

// rulesOut reports whether the blocks that are loaded show that p lacks a name.
func (p *part) rulesOut(q *query) bool {
	if p.chain == nil {
		if p.Filter != nil {
			return !bloom(p.Filter).mayHold(q.probes.in(&p.Segment))
		}
		block := p.bloom[scale(q.hash.hi, len(p.bloom))].get()
		return block != nil && !bloom(*block).mayHold(q.probes.in(&p.Segment))
	}
	i := 0
	if len(p.spans) > 1 {
		index := p.index.get()
		if index == nil {
			return false
		}
		i = max(spans(index.Fences).before(q.asSpan()), 0)
	}
	block := p.spans[i].get()
	return block != nil && !spans(*block).hold(q.asSpan())
}

// covers reports whether r's spans cover s, and loads what it needs for that.
func (r *run) covers(ctx context.Context, s span) (bool, error) {
	block, err := r.spansAround(ctx, s)
	return err == nil && block.hold(s), err
}

// spansAround loads the block with the last span that does not start after s, or else the first block.
func (r *run) spansAround(ctx context.Context, s span) (spans, error) {
	if len(r.spans) == 0 {
		return nil, r.failed(table.ErrMalformed)
	}
	i := 0
	if len(r.spans) > 1 {
		index, err := r.loadIndex(ctx)
		if err != nil {
			return nil, err
		}
		i = max(spans(index.Fences).before(s), 0)
	}
	return r.loadSpans(ctx, i)
}

// filterHolds reports whether r's Bloom filter may hold a name, and loads what it needs for that.
func (r *run) filterHolds(ctx context.Context, q *query) (bool, error) {
	if r.Filter != nil {
		return bloom(r.Filter).mayHold(q.probes.in(&r.Segment)), nil
	}
	block, err := r.loadBloom(ctx, scale(q.hash.hi, len(r.bloom)))
	return err == nil && block.mayHold(q.probes.in(&r.Segment)), err
}

// MayHold is false only if no archived write has this name. It does no I/O, so it is also true
// if a block that could tell is not loaded.
func (n *Names) MayHold(name table.Name) bool {
	q, parts := newQuery(name), n.parts[seriesOf(name)]
	// Go has no prefetch. This loop is short enough for the runs' cache misses to overlap.
	var touched byte
	for i := range parts {
		if slots := parts[i].bloom; parts[i].chain == nil {
			if block := slots[scale(q.hash.hi, len(slots))].value.Load(); block != nil {
				touched |= bloom(*block).line(&q.probes[0])[0]
			}
		}
	}
	runtime.KeepAlive(touched)
	for i := range parts {
		if !parts[i].rulesOut(&q) {
			return true
		}
	}
	return false
}

// Lists is MayHold, having loaded the blocks that could tell.
func (n *Names) Lists(ctx context.Context, name table.Name) (bool, error) {
	q := newQuery(name)
	parts, err := n.candidates(n.archive.forLookup(ctx, n.manifest), &q)
	return len(parts) > 0, err
}

// candidates returns the parts whose summaries may hold a name, even if others could not be read.
// One failure does not stop the rest, so that all damaged runs are found at once.
func (n *Names) candidates(ctx context.Context, q *query) ([]*part, error) {
	var parts []*part
	for s, i := seriesOf(q.name), 0; i < len(n.parts[s]); i++ {
		if p := &n.parts[s][i]; !p.rulesOut(q) {
			parts = append(parts, p)
		}
	}
	var group contain.Group
	group.SetLimit(maxParallelBlocks)
	for i, p := range parts {
		s := q.asSpan()
		group.Go(func() (err error) {
			var may bool
			if p.chain != nil {
				may, err = p.covers(ctx, s)
			} else {
				may, err = p.filterHolds(ctx, q)
			}
			if !may {
				parts[i] = nil
			}
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(parts, func(p *part) bool { return p == nil }), err
}

// Lookup returns the landing of the archived write with this name, if there is one. If the runs
// have been replaced and deleted meanwhile it fails with store.ErrNotFound: load newer Names.
func (n *Names) Lookup(ctx context.Context, name table.Name) (table.Landing, bool, error) {
	q, ctx := newQuery(name), n.archive.forLookup(ctx, n.manifest)
	parts, failure := n.candidates(ctx, &q)
	for _, p := range slices.Backward(parts) {
		landing, ok, err := p.lookup(ctx, n.manifest, &q)
		// A run that could not be read may have a newer landing of a stream's name, or of a key that has lapsed.
		lapses := name.Kind == table.ByKey && n.manifest.lapseOf(landing.Version) != 0
		if mayHaveNewer := name.Kind == table.ByStream || lapses; ok && (failure == nil || !mayHaveNewer) {
			return landing, true, nil
		}
		if err != nil {
			failure = err
		}
	}
	return table.Landing{}, false, failure
}

func (p *part) lookup(ctx context.Context, m *Manifest, q *query) (table.Landing, bool, error) {
	if q.name.Kind == table.ByStream && p.chain != nil {
		return p.lookupNewest(ctx, q)
	}
	// Each run's spans cover those before it, so the name is in the first that covers it.
	found := p.run
	for low, high := 0, len(p.chain)-1; low < high; {
		middle := (low + high) / 2
		r := p.archive.run(p.table, &p.chain[middle])
		switch covered, err := r.covers(ctx, q.asSpan()); {
		case err != nil:
			return table.Landing{}, false, err
		case covered:
			high, found = middle, r
		default:
			low = middle + 1
		}
	}
	landing, ok, err := found.find(ctx, q.hash)
	if err == nil && !ok && p.chain != nil {
		if m.mayHaveGivenUpBefore(found.First) && !found.Unsigned() {
			return p.lookupNewest(ctx, q) // It may have landed again since.
		}
		// Otherwise spans are exact, and a wrong "no" would double the write.
		err = found.failed(fmt.Errorf("%w: its spans list %s, but its bucket does not", ErrDamaged, q.name))
	}
	return landing, ok, err
}

// lookupNewest asks a chain's runs one by one, for a name that its spans can't place. Of a stream's name they
// say only that the stream exists. Such a name is nearly always recent, so it starts with the newest run.
func (p *part) lookupNewest(ctx context.Context, q *query) (landing table.Landing, ok bool, err error) {
	for i := len(p.chain) - 1; i >= 0 && !ok && err == nil; i-- {
		r := p.archive.run(p.table, &p.chain[i])
		if ok, err = r.filterHolds(ctx, q); ok {
			landing, ok, err = r.find(ctx, q.hash)
		}
	}
	return landing, ok, err
}
