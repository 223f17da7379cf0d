// Package versionlog keeps a copy of the newest versions in the store, so that they outlive the catalog.
//
// Nothing is acknowledged or read until a pack is durable whose stamp is the revision of its swap, or a later one (see
// machine/evidence.go). This package adds one rule: a pack that gets a stamp ends in the records of all versions up to that
// revision, except for those that are known to be in the store already. So the log costs no request of its own.
//
// Whichever node stores the pack watches the catalog for as long as it is asked for stamps. That shows it which swaps have landed,
// and from format 7 on their holders give it the records. So the log has no failed write and no repeat.
// No node owns the log or hands it over: several may store the same record, and one that knows too little only stores more.
//
// No stamp waits for a table of which the log lacks much, as after an upgrade or a restore. That table gets a gap (see gaps.go).
//
// The log is deleted with the packs, which stay until a checkpoint has their versions. What that leaves out is logged again:
//   - A table at rest has one version after its manifest, which is that checkpoint's own. It is logged with the next.
//   - Likewise a table's first root is logged with its first version.
//   - Garbage collection itself saves a tail that gets no checkpoint.
package versionlog

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// maxPartBytes is the most that goes at the end of a pack, unless one swap has more. The pack then gets an earlier stamp.
	// Parts in flight all begin at the same version, so the log advances by one part in the time of a PUT. The peak day's burst needs 1.5 MiB for that.
	maxPartBytes = 4 << 20
	// Every pack in flight repeats the versions that are not yet stored, which could choke a narrow store for good. So the parts in flight
	// have a window of bytes. As in TCP, it halves with each that fails or takes slowAfter, and grows with the others.
	minWindow, maxWindow = 128 << 10, 8 << 20
	slowAfter            = 2 * time.Second
	// noteBytes is how much a node logs before it tells the others, and so about the most that they log needlessly.
	// A version counts as at least leastBytes, so that a catch-up finds only few of them.
	noteBytes, leastBytes = 64 << 10, 1 << 10
	// noteAfter is when it tells them of less. Rollback markers repeat the note, so that a restore misses the log's last part if that is lost.
	noteAfter = time.Second
	// maxWatchedBytes ends a watch that has brought so much more than has been logged.
	maxWatchedBytes = 16 << 20
	// unusedFor ends one too.
	unusedFor = time.Minute
	// A watch that is silent although the catalog has moved is made anew, after stalledAfter and as long again as it took to make, or after longestStall.
	stalledAfter, longestStall = 500 * time.Millisecond, 2500 * time.Millisecond
	retryPause                 = 50 * time.Millisecond
)

// Catalog is what a Log needs of *catalog.Client.
type Catalog interface {
	Follow(ctx context.Context, after int64, seen func(catalog.Changes)) error
	Parents(ctx context.Context, versions []catalog.Landing) ([]table.LogEntry, error)
	NoteLogged(ctx context.Context, part table.Position) error

	Gaps(ctx context.Context) (catalog.Gaps, error)
	ClaimGap(ctx context.Context, id table.ID, claim int64) (*catalog.Gap, error)
	Landings(ctx context.Context, id table.ID, newest, after uint64) ([]catalog.Landing, error)
	CloseGap(ctx context.Context, id table.ID, revision int64) (bool, error)
}

// Part is what a pack must end in to get a stamp.
type Part struct {
	History table.History
	Stamp   int64 // or 0, for a part that fills a gap
	Gaps    bool  // the log may have some up to the stamp
	// Lacking is for a stamp that goes without its part, for which the store had no room.
	Lacking bool
	// Epoch is the least that the pack may be named after, so that garbage collection sees its versions before it takes the pack.
	Epoch table.Epoch
	Bytes []byte // a table.Log, or nil if there is nothing to add

	made time.Time
}

