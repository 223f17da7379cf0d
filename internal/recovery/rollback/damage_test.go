package rollback_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// crashed is a cluster with four empty tables, whose one member has died with a lane open.
type crashed struct {
	*forgetful
	catalog *catalog.Client
	lane    table.Lane
	packs   int
}

func newCrashed(t *testing.T) *crashed {
	t.Parallel()
	c := &crashed{forgetful: newForgetful(t)}
	c.catalog = c.start().Catalog
	for n := range 4 {
		id, err := c.catalog.CreateRoot(t.Context(), table.NewRoot(fmt.Sprint("default.t", n), table.Schema{{Name: "parcel", Type: table.Type{Primitive: table.String}}}))
		must(t, err)
		must(t, c.catalog.NoteKept(t.Context(), id, new(table.Record)))
	}
	var err error
	c.lane.Revision, err = c.catalog.OpenLanes(t.Context(), []table.Group{0, 1, 2, 3}, 0)
	must(t, err)
	return c
}

// pack stores a convoy of one write for each of some tables.
func (c *crashed) pack(number uint64, ids ...table.ID) (key string) {
	rows := []byte("rows")
	e := commit.Entry{Change: table.Change{Kind: table.Append}, Write: table.Write{Name: table.Name{Kind: table.ByKey, Key: fmt.Sprint(number)}, Rows: 1}}
	e.Write.File = table.File{Length: int64(len(rows)), Checksum: table.Checksum(rows)}
	var convoys []table.Convoy
	for _, id := range ids {
		convoys = append(convoys, table.Convoy{Table: id, Cursor: table.Cursor{Lane: c.lane, Convoy: number}, Entries: [][]byte{e.Describe(1)}, Offsets: []int64{0}})
	}
	c.packs++
	key = packAfter(c.lane.Revision, c.packs) + table.TagOf(convoys)
	must(c.T, c.bucket.Put(c.Context(), key, slices.Concat(table.MarshalIndex(convoys), rows)))
	return key
}

// flip changes one byte of an object. A negative offset counts from its end.
func (c *crashed) flip(key string, offset int) {
	body, err := c.bucket.Get(c.Context(), key, 0, -1)
	must(c.T, err)
	body = slices.Clone(body)
	body[(len(body)+offset)%len(body)] ^= 1
	must(c.T, c.bucket.Put(c.Context(), key, body))
}

// land makes a table's next version.
func (c *crashed) land(id table.ID, r table.Record) {
	t, err := c.catalog.ReadID(c.Context(), id, 0)
	must(c.T, err)
	root, err := t.Root.Apply(r.Change)
	must(c.T, err)
	swap := &table.Swap{Group: id.Group(table.DefaultGroups), View: 1, Ticket: table.Ticket{Counter: 1, Incarnation: 1}, Oldest: 1}
	loaded, err := c.catalog.Load(c.Context(), swap.Group, nil, false)
	must(c.T, err)
	r.Kind = r.Change.Kind
	r.Follow(t.Head)
	swap.Parent, swap.Versions = loaded.Head, []table.Version{{Table: id, Record: &r, Root: &root}}
	if refusal, _, err := c.catalog.Swap(c.Context(), swap); err != nil || refusal != table.NotRefused {
		c.Fatal(refusal, err)
	}
}

func (c *crashed) landConvoy(id table.ID, number uint64) {
	c.land(id, table.Record{Change: table.Change{Kind: table.Append}, Cursor: table.Cursor{Lane: c.lane, Convoy: number}})
}

// expect starts a node twice. want has each table's version, or "withheld".
func (c *crashed) expect(want string) {
	c.Helper()
	for range 2 {
		c.catalog = c.start().Catalog
		var got []string
		for id := range table.ID(4) {
			t, err := c.catalog.ReadID(c.Context(), id+1, 0)
			if got = append(got, fmt.Sprint(t.Head.Version)); errors.Is(err, catalog.ErrUnreadable) && strings.Contains(err.Error(), "restore") {
				got[id] = "withheld"
			} else {
				must(c.T, err)
			}
		}
		if strings.Join(got, " ") != want {
			c.Fatalf("the tables are %v, and should be %s", got, want)
		}
	}
}

