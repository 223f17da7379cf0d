package storefaults

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

func oneOff(i int) table.Name {
	return table.Name{Kind: table.ByProducer, Key: "van-" + strconv.Itoa(i), Sequence: 1}
}

func keyed(i int) table.Name { return table.Name{Kind: table.ByKey, Key: "key-" + strconv.Itoa(i)} }

const writesPerVersion = 1000

// plantArchive gives a table with one version, whose write has no rows to keep, an archive of so many
// final runs of producers, and one checkpoint's run of keys. Write i is in version 2+i/writesPerVersion.
func (b *backstage) plantArchive(name string, runs, namesPerRun int) {
	ctx, a, snap := b.t.Context(), archive.New(b.store), b.read(name, 0)
	key := func(folder, extension string) func() string {
		return func() string { return table.NewObjectKey(snap.ID, folder, snap.Epoch+1000, extension) }
	}
	m, digest, template := new(archive.Manifest), table.Digest([]byte(row("old"))), snap.Tail[0]
	template.Epoch = snap.Epoch + 1000
	for run := range runs + 1 {
		named, names := oneOff, namesPerRun
		if run == runs {
			named, names = keyed, 5*writesPerVersion
		}
		for i := run * namesPerRun; i < run*namesPerRun+names; i += writesPerVersion {
			r := template
			r.Writes = make([]table.Write, writesPerVersion)
			for j := range r.Writes {
				r.Writes[j] = table.Write{Name: named(i + j), Digest: digest, Attempt: table.Attempt{Origin: 1, Serial: uint64(1e9 + i + j)}}
			}
			r.Follow(snap.Head)
			snap.Head, snap.Tail = r.Head(), append(snap.Tail, r)
		}
		m.Extend(&snap, len(snap.Tail), nil, archive.NewAddition(snap.Tail))
		must(a.Save(ctx, m, key("manifests", "manifest")))
		snap.Tail = nil
		if m = m.Clone(); run < runs {
			m.Segments[archive.Producers][run] = must(a.Compact(ctx, m, archive.Producers, run, run+1, true, key("index", "index")))
			m.Segments[archive.History][run].Final = true
		}
	}
	must(0, a.SaveChunk(ctx, m, 0, key("manifests", "manifest")))
	manifest := must(a.Save(ctx, m, key("manifests", "manifest")))
	r := template
	r.Kind, r.Writes = table.Checkpoint, []table.Write{{Name: keyed(-1)}}
	r.Change = table.Change{Kind: table.Checkpoint, Manifest: manifest, Through: m.Through}
	r.Follow(snap.Head)
	root := m.Root(manifest)
	b.swap([]table.Version{{Table: snap.ID, Record: &r, Root: &root}})
}

// startWithArchive returns the name of another table with the same holder.
func startWithArchive(t *testing.T, runs, namesPerRun int) (b *backstage, other string) {
	b = start(t).backstage()
	other = b.neighbour(b.read("notes", catalog.NoTail).ID)
	b.expect(http.StatusCreated, "node-1", "POST", "/v1/tables/notes/columns", "", `{"name":"more","type":"string"}`)
	b.Terminate(nodes...)
	b.plantArchive("notes", runs, namesPerRun)
	return b, other
}

func (b *backstage) expectRepeat(name table.Name, i int) {
	b.t.Helper()
	got := b.write(b.Part("node-2").URL, "notes", name, row("old"))
	if want := uint64(2 + i/writesPerVersion); got.status != http.StatusOK || !got.Duplicate || got.Version != want {
		b.t.Errorf("a repeat of %v got %+v, want a duplicate of version %d", name, got, want)
	}
}

// The store gives each request 512 KiB a second, so a holder that waited for the whole index of
// a million producers would break the promised 15 s. TEST_PRODUCER_RUNS=40 makes them ten million.
func TestATakeoverDoesNotWaitForTheWholeIndex(t *testing.T) {
	const namesPerRun, bytesPerSecond = 250_000, 512 << 10
	runs, _ := strconv.Atoi(os.Getenv("TEST_PRODUCER_RUNS"))
	runs = max(runs, 4)
	b, _ := startWithArchive(t, runs, namesPerRun)
	var gets atomic.Int64
	b.proxy.set(only("GET", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		var from, to int64
		if _, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &from, &to); err == nil && strings.Contains(r.URL.Path, "/index/") {
			gets.Add(1)
			select {
			case <-time.After(time.Duration(to-from) * time.Second / bytesPerSecond):
			case <-r.Context().Done():
			}
		}
		next.ServeHTTP(w, r)
	}))
	b.startNodes(nodes...)

	alive := slices.Clone(nodes)
	for i := range 2 {
		got := b.write(b.Part(alive[0]).URL, "notes", oneOff(-1-i), row("new"))
		if t.Logf("a new holder's first write took %v, after %d requests for runs", got.took, gets.Swap(0)); got.status != http.StatusOK || got.Duplicate || got.took > history.StallLimit {
			t.Fatalf("got %+v", got)
		}
		for _, old := range []int{0, runs*namesPerRun/2 + i, runs*namesPerRun - 1} {
			if again := b.write(b.Part(alive[0]).URL, "notes", oneOff(old), row("old")); !again.Duplicate || again.Version != uint64(2+old/writesPerVersion) {
				t.Errorf("a repeat of write %d got %+v", old, again)
			}
		}
		if holder := b.read("notes", got.Version-1).Tail[0].Node; i == 0 {
			b.Kill(holder)
			alive = slices.DeleteFunc(alive, func(n string) bool { return n == holder })
			gets.Store(0)
		}
	}
	next := 10
	cluster.Eventually(t, patience, func() error {
		gets.Store(0)
		for range 100 {
			next++
			b.write(b.Part(alive[0]).URL, "notes", oneOff(-next), row("new"))
		}
		if n := gets.Load(); n > 0 {
			return fmt.Errorf("100 new writes took %d requests", n)
		}
		return nil
	})
	for _, name := range alive {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", b.Part(name).PID))
		if _, peak, ok := strings.Cut(string(status), "VmHWM:"); ok {
			t.Logf("%s used at most %s KiB", name, strings.Fields(peak)[0])
		}
	}
}

