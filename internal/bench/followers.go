package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/bench/history"
)

// Followers describes the clients that follow tables during a run.
type Followers struct {
	// Count is for each shard, but on the peak day for all of them.
	Count int
	// Tables is how many tables they are spread over evenly, the hottest first. Zero means all.
	Tables int
	// OnEachNode adds a follower of the hottest table for each node, which comes back to that node after a fault.
	OnEachNode bool
	// Columns is their columns parameter, if any.
	Columns string
}

const (
	classFollow = "follow" // from a write's acknowledgment until a follower has its version

	// One in movingEvery followers hangs up about every moveGap, and resumes on another node.
	movingEvery = 100
	moveGap     = 2 * time.Second
	// connecting is how many followers send their first request at once.
	connecting = 16
	// timeToConnect, for each follower, is left before the load begins.
	timeToConnect = time.Millisecond

	markPrefix = `{"_turntable_mark":`
)

// mark is a mark as a follower received it. Thousands of followers get gigabytes a second, so
// they do not parse rows. The sum of their text is held against an ordinary read afterwards.
type mark struct {
	version uint64
	at      time.Duration
	// These are of all rows since the run began. The sum is of those rows, placed.
	rows int64
	sum  uint64
}

// follower is one client that follows one table through the whole run.
type follower struct {
	table  int
	moving bool
	home   int           // the node that it keeps to, or anywhere
	marks  []mark        // the first is where it started, and was not received
	has    atomic.Uint64 // the last mark's version
	resume http.Header   // nil until its first answer
}

const anywhere = -1

// following is a run's followers.
type following struct {
	all    []*follower
	stop   context.CancelFunc
	ended  sync.WaitGroup
	broken atomic.Int64 // streams that were refused or broken off
}

// followedTables returns how many tables have a follower in some shard. They are the hottest.
func (r *run) followedTables() int {
	return min(len(r.record.Tables), cmp.Or(max(r.Followers.Tables, 0), r.Followers.Count), r.Followers.Count)
}

// startFollowers returns once each follower has had a first answer or failed to get one.
func (r *run) startFollowers(ctx context.Context) {
	ctx, r.following.stop = context.WithCancel(ctx)
	tables := r.followedTables()
	unanswered := make(chan struct{}, connecting)
	start := func(f *follower, node int) {
		f.marks = []mark{{version: r.bases[f.table]}}
		r.following.all = append(r.following.all, f)
		unanswered <- struct{}{}
		r.following.ended.Go(func() { r.follow(ctx, f, node, sync.OnceFunc(func() { <-unanswered })) })
	}
	for i := range r.Followers.Count {
		if !r.Shape.PeakDay || i%r.Shape.Shards == r.Shape.Shard-1 {
			// A table's followers are on as many nodes as possible, which shares least.
			start(&follower{table: i % tables, moving: i%movingEvery == 0, home: anywhere}, (i%tables+i/tables)%len(r.Nodes))
		}
	}
	// The first shard has the other follower of that table, so these are dealt out from the last.
	for node := r.Shape.Shards - r.Shape.Shard; r.Followers.OnEachNode && node < len(r.Nodes); node += r.Shape.Shards {
		start(&follower{home: node}, node)
	}
	for range connecting {
		unanswered <- struct{}{}
	}
}

// follow goes from node to node until ctx ends.
func (r *run) follow(ctx context.Context, f *follower, node int, answered func()) {
	defer answered()
	for ctx.Err() == nil {
		err := r.followOn(ctx, f, node, answered)
		if answered(); err != nil && ctx.Err() == nil {
			if r.following.broken.Add(1); !passing(err) {
				r.findings.Add(history.Violationf(history.WrongAnswer, "a follower on %s: %v", r.record.Nodes[node], err))
			}
			time.Sleep(retryGap)
		}
		if r.mayGoHome(f, node) {
			node = f.home
		} else {
			node = r.unlessShunned((node + 1) % len(r.Nodes))
		}
	}
}

func (r *run) mayGoHome(f *follower, from int) bool {
	return f.home != anywhere && from != f.home && !r.links[f.home].shunned.Load()
}

