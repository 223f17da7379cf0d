package archive

import (
	"cmp"
	"context"
	"path"
	"slices"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// This file takes out of a manifest what the store has lost for good.

// ForgetRemoved takes rows that are in no file out of the lists of removed rows of m, which is one content's part of a manifest.
func (a *Archive) ForgetRemoved(ctx context.Context, m *Manifest, lost table.RowSet, newKey func() string) error {
	for _, l := range m.Removed.lists() {
		old, err := a.rowList(ctx, l)
		if err != nil {
			return err
		}
		if old.all.And(lost).IsEmpty() && len(l.data) <= maxInlineRowList { // GiveUpRowLists leaves longer ones.
			continue
		}
		next := &rowList{versions: old.versions, all: old.all.Without(lost)}
		for _, encoded := range old.sets {
			set, err := table.ParseRowSet(encoded)
			if err != nil {
				return err
			}
			next.sets = append(next.sets, set.Without(lost).Bytes())
		}
		if err := a.saveRowList(ctx, l, next, newKey); err != nil {
			return err
		}
	}
	return nil
}

// GiveUpHistory makes the history start after the last segment whose object is lost, and drops the lost runs of
// the dedup index that lie wholly before. It returns whether it changed anything.
func (m *Manifest) GiveUpHistory(lost func(object string) bool) (changed bool) {
	for i, p := range slices.Backward(m.Segments[History]) {
		if lost(p.Object) {
			m.Trimmed, m.Segments[History], changed = p.Last, m.Segments[History][i+1:], true
			break
		}
	}
	for _, s := range []Series{Keys, Producers} {
		for i := len(m.Segments[s]) - 1; i >= 0; i-- {
			if p := &m.Segments[s][i]; p.Last <= m.Trimmed && lost(p.Object) {
				m.dropRun(s, i)
				changed = true
			}
		}
	}
	if changed {
		m.Unchunk()
	}
	return changed
}

// dropRun ends the chain at the gap that it leaves, since the next run's spans need not cover the one before the gap.
func (m *Manifest) dropRun(s Series, i int) {
	if m.Segments[s] = slices.Delete(m.Segments[s], i, i+1); i < len(m.Segments[s]) {
		m.Segments[s][i].Chained = false
	}
}

// mayHaveGivenUpBefore reports whether any trimmed version before this one is in no run of Producers.
// A restore may have given up its run, whose names the spans of later runs then still list.
func (m *Manifest) mayHaveGivenUpBefore(version uint64) bool {
	next := uint64(1)
	for _, p := range m.Segments[Producers] {
		if p.First > next {
			break
		}
		next = p.Last + 1
	}
	return next < version && next <= m.Trimmed
}

// NarrowLostRuns follows GiveUpHistory. A lost run that begins before the history does comes to cover only the versions that the history has,
// and must then be given to Rebuild. It returns the objects of such runs. If the history is damaged there, the run
// is dropped instead, and forgotten is its last version.
func (a *Archive) NarrowLostRuns(ctx context.Context, m *Manifest, lost func(object string) bool) (objects []string, forgotten uint64, _ error) {
	for _, s := range []Series{Keys, Producers} {
		i := slices.IndexFunc(m.Segments[s], func(p Segment) bool { return p.First <= m.Trimmed && lost(p.Object) })
		if i < 0 {
			continue
		}
		m.Unchunk()
		p := &m.Segments[s][i]
		objects, p.First, p.Chained = append(objects, p.Object), m.Trimmed+1, false
		entries, _, err := a.namesInHistory(ctx, m, s, i)
		if IsDamage(err) {
			entries, forgotten = nil, max(forgotten, p.Last)
		} else if err != nil {
			return nil, 0, err
		}
		if p.Count = int64(len(entries)); p.Count == 0 {
			m.dropRun(s, i)
		}
	}
	return objects, forgotten, nil
}

// DamagedManifests returns the objects of earlier manifests, of m itself, and of checkpoints' pieces, that hold something of m which can be
// neither read nor made again: history, or a run of the dedup index whose history is gone. Compacted segments are too many bytes to read.
func (a *Archive) DamagedManifests(ctx context.Context, m *Manifest) (objects []string, _ error) {
	pieces := map[string]bool{}
	for _, p := range slices.Concat(m.Segments[Keys], m.Segments[Producers]) {
		pieces[p.Object] = path.Ext(p.Object) == ".history"
	}
	for _, s := range AllSeries {
		for _, p := range m.Segments[s] {
			if path.Ext(p.Object) != ".manifest" && !pieces[p.Object] || s != History && p.First > m.Trimmed {
				continue
			}
			if err := a.readAll(ctx, m, s, &p); IsDamage(err) {
				objects = append(objects, p.Object)
			} else if err != nil {
				return nil, err
			}
		}
	}
	return objects, nil
}

func (a *Archive) readAll(ctx context.Context, m *Manifest, s Series, p *Segment) error {
	if s != History {
		_, err := a.run(m.Table, p).whole(ctx)
		return err
	}
	segment, err := a.openHistory(ctx, p)
	if err == nil {
		_, err = a.records(ctx, segment, 0, func(table.Record) bool { return true })
	}
	return err
}

// GiveUpRowLists empties those of one content's lists of removed rows that can't be read, and returns their objects. It lists
// again the rows that the history names, which are all but those of large removals. It uploads nothing: ForgetRemoved must follow.
func (a *Archive) GiveUpRowLists(ctx context.Context, m *Manifest, content table.Content) (objects []string, _ error) {
	lists, lost := m.Of(content).Removed.lists(), map[int]*relisted{}
	var listed table.RowSetBuilder
	var last *relisted
	for i, l := range lists {
		switch contents, err := a.rowList(ctx, l); {
		case IsDamage(err):
			objects, last = append(objects, l.Object), new(relisted)
			lost[i] = last
		case err != nil:
			return nil, err
		default:
			listed.AddSet(contents.all)
		}
	}
	if last == nil {
		return nil, nil
	}
	kept := listed.Finish()
	err := a.archived(ctx, m, m.Trimmed, func(r table.Record) bool {
		if d := r.Change.Removal; d != nil && d.Content == content {
			own := hiddenLists + slices.IndexFunc(lists[hiddenLists:], func(l *RowList) bool { return l.Last >= r.Version })
			cmp.Or(lost[own], last).add(r.Version, d.Rows.Without(kept))
		}
		return true
	})
	if err != nil && !IsDamage(err) {
		return nil, err
	}
	for i, again := range lost {
		contents := &rowList{all: again.all.Finish()}
		if i >= hiddenLists {
			contents.versions, contents.sets = again.versions, again.sets
		}
		*lists[i] = RowList{Since: lists[i].Since, Last: lists[i].Last, Rows: contents.all.Len(), data: contents.marshal(), parsed: contents}
	}
	return objects, nil
}

// relisted is a lost list that is being made again.
type relisted struct {
	versions []uint64
	sets     [][]byte
	all      table.RowSetBuilder
}

func (l *relisted) add(version uint64, rows table.RowSet) {
	if !rows.IsEmpty() {
		l.versions, l.sets = append(l.versions, version), append(l.sets, rows.Bytes())
		l.all.AddSet(rows)
	}
}

// AdoptGraves adds an object under table.RemovedFolder to a stand-in, if it is a sound run of graves that m lacks.
func (a *Archive) AdoptGraves(ctx context.Context, m *Manifest, object string, size int64) error {
	if slices.ContainsFunc(m.Removed.Graves, func(l RowList) bool { return l.Object == object }) {
		return nil
	}
	l := RowList{Object: object, Size: size}
	run, err := a.gravesIn(ctx, &l)
	if run.Len() > 0 {
		m.Removed.Graves = append(slices.Clip(m.Removed.Graves), l)
	}
	if IsDamage(err) { // as for a list of rows
		return nil
	}
	return err
}

// RowsInList returns the ids in a list of removed rows that has an object of its own, without the manifest that names it.
func (a *Archive) RowsInList(ctx context.Context, object string, size int64) (table.RowSet, error) {
	block, err := a.readLast(ctx, object, 0, size)
	if err != nil {
		return table.RowSet{}, err
	}
	return table.Unmarshal(block, func(p *pb.RowListData) (table.RowSet, error) { return table.ParseRowSet(p.All) })
}

// RowLists returns the objects that hold ids of removed rows.
func (m *Manifest) RowLists() (objects []string) {
	for _, content := range table.Contents {
		for _, l := range m.Of(content).Removed.lists() {
			if l.Object != "" {
				objects = append(objects, l.Object)
			}
		}
	}
	return objects
}

// StandIn returns a manifest to take the place of the lost one of snap, whose tail must not be empty. m is an earlier one of
// the same table, or an empty one. The result has no history, and neither the files nor the removals of the versions in between.
func (m *Manifest) StandIn(snap *table.Snapshot) *Manifest {
	next := &snap.Tail[0]
	before := table.Record{Version: next.Version - 1, Ticket: next.Ticket, Time: next.Time, FirstRow: next.FirstRow}
	before.TableRows, before.Rejects = next.TableRows-next.Rows()+next.Removed(), next.Rejects
	rejected := next.Of(table.OfRejects)
	before.Rejects.Received -= rejected.Rows()
	before.Rejects.Held -= rejected.Rows() - rejected.Removed()

	s := m.Clone()
	s.Unchunk()
	s.Extend(&table.Snapshot{ID: snap.ID, Root: snap.Root, Tail: append([]table.Record{before}, snap.Tail...)}, 1, nil, Addition{})
	s.Trimmed, s.Segments[History] = s.Through, nil
	if int(s.LastField)-s.Schema.Width() > int(m.LastField)-m.Schema.Width() { // A column was dropped in between.
		s.Removed.ColumnsSince = cmp.Or(s.Removed.ColumnsSince, next.Epoch+1)
	}
	return s
}

// IsLost reports whether the store says that a write's bytes are gone or damaged.
func (a *Archive) IsLost(ctx context.Context, f table.File) (bool, error) {
	_, err := a.ReadWrite(ctx, f)
	if IsDamage(err) {
		return true, nil
	}
	return false, err
}

// ReadWrite returns a write's bytes, having checked them.
func (a *Archive) ReadWrite(ctx context.Context, f table.File) ([]byte, error) {
	return store.ReadChecked(ctx, a.store, f.Object, f.Offset, f.Length, func(b []byte) error {
		if table.Checksum(b) != f.Checksum {
			return store.ErrDamaged
		}
		return nil
	})
}
