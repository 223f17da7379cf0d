package store_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/objects"
	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/store"
)

// A fault answers a request in place of the store, which is next.
type fault func(w http.ResponseWriter, r *http.Request, next http.Handler)

// behind returns a client whose first n requests meet the fault, and the count of all its requests.
func behind(t *testing.T, storeURL string, n int64, f fault) (*store.S3, *atomic.Int64) {
	target, _ := url.Parse(storeURL)
	next, requests := httputil.NewSingleHostReverseProxy(target), new(atomic.Int64)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requests.Add(1) <= n {
			f(w, r, next)
		} else {
			next.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	return objectstest.Client(t, proxy.URL, objectstest.Keys), requests
}

func status(code int) fault {
	return func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(code) }
}

// spoil changes the body of the request if it has one, and otherwise that of the answer.
func spoil(change func([]byte) []byte) fault {
	return func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		body, _ := io.ReadAll(r.Body)
		if len(body) > 0 {
			r.Body = io.NopCloser(bytes.NewReader(change(body)))
			next.ServeHTTP(w, r)
			return
		}
		answer := httptest.NewRecorder()
		next.ServeHTTP(answer, r)
		for name, values := range answer.Header() {
			w.Header()[name] = values
		}
		w.Write(change(answer.Body.Bytes()))
	}
}

func TestPassingFaultsAreRetriedAndLastingOnesReported(t *testing.T) {
	faults := map[string]fault{
		"500":           status(500),
		"503":           status(503),
		"reset":         func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) },
		"a flipped bit": spoil(func(b []byte) []byte { b[len(b)/2] ^= 1; return b }),
		"cut short":     spoil(func(b []byte) []byte { return b[:len(b)/2] }),
	}
	for name, f := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			storeURL, want := objectstest.Start(t), random(100<<10)
			s, _ := behind(t, storeURL, 2, f)
			put(t, s, "key", want)
			s, _ = behind(t, storeURL, 2, f)
			if got, err := s.Get(t.Context(), "key", 0, -1); err != nil || !bytes.Equal(got, want) {
				t.Errorf("got %d other bytes, %v", len(got), err)
			}

			s, requests := behind(t, storeURL, 100, f)
			_, getErr := s.Get(t.Context(), "key", 0, -1)
			if putErr := s.Put(t.Context(), "other", want); getErr == nil || putErr == nil || requests.Load() != 10 {
				t.Errorf("under a lasting fault, %d requests ended in %v and %v", requests.Load(), getErr, putErr)
			}
		})
	}
}

func TestAStoreThatChecksOnlyAnMD5KeepsNoDamagedBody(t *testing.T) {
	var damaged atomic.Bool
	s, _ := behind(t, objectstest.Start(t), math.MaxInt64, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		body, _ := io.ReadAll(r.Body)
		if r.Method == http.MethodPut && damaged.CompareAndSwap(false, true) {
			body[0] ^= 1
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		r.Header.Del(store.ChecksumHeader)
		r.Header.Set("X-Amz-Content-Sha256", fmt.Sprintf("%x", sha256.Sum256(body)))
		answer := httptest.NewRecorder()
		plainS3(answer, r, next)
		maps.Copy(w.Header(), answer.Header())
		w.Header().Del(store.RoomHeader)
		w.WriteHeader(answer.Code)
		w.Write(answer.Body.Bytes())
	})
	want := random(6 << 20)
	for key, send := range map[string]func(key string) error{
		"put":      func(key string) error { return s.Put(t.Context(), key, want) },
		"parts":    func(key string) error { return s.Upload(t.Context(), key, bytes.NewReader(want)) },
		"replaced": func(key string) error { return s.Replace(t.Context(), key, want, nil) },
	} {
		damaged.Store(false)
		if err := send(key); err != nil {
			t.Fatal(err)
		}
		if got, err := s.Get(t.Context(), key, 0, -1); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s has other bytes, %v", key, err)
		}
	}
}

func TestTheBundledStoreGetsTheCheaperChecksum(t *testing.T) {
	var last atomic.Value
	s, _ := behind(t, objectstest.Start(t), math.MaxInt64, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		last.Store(r.Header.Clone())
		next.ServeHTTP(w, r)
	})
	put(t, s, "its answer shows which store it is", nil)
	put(t, s, "key", nil)
	if sent := last.Load().(http.Header); sent.Get(store.ChecksumHeader) == "" || sent.Get("Content-Md5") != "" {
		t.Errorf("it was sent %v", sent)
	}
}

func TestOnlyAPatientRequestOutlastsAThrottle(t *testing.T) {
	storeURL := objectstest.Start(t)
	for ctx, succeeds := range map[context.Context]bool{t.Context(): false, store.Patient(t.Context()): true} {
		s, _ := behind(t, storeURL, 6, status(http.StatusTooManyRequests))
		if err := s.Put(ctx, "key", []byte("a")); (err == nil) != succeeds {
			t.Errorf("with %v: %v", ctx, err)
		}
	}
}

func TestRefusalsAreNotRetriedNorTakenForAMissingObject(t *testing.T) {
	for _, code := range []int{403, 404, 507} {
		s, requests := behind(t, "http://unused", 100, status(code))
		if _, err := s.Get(t.Context(), "key", 0, -1); err == nil || errors.Is(err, store.ErrNotFound) || requests.Load() != 1 {
			t.Errorf("%d: %d requests ended in %v", code, requests.Load(), err)
		}
	}
}

