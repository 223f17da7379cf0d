package follow

import (
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

// writeLarge lands versions of which two are worth a mark. Each has several batches.
func (w *world) writeLarge(versions int) {
	for range versions {
		w.write(0, 1500, markBytes/2/1500)
		settle()
	}
}

func (c *client) marks() int { return strings.Count(c.got(), table.MarkName) }

func TestOnlyAFollowerThatResumesAndAsksGetsMarksInItsFirstAnswer(t *testing.T) {
	inWorld(t, func(w *world) {
		w.writeLarge(9)
		q := scan.Query{After: 1, Limit: -1}
		for _, r := range []Request{{Query: q, Resumes: true}, {Query: q, EarlyMarks: true}, {Query: q, Resumes: true, EarlyMarks: true}} {
			c, want := w.request(0, r, 0), 1
			if r.Resumes && r.EarlyMarks {
				c.version, want = 0, 4
			}
			if w.expectAll(c); c.marks() != want {
				t.Errorf("%+v got %d marks, want %d", r, c.marks(), want)
			}
		}
	})
}

func TestAFollowerThatHasFallenBehindGetsMarksWhileItCatchesUp(t *testing.T) {
	inWorld(t, func(w *world) {
		// They stall in the first and the last of four versions that the feed has read together.
		slow := []*client{w.follow(0, all, 100), w.follow(0, all, 2*markBytes)}
		for range 4 {
			w.write(0, 1500, markBytes/2/1500)
		}
		settle()
		w.writeLarge(8)
		time.Sleep(2 * keepFor)
		w.writeLarge(1)
		for _, c := range slow {
			close(c.resumed)
			settle()
			if w.expectAll(c); c.marks() < 7 {
				t.Errorf("it got %d marks", c.marks())
			}
		}
	})
}
