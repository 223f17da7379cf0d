package catalog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/turntable-db/turntable/internal/catalog/tail"
	"github.com/turntable-db/turntable/internal/cluster/member"
	forms "github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/sys/duration"
	"github.com/turntable-db/turntable/internal/table"
)

// fleet is some nodes' clients in two zones, and a model of their tables. Its own client is a command's.
type fleet struct {
	*sealedCatalog
	nodes    []*Client
	received []atomic.Int64 // by each, from the catalog
	members  member.View
	// loses says whether a message from one node to another is lost.
	loses atomic.Pointer[func(from, to int) bool]

	groups int
	heads  [table.MaxGroups]table.GroupHead
	tables []*modelTable
}

type modelTable struct {
	id        table.ID
	root      table.Root
	records   []table.Record
	revisions []int64
	forgotten bool
}

func (m *modelTable) head() (h table.Head) {
	if n := len(m.records); n > 0 {
		h = m.records[n-1].Head()
	}
	return h
}

func newFleet(t *testing.T, format table.Format, tables int) *fleet {
	f := &fleet{sealedCatalog: openAt(t, format), groups: 2, received: make([]atomic.Int64, 4)}
	f.config.Groups = f.groups
	f.must(nil, f.Christen(t.Context(), "cluster", nil))
	f.loses.Store(new(func(int, int) bool { return false }))
	for i := range f.received {
		f.members.Members = append(f.members.Members, member.Member{Incarnation: table.Incarnation(i + 1), Address: fmt.Sprint(i), Zone: fmt.Sprint(i / 2)})
		config := f.config
		config.OnSent, config.OnReceived = func(int) {}, func(n int) { f.received[i].Add(int64(n)) }
		config.Held, config.Peers = true, &Peers{
			Standing: func() (*member.View, table.Incarnation) { return &f.members, table.Incarnation(i + 1) },
			Send: func(address string, m *forms.TailMessage) {
				if to := int(address[0] - '0'); !(*f.loses.Load())(i, to) {
					_ = f.nodes[to].Receive(fmt.Sprint(i), proto.CloneOf(m))
				}
			},
		}
		node, err := Open(config)
		f.must(nil, err)
		t.Cleanup(node.Close)
		node.Release()
		f.must(node.View(t.Context()))
		f.nodes = append(f.nodes, node)
	}
	for i := range tables {
		root := table.NewRoot(fmt.Sprint("t", i), debits)
		id, err := f.CreateRoot(t.Context(), root)
		f.must(nil, err)
		f.tables = append(f.tables, &modelTable{id: id, root: root})
	}
	return f
}

// next is a table's next version: an append of so many writes, or else a checkpoint.
type next struct {
	*modelTable
	writes  int
	through uint64
}

func (f *fleet) swap(node int, versions ...next) {
	f.t.Helper()
	g := versions[0].id.Group(f.groups)
	ticket := table.Ticket{Counter: f.heads[g].Sequence + 1, Incarnation: table.Incarnation(node + 1)}
	s := &table.Swap{Group: g, View: f.view, Parent: f.heads[g], Ticket: ticket, Oldest: 1}
	for _, n := range versions {
		r := table.Record{Kind: table.Append, Ticket: ticket, Writes: make([]table.Write, max(n.writes, 1))}
		for i := range r.Writes {
			r.Writes[i] = table.Write{Name: table.Name{Kind: table.ByKey, Key: fmt.Sprint("key-", n.id, "-", len(n.records), "-", i)}, Rows: 1, Digest: rand.Uint64()}
		}
		v := table.Version{Table: n.id, Record: &r}
		if r.Change.Kind = table.Append; n.writes == 0 {
			r.Kind, r.Change = table.Checkpoint, table.Change{Kind: table.Checkpoint, Base: n.root.Manifest, Manifest: fmt.Sprint("m", len(n.records)), Through: n.through}
			n.root, _ = n.root.Apply(r.Change)
			v.Root = new(n.root)
		}
		r.Follow(n.head())
		n.records, s.Versions = append(n.records, r), append(s.Versions, v)
	}
	refusal, head, err := f.nodes[node].Swap(f.t.Context(), s)
	if f.heads[g] = head; err != nil || refusal != table.NotRefused {
		f.t.Fatal(refusal, err)
	}
	for _, n := range versions {
		n.revisions = append(n.revisions, f.nodes[node].SwapSeen())
	}
}