// Log is one node's share in the log. It is safe for concurrent use.
type Log struct {
	ctx     context.Context
	catalog Catalog
	gaps    *gaps
	waiting atomic.Int32 // calls of Part

	mu      sync.Mutex
	changed chan struct{} // is closed and replaced whenever anything below has
	// The store has every version up to the revision logged, and pending has the others up to seen, in order. Both leave out the gaps.
	logged, seen      int64
	covered           table.Position // the epoch and the stamp of the last of those parts that is not empty
	hasGaps           bool
	pending           []*version
	epoch, restoredIn table.Epoch
	history           table.History // of all those revisions
	// last has each table's newest record that has been seen, but only if it is a checkpoint's, and otherwise nil.
	last map[table.ID][]byte

	watch          *watch // or nil
	used           time.Time
	unnoted        int // bytes
	flying, window int // likewise
	noting         bool
}

type version struct {
	catalog.Landing
	// parent is logged with it. orphan says that the catalog must first be asked for that, and asked that a request is under way.
	parent        table.LogEntry
	orphan, asked bool
}

type watch struct {
	end    context.CancelFunc
	began  time.Time
	heard  time.Time     // zero until it has caught up
	wanted time.Time     // when a pack first waited for it since then, or zero
	took   time.Duration // to catch up
	bytes  int
}

// New returns a log that works until ctx ends. It makes no request until it is used. store must store a part as a pack without rows.
func New(ctx context.Context, c Catalog, store func(Part) error) *Log {
	l := &Log{catalog: c, window: maxWindow, gaps: newGaps(catalog.Urgent(ctx), c, store), changed: make(chan struct{}), last: map[table.ID][]byte{}}
	// Most nodes that watch have stored one pack within the last minute, and no write waits for them.
	l.ctx = catalog.UrgentWhile(ctx, func() bool { return l.waiting.Load() > 0 })
	return l
}

// Enter says that the catalog has been found in a history. No stamp of an earlier one is given from then on.
func (l *Log) Enter(h table.History) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.enter(h)
}

// Logged returns the empty part with the highest stamp, up to a given one, that needs no more.
func (l *Log) Logged(stamp int64) Part {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.part(nil, min(stamp, l.logged))
}

// Part returns the part for a stamp, or for an earlier one if that is too large. Stored or Failed must follow.
// It fails only when ctx ends, and even then returns the part for as late a stamp as it can.
func (l *Log) Part(ctx context.Context, stamp int64) (Part, error) {
	l.waiting.Add(1)
	defer l.waiting.Add(-1)
	l.mu.Lock()
	defer l.mu.Unlock()
	for ; stamp > l.logged; l.wait(ctx) {
		if l.used = time.Now(); l.seen < stamp {
			l.keepWatching()
		}
		versions, through := l.upTo(min(stamp, l.seen))
		if l.haveParents(versions) && l.seen >= stamp {
			return l.send(versions, through), nil
		}
		if err := ctx.Err(); err != nil {
			if i := slices.IndexFunc(versions, isOrphan); i >= 0 {
				versions, through = l.upTo(versions[i].Revision - 1)
			}
			return l.send(versions, through), err
		}
	}
	return l.part(nil, stamp), nil
}

// Stored says that a part is durable.
func (l *Log) Stored(p Part) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.settle(p, time.Since(p.made) < slowAfter)
	if p.History != l.history {
		return
	}
	if l.unnoted += l.advance(p.Stamp); p.Bytes == nil {
		return
	}
	if l.cover(table.Position{Epoch: p.Epoch, Revision: p.Stamp}); !l.noting {
		l.noting = true
		go l.keepNoting()
	}
}

// keepNoting tells the catalog of the last part, until there is no newer one.
func (l *Log) keepNoting() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for noted := (table.Position{}); l.ctx.Err() == nil; {
		for began := time.Now(); l.unnoted < noteBytes && time.Since(began) < noteAfter && l.ctx.Err() == nil; {
			l.wait(l.ctx)
		}
		if l.covered.Revision <= noted.Revision {
			break
		}
		noted, l.unnoted = l.covered, 0
		l.mu.Unlock()
		_ = l.catalog.NoteLogged(l.ctx, noted) // The next one makes up for it.
		l.mu.Lock()
	}
	l.noting = false
}

