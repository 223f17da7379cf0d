package store

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"
)

// copiedAfter is how long after its own date a store must have taken an object, for that to count as a copy.
// A slow store gets more time: see Dated.
const copiedAfter = 3 * time.Second

// Now returns the time by a store's clock, or by this machine's if the store has none.
func Now(s Store) time.Time {
	if clock, has := s.(interface{ Now() time.Time }); has {
		return clock.Now()
	}
	return time.Now()
}

// Dated returns a body that says when it was put into s. Whoever copies a bucket object by object renews the ages, but not the bodies.
// If s is slow, the body also says how much longer than usual the upload may take.
func Dated(s Store) []byte {
	body := Now(s).UTC().Format("2006-01-02T15:04:05.000Z")
	if longer := time.Duration((s.Slowness() - 1) * float64(attemptTimeout)); longer > 0 {
		body += " " + longer.Round(time.Millisecond).String()
	}
	return []byte(body)
}

// whenStored returns when a Dated body was first stored, given when this store took it. It is zero for any other body.
func whenStored(body []byte, taken time.Time) time.Time {
	text, rest, _ := strings.Cut(string(body), " ")
	longer, _ := time.ParseDuration(rest) // 0 if the store was quick
	switch date, err := time.Parse(time.RFC3339, text); {
	case err != nil:
		return time.Time{}
	case taken.Sub(date) > copiedAfter+longer:
		return date
	}
	return taken
}

// LastTrace tells when the newest Dated object under a prefix was first stored, except for some keys. That is by this machine's clock,
// to a second or so. Of those that are not empty, it asks the youngest, and the last in order of keys.
// It is zero if neither has a date, since a copy renews the ages.
func (s *S3) LastTrace(ctx context.Context, prefix string, except ...string) (newest time.Time, _ error) {
	var youngest, last Object
	taken := map[string]time.Time{}
	for o, err := range s.List(ctx, prefix, "") {
		if err != nil {
			return time.Time{}, err
		}
		if o.Size == 0 || slices.Contains(except, o.Key) {
			continue
		}
		if taken[o.Key] = s.Now().Add(-o.Age); o.Key > last.Key { // A directory bucket lists in no order.
			last = o
		}
		if youngest.Key == "" || o.Age <= youngest.Age {
			youngest = o
		}
	}
	if last.Key == "" {
		return time.Time{}, nil
	}
	for _, key := range slices.Compact([]string{last.Key, youngest.Key}) {
		body, err := s.Get(ctx, key, 0, -1)
		if err != nil && !errors.Is(err, ErrDamaged) {
			return time.Time{}, err
		}
		if stored := whenStored(body, taken[key]); stored.After(newest) {
			newest = stored
		}
	}
	if newest.IsZero() {
		return newest, nil
	}
	return time.Now().Add(newest.Sub(s.Now())), nil
}
