package storefaults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/test/cluster"
)

const notesInWrite = 200

// noteOf returns a note of which a file's bounds say nothing, so that only the indexes can rule files out.
func noteOf(write, i int) string {
	return fmt.Sprintf("%016x", rand.NewPCG(uint64(write), uint64(i)).Uint64())
}

// finder writes notes, and looks them up through any node. A lookup may fail, but one that is answered
// must have the note once if its write had been acknowledged, and must not have one that was never sent.
type finder struct {
	*backstage
	caller                            *cluster.Caller
	acknowledged, answered, ofIndexes atomic.Int64
}

func (f *finder) writeUntil(ctx context.Context) {
	for write := 0; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		var body string
		for i := range notesInWrite {
			body += row(noteOf(write, i))
		}
		if f.caller.Call("POST", rowsPath, body, "Idempotency-Key", fmt.Sprint(write)).Status == http.StatusOK {
			write++
			f.acknowledged.Store(int64(write))
		}
	}
}

func (f *finder) lookUp(write, i int) (answered bool) {
	want := ""
	if i < notesInWrite {
		want = row(noteOf(write, i))
	}
	a := f.caller.Call("GET", rowsPath+"?where=note.eq."+noteOf(write, i), "")
	if a.Status == http.StatusOK && a.Body != want || a.Status > http.StatusOK && a.Status < 500 && a.Status != http.StatusTooManyRequests {
		f.t.Errorf("looking for note %d of write %d gave %v, want %q", i, write, a, want)
	}
	return a.Status == http.StatusOK
}

func (f *finder) lookUntil(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if n := int(f.acknowledged.Load()); n > 0 && f.lookUp(rand.N(n), rand.N(notesInWrite*11/10)) {
			f.answered.Add(1)
		}
	}
}

// onIndexes applies b to the requests for lookup indexes, and counts them.
func (f *finder) onIndexes(method string, b behaviour) {
	f.proxy.set(only(method, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if !strings.Contains(r.URL.Path, "/lookup/") {
			honest(w, r, next)
			return
		}
		f.ofIndexes.Add(1)
		b(w, r, next)
	}))
}

// await returns once a count has risen by so much.
func (f *finder) await(what string, count *atomic.Int64, more int64) {
	f.t.Helper()
	want := count.Load() + more
	cluster.Eventually(f.t, 2*time.Minute, func() error {
		if got := count.Load(); got < want {
			return fmt.Errorf("%d more %s are awaited", want-got, what)
		}
		return nil
	})
}

// awaitIndexes returns the table's indexes, once they have every file that it has now.
func (f *finder) awaitIndexes() (objects []string) {
	f.t.Helper()
	through := f.read("notes", catalog.NoTail).Root.Through
	cluster.Eventually(f.t, 2*time.Minute, func() error {
		m, err := archive.New(f.store).Manifest(f.t.Context(), f.read("notes", catalog.NoTail).Root)
		if err != nil {
			return err
		}
		for _, file := range m.Files {
			if file.Last <= through && file.Filter.Index == nil {
				return fmt.Errorf("%s is in no index", file.Object)
			}
		}
		objects = nil
		for _, x := range archive.LookupIndexes(m.Files) {
			if _, err := f.store.Get(f.t.Context(), x.Object, 0, 1); err != nil {
				return err
			}
			objects = append(objects, x.Object)
		}
		return nil
	})
	return objects
}

// Each write makes a final file here, so indexes are made and compacted all the time. Each fault lasts
// until it has hit requests for indexes, and lookups have been answered.
func TestLookupsAreRightWhileTheirIndexesFail(t *testing.T) { lookUpWhileIndexesFail(t) }

// The row cache answers most of those lookups without any index. Here they all need one.
func TestUncachedLookupsAreRightWhileTheirIndexesFail(t *testing.T) {
	lookUpWhileIndexesFail(t, "TURNTABLE_CACHE_BYTES=0")
}

func lookUpWhileIndexesFail(t *testing.T, env ...string) {
	f := &finder{backstage: start(t, append(env, "TURNTABLE_EPOCH_LENGTH=500ms", "TURNTABLE_FILE_BYTES=1024")...).backstage()}
	var urls []string
	for _, node := range nodes {
		urls = append(urls, f.Part(node).URL)
	}
	f.caller = cluster.NewCaller(urls, f.Info().Token, history.StallLimit)
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	clients.Go(func() { f.writeUntil(ctx) })
	for range 3 {
		clients.Go(func() { f.lookUntil(ctx) })
	}
	through := func(method string, requests int64, b behaviour) {
		t.Helper()
		f.onIndexes(method, b)
		f.await(method+"s of indexes", &f.ofIndexes, requests)
		f.await("answers", &f.answered, 30)
	}
	through("GET", 50, honest)
	through("GET", 100, anyOf(honest, damageAnswer, damageAnswer, answer(500), answer(503), loseAnswer, slow(200*time.Millisecond)))
	through("PUT", 3, anyOf(answer(500), loseAnswer, damageRequest))

	// The owner dies with an index uploaded but not committed, and its successor has none of the tail.
	owner := f.owner("notes")
	held, release := context.WithCancel(ctx)
	defer release()
	through("PUT", 1, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		defer func() { <-held.Done() }()
		loseAnswer(w, r, next)
	})
	f.Kill(owner)
	release()
	through("GET", 50, honest)
	f.await("writes", &f.acknowledged, 3)
	if err := f.Cluster.Cluster.Restart(owner, "--store", f.proxy.address); err != nil {
		t.Fatal(err)
	}

	must(0, f.store.Delete(t.Context(), f.awaitIndexes()))
	f.awaitIndexes()
	through("GET", 50, honest)
	stop()
	clients.Wait()
	f.AwaitReady(2*time.Minute, nodes...)
	for write := range int(f.acknowledged.Load()) {
		if !f.lookUp(write, write%notesInWrite) {
			t.Errorf("a lookup of write %d failed after the faults", write)
		}
	}
	t.Logf("%d writes, %d lookups answered, %d requests for indexes", f.acknowledged.Load(), f.answered.Load(), f.ofIndexes.Load())
}
