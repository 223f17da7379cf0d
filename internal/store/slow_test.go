package store_test

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
)

func delayed(delay time.Duration, fromSize int64) fault {
	return func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.ContentLength >= fromSize {
			time.Sleep(delay)
		}
		next.ServeHTTP(w, r)
	}
}

func TestALateAnswerCountsIfItBeatsTheRetry(t *testing.T) {
	t.Parallel()
	s, requests := behind(t, objectstest.Start(t), 100, delayed(2500*time.Millisecond, 0))
	if put(t, s, "key", []byte("x")); requests.Load() != 2 {
		t.Errorf("%d requests", requests.Load())
	}
}

func TestTheClientLearnsFromAnswersThatComeAfterItsError(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"all is slow": 0, "only large bodies are slow": 2 << 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			storeURL, want := objectstest.Start(t), random(size)
			s, _ := behind(t, storeURL, 100, delayed(6*time.Second, int64(size)))
			reused := bytes.Clone(want)
			if s.Put(t.Context(), "first", reused) == nil {
				t.Fatal("a request was not given up in time")
			}
			clear(reused)
			time.Sleep(4500 * time.Millisecond)
			for range min(size, 20) {
				put(t, s, "quick", nil)
			}
			put(t, s, "second", want)
			if got, err := objectstest.Client(t, storeURL, objectstest.Keys).Get(t.Context(), "first", 0, -1); err != nil || !bytes.Equal(got, want) {
				t.Errorf("the request that lingered stored %d other bytes, %v", len(got), err)
			}
			if slow := s.Slowness() > 4; slow != (size == 0) {
				t.Errorf("the slowness is %v", s.Slowness())
			}
		})
	}
}
