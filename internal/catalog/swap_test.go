package catalog_test

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/local/etcd/etcdtest"
	"github.com/turntable-db/turntable/internal/table"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var schema = table.Schema{{Name: "parcel", Type: table.Type{Primitive: table.String}}}

func open(t *testing.T) *catalog.Client {
	etcd := etcdtest.Start(t)
	c, err := catalog.Open(catalog.Config{Endpoints: etcd.Endpoints, TLS: etcd.TLS})
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

func create(t *testing.T, c *catalog.Client, name string) table.ID {
	_, err := c.Create(t.Context(), name, schema)
	must(t, err)
	snapshot, err := c.Read(t.Context(), name, catalog.NoTail)
	must(t, err)
	return snapshot.ID
}

// The simulator's catalog is table.Swap.Check. This holds etcd to the same answers, so that
// what is proved of the one is true of the other.
func TestEtcdRefusesExactlyWhatCheckRefuses(t *testing.T) {
	ctx, c := t.Context(), open(t)
	id := create(t, c, "scans")
	if _, err := c.Create(ctx, "scans", append(schema, table.Column{Name: "x", Type: schema[0].Type})); !errors.Is(err, table.ErrExists) {
		t.Fatalf("creating it with other columns: %v", err)
	}

	var (
		random     = rand.New(rand.NewPCG(1, 2))
		view       uint64
		epoch      = table.Epoch(1)
		head, last table.GroupHead
		tableHead  table.Head
		seen       = map[table.Refusal]int{}
	)
	rarely := func() uint64 { return uint64(random.IntN(6) / 5) }
	for i := range 600 {
		if i%50 == 0 {
			view++
			_, _, err := c.Propose(ctx, member.Propose{Next: member.View{ID: view}})
			must(t, errors.Join(err, c.AdvanceEpoch(ctx, epoch)))
			epoch++
		}
		s := &table.Swap{Group: id.Group(table.DefaultGroups), View: view - rarely(), Parent: head, Oldest: epoch - min(epoch, table.Epoch(random.IntN(4)))}
		if rarely() == 1 {
			s.Parent = last
		}
		// Counters cross a byte's boundary, and incarnations fall on both sides of the head's.
		ticket := table.Ticket{Counter: head.Ticket.Counter + 9*rarely(), Incarnation: table.Incarnation(255 + random.IntN(3))}
		r := &table.Record{Kind: table.Append, Change: table.Change{Kind: table.Append}, Ticket: ticket, Writes: []table.Write{{Rows: 1}}}
		r.Follow(tableHead)
		s.Ticket, s.Versions = ticket, []table.Version{{Table: id, Record: r}}

		got, after, err := c.Swap(ctx, s)
		must(t, err)
		if want := s.Check(view, head, epoch); got != want {
			t.Fatalf("swap %d: etcd says %v, and Check %v", i, got, want)
		}
		if seen[got]++; got == table.NotRefused {
			last, head, tableHead = head, s.Head(), r.Head()
		}
		if after != head {
			t.Fatalf("swap %d: etcd says that the head is %v, not %v", i, after, head)
		}
		if i%100 == 99 {
			snapshot, err := c.Read(ctx, "scans", 0)
			must(t, err)
			if snapshot.Head != tableHead || uint64(len(snapshot.Tail)) != head.Sequence {
				t.Fatalf("read %+v with %d records, want %+v", snapshot.Head, len(snapshot.Tail), tableHead)
			}
		}
	}
	if len(seen) != 5 {
		t.Fatalf("not every outcome was tried: %v", seen)
	}

	// Records lost from the tail are noticed, not read as a shorter table.
	must(t, c.Trim(ctx, id, 3))
	if _, err := c.Read(ctx, "scans", 0); !errors.Is(err, table.ErrUnavailable) {
		t.Fatalf("reading across a gap: %v", err)
	}
}

func TestATrialSwapDoesNotFitInOnePacket(t *testing.T) {
	var sent atomic.Int64
	etcd := etcdtest.Start(t)
	c, err := catalog.Open(catalog.Config{
		Endpoints: etcd.Endpoints, TLS: etcd.TLS, OnSent: func(n int) { sent.Add(int64(n)) }, OnReceived: func(int) {},
	})
	must(t, err)
	t.Cleanup(c.Close)
	create(t, c, "scans") // The handshake does not count.
	before := sent.Load()
	must(t, c.TrialSwap(t.Context()))
	for began := time.Now(); sent.Load()-before <= 1500 && time.Since(began) < 10*time.Second; { // They are counted after the write.
		time.Sleep(10 * time.Millisecond)
	}
	if n := sent.Load() - before; n <= 1500 {
		t.Errorf("it took %d bytes, so a route with a wrong MTU would pass it", n)
	}
}