func (f *fleet) foldAll() {
	f.t.Helper()
	for g := range table.Group(f.groups) {
		f.must(nil, f.Fold(f.t.Context(), g, math.MaxInt64))
	}
}

func (f *fleet) keys(prefix string) (keys []string) {
	resp, err := f.do(f.t.Context(), keysOnly(getAll(prefix)))
	f.must(nil, err)
	for _, kv := range found(resp, 0) {
		keys = append(keys, string(kv.Key))
	}
	return keys
}

func sameRecords(a, b []table.Record) bool {
	return slices.EqualFunc(a, b, func(a, b table.Record) bool { return reflect.DeepEqual(a, b) })
}

func (f *fleet) expectSnapshot(how string, m *modelTable, after uint64, s table.Snapshot, err error) {
	f.t.Helper()
	if m.forgotten && (errors.Is(err, table.ErrNotFound) || s.Root.Erased) {
		return
	}
	want := m.records[min(max(after, m.root.Through), uint64(len(m.records))):]
	if err != nil || s.Head != m.head() || s.Root.Through != m.root.Through || !sameRecords(s.Tail, want) {
		f.t.Fatalf("%s of table %d after %d: version %d with %d records (%v), want %d with %d", how, m.id, after, s.Head.Version, len(s.Tail), err, len(m.records), len(want))
	}
	if n := len(m.revisions); n > 0 && s.Changed != m.revisions[n-1] {
		f.t.Fatalf("%s of table %d: changed at %d, want %d", how, m.id, s.Changed, m.revisions[n-1])
	}
}

// expectAllReads reads a table in every way.
func (f *fleet) expectAllReads(c *Client, tails *Tails, m *modelTable, after uint64) {
	f.t.Helper()
	ctx, asked, head := f.t.Context(), []table.TailAfter{{Table: m.id, Version: after}}, uint64(len(m.records))
	s, err := c.ReadID(ctx, m.id, after)
	if f.expectSnapshot("a read", m, after, s, err); m.forgotten {
		return
	}
	s, err = tails.Read(Showing(ctx), m.root.Name, after)
	f.expectSnapshot("a shared read", m, after, s, err)
	heads, err := c.Heads(ctx, []table.ID{m.id})
	f.must(nil, err)
	f.expectSnapshot("the head", m, NoTail, heads[0], nil)
	if c == f.Client || rand.N(8) == 0 { // It fills a node's window.
		loaded, err := c.Load(ctx, m.id.Group(f.groups), asked, true)
		f.must(nil, err)
		f.expectSnapshot("a load", m, after, loaded.Tables[0], nil)
	}
	news, err := tails.News(ctx, asked)
	mayBeIncomplete := after < m.root.Through || head-after > newsRecords
	if err != nil || news[0].Incomplete && !mayBeIncomplete || !news[0].Incomplete && !sameRecords(news[0].Records, m.records[after:]) {
		f.t.Fatalf("the news of table %d after %d of %d: %d records, incomplete %v (%v)", m.id, after, head, len(news[0].Records), news[0].Incomplete, err)
	}
	if moved, _, err := c.Moved(ctx, asked); err != nil || (len(moved) == 1) != (after < head) {
		f.t.Fatalf("table %d at %d after %d: moved %v (%v)", m.id, head, after, moved, err)
	}
	if records, err := c.HeadRecords(ctx, []table.ID{m.id}); err != nil || records[m.id].Version != head {
		f.t.Fatalf("table %d has version %d, and not %d (%v)", m.id, head, records[m.id].Version, err)
	}
	if from := max(after, m.root.Through); from < head {
		newest := from + 1 + rand.N(head-from)
		landings, err := c.Landings(ctx, m.id, newest, from)
		if err != nil || uint64(len(landings)) != newest-from || landings[0].Version != newest || landings[0].Revision != m.revisions[newest-1] {
			f.t.Fatalf("table %d from %d down to %d: %d landings (%v)", m.id, newest, from, len(landings), err)
		}
		f.must(nil, c.NoteLogged(ctx, table.Position{Revision: m.revisions[newest-1] - 1}))
		first, err := c.FirstUnlogged(ctx, m.id)
		if want := uint64(slices.Index(m.revisions, m.revisions[newest-1]) + 1); err != nil || first < want || first > max(want, m.root.Through+1) {
			f.t.Fatalf("the first of table %d that is not logged is %d, and not %d (%v)", m.id, want, first, err)
		}
	}
}

