package mirror

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/local/etcd/etcdtest"
	"github.com/turntable-db/turntable/internal/table"
)

// busyCatalog has tables that all get their next version in one step, which also makes a table, and notes its number in a setting.
type busyCatalog struct {
	*catalog.Client
	t      *testing.T
	heads  map[table.ID]table.Head
	groups [table.DefaultGroups]table.GroupHead
	steps  int
}

func (b *busyCatalog) check(_ any, err error) {
	if err != nil {
		b.t.Error(err)
	}
}

func (b *busyCatalog) create(name string) table.ID {
	id, err := b.CreateRoot(b.t.Context(), table.NewRoot(name, table.Schema{{Name: "id", Type: table.Type{Primitive: table.Long}}}))
	b.check(id, err)
	return id
}

func (b *busyCatalog) step() {
	ticket := table.Ticket{Counter: 1, Incarnation: 1}
	for g := range table.Group(table.DefaultGroups) {
		s := &table.Swap{Group: g, View: 1, Parent: b.groups[g], Oldest: 1, Ticket: ticket}
		for id, head := range b.heads {
			if id.Group(table.DefaultGroups) == g {
				r := &table.Record{Kind: table.Append, Change: table.Change{Kind: table.Append}, Ticket: ticket}
				r.Writes = []table.Write{{Rows: 1, File: table.File{Object: table.PackPrefix + "x", Length: int64(head.Version % 2)}}}
				r.Follow(head)
				b.heads[id], s.Versions = r.Head(), append(s.Versions, table.Version{Table: id, Record: r})
			}
		}
		slices.SortFunc(s.Versions, func(a, b table.Version) int { return int(a.Table) - int(b.Table) })
		refusal, head, err := b.Swap(b.t.Context(), s)
		if b.groups[g] = head; err != nil || refusal != table.NotRefused {
			b.t.Error(refusal, err)
		}
	}
	b.steps++
	b.create(fmt.Sprint("step_", b.steps))
	b.check(b.SwapSetting(b.t.Context(), fmt.Sprint("step/", b.steps), nil, []byte{1}))
}

func TestAllTablesAndSettingsAreReadAsOfOneMoment(t *testing.T) {
	const tables = 40
	// The catalog takes a step before each of the mirror's calls, and forgets its history before some.
	for _, forgetsAt := range [][]int{nil, {5, 30, 60}} {
		etcd := etcdtest.Start(t)
		open := func(onCall func()) *catalog.Client {
			c, err := catalog.Open(catalog.Config{Endpoints: etcd.Endpoints, TLS: etcd.TLS, OnCall: onCall})
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(c.Close)
			return c
		}
		busy := &busyCatalog{Client: open(nil), t: t, heads: map[table.ID]table.Head{}}
		_, _, err := busy.Propose(t.Context(), member.Propose{Next: member.View{ID: 1}})
		busy.check(nil, err)
		for i := range tables {
			busy.heads[busy.create(fmt.Sprint("t", i))] = table.Head{}
		}
		var mu sync.Mutex
		reader := open(func() {
			mu.Lock()
			defer mu.Unlock()
			if busy.step(); slices.Contains(forgetsAt, busy.steps) {
				busy.check(nil, busy.Compact(t.Context(), busy.Revision()))
			}
		})
		s := &session{mirror: &mirror{}, source: &source{Source: &Source{Catalog: reader}}, head: &head{}}
		r, err := s.readMoment(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		steps := len(r.ids) - tables
		if last := r.settings.Settings[fmt.Sprint("step/", steps)]; last == nil || r.settings.Settings[fmt.Sprint("step/", steps+1)] != nil {
			t.Errorf("the settings are not those of step %d", steps)
		}
		if forgetsAt != nil && steps <= slices.Max(forgetsAt) {
			t.Errorf("the reading is of step %d, so it has not outlasted the history", steps)
		}
		for id := range busy.heads {
			if a := r.advances[id]; a.next.version != uint64(steps) || len(a.next.bare)+len(a.records) != steps {
				t.Errorf("at step %d the table %d has the version %d, and %d+%d records", steps, id, a.next.version, len(a.next.bare), len(a.records))
			}
		}
	}
}
