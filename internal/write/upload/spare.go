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
	// So many slow packs in a row are no chance.
	// But a queue grows little by little. Packs that are much slower at once have met a slow moment of the store, after which the share is as before.
	queueAfter, slowMomentLasts = 10, 80
)

// spare is the bytes that an uploader's copies may take.
type spare struct {
	bytes     float64 // now, up to copyRate
	refilled  time.Duration
	share     float64       // that a new byte earns
	quickest  time.Duration // that the store's median has lately been
	slow      int           // how many packs in a row have taken clearly longer
	tolerated int           // how many of those show a queue
	withheld  float64       // from mostShare
}

func (s *spare) earn(newBytes int) {
	share := leastShare
	if s.slow < queueAfter {
		share = max(share, s.share)
	}
	s.bytes += float64(newBytes) * share
}

func (s *spare) refill(now time.Duration, sharers int) {
	s.bytes, s.refilled = min(s.bytes+(now-s.refilled).Seconds()*copyRate/float64(sharers), copyRate), now
}

// stored takes a pack's time. Packs queue once copies fill the link, the store or the node's CPU. The share
// then starts again from the least, and is slow to pass half of what it was.
func (s *spare) stored(took time.Duration) {
	if s.slow++; s.quickest == 0 || took < s.quickest*5/4 {
		s.slow, s.tolerated = 0, queueAfter
	} else if s.slow <= queueAfter && took > s.quickest*5/2 {
		s.tolerated = slowMomentLasts
	}
	if s.slow == s.tolerated && s.share > leastShare {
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
