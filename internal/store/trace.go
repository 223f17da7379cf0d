package store

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"
)

// SinceStartHeader asks with a GET whether the store has taken the object since it last started. If so, the bundled store sends it back.
const SinceStartHeader = "Turntable-Since-Start"

// Trace tells when a store last took an object of some kind.
type Trace struct {
	// Time is by this machine's clock, to a second or so. It is zero if the store has no such object.
	Time time.Time
	// Unbroken says that the store has been running ever since, so it is neither a copy nor back from a snapshot.
	// Only the bundled store can tell.
	Unbroken bool
}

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

// dateOfCopy returns the date in a Dated body, and whether a store that took it at some time must have got it as a copy.
func dateOfCopy(body []byte, taken time.Time) (date time.Time, copied bool) {
	text, rest, _ := strings.Cut(string(body), " ")
	longer, _ := time.ParseDuration(rest) // 0 if the store was quick
	date, err := time.Parse(time.RFC3339, text)
	return date, err == nil && taken.Sub(date) > copiedAfter+longer
}

// LastTrace looks for the youngest object under a prefix, except for some keys.
// If the last in order of keys is Dated, and has been copied since, its date counts instead.
func (s *S3) LastTrace(ctx context.Context, prefix string, except ...string) (trace Trace, _ error) {
	var youngest, last Object
	var lastTaken time.Time
	for o, err := range s.List(ctx, prefix, "") {
		if err != nil {
			return Trace{}, err
		}
		if slices.Contains(except, o.Key) {
			continue
		}
		last, lastTaken = o, s.Now().Add(-o.Age)
		if youngest.Key == "" || o.Age <= youngest.Age {
			youngest, trace.Time = o, time.Now().Add(-o.Age)
		}
	}
	if youngest.Key == "" {
		return Trace{}, nil
	}
	body, err := s.Get(ctx, last.Key, 0, -1)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return Trace{}, err
	}
	if date, copied := dateOfCopy(body, lastTaken); copied {
		return Trace{Time: time.Now().Add(date.Sub(s.Now()))}, nil
	}
	question := http.Header{SinceStartHeader: {"true"}}
	_, err = s.do(ctx, request{method: http.MethodGet, key: s.prefix + youngest.Key, header: question, check: func(header http.Header, _ []byte) error {
		trace.Unbroken = header.Get(SinceStartHeader) != ""
		return nil
	}})
	if errors.Is(err, ErrDamaged) {
		return trace, nil
	}
	return trace, err
}
