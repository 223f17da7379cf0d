package follow

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// pollEvery is most of the delay of a new row. Most of the cost of following is paid once
	// for each poll, so it is as long as the target of 250 ms allows.
	pollEvery = 100 * time.Millisecond

	// lookAgainAfter is less than it takes to drop and erase a table. An erased table has no records,
	// and so never any news. A node that has been paused for longer therefore looks for its tables by name.
	lookAgainAfter = 3 * time.Second

	// The work that a poll finds is started in so many steps, a millisecond apart. Started all
	// at once, it would fill the scheduler's queues, and writes would wait behind it.
	spreadSteps = 70
	// A step has at least so many tables to read.
	tablesInStep = 1
)

// job is a table's feeds as a poll found them. A feed that starts later is left to the next poll.
type job struct {
	table     *followedTable
	feeds     []*feed
	after     uint64 // the version of the one that is furthest behind
	news      table.News
	followers int
	// stamped is shared by the jobs of one poll.
	stamped func() error
}

// poll runs for as long as there are followers.
func (h *Hub) poll() {
	// Nodes whose followers came together must not all ask the catalog at the same moment.
	time.Sleep(rand.N(pollEvery))
	ticker := time.NewTicker(pollEvery)
	defer ticker.Stop()
	for ; ; <-ticker.C {
		jobs, more := h.listJobs()
		if !more {
			return
		}
		asked := make([]table.TailAfter, len(jobs))
		for i, j := range jobs {
			asked[i] = table.TailAfter{Table: j.feeds[0].query.Table, Version: j.after}
		}
		began := time.Now()
		// The catalog's client bounds the call, and retries it through an election.
		news, err := h.config.Catalog.News(context.Background(), asked)
		var moved []*job
		stamped := sync.OnceValue(h.awaitStamp)
		h.mu.Lock()
		for i, j := range jobs {
			if err != nil {
				// This node may be cut off. Breaking the streams sends their clients to another.
				h.failLocked(j.feeds, err)
				continue
			}
			j.news, j.stamped = news[i], stamped
			j.news.Incomplete = j.news.Incomplete || time.Since(j.table.polled) > lookAgainAfter
			if j.table.polled = began; j.news.Incomplete || len(j.news.Records) > 0 {
				j.table.busy, moved = true, append(moved, j)
			}
		}
		h.mu.Unlock()
		// The tables whose followers take longest to wake go first.
		slices.SortFunc(moved, func(a, b *job) int { return b.followers - a.followers })
		spread(moved, tablesInStep, func(j *job) { go h.advanceTable(j) })
	}
}

func (h *Hub) awaitStamp() error {
	if h.config.AwaitStamp == nil || h.config.AwaitStamp(context.Background()) == nil {
		return nil
	}
	return fmt.Errorf("%w: the table's last change cannot be noted in the store", table.ErrUnavailable)
}

// anchored reports whether the last of some versions, and so all of them, would outlive the catalog already.
func (h *Hub) anchored(records []table.Record) bool {
	anchor := records[len(records)-1].Anchor
	return anchor != 0 && h.config.Stamped != nil && anchor <= h.config.Stamped()
}

func (h *Hub) listJobs() (jobs []*job, more bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for len(h.kept) > 0 && (len(h.tables) == 0 || time.Since(h.kept[0].made) > keepFor) {
		h.dropOldestLocked()
	}
	for _, t := range h.tables {
		if t.busy {
			continue
		}
		j := &job{table: t, after: math.MaxUint64}
		for _, f := range t.feeds {
			j.feeds, j.after = append(j.feeds, f), min(j.after, f.version)
			j.followers += f.followers
		}
		slices.SortFunc(j.feeds, func(a, b *feed) int { return b.followers - a.followers })
		jobs = append(jobs, j)
	}
	h.polling = len(h.tables) > 0
	return jobs, h.polling
}

func (h *Hub) failLocked(feeds []*feed, err error) {
	for _, f := range feeds {
		h.endLocked(f, err)
	}
}

// advanceTable brings a table's feeds up to date.
func (h *Hub) advanceTable(j *job) {
	ctx := context.Background()
	var in scan.Location
	var err error
	if !j.news.Incomplete && !h.anchored(j.news.Records) {
		err = j.stamped()
	}
	_ = h.advancing.Acquire(ctx, 1) // fails only if ctx ends
	defer h.advancing.Release(1)
	if err == nil {
		in, err = contain.Value(func() (scan.Location, error) { return j.locate(ctx) })
	}
	if err == nil {
		h.advanceFeeds(j.feeds, in)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if j.table.busy = false; err != nil {
		h.failLocked(j.feeds, err)
	}
}

// locate needs a call of its own only if a checkpoint has already archived some of the new
// versions, or there are very many.
func (j *job) locate(ctx context.Context) (scan.Location, error) {
	if j.news.Incomplete {
		return j.feeds[0].query.Locate(catalog.Showing(ctx), j.after)
	}
	return j.feeds[0].query.InRecords(j.news.Records), nil
}

// spread calls start for each item, for at least so many in each step.
func spread[T any](items []T, least int, start func(T)) {
	began, step := time.Now(), max(least, (len(items)+spreadSteps-1)/spreadSteps)
	for i, item := range items {
		if i > 0 && i%step == 0 {
			time.Sleep(time.Until(began.Add(time.Duration(i/step) * time.Millisecond)))
		}
		start(item)
	}
}