func TestADamagedPackStopsOnlyTheTablesThatMayLackItsWrites(t *testing.T) {
	for name, offset := range map[string]int{"its first byte": 0, "its length": table.IndexHeaderBytes - 2, "its index": 20} {
		t.Run(name, func(t *testing.T) {
			c := newCrashed(t)
			c.flip(c.pack(1, 1, 2, 3), offset)
			c.landConvoy(2, 1)
			c.pack(1, 3, 4)
			group := table.ID(1).Group(table.DefaultGroups)
			before, err := c.catalog.Load(t.Context(), group, nil, false)
			must(t, err)
			c.expect("withheld 1 1 1")
			if !slices.ContainsFunc(keysOf(t, c.bucket), func(key string) bool {
				version, _ := table.TailSpareVersion(key)
				return version == 1 && strings.HasPrefix(key, table.Prefix(1))
			}) {
				t.Error("a restore without this catalog would name no loss")
			}
			if after, err := c.catalog.Load(t.Context(), group, nil, false); err != nil || after.Head == before.Head {
				t.Errorf("a holder would go on with its copy of the table: %v", err)
			}
		})
	}
}

func TestADamagedPackOfManyTablesStopsOnlyThose(t *testing.T) {
	c := newCrashed(t)
	key := c.pack(1, 1, 2, 3, 5)
	c.flip(key, 20)
	behind := c.pack(2, 1)
	c.pack(1, 4)
	c.expect("withheld withheld withheld 1")
	keys := keysOf(t, c.bucket)
	note, err := c.bucket.Get(t.Context(), keys[slices.IndexFunc(keys, func(key string) bool { return strings.HasPrefix(key, table.Prefix(1)) })], 0, -1)
	if string(note) != key+"\n"+behind {
		t.Errorf("a restore is told that it needs %q: %v", note, err)
	}
}

func TestDamageStopsNothingIfNoWriteCanHaveFollowed(t *testing.T) {
	for name, end := range map[string]func(*crashed){
		"a later start": func(c *crashed) { c.start() },
		"a clean stop": func(c *crashed) {
			_, _, err := c.catalog.Propose(c.Context(), member.Propose{Next: member.View{ID: 2, Issued: 1, Format: table.NewestFormat()}})
			must(c.T, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCrashed(t)
			end(c)
			c.flip(c.pack(1, 1), 20)
			c.flip(c.pack(1, 1, 2, 3, 4), 20)
			c.expect("0 0 0 0")
		})
	}
}

func TestATableThatCannotBeReplayedIsWithheld(t *testing.T) {
	c := newCrashed(t)
	for _, id := range []table.ID{1, 2} {
		c.pack(1, id)
		c.landConvoy(id, 1)
		lost := table.NewObjectKey(id, "manifests", 1, "manifest")
		must(t, c.bucket.Put(t.Context(), table.SpareKey(lost), nil))
		c.land(id, table.Record{Change: table.Change{Kind: table.Checkpoint, Manifest: lost, Through: 1}, Cursor: table.Cursor{Lane: c.lane, Convoy: 1}})
	}
	c.pack(2, 1)
	c.pack(1, 3)

	large := commit.Entry{Epoch: 1, Change: table.Change{Kind: table.Append}, Write: table.Write{Rows: 1, File: table.File{Object: packAfter(1, 0)}}}
	pointer := table.Convoy{Table: 4, Cursor: table.Cursor{Lane: c.lane, Convoy: 1}, Entries: [][]byte{large.Point(1)}, Offsets: []int64{0}, Pointer: true}
	must(t, c.bucket.Put(t.Context(), packAfter(c.lane.Revision, 0), table.MarshalIndex([]table.Convoy{pointer})))
	c.expect("withheld 2 1 withheld")
}

func TestACopyWithRottenRowsHidesNoSoundOne(t *testing.T) {
	c := newCrashed(t)
	sound := c.pack(1, 1)
	c.flip(c.pack(1, 1), -1)
	c.expect("1 0 0 0")
	if s, err := c.catalog.ReadID(t.Context(), 1, 0); err != nil || s.Tail[0].Writes[0].File.Object != sound {
		t.Errorf("the table has %+v: %v", s.Tail, err)
	}
}

// vanishing loses one object as soon as it is asked for, as pack stores do when the only one that has a pack goes away.
type vanishing struct {
	store.Store
	key string
}

func (v vanishing) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if key == v.key {
		_ = v.Delete(ctx, []string{key})
	}
	return v.Store.Get(ctx, key, offset, length)
}

func TestAPackThatIsNoLongerListedIsNotDamaged(t *testing.T) {
	c := newCrashed(t)
	c.pack(1, 2)
	must(t, guard(t, c.at, vanishing{c.bucket, c.pack(1, 1, 2, 3, 4)}).Admit(t.Context()))
	c.expect("0 1 0 0")
}