func TestAPutIsRefusedWithoutTheRequiredObject(t *testing.T) {
	s := objectstest.Client(t, objectstest.Start(t)+"/turntable/some/prefix", objectstest.Keys)
	put(t, s, "the cluster id", nil)
	s.Require("the cluster id")
	put(t, s, "first", nil)
	if err := s.Delete(t.Context(), []string{"the cluster id"}); err != nil {
		t.Fatal(err)
	}
	if s.Put(t.Context(), "second", nil) == nil {
		t.Error("the store took a PUT without the object that it requires")
	}
}

func TestHungStoreGivesAnError(t *testing.T) {
	t.Parallel()
	s, requests := behind(t, "http://unused", 100, func(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
		io.Copy(io.Discard, r.Body)
		select {
		case <-r.Context().Done():
		case <-time.After(time.Minute):
		}
	})
	if err := s.Put(t.Context(), "key", []byte("x")); err == nil || requests.Load() != 2 {
		t.Errorf("%d requests ended in %v", requests.Load(), err)
	}
}

func TestALongDeleteIsWaitedFor(t *testing.T) {
	t.Parallel()
	s, requests := behind(t, objectstest.Start(t), 100, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		time.Sleep(3 * time.Second)
		next.ServeHTTP(w, r)
	})
	if err := s.Delete(t.Context(), slices.Repeat([]string{"key"}, 1000)); err != nil || requests.Load() != 1 {
		t.Errorf("%d requests ended in %v", requests.Load(), err)
	}
}

func withoutAWSConfiguration(t *testing.T) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_CONFIG_FILE", filepath.Join(t.TempDir(), "none"))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(t.TempDir(), "none"))
}

func TestWhichKeysSign(t *testing.T) {
	storeURL, good := objectstest.Start(t), objectstest.Keys
	metadata := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		t.Error("the EC2 metadata service was asked")
	}))
	defer metadata.Close()
	for name, c := range map[string]struct{ access, secret, fallback string }{
		"the chain's":                     {good.Access, good.Secret, "wrong"},
		"the fallback, on an empty chain": {"", "", good.Secret},
		"the fallback, for unknown keys":  {"AKIAPERSONAL", "personal", good.Secret},
	} {
		t.Run(name, func(t *testing.T) {
			withoutAWSConfiguration(t)
			t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", metadata.URL)
			t.Setenv("AWS_ACCESS_KEY_ID", c.access)
			t.Setenv("AWS_SECRET_ACCESS_KEY", c.secret)
			s, err := store.Open(t.Context(), store.Config{URL: storeURL, FallbackAccessKey: good.Access, FallbackSecretKey: c.fallback})
			if err != nil {
				t.Fatal(err)
			}
			put(t, s, "key", nil)
		})
	}
}

func TestURLs(t *testing.T) {
	withoutAWSConfiguration(t)
	for given, want := range map[string]string{
		"http://host:1":         "http://host:1 s3://turntable",
		"https://host/b/p/q/":   "https://host s3://b/p/q",
		"s3://b/p":              "https://s3.eu-west-2.amazonaws.com s3://b/p",
		"host:1":                "",
		"http://me:secret@host": "",
	} {
		got := ""
		if s, err := store.Open(t.Context(), store.Config{URL: given, Region: "eu-west-2"}); err == nil {
			got = s.Endpoint() + " " + s.Location()
		}
		if got != want {
			t.Errorf("%s: got %q, want %q", given, got, want)
		}
	}
}

func TestAKeyThatXMLCannotCarryIsListedAndDeleted(t *testing.T) {
	s, keys := objectstest.Client(t, objectstest.Start(t), objectstest.Keys), []string{"plain", "\uffff"}
	for _, key := range keys {
		put(t, s, key, nil)
	}
	listed := list(t, s, "", "")
	if err := s.Delete(t.Context(), listed); err != nil || !slices.Equal(listed, keys) || len(list(t, s, "", "")) > 0 {
		t.Errorf("listed %q, and after deleting those (%v) %q", listed, err, list(t, s, "", ""))
	}
}

func TestAnObjectsAgeIsByTheStoresClock(t *testing.T) {
	s, _ := behind(t, objectstest.Start(t), 1, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		w.Header().Set("Date", "Sat, 01 Jan 2000 01:00:00 GMT")
		io.WriteString(w, "<ListBucketResult><Contents><Key>k</Key><LastModified>2000-01-01T00:00:00.000Z</LastModified></Contents></ListBucketResult>")
	})
	var age time.Duration
	for o := range s.List(t.Context(), "", "") {
		age = o.Age
	}
	if age != time.Hour {
		t.Errorf("its age is %v", age)
	}
}

func TestTheDocumentedPolicyForEnginesIsTheBundledStores(t *testing.T) {
	page, err := os.ReadFile("../../docs/reference/stores.md")
	want, _ := json.Marshal(objects.EngineAccess.Policy("BUCKET", ""))
	if err != nil || !bytes.Contains(bytes.Join(bytes.Fields(page), nil), want) {
		t.Errorf("the page lacks %s (%v)", want, err)
	}
}
