package versionlog

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/sys/duration"
	"github.com/turntable-db/turntable/internal/table"
)

// A gap is a note in the catalog that the log lacks some of one table's versions. A catch-up opens it before it gives a stamp
// that leaves those out, and a stamp says whether there may be any gaps. An origin that gets such a stamp acknowledges a version
// only when it has then seen that its table has none. So a long tail holds up its own table alone.
//
// Any node that knows of a gap may fill it, with packs of its own. A claim only keeps the others from doing the same work.
// It is renewed only while that work goes on, since a node may reach the catalog and not the store.

const (
	// The gaps are read this often while an acknowledgment waits, and a claim is renewed after renewAfter.
	pollPause, renewAfter = 50 * time.Millisecond, 500 * time.Millisecond
	// claimLasts is how long a claim is renewed without progress, and how long it then keeps away a node that waits for the gap.
	// It keeps the others away twice as long, since they may not be able to store anything.
	claimLasts = 3 * time.Second
	storePause = time.Second // after a part could not be stored
	pageBytes  = 1 << 20
	// A node fills gapsAtOnce gaps, or fewer if nobody waits for them, and of each holds pagesAtOnce pages of about pageBytes.
	gapsAtOnce, idleGapsAtOnce, pagesAtOnce = 16, 4, 4
	// A page has up to firstPage records, and then four times as many as the last, up to largestPage.
	firstPage, largestPage = 128, 2048
)

// AnyTable makes AwaitTable wait for all gaps.
const AnyTable table.ID = 0

type gaps struct {
	ctx     context.Context
	catalog Catalog
	store   func(Part) error
	urged   chan struct{}
	// retrying has the parts that have failed go one at a time, and in pieces, since the store may be too narrow for more.
	retrying chan struct{}

	mu      sync.Mutex
	tending bool
	waiting map[*waiter]bool
	filling map[table.ID]context.CancelFunc
}

type waiter struct {
	table table.ID
	done  chan struct{}
}

// claim is one that this node has seen, and since when.
type claim struct {
	revision int64
	since    time.Time
}

func newGaps(ctx context.Context, c Catalog, store func(Part) error) *gaps {
	return &gaps{
		ctx: ctx, catalog: c, store: store, urged: make(chan struct{}, 1), retrying: make(chan struct{}, 1),
		waiting: map[*waiter]bool{}, filling: map[table.ID]context.CancelFunc{},
	}
}

// AwaitTable returns once a table has no gap.
func (l *Log) AwaitTable(ctx context.Context, id table.ID) error {
	g, w := l.gaps, &waiter{id, make(chan struct{})}
	g.mu.Lock()
	g.waiting[w] = true
	g.mu.Unlock()
	g.tend()
	g.urge()
	select {
	case <-w.done:
		return nil
	case <-ctx.Done():
		g.mu.Lock()
		defer g.mu.Unlock()
		delete(g.waiting, w)
		return ctx.Err()
	}
}

func (g *gaps) urge() {
	select {
	case g.urged <- struct{}{}:
	default:
	}
}

func (g *gaps) tend() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.tending {
		g.tending = true
		go g.poll()
	}
}

// poll goes on for as long as there is a gap or a waiter. One read answers all who waited before it began.
func (g *gaps) poll() {
	claims := map[table.ID]claim{}
	for g.ctx.Err() == nil {
		g.mu.Lock()
		asked := slices.Collect(maps.Keys(g.waiting))
		g.mu.Unlock()
		open, err := g.catalog.Gaps(g.ctx)
		g.mu.Lock()
		if err == nil {
			g.answer(asked, open)
			g.startFilling(open.Claims, claims)
		}
		waited := len(g.waiting) > 0
		g.tending = err != nil || len(open.Claims) > 0 || waited
		over := !g.tending
		if g.mu.Unlock(); over {
			return
		}
		if time.Sleep(pollPause); !waited {
			select {
			case <-g.urged:
			case <-time.After(renewAfter):
			}
		}
	}
}

func (g *gaps) answer(asked []*waiter, open catalog.Gaps) {
	for _, w := range asked {
		_, isOpen := open.Claims[w.table]
		if w.table == AnyTable {
			isOpen = len(open.Claims) > 0
		}
		if !isOpen {
			delete(g.waiting, w)
			close(w.done)
		}
	}
}

// startFilling takes those gaps first that someone waits for. It ends the work on those that are closed.
func (g *gaps) startFilling(open map[table.ID]int64, claims map[table.ID]claim) {
	maps.DeleteFunc(claims, func(id table.ID, c claim) bool { return open[id] != c.revision })
	for id, end := range g.filling {
		if _, isOpen := open[id]; !isOpen {
			end()
		}
	}
	var wanted []table.ID
	all := false
	for w := range g.waiting {
		wanted, all = append(wanted, w.table), all || w.table == AnyTable
	}
	for i, id := range slices.AppendSeq(wanted, maps.Keys(open)) {
		revision, isOpen := open[id]
		if _, seen := claims[id]; !seen && revision != 0 {
			claims[id] = claim{revision, time.Now()}
		}
		atOnce, lasts := gapsAtOnce, claimLasts
		if i >= len(wanted) && !all {
			atOnce, lasts = idleGapsAtOnce, 2*claimLasts
		}
		if !isOpen || g.filling[id] != nil || len(g.filling) >= atOnce || revision != 0 && time.Since(claims[id].since) < lasts {
			continue
		}
		ctx, end := context.WithCancel(g.ctx)
		g.filling[id] = end
		go func() {
			(&filler{gaps: g, id: id}).fill(ctx, revision)
			end()
			g.mu.Lock()
			defer g.mu.Unlock()
			delete(g.filling, id)
			g.urge()
		}()
	}
}

