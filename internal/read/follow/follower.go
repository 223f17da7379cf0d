package follow

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/format/interchange"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

// markLine tells a follower that it has had every row up to a version, so that after= that
// version carries on exactly. A row can't be taken for one: no column has the name.
const markLine = `{"` + table.MarkName + `":%d}` + "\n"

const markBytes = 256 << 10

// Request is what a client asks for.
type Request struct {
	Table string
	Query scan.Query
	Marks bool
	// EarlyMarks, with Resumes, allows marks below the first answer's version. The client may have had rows beyond such a mark.
	EarlyMarks bool
	// Resumes says that the client has followed the table up to Query.After. It gets every row that was appended
	// since, as if it had never left, and not what a read would show.
	Resumes bool
	Bytes   int // how long the request was, headers included
}

// Output is the stream to a client.
type Output interface {
	// Start comes first, with the version that the first rows reach.
	Start(version uint64, of scan.Generation) error
	io.Writer
	Flush() error
}

// follower is one client's place in a feed.
type follower struct {
	hub   *Hub
	feed  *feed
	out   Output
	marks bool
	woken chan struct{}

	// The client has been sent every row up to version. If sent is not zero, it has also been
	// sent so many bytes of the rows of the versions after that, up to through.
	version, through uint64
	sent             int64
	first            uint64 // the version below which there is no mark
	left             int64  // how many more rows the limit allows; negative for any number
	behind           bool   // its last step was to read by itself
}

// errLimit unwinds a follower that has had all the rows it asked for.
var errLimit = errors.New("the limit is reached")

// Follow sends what a read of the table would, so every write acknowledged before, and then the
// rows of each new version, as NDJSON. It returns nil only once it has reached the query's limit.
func (h *Hub) Follow(ctx context.Context, r Request, out Output) error {
	if r.Query.Version != nil || r.Query.WithVersion {
		return table.Invalidf("a read cannot both follow a table and be fixed at a version")
	}
	release, err := h.memory.Take(ctx, followerBytes+requestCopies*int64(r.Bytes))
	if err != nil {
		return err
	}
	defer release()
	f := &follower{hub: h, out: out, marks: r.Marks, woken: make(chan struct{}, 1), left: r.Query.Limit}
	defer h.leave(f)
	r.Query.Follows = true
	err = f.start(ctx, r)
	for err == nil {
		err = f.step(ctx)
	}
	if errors.Is(err, errLimit) {
		return nil
	}
	return err
}

// start asks the catalog for the first answer's version, because a feed may be behind
// the table. It sends that answer too, unless the feed reaches back far enough to do so.
func (f *follower) start(ctx context.Context, r Request) error {
	release, err := f.hub.config.Reads.Take(ctx, 1)
	if err != nil {
		return err
	}
	defer release()
	began := time.Now()
	result, err := f.hub.config.Scanner.Open(ctx, r.Table, r.Query)
	if err != nil {
		return err
	}
	// It joins first, so that the feed has what lands while the first answer is being sent.
	if f.feed, err = f.hub.join(limit.ClientOf(ctx), result.Prepare(r.Query), result.Version, began); err != nil {
		return err
	}
	f.version, f.first = r.Query.After, result.Version
	// When a node fails, its followers all resume elsewhere, from a moment ago. But the feed
	// still has rows that were deleted before a new follower came.
	f.hub.mu.Lock()
	recent := f.version < f.first && (r.Resumes || !result.Omits()) && (f.version == f.feed.version || f.feed.find(f.version) != nil)
	f.hub.mu.Unlock()
	var divided bool
	switch {
	case recent:
	case r.Resumes && (result.Omits() || r.EarlyMarks && f.version < f.first):
		divided = r.Marks && r.EarlyMarks
		result, err = f.appended(ctx, func(scan.Location) uint64 { return f.first }, divided)
	case result.Omits() && f.version > 0:
		err = result.CheckNoneExpired(ctx)
	}
	if err != nil {
		return err
	}
	if err := f.out.Start(f.first, result.Generation); err != nil {
		return err
	}
	if f.left == 0 {
		return errLimit
	}
	if r.Resumes && r.EarlyMarks {
		f.first = 0
	}
	if recent {
		return nil
	}
	if r.Resumes {
		ctx = inStrides(ctx)
	}
	return f.sendResult(ctx, result, divided)
}

// inStrides is for a follower that is behind. Even if such followers have all cores, one comes free for writes every half millisecond.
func inStrides(ctx context.Context) context.Context {
	return limit.InStrides(ctx, time.Duration(min(tuning.Cores, 8))*time.Millisecond/2)
}

// step sends the next block, or waits for one.
func (f *follower) step(ctx context.Context) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	f.hub.mu.Lock()
	if f.feed.ctx.Err() != nil {
		f.hub.mu.Unlock()
		return context.Cause(f.feed.ctx)
	}
	if f.version >= f.feed.version {
		f.feed.waiting[f], f.behind = struct{}{}, false
		f.hub.mu.Unlock()
		return f.await(ctx)
	}
	u := f.feed.find(f.version)
	if u == nil {
		f.hub.mu.Unlock()
		return f.catchUp(ctx)
	}
	f.behind = false
	senders := u.senders
	senders.Add(1)
	defer senders.Add(-1)
	f.hub.mu.Unlock()
	// Nothing below may use u, or a client that stalls would keep all of it in memory.
	text, last := u.textAfter(f.version, f.sent)
	f.through = u.through
	if err := f.sendRows(text); err != nil || !last {
		return err
	}
	return f.reach(f.through)
}

