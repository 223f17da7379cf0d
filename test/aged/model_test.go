package aged_test

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/rowindex"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

var lookupSeeds = flag.Uint64("lookup-seeds", 12, "how many histories the model of lookups plays")

// modelRow has a value that many rows share, one that few do, and its number.
type modelRow struct {
	tag     int // null if it is negative
	code    int
	n       int
	version uint64
}

// lookupModel is a table, and the list of the rows that it should have.
type lookupModel struct {
	*testing.T
	*world
	random  *rand.Rand
	owner   *node
	readers [3]*node
	rows    []modelRow
	written int
	tags    int
}

func (m *lookupModel) now() table.Snapshot {
	snap, _ := m.ReadID(m.Context(), scans, 0)
	return snap
}

func (m *lookupModel) column(i int) table.Column { return m.now().Root.Schema[i] }

// maintainBeside repeats some lookups for as long as maintenance runs. Their index would otherwise go for want of use.
func (n *node) maintainBeside(t *testing.T, w *world, lookUp func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		n.maintain(t, w)
	}()
	for {
		select {
		case <-done:
			return
		case <-time.After(time.Minute):
			lookUp()
		}
	}
}

func (m *lookupModel) maintain() { m.owner.maintainBeside(m.T, m.world, m.lookUp) }

// reader returns a node that has just started. Its index may be too small for the table, and so may its caches.
func (m *lookupModel) reader() *node {
	n := m.node()
	n.scanner = scan.New(scan.Config{
		Catalog: m.world, Store: n, Archive: archive.New(n),
		CacheBytes: []int64{16, 64 << 10, 16 << 20}[m.random.IntN(3)], IndexBytes: []int64{12 << 10, 16 << 20, 16 << 20}[m.random.IntN(3)],
	})
	return n
}

func (m *lookupModel) change(c table.Change) {
	c.Generation, m.written = m.snap.Root.Generation, m.written+1
	_, err := m.land(table.Record{Kind: c.Kind, Change: c, Writes: []table.Write{{Name: table.Name{Kind: table.ByNode, Key: fmt.Sprint(m.written)}}}})
	must(m, err)
}

func (m *lookupModel) append() {
	var body []byte
	for range 1 + m.random.IntN([]int{5, 300, 12_000}[m.random.IntN(3)]) {
		m.written++
		row := modelRow{m.tags/(1+m.random.IntN(m.tags)) - 2, m.random.IntN(1 + m.written), m.written, m.snap.Head.Version + 1}
		if body = append(body, '{'); row.tag >= 0 {
			body = fmt.Appendf(body, `%q:"t%d",`, m.column(0).Name, row.tag)
		}
		body, m.rows = fmt.Appendf(body, `%q:%d,"n":%d}`+"\n", m.column(1).Name, row.code, row.n), append(m.rows, row)
	}
	f, err := rows.FromNDJSON(m.snap.Root.Schema, body)
	must(m, err)
	key := fmt.Sprint(table.PackPrefixOf(m.snap.Epoch), m.written)
	must(m, m.objects.Put(m.Context(), key, f.Bytes))
	_, err = m.land(table.Record{Kind: table.Append, Change: table.Change{Kind: table.Append}, Writes: []table.Write{{
		Name: table.Name{Kind: table.ByKey, Key: key}, Rows: f.Rows, File: table.File{Object: key, Length: int64(len(f.Bytes)), Checksum: table.Checksum(f.Bytes)},
	}}})
	must(m, err)
}

// condition draws one that some row meets, or that a removed row met.
func (m *lookupModel) condition() (string, func(modelRow) bool) {
	like := modelRow{tag: m.random.IntN(m.tags), code: m.random.IntN(1 + m.written), n: m.random.IntN(1 + m.written)}
	if len(m.rows) > 0 && m.random.IntN(4) > 0 {
		like = m.rows[m.random.IntN(len(m.rows))]
	}
	switch other := m.random.IntN(1 + m.written); m.random.IntN(4) {
	case 0:
		return fmt.Sprintf("%s.eq.t%d", m.column(0).Name, like.tag), func(r modelRow) bool { return r.tag == like.tag && r.tag >= 0 }
	case 1:
		return fmt.Sprintf("%s.in.[%d,%d]", m.column(1).Name, like.code, other), func(r modelRow) bool { return r.code == like.code || r.code == other }
	case 2:
		return fmt.Sprint("n.eq.", like.n), func(r modelRow) bool { return r.n == like.n }
	}
	return fmt.Sprint(m.column(1).Name, ".eq.", like.code), func(r modelRow) bool { return r.code == like.code }
}

