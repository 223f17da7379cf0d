package objects

import (
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"
)

// Every published figure "with S3 latency" rests on these distributions.
func TestTheS3Profile(t *testing.T) {
	for _, c := range []struct {
		method   string
		size     int
		uptime   time.Duration
		p50, p99 float64 // in milliseconds
	}{
		{http.MethodPut, 0, time.Second, 60, 118},
		{http.MethodPut, 2 << 20, time.Second, 100, 158},
		{http.MethodGet, 0, time.Second, 27, 114},
		{http.MethodPost, 2 << 20, time.Second, 27, 114},
		{http.MethodGet, 0, 30*time.Second + 299*time.Millisecond, 108, 457},
		{http.MethodPut, 2 << 20, 90 * time.Second, 400, 631},
		{http.MethodPut, 0, 90*time.Second + 300*time.Millisecond, 60, 118},
	} {
		draws := make([]float64, 200_000)
		for i := range draws {
			draws[i] = drawS3Latency(c.method, int64(c.size), c.uptime).Seconds() * 1000
		}
		slices.Sort(draws)
		if p50, p99 := draws[len(draws)/2], draws[len(draws)*99/100]; math.Abs(p50/c.p50-1) > 0.02 || math.Abs(p99/c.p99-1) > 0.04 {
			t.Errorf("%+v: p50 is %.1f and p99 %.1f", c, p50, p99)
		}
	}
}

func TestAStoreWithTheS3ProfileDelaysItsRequests(t *testing.T) {
	s, err := Open(Config{Dir: t.TempDir(), Keys: Keys{"access", "secret"}, Profile: ProfileS3})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	began := time.Now()
	s.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/turntable/key", strings.NewReader(strings.Repeat("x", 5<<20))))
	if took := time.Since(began); took < 5*s3PerMiB {
		t.Errorf("a PUT of 5 MiB took only %v", took)
	}
	if CheckLatency(0, "gcs") == nil || CheckLatency(time.Millisecond, ProfileS3) == nil {
		t.Error("an unknown profile, or a profile with a latency, was accepted")
	}
}

func TestTheExpressProfile(t *testing.T) {
	for method, want := range map[string][2]float64{http.MethodPut: {17, 24.1}, http.MethodGet: {4, 10.1}} {
		draws := make([]float64, 200_000)
		for i := range draws {
			draws[i] = drawExpressLatency(method, 1<<20, 0).Seconds() * 1000
		}
		slices.Sort(draws)
		if p50, p99 := draws[len(draws)/2], draws[len(draws)*99/100]; math.Abs(p50/want[0]-1) > 0.02 || math.Abs(p99/want[1]-1) > 0.04 {
			t.Errorf("%s: p50 is %.1f and p99 %.1f", method, p50, p99)
		}
	}
}
