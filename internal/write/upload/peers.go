package upload

import "time"

// An uploader that has died or hangs cannot say that it is unfit. So one is avoided if it refuses a
// write, or if another overtakes it while it makes nothing durable. Now and then it is sent a single
// write as a trial, and it is used again once it answers in time. The write on which it was overtaken
// is its first trial, so an uploader that was only waiting for the budget loses no users.

// peers is what an origin knows about uploaders, by address.
type peers map[string]peer

type peer struct {
	won time.Duration // when it was last the first to make a write durable
	// slowest is the longest that it had lately taken for that, as of then. It fades by half a second each second.
	slowest time.Duration
	// It is avoided if avoidFor is not 0. Its last trial was sent at tried, and the next is due avoidFor later.
	avoidFor, tried time.Duration
}

func (p peer) usable(now time.Duration) bool { return now >= p.tried+p.avoidFor }

func (ps peers) avoid(address string, tried time.Duration) {
	if p := ps[address]; p.avoidFor == 0 {
		ps[address] = peer{won: p.won, avoidFor: recent, tried: tried}
	}
}

// asked notes that an uploader has been sent a write, which is its trial if one is due.
func (ps peers) asked(address string, now time.Duration) {
	if p := ps[address]; p.avoidFor != 0 && p.usable(now) {
		ps[address] = peer{won: p.won, avoidFor: min(2*p.avoidFor, 2*lostAfter), tried: now}
	}
}
