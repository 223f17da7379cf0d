package archive

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// Removed names the rows that have left a table but are still in its files. Each such row is in
// exactly one of its lists, and they have no other. So the files' rows less these are the table's.
//
// A delete's rows go into Deleted, where earlier versions can still show them, and so do an expiry's.
// Expired has those of earlier releases' expiries that were not recoverable. When the oldest of either is due,
// a round of erasure moves all of Expired into Erasing, and the lists of Deleted that are due.
// Every compaction leaves out the rows in Expired and Erasing, and no version shows them.
type Removed struct {
	Deleted          []RowList // oldest first; only the last of each period may be without an object
	Expired, Erasing RowList

	// Erased is the newest delete whose rows no version shows any more. ExpiredAt is the newest
	// expiry, and ExpiredBelow is above the id of every row that has been in Expired. They tell a long
	// read whether the files that it goes on in may lack rows that it should show.
	// Erased never falls. Once lost rows have been given up, it can be above deletes that are still in Deleted.
	Erased, ExpiredAt uint64
	ExpiredBelow      table.RowID

	// Dropped columns go through the same rounds. ColumnsSince is a RowList.Since for those that
	// wait for one. ErasingColumns is those of the current round, in order. A later drop does not
	// join it, or a table that keeps losing columns would never end one.
	ColumnsSince   table.Epoch
	ErasingColumns []table.FieldID

	// Only a keyed table has these. Each list of Graves has one run of them, and no rows.
	Settlement table.Settlement
	Graves     []RowList
}

// RowList is some sets of row ids, each with the version that removed them. It lies in the
// manifest itself while it is small.
type RowList struct {
	Object string
	Size   int64 // of the object
	Rows   int64
	// Since is one more than the epoch of its oldest removal, and 0 in a list that is not in use.
	// A list whose rows have all gone stays in use until erasure has also dealt with their bounds.
	Since table.Epoch
	Last  uint64 // its newest version

	data   []byte
	parsed *rowList // of data
}

// rowList is what a RowList holds. Only time travel needs the sets one by one.
type rowList struct {
	versions []uint64
	sets     [][]byte
	all      table.RowSet
	graves   table.Graves
	// oneSetIsAll says that it has been made from a single set, which need not be encoded again.
	oneSetIsAll bool
}

// maxInlineRowList is the most bytes of a list that a manifest holds.
const maxInlineRowList = 8 << 10

// FullListBytes is the size from which a list of deleted rows is full, and never becomes part of another. A list has each
// version's set, and each set can take a bit for each row of the table, so merging without a limit would outgrow a node's memory.
const FullListBytes = 4 << 20

func (l *RowList) isFull() bool { return l.Size >= FullListBytes }

func (l *rowList) weight() int {
	n := 2*l.all.Size() + len(l.graves)
	for _, set := range l.sets {
		n += 32 + len(set)
	}
	return n
}

// marshal makes as few copies as it can, since a list may take a quarter of the node's memory. It leaves room for a checksum.
func (l *rowList) marshal() []byte {
	p := &pb.RowListData{Versions: l.versions, Rows: l.sets, Graves: l.graves}
	if l.oneSetIsAll {
		p.All = l.sets[0]
	} else {
		p.All = l.all.Bytes()
	}
	data, _ := proto.MarshalOptions{}.MarshalAppend(make([]byte, 0, proto.Size(p)+checksumSize), p) // Only a string can fail, and it has none.
	return data
}

func parseRowList(b []byte, rows int64) (*rowList, error) {
	return table.Unmarshal(b, func(p *pb.RowListData) (l *rowList, err error) {
		if l = (&rowList{versions: p.Versions, sets: p.Rows, graves: p.Graves}); len(l.versions) != len(l.sets) || !slices.IsSorted(l.versions) {
			return nil, table.ErrMalformed
		}
		if l.all, err = table.ParseRowSet(p.All); err == nil && l.all.Len() != rows {
			err = fmt.Errorf("%w: a list of %d removed rows names %d", table.ErrMalformed, rows, l.all.Len())
		}
		return l, cmp.Or(err, table.CheckKnown(p))
	})
}

// parseUnion returns the rows that are in any of some encoded sets.
func parseUnion(sets [][]byte) (table.RowSet, error) {
	var all table.RowSetBuilder
	for _, encoded := range sets {
		set, err := table.ParseRowSet(encoded)
		if err != nil {
			return set, err
		}
		all.AddSet(set)
	}
	return all.Finish(), nil
}

func (a *Archive) rowList(ctx context.Context, l *RowList) (*rowList, error) {
	switch {
	case l.Object == "" && l.parsed == nil:
		return &rowList{}, nil
	case l.Object == "":
		return l.parsed, nil
	}
	return a.rowLists.load(ctx, l.Object, func(ctx context.Context) (*rowList, error) { return a.fetchRowList(ctx, l) })
}

