package store_test

import (
	"bytes"
	"context"
	"errors"
	"math"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/store"
)

// plainS3 makes the bundled store behave as any other, which knows nothing of the header.
func plainS3(w http.ResponseWriter, r *http.Request, next http.Handler) {
	r.Header.Del(store.RequiresHeader)
	// The header was signed, so the request is sent again under a signature without it.
	r.Header.Del("Authorization")
	keys := aws.Credentials{AccessKeyID: objectstest.Keys.Access, SecretAccessKey: objectstest.Keys.Secret}
	_ = v4.NewSigner().SignHTTP(r.Context(), keys, r, r.Header.Get("X-Amz-Content-Sha256"), "s3", store.DefaultRegion, time.Now())
	next.ServeHTTP(w, r)
}

func TestAnAbsenceCountsOnlyFromAStoreWithTheRequiredObject(t *testing.T) {
	for name, meddled := range map[string]int64{"bundled": 0, "another": math.MaxInt64} {
		t.Run(name, func(t *testing.T) {
			s, requests := behind(t, objectstest.Start(t), meddled, plainS3)
			put(t, s, "marker", nil)
			put(t, s, "theirs", nil)
			c := store.Confirmed{S3: s}
			expect := func(ofMissing, ofListing error) {
				t.Helper()
				before := requests.Load()
				for _, length := range []int64{-1, 0, 1} {
					if _, err := c.Get(t.Context(), "missing", 0, length); !errors.Is(err, ofMissing) {
						t.Errorf("a Get of %d bytes gave %v, want %v", length, err, ofMissing)
					}
				}
				if _, err := c.GetAtMost(t.Context(), "missing", 1); !errors.Is(err, ofMissing) {
					t.Errorf("GetAtMost gave %v, want %v", err, ofMissing)
				}
				var listed error
				for _, listed = range c.List(t.Context(), "missing", "") {
					break
				}
				if !errors.Is(listed, ofListing) {
					t.Errorf("a listing gave %v, want %v", listed, ofListing)
				}
				if _, err := c.Get(t.Context(), "theirs", 0, -1); err != nil {
					t.Error(err)
				}
				checks := int64(5)
				if ofListing == nil { // Once a check has passed, each of the four objects is asked for again.
					checks += 4
				}
				if n := requests.Load() - before; n != 6+checks*min(meddled, 1) {
					t.Errorf("six reads took %d requests", n)
				}
			}
			s.Require("marker")
			expect(store.ErrNotFound, nil)
			s.Require("later-marker")
			expect(store.ErrWrongStore, store.ErrWrongStore)
		})
	}
}

func TestNoStoreIsTrustedWithUploadsOrDeletesWithoutTheRequiredObject(t *testing.T) {
	for name, meddled := range map[string]int64{"bundled": 0, "another": math.MaxInt64} {
		t.Run(name, func(t *testing.T) {
			url := objectstest.Start(t)
			s, requests := behind(t, url, meddled, plainS3)
			put(t, s, "marker", nil)
			s.Require("marker")
			before := requests.Load()
			put(t, s, "theirs", nil)
			if n := requests.Load() - before; n != 1+2*min(meddled, 1) {
				t.Errorf("a PUT took %d requests", n)
			}

			s.Require("a later marker")
			for what, err := range map[string]error{
				"a PUT":          s.Put(t.Context(), "small", nil),
				"a large upload": s.Upload(t.Context(), "large", bytes.NewReader(make([]byte, 6<<20))),
				"a delete":       s.Delete(t.Context(), []string{"theirs"}),
			} {
				if err == nil || errors.Is(err, store.ErrNotFound) {
					t.Errorf("%s gave %v", what, err)
				}
			}
			if _, err := s.Get(t.Context(), "theirs", 0, -1); err != nil {
				t.Error(err)
			}
		})
	}
}

// The check reaches the right store, and only the request before it has gone astray.
func TestNoAnswerCountsFromAnOldStoreThatTheAddressLedToForAMoment(t *testing.T) {
	old, _ := url.Parse(objectstest.Start(t))
	var astray atomic.Bool
	s, _ := behind(t, objectstest.Start(t), math.MaxInt64, func(w http.ResponseWriter, r *http.Request, right http.Handler) {
		if astray.Swap(false) {
			right = httputil.NewSingleHostReverseProxy(old)
		}
		plainS3(w, r, right)
	})
	put(t, s, "marker", nil)
	s.Require("marker")
	astray.Store(true)
	if err := s.Put(t.Context(), "lost", nil); err == nil || errors.Is(err, store.ErrNotFound) || store.IsNotStored(err) {
		t.Errorf("the upload gave %v", err)
	}
	put(t, s, "kept", nil)
	astray.Store(true)
	if _, err := (store.Confirmed{S3: s}).Get(t.Context(), "kept", 0, -1); err != nil {
		t.Errorf("the read gave %v", err)
	}
}

func TestAnAbsenceWaitsForTheCheckOfAStoreThatMayHaveRestarted(t *testing.T) {
	s, verdict := objectstest.Client(t, objectstest.Start(t)+"/turntable", objectstest.Keys), store.ErrWrongStore
	put(t, s, "marker", nil)
	s.Require("marker")
	s.CheckAfterRestarts(func(context.Context, bool) error { return verdict })
	expect := func(key string, want error) {
		t.Helper()
		if _, err := (store.Confirmed{S3: s}).Get(t.Context(), key, 0, -1); !errors.Is(err, want) {
			t.Errorf("%s gave %v, want %v", key, err, want)
		}
	}
	expect("marker", nil)
	expect("missing", store.ErrWrongStore)
	verdict = nil
	expect("missing", store.ErrNotFound)
}
