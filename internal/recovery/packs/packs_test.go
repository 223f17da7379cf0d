package packs_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/recovery/packs"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

// front stands before one store, and may take PUTs without regard to store.RequiresHeader, as any but the bundled one does.
type front struct {
	target           atomic.Pointer[url.URL]
	hangs, takesAll  atomic.Bool
	open, puts, gets atomic.Int64
}

func (f *front) lead(to string) {
	u, _ := url.Parse(to)
	f.target.Store(u)
}

func (f *front) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if strings.Contains(r.URL.Path, table.PackPrefix) {
		map[bool]*atomic.Int64{true: &f.puts, false: &f.gets}[r.Method == http.MethodPut].Add(1)
	}
	if f.hangs.Load() {
		f.open.Add(1)
		defer f.open.Add(-1)
		_, _ = httputil.DumpRequest(r, true) // a server notices a hang-up only once it has read the body
		<-r.Context().Done()
		return
	}
	if r.Method == http.MethodPut && f.takesAll.Load() {
		return
	}
	httputil.NewSingleHostReverseProxy(f.target.Load()).ServeHTTP(w, r)
}

type memoryCatalog struct {
	mu    sync.Mutex
	state catalog.State
}

func (c *memoryCatalog) State(context.Context) (catalog.State, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.state.Revision++
	return c.state, nil
}

