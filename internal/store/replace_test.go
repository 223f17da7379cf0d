package store_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/store"
)

func TestALateReplacementUndoesNoOther(t *testing.T) {
	raise := func(s *store.S3, key, to string) {
		if err := s.Replace(t.Context(), key, []byte(to), func(old []byte) bool { return string(old) >= to }); err != nil {
			t.Error(err)
		}
	}
	url := objectstest.Start(t)
	other := objectstest.Client(t, url, objectstest.Keys)
	raise(other, "old", "1")
	for _, key := range []string{"old", "new"} {
		late, _ := behind(t, url, 2, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if r.Method == http.MethodPut {
				raise(other, key, "3")
			}
			next.ServeHTTP(w, r)
		})
		raise(late, key, "2")
		if got, err := other.Get(t.Context(), key, 0, -1); string(got) != "3" {
			t.Errorf("%s has %q: %v", key, got, err)
		}
	}
}

// The gateway matches only tags without quotes. Another node raises the object just before each of the late one's PUTs in turn.
func TestALateReplacementUndoesNoOtherWhereTagsMustBeBare(t *testing.T) {
	url := objectstest.Start(t)
	other := objectstest.Client(t, url, objectstest.Keys)
	for overtakenAt, want := range []string{"2", "3", "3"} {
		if err := other.Put(t.Context(), "hint", []byte("1")); err != nil {
			t.Fatal(err)
		}
		var puts atomic.Int64
		late, _ := behind(t, url, 100, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if r.Method == http.MethodPut && puts.Add(1) == int64(overtakenAt) {
				_ = other.Put(t.Context(), "hint", []byte("3")) // The check below would notice.
			}
			if strings.HasPrefix(r.Header.Get("If-Match"), `"`) {
				w.WriteHeader(http.StatusPreconditionFailed)
			} else {
				next.ServeHTTP(w, r)
			}
		})
		err := late.Replace(t.Context(), "hint", []byte("2"), func(old []byte) bool { return string(old) >= "2" })
		if got, _ := other.Get(t.Context(), "hint", 0, -1); err != nil || string(got) != want {
			t.Errorf("overtaken at PUT %d, it has %q: %v", overtakenAt, got, err)
		}
	}
}

func TestAReplacementIsNeverSentWithoutItsCondition(t *testing.T) {
	url := objectstest.Start(t)
	if err := objectstest.Client(t, url, objectstest.Keys).Put(t.Context(), "head", []byte("1")); err != nil {
		t.Fatal(err)
	}
	for _, answer := range []struct {
		status       int
		code         string
		noConditions bool
	}{{501, "NotImplemented", true}, {400, "InvalidArgument", true}, {412, "PreconditionFailed", true}, {400, "KMS.DisabledException", false}} {
		s, _ := behind(t, url, 100, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if r.Header.Get("If-Match") == "" {
				next.ServeHTTP(w, r)
				return
			}
			w.WriteHeader(answer.status)
			fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", answer.code)
		})
		err := s.Replace(t.Context(), "head", []byte("2"), func([]byte) bool { return false })
		if got, _ := s.Get(t.Context(), "head", 0, -1); err == nil || errors.Is(err, store.ErrNoConditions) != answer.noConditions || string(got) != "1" {
			t.Errorf("after %s the store has %q: %v", answer.code, got, err)
		}
	}
}
