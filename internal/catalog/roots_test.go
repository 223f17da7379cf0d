package catalog_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/local/etcd/etcdtest"
	"github.com/turntable-db/turntable/internal/table"
)

// changer lands changes as a holder would, and keeps what each table should be.
type changer struct {
	*catalog.Client
	t      *testing.T
	heads  [table.DefaultGroups]table.GroupHead
	tables []table.Snapshot
	anchor int64 // of the versions that it lands
}

func newChanger(t *testing.T, c *catalog.Client, tables int, columns table.Schema) *changer {
	_, _, err := c.Propose(t.Context(), member.Propose{Next: member.View{ID: 1}})
	must(t, err)
	ch := &changer{Client: c, t: t}
	for i := range tables {
		name := fmt.Sprint("t", i)
		_, err := c.Create(t.Context(), name, columns)
		must(t, err)
		ch.tables = append(ch.tables, table.Snapshot{ID: table.ID(i + 1), Root: table.NewRoot(name, columns)})
	}
	return ch
}

func (c *changer) land(s *table.Snapshot, change table.Change, writes ...table.Write) {
	if refusal := c.try(s, change, writes...); refusal != table.NotRefused {
		c.t.Fatal(refusal)
	}
}

func (c *changer) try(s *table.Snapshot, change table.Change, writes ...table.Write) table.Refusal {
	change.Generation = s.Root.Generation
	root, err := s.Root.Apply(change)
	must(c.t, err)
	ticket, group := table.Ticket{Counter: 1, Incarnation: 1}, s.ID.Group(table.DefaultGroups)
	r := &table.Record{Kind: change.Kind, Change: change, Ticket: ticket, Anchor: c.anchor, Writes: append([]table.Write{{}}, writes...)}
	r.Follow(s.Head)
	v := table.Version{Table: s.ID, Record: r}
	if change.Kind != table.Append {
		v.Root = &root
	}
	refusal, head, err := c.Swap(c.t.Context(), &table.Swap{
		Group: group, View: 1, Parent: c.heads[group], Ticket: ticket, Oldest: 1, Versions: []table.Version{v},
	})
	if must(c.t, err); refusal == table.NotRefused {
		c.heads[group], s.Root, s.Head = head, root, r.Head()
	}
	return refusal
}

func checkpointOf(s *table.Snapshot) table.Change {
	return table.Change{Kind: table.Checkpoint, Base: s.Root.Manifest, Manifest: fmt.Sprint("m", s.Head.Version), Through: s.Head.Version}
}

func TestACheckpointOrADropDoesNotWriteTheColumns(t *testing.T) {
	var sent atomic.Int64
	etcd := etcdtest.Start(t)
	client, err := catalog.Open(catalog.Config{Endpoints: etcd.Endpoints, TLS: etcd.TLS, OnSent: func(n int) { sent.Add(int64(n)) }})
	must(t, err)
	t.Cleanup(client.Close)
	wide := make(table.Schema, table.MaxColumns)
	for i := range wide {
		wide[i] = table.Column{Name: fmt.Sprintf("%0*d", table.MaxColumnNameSize, i), Type: schema[0].Type}
	}
	c := newChanger(t, client, 1, wide)
	s := &c.tables[0]
	for _, change := range []table.Change{checkpointOf(s), {Kind: table.DropTable, Alteration: table.Alteration{OldName: s.Root.Name, Epoch: 1}}} {
		sent.Store(0)
		c.land(s, change)
		t.Logf("a %s sent %d bytes", change.Kind, sent.Load())
		if sent.Load() > 2000 {
			t.Error("that is too much")
		}
	}
}

// There are enough tables for several pages, some of which end between the two keys of a root.
func TestEveryReadPutsARootTogetherRightly(t *testing.T) {
	ctx, random := t.Context(), rand.New(rand.NewPCG(1, 2))
	c := newChanger(t, open(t), 250, schema)
	for i := range 600 {
		s := &c.tables[random.IntN(len(c.tables))]
		if random.IntN(3) == 0 {
			c.land(s, table.Change{Kind: table.AddColumn, Column: table.Column{Name: fmt.Sprint("c", i), Type: schema[0].Type}})
		} else {
			c.land(s, checkpointOf(s))
		}
	}
	gone := c.tables[0].ID
	c.land(&c.tables[0], checkpointOf(&c.tables[0]))
	must(t, c.Forget(ctx, gone))
	c.tables = c.tables[1:]
	if _, err := c.ReadID(ctx, gone, 0); !errors.Is(err, table.ErrNotFound) {
		t.Errorf("reading a forgotten table: %v", err)
	}

	reads := map[string][]table.Snapshot{}
	add := func(how string, some ...table.Snapshot) { reads[how] = append(reads[how], some...) }
	for _, s := range c.tables {
		read, err := c.Read(ctx, s.Root.Name, 0)
		must(t, err)
		add("Read", read)
		loaded, err := c.Load(ctx, s.ID.Group(table.DefaultGroups), []table.TailAfter{{Table: s.ID}}, true)
		must(t, err)
		add("Load", loaded.Tables...)
	}
	for after := table.ID(0); ; {
		page, err := c.RootsAfter(ctx, after)
		if must(t, err); len(page) == 0 {
			break
		}
		add("RootsAfter", page...)
		after = page[len(page)-1].ID
	}
	listed, err := c.Tables(ctx)
	must(t, err)
	add("Tables", listed...)
	if all, err := c.AllTables(ctx); err != nil || len(all) != len(listed) || all[0].Root.Schema != nil {
		t.Errorf("AllTables, which should leave the columns out, found %d tables: %v", len(all), err)
	}
	for how, all := range reads {
		if len(all) != len(c.tables) {
			t.Fatalf("%s found %d tables", how, len(all))
		}
		for _, got := range all {
			if want := c.tables[got.ID-gone-1].Root; !reflect.DeepEqual(got.Root, want) {
				t.Errorf("%s: got %+v, want %+v", how, got.Root, want)
			}
		}
	}
}
