package upload

import (
	"cmp"
	"time"
)

const (
	// Copies may take this many bytes a second, shared among the uploaders.
	copyRate = 10 << 20
	// Each new byte also earns between these many bytes for copies.
	leastShare, mostShare = 1.0 / 3, 2
	// So many slow packs in a row are no chance.
	queueAfter = 10
)

// spare is the bytes that an uploader's copies may take.
type spare struct {
	bytes    float64 // now, up to copyRate
	refilled time.Duration
	share    float64       // that a new byte earns
	quickest time.Duration // that the store's median has lately been
	slow     int           // how many packs in a row have taken clearly longer
	withheld float64       // from mostShare
}

func (s *spare) earn(newBytes int) { s.bytes += float64(newBytes) * max(s.share, leastShare) }

func (s *spare) refill(now time.Duration, sharers int) {
	s.bytes, s.refilled = min(s.bytes+(now-s.refilled).Seconds()*copyRate/float64(sharers), copyRate), now
}

// stored takes a pack's time. Packs queue once copies fill the link, the store or the node's CPU. The share
// then starts again from the least, and is slow to pass half of what it was.
func (s *spare) stored(took time.Duration) {
	if s.slow++; s.quickest == 0 || took < s.quickest*5/4 {
		s.slow = 0
	}
	if s.slow == queueAfter && s.share > leastShare {
		s.withheld, s.share = mostShare-s.share/2, 0
	}
}

// review raises the share a little, unless packs are queueing.
func (s *spare) review(latency median) {
	if latency.seen < steadyAfter {
		return
	}
	s.quickest = min(cmp.Or(s.quickest, latency.value)+s.quickest/1024, latency.value)
	if s.slow < queueAfter {
		s.withheld = max(s.withheld-leastShare/32, 0)
		s.share = min(s.share+leastShare/3, mostShare-s.withheld)
	}
}
