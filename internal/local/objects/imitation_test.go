package objects

import (
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheLongTailLeavesTheQuickerHalfAlone(t *testing.T) {
	draws := make([]float64, 200_000)
	for i := range draws {
		at := time.Duration(i/200)*time.Minute + time.Duration(i%200)*time.Second/10 // in no slow moment
		draws[i] = drawSkewedPut(128<<10, at, s3LongSpread).Seconds() * 1000
	}
	slices.Sort(draws)
	for percentile, want := range map[int]float64{10: 43.9, 50: 62.5, 99: 200} {
		if got := draws[len(draws)*percentile/100]; math.Abs(got/want-1) > 0.04 {
			t.Errorf("p%d is %.1f ms, want %.1f", percentile, got, want)
		}
	}
}

func TestAGetsBytesTakeTime(t *testing.T) {
	for profile, want := range map[string]time.Duration{"": 0, ProfileS3: 120 * time.Millisecond, ProfileExpress: 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			answer, began := httptest.NewRecorder(), time.Now()
			w := Paced(profile, answer, httptest.NewRequest(http.MethodGet, "/turntable/key", nil))
			for range 320 {
				_, _ = w.Write(make([]byte, 32<<10))
			}
			if took := time.Since(began); answer.Body.Len() != 10<<20 || took > want || took < want-time.Millisecond {
				t.Errorf("with %q, %d bytes took %v", profile, answer.Body.Len(), took)
			}
		})
	}
}

func TestEachTableHasItsOwnRateOfReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		served := func(limits throttle, method, key string) (n int) {
			request := httptest.NewRequest(method, "/turntable/"+key, nil)
			for range 10_000 {
				if limits.allow(request) == nil {
					n++
				}
			}
			return n
		}
		s3 := newThrottle(Throttle{}, ProfileS3)
		got := []int{
			served(s3, http.MethodGet, "tables/1/data/a"), served(s3, http.MethodHead, "tables/1/index/b"),
			served(s3, http.MethodGet, "tables/2/data/a"), served(s3, http.MethodGet, "packs/1/a"), served(s3, http.MethodPut, "tables/1/data/c"),
		}
		time.Sleep(time.Second / 2)
		got = append(got, served(s3, http.MethodGet, "tables/1/data/a"),
			served(newThrottle(Throttle{}, ""), http.MethodGet, "a"), served(newThrottle(Throttle{GetsPerSecond: 7}, ""), http.MethodGet, "a"),
			served(newThrottle(Throttle{GetsPerSecond: math.Inf(1)}, ProfileS3), http.MethodGet, "a"))
		if want := []int{5500, 0, 5500, 5500, 10_000, 2750, 10_000, 7, 10_000}; !slices.Equal(got, want) {
			t.Errorf("it served %v, want %v", got, want)
		}
	})
}