// Two nodes fold all the time and are often interrupted, a tenth of the messages are lost, and the format and the groups are raised.
func TestEveryReadAgreesWithAModelWhileSwapsAreFolded(t *testing.T) {
	f, random := newFleet(t, tail.Format-1, 7), rand.New(rand.NewPCG(1, 2))
	f.loses.Store(new(func(int, int) bool { return rand.N(10) == 0 }))
	ctx, stop := context.WithCancel(t.Context())
	var folders sync.WaitGroup
	defer folders.Wait()
	defer stop()
	for _, node := range f.nodes[:2] {
		folders.Go(func() {
			for duration.Sleep(ctx, rand.N(200*time.Millisecond)) {
				brief, cancel := context.WithTimeout(ctx, rand.N(30*time.Millisecond))
				_ = node.Fold(brief, rand.N[table.Group](3), node.Revision()-rand.N[int64](10))
				cancel()
			}
		})
	}
	readers := append(slices.Clone(f.nodes), f.Client)
	var tails []*Tails
	for _, c := range readers {
		tails = append(tails, c.Tails(1<<20, func(table.Root) {}))
	}
	for step, holder := 0, 0; step < 400; step++ {
		switch step {
		case 30:
			f.raise(tail.Format)
		case 200:
			f.view, f.groups = f.view+1, 3
			f.must(f.RaiseGroups(ctx, member.View{ID: f.view, Format: tail.Format, Groups: f.groups}))
		case 300:
			f.tables[0].forgotten = true
			f.must(nil, f.Forget(ctx, f.tables[0].id))
		}
		if random.IntN(20) == 0 {
			holder = random.IntN(len(f.nodes))
		}
		var versions []next
		g := table.Group(random.IntN(f.groups))
		for _, m := range f.tables {
			for n := uint64(len(m.records)); m.id.Group(f.groups) == g && !m.forgotten && random.IntN(2) == 0; n++ {
				v := next{m, []int{1, 1, 1, 5, 900}[random.IntN(min(int(m.id), 5))], 0}
				if n == uint64(len(m.records)) && n > m.root.Through && random.IntN(40) == 0 {
					v.writes, v.through = 0, n-random.Uint64N(min(n-m.root.Through, 3))
				}
				versions = append(versions, v)
			}
		}
		if versions != nil {
			f.swap(holder, versions...)
		}
		m, reader := f.tables[random.IntN(len(f.tables))], random.IntN(len(readers))
		if random.IntN(10) == 0 {
			f.must(nil, f.Trim(ctx, m.id, m.root.Through))
		}
		f.expectAllReads(readers[reader], tails[reader], m, random.Uint64N(uint64(len(m.records))+1))
	}
	stop()
	folders.Wait()

	// Once the tables are at rest, nothing is left but each one's head.
	for _, m := range f.tables[1:] {
		f.swap(0, next{m, 0, uint64(len(m.records))})
	}
	for range 2 { // An interrupted step may land during the first.
		for g := range table.Group(f.groups) {
			_ = f.Fold(t.Context(), g, math.MaxInt64)
		}
	}
	var want []string
	for _, m := range f.tables[1:] {
		want = append(want, versionKey(m.id, m.head().Version)+string(number(m.head().Version)))
	}
	if own, swaps := f.keys(versionPrefix), f.keys(swapPrefix); !slices.Equal(own, want) || swaps != nil {
		t.Errorf("%d swaps are left, and the keys %q", len(swaps), own)
	}
}

