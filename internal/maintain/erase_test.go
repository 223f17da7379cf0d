package maintain

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// aging is one table with real files, and limits so small that within a few hundred steps it has
// final files, manifest chunks and long lists of removed rows. A row's one value is its id.
type aging struct {
	Catalog
	Node
	*scan.Scanner
	t      *testing.T
	random *rand.Rand
	store  store.Memory
	m      *Maintainer
	snap   table.Snapshot

	born    []uint64               // by id, the version that added the row
	removed map[int64]table.Record // by id
	results []*compaction          // made, and not yet offered
	reached map[string]int
}

func (a *aging) check(err error) {
	a.t.Helper()
	if err != nil {
		a.t.Fatal(err)
	}
}

func (a *aging) Read(context.Context, string, uint64) (table.Snapshot, error)     { return a.snap, nil }
func (a *aging) ReadID(context.Context, table.ID, uint64) (table.Snapshot, error) { return a.snap, nil }
func (a *aging) Trim(context.Context, table.ID, uint64) error                     { return nil }
func (a *aging) Epoch() table.Epoch                                               { return a.snap.Epoch }
func (a *aging) Expire(context.Context, string, time.Time) (bool, error)          { return false, nil }

func (*aging) Standing() (*member.View, table.Incarnation, bool) {
	return &member.View{Format: table.NewestFormat()}, 1, true
}

func (a *aging) Change(_ context.Context, _ table.ID, c table.Change, _ table.Epoch) (_ uint64, err error) {
	a.snap.Tail = a.snap.Tail[c.Through-a.snap.Root.Through:]
	a.snap.Root, err = a.snap.Root.Apply(c)
	return a.land(c, table.Write{}).Version, err
}

func (a *aging) land(c table.Change, w table.Write) table.Record {
	w.Name = table.Name{Kind: table.ByKey, Key: fmt.Sprint(a.snap.Head.Version)}
	r := table.Record{Kind: c.Kind, Change: c, Writes: []table.Write{w}, Epoch: a.snap.Epoch}
	r.Follow(a.snap.Head)
	a.snap.Head, a.snap.Tail = r.Head(), append(slices.Clip(a.snap.Tail), r)
	return r
}

func (a *aging) append() {
	var body []byte
	for range 1 + a.random.IntN(1<<a.random.IntN(12)) {
		body, a.born = fmt.Appendf(body, "{\"id\":%d}\n", len(a.born)), append(a.born, a.snap.Head.Version+1)
	}
	file, err := rows.FromNDJSON(a.snap.Root.Schema, body)
	a.check(err)
	key := fmt.Sprint(table.PackPrefixOf(a.snap.Epoch), len(a.born))
	a.check(a.store.Put(a.t.Context(), key, file.Bytes))
	a.land(table.Change{Kind: table.Append}, table.Write{
		Rows: file.Rows, File: table.File{Object: key, Length: int64(len(file.Bytes)), Checksum: table.Checksum(file.Bytes)},
	})
}

// remove takes a run of rows, or some of them, by a search as a delete does.
func (a *aging) remove(kind table.Kind) {
	first := a.random.IntN(len(a.born) + 1)
	end := first + a.random.IntN(1<<a.random.IntN(15))
	if kind == table.Expire {
		first, end = 0, first/3
	}
	found, err := a.Find(a.t.Context(), "t", "", table.OfRows, func(*table.Root) ([]string, error) {
		return []string{fmt.Sprint("id.ge.", first), fmt.Sprint("id.lt.", end)}, nil
	})
	a.check(err)
	if want := slices.DeleteFunc(a.visible(a.snap.Head.Version, nil), func(id int64) bool { return id < int64(first) || id >= int64(end) }); !slices.EqualFunc(
		slices.Collect(found.Rows.From(0)), want, func(got table.RowID, id int64) bool { return int64(got) == id }) {
		a.t.Fatalf("a search found %d ids, which are not those of the %d rows", found.Rows.Len(), len(want))
	}
	var ids table.RowSetBuilder
	share := []int{1, 1, 3, 50}[a.random.IntN(4)]
	for id := range found.Rows.From(0) {
		if a.random.IntN(share) == 0 {
			ids.Add(id)
		}
	}
	set := ids.Finish()
	// Every other expiry is like those of earlier releases. The model treats the rest as it does deletes.
	recoverable := kind == table.Expire && a.snap.Head.Version%2 == 0
	r := a.land(table.Change{Kind: kind, Removal: &table.Removal{Rows: set, Count: set.Len(), Recoverable: recoverable}}, table.Write{})
	if recoverable {
		kind = table.Delete
	}
	for id := range set.From(0) {
		a.removed[int64(id)] = table.Record{Kind: kind, Version: r.Version, Epoch: r.Epoch}
	}
}

