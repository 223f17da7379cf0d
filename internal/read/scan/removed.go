package scan

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// A removed row stays in its file until it is erased. Reads leave it out by its id.

// Removals returns the rows that each of some records has removed, if it has removed any, and the graves that it has left.
func (s *Scanner) Removals(ctx context.Context, id table.ID, records []table.Record) (removals []archive.Removal, _ error) {
	for i := range records {
		one, err := s.removedRows(ctx, id, records[i:i+1])
		if err == nil && hasGraves(&records[i]) {
			err = s.withGraves(ctx, &records[i], func(run table.Graves) { one[0].Graves = run })
		}
		if err != nil {
			return nil, err
		}
		removals = append(removals, one...)
	}
	return removals, nil
}

// removedRows is Removals without the graves.
func (s *Scanner) removedRows(ctx context.Context, id table.ID, records []table.Record) (removals []archive.Removal, err error) {
	for i := range records {
		r := &records[i]
		if r.Removed() == 0 && !r.Settles() {
			continue
		}
		d := r.Change.Removal
		ids := d.Rows
		if d.Large {
			if ids, err = s.largeRemoval(ctx, id, r); err != nil {
				return nil, fmt.Errorf("reading the ids of the rows that version %d removed: %w", r.Version, err)
			}
		}
		if ids.Len() != d.Count {
			return nil, fmt.Errorf("%w: version %d removed %d rows, but names %d", table.ErrMalformed, r.Version, d.Count, ids.Len())
		}
		removals = append(removals, archive.Removal{Kind: r.Kind, Recoverable: d.Recoverable, Version: r.Version, Epoch: r.Epoch, Rows: ids})
	}
	return removals, nil
}

func (s *Scanner) largeRemoval(ctx context.Context, id table.ID, r *table.Record) (table.RowSet, error) {
	w, except := &r.Writes[0], r.Change.Removal.Except
	return s.removals.Load(ctx, fmt.Sprint(keyOf(&w.File), sha256.Sum256(except.Bytes())), func(ctx context.Context) (table.RowSet, error) {
		release, err := s.idRoom.Take(ctx, w.File.Length-r.Change.Removal.GravesSize)
		if err != nil {
			return table.RowSet{}, err
		}
		defer release()
		data, err := s.fetchWrites(ctx, id, []*table.Write{w}, false, 1)
		if err != nil {
			return table.RowSet{}, err
		}
		ids, err := table.ParseRowSet(data[0][:max(w.File.Length-r.Change.Removal.GravesSize, 0)])
		return ids.Without(except), err
	})
}

// Removed returns the rows in a manifest's files and in the tail after it that a read of a
// version must leave out.
func (s *Scanner) Removed(ctx context.Context, snap *table.Snapshot, m *archive.Manifest, version uint64) (sets table.RowSets, err error) {
	if m.Removed.Rows() > 0 {
		if sets, err = s.archive.RemovedAt(ctx, m, version); err != nil {
			return nil, unavailable(err)
		}
	}
	n := sort.Search(len(snap.Tail), func(i int) bool { return snap.Tail[i].Version > version })
	recent, err := s.removedIn(ctx, snap.ID, snap.Tail[:n])
	return append(sets, recent...), err
}

// removedIn returns the rows that some records of a tail have removed. However many there are, that takes about a bit for each row of the table at most.
func (s *Scanner) removedIn(ctx context.Context, id table.ID, records []table.Record) (table.RowSets, error) {
	batches := archive.InBatches(records)
	keys := make([]string, len(batches)-1)
	for i := range keys {
		keys[i] = keyOfRemovals(batches[i])
	}
	sets, err := s.unions.Gather(ctx, keys, func(ctx context.Context, i int) (table.RowSet, error) {
		removals, err := s.removedRows(ctx, id, batches[i])
		return archive.UnionOf(removals), err
	})
	if err != nil {
		return nil, err
	}
	// A union is a copy, so the last batch's large sets, which all reads share, stay as they are.
	removals, err := s.removedRows(ctx, id, batches[len(keys)])
	if err != nil {
		return nil, err
	}
	var small table.RowSetBuilder
	for _, r := range removals {
		if r.Rows.Size() > table.MaxInlineRows {
			sets = append(sets, r.Rows)
		} else {
			small.AddSet(r.Rows)
		}
	}
	return slices.DeleteFunc(append(sets, small.Finish()), table.RowSet.IsEmpty), nil
}

