package maintain

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

// agingKeys is an aging table with the key k and the newest_by at.
type agingKeys struct {
	*aging
	keys, ranks []int              // by id
	winners     map[int]int64      // by key
	shown       map[uint64][]int64 // by version
	deleted     map[int64]bool     // the rows that deletes keep from consumers
	found       scan.Unsettled     // for the next settlement
}

func newAgingKeys(t *testing.T, seed uint64) *agingKeys {
	a := &aging{t: t, random: rand.New(rand.NewPCG(seed, 6)), reached: map[string]int{}}
	long := table.Type{Primitive: table.Long}
	schema, err := table.Schema{{Name: "id", Type: long}, {Name: "k", Type: long, Required: true}, {Name: "at", Type: long, Required: true}}.WithKey([]string{"k"}, "at")
	a.check(err)
	a.snap = table.Snapshot{ID: 1, Epoch: 1, Root: table.NewRoot("t", schema)}
	files := archive.New(&a.store)
	a.Scanner = scan.New(scan.Config{Catalog: a, ReadID: a.ReadID, Store: &a.store, Archive: files})
	a.m = New(Config{Node: a, Catalog: a, Store: &a.store, Archive: files, Compactor: a, Rows: a, EraseWithin: time.Hour})
	return &agingKeys{aging: a, winners: map[int]int64{}, shown: map[uint64][]int64{}, deleted: map[int64]bool{}}
}

func (a *agingKeys) write(key, rank int) {
	id := int64(len(a.keys))
	a.keys, a.ranks, a.born = append(a.keys, key), append(a.ranks, rank), append(a.born, a.snap.Head.Version+1)
	if old, has := a.winners[key]; !has || rank >= a.ranks[old] {
		a.winners[key] = id
	}
	file, err := rows.FromNDJSON(a.snap.Root.Schema, fmt.Appendf(nil, `{"id":%d,"k":%d,"at":%d}`, id, key, rank))
	a.check(err)
	pack := fmt.Sprint(table.PackPrefixOf(a.snap.Epoch), id)
	a.check(a.store.Put(a.t.Context(), pack, file.Bytes))
	a.landShown(table.Change{Kind: table.Append}, table.Write{Rows: 1, File: table.File{Object: pack, Length: int64(len(file.Bytes)), Checksum: table.Checksum(file.Bytes)}})
}

func (a *agingKeys) landShown(c table.Change, w table.Write) {
	a.shown[a.land(c, w).Version] = slices.Sorted(maps.Values(a.winners))
}

func (a *agingKeys) delete(key int) {
	winner, has := a.winners[key]
	if !has {
		return
	}
	for id := range a.keys {
		a.deleted[int64(id)] = a.deleted[int64(id)] || a.keys[id] == key
	}
	delete(a.winners, key)
	a.landShown(table.Change{Kind: table.Delete, Removal: &table.Removal{Rows: table.RowRange(table.RowID(winner), table.RowID(winner+1)), Count: 1}}, table.Write{})
}

// settle lands what the last call has found, so other versions come in between.
func (a *agingKeys) settle() {
	if f := a.found; f.Below > 0 {
		removal := &table.Removal{Rows: f.Rows, Count: f.Rows.Len(), SettledBelow: f.Below, SettledThrough: f.Through}
		a.landShown(table.Change{Kind: table.Delete, Removal: removal}, table.Write{})
	}
	var err error
	a.found, err = a.FindUnsettled(a.t.Context(), a.snap.ID, scan.NoName)
	a.check(err)
}

func (a *agingKeys) step() {
	switch dice := a.random.IntN(20); {
	case dice < 11:
		a.write(a.random.IntN(4), a.random.IntN(10))
	case dice < 15:
		a.delete(a.random.IntN(4))
	case dice < 17:
		a.settle()
	default:
		a.snap.Epoch += 4
		a.maintain()
	}
}

func (a *agingKeys) ids(q scan.Query) ([]int64, error) {
	r, err := a.Open(a.t.Context(), "t", q)
	if err != nil {
		return nil, err
	}
	return a.idsOf(r), nil
}

func (a *agingKeys) idsOf(r *scan.Result) (ids []int64) {
	for b, err := range r.Batches(a.t.Context()) {
		a.check(err)
		for i := range b.Rows {
			ids = append(ids, b.Columns[0].Int(i))
		}
	}
	return ids
}

func TestAnErasedWinnerBringsNoBeatenRowBack(t *testing.T) {
	for seed := range uint64(2) {
		a := newAgingKeys(t, seed)
		for range 200 {
			a.step()
			erased := a.manifest().Removed.Erased
			version := erased + 4 - min(erased, a.random.Uint64N(12))
			had, known := a.shown[version]
			if !known {
				continue
			}
			got, err := a.ids(scan.Query{Version: &version, Partial: true, Limit: -1})
			neverShown := func(id int64) bool { return !slices.Contains(had, id) }
			isMissed := func(id int64) bool { return !a.deleted[id] && a.winners[a.keys[id]] == id && !slices.Contains(got, id) }
			if err != nil || slices.ContainsFunc(got, neverShown) || slices.ContainsFunc(had, isMissed) {
				t.Fatalf("version %d had %v, and a partial read gets %v: %v", version, had, got, err)
			}
			for i, from := range had {
				got, err := a.ids(scan.Query{Version: &version, FromRow: new(table.RowID(from + 1)), Limit: -1})
				if !errors.Is(err, table.ErrExpired) && !slices.Equal(got, had[i+1:]) {
					t.Fatalf("version %d had %v, and a read that resumes after %d gets %v: %v", version, had, from, got, err)
				}
			}
		}
		if a.manifest().Removed.Erased == 0 {
			t.Fatal("nothing was erased")
		}
	}
}

