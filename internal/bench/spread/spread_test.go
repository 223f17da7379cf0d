package spread

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/local/objects"
	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// The contract that every store keeps is tested in package store.

// testShard is a bundled store that can be made to hang.
type testShard struct {
	direct *store.S3
	silent atomic.Bool
	// purpose is that of the last upload that it got.
	purpose atomic.Value
}

func start(t *testing.T, c Config, shards int) (client *store.S3, all []*testShard) {
	for range shards {
		address := objectstest.Start(t)
		s := &testShard{direct: objectstest.Client(t, address, objectstest.Keys)}
		target, _ := url.Parse(address)
		proxy := httputil.NewSingleHostReverseProxy(target)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if s.silent.Load() {
				<-t.Context().Done()
				return
			}
			if r.Method == http.MethodPut {
				s.purpose.Store(r.Header.Get(store.PurposeHeader))
			}
			proxy.ServeHTTP(w, r)
		}))
		t.Cleanup(server.Close)
		all, c.Shards = append(all, s), append(c.Shards, strings.TrimPrefix(server.URL, "http://"))
	}
	c.Keys = objectstest.Keys
	front, err := NewFront(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(front)
	t.Cleanup(server.Close)
	return objectstest.Client(t, server.URL, objectstest.Keys), all
}

func count(t *testing.T, s store.Store) (n int) {
	for _, err := range s.List(t.Context(), "", "") {
		if n++; err != nil {
			t.Fatal(err)
		}
	}
	return n
}

func TestTwoCopiesOutliveASilentShard(t *testing.T) {
	t.Parallel()
	const small = 60
	lost := make(chan string, 3)
	client, shards := start(t, Config{Copies: 2, Silence: 3 * time.Second, OnLoss: func(shard string) { lost <- shard }}, 3)
	bodies := map[string][]byte{"in parts": bytes.Repeat([]byte("parcel"), 1<<20)}
	for i := range small {
		bodies[fmt.Sprint("packs/", i)] = fmt.Append(nil, i)
	}
	for key, body := range bodies {
		if err := client.Upload(t.Context(), key, bytes.NewReader(body)); err != nil {
			t.Fatal(err)
		}
	}
	copies := 0
	for i, s := range shards {
		n := count(t, s.direct)
		if copies += n; n < small/3 || n == len(bodies) {
			t.Errorf("shard %d has %d of %d objects", i, n, len(bodies))
		}
	}
	if copies != 2*len(bodies) {
		t.Errorf("%d objects have %d copies", len(bodies), copies)
	}

	shards[0].silent.Store(true)
	<-lost
	for key, body := range bodies {
		if got, err := client.Get(t.Context(), key, 0, -1); err != nil || !bytes.Equal(got, body) {
			t.Fatalf("%s: got %d bytes, and %v", key, len(got), err)
		}
		if err := errors.Join(client.Put(t.Context(), key+"-again", body[:1]), client.Delete(t.Context(), []string{key})); err != nil {
			t.Fatal(err)
		}
		if _, err := client.Get(t.Context(), key, 0, -1); !errors.Is(err, store.ErrNotFound) {
			t.Fatalf("%s, once deleted: %v", key, err)
		}
	}
	if n := count(t, client); n != len(bodies) {
		t.Errorf("%d of %d objects are listed", n, len(bodies))
	}
}

// A node concludes from a listing, or from a missing object, that something was never stored.
func TestAShardThatIsAwayGivesAnErrorAndNoAbsence(t *testing.T) {
	t.Parallel()
	away := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer away.Close()
	front, err := NewFront(t.Context(), Config{
		Shards: []string{strings.TrimPrefix(objectstest.Start(t), "http://"), away.Listener.Addr().String()}, Keys: objectstest.Keys, Copies: 2, Silence: time.Hour,
	})
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(front)
	defer server.Close()
	client := objectstest.Client(t, server.URL, objectstest.Keys)
	for range 4 { // It asks either first.
		if _, err := client.Get(t.Context(), "key", 0, -1); err == nil || errors.Is(err, store.ErrNotFound) {
			t.Errorf("reading gave %v", err)
		}
	}
	for _, err = range client.List(t.Context(), "", "") {
	}
	if put := client.Put(t.Context(), "key", nil); err == nil || put == nil {
		t.Errorf("listing gave %v, and putting %v", err, put)
	}
}

func TestAFrontImitatesAmazonOrAForeignStore(t *testing.T) {
	t.Parallel()
	for _, foreign := range []bool{false, true} {
		client, _ := start(t, Config{Copies: 1, Profile: objects.ProfileS3, Foreign: foreign}, 2)
		client.Require("a marker that is not there")
		began := time.Now()
		if err := client.Put(t.Context(), "key", nil); errors.Is(err, store.ErrWrongStore) != foreign || !foreign && err != nil {
			t.Errorf("with Foreign = %v: %v", foreign, err)
		}
		if took := time.Since(began); took < 10*time.Millisecond {
			t.Errorf("a PUT took only %v", took)
		}
	}
}

// With their reserves, shards whose disks were half full had the nodes refuse every write.
func TestShardsKeepNoReserveAndNodesHearOfNoEnd(t *testing.T) {
	t.Parallel()
	client, shards := start(t, Config{Copies: 1}, 1)
	for range 2 {
		if err := client.Put(t.Context(), table.PackPrefix+"pack", []byte("rows")); err != nil {
			t.Fatal(err)
		}
	}
	if purpose := shards[0].purpose.Load(); purpose != string(store.Freeing) || client.Room() < 1e15 || client.PackBytes() != 0 {
		t.Errorf("a pack was put as %q, and the node heard of %d bytes of room and %d of packs", purpose, client.Room(), client.PackBytes())
	}
}

func TestFrontsShareAPartitionsReads(t *testing.T) {
	const limit = 10
	allowed := func(f *Front, partition uint32) (n int) {
		for range 10 * limit {
			if f.throttle.allow(partition) {
				n++
			}
		}
		return n
	}
	synctest.Test(t, func(t *testing.T) {
		fronts := []*Front{{throttle: newThrottle(limit)}, {throttle: newThrottle(limit)}}
		demands := make([]Demand, 2)
		for second := range 6 {
			shared, own := allowed(fronts[0], 1)+allowed(fronts[1], 1), allowed(fronts[0], 2)
			if own != limit || second > 3 && shared != limit {
				t.Errorf("in second %d, two fronts took %d reads of one partition, and one took %d of another", second, shared, own)
			}
			time.Sleep(time.Second)
			demands[0], demands[1] = fronts[0].ShareReads(demands[1]), fronts[1].ShareReads(demands[0])
		}
		if refused := fronts[1].Throttled(); refused < 6*9*limit {
			t.Errorf("a front counted only %d refusals", refused)
		}
	})
}

func TestAFrontTakesOnlyTheNodesAccessKey(t *testing.T) {
	t.Parallel()
	client, _ := start(t, Config{Copies: 1}, 1)
	if err := objectstest.Client(t, client.Endpoint(), objectstest.ReadOnlyKeys).Put(t.Context(), "key", nil); err == nil {
		t.Error("other keys could write")
	}
}