// visible returns what a version must show, given how far m has got with erasing.
func (a *aging) visible(version uint64, m *archive.Manifest) (ids []int64) {
	for id, born := range a.born {
		r, gone := a.removed[int64(id)]
		hidden := m != nil && (r.Version <= m.Removed.Erased || r.Kind == table.Expire && r.Version <= m.Through)
		if born <= version && (!gone || r.Version > version && !hidden) {
			ids = append(ids, int64(id))
		}
	}
	return ids
}

// manifest reads through a new archive, so that it is what was stored.
func (a *aging) manifest() *archive.Manifest {
	m, err := archive.New(&a.store).Manifest(a.t.Context(), a.snap.Root)
	a.check(err)
	return m
}

// maintain makes a checkpoint and its compactions, and deletes at once all that it has replaced.
// Results are sometimes held back, so that they meet a manifest that has moved on.
func (a *aging) maintain() {
	ctx := a.t.Context()
	var offered []*compaction
	if a.random.IntN(4) > 0 {
		offered, a.results = a.results, nil
	}
	done, err := a.m.checkpoint(ctx, a.snap.ID, offered, 0)
	if a.check(err); done != nil && len(a.results) < 8 {
		small, large := a.m.Limits.compactionsHiding(done.manifest, &done.hidden[table.OfRows], 0)
		for _, c := range slices.Concat(small, large) {
			a.check(a.m.compact(ctx, &done.snap, c))
			a.results = append(a.results, c)
			if chunked, _ := done.manifest.Chunked(); c.ofFiles && c.from < chunked {
				a.reached["a file in a chunk is written anew"]++
			}
			if c.ofFiles && c.file.Object == "" {
				a.reached["a file with holes has no row left"]++
			}
		}
	}
	m := a.manifest()
	kept := objectSet(m)
	kept[a.snap.Root.Manifest] = true
	for _, c := range a.results {
		kept[c.file.Object], kept[c.segment.Object] = true, true
	}
	for _, r := range a.snap.Tail {
		kept[r.Writes[0].File.Object] = true
	}
	var garbage []string
	for o := range a.store.List(ctx, "", "") {
		if !kept[o.Key] {
			garbage = append(garbage, o.Key)
		}
	}
	a.check(a.store.Delete(ctx, garbage))
	if slices.ContainsFunc(m.Removed.Deleted, func(l archive.RowList) bool { return l.Object != "" }) {
		a.reached["deleted ids are in an object"]++
	}
	for _, r := range a.removed {
		if r.Kind == table.Delete && r.Version <= m.Removed.Erased && a.snap.Epoch <= r.Epoch+a.m.periods(a.snap.ID).Length {
			a.t.Fatalf("version %d, of epoch %d, cannot be undone in epoch %d", r.Version, r.Epoch, a.snap.Epoch)
		}
	}
	if m.Trimmed > 0 {
		a.reached["the history is trimmed"]++
	}
}

