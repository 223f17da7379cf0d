package socket

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"testing"
)

type recorder struct {
	bytes.Buffer
	writes  int
	failure error
}

func (r *recorder) Write(p []byte) (int, error) {
	if r.writes++; r.failure != nil {
		return 0, r.failure
	}
	return r.Buffer.Write(p)
}

func TestGatheredWritesLeaveWholeAndInOrderInFewCalls(t *testing.T) {
	for _, sizes := range [][]int{{}, {1}, {16406, 16406, 7}, {maxGathered, 1}, {5, 3 * maxGathered, 0, 5}} {
		var g Gatherer
		var to recorder
		var want []byte
		total := 0
		for _, size := range sizes {
			total += size
		}
		g.Begin(total)
		for _, size := range sizes {
			p := make([]byte, size)
			rand.Read(p)
			if n, err := g.Write(&to, p); n != size || err != nil {
				t.Fatalf("%v: it took %d of %d bytes: %v", sizes, n, size, err)
			}
			want = append(want, p...)
		}
		if err := g.End(&to); err != nil || !bytes.Equal(to.Bytes(), want) || to.writes != (total+maxGathered-1)/maxGathered {
			t.Errorf("%v: %d bytes left in %d calls: %v", sizes, to.Len(), to.writes, err)
		}
		if g.Write(&to, []byte("x")); to.Len() != total+1 {
			t.Errorf("%v: a later write was held back", sizes)
		}
	}
}

func TestNothingFollowsGatheredBytesThatWereLost(t *testing.T) {
	var g Gatherer
	to := recorder{failure: io.ErrClosedPipe}
	g.Begin(4)
	g.Write(&to, []byte("lost"))
	if err := g.End(&to); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("it ended with %v", err)
	}
	to.failure = nil
	if _, err := g.Write(&to, []byte("next")); err == nil || to.Len() > 0 {
		t.Errorf("%q followed: %v", to.String(), err)
	}
}
