package backup

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// This file accounts for each write in a lost data file that no other file makes up for. If its pack is still there, its rows
// are taken from that. Otherwise it is given up, and lostwrites.go says what becomes of its name.

// remake is a data file that a repair makes from packs.
type remake struct {
	content table.Content
	writes  []table.Record // as from table.Apart
	without table.RowSet   // those of their rows that had been erased
}

// archivedWrite is one that had rows in a lost file.
type archivedWrite struct {
	table.Write // with its File, if a sound one has been found
	record      *table.Record
	index       int // in the record's writes
	first       table.RowID
	rows        int64       // of the file's content
	firstRow    table.RowID // whatever that is
}

// accountFor returns how many rows of a lost file, besides those in its substitutes, are to be taken from packs.
func (r *roller) accountFor(ctx context.Context, t *rolled, lost *table.DataFile, content table.Content, substitutes []table.DataFile) (found int64, _ error) {
	t.giveUpTrimmed(lost, substitutes)
	writes, err := r.writesIn(ctx, t, lost, content, substitutes)
	if err != nil || len(writes) == 0 {
		return 0, err
	}
	removed, erased, err := r.goneFrom(ctx, t, lost, content)
	if err == nil && content == table.OfRows {
		removed, err = r.withoutSettled(ctx, t, lost, removed)
	}
	if err != nil {
		return 0, err
	}
	knowsErased := erased.Len() == lost.Holes
	if knowsErased { // Otherwise erased rows could come back.
		if err := r.findInPacks(ctx, t, writes); err != nil {
			return 0, err
		}
	}
	var withoutRejects []archivedWrite
	remakes := make([]remake, len(substitutes)+1) // one for each stretch between them
	for _, w := range writes {
		all := table.RowRange(w.first, w.first+table.RowID(w.rows))
		stored := all.Within(lost.FirstRow, lost.EndRow()).Without(erased)
		whole := withOtherParts(w.record, w.index, all)
		sent := whole.Within(lost.FirstRow, lost.EndRow()).Without(erased)
		someRemoved := !knowsErased || sent.Len() < whole.Len() || !removed.Within(whole.Bounds()).IsEmpty()
		switch {
		case w.File.Object != "" && !stored.IsEmpty():
			i := slices.IndexFunc(substitutes, func(f table.DataFile) bool { return f.First > w.record.Version })
			into := &remakes[i+1]
			w.Rows, w.Rejects = w.rows, 0
			into.writes = append(into.writes, table.Record{Version: w.record.Version, FirstRow: w.first, Writes: []table.Write{w.Write}})
			into.content, into.without, found = content, into.without.Or(all.Without(stored)), found+stored.Len()
		case removed.Cover(sent), w.HasTombstones(): // The repeat of a removal would take its keys' later rows.
		case content == table.OfRejects && w.Rows > 0:
			withoutRejects = append(withoutRejects, w)
			t.loseRejectsOf(w, someRemoved)
		case !removed.Cover(stored):
			t.giveUpPartly(w.record, w.record.NamedBy(w.index))
			t.loseRowsOf(w, content, someRemoved)
		}
	}
	t.remakes = append(t.remakes, slices.DeleteFunc(remakes, func(f remake) bool { return f.writes == nil })...)
	return found, r.giveUpRejects(ctx, t, withoutRejects)
}

// giveUpRejects takes writes that had rows and have lost their rejects, in order. One whose rows were all deleted stays a duplicate.
func (r *roller) giveUpRejects(ctx context.Context, t *rolled, writes []archivedWrite) error {
	if len(writes) == 0 {
		return nil
	}
	first := writes[0].record
	theirRows := &table.DataFile{First: first.Version, FirstRow: first.FirstRow, Holes: int64(t.manifest.Head.NextRow - first.FirstRow)}
	removed, erased, err := r.goneFrom(ctx, t, theirRows, table.OfRows)
	if err != nil {
		return err
	}
	for _, w := range writes {
		if !removed.Cover(table.RowRange(w.firstRow, w.firstRow+table.RowID(w.Rows)).Without(erased)) {
			t.giveUpPartly(w.record, w.index)
		}
	}
	return nil
}

