package upload

import (
	"cmp"
	"time"
)

const (
	// Copies may take this many bytes a second, shared among the uploaders.
	copyRate = 10 << 20
	// Each new byte also earns between these many bytes for copies.
	leastShare, mostShare = 1.0 / 3, 3
)

// spare is the bytes that an uploader's copies may take.
type spare struct {
	bytes    float64 // now, up to copyRate
	refilled time.Duration
	share    float64       // that a new byte earns
	quickest time.Duration // that the store's median has lately been
}

func (s *spare) earn(newBytes int) { s.bytes += float64(newBytes) * max(s.share, leastShare) }

func (s *spare) refill(now time.Duration, sharers int) {
	s.bytes, s.refilled = min(s.bytes+(now-s.refilled).Seconds()*copyRate/float64(sharers), copyRate), now
}

// review raises the share until copies make packs slower, which they do by filling the link, the store or the node's CPU.
func (s *spare) review(latency median) {
	if latency.seen < steadyAfter {
		return
	}
	s.quickest = min(cmp.Or(s.quickest, Never/2)+s.quickest/1024, latency.value)
	if latency.value > s.quickest*3/2 {
		s.share /= 2
	} else {
		s.share = min(s.share+leastShare, mostShare)
	}
}