// Failed says that a part could not be stored.
func (l *Log) Failed(p Part) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.settle(p, false)
}

// All methods below but findParents, follow and onChanges are called with l.mu held.

// enter forgets what is logged, so that the next stamp waits for a catch-up, and with it for the note of its history.
func (l *Log) enter(h table.History) {
	if !l.history.Before(h) {
		return
	}
	l.history, l.logged, l.covered, l.seen, l.pending = h, 0, table.Position{}, 0, nil
	if w := l.watch; w != nil && !w.heard.IsZero() {
		w.end()
	}
}

// send returns the part for some versions if the window has room, and otherwise an empty one with an earlier stamp.
func (l *Log) send(versions []*version, stamp int64) Part {
	if l.flying >= l.window {
		return l.part(nil, l.logged)
	}
	p := l.part(versions, stamp)
	p.made, l.flying = time.Now(), l.flying+len(p.Bytes)
	return p
}

func (l *Log) settle(p Part, promptly bool) {
	if l.flying -= len(p.Bytes); promptly {
		l.window = min(l.window+len(p.Bytes)/2, maxWindow)
	} else if p.Bytes != nil {
		l.window = max(l.window/2, minWindow)
	}
}

// advance forgets the versions up to a revision that has been logged, and returns their bytes.
func (l *Log) advance(logged int64) (bytes int) {
	l.logged, l.seen = max(l.logged, logged), max(l.seen, logged)
	n := 0
	for ; n < len(l.pending) && l.pending[n].Revision <= logged; n++ {
		bytes += max(len(l.pending[n].Record), leastBytes)
	}
	l.pending = slices.Delete(l.pending, 0, n)
	if l.watch != nil {
		l.watch.bytes = max(l.watch.bytes-bytes, 0)
	}
	l.wake()
	return bytes
}

func (l *Log) cover(part table.Position) {
	if part.Revision > l.covered.Revision {
		l.covered = part
	}
}

func (l *Log) wake() {
	close(l.changed)
	l.changed = make(chan struct{})
}

// wait lets go of l.mu until something has changed, or for a moment.
func (l *Log) wait(ctx context.Context) {
	changed := l.changed
	l.mu.Unlock()
	defer l.mu.Lock()
	select {
	case <-changed:
	case <-time.After(retryPause):
	case <-ctx.Done():
	}
}

// upTo returns the pending versions up to a stamp, or else as many of the oldest swaps as fit in a part, with the stamp for those.
func (l *Log) upTo(stamp int64) (_ []*version, through int64) {
	n := 0
	for bytes := 0; n < len(l.pending) && l.pending[n].Revision <= stamp; n++ {
		if bytes >= min(maxPartBytes, l.window) && l.pending[n].Revision > l.pending[n-1].Revision {
			return slices.Clone(l.pending[:n]), l.pending[n-1].Revision
		}
		bytes += len(l.pending[n].Record)
	}
	return slices.Clone(l.pending[:n]), stamp
}

// haveParents reports whether none of some versions is an orphan. Otherwise it sees to it that the catalog is asked.
func (l *Log) haveParents(versions []*version) bool {
	var orphans []*version
	for _, v := range versions {
		if v.orphan && !v.asked {
			orphans, v.asked = append(orphans, v), true
		}
	}
	if orphans != nil {
		go l.findParents(orphans)
	}
	return !slices.ContainsFunc(versions, isOrphan)
}

func isOrphan(v *version) bool { return v.orphan }

