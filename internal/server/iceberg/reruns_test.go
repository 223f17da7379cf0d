package iceberg

import (
	"cmp"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
)

// sendRows returns the status of a try that adds one batch, if the holder lands whatever it is sent.
func (e *engine) sendRows(y *try, batch string) int {
	y.digesting(nil, func(yield func(rows.File, error) bool) {
		yield(rows.File{Rows: 1, Bytes: []byte(batch)}, nil)
	})(func(rows.File, error) bool { return true })
	return status(y, y.send(y.request.Context(), e.snap.Epoch))
}

func TestOnlyACommitThatWasRunAgainGivesWay(t *testing.T) {
	for name, c := range map[string]struct {
		apart, wait time.Duration // from the first commit's staging to the second's, and from that to both requests
		second      string
		inOrder     bool
		want        int // for the first
	}{
		"run again":                  {apart: time.Minute, want: http.StatusConflict},
		"run again, and slowly":      {apart: time.Minute, wait: time.Minute, want: http.StatusConflict},
		"overtaken by other rows":    {apart: time.Minute, second: "other rows", want: http.StatusOK},
		"the same rows at one time":  {apart: time.Second, wait: time.Minute, want: http.StatusOK},
		"the same rows, but in turn": {apart: time.Minute, wait: time.Minute, inOrder: true, want: http.StatusOK},
	} {
		synctest.Test(t, func(t *testing.T) {
			e := newEngine(t)
			first := e.staged()
			time.Sleep(c.apart)
			e.write()
			second := e.staged()
			time.Sleep(c.wait)
			var got int
			if c.inOrder {
				got = e.sendRows(first(), "rows")
			}
			if got := e.sendRows(second(), cmp.Or(c.second, "rows")); got != http.StatusOK {
				t.Errorf("%s: the second commit got %d", name, got)
			}
			if !c.inOrder {
				got = e.sendRows(first(), "rows")
			}
			if got != c.want {
				t.Errorf("%s: the first commit got %d, want %d", name, got, c.want)
			}
		})
	}
}