func hasVersion(files []table.DataFile, version uint64) bool {
	return slices.ContainsFunc(files, func(f table.DataFile) bool { return f.First <= version && version <= f.Last })
}

// giveUpPartly notes an archived write whose repeat must be no duplicate.
func (t *rolled) giveUpPartly(record *table.Record, index int) {
	if t.givenUp.Partly == nil {
		t.givenUp.Partly = map[uint64][]int{}
	}
	if noted := t.givenUp.Partly[record.Version]; !slices.Contains(noted, index) {
		t.givenUp.Partly[record.Version] = append(noted, index)
	}
	t.lacksWritesFrom(record.Time)
}

// addsParts reports whether a record's i-th write is an engine's commit that adds rows.
func addsParts(record *table.Record, i int) bool {
	if record.NamedBy(i) != i {
		return false
	}
	for i++; i < len(record.Writes) && record.Writes[i].Name.Kind == table.ByPart; i++ {
		if !record.Writes[i].HasTombstones() {
			return true
		}
	}
	return false
}

// withCommit takes the places of a record's lost writes, in order. If the last completes the parts of an
// engine's commit, it adds the write before those, which has the commit's name. See table.Name.Part.
func withCommit(record *table.Record, lost []int) []int {
	isPart := func(i int) bool { return i < len(record.Writes) && record.Writes[i].Name.Kind == table.ByPart }
	i := lost[len(lost)-1]
	if !isPart(i) || isPart(i+1) {
		return lost
	}
	for ; i > 0 && isPart(i); i-- {
		if !slices.Contains(lost, i) && !record.Writes[i].HasTombstones() {
			return lost
		}
	}
	if slices.Contains(lost, i) {
		return lost
	}
	return append(lost, i)
}

// withOtherParts takes the rows of a record's i-th write. If that is a part of an engine's commit, it returns those of the whole commit.
func withOtherParts(record *table.Record, i int, rows table.RowSet) table.RowSet {
	isPart := func(i int) bool {
		return i < len(record.Writes) && record.Writes[i].Name.Kind == table.ByPart && !record.Writes[i].HasTombstones()
	}
	if !isPart(i) || rows.IsEmpty() {
		return rows
	}
	first, end := rows.Bounds()
	for j := i - 1; j > 0 && isPart(j); j-- {
		first -= table.RowID(record.Writes[j].Rows)
	}
	for j := i + 1; isPart(j); j++ {
		end += table.RowID(record.Writes[j].Rows)
	}
	return table.RowRange(first, end)
}

// giveUpTrimmed notes the versions of a lost file that neither the history nor some other files have.
func (t *rolled) giveUpTrimmed(lost *table.DataFile, others []table.DataFile) {
	first, last, earlier := lost.First, min(lost.Last, t.manifest.Trimmed), t.givenUp.Trimmed
	if first > last || slices.ContainsFunc(others, func(f table.DataFile) bool { return f.First <= first && last <= f.Last }) {
		return
	}
	t.givenUp.Trimmed = func(version uint64) bool {
		return first <= version && version <= last && !hasVersion(others, version) || earlier != nil && earlier(version)
	}
	t.lacksWritesFrom(unknownTime)
}

// writesIn returns those of a lost file that the history has, and its substitutes lack.
func (r *roller) writesIn(ctx context.Context, t *rolled, lost *table.DataFile, content table.Content, substitutes []table.DataFile) (writes []archivedWrite, _ error) {
	for record, err := range r.archive.Archived(ctx, t.manifest, lost.First, lost.Last) {
		if err != nil {
			return nil, err
		}
		if hasVersion(substitutes, record.Version) {
			continue
		}
		next, nextRow := record.Of(content).FirstRow, record.FirstRow
		for i, w := range record.Writes {
			rows := w.Rows
			if content == table.OfRejects {
				rows = w.Rejects
			}
			if rows > 0 {
				writes = append(writes, archivedWrite{w, &record, i, next, rows, nextRow})
			}
			next, nextRow = next+table.RowID(rows), nextRow+table.RowID(w.Rows)
		}
	}
	return writes, nil
}