// findParents goes on when those who wait for it give up, since it may take longer than any of them waits.
func (l *Log) findParents(orphans []*version) {
	var asked []catalog.Landing
	for _, v := range orphans {
		asked = append(asked, v.Landing)
	}
	parents, err := l.catalog.Parents(l.ctx, asked)
	if err != nil {
		time.Sleep(retryPause)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, v := range orphans {
		if v.asked = false; err == nil {
			v.parent, v.orphan = parents[i], false
			v.parent.Record = ifCheckpoint(v.parent.Record)
		}
	}
	l.wake()
}

// ifCheckpoint returns a record if it is a checkpoint's, and otherwise nil. Most others are too long to be worth decoding.
func ifCheckpoint(record []byte) []byte {
	const longest = 4 << 10
	if len(record) > longest || !table.HasChange(record) {
		return nil
	}
	if r, err := table.Unmarshal(record, table.RecordFromProto); err != nil || r.Kind != table.Checkpoint {
		return nil
	}
	return slices.Clone(record) // It is kept for long, and may be a small part of its swap's bytes.
}

func (l *Log) part(versions []*version, stamp int64) Part {
	log := table.Log{RestoredIn: l.restoredIn, History: l.history, Through: stamp, After: l.covered}
	for _, v := range versions {
		if v.parent.Record != nil || v.parent.FirstRoot != nil {
			log.Entries = append(log.Entries, v.parent)
		}
		log.Entries = append(log.Entries, table.LogEntry{Table: v.Table, Record: v.Record})
	}
	// Other nodes will rely on a part that is noted, so a restore must be able to find it.
	if toBeNoted := l.unnoted >= noteBytes && stamp > l.logged; log.Entries == nil && !toBeNoted {
		return Part{History: l.history, Stamp: stamp, Gaps: l.hasGaps}
	}
	return Part{History: l.history, Stamp: stamp, Gaps: l.hasGaps, Epoch: l.epoch, Bytes: log.Marshal()}
}

// keepWatching is for a caller that waits for the watch. A silence counts across callers, since each may give up before it is too long.
func (l *Log) keepWatching() {
	switch w := l.watch; {
	case w == nil:
		ctx, end := context.WithCancel(l.ctx)
		l.watch = &watch{end: end, began: time.Now()}
		go l.follow(ctx, l.watch, l.logged)
	case w.heard.IsZero():
	case w.wanted.IsZero():
		w.wanted = time.Now()
	case time.Since(w.wanted) > min(stalledAfter+w.took, longestStall):
		w.end()
	}
}

func (l *Log) follow(ctx context.Context, w *watch, after int64) {
	defer w.end()
	err := l.catalog.Follow(ctx, after, func(c catalog.Changes) { l.onChanges(w, c) })
	if !errors.Is(err, context.Canceled) {
		time.Sleep(retryPause)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.watch = nil
	l.wake()
	clear(l.last) // The next watch leaves out what others have logged.
	if l.abandoned(w) {
		l.pending, l.seen = nil, l.logged
	}
}

func (l *Log) abandoned(w *watch) bool {
	return w.bytes > maxWatchedBytes || time.Since(l.used) > unusedFor
}

func (l *Log) onChanges(w *watch, c catalog.Changes) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.enter(c.History); c.History != l.history {
		w.end()
		return
	}
	if w.heard.IsZero() { // It has caught up from what is logged.
		l.pending, l.seen, w.took = nil, l.logged, time.Since(w.began)
	}
	for _, before := range c.Before {
		l.last[before.Table] = ifCheckpoint(before.Record)
	}
	if c.Opened {
		l.unnoted = noteBytes // or the next node to catch up would open them again
	}
	if l.hasGaps = c.Gaps; c.Gaps {
		l.gaps.tend()
	}
	for _, landing := range c.Landings {
		parent, known := l.last[landing.Table]
		l.last[landing.Table] = ifCheckpoint(landing.Record)
		if landing.Revision <= l.seen {
			continue
		}
		l.pending = append(l.pending, &version{Landing: landing, parent: table.LogEntry{Table: landing.Table, Record: parent}, orphan: !known && !landing.AfterAppend})
		if !w.heard.IsZero() {
			w.bytes += max(len(landing.Record), leastBytes)
		}
	}
	l.seen, l.epoch, l.restoredIn, w.heard = max(l.seen, c.Through), max(l.epoch, c.Epoch), c.RestoredIn, time.Now()
	w.wanted = time.Time{}
	l.cover(c.Logged)
	l.advance(c.Logged.Revision)
	if l.abandoned(w) {
		w.end()
	}
}