// keyOfRemovals names the rows that some records have removed. Their versions would not do, since a restore uses those again.
func keyOfRemovals(records []table.Record) string {
	digest := sha256.New()
	for i := range records {
		if r := &records[i]; r.Removed() > 0 {
			_, _ = fmt.Fprintln(digest, r.Version, r.Writes[0].Attempt, keyOf(&r.Writes[0].File))
		}
	}
	return fmt.Sprintf("%x", digest.Sum(nil))
}

// again repeats a look at a table whose objects were replaced and deleted in the middle of it.
func again[T any](look func() (T, error)) (result T, err error) {
	for range maxRelocations {
		if result, err = look(); !errors.Is(err, store.ErrNotFound) {
			break
		}
	}
	return result, err
}

// RowIDs returns the ids of a data file's rows. They rise with the rows' positions.
func (s *Scanner) RowIDs(ctx context.Context, f *table.DataFile) (table.RowSet, error) {
	if f.SortedBy != "" {
		return table.RowSet{}, fmt.Errorf("%s is a sorted copy, whose ids do not rise", f.Object)
	}
	if f.Holes == 0 {
		return table.RowRange(f.FirstRow, f.EndRow()), nil
	}
	o, err := s.openFile(ctx, f, []table.Extent{f.Footer}, true)
	if err != nil {
		return table.RowSet{}, err
	}
	var ids table.RowSetBuilder
	var gapped []rows.Group
	for _, g := range o.footer.Groups {
		if g.EndRow-g.FirstRow == table.RowID(g.Rows) {
			ids.AddRange(g.FirstRow, g.EndRow)
		} else {
			gapped = append(gapped, g)
		}
	}
	read, err := s.readIDs(ctx, f.Object, gapped)
	return ids.Finish().Or(read), err
}

// PublishedIDs is RowIDs for a data file of which only the key is known, as from an engine's position delete.
// The row at position p has the id At(p), if p is below Len. No checksum vouches for the footer here, so all ids
// are read from the chunks whose checksums it has. Damage to either is then an error.
func (s *Scanner) PublishedIDs(ctx context.Context, key string) (table.RowSet, error) {
	groups, err := groupsByKey(ctx, s, key, rows.GroupsOf)
	if err != nil {
		return table.RowSet{}, err
	}
	return s.readIDs(ctx, key, groups)
}

// groupsByKey finds an object's size, and has groupsOf read its footer.
func groupsByKey[G any](ctx context.Context, s *Scanner, key string, groupsOf func(int64, func(offset, length int64) ([]byte, error)) ([]G, error)) ([]G, error) {
	for o, err := range s.fetcher.store.List(ctx, key, "") {
		if err != nil {
			return nil, unavailable(err)
		}
		if o.Key != key {
			break
		}
		groups, err := groupsOf(o.Size, func(offset, length int64) ([]byte, error) {
			data, err := s.fetcher.store.Get(ctx, key, offset, length)
			return data, unavailable(err)
		})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", key, err)
		}
		return groups, nil
	}
	return nil, fmt.Errorf("%s: %w", key, store.ErrNotFound)
}

