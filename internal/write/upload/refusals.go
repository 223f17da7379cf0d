package upload

import "time"

// Amazon S3 tells a few PUTs to slow down even when it has room, and copies are the best cure for those. A store
// that is short of room refuses many, and copies would take that room. So copies are cut by the share of PUTs that are refused.

const (
	// The share is of about the last refusalsAmong requests, as far as those are of the last refusalsFor.
	refusalsAmong, refusalsFor = 100, 10 * time.Second
	// From a share of manyRefusals on the store counts as full, for fullFor. It lets PUTs through in bunches, so a break says nothing.
	manyRefusals, fullFor = 0.25, 3 * time.Second
)

type refusals struct {
	asked, refused float64 // lately
	requests       uint64  // in all, as of ticked
	ticked         time.Duration
	fullUntil      time.Duration
}

func (r *refusals) onTick(now time.Duration, requests uint64) {
	fading := max(1-(now-r.ticked).Seconds()/refusalsFor.Seconds(), 0)
	asked := r.asked*fading + float64(requests-min(r.requests, requests))
	kept := refusalsAmong / max(asked, refusalsAmong)
	r.asked, r.refused, r.requests, r.ticked = asked*kept, r.refused*fading*kept, requests, now
}

func (r *refusals) onSlowDown(now time.Duration) {
	if r.refused++; r.share() >= manyRefusals {
		r.fullUntil = now + fullFor
	}
}

func (r *refusals) share() float64 {
	if r.refused >= r.asked {
		return 1
	}
	return r.refused / r.asked
}

// room returns the part of its usual copies that an uploader may make, from 0 to 1.
func (m *Machine) room() float64 {
	switch {
	case !m.health.Throttled:
		return 1
	case m.now < m.refusals.fullUntil:
		return 0
	}
	return max(1-m.refusals.share()/manyRefusals, 0)
}

// IsHeldBack reports whether the store refuses so many PUTs that it limits the writes.
func (m *Machine) IsHeldBack() bool { return m.room() == 0 }
