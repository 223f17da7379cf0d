package objects

import (
	"cmp"
	"math"
	"net/http"
	"time"
)

// These let a proxy imitate a store as the bundled one does. So does Paced.

// Delay draws how long a request takes in a store with this profile. Slow moments count from started.
func Delay(profile string, started time.Time, r *http.Request) time.Duration {
	return (&Server{profile: profile, started: started}).delay(r)
}

// ReadLimit returns how many reads a second each partition of a store with this profile takes. It may be infinite.
func (t Throttle) ReadLimit(profile string) float64 {
	if isStandard(profile) {
		return cmp.Or(t.GetsPerSecond, s3GetsPerSecond)
	}
	return cmp.Or(t.GetsPerSecond, math.Inf(1))
}

// Partition returns the partition that a request reads.
func Partition(r *http.Request) uint32 { return partitionOf(r.URL.Path) }