func (s *Scanner) readIDs(ctx context.Context, object string, groups []rows.Group) (table.RowSet, error) {
	extents := make([]table.Extent, len(groups))
	for i := range groups {
		extents[i] = groups[i].IDChunk()
	}
	chunks, err := s.fetcher.fetch(ctx, object, extents, true)
	if err != nil {
		return table.RowSet{}, err
	}
	var ids table.RowSetBuilder
	for i := range groups {
		if err := groups[i].AddIDs(&ids, chunks[i]); err != nil {
			return table.RowSet{}, fmt.Errorf("%s: %w", object, err)
		}
	}
	return ids.Finish(), nil
}

// idsIn returns the ids of the rows in those files for which wanted is true.
func (s *Scanner) idsIn(ctx context.Context, files []table.DataFile, wanted func(*table.DataFile) bool) (table.RowSet, error) {
	each := make([]table.RowSet, len(files))
	group, ctx := contain.WithContext(ctx)
	group.SetLimit(maxObjectRequests)
	for i := range files {
		if wanted(&files[i]) {
			group.Go(func() (err error) {
				each[i], err = s.RowIDs(ctx, &files[i])
				return err
			})
		}
	}
	err := group.Wait()
	var all table.RowSetBuilder
	for _, ids := range each {
		all.AddSet(ids)
	}
	return all.Finish(), err
}

// Found is some rows that a table had at a version.
type Found struct {
	Table      table.ID
	Content    table.Content
	Generation uint64 // under which the conditions were read
	Version    uint64
	Epoch      table.Epoch
	Rows       table.RowSet
	// NextRow is the id that the next row was to get when the table was last searched.
	NextRow table.RowID
	// Partial means that the search stopped at table.MaxRemovalBytes of ids, and more rows may match.
	Partial bool
	// Winners says that the table is keyed, and that a search has found each row to be the one that its key shows.
	Winners bool
	// Damage is what has kept the search of a keyed table from that, if anything has.
	Damage error
	// Watch is nil unless an engine's statement removes them from a keyed table.
	Watch *Watch
	// Keys is nil unless FirstKeys has made it. It has each row's id by its key.
	Keys *KeyValues
}

// checkSizeEvery is after how many matches, at least, a search packs its result and looks at its size. So
// many add only half a megabyte to it. Each look walks the whole result, so they thin out as that grows.
const checkSizeEvery = 256 << 10

// Find returns the ids of the newest version's rows that match the conditions which where gives
// for that version's root. It does not read a file whose bounds show that all its rows match.
// generation is as in a Query. If the conditions do not fit the table, the result still says which that is.
func (s *Scanner) Find(ctx context.Context, name, generation string, content table.Content, where func(*table.Root) ([]string, error)) (Found, error) {
	return s.search(ctx, name, generation, content, where, func(r *Result) (Found, error) { return r.find(ctx, table.MaxRemovalBytes) })
}

// FindBelow is Find for the records of a managed topic's table that come before a position in each of some partitions.
// It reads the table once, and only below the highest of those.
func (s *Scanner) FindBelow(ctx context.Context, name, generation string, positions func(*table.Root) map[int32]int64) (Found, error) {
	var below [table.MaxPartitions]table.RowID // In such a table a row's id is its position.
	return s.search(ctx, name, generation, table.OfRows, func(root *table.Root) ([]string, error) {
		for partition, position := range positions(root) {
			below[partition] = table.RowID(position)
		}
		return nil, nil
	}, func(r *Result) (Found, error) {
		found := r.nothingFound()
		found.NextRow = r.source.Head.NextRow
		selection, err := rows.NewKafkaSelection(r.source.Root.Schema, []string{table.KafkaSchema[table.KafkaPartition].Name})
		if err != nil {
			return found, err
		}
		r = r.reading(selection.WithRowID())
		r.leaveOut(table.RowRange(min(slices.Max(below[:]), found.NextRow), found.NextRow))
		matches := matches{maxBytes: table.MaxRemovalBytes}
		err = matches.gather(ctx, r, &found, func(b *rows.Batch) {
			partitions, ids := &b.Columns[0], &b.Columns[1]
			for row := range b.Rows {
				if id := table.RowID(ids.Int(row)); !partitions.IsNull(row) && id < below[partitions.Int(row)] {
					matches.add(id)
				}
			}
		})
		return found, err
	})
}