func TestARestoreStoresListsThatSwapsAndTheLogGoOnFrom(t *testing.T) {
	f := newFleet(t, tail.Format, 1)
	m := f.tables[0]
	f.swap(0, slices.Repeat([]next{{modelTable: m, writes: 1}}, 300)...)
	s, err := f.ReadID(t.Context(), m.id, 0)
	f.must(nil, err)
	f.swap(0, next{modelTable: m, writes: 2}) // The restore loses this one.
	f.must(f.ReadID(t.Context(), m.id, 0))
	f.must(nil, f.Overwrite(t.Context(), Contents{Cluster: "cluster", Groups: f.groups, Epoch: 1, View: member.View{ID: f.view, Format: tail.Format}, Tables: []table.Snapshot{s}}))
	if own, swaps := f.keys(versionPrefix), f.keys(swapPrefix); len(own) != 2 || swaps != nil {
		t.Fatalf("300 records have %d keys, and %d swaps are left", len(own), len(swaps))
	}
	m.records, m.revisions, f.nodes[1] = m.records[:300], nil, f.Client
	f.heads[1].Sequence = 1
	f.heads[1].Ticket = s.Head.Ticket
	f.swap(1, next{modelTable: m, writes: 3})
	m.revisions = nil
	s, err = f.ReadID(t.Context(), m.id, 0)
	f.expectSnapshot("a read", m, 0, s, err)

	ctx, cancel := context.WithCancel(t.Context())
	var changes []Changes
	_ = f.Follow(ctx, 0, func(c Changes) { changes = append(changes, c); cancel() })
	if !changes[0].Opened {
		t.Errorf("the log has got %d records, and no gap", len(changes[0].Landings))
	}
	if landings, err := f.Landings(t.Context(), m.id, 280, 200); len(landings) != 80 || landings[79].Revision == 0 {
		t.Errorf("a gap's filler gets %d records (%v)", len(landings), err)
	}
}

func TestAFoldOfATablesFormerGroupStoresNothingThatIsArchived(t *testing.T) {
	f := newFleet(t, tail.Format, 3)
	m := f.tables[2] // It goes from group 1 to group 0, which is folded first.
	f.swap(0, next{modelTable: m, writes: 1})
	f.view, f.groups = f.view+1, 3
	f.must(f.RaiseGroups(t.Context(), member.View{ID: f.view, Format: tail.Format, Groups: f.groups}))
	f.swap(0, next{modelTable: m, through: 1})
	if f.foldAll(); len(f.keys(versionPrefix)) != 1 {
		t.Errorf("the table has the keys %q", f.keys(versionPrefix))
	}
	f.expectAllReads(f.Client, f.Tails(1<<20, func(table.Root) {}), m, 0)
}

func TestAQuietTablesKeysAreJoined(t *testing.T) {
	f := newFleet(t, tail.Format, 1)
	for range 100 {
		f.swap(0, next{modelTable: f.tables[0], writes: 1})
		f.foldAll()
	}
	if keys := f.keys(versionPrefix); len(keys) > tail.JoinEvery {
		t.Errorf("a hundred versions have %d keys", len(keys))
	}
	f.expectAllReads(f.Client, f.Tails(1<<20, nil), f.tables[0], 0)
}

func TestAFoldStopsIfTheCatalogForgetsOneOfItsSteps(t *testing.T) {
	f := newFleet(t, tail.Format, 1)
	m := f.tables[0]
	f.swap(0, next{modelTable: m, writes: 1})
	mark, folder, forgot := f.stored(foldMarkKey(1)), f.nodes[1], false
	folder.config.OnCall = func() {
		if keys := f.keys(versionPrefix); keys != nil && !forgot {
			forgot = true
			f.must(f.do(t.Context(), remove(keys[0], "")))
			f.store(foldMarkKey(1), mark)
		}
	}
	if err := folder.Fold(t.Context(), 1, math.MaxInt64); !errors.Is(err, errFoldedMeanwhile) {
		t.Errorf("the fold: %v", err)
	}
	f.expectAllReads(f.Client, f.Tails(1<<20, nil), m, 0)
}

