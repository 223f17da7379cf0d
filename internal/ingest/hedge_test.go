package ingest

import (
	"testing"
	"time"
)

// An empty pack would crash the node that sent it.
func TestAPackThatIsDueIsNeverEmpty(t *testing.T) {
	for _, hedge := range []bool{false, true} {
		s := schedule{hedge: hedge, median: 25 * time.Millisecond, saved: maxSaved}
		s.add(&file{bytes: []byte("rows")})
		for at, due := s.next(); due; at, due = s.next() {
			if len(s.take(at)) == 0 {
				t.Fatalf("hedge %v: an empty pack is due at %v", hedge, at)
			}
		}
	}
}