func (m *lookupModel) remove() {
	text, matches := m.condition()
	where := []string{text}
	if first := m.random.IntN(1+m.written) * m.random.IntN(2); m.random.IntN(2) == 0 {
		end := first + m.random.IntN(1+m.written/3)
		where, matches = []string{fmt.Sprint("n.ge.", first), fmt.Sprint("n.lt.", end)}, func(r modelRow) bool { return first <= r.n && r.n < end }
	}
	if slices.ContainsFunc(m.rows, matches) {
		m.written++
		m.owner.delete(m.T, m.world, append([]string{fmt.Sprint("n.le.", m.written)}, where...)...) // The first is its name.
		m.rows = slices.DeleteFunc(m.rows, matches)
	}
}

func (m *lookupModel) alter() {
	c := table.Change{Kind: table.RenameColumn}
	c.Was = m.column(m.random.IntN(2))
	switch c.Column = c.Was; {
	case m.random.IntN(3) == 0:
		c = table.Change{Kind: table.AddColumn, Column: table.Column{Name: fmt.Sprint("added", m.written), Type: m.column(0).Type}}
	case len(m.snap.Root.Schema) > 3:
		c = table.Change{Kind: table.DropColumn}
		c.Was = m.column(3)
	case c.Was.Type.Primitive == table.Int:
		c.Kind, c.Column.Type.Primitive = table.WidenColumn, table.Long
	default:
		c.Column.Name = fmt.Sprint("renamed", m.written)
	}
	m.change(c)
}

func (m *lookupModel) erase() {
	m.maintain()
	m.snap.Epoch += untilRound
	m.maintain()
}

// loseWrites plays a restore: the table goes back, and other rows get the ids of those that the readers have seen.
func (m *lookupModel) loseWrites() {
	m.maintain()
	saved, rows := m.snap, slices.Clone(m.rows)
	saved.Tail = slices.Clone(saved.Tail)
	m.append()
	m.maintain()
	m.lookUp()
	m.snap, m.rows, m.owner = saved, rows, m.node()
	m.snap.Epoch++
	m.snap.Root.Generation = uint64(m.snap.Epoch) * table.RestoredGenerations
	m.append()
	m.maintain()
}

func (m *lookupModel) lookUp() {
	for i := range 30 {
		q, matches := scan.Query{Columns: []string{"n"}, Limit: -1}, func(modelRow) bool { return true }
		for range 1 + m.random.IntN(8)/7 {
			text, holds := m.condition()
			earlier := matches
			q.Where, matches = append(q.Where, text), func(r modelRow) bool { return earlier(r) && holds(r) }
		}
		if m.random.IntN(6) == 0 {
			q.After = m.random.Uint64N(m.now().Head.Version + 1)
		}
		var want strings.Builder
		for _, r := range m.rows {
			if r.version > q.After && matches(r) {
				fmt.Fprintf(&want, `{"n":%d}`+"\n", r.n)
			}
		}
		if got := m.readers[i%len(m.readers)].read(m, q); got != want.String() {
			m.Fatalf("%+v gave\n%.300s\nbut the model has\n%.300s", q, got, want.String())
		}
		time.Sleep(time.Duration(m.random.IntN(2)) * 100 * time.Millisecond) // Runs are made meanwhile.
	}
}

func TestLookupsAgreeWithAListOfRowsThroughEveryChange(t *testing.T) {
	var schema table.Schema
	must(t, json.Unmarshal([]byte(`[{"name":"tag","type":"string"},{"name":"code","type":"int"},{"name":"n","type":"long"}]`), &schema))
	for seed := range *lookupSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				m := &lookupModel{T: t, world: newWorld(t), random: rand.New(rand.NewPCG(seed, 0))}
				m.snap.Root, m.tags = table.NewRoot(name, schema), []int{5, 5000}[m.random.IntN(2)]
				m.limits.FileBytes, m.limits.LiveCopyRows = []int64{1, 30 << 10, 1 << 20}[m.random.IntN(3)], 10
				if seed%2 == 1 { // The table's rows lie on both sides of a block's end.
					m.snap.Head.NextRow = rowindex.BlockRows - table.RowID(m.random.IntN(20_000))
				}
				m.owner = m.node()
				for i := range m.readers {
					m.readers[i] = m.reader()
				}
				restart := func() { m.readers[m.random.IntN(len(m.readers))] = m.reader() }
				steps, indexed := []func(){m.append, m.append, m.append, m.append, m.maintain, m.maintain, m.remove, m.remove, m.erase, m.alter, restart, m.loseWrites}, 0
				for range 30 {
					steps[m.random.IntN(len(steps))]()
					if m.lookUp(); slices.ContainsFunc(m.readers[:], func(n *node) bool { return n.scanner.IndexBytes() > 4<<10 }) {
						indexed++
					}
				}
				if indexed < 5 {
					t.Errorf("a reader had runs after only %d steps", indexed)
				}
			})
		})
	}
}

// indexedNode has no caches, so that it must fetch all that its index leaves open.
func (w *world) indexedNode(t *testing.T, indexBytes int64) *node {
	n := w.node()
	n.scanner = scan.New(scan.Config{Catalog: w, Store: n, Archive: archive.New(n), CacheBytes: 16, IndexBytes: indexBytes})
	n.missFor(t, 20)
	return n
}

