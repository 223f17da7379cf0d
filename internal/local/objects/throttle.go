package objects

import (
	"math"
	"net/http"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/turntable-db/turntable/internal/table"
)

// Throttle imitates a store that answers 503 SlowDown beyond some rate.
type Throttle struct {
	// These are for all PUTs together. Zero is no limit.
	PutsPerSecond, MiBPerSecond float64
	// GetsPerSecond is for the GETs and HEADs of each partition. Zero is s3GetsPerSecond with
	// a profile of S3 Standard, and otherwise no limit. Nor is infinity one.
	GetsPerSecond float64
}

// s3GetsPerSecond is what Amazon documents for one partition of a bucket.
const s3GetsPerSecond = 5500

// partitions is how many there are at most. Beyond that some share their rate.
const partitions = 1024

// partitionOf takes the bucket to have been split as well as it can be: each table has a partition, and so has each other folder at
// the top. Within those, keys rise with time and the newest are read most, so no further split would last.
func partitionOf(path string) uint32 {
	_, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	folder, rest, _ := strings.Cut(key, "/")
	if folder+"/" == table.TablesPrefix {
		folder, _, _ = strings.Cut(rest, "/")
	}
	return table.Checksum([]byte(folder)) % partitions
}

var errSlowDown = &refusal{http.StatusServiceUnavailable, "SlowDown", "Please reduce your request rate."}

// throttle lets a second's worth through at once.
type throttle struct {
	puts, bytes *rate.Limiter
	gets        []*rate.Limiter // by partition, or nil
}

func newThrottle(c Throttle, profile string) throttle {
	limiter := func(perSecond float64) *rate.Limiter {
		if perSecond <= 0 {
			return rate.NewLimiter(rate.Inf, 0)
		}
		return rate.NewLimiter(rate.Limit(perSecond), max(int(perSecond), 1))
	}
	t := throttle{puts: limiter(c.PutsPerSecond), bytes: limiter(c.MiBPerSecond * (1 << 20))}
	c.GetsPerSecond = c.ReadLimit(profile)
	for len(t.gets) < partitions && c.GetsPerSecond > 0 && !math.IsInf(c.GetsPerSecond, 1) {
		t.gets = append(t.gets, limiter(c.GetsPerSecond))
	}
	return t
}

// allow takes a PUT of any size while there is any credit, and lets it run up a debt.
// Otherwise a stream of small ones would keep a large one out for ever.
func (t throttle) allow(r *http.Request) error {
	if reads := r.Method == http.MethodGet || r.Method == http.MethodHead; reads && t.gets != nil && !t.gets[partitionOf(r.URL.Path)].Allow() {
		return errSlowDown
	}
	if r.Method != http.MethodPut {
		return nil
	}
	now, limited := time.Now(), t.bytes.Limit() != rate.Inf
	if limited && t.bytes.TokensAt(now) <= 0 || !t.puts.AllowN(now, 1) {
		return errSlowDown
	}
	for left := int(min(r.ContentLength, 5<<30)); limited && left > 0; left -= t.bytes.Burst() {
		t.bytes.ReserveN(now, min(left, t.bytes.Burst()))
	}
	return nil
}