// leaveWhenDue ends a stream once the depots have left its node, or its follower can go home. A silent node would never end it.
func (r *run) leaveWhenDue(stream context.Context, f *follower, node int, leave func()) {
	for ticks, due := time.Tick(time.Second), false; !due; due = r.unlessShunned(node) != node || r.mayGoHome(f, node) {
		select {
		case <-stream.Done():
			return
		case <-ticks:
		}
	}
	leave()
}

func (r *run) followedPath(table int, after uint64, more string) string {
	path := fmt.Sprintf("/v1/tables/%s/rows?after=%d&%s", r.record.Tables[table], after, more)
	if r.Followers.Columns != "" {
		path += "&columns=" + url.QueryEscape(r.Followers.Columns)
	}
	return path
}

// followOn resumes from the last mark on one node. It returns nil when it is time to move on.
func (r *run) followOn(ctx context.Context, f *follower, node int, answered func()) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A node that is paused sends nothing, so the first answer needs a limit of its own.
	late := time.AfterFunc(attemptTimeout, cancel)
	defer late.Stop()
	last := f.marks[len(f.marks)-1]
	first := history.Read{Table: int32(f.table), Node: int16(node), Sent: r.now()}
	path := r.followedPath(f.table, last.version, "follow=true&marks=true")
	return r.cluster.callWith(ctx, node, http.MethodGet, path, "", f.resume, func(response *http.Response) (err error) {
		late.Stop()
		answered()
		if first.Version, err = strconv.ParseUint(response.Header.Get("Turntable-Version"), 10, 64); err != nil {
			return &statusError{response.StatusCode, "no Turntable-Version"}
		}
		// The first answer is a read like any other, which must miss nothing acknowledged before.
		first.After, first.Answered = first.Version, r.now()
		r.keep(first)
		f.resume = http.Header{"Turntable-Generation": response.Header["Turntable-Generation"], "Turntable-Early-Marks": {"true"}}
		if f.moving {
			late.Reset(moveGap/2 + rand.N(moveGap))
		}
		if r.isFleet() {
			go r.leaveWhenDue(ctx, f, node, cancel)
		}
		err = readMarks(response.Body, last, func(m mark) {
			m.at = r.now()
			f.marks = append(f.marks, m)
			f.has.Store(m.version)
		})
		if ctx.Err() != nil {
			return nil
		} else if errors.Is(err, io.EOF) {
			return &statusError{response.StatusCode, "the stream ended as if whole"}
		}
		return err
	})
}

// readMarks adds a stream's rows to those of the last mark, and calls found at each new one. It ends with an error.
func readMarks(body io.Reader, m mark, found func(mark)) error {
	for lines := bufio.NewReaderSize(body, 16<<10); ; {
		line, err := lines.ReadSlice('\n')
		if err != nil {
			return err
		}
		if version, ok := bytes.CutPrefix(line, []byte(markPrefix)); ok {
			m.version, _ = strconv.ParseUint(string(bytes.TrimRight(version, "}\n")), 10, 64) // 0 fails the check
			found(m)
		} else {
			m.sum += placed(rowHash(line), m.rows)
			m.rows++
		}
	}
}

// stopFollowers first lets each follower reach the last acknowledged version of its table.
func (r *run) stopFollowers(ctx context.Context) {
	newest := make([]uint64, len(r.record.Tables))
	for _, attempt := range r.record.Attempts {
		t := r.plan.Writes[attempt.Write].Table
		newest[t] = max(newest[t], attempt.Version)
	}
	deadline := time.Now().Add(history.StallLimit)
	for _, f := range r.following.all {
		for f.has.Load() < newest[f.table] && time.Now().Before(deadline) && ctx.Err() == nil {
			time.Sleep(retryGap)
		}
		if has := f.has.Load(); has < newest[f.table] {
			r.findings.Add(history.Violationf(history.StaleRead, "a follower of %s was still at version %d of %d, %v after the last write",
				r.record.Tables[f.table], has, newest[f.table], history.StallLimit))
		}
	}
	r.following.stop()
	r.following.ended.Wait()
}