func (r *Result) nothingFound() Found {
	return Found{Table: r.source.ID, Content: r.source.content, Generation: r.Generation.Number, Version: r.Version, Epoch: r.source.Epoch}
}

const unboundedIDs = math.MaxInt

// On its way to the store a removal's ids are copied so often, and a read copies those that await erasure so often.
const copiesOfNew, copiesOfRemoved = 8, 3

var errTooManyIDs = table.Invalidf("a node has too little memory for the ids of these rows, beside those that await erasure. " +
	"Remove a part of them, and the rest once that is erased; or give all nodes more, and say so in --memory or GOMEMLIMIT")

// checkRoom refuses a removal that would take this node, or any that reads the table afterwards, over its memory.
func (s *Scanner) checkRoom(ids table.RowSet, removed table.RowSets) error {
	needed := copiesOfNew * ids.Size()
	for _, set := range removed {
		needed += copiesOfRemoved * set.Size()
	}
	if needed > s.memory() && !ids.IsEmpty() {
		return errTooManyIDs
	}
	return nil
}

// FindAll is Find, but fails rather than stop short. Its result can take a bit for each row of the table.
func (s *Scanner) FindAll(ctx context.Context, name, generation string, content table.Content, where func(*table.Root) ([]string, error)) (Found, error) {
	found, err := s.search(ctx, name, generation, content, where, func(r *Result) (Found, error) { return r.find(ctx, s.memory()/copiesOfNew) })
	if err == nil && found.Partial {
		return Found{}, errTooManyIDs
	}
	return found, err
}

func (s *Scanner) search(ctx context.Context, name, generation string, content table.Content, where func(*table.Root) ([]string, error),
	find func(*Result) (Found, error),
) (Found, error) {
	return again(func() (Found, error) {
		r, err := s.start(ctx, name, Query{Content: content, Limit: -1, Generation: generation, searching: true})
		if err != nil {
			return Found{}, err
		}
		conditions, err := where(&r.source.Root)
		if err == nil {
			r.selection, err = rows.NewSelection(r.source.Root.Schema, conditions, []string{table.VersionColumn})
		}
		if err != nil {
			return r.nothingFound(), err
		}
		var damage error
		removed := r.removed
		if r.source.isKeyed() {
			dead, err := r.dead(ctx)
			// A version whose pack is lost can still be deleted.
			if _, byVersion := r.selection.MatchesVersion(0); err != nil && (len(conditions) == 0 || !byVersion || !archive.IsDamage(err)) {
				return Found{}, err
			}
			r.leaveOut(dead)
			damage = err
		}
		found, err := find(r)
		found.Winners, found.Damage = r.source.isKeyed() && damage == nil, damage
		return found, cmp.Or(err, s.checkRoom(found.Rows, removed))
	})
}

func (r *Result) find(ctx context.Context, maxBytes int) (Found, error) {
	found := r.nothingFound()
	found.NextRow = r.source.Head.NextRow
	whole, err := r.scanner.idsIn(ctx, r.source.manifest.Files, func(f *table.DataFile) bool { return f.Last > r.after && r.selection.MatchesFile(f) })
	if err != nil {
		return found, err
	}
	matches := matches{maxBytes: maxBytes}
	ids := &matches.ids
	ids.AddSet(whole.Without(r.removed.Within(whole.Bounds())))
	var done table.RowSetBuilder // with the ids that erasure has left out, or those files would still be read
	for i := range r.source.manifest.Files {
		if f := &r.source.manifest.Files[i]; r.selection.MatchesFile(f) {
			done.AddRange(f.FirstRow, f.EndRow())
		}
	}
	// The ids of a version are in its record, so one whose pack is lost can still be deleted.
	for i := range r.source.Tail {
		record := &r.source.Tail[i]
		isMatch, known := r.selection.MatchesVersion(record.Version)
		if !known {
			break
		}
		first, end := record.FirstRow, record.Head().NextRow
		if done.AddRange(first, end); isMatch {
			ids.AddSet(table.RowRange(first, end).Without(r.removed.Within(first, end)))
		}
	}
	r.removed, r.Schema = append(slices.Clip(r.removed), done.Finish()), r.selection.Schema()
	r.found = matches.add
	err = matches.gather(ctx, r, &found, func(*rows.Batch) {})
	return found, err
}

