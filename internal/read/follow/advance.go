package follow

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// pieceRows take a few milliseconds to encode. New versions are cut into pieces of about so many, and less work is not worth a second core.
const pieceRows = 2048

// piece is the making of one update.
type piece struct {
	*update
	before *piece // of the same feed; nil for its first
	done   chan struct{}
}

// advanceFeeds adds the versions that some feeds of one table lack to them. The table always has one core for that, and
// borrows others from those that all tables share. So a table with many queries does not take a node's CPU from the others.
func (h *Hub) advanceFeeds(feeds []*feed, in scan.Location) {
	pieces, rows := cut(feeds, in)
	var next atomic.Int64
	work := func() {
		for i := next.Add(1) - 1; i < int64(len(pieces)); i = next.Add(1) - 1 {
			h.make(pieces[i], in)
		}
	}
	var helpers sync.WaitGroup
	for n := min(int64(len(pieces))-1, rows/pieceRows); n > 0 && h.spareCores.TryAcquire(1); n-- {
		helpers.Go(func() {
			defer h.spareCores.Release(1)
			work()
		})
	}
	work()
	helpers.Wait()
}

// cut returns the pieces in the order of their versions, so that all feeds want the same writes at about the same time.
// It also returns about how many rows they have together.
func cut(feeds []*feed, in scan.Location) (pieces []*piece, rows int64) {
	last := make([]*piece, len(feeds))
	for through, count := range ends(in.Tail, in.Head.Version) {
		for i, f := range feeds {
			// Only the table's one job changes f.version, so it needs no lock to read it.
			after := f.version
			if last[i] != nil {
				after = last[i].through
			}
			if after < through {
				last[i] = &piece{&update{feed: f, after: after, through: through, senders: new(atomic.Int32)}, last[i], make(chan struct{})}
				pieces, rows = append(pieces, last[i]), rows+count
			}
		}
	}
	return pieces, rows
}

// ends yields the last version of each piece, and the rows that it has among some records.
func ends(records []table.Record, head uint64) func(func(uint64, int64) bool) {
	return func(yield func(uint64, int64) bool) {
		var rows int64
		for i := 0; i < len(records) && records[i].Version < head; i++ {
			if rows += addedBy(&records[i]); rows >= pieceRows {
				if !yield(records[i].Version, rows) {
					return
				}
				rows = 0
			}
		}
		if len(records) > 0 {
			rows += addedBy(&records[len(records)-1])
		}
		yield(head, rows)
	}
}

func addedBy(r *table.Record) int64 { return int64(r.Head().NextRow - r.FirstRow) }

// make encodes a piece, adds it to its feed after the one before, and wakes the feed's followers.
func (h *Hub) make(p *piece, in scan.Location) {
	defer close(p.done)
	f := p.feed
	err := contain.Run(func() error {
		if f.ctx.Err() != nil {
			return f.ctx.Err()
		}
		if p.before == nil {
			if err := f.query.CheckNoGap(f.ctx, in, p.after); err != nil {
				return err
			}
		}
		return h.fill(p.update, f.query.Read(in, p.after, p.through, true))
	})
	if p.before != nil {
		<-p.before.done
	}
	wakeAll(h.publish(f, p.update, err))
	p.update = nil // The feed may drop it long before the last piece is made.
}

// publish returns the followers that have waited for an update. err is what came of making it.
func (h *Hub) publish(f *feed, u *update, err error) []*follower {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err == nil && f.ctx.Err() == nil {
		u.made = time.Now()
		f.updates, h.kept = append(f.updates, u), append(h.kept, u)
		h.encoded.Add(float64(u.size))
	} else {
		h.bytes -= u.charged
	}
	// An update that is too large leaves a gap, which each follower fills by itself.
	if err == nil || errors.Is(err, errTooLarge) {
		f.version = u.through
	} else {
		h.endLocked(f, err)
	}
	waiting := make([]*follower, 0, len(f.waiting))
	for one := range f.waiting {
		waiting = append(waiting, one)
	}
	clear(f.waiting)
	return waiting
}

// Followers are woken in at most wakeSteps steps, a millisecond apart, of at least leastWoken each.
// Woken all at once, thousands would fill the scheduler's queues, and writes would wait behind them.
const wakeSteps, leastWoken = 70, 32

func wakeAll(followers []*follower) {
	began, step := time.Now(), max(leastWoken, (len(followers)+wakeSteps-1)/wakeSteps)
	wake := func() {
		for i, one := range followers {
			if i > 0 && i%step == 0 {
				time.Sleep(time.Until(began.Add(time.Duration(i/step) * time.Millisecond)))
			}
			one.wake()
		}
	}
	if len(followers) <= step {
		wake()
	} else {
		go wake()
	}
}