// consume reads some versions' changes as package consume does.
func (a *agingKeys) consume(after, through uint64) {
	ctx, m := a.t.Context(), a.manifest()
	first, _ := slices.BinarySearch(a.born, after+1)
	end, _ := slices.BinarySearch(a.born, through+1)
	hidden, err := a.Removed(ctx, &a.snap, m, 0)
	a.check(err)
	deleted, err := a.Deleted(ctx, &a.snap, m, after, table.RowRange(table.RowID(first), table.RowID(end)))
	a.check(err)
	read := func(skip table.RowSets) []int64 {
		return a.idsOf(a.ReadRange(&a.snap, m, rows.Everything(a.snap.Root.Schema), scan.Range{After: after, Through: through, Skip: skip}))
	}
	// The settlement that follows an erased delete takes its superseded rows along.
	isDoubtful := func(id int64) bool {
		return a.born[id] <= m.Removed.Erased && !a.deleted[id] && a.winners[a.keys[id]] != id
	}
	want := slices.DeleteFunc(read(hidden), func(id int64) bool { return a.deleted[id] || isDoubtful(id) })
	if got := slices.DeleteFunc(read(slices.Concat(hidden, deleted)), isDoubtful); !slices.Equal(got, want) {
		a.t.Fatalf("after version %d of %d a consumer gets %v, not %v", after, a.snap.Head.Version, got, want)
	}
}

func TestConsumersGetEveryChangeButThoseOfDeletedKeys(t *testing.T) {
	a := newAgingKeys(t, 1)
	for range 400 {
		a.step()
		if head := a.snap.Head.Version; head > 0 {
			after := a.random.Uint64N(head)
			a.consume(after, min(after+1+a.random.Uint64N(20), head))
		}
	}
}

func TestConsumersCatchUpWhileHundredsOfKeysAreDeleted(t *testing.T) {
	const keys = 700
	a := newAgingKeys(t, 1)
	for i := range 2 * keys {
		a.write(i/2, i)
	}
	a.settle()
	a.settle()
	a.maintain()
	for i, key := range a.random.Perm(keys)[:600] {
		if a.delete(key); i%60 == 0 {
			a.consume(uint64(2*i), uint64(2*i+120))
		}
	}
	a.consume(0, a.snap.Head.Version)
}

func TestADroppedTableIsSettled(t *testing.T) {
	var names []string
	m := New(Config{Settle: func(_ context.Context, _ table.ID, name string) error {
		names = append(names, name)
		return nil
	}})
	for id, root := range []table.Root{{Name: "live"}, {Name: "dropped", Dropped: 1}, {Name: "erased", Dropped: 1, Erased: true}} {
		root.Keyed = true
		m.mu.Lock()
		m.startSettling(t.Context(), &table.Snapshot{ID: table.ID(id + 1), Root: root, Head: table.Head{Version: 3}})
		m.mu.Unlock()
		m.jobs.Wait()
	}
	if !slices.Equal(names, []string{"live", scan.NoName}) {
		t.Errorf("it has settled %q", names)
	}
}

func TestPublishedValuesGoInTimeAcrossAChangeOfTheEpochLength(t *testing.T) {
	const removed, before = 7, 48 * time.Hour
	for _, lengths := range [][2]time.Duration{{30 * time.Second, 5 * time.Minute}, {5 * time.Minute, 30 * time.Second}} {
		now, passed := removed+table.Epoch(before/lengths[0]), before
		calendar := table.Calendar{{Until: now, Length: lengths[0]}}
		m := New(Config{EpochLength: lengths[1], Calendar: func() table.Calendar { return calendar }})
		for ; !m.MustErase(removed, now); now++ {
			passed += lengths[1]
		}
		if passed < DefaultEraseWithin*7/10 || passed > DefaultEraseWithin*8/10 {
			t.Errorf("with epochs of %v they stay for %v", lengths, passed)
		}
	}
}

func TestAMissedDeadlineIsNamed(t *testing.T) {
	const now, late, inTime = 1000, 870, 890
	var snaps []table.Snapshot
	for _, root := range []table.Root{{Name: "rows", Unerased: late}, {Name: "dropped", Dropped: late}, {Name: "young", Unerased: inTime, Dropped: inTime}, {Name: "whole"}} {
		snaps = append(snaps, table.Snapshot{Root: root, Epoch: now})
	}
	if names := New(Config{EraseWithin: time.Hour}).overdue(snaps); !slices.Equal(names, []string{"rows", "dropped"}) {
		t.Errorf("it names %q", names)
	}
}