// filler is this node's work on one gap.
type filler struct {
	*gaps
	id table.ID
	// progressed is set by each part that is stored.
	progressed atomic.Bool
}

// fill goes on through every failure, and even if another node takes the gap over, until the gap is closed.
func (f *filler) fill(ctx context.Context, claim int64) {
	gap, _ := f.catalog.ClaimGap(ctx, f.id, claim) // The next poll tries again.
	if gap == nil {
		return
	}
	go f.renew(ctx)
	for gap != nil && f.copy(ctx, gap) {
		closed, filled := false, gap.Revision
		if !persist(ctx, func() (err error) { closed, err = f.catalog.CloseGap(ctx, f.id, filled); return err }) || closed {
			return
		}
		if !persist(ctx, func() (err error) {
			gap, err = f.catalog.ClaimGap(ctx, f.id, catalog.AnyClaim)
			return err
		}) || gap == nil {
			return
		}
		gap.After = filled
	}
}

func (f *filler) renew(ctx context.Context) {
	for last := time.Now(); duration.Sleep(ctx, renewAfter); {
		if f.progressed.Swap(false) {
			last = time.Now()
		}
		if time.Since(last) < claimLasts {
			_, _ = f.catalog.ClaimGap(ctx, f.id, catalog.AnyClaim) // The next one makes up for it.
		}
	}
}

// copy stores the versions in a gap, newest first, and what they follow. It reports whether it has got to the end.
func (f *filler) copy(ctx context.Context, gap *catalog.Gap) bool {
	root, newest := gap.Root, gap.Head.Version
	perPage := uint64(min(max(pageBytes/max(len(gap.Head.Record), 1), 1), firstPage))
	for newest > gap.Root.Through && ctx.Err() == nil {
		pages := f.read(ctx, newest, gap.Root.Through, perPage)
		logs, largest, done := make([]table.Log, len(pages)), 1, false
		for i, page := range pages {
			bytes := 0
			for _, v := range page {
				if done = done || v.Version != newest; done { // The rest is trimmed, and so is in a manifest.
					break
				}
				logs[i].Entries, bytes = append(logs[i].Entries, table.LogEntry{Table: f.id, Record: v.Record}), bytes+len(v.Record)
				if root.Manifest == "" && root.Schema != nil {
					root = root.BeforeStored(v.Record)
				}
				if newest--; newest == 0 && root.Manifest == "" && root.Schema != nil {
					logs[i].Entries = append(logs[i].Entries, (&table.Snapshot{ID: f.id, Root: root}).FirstRootEntry())
				}
				done = v.Revision <= gap.After
			}
			largest, done = max(largest, bytes), done || len(page) == 0
		}
		if stored := f.storeAll(ctx, gap, logs); !stored || done {
			return stored
		}
		perPage = min(max(perPage*pageBytes/uint64(largest), 1), 4*perPage, largestPage)
	}
	return ctx.Err() == nil
}

// read returns the next pages, from the version newest down. They are whole unless ctx has ended.
func (f *filler) read(ctx context.Context, newest, archived, perPage uint64) [][]catalog.Landing {
	pages := make([][]catalog.Landing, min((newest-archived+perPage-1)/perPage, pagesAtOnce))
	var reads sync.WaitGroup
	for i := range pages {
		reads.Go(func() {
			from := newest - uint64(i)*perPage
			for end, n := from-min(from-archived, perPage), perPage; from > end; {
				n = min(n, from-end)
				if some, err := f.catalog.Landings(ctx, f.id, from, from-n); err == nil {
					pages[i], from, n = append(pages[i], some...), from-n, 2*n
				} else if n = max(n/2, 1); !duration.Sleep(ctx, retryPause) { // It may have been too large for the time that a call has.
					return
				}
			}
		})
	}
	reads.Wait()
	return pages
}

func (f *filler) storeAll(ctx context.Context, gap *catalog.Gap, logs []table.Log) bool {
	var puts sync.WaitGroup
	for _, log := range logs {
		if log.RestoredIn = gap.RestoredIn; log.Entries == nil {
			continue
		}
		puts.Go(func() {
			if f.put(gap, log, log.Entries) {
				return
			}
			f.retrying <- struct{}{}
			defer func() { <-f.retrying }()
			for rest, n := log.Entries, (len(log.Entries)+1)/2; len(rest) > 0 && ctx.Err() == nil; {
				if n = min(n, len(rest)); f.put(gap, log, rest[:n]) {
					rest, n = rest[n:], n+n/2+1
				} else if duration.Sleep(ctx, storePause) {
					n = (n + 1) / 2
				}
			}
		})
	}
	puts.Wait()
	return ctx.Err() == nil
}

func (f *filler) put(gap *catalog.Gap, log table.Log, entries []table.LogEntry) bool {
	log.Entries, log.History, log.Through = entries, gap.History, gap.Head.Revision
	err := f.store(Part{History: gap.History, Epoch: gap.Epoch, Bytes: log.Marshal()})
	if err == nil {
		f.progressed.Store(true)
	}
	return err == nil
}

// persist reports whether try has succeeded before ctx ended.
func persist(ctx context.Context, try func() error) bool {
	for try() != nil {
		if !duration.Sleep(ctx, retryPause) {
			return false
		}
	}
	return true
}