func TestReadersGetRecordsFromTheHolderAndElseFromTheCatalog(t *testing.T) {
	f := newFleet(t, tail.Format, 1)
	m := f.tables[0]
	for range 30 { // more than one answer holds
		f.swap(0, next{modelTable: m, writes: 1000})
	}
	fromCatalog := func(node int) int64 {
		before := f.received[node].Load()
		s, err := f.nodes[node].ReadID(t.Context(), m.id, 0)
		f.expectSnapshot("a read", m, 0, s, err)
		return f.received[node].Load() - before
	}
	eventually(t, "a read that costs the catalog little", func() bool { // A holder that is slow is passed over.
		f.nodes[1].unfolded.mu.Lock()
		f.nodes[1].unfolded.window = tail.Window{}
		f.nodes[1].unfolded.mu.Unlock()
		return fromCatalog(1) < 8<<10
	})
	f.loses.Store(new(func(from, _ int) bool { return from == 0 }))
	if n := fromCatalog(2); n < 512<<10 {
		t.Errorf("without the holder, the catalog sent only %d bytes", n)
	}
	f.loses.Store(new(func(int, int) bool { return false }))
	f.nodes[0].history.known.Store(&knownHistory{id: []byte("another")})
	if n := fromCatalog(3); n < 512<<10 {
		t.Errorf("with a holder in another history, the catalog sent only %d bytes", n)
	}
}

// spendRation leaves a node without one for the rest of the test.
func (f *fleet) spendRation(node int) {
	u := &f.nodes[node].unfolded
	u.mu.Lock()
	defer u.mu.Unlock()
	u.ofCatalog.paid = time.Now().Add(time.Hour)
}

func TestAReaderWithoutARationWaitsForASlowHolderButAWriterDoesNot(t *testing.T) {
	f := newFleet(t, tail.Format, 1)
	m := f.tables[0]
	for range 30 {
		f.swap(0, next{modelTable: m, writes: 1000})
	}
	var lost atomic.Int64
	f.loses.Store(new(func(from, _ int) bool { return from == 0 && lost.Add(1) <= 2 }))
	f.spendRation(1)
	s, err := f.nodes[1].ReadID(t.Context(), m.id, 0)
	if f.expectSnapshot("a patient read", m, 0, s, err); f.received[1].Load() > 32<<10 {
		t.Errorf("the catalog sent %d bytes", f.received[1].Load())
	}

	f.loses.Store(new(func(int, int) bool { return true }))
	f.spendRation(2)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := f.nodes[2].ReadID(ctx, m.id, 0); !errors.Is(err, table.ErrUnavailable) || f.nodes[2].Unfolded().FromCatalog > 0 {
		t.Errorf("a read that gave up: %v, with %d swaps from the catalog", err, f.nodes[2].Unfolded().FromCatalog)
	}
	s, err = f.nodes[2].ReadID(Urgent(t.Context()), m.id, 0)
	f.expectSnapshot("an urgent read", m, 0, s, err)
}

func TestNoRationHoldsUpSwapsThatNoMemberHas(t *testing.T) {
	for name, left := range map[string]bool{"the holder has left": true, "the holder has dropped them": false} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, tail.Format, 1)
			if left {
				f.members.Members = f.members.Members[1:]
			}
			m := f.tables[0]
			for range 3 {
				f.swap(0, next{modelTable: m, writes: 1})
			}
			if u := &f.nodes[0].unfolded; !left {
				u.mu.Lock()
				u.window.Drop(1, 2)
				u.mu.Unlock()
			}
			for node := range 2 {
				f.spendRation(node)
				s, err := f.nodes[node].ReadID(t.Context(), m.id, 0)
				f.expectSnapshot("a read", m, 0, s, err)
			}
		})
	}
}

