package store_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/turntable-db/turntable/internal/bench/spread"
	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/store"
)

// TestEveryStore holds each implementation to the one contract. `make test-foreign` sets
// TEST_STORE_URL, and AWS keys, to add a server that we didn't write.
func TestEveryStore(t *testing.T) {
	stores := map[string]func(*testing.T) store.Store{
		"memory": func(*testing.T) store.Store { return new(store.Memory) },
		"hedged": func(*testing.T) store.Store { return store.Hedge(new(store.Memory)) },
		"bundled": func(t *testing.T) store.Store {
			return objectstest.Client(t, objectstest.Start(t), objectstest.Keys)
		},
		"bundled under a prefix": func(t *testing.T) store.Store {
			url := objectstest.Start(t)
			put(t, objectstest.Client(t, url, objectstest.Keys), "some/prefix-of-another", nil)
			return objectstest.Client(t, url+"/turntable/some/prefix", objectstest.Keys)
		},
		"spread over three":       func(t *testing.T) store.Store { return spreadStore(t, 1) },
		"spread, with two copies": func(t *testing.T) store.Store { return spreadStore(t, 2) },
	}
	if url := os.Getenv("TEST_STORE_URL"); url != "" {
		stores["foreign"] = func(t *testing.T) store.Store {
			s, err := store.Open(t.Context(), store.Config{URL: url + "/" + rand.Text()})
			if err != nil {
				t.Fatal(err)
			}
			return s
		}
	}
	checks := map[string]func(*testing.T, store.Store){
		"whole objects and ranges": testRanges,
		"uploads":                  testUploads,
		"missing objects":          testMissing,
		"odd keys":                 testOddKeys,
		"long listing and delete":  testManyKeys,
	}
	for storeName, open := range stores {
		for checkName, check := range checks {
			t.Run(storeName+"/"+checkName, func(t *testing.T) {
				t.Parallel()
				check(t, open(t))
			})
		}
	}
}

func spreadStore(t *testing.T, copies int) store.Store {
	config := spread.Config{Keys: objectstest.Keys, Copies: copies, Silence: time.Hour}
	for range 3 {
		config.Shards = append(config.Shards, strings.TrimPrefix(objectstest.Start(t), "http://"))
	}
	front, err := spread.NewFront(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(front)
	t.Cleanup(server.Close)
	return objectstest.Client(t, server.URL, objectstest.Keys)
}

func random(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

func put(t *testing.T, s store.Store, key string, body []byte) {
	t.Helper()
	if err := s.Put(t.Context(), key, body); err != nil {
		t.Error(err)
	}
}

func list(t *testing.T, s store.Store, prefix, after string) (keys []string) {
	t.Helper()
	for o, err := range s.List(t.Context(), prefix, after) {
		if err != nil {
			t.Fatal(err)
		}
		keys = append(keys, o.Key)
	}
	return keys
}

func testRanges(t *testing.T, s store.Store) {
	for _, size := range []int64{0, 1, 16 << 10, 16<<10 + 1, 1 << 20, 3<<20 + 17} {
		key, want := fmt.Sprint("size/", size), random(int(size))
		lent := bytes.Clone(want)
		put(t, s, key, lent)
		clear(lent)
		if got, err := s.Get(t.Context(), key, 0, -1); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s: got %d other bytes, %v", key, len(got), err)
		}
		for _, r := range [][2]int64{{0, size}, {0, 0}, {size / 3, size / 2}, {size - size/7, size / 7}} {
			if got, err := s.Get(t.Context(), key, r[0], r[1]); err != nil || !bytes.Equal(got, want[r[0]:][:r[1]]) {
				t.Errorf("%s, range %v: got %d other bytes, %v", key, r, len(got), err)
			}
		}
		for _, r := range [][2]int64{{0, size + 1}, {size, 1}, {-1, 1}} {
			if _, err := s.Get(t.Context(), key, r[0], r[1]); err == nil || errors.Is(err, store.ErrNotFound) {
				t.Errorf("%s, range %v outside it: got %v", key, r, err)
			}
		}
		for o, err := range s.List(t.Context(), key, "") {
			if err != nil || o.Key != key || o.Size != size {
				t.Errorf("%s is listed as %+v, %v", key, o, err)
			}
			break
		}
	}
}

func testMissing(t *testing.T, s store.Store) {
	put(t, s, "deleted", []byte("x"))
	if err := s.Delete(t.Context(), []string{"deleted", "never"}); err != nil {
		t.Fatal(err)
	}
	for _, key := range []string{"deleted", "never"} {
		for _, length := range []int64{-1, 0, 1} {
			if _, err := s.Get(t.Context(), key, 0, length); !errors.Is(err, store.ErrNotFound) {
				t.Errorf("%d bytes of %s: got %v", length, key, err)
			}
		}
	}
}

func testOddKeys(t *testing.T, s store.Store) {
	keys := []string{"a b", "a%20b", "a&<b>", "a+b", "a=b;c", "a?b#c", "grüße/貨物"}
	for _, key := range keys {
		put(t, s, key, []byte(key))
		if got, err := s.Get(t.Context(), key, 0, -1); err != nil || string(got) != key {
			t.Errorf("%q: got %q, %v", key, got, err)
		}
	}
	if got := list(t, s, "", ""); !slices.Equal(got, keys) {
		t.Errorf("listed %q", got)
	}
	if got := list(t, s, "a", "a b"); !slices.Equal(got, keys[1:6]) {
		t.Errorf("after the first, listed %q", got)
	}
	if err := s.Delete(t.Context(), keys); err != nil || list(t, s, "", "") != nil {
		t.Errorf("not all deleted: %v", err)
	}
}

func testManyKeys(t *testing.T, s store.Store) {
	var keys []string
	for i := range 1200 {
		keys = append(keys, fmt.Sprintf("packs/%02d/%04d", i/100, i))
	}
	var puts sync.WaitGroup
	for some := range slices.Chunk(append([]string{"pack", "packs0"}, keys...), 50) {
		puts.Go(func() {
			for _, key := range some {
				put(t, s, key, nil)
			}
		})
	}
	puts.Wait()
	if got := list(t, s, "packs/", keys[6]); !slices.Equal(got, keys[7:]) {
		t.Errorf("listed %d keys, want %d", len(got), len(keys[7:]))
	}
	if err := s.Delete(t.Context(), keys[1:]); err != nil {
		t.Fatal(err)
	}
	if got, want := list(t, s, "", ""), []string{"pack", keys[0], "packs0"}; !slices.Equal(got, want) {
		t.Errorf("left %q, want %q", got, want)
	}
}

func testUploads(t *testing.T, s store.Store) {
	const part = 5 << 20
	for _, size := range []int{10, part, part + 10} {
		key, body := fmt.Sprint("upload/", size), random(size)
		if err := s.Upload(t.Context(), key, bytes.NewReader(body)); err != nil {
			t.Fatal(err)
		}
		if got, err := s.Get(t.Context(), key, 0, -1); err != nil || !bytes.Equal(got, body) {
			t.Errorf("%d bytes came back as %d others: %v", size, len(got), err)
		}
		broken := io.MultiReader(bytes.NewReader(body), iotest.ErrReader(io.ErrUnexpectedEOF))
		if err := s.Upload(t.Context(), "broken/"+key, broken); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("a body that broke after %d bytes gave the error %v", size, err)
		}
	}
	if keys := list(t, s, "broken/", ""); len(keys) > 0 {
		t.Errorf("broken uploads left %v", keys)
	}
}
