package auth

import (
	"slices"
	"time"
)

// An expired token stays in the catalog until most of its batch has ended. The store must refuse its keys all the same.

// keysOutlived is longer than any keys for the store last. It keeps a restarted node from telling of every old expiry again.
const keysOutlived = time.Hour

func (k *Keyring) sweepDue(now time.Time) bool {
	all, _ := k.allBatches()
	return len(k.expiredNames(now)) > 0 || slices.ContainsFunc(all, func(b *batch) bool {
		return b.ended(now) || b.worthShrinking(now) || len(b.newlyExpired(now)) > 0
	})
}

// tellOfExpiries is for Sweep's goroutine alone.
func (k *Keyring) tellOfExpiries(now time.Time) {
	all, _ := k.allBatches()
	for _, b := range all {
		for _, i := range b.newlyExpired(now) {
			k.noteRevoked(b.hash(i), b.grant(i))
		}
		b.swept = now
	}
}

func (b *batch) newlyExpired(now time.Time) (indexes []int) {
	for i, expires := range b.stored.Expires {
		if g := (grant{expires: expires}); g.expired(now) && !g.expired(b.swept) && !g.expired(now.Add(-keysOutlived)) && b.live(i) {
			indexes = append(indexes, i)
		}
	}
	return indexes
}