func (a *Archive) fetchRowList(ctx context.Context, l *RowList) (*rowList, error) {
	if l.Rows > 0 { // Graves have room of their own.
		release, err := a.IDRoom.Take(ctx, l.Size)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	block, err := a.readLast(ctx, l.Object, 0, l.Size)
	if err != nil {
		return nil, err
	}
	return parseRowList(block, l.Rows)
}

// saveRowList makes l hold contents, and uploads them if they are large.
func (a *Archive) saveRowList(ctx context.Context, l *RowList, contents *rowList, newKey func() string) error {
	data := contents.marshal()
	*l = RowList{Rows: contents.all.Len(), Since: l.Since, Last: l.Last}
	if len(data) <= maxInlineRowList {
		l.data, l.parsed = data, contents
		return nil
	}
	seal(&data, 0)
	l.Object, l.Size = withChecksum(newKey(), data), int64(len(data))
	if err := a.store.Put(ctx, l.Object, data); err != nil {
		return err
	}
	if len(contents.graves) > 0 {
		a.graves.put(l.Object, contents)
	} else if !l.isFull() || len(contents.sets) == 0 { // No checkpoint reads a full list of deleted rows again.
		a.rowLists.put(l.Object, contents)
	}
	return nil
}

// RemovedAt returns the rows in m's files that a read of a version must leave out. Version 0 gives
// those that no version shows.
func (a *Archive) RemovedAt(ctx context.Context, m *Manifest, version uint64) (table.RowSets, error) {
	var expired, erasing, deleted table.RowSets
	var group contain.Group
	group.Go(func() (err error) {
		expired, err = a.allOf(ctx, &m.Removed.Expired)
		return err
	})
	group.Go(func() (err error) {
		erasing, err = a.allOf(ctx, &m.Removed.Erasing)
		return err
	})
	if version > 0 {
		group.Go(func() (err error) {
			deleted, err = a.deletedThrough(ctx, m.Removed.Deleted, version)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("reading the ids of removed rows: %w", err)
	}
	return slices.DeleteFunc(slices.Concat(expired, erasing, deleted), table.RowSet.IsEmpty), nil
}

// Deleted returns the removed rows that earlier versions still show. No row is in two of the sets.
func (a *Archive) Deleted(ctx context.Context, m *Manifest) (table.RowSets, error) {
	return a.deletedThrough(ctx, m.Removed.Deleted, math.MaxUint64)
}

// deletedThrough returns the rows that some lists, which are in order, have for the versions up to one.
func (a *Archive) deletedThrough(ctx context.Context, lists []RowList, version uint64) (table.RowSets, error) {
	sets := make([]table.RowSets, len(lists))
	var (
		group contain.Group
		full  []*RowList
		keys  []string
	)
	for i := range lists {
		l := &lists[i]
		if l.Last <= version && l.isFull() {
			full, keys = append(full, l), append(keys, l.Object)
			continue
		}
		group.Go(func() (err error) {
			if l.Last <= version {
				sets[i], err = a.allOf(ctx, l)
			} else {
				sets[i], err = a.removedThrough(ctx, l, version)
			}
			return err
		})
		if l.Last > version {
			break
		}
	}
	gathered, err := a.unions.Gather(ctx, keys, func(ctx context.Context, i int) (table.RowSet, error) {
		contents, err := a.fetchRowList(ctx, full[i])
		if err != nil {
			return table.RowSet{}, err
		}
		return contents.all, nil
	})
	err = cmp.Or(group.Wait(), err)
	return append(slices.Concat(sets...), gathered...), err
}

// share gives all readers the same copy of some part of a list. One without an object is too small to matter.
func (a *Archive) share(ctx context.Context, l *RowList, part string, load func(context.Context) (table.RowSet, error)) (table.RowSet, error) {
	if l.Object == "" {
		return load(ctx)
	}
	return a.rowSets.Load(ctx, l.Object+" "+part, load)
}

func (a *Archive) allOf(ctx context.Context, l *RowList) (table.RowSets, error) {
	all, err := a.share(ctx, l, "all", func(ctx context.Context) (table.RowSet, error) {
		contents, err := a.rowList(ctx, l)
		if err != nil {
			return table.RowSet{}, err
		}
		return contents.all, nil
	})
	return table.RowSets{all}, err
}

// removedThrough returns the rows of l's versions up to one. They come in parts that begin at the
// same places whatever the version, so that reads of different versions share all but their last.
func (a *Archive) removedThrough(ctx context.Context, l *RowList, version uint64) (parts table.RowSets, _ error) {
	contents, err := a.rowList(ctx, l)
	if err != nil {
		return nil, err
	}
	n, _ := slices.BinarySearch(contents.versions, version+1)
	for from, to := 0, 0; from < n; from = to {
		for size := 0; to < n && size < table.MaxRemovalBytes/2; to++ {
			size += len(contents.sets[to])
		}
		sets := contents.sets[from:to]
		part, err := a.share(ctx, l, fmt.Sprint(from, to), func(context.Context) (table.RowSet, error) { return parseUnion(sets) })
		if err != nil {
			return nil, err
		}
		parts = append(parts, part)
	}
	return parts, nil
}

// hiddenLists is how many of lists come before those of Deleted.
const hiddenLists = 2

// lists returns Expired, Erasing, and then the others.
func (r *Removed) lists() []*RowList {
	lists := []*RowList{&r.Expired, &r.Erasing}
	for i := range r.Deleted {
		lists = append(lists, &r.Deleted[i])
	}
	return lists
}

func (r *Removed) listsAndGraves() []*RowList {
	lists := r.lists()
	for i := range r.Graves {
		lists = append(lists, &r.Graves[i])
	}
	return lists
}

// Rows returns how many rows are still in the files.
func (r *Removed) Rows() (n int64) {
	for _, l := range r.lists() {
		n += l.Rows
	}
	return n
}

// Since returns the lowest RowList.Since among the lists in use and the dropped columns, or 0 if
// nothing is left to erase.
func (r *Removed) Since() table.Epoch {
	since := r.ColumnsSince
	for _, l := range r.lists() {
		if l.Since != 0 && (since == 0 || l.Since < since) {
			since = l.Since
		}
	}
	return since
}

// HasErasingColumn reports whether f has a value in one of ErasingColumns.
func (r *Removed) HasErasingColumn(f *table.DataFile) bool {
	return len(r.ErasingColumns) > 0 && slices.ContainsFunc(f.Columns, func(c table.ColumnStats) bool {
		_, erasing := slices.BinarySearch(r.ErasingColumns, c.Field)
		return erasing && c.Nulls < f.Rows
	})
}

// MayLack reports whether rows from an id on, which a version had, may be missing from the
// files, other than those that were missing by an earlier manifest.
func (r *Removed) MayLack(earlier *Removed, version uint64, from table.RowID) bool {
	return r.Erased > max(version, earlier.Erased) || r.ExpiredAt > max(version, earlier.ExpiredAt) && r.ExpiredBelow > from
}

// Expired returns the error for a version that has been trimmed.
func (m *Manifest) Expired(version uint64) error {
	return fmt.Errorf("%w: retention has trimmed version %d from the history, which now starts at %d", table.ErrExpired, version, m.Trimmed+1)
}

func (r *Removed) proto() *pb.Removed {
	settlement := r.Settlement.Proto()
	if r.Since() == 0 && r.Erased == 0 && r.ExpiredAt == 0 && settlement == nil {
		return nil
	}
	p := &pb.Removed{
		Expired: r.Expired.proto(), Erasing: r.Erasing.proto(), Erased: r.Erased, ExpiredAt: r.ExpiredAt, ExpiredBelow: int64(r.ExpiredBelow),
		ColumnsSince: uint64(r.ColumnsSince), Settlement: settlement,
	}
	for i := range r.Graves {
		p.Graves = append(p.Graves, r.Graves[i].proto())
	}
	for _, id := range r.ErasingColumns {
		p.ErasingColumns = append(p.ErasingColumns, int32(id))
	}
	for i := range r.Deleted {
		p.Deleted = append(p.Deleted, r.Deleted[i].proto())
	}
	return p
}

func (l *RowList) proto() *pb.RowList {
	return &pb.RowList{Data: l.data, Object: l.Object, Size: l.Size, Rows: l.Rows, Since: uint64(l.Since), Last: l.Last}
}

func removedFromProto(p *pb.Removed) (r Removed, err error) {
	if p == nil {
		return r, nil
	}
	r = Removed{Deleted: make([]RowList, len(p.Deleted)), Erased: p.Erased, ExpiredAt: p.ExpiredAt, ExpiredBelow: table.RowID(p.ExpiredBelow)}
	r.ColumnsSince = table.Epoch(p.ColumnsSince)
	for _, id := range p.ErasingColumns {
		r.ErasingColumns = append(r.ErasingColumns, table.FieldID(id))
	}
	if r.Settlement, err = table.SettlementFromProto(p.Settlement); err != nil {
		return r, err
	}
	r.Graves = append(r.Graves, make([]RowList, len(p.Graves))...)
	stored := slices.Concat([]*pb.RowList{p.Expired, p.Erasing}, p.Deleted, p.Graves)
	for i, l := range r.listsAndGraves() {
		s := stored[i]
		*l = RowList{Object: s.GetObject(), Size: s.GetSize(), Rows: s.GetRows(), Since: table.Epoch(s.GetSince()), Last: s.GetLast(), data: s.GetData()}
		if err := table.CheckKnown(p, s); err != nil {
			return r, err
		}
		if l.Size < 0 || l.Size > maxSegmentSize || l.Rows < 0 {
			return r, table.ErrMalformed
		}
		if l.Object == "" {
			if l.parsed, err = parseRowList(l.data, l.Rows); err != nil {
				return r, err
			}
		}
	}
	return r, nil
}