// read opens a read of any version, and may let maintenance delete its files before it goes on.
func (a *aging) read() {
	ctx, m, version := a.t.Context(), a.manifest(), a.snap.Head.Version
	if a.random.IntN(2) == 0 {
		version -= a.random.Uint64N(min(version, 40) + 1)
	}
	scanner := scan.New(scan.Config{Catalog: a, Store: &a.store, Archive: archive.New(&a.store)})
	a.expectWholeOrRefused(scanner, m, version)
	result, err := scanner.Open(ctx, "t", scan.Query{Version: &version, Limit: -1, Partial: true})
	a.check(err)
	want, overtaken := a.visible(version, m), a.random.IntN(2) == 0
	for i := 0; overtaken && i < 3; i++ {
		a.snap.Epoch += 3
		a.maintain()
	}
	var got []int64
	for batch, err := range result.Batches(ctx) {
		if now := a.manifest().Removed; err != nil && overtaken && (now.Erased > version || now.ExpiredAt > version) {
			a.reached["a read loses its rows"]++
			return
		}
		a.check(err)
		for i := range batch.Rows {
			got = append(got, batch.Columns[0].Int(i))
		}
	}
	if !slices.Equal(got, want) {
		a.t.Fatalf("version %d of %d shows %d rows, which are not its %d", version, a.snap.Head.Version, len(got), len(want))
	}
}

// expectWholeOrRefused demands that a read of some range of a version is refused just if a row in that range has been erased.
func (a *aging) expectWholeOrRefused(scanner *scan.Scanner, m *archive.Manifest, version uint64) {
	had, left := a.visible(version, nil), a.visible(version, m)
	for _, after := range []uint64{0, version / 2, version - min(version, 12), version - min(version, 3)} {
		for _, from := range []table.RowID{0, table.RowID(len(a.born) / 2), table.RowID(len(a.born) * 15 / 16)} {
			asked := func(ids []int64) int {
				return len(ids) - sort.Search(len(ids), func(i int) bool { return a.born[ids[i]] > after && ids[i] >= int64(from) })
			}
			_, err := scanner.Open(a.t.Context(), "t", scan.Query{Version: &version, After: after, FromRow: &from, Limit: -1})
			if trimmed := m.Trimmed > 0 && version <= m.Trimmed; !trimmed && asked(left) == asked(had) {
				a.check(err)
			} else if !errors.Is(err, table.ErrExpired) {
				a.t.Fatalf("version %d has %d of its %d rows after version %d and from id %d, and a read got %v", version, asked(left), asked(had), after, from, err)
			}
		}
	}
}

func TestRemovedRowsGoAndNoOthers(t *testing.T) {
	reached := map[string]int{}
	for seed := range uint64(6) {
		a := &aging{t: t, random: rand.New(rand.NewPCG(seed, 6)), removed: map[int64]table.Record{}, reached: reached}
		a.snap = table.Snapshot{ID: 1, Epoch: 1, Root: table.NewRoot("t", table.Schema{{Name: "id", Type: table.Type{Primitive: table.Long}}})}
		limits, files := DefaultLimits, archive.New(&a.store)
		limits.MinInputs, limits.Growth, limits.FileBytes, limits.LargeBytes, limits.ChunkEntries, limits.SegmentBytes = 3, 2, 16<<10, 8<<10, 3, 1<<10
		a.Scanner = scan.New(scan.Config{Catalog: a, Store: &a.store, Archive: files, GroupBytes: 8 << 10})
		a.m = New(Config{
			Node: a, Catalog: a, Store: &a.store, Archive: files, Compactor: a, Rows: a, Expire: a.Expire, Limits: limits,
			EraseWithin: []time.Duration{time.Hour, 4 * time.Hour}[seed%2],
		})
		for range 400 {
			switch dice := a.random.IntN(40); {
			case dice < 16:
				a.append()
			case dice < 24:
				a.remove(table.Delete)
			case dice < 25 && seed%3 > 0:
				a.remove(table.Expire)
			case dice < 36:
				a.snap.Epoch++
				a.maintain()
			default:
				a.read()
			}
		}

		a.snap.Epoch += 200
		for range 30 {
			a.maintain()
		}
		m := a.manifest()
		if want := a.visible(a.snap.Head.Version, nil); a.snap.Root.Unerased != 0 || rowsIn(m.Files) != int64(len(want)) {
			t.Fatalf("seed %d: the files hold %d rows of %d, and erasure is at %+v", seed, rowsIn(m.Files), len(want), m.Removed)
		}
		a.read()
	}
	if t.Log(reached); len(reached) < 5 {
		t.Error("the seeds no longer reach all five cases")
	}
}