func TestSwapsFromTheCatalogSpendTheRation(t *testing.T) {
	f := newFleet(t, tail.Format, 1)
	m := f.tables[0]
	for range 130 { // more than may be spent in advance
		f.swap(0, next{modelTable: m, writes: 1000})
	}
	f.loses.Store(new(func(int, int) bool { return true }))
	began := time.Now()
	s, err := f.nodes[1].ReadID(t.Context(), m.id, 0)
	f.expectSnapshot("a read", m, 0, s, err)
	allowed := rationBytes*(time.Since(began)+rationAdvance).Seconds() + swapPageBytes*0.6
	if sent := f.received[1].Load(); sent < 3<<20 || float64(sent) > allowed {
		t.Errorf("the catalog sent %d bytes in %v", sent, time.Since(began))
	}
}

func TestAFoldOfManyQuietTablesTakesFewCalls(t *testing.T) {
	f := newFleet(t, tail.Format, 480)
	var versions []next
	for _, m := range f.tables {
		if m.id.Group(f.groups) == 0 {
			versions = append(versions, next{modelTable: m, writes: 1})
		}
	}
	for i := range tail.JoinEvery - 1 { // An eighth of them end up at each version, so that some are joined.
		f.swap(0, versions[i*len(versions)/tail.JoinEvery:]...)
		f.foldAll()
	}
	f.swap(0, versions...)
	var calls atomic.Int64
	f.nodes[0].config.OnCall = func() { calls.Add(1) }
	if f.must(nil, f.nodes[0].Fold(t.Context(), 0, math.MaxInt64)); calls.Load() > 14 {
		t.Errorf("%d tables took %d calls", len(versions), calls.Load())
	}
	for _, v := range versions {
		s, err := f.ReadID(t.Context(), v.id, 0)
		f.expectSnapshot("a read", v.modelTable, 0, s, err)
	}
}

func TestWithoutTheHolderAQuietTablesReaderFetchesFewSwaps(t *testing.T) {
	f := newFleet(t, tail.Format, 3)
	busy, quiet := f.tables[0], f.tables[2]
	for i := range 100 {
		if f.swap(0, next{modelTable: busy, writes: 500}); i%40 == 0 {
			f.swap(0, next{modelTable: quiet, writes: 1})
		}
	}
	f.nodes[2].StandBy(t.Context(), []table.Group{1})
	f.loses.Store(new(func(int, int) bool { return true }))
	for node, m := range map[int]*modelTable{1: quiet, 2: busy} {
		before := f.received[node].Load()
		s, err := f.nodes[node].ReadID(t.Context(), m.id, 0)
		if f.expectSnapshot("a read", m, 0, s, err); f.received[node].Load()-before > 32<<10 {
			t.Errorf("the catalog sent node %d %d bytes", node, f.received[node].Load()-before)
		}
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("waited in vain for %s", what)
		}
	}
}

func TestAWindowThatIsTooSmallFailsNoRead(t *testing.T) {
	f := newFleet(t, tail.Format, 1)
	f.unfolded.window.MaxBytes, f.nodes[0].unfolded.window.MaxBytes = 64<<10, 64<<10
	for range 20 {
		f.swap(0, next{modelTable: f.tables[0], writes: 1000})
	}
	for _, c := range []*Client{f.Client, f.nodes[0], f.nodes[1]} {
		f.expectAllReads(c, c.Tails(1<<20, nil), f.tables[0], 0)
	}
	if n := f.unfolded.window.Bytes(); n > 64<<10 {
		t.Errorf("the window has %d bytes", n)
	}
}