// matches are the rows that a search has found so far.
type matches struct {
	ids      table.RowSetBuilder
	count    int
	maxBytes int
}

func (m *matches) add(id table.RowID) {
	m.ids.Add(id)
	m.count++
}

// gather goes through a read, during which rows are added to m, and puts them into found. It says there if it has stopped short.
func (m *matches) gather(ctx context.Context, r *Result, found *Found, each func(*rows.Batch)) error {
	checkAt := checkSizeEvery
	for b, err := range r.Batches(ctx) {
		if err != nil {
			return err
		}
		if each(b); m.count >= checkAt {
			size := m.ids.Size()
			checkAt, found.Partial = m.count+max(checkSizeEvery, size/16), size/2 > m.maxBytes
			if found.Partial {
				break
			}
		}
	}
	for found.Rows = m.ids.Finish(); found.Rows.Size() > m.maxBytes; found.Partial = true {
		found.Rows = found.Rows.Within(0, found.Rows.At(found.Rows.Len()/2))
	}
	return nil
}

// Refresh returns those of the rows found that the table's newest version still has.
func (s *Scanner) Refresh(ctx context.Context, name string, old Found) (Found, error) {
	return s.refresh(ctx, name, old, false)
}

func (s *Scanner) refresh(ctx context.Context, name string, old Found, onlyShown bool) (Found, error) {
	return again(func() (found Found, _ error) {
		src, err := s.relocate(ctx, old.Table, name, 0)
		if err != nil {
			return found, err
		}
		src = src.of(old.Content)
		removed, err := s.Removed(ctx, &src.Snapshot, src.manifest, src.Head.Version)
		if err != nil {
			return found, err
		}
		if onlyShown && src.isKeyed() {
			dead, err := s.Dead(ctx, &src.Snapshot, src.manifest)
			if err != nil {
				return found, err
			}
			removed = append(removed, dead)
		}
		stored, err := s.idsIn(ctx, src.manifest.Files, func(f *table.DataFile) bool {
			return !old.Rows.Within(f.FirstRow, f.EndRow()).IsEmpty()
		})
		stored = stored.Or(table.RowRange(src.manifest.Head.NextRow, src.Head.NextRow))
		found = old
		found.Version, found.Epoch = src.Head.Version, src.Epoch
		found.Rows = old.Rows.And(stored).Without(removed.Within(old.Rows.Bounds()))
		return found, cmp.Or(err, s.checkRoom(found.Rows, removed))
	})
}

// firstRowAfter returns an id that is no higher than that of any stored row of a later version.
func (src *source) firstRowAfter(version uint64) table.RowID {
	files := src.manifest.Files
	if i := sort.Search(len(files), func(i int) bool { return files[i].Last > version }); i < len(files) {
		return files[i].FirstRow
	}
	if i := sort.Search(len(src.Tail), func(i int) bool { return src.Tail[i].Version > version }); i < len(src.Tail) {
		return src.Tail[i].FirstRow
	}
	return src.Head.NextRow
}

// Omits reports whether r may leave out any removed rows.
func (r *Result) Omits() bool {
	removed := &r.source.manifest.Removed
	return len(r.removed) > 0 || max(removed.Erased, removed.ExpiredAt) > r.after
}