func (f *follower) await(ctx context.Context) error {
	if err := f.out.Flush(); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
	case <-f.woken:
	}
	return nil
}

func (f *follower) wake() {
	select {
	case f.woken <- struct{}{}:
	default:
	}
}

// catchUp reads some of what the feed no longer has.
func (f *follower) catchUp(ctx context.Context) error {
	h := f.hub
	if !f.behind {
		h.caughtUp.Inc()
	}
	f.behind = true
	if err := f.out.Flush(); err != nil {
		return err
	}
	h.giveWay(ctx)
	// There is no hurry: waiting only makes the read longer, and being refused would break the stream.
	releaseTurn, err := h.catchUps.Await(ctx, 1)
	if err != nil {
		return err
	}
	defer releaseTurn()
	releasePlace, err := h.config.Reads.Await(ctx, 1)
	if err != nil {
		return err
	}
	defer releasePlace()
	result, err := f.appended(ctx, f.nextStop, f.marks)
	if err != nil {
		return err
	}
	return f.sendResult(inStrides(ctx), result, f.marks)
}

// nextStop returns the version up to which a follower that is behind reads in one go.
func (f *follower) nextStop(in scan.Location) uint64 {
	switch {
	case f.sent > 0: // The same versions always give the same text, so it can carry on in the middle of a row.
		return f.through
	case f.version < in.Root.Through:
		// By the end of the files, today's tail is in the feed or in a file too. Either costs no other node anything, and takes few requests.
		return in.Root.Through
	}
	f.hub.mu.Lock()
	defer f.hub.mu.Unlock()
	if i := slices.IndexFunc(f.feed.updates, func(u *update) bool { return u.after > f.version }); i >= 0 {
		return f.feed.updates[i].after
	}
	return in.Head.Version
}

// appended starts a read of every row that was appended after f.version, up to a version that through chooses, or to the head.
// If it is to be divided by marks, its last column is the version.
func (f *follower) appended(ctx context.Context, through func(scan.Location) uint64, divided bool) (*scan.Result, error) {
	in, err := f.feed.query.Locate(ctx, f.version)
	if err == nil {
		err = f.feed.query.CheckNoGap(ctx, in, f.version)
	}
	if err != nil {
		return nil, err
	}
	return f.feed.query.Read(in, f.version, min(through(in), in.Head.Version), divided), nil
}

// sendResult sends the rows after f.version, without the bytes that have been sent.
func (f *follower) sendResult(ctx context.Context, result *scan.Result, divided bool) error {
	w, batches := &skipper{skip: f.sent, send: f.sendRows}, result.Batches(ctx)
	if divided {
		batches = f.withMarks(batches, w)
	}
	if err := interchange.WriteNDJSON(w, nil, batches); err != nil {
		return err
	}
	if w.skip > 0 {
		return fmt.Errorf("%w: versions %d to %d have fewer rows than before", table.ErrUnavailable, f.version+1, result.Version)
	}
	return f.reach(max(f.version, result.Version))
}

// withMarks leaves out the batches' last column, and puts a mark between two versions after every markBytes that w has passed on.
// Otherwise a follower whose streams break sooner than it can catch up would never gain ground.
func (f *follower) withMarks(batches iter.Seq2[*rows.Batch, error], w *skipper) iter.Seq2[*rows.Batch, error] {
	return func(yield func(*rows.Batch, error) bool) {
		var last uint64
		for batch, err := range batches {
			if err != nil {
				yield(nil, err)
				return
			}
			for version, part := range byVersion(batch) {
				// WriteNDJSON has written all of a batch before it asks for the next.
				if last != 0 && version > last && w.skip == 0 && f.sent >= markBytes {
					err = f.reach(last)
				}
				if last = version; !yield(part, err) || err != nil {
					return
				}
			}
		}
	}
}

// sendRows sends text up to the limit. Only the end of a row is ever a newline.
func (f *follower) sendRows(text []byte) error {
	for at := 0; f.left > 0; {
		n := bytes.IndexByte(text[at:], '\n')
		if n < 0 {
			break
		}
		at += n + 1
		if f.left--; f.left == 0 {
			text = text[:at]
		}
	}
	f.sent += int64(len(text))
	if _, err := f.out.Write(text); err != nil || f.left != 0 {
		return err
	}
	return errLimit // without a mark, since the limit may have cut a version short
}

// reach notes that every row up to version has been sent.
func (f *follower) reach(version uint64) (err error) {
	if f.version, f.sent = version, 0; f.marks && version >= f.first {
		_, err = fmt.Fprintf(f.out, markLine, version)
	}
	return err
}

// skipper passes on all but the first bytes that are written to it.
type skipper struct {
	skip int64
	send func([]byte) error
}

func (s *skipper) Write(text []byte) (int, error) {
	n := min(s.skip, int64(len(text)))
	s.skip -= n
	return len(text), s.send(text[n:])
}
