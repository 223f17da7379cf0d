package bench

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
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

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// mark is a mark as a follower received it. Thousands of followers get gigabytes a second, so
// they do not parse rows. The checksum of their text is held against an ordinary read afterwards.
type mark struct {
	version uint64
	at      time.Duration
	sum     uint32 // of all rows since the run began
}

// follower is one client that follows one table through the whole run.
type follower struct {
	table  int
	moving bool
	marks  []mark        // the first is where it started, and was not received
	has    atomic.Uint64 // the last mark's version
	resume http.Header   // nil until its first answer
}

// following is a run's followers.
type following struct {
	all    []*follower
	stop   context.CancelFunc
	ended  sync.WaitGroup
	broken atomic.Int64 // streams that were refused or broken off
}

// startFollowers returns once each follower has had a first answer or failed to get one.
func (r *run) startFollowers(ctx context.Context) {
	ctx, r.following.stop = context.WithCancel(ctx)
	tables := len(r.record.Tables)
	if r.Followers.Tables > 0 {
		tables = min(tables, r.Followers.Tables)
	}
	unanswered := make(chan struct{}, connecting)
	for i := range r.Followers.Count {
		if r.Shape.PeakDay && i%r.Shape.Shards != r.Shape.Shard-1 {
			continue
		}
		f := &follower{table: i % tables, moving: i%movingEvery == 0}
		f.marks = []mark{{version: r.bases[f.table]}}
		r.following.all = append(r.following.all, f)
		// A table's followers are on as many nodes as possible, which shares least.
		node := (f.table + i/tables) % len(r.Nodes)
		unanswered <- struct{}{}
		answered := sync.OnceFunc(func() { <-unanswered })
		r.following.ended.Go(func() {
			defer answered()
			for ; ctx.Err() == nil; node = (node + 1) % len(r.Nodes) {
				err := r.followOn(ctx, f, node, answered)
				if answered(); err == nil || ctx.Err() != nil {
					continue
				}
				if r.following.broken.Add(1); !passing(err) {
					r.findings.Add(history.Violationf(history.WrongAnswer, "a follower on %s: %v", r.record.Nodes[node], err))
				}
				time.Sleep(retryGap)
			}
		})
	}
	for range connecting {
		unanswered <- struct{}{}
	}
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
		err = readMarks(response.Body, last.sum, func(version uint64, sum uint32) {
			f.marks = append(f.marks, mark{version, r.now(), sum})
			f.has.Store(version)
		})
		if ctx.Err() != nil {
			return nil
		} else if errors.Is(err, io.EOF) {
			return &statusError{response.StatusCode, "the stream ended as if whole"}
		}
		return err
	})
}

// readMarks adds a stream's rows to sum, and calls found at each mark. It ends with an error.
func readMarks(body io.Reader, sum uint32, found func(version uint64, sum uint32)) error {
	const rare = 13 // where markPrefix has an m, which the load's rows have not
	buffer := make([]byte, 16<<10)
	for held := 0; held < len(buffer); {
		n, err := body.Read(buffer[held:])
		held += n
		lines := buffer[:bytes.LastIndexByte(buffer[:held], '\n')+1]
		rows := 0 // where those begin that are not in sum
		for at := 0; ; at++ {
			i := bytes.IndexByte(lines[at:], markPrefix[rare])
			if at += i; i < 0 {
				break
			}
			if line := lines[max(at-rare, 0):]; bytes.HasPrefix(line, []byte(markPrefix)) && at >= rare {
				end := bytes.IndexByte(line, '\n')
				version, _ := strconv.ParseUint(string(line[len(markPrefix):max(end-1, len(markPrefix))]), 10, 64) // 0 fails the check
				sum, rows = crc32.Update(sum, castagnoli, lines[rows:at-rare]), at-rare+end+1
				found(version, sum)
			}
		}
		sum = crc32.Update(sum, castagnoli, lines[rows:])
		if held = copy(buffer, buffer[len(lines):held]); err != nil {
			return err
		}
	}
	return bufio.ErrBufferFull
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