// goneFrom returns the rows that are removed but not yet erased, and the holes of a lost file as far as the history names them.
func (r *roller) goneFrom(ctx context.Context, t *rolled, lost *table.DataFile, content table.Content) (removed table.RowSets, erased table.RowSet, err error) {
	if removed, err = r.archive.RemovedAt(ctx, t.manifest.Of(content), t.manifest.Through+1); err != nil {
		return nil, erased, err
	}
	if lost.Holes > 0 {
		var named table.RowSetBuilder
		for record, err := range r.archive.Archived(ctx, t.manifest, lost.First, t.manifest.Through) {
			if err != nil {
				return nil, erased, err
			}
			if d := record.Change.Removal; d != nil && d.Content == content {
				named.AddSet(d.Rows.Within(lost.FirstRow, lost.EndRow()))
			}
		}
		erased = named.Finish().Without(removed.Within(lost.FirstRow, lost.EndRow()))
	}
	later, err := r.removedInTail(ctx, t, content)
	return append(removed, later), erased, err
}

// removedInTail passes over a removal whose ids are lost, since its rows are back.
func (r *roller) removedInTail(ctx context.Context, t *rolled, content table.Content) (table.RowSet, error) {
	return r.removedBy(ctx, t.id, t.Of(content).Tail)
}

func (r *roller) removedBy(ctx context.Context, id table.ID, records []table.Record) (table.RowSet, error) {
	var all []archive.Removal
	for ; len(records) > 0; records = records[1:] {
		one, err := r.scanner.Removals(ctx, id, records[:1])
		if err != nil && !archive.IsDamage(err) {
			return table.RowSet{}, err
		}
		all = append(all, one...)
	}
	return archive.UnionOf(all), nil
}

// findInPacks gives each write a sound File, if the version log, a source or the index of a pack leads to one.
func (r *roller) findInPacks(ctx context.Context, t *rolled, writes []archivedWrite) error {
	type identity struct {
		table.Name
		table.Attempt
		digest uint64
	}
	places := map[identity][]table.File{}
	note := func(found []table.Write) {
		for _, w := range found {
			id := identity{w.Name, w.Attempt, w.Digest}
			places[id] = append(places[id], w.File)
		}
	}
	var tails [][]table.Record
	for _, run := range t.log.runs {
		tails = append(tails, run.records)
	}
	for _, saved := range t.saved {
		tails = append(tails, saved.Tail)
	}
	for _, record := range slices.Concat(tails...) {
		note(record.Writes)
	}
	for _, c := range r.scanned.convoys[t.id] {
		note(commit.WritesOf(&c))
	}

	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for i := range writes {
		w := &writes[i]
		for _, f := range places[identity{w.Name, w.Attempt, w.Digest}] {
			if r.scanned.hasSeen(f) {
				mu.Lock()
				w.File = f
				mu.Unlock()
				break
			}
			r.goRead(ctx, group, f.Length, func() error {
				if lost, err := r.archive.IsLost(ctx, f); lost || err != nil {
					return err
				}
				mu.Lock()
				defer mu.Unlock()
				w.File = f
				return nil
			})
		}
	}
	return group.Wait()
}

// remakeFiles adds the files of one content that are made from packs to its part of a manifest.
func (r *roller) remakeFiles(ctx context.Context, t *rolled, m *archive.Manifest, content table.Content) error {
	root, newFile := t.Of(content).Root, r.namer(t.id, table.DataFolder, "parquet")
	for _, each := range t.remakes {
		if each.content != content {
			continue
		}
		f, err := r.scanner.Compact(ctx, t.id, root, newFile, nil, each.writes)
		if whole := f; err == nil && !each.without.IsEmpty() {
			if f, err = r.scanner.Rewrite(ctx, t.id, root, newFile, []table.DataFile{whole}, each.without); err == nil {
				err = r.store.Delete(ctx, []string{whole.Object})
			}
		}
		if err != nil {
			return err
		}
		m.Files = append(m.Files, f)
		slices.SortFunc(m.Files, furthestFirst)
	}
	return nil
}
