package store

import (
	"context"
	"errors"
	"net/http"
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

// LastTrace looks for the youngest object under a prefix.
func (s *S3) LastTrace(ctx context.Context, prefix string) (trace Trace, _ error) {
	var youngest Object
	for o, err := range s.List(ctx, prefix, "") {
		if err != nil {
			return Trace{}, err
		}
		if youngest.Key == "" || o.Age <= youngest.Age {
			youngest, trace.Time = o, time.Now().Add(-o.Age)
		}
	}
	if youngest.Key == "" {
		return Trace{}, nil
	}
	question := http.Header{SinceStartHeader: {"true"}}
	_, err := s.do(ctx, request{method: http.MethodGet, key: s.prefix + youngest.Key, header: question, check: func(header http.Header, _ []byte) error {
		trace.Unbroken = header.Get(SinceStartHeader) != ""
		return nil
	}})
	if errors.Is(err, ErrDamaged) {
		return trace, nil
	}
	return trace, err
}