func TestALostOrDamagedIndexIsRebuiltFromTheHistory(t *testing.T) {
	const runs, namesPerRun = 4, 30_000
	b, other := startWithArchive(t, runs, namesPerRun)
	ctx := t.Context()
	m := must(archive.New(b.store).Manifest(ctx, b.read("notes", catalog.NoTail).Root))
	spoil := func(p archive.Segment, change func(object, run []byte) []byte) {
		object := must(b.store.Get(ctx, p.Object, 0, -1))
		must(0, b.store.Put(ctx, p.Object, change(object, object[p.Offset:][:p.Size])))
	}
	producers := m.Segments[archive.Producers]
	must(0, b.store.Delete(ctx, []string{producers[0].Object, producers[3].Object}))
	spoil(producers[1], func(object, _ []byte) []byte { return object[:len(object)/2] })
	// Only a repeat finds this one damaged, since its summaries are intact.
	spoil(producers[2], func(object, run []byte) []byte { clear(run[:namesPerRun*48]); return object })
	// This one shares its object with its history, and every checkpoint's own name is looked up in it.
	spoil(m.Segments[archive.Keys][len(m.Segments[archive.Keys])-1], func(object, run []byte) []byte { clear(run); return object })
	b.startNodes(nodes...)

	before, stop := b.members(), b.keepWriting(other, 2, nodes...)
	b.expectRepeat(keyed(runs*namesPerRun+7), runs*namesPerRun+7)
	for i := 17; i < runs*namesPerRun; i += namesPerRun / 3 {
		b.expectRepeat(oneOff(i), i)
		if got := b.write(b.Part("node-3").URL, "notes", oneOff(i), row("another body")); got.status < 400 || got.status >= 500 {
			t.Errorf("a reused name got %+v", got)
		}
	}
	for _, name := range []table.Name{oneOff(-1), keyed(-2)} {
		if got := b.write(b.Part("node-1").URL, "notes", name, row("new")); got.status != http.StatusOK || got.Duplicate {
			t.Errorf("a new write got %+v", got)
		}
	}
	if others := stop(); len(others.statuses) != 1 || others.statuses[http.StatusOK] == 0 || b.members() != before {
		t.Errorf("the other table's writers saw %v, and the members went from %s to %s", others, before, b.members())
	}

	// The repair is in the store, and not only in one node's memory.
	cluster.Eventually(t, history.StallLimit, func() error {
		a, snap := archive.New(b.store), b.read("notes", 0)
		for s, segments := range must(a.Manifest(ctx, snap.Root)).Segments {
			for i := 0; i < len(segments) && archive.Series(s) != archive.History; i++ {
				if err := a.CheckRun(ctx, snap, archive.Series(s), &segments[i]); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// Writes that wait hold room on their origin, which other tables need.
func TestAnIndexThatCannotBeRepairedHoldsUpOnlyItsOwnTable(t *testing.T) {
	b, other := startWithArchive(t, 1, 30_000)
	id := b.read("notes", catalog.NoTail).ID
	b.proxy.set(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if strings.Contains(r.URL.Path, table.Prefix(id)+"index/") {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
	b.startNodes(nodes...)

	url, stop := b.Part("node-1").URL, b.keepWriting(other, 2, nodes...)
	replies := make([]reply, 800)
	var writes sync.WaitGroup
	for i := range replies {
		writes.Go(func() { replies[i] = b.write(url, "notes", oneOff(i), row("old")) })
		time.Sleep(5 * time.Millisecond)
	}
	if others := stop(); len(others.statuses) != 1 || others.statuses[http.StatusOK] == 0 {
		t.Errorf("the other table's writers saw %v", others)
	}
	b.proxy.set(honest)
	writes.Wait()
	for i, got := range replies {
		if got.status != http.StatusTooManyRequests && (!got.Duplicate || got.Version != 2) {
			t.Fatalf("repeat %d got %+v", i, got)
		}
	}
	cluster.Eventually(t, history.StallLimit, func() error {
		if got := b.write(url, "notes", oneOff(-1), row("new")); got.status != http.StatusOK {
			return fmt.Errorf("a new write got %+v", got)
		}
		return nil
	})
}