// missFor looks for so many parcels that are not there, and returns the requests of the last.
func (n *node) missFor(t *testing.T, lookups int) (gets int) {
	for i := range lookups {
		time.Sleep(time.Second)
		n.take()
		if got := n.query(t, "parcel.eq."+parcel(1<<20, i)); got != "" {
			t.Fatal("a missing parcel gave ", got)
		}
	}
	for _, count := range n.take().gets {
		gets += count
	}
	return gets
}

func TestTheIndexSparesLookupsTheStoreThroughAlterations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		owner := w.grow(t, 300, 0)
		if gets := w.indexedNode(t, 0).missFor(t, 1); gets < 2 {
			t.Fatalf("without the index a lookup takes only %d requests", gets)
		}
		n := w.indexedNode(t, 1<<20)
		w.dropColumn(t, "postcode")
		owner.maintainBeside(t, w, func() { n.missFor(t, 1) })
		n.query(t, "parcel.eq."+parcel(1<<21, 0)) // for the new manifest
		if gets := n.missFor(t, 1); gets != 0 {
			t.Errorf("a lookup of nothing takes %d requests", gets)
		}
		if n.find(t, 30, 2); len(n.take().opened) != 1 {
			t.Error("a lookup of one row does not open one file")
		}
	})
}

func TestErasureTakesHashesOutOfTheIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		owner := w.grow(t, 40, 0)
		n := w.indexedNode(t, 1<<20)
		opens := func() int {
			n.missFor(t, 2)
			if got := n.query(t, "parcel.eq."+parcel(30, 1)); got != "" {
				t.Fatal("a deleted row is shown: ", got)
			}
			return len(n.take().opened)
		}
		owner.delete(t, w, "parcel.eq."+parcel(30, 1))
		if owner.maintainBeside(t, w, func() { n.missFor(t, 1) }); opens() != 1 {
			t.Fatal("the hash has gone too early for this test to show anything")
		}
		w.snap.Epoch += untilRound
		if owner.maintainBeside(t, w, func() { n.missFor(t, 1) }); opens() != 0 || n.scanner.IndexBytes() < 2<<10 {
			t.Errorf("an index of %d bytes still leads to the erased row", n.scanner.IndexBytes())
		}
		if time.Sleep(2 * rowindex.IdleLife); n.scanner.IndexBytes() != 0 {
			t.Error("the index outlasts its lookups")
		}
	})
}

func TestAnIndexThatLacksMemoryCostsOneRequestForEachLookupIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.add(t, 1, 1)
		w.node().maintain(t, w)
		for range 4 { // Each has a block of ids to itself, and so a run of its own.
			w.snap.Head.NextRow += rowindex.BlockRows
			w.grow(t, 128, 0)
		}
		var gets []int
		for _, kib := range []int64{1024, 48, 32, 16, 1} {
			n := w.indexedNode(t, kib<<10)
			n.find(t, 5, 0)
			n.find(t, w.files-1, 0)
			if gets = append(gets, n.missFor(t, 1)); n.scanner.IndexBytes() > kib<<10 {
				t.Errorf("an index of %d KiB has %d bytes", kib, n.scanner.IndexBytes())
			}
		}
		if indexes := len(archive.LookupIndexes(w.manifest(t).Files)); gets[0] != 0 || !slices.IsSorted(gets) || len(slices.Compact(slices.Clone(gets))) < 4 || gets[4] > indexes+2 {
			t.Errorf("with less and less memory, a lookup in %d indexes takes %v requests", indexes, gets)
		}
	})
}

func TestLookupsLeaveTheStoreToTheMakingOfTheirIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.grow(t, 300, 0)
		w.objects = slow{w.objects}
		n := w.node()
		n.scanner = scan.New(scan.Config{Catalog: w, Store: n, Archive: archive.New(n), CacheBytes: 1 << 20, IndexBytes: 1 << 20})
		n.find(t, 1, 1)
		flood := func(lookups int) (refused int64) {
			var readers sync.WaitGroup
			for i := range lookups {
				readers.Go(func() {
					r, err := n.scanner.Open(t.Context(), name, scan.Query{Where: []string{"parcel.eq." + parcel(1<<20, i)}, Limit: -1})
					must(t, err)
					for _, err := range r.Batches(t.Context()) {
						if errors.Is(err, table.ErrBusy) {
							atomic.AddInt64(&refused, 1)
						} else {
							must(t, err)
						}
					}
				})
			}
			readers.Wait()
			return refused
		}
		if refused := flood(1500); refused < 500 {
			t.Errorf("only %d of 1,500 lookups were refused while the index was being made", refused)
		}
		time.Sleep(time.Minute)
		if refused := flood(1500); refused > 0 {
			t.Errorf("%d lookups were refused afterwards", refused)
		}
	})
}