func TestWatchesAreToldOfSwapsThatEnterAZoneOnce(t *testing.T) {
	f := newFleet(t, tail.Format, 1)
	m := f.tables[0]
	f.swap(0, next{modelTable: m, writes: 1})
	var fromHolder [4]atomic.Int64
	f.loses.Store(new(func(from, to int) bool {
		if from == 0 {
			fromHolder[to].Add(1)
		}
		return false
	}))
	watches := []*Watch{f.nodes[2].Tails(1<<20, nil).Watch(time.Hour), f.nodes[3].Tails(1<<20, nil).Watch(time.Hour)}
	inARow := 0
	eventually(t, "five swaps in a row that both get unasked, and only one from the holder", func() bool {
		before := [2]int64{fromHolder[2].Load(), fromHolder[3].Load()}
		f.swap(0, next{modelTable: m, writes: 1})
		after, pushed := uint64(len(m.records)-1), true
		for _, w := range watches {
			for news := []table.News{{}}; news[0].Records == nil; {
				var asOf time.Time
				var err error
				news, asOf, err = w.Next(t.Context(), []table.TailAfter{{Table: m.id, Version: after}}, nil)
				want := slices.Clone(m.records[after:])
				if asOf.IsZero() {
					want[0].Anchor = f.nodes[0].SwapSeen()
				}
				if pushed = pushed && asOf.IsZero(); err != nil || news[0].Records != nil && !sameRecords(news[0].Records, want) {
					t.Fatalf("the news after %d: %+v (%v)", after, news, err)
				}
			}
		}
		if inARow++; !pushed || fromHolder[2].Load() > before[0] && fromHolder[3].Load() > before[1] {
			inARow = 0
		}
		return inARow == 5
	})

	f.loses.Store(new(func(int, int) bool { return true }))
	f.swap(1, next{modelTable: m, writes: 1})
	eventually(t, "a swap without any peer", func() bool {
		news, _, err := watches[0].Next(t.Context(), []table.TailAfter{{Table: m.id, Version: uint64(len(m.records) - 1)}}, nil)
		return err == nil && len(news[0].Records) == 1
	})
}

// Each Next is given up at once, and is for other tables than the one before it.
func TestAWatchDeliversAHurriedCheckToALaterCall(t *testing.T) {
	f := newFleet(t, tail.Format-1, 3)
	w, hurry := f.nodes[1].Tails(1<<20, nil).Watch(time.Hour), make(chan struct{}, 1)
	ended, end := context.WithCancel(t.Context())
	end()
	for round := range 20 {
		f.swap(0, next{modelTable: f.tables[round%3], writes: 1})
		landed := time.Now()
		hurry <- struct{}{}
		eventually(t, "the catalog's answer", func() bool {
			m := f.tables[rand.N(3)]
			after := rand.N(uint64(len(m.records) + 1))
			news, asOf, err := w.Next(ended, []table.TailAfter{{Table: m.id, Version: after}}, hurry)
			if asOf.After(landed) && (err != nil || !sameRecords(news[0].Records, m.records[after:])) {
				t.Fatalf("the news of table %d after %d of %d: %+v (%v)", m.id, after, len(m.records), news, err)
			}
			return asOf.After(landed)
		})
	}
}

func TestTheVersionLogIsGivenEveryRecordInOrder(t *testing.T) {
	f := newFleet(t, tail.Format-1, 4)
	var (
		mu      sync.Mutex
		through int64
		got     = map[table.ID]uint64{}
		follows sync.WaitGroup
	)
	ctx, stop := context.WithCancel(t.Context())
	defer follows.Wait()
	defer stop()
	follows.Go(func() {
		for ctx.Err() == nil {
			brief, cancel := context.WithTimeout(ctx, rand.N(300*time.Millisecond))
			_ = f.nodes[3].Follow(brief, through, func(c Changes) {
				mu.Lock()
				defer mu.Unlock()
				for _, l := range c.Landings {
					r, err := table.Unmarshal(l.Record, table.RecordFromProto)
					if got[l.Table]++; err != nil || r.Version != got[l.Table] || l.Revision < through || l.Revision > c.Through || c.Gaps {
						t.Errorf("version %d of table %d at %d, where %d was due after %d (%v)", r.Version, l.Table, l.Revision, got[l.Table], through, err)
					}
					through = l.Revision
				}
				through = max(through, c.Through)
			})
			cancel()
		}
	})
	for step := range 300 {
		if step == 50 {
			f.raise(tail.Format)
		} else if step%40 == 0 {
			f.foldAll()
		}
		f.swap(step/70%3, next{modelTable: f.tables[step%4], writes: 1})
	}
	eventually(t, "the last records", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return !slices.ContainsFunc(f.tables, func(m *modelTable) bool { return got[m.id] < uint64(len(m.records)) })
	})
}

