package store_test

import (
	"context"
	"errors"
	"math"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/store"
)

// The client's connections end at a proxy, and so outlive the store behind it.
func TestAStoreThatMayHaveRestartedIsCheckedBeforeAnyChangeCounts(t *testing.T) {
	for name, bundled := range map[string]bool{"bundled": true, "another": false} {
		t.Run(name, func(t *testing.T) {
			var behindProxy atomic.Pointer[httputil.ReverseProxy]
			start := func() *store.S3 {
				address := objectstest.Start(t)
				target, _ := url.Parse(address)
				behindProxy.Store(httputil.NewSingleHostReverseProxy(target))
				direct := objectstest.Client(t, address, objectstest.Keys)
				put(t, direct, "marker", nil)
				put(t, direct, "kept", nil)
				return direct
			}
			start()
			s, _ := behind(t, "http://unused", math.MaxInt64, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
				if bundled {
					behindProxy.Load().ServeHTTP(w, r)
				} else {
					plainS3(w, r, behindProxy.Load())
				}
			})
			var verdict error
			checks := 0
			s.Require("marker")
			s.CheckAfterRestarts(func(_ context.Context, unchanged bool) error {
				if checks++; unchanged != bundled {
					t.Errorf("the check is told that unchanged is %v", unchanged)
				}
				return verdict
			})
			put(t, s, "first", nil)
			put(t, s, "second", nil)
			if bundled && checks != 1 {
				t.Errorf("one start took %d checks", checks)
			}

			snapshot := start()
			verdict = store.ErrWrongStore
			_, absence := store.Confirmed{S3: s}.Get(t.Context(), "first", 0, -1)
			for what, err := range map[string]error{"an upload": s.Put(t.Context(), "third", nil), "a delete": s.Delete(t.Context(), []string{"kept"}), "an absence": absence} {
				if !errors.Is(err, store.ErrWrongStore) {
					t.Errorf("%s gave %v", what, err)
				}
			}
			if _, err := snapshot.Get(t.Context(), "kept", 0, -1); err != nil {
				t.Errorf("the delete took effect: %v", err)
			}
			if _, err := snapshot.Get(t.Context(), "third", 0, -1); bundled && err == nil {
				t.Error("the upload took effect")
			}
			verdict = nil
			put(t, s, "third", nil)
		})
	}
}

// The store is the right one until the upload has reached the proxy.
func TestAnUploadThatAProxySendsOnToASnapshotDoesNotCount(t *testing.T) {
	var behindProxy atomic.Pointer[httputil.ReverseProxy]
	start := func() *httputil.ReverseProxy {
		address := objectstest.Start(t)
		put(t, objectstest.Client(t, address, objectstest.Keys), "marker", nil)
		target, _ := url.Parse(address)
		return httputil.NewSingleHostReverseProxy(target)
	}
	behindProxy.Store(start())
	snapshot := start()
	s, _ := behind(t, "http://unused", math.MaxInt64, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		if strings.HasSuffix(r.URL.Path, "/held") {
			behindProxy.Store(snapshot)
		}
		plainS3(w, r, behindProxy.Load())
	})
	s.Require("marker")
	s.CheckAfterRestarts(func(ctx context.Context, _ bool) error {
		time.Sleep(20 * time.Millisecond)
		if behindProxy.Load() == snapshot {
			return store.ErrWrongStore
		}
		return ctx.Err()
	})
	put(t, s, "first", nil)
	if err := s.Put(t.Context(), "held", nil); !errors.Is(err, store.ErrWrongStore) {
		t.Errorf("the upload gave %v", err)
	}
}
