package archive

import (
	"context"
	"crypto/rand"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// A write whose rows are lost must land if it is sent again, so its name has to leave the dedup index. The index holds
// nothing that the history does not, and is made again from it. So the write gets a name that no client has, in both.
// One that may have lost only a part must neither land again nor be called a duplicate. It keeps its name, with table.LostDigest.

// GivenUp is the archived writes whose rows a restore has given up.
type GivenUp struct {
	// Writes has their places in Record.Writes, by version.
	Writes map[uint64][]int
	// Partly likewise has those that have lost something. Unless they are in Writes too, their names stay.
	Partly map[uint64][]int
	// Trimmed, if it is set, selects versions whose rows or rejects are lost, and whose records are too. A run has only hashes,
	// from which its spans can't be made again. So their names stay as well.
	Trimmed func(version uint64) bool
	// Settlements has those that are undone, each with how many rows are back, by version.
	Settlements map[uint64]int64
}

// Archived yields m's records of the versions first to last, but for those that are trimmed.
func (a *Archive) Archived(ctx context.Context, m *Manifest, first, last uint64) iter.Seq2[table.Record, error] {
	return func(yield func(table.Record, error) bool) {
		err := a.archived(ctx, m, max(first, m.Trimmed+1)-1, func(r table.Record) bool {
			return r.Version < first || r.Version <= last && yield(r, nil)
		})
		if err != nil {
			yield(table.Record{}, err)
		}
	}
}

// Forget replaces those of m's segments that have the names of some writes. newKey names a new segment.
func (a *Archive) Forget(ctx context.Context, m *Manifest, lost GivenUp, newKey func(Series) string) error {
	if len(lost.Writes)+len(lost.Partly)+len(lost.Settlements) == 0 && lost.Trimmed == nil {
		return nil
	}
	m.Unchunk()
	f := &forgetting{Archive: a, lost: lost, before: m.Clone(), after: m, newKey: newKey, producer: "lost-" + rand.Text()}
	versions := slices.AppendSeq(slices.Collect(maps.Keys(lost.Writes)), maps.Keys(lost.Partly))
	slices.Sort(versions)
	recountFrom := slices.Min(slices.AppendSeq([]uint64{math.MaxUint64}, maps.Keys(lost.Settlements)))
	for i, p := range f.before.Segments[History] {
		at, _ := slices.BinarySearch(versions, p.First)
		if hasNames := at < len(versions) && versions[at] <= p.Last; hasNames || p.Last >= recountFrom {
			if err := f.rewriteHistory(ctx, &m.Segments[History][i]); err != nil {
				return err
			}
		}
	}
	m.Head.Rows += f.back
	for _, s := range []Series{Keys, Producers} {
		if err := f.rewriteRuns(ctx, s); err != nil {
			return err
		}
	}
	return nil
}

type forgetting struct {
	*Archive
	lost          GivenUp
	before, after *Manifest
	newKey        func(Series) string
	producer      string // of the new names
	renamed       []renaming
	back          int64 // the rows of the settlements that have been undone so far
}

// renaming has the same name twice if only the digest has changed.
type renaming struct {
	version  uint64
	old, new table.Name
	digest   uint64
}

// rewriteHistory replaces p, and notes the names that it has changed.
func (f *forgetting) rewriteHistory(ctx context.Context, p *Segment) error {
	var out []byte
	w := historyWriter{out: &out}
	for r, err := range f.Archived(ctx, f.before, p.First, p.Last) {
		if err != nil {
			return err
		}
		for _, i := range f.lost.Writes[r.Version] {
			old := r.Writes[i].Name
			r.Writes[i].Name = f.nameInPlaceOf(old)
			f.renamed = append(f.renamed, renaming{r.Version, old, r.Writes[i].Name, r.Writes[i].Digest})
		}
		for _, i := range f.lost.Partly[r.Version] {
			if kept := &r.Writes[i]; !slices.Contains(f.lost.Writes[r.Version], i) {
				kept.Digest = table.LostDigest
				f.renamed = append(f.renamed, renaming{r.Version, kept.Name, kept.Name, kept.Digest})
			}
		}
		if count, ok := f.lost.Settlements[r.Version]; ok {
			r.Change.Removal, f.back = &table.Removal{Seen: r.Change.Removal.Seen}, f.back+count
		}
		r.TableRows += f.back
		encodeRecord(&w.raw, &r)
		w.added(1)
	}
	*p = Segment{First: p.First, Last: p.Last, Epoch: p.Epoch, Final: p.Final, Ends: p.Ends}
	w.finish(p)
	return f.upload(ctx, p, History, out, func() string { return f.newKey(History) })
}

// nameInPlaceOf returns one of the same series, so that no run becomes empty and none has to be added.
func (f *forgetting) nameInPlaceOf(old table.Name) table.Name {
	if seriesOf(old) == Keys {
		return table.Name{Kind: table.ByNode, Key: rand.Text()}
	}
	return table.Name{Kind: table.ByProducer, Key: f.producer, Sequence: uint64(len(f.renamed) + 1)}
}

// rewriteRuns replaces the runs that have one of the names, and the rest of their chains, whose spans list those too.
func (f *forgetting) rewriteRuns(ctx context.Context, s Series) error {
	var inChain []renaming
	for i, p := range f.before.Segments[s] {
		own := slices.DeleteFunc(slices.Clone(f.renamed), func(r renaming) bool {
			return seriesOf(r.old) != s || r.version < p.First || r.version > p.Last
		})
		if !p.Chained {
			inChain = nil
		}
		inChain = append(inChain, own...)
		if mayHaveTrimmed := f.lost.Trimmed != nil && p.First <= f.before.Trimmed; len(inChain) == 0 && !mayHaveTrimmed {
			continue
		}
		entries, landed, err := f.contentsOf(ctx, s, i)
		if err != nil {
			return err
		}
		if entries, err = f.moveEndsBack(ctx, &p, f.rename(entries, own), own); err != nil {
			return err
		}
		if s == Producers {
			landed = renameInSpans(landed, inChain)
		}
		var out []byte
		next := Segment{First: p.First, Last: p.Last, Epoch: p.Epoch, Final: p.Final, Chained: p.Chained, ThirdLine: p.ThirdLine}
		writeRun(&out, &next, entries, landed)
		if err := f.upload(ctx, &next, s, out, func() string { return f.newKey(s) }); err != nil {
			return err
		}
		f.after.Segments[s][i] = next
	}
	return nil
}

// contentsOf reads the i-th run of a series, or else makes it from the history.
func (f *forgetting) contentsOf(ctx context.Context, s Series, i int) (entries []entry, landed []span, err error) {
	r := f.run(f.before.Table, &f.before.Segments[s][i])
	if entries, err = r.entries(ctx, nil, 0, -1); err == nil {
		landed, err = r.allSpans(ctx, nil)
	}
	if IsDamage(err) {
		entries, landed, err = f.namesInHistory(ctx, f.before, s, i)
	}
	return entries, joinSpans(landed), err
}

func (f *forgetting) rename(entries []entry, renamed []renaming) []entry {
	type landing struct {
		hash
		version uint64
	}
	names := make(map[landing]renaming, len(renamed))
	for _, r := range renamed {
		names[landing{hashOf(r.old), r.version}] = r
	}
	for i := range entries {
		e := &entries[i]
		isStreamsEnd := e.Attempt == table.Attempt{}
		if r, ok := names[landing{e.hash, e.Version}]; ok {
			e.hash, e.Digest = hashOf(r.new), r.digest
		} else if f.lost.Trimmed != nil && e.Version <= f.before.Trimmed && f.lost.Trimmed(e.Version) && !isStreamsEnd {
			e.Digest = table.LostDigest
		}
	}
	return entries
}

// moveEndsBack makes each stream that has lost writes in p end after the last that it has kept there, so that its last writes can land again.
func (f *forgetting) moveEndsBack(ctx context.Context, p *Segment, entries []entry, renamed []renaming) ([]entry, error) {
	ends, moved := streamEnds{}, map[hash]bool{}
	for _, r := range slices.Backward(renamed) {
		if r.old.Kind != table.ByStream || r.old == r.new {
			continue
		}
		if moved[hashOf(r.old.End())] = true; p.First <= f.before.Trimmed { // Its last write that is kept may be a trimmed one.
			ends[r.old.End()] = table.Landing{Version: f.before.Trimmed, Digest: uint64(r.old.Place())}
		}
	}
	if len(moved) == 0 {
		return entries, nil
	}
	for r, err := range f.Archived(ctx, f.after, p.First, p.Last) {
		if err != nil {
			return nil, err
		}
		for i := range r.Writes {
			if w := &r.Writes[i]; w.Name.Kind == table.ByStream && moved[hashOf(w.Name.End())] {
				ends.add(&r, w)
			}
		}
	}
	return ends.appendTo(slices.DeleteFunc(entries, func(e entry) bool { return moved[e.hash] })), nil
}

// renameInSpans takes joined spans. That of a stream stays, since it says only that the stream may be found.
func renameInSpans(joined []span, renamed []renaming) (left []span) {
	var gone []span
	for _, r := range renamed {
		if left = append(left, spanOf(r.new)); r.old.Kind == table.ByProducer {
			gone = append(gone, spanOf(r.old))
		}
	}
	slices.SortFunc(gone, span.compare)
	for _, s := range joined {
		i, _ := slices.BinarySearchFunc(gone, s, span.compare)
		used := false // up to its last number, after which first may wrap around
		for ; i < len(gone) && gone[i].producer == s.producer && gone[i].first <= s.last; i++ {
			if gone[i].first > s.first {
				left = append(left, span{s.producer, s.first, gone[i].first - 1})
			}
			s.first, used = gone[i].first+1, gone[i].first == s.last
		}
		if !used {
			left = append(left, s)
		}
	}
	return joinSpans(left)
}