// unreadable returns the tables that a new client can't read. It must find the others as they are.
func (f *fleet) unreadable() (ids []table.ID) {
	f.t.Helper()
	f.unfolded.window = tail.Window{}
	for _, m := range f.tables {
		if s, err := f.ReadID(f.t.Context(), m.id, 0); errors.Is(err, ErrUnreadable) {
			ids = append(ids, m.id)
		} else {
			f.expectSnapshot("a read", m, 0, s, err)
		}
	}
	return ids
}

func TestDamageToASwapStaysWithTheTablesWhoseRecordsItHits(t *testing.T) {
	f := newFleet(t, tail.Format, 5) // Tables 1, 3 and 5 are in one group.
	one, three := next{modelTable: f.tables[0], writes: 1}, next{modelTable: f.tables[2], writes: 1}
	f.swap(0, next{modelTable: f.tables[4], writes: 1})
	f.swap(0, one, three)
	key := f.keys(swapPrefix)[1]
	sound := f.stored(key)
	rewrite := func(value []byte) { // as if the swap had stored it so
		f.must(f.do(t.Context(), put(key, value), put(groupKey(1), encodeGroupHead(f.heads[1]))))
		one.revisions[0], three.revisions[0] = f.Revision(), f.Revision()
	}
	for i := range sound {
		flipped := slices.Clone(sound)
		flipped[i] ^= 1 << (i % 8)
		rewrite(flipped)
		inDirectory := i < len(key)-len(swapKey(0, 0))
		if hit := f.unreadable(); inDirectory != (len(hit) == 0) || len(hit) > 1 || slices.Contains(hit, 5) {
			t.Fatalf("a flipped bit in byte %d fails the tables %v", i, hit)
		}
	}
	rewrite([]byte("garbage"))
	for _, when := range []string{"before", "after"} {
		if hit := f.unreadable(); !slices.Equal(hit, []table.ID{1, 3}) {
			t.Errorf("%s the fold, garbage fails the tables %v", when, hit)
		}
		if _, err := f.Untrimmed(t.Context(), 3); !strings.Contains(fmt.Sprint(err), "the newest being 1") {
			t.Errorf("%s the fold: %v", when, err)
		}
		f.foldAll()
	}
}

func TestAMissingSwapFailsItsGroupUntilItsHolderHasFoldedIt(t *testing.T) {
	for lost := range 3 {
		f := newFleet(t, tail.Format, 3)
		for range 3 {
			f.swap(0, next{modelTable: f.tables[0], writes: 1})
		}
		f.must(f.do(t.Context(), remove(f.keys(swapPrefix)[lost], "")))
		if hit := f.unreadable(); !slices.Equal(hit, []table.ID{1, 3}) {
			t.Errorf("without swap %d, the tables %v fail", lost, hit)
		}
		f.must(nil, f.nodes[0].Fold(t.Context(), 1, math.MaxInt64))
		if hit := f.unreadable(); hit != nil {
			t.Errorf("after the fold, the tables %v fail", hit)
		}
	}
}

func TestADamagedHeadOrMarkMisleadsNoReader(t *testing.T) {
	f := newFleet(t, tail.Format, 1)
	for i := range 6 {
		if f.swap(0, next{modelTable: f.tables[0], writes: 1}); i == 2 {
			f.foldAll()
		}
	}
	last := f.keys(swapPrefix)[2]
	rewrite := func(operations ...*pb.RequestOp) { // as if the last swap had left them so
		f.must(f.do(t.Context(), append(operations, put(last, f.stored(last)))...))
		f.tables[0].revisions[5] = f.Revision()
	}
	for _, sequence := range []uint64{1, 3, 5, 7, 1 << 40, 6} {
		rewrite(put(groupKey(1), encodeGroupHead(table.GroupHead{Sequence: sequence})))
		if hit := f.unreadable(); hit != nil {
			t.Errorf("a head of %d fails the table", sequence)
		}
	}
	mark := f.stored(foldMarkKey(1))
	mark[7]++
	f.store(foldMarkKey(1), mark)
	hit := f.unreadable()
	if f.foldAll(); hit != nil || f.unreadable() != nil || f.keys(swapPrefix) != nil {
		t.Error("a damaged mark fails the table, or its fold")
	}
}