func (c *memoryCatalog) SwapPackStores(_ context.Context, old, next []byte) (bool, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.state.PackStores != string(old) {
		return false, nil
	}
	c.state.PackStores = string(next)
	return true, nil
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// evidence fails the test if a starting node could take a key for a sign that the catalog has been rewound.
type evidence struct {
	store.Memory
	t *testing.T
}

func (e *evidence) Put(ctx context.Context, key string, body []byte) error {
	if !strings.HasPrefix(key, table.PackPrefix+table.Position{}.String()) {
		e.t.Errorf("%s was put into the main store", key)
	}
	return e.Memory.Put(ctx, key, body)
}

func start(t *testing.T) (store.Store, *[packs.Zones]front, *packs.Stores) {
	fronts, memory := new([packs.Zones]front), new(memoryCatalog)
	config := packs.Config{
		Main: &evidence{t: t}, Catalog: memory, Log: slog.Default(),
		Open: func(url string) (*store.S3, error) { return objectstest.Client(t, url, objectstest.Keys), nil },
	}
	for i := range fronts {
		fronts[i].lead(objectstest.Start(t))
		server := httptest.NewServer(&fronts[i])
		t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
		config.URLs = append(config.URLs, server.URL)
	}
	s := packs.New(config)
	list, err := s.Propose(t.Context())
	check(t, err)
	memory.state = catalog.State{Cluster: "ours", PackStores: string(list)}
	check(t, s.Admit(t.Context(), memory.state))
	for i := range fronts {
		fronts[i].puts.Store(0)
		fronts[i].gets.Store(0)
	}
	return s.Over(config.Main), fronts, s
}

func key(i int) string { return fmt.Sprintf("%s%04d", table.PackPrefixOf(1), i) }

func TestPacksAreSpreadAndReadWhereTheyWereWritten(t *testing.T) {
	const n = 300
	s, fronts, _ := start(t)
	for i := range n {
		check(t, s.Put(t.Context(), key(i), []byte("rows")))
	}
	var listed []string
	for o, err := range s.List(t.Context(), table.PackPrefix, key(9)) {
		check(t, err)
		listed = append(listed, o.Key)
		_, err = s.Get(t.Context(), o.Key, 0, -1)
		check(t, err)
	}
	if len(listed) != n-10 || !slices.IsSorted(listed) {
		t.Errorf("listed %v", listed)
	}
	for i := range fronts {
		// A third of the packs each is first for, and two thirds it gets. The rest is for late requests.
		if puts, gets := fronts[i].puts.Load(), fronts[i].gets.Load(); puts < n/3 || puts >= n || gets > n/2 {
			t.Errorf("store %d had %d PUTs and %d GETs", i, puts, gets)
		}
	}
	check(t, s.Delete(t.Context(), listed))
	if _, err := s.Get(t.Context(), listed[0], 0, -1); !errors.Is(err, store.ErrNotFound) {
		t.Errorf("a deleted pack gave %v", err)
	}
}

// No look runs here, so the store is never found away, as one that hangs only its PUTs would not be.
func TestRequestsDoNotPileUpAtAStoreThatHangs(t *testing.T) {
	s, fronts, _ := start(t)
	fronts[0].hangs.Store(true)
	done := make(chan error)
	for i := range 100 {
		go func() { done <- s.Put(t.Context(), key(i), []byte("rows")) }()
	}
	for range 100 {
		check(t, <-done)
	}
	for i := range 100 {
		check(t, s.Put(t.Context(), key(100+i), []byte("rows")))
		if i == 0 { // sooner than the requests' own time limit would end them
			cluster.Eventually(t, time.Second, func() error {
				return map[bool]error{true: errors.New("requests have piled up")}[fronts[0].open.Load() > 16]
			})
		}
	}
	if puts := fronts[0].puts.Load(); puts > 180 {
		t.Errorf("%d of 200 packs were sent to the store that hangs", puts)
	}
}

func TestAnotherClustersStoreIsNeitherListedNorCounted(t *testing.T) {
	s, fronts, stores := start(t)
	theirs := objectstest.Start(t)
	check(t, objectstest.Client(t, theirs, objectstest.Keys).Put(t.Context(), key(1), nil))
	check(t, rollback.Leave(t.Context(), objectstest.Client(t, theirs, objectstest.Keys), rollback.Marker{Cluster: "theirs"}))
	fronts[1].lead(theirs)
	fronts[1].takesAll.Store(true)
	for o, err := range s.List(t.Context(), table.PackPrefix, "") {
		t.Errorf("listed %v, %v", o, err)
	}

	stopped := make(chan struct{})
	t.Cleanup(func() { <-stopped })
	go func() { stores.Run(t.Context(), packs.Node{}); close(stopped) }()
	cluster.Eventually(t, time.Minute, func() error {
		return map[bool]error{true: errors.New("it is not away")}[stores.Degraded() == 0]
	})
	fronts[2].lead("http://127.0.0.1:1")
	if s.Put(t.Context(), key(2), nil) == nil {
		t.Error("it counted as one of two copies")
	}
}

// A zone takes nodes with it, so the cluster's jobs may have no owner just as its store returns.
func TestAReturnIsNotedByANodeThatGetsTheJobsJustAfter(t *testing.T) {
	_, fronts, stores := start(t)
	var keeps atomic.Bool
	node := packs.Node{
		Keeps:            keeps.Load,
		AwaitCheckpoints: func(context.Context, table.Epoch) error { return errors.New("not yet") },
	}
	stopped := make(chan struct{})
	t.Cleanup(func() { <-stopped })
	go func() { stores.Run(t.Context(), node); close(stopped) }()
	await := func(degraded int) {
		t.Helper()
		cluster.Eventually(t, 10*time.Second, func() error {
			return map[bool]error{true: fmt.Errorf("not %d are degraded", degraded)}[stores.Degraded() != degraded]
		})
	}
	fronts[0].hangs.Store(true)
	await(1)
	fronts[0].hangs.Store(false)
	await(0)
	time.Sleep(2 * time.Second)
	keeps.Store(true)
	await(1)
}

func TestWhatTheStoresAnswersProve(t *testing.T) {
	const ok, failed, absent = packs.Succeeded, packs.Failed, packs.Absent
	type (
		stores  = [packs.Zones]packs.Standing
		answers = [packs.Zones]packs.Answer
	)
	for _, c := range []struct {
		start   func(string, stores) *packs.Quorum
		stores  stores
		answers answers
		want    packs.Answer
	}{
		{packs.Write, stores{}, answers{ok, failed, ok}, ok},
		{packs.Write, stores{}, answers{ok, failed, failed}, failed},
		{packs.Write, stores{{Away: true}}, answers{ok, ok, failed}, failed},
		{packs.Write, stores{{Lacking: true}}, answers{ok, ok, failed}, ok},
		{packs.Read, stores{{Away: true}}, answers{ok, absent, absent}, ok},
		{packs.Read, stores{}, answers{absent, failed, failed}, failed},
		{packs.Read, stores{}, answers{absent, absent, failed}, absent},
		{packs.Read, stores{{Lacking: true}}, answers{absent, absent, failed}, failed},
		{packs.Read, stores{{Away: true}}, answers{absent, absent, failed}, failed},
		{packs.Read, stores{{Lacking: true}, {Lacking: true}}, answers{absent, absent, absent}, absent},
	} {
		for k := range 12 { // every order
			q := c.start(key(k), c.stores)
			got, decided := q.Outcome()
			for ; !decided; got, decided = q.Outcome() {
				i, _ := q.Next()
				q.Answered(i, c.answers[i])
			}
			if got != c.want {
				t.Errorf("%v answering %v gave %v, want %v", c.stores, c.answers, got, c.want)
			}
		}
	}
}

// The look that shows a store to be there is a read too, and the store's client sends only 256 at once.
func TestAFloodOfReadsLeavesRoomInEachStoresClient(t *testing.T) {
	s, fronts, _ := start(t)
	for i := range fronts {
		fronts[i].hangs.Store(true)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	for i := range 600 {
		readers.Go(func() { _, _ = s.Get(ctx, key(i), 0, 4) })
	}
	cluster.Eventually(t, 10*time.Second, func() error {
		if open := fronts[0].open.Load(); open < 16 {
			return fmt.Errorf("only %d reads have come", open)
		}
		return nil
	})
	time.Sleep(300 * time.Millisecond)
	for i := range fronts {
		if open := fronts[i].open.Load(); open > 64 {
			t.Errorf("store %d has %d reads in flight", i, open)
		}
	}
}

func TestAStoreThatIsBehindIsAskedLast(t *testing.T) {
	for k := range 12 { // every order
		q := packs.Write(key(k), [packs.Zones]packs.Standing{{Behind: 1}})
		q.Widen()
		for n := range packs.Zones {
			if i, _ := q.Next(); (i == 0) != (n == packs.Zones-1) {
				t.Errorf("request %d for %s went to store %d", n+1, key(k), i)
			}
		}
	}
}

func TestAPackIsNotCalledDamagedWhileAStoreThatMayHaveItGivesNoAnswer(t *testing.T) {
	s, fronts, _ := start(t)
	const packs = 12 // so that the stores are asked in every order
	for i := range packs {
		check(t, s.Put(t.Context(), key(i), []byte("rows")))
	}
	refusing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }))
	defer refusing.Close()
	fronts[0].lead(refusing.URL)
	rotten := store.WithCheck(t.Context(), func([]byte) error { return store.ErrDamaged })
	for i := range packs {
		if _, err := s.Get(rotten, key(i), 0, -1); err == nil || errors.Is(err, store.ErrDamaged) {
			t.Errorf("a read of %s ends with %v", key(i), err)
		}
	}
}
