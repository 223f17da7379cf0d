package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/turntable-db/turntable/internal/catalog/tail"
	"github.com/turntable-db/turntable/internal/sys/duration"
	"github.com/turntable-db/turntable/internal/table"
)

// A client gets the unfolded swaps that a read needs from the first of these that has them:
//  1. Its own window, which has the swaps that it has made or fetched, and those of the groups that it follows.
//  2. The node that has made the last of them. See peers.go.
//  3. The catalog, within a ration. See ration.go.
//
// What a node has in its window can't be out of date: a swap never changes, and if the catalog forgets one that the node
// has seen, the node starts afresh. A command's client follows no history, and empties its window when it finds another.

const (
	defaultWindowBytes = 256 << 20
	// A folded swap stays for keptFolded, since reads that began before the fold still need it.
	keptFolded = time.Second
	// pushWait is how long a read waits for a swap that should be on its way to this node.
	pushWait = 25 * time.Millisecond
	// A request to the catalog is for about swapPageBytes of swaps, going by the one before it.
	swapPageBytes, firstSwapPage, largestSwapPage = 2 << 20, 8, 1024
)

// unfolded is what a client knows of the groups' last swaps.
type unfolded struct {
	// followsHistory says that this is a node's.
	followsHistory func() *knownHistory

	mu      sync.Mutex
	window  tail.Window
	grown   chan struct{} // is closed and replaced whenever the window gets a swap
	history string        // of a command's window
	groups  int           // as in the last position
	of      [table.MaxGroups]groupState
	swaps   uint64 // that the last position had
	// ofCatalog is for the swaps that it fetches from there, and ofHolders for those that it fetches although they are on their way.
	ofCatalog, ofHolders ration

	fromCatalog atomic.Int64
}

// Unfolded is for metrics.
type Unfolded struct {
	Swaps       uint64 // in the catalog, at the last look
	Bytes       int    // in the window
	FromCatalog int64  // how many swaps the client has fetched from there
}

// Unfolded returns them.
func (c *Client) Unfolded() Unfolded {
	u := &c.unfolded
	u.mu.Lock()
	defer u.mu.Unlock()
	return Unfolded{u.swaps, u.window.Bytes(), u.fromCatalog.Load()}
}

type groupState struct {
	// holder has made the swap head, which is the newest that the client has heard of. own is the last that it has made itself.
	head, own     uint64
	holder, ownBy table.Incarnation
	// The swaps up to folded were found to be so at foldedSince.
	folded      uint64
	foldedSince time.Time
	// Urgent hauls fetch apart from the others, which may wait long for a holder.
	urgently, patiently fetcher
	following
}

// fetcher gets a group's swaps for the window, for one haul at a time. So those who lack the same ones share the work.
type fetcher struct {
	busy      chan struct{} // has a value meanwhile
	page      uint64        // how many swaps to ask the catalog for
	pageBytes uint64
}

func (u *unfolded) init(windowBytes int, followed func() *knownHistory) {
	u.followsHistory, u.window.MaxBytes, u.grown = followed, cmp.Or(windowBytes, defaultWindowBytes), make(chan struct{})
	for g := range u.of {
		u.of[g].urgently = fetcher{make(chan struct{}, 1), firstSwapPage, swapPageBytes}
		u.of[g].patiently = fetcher{make(chan struct{}, 1), firstSwapPage, swapPageBytes / 2}
	}
}

// enter takes what tells the catalog's history from all others, and returns historyLocked.
func (u *unfolded) enter(history string) string {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.followsHistory() == nil && history != u.history {
		u.history, u.window = history, tail.Window{MaxBytes: u.window.MaxBytes}
		for g := range u.of {
			s := &u.of[g]
			s.head, s.own, s.folded, s.cursor = 0, 0, 0, 0
		}
	}
	return u.historyLocked()
}

func (u *unfolded) currentHistory() string {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.historyLocked()
}

// historyLocked names a history that has every swap in the window.
func (u *unfolded) historyLocked() string {
	if known := u.followsHistory(); known != nil {
		return string(known.id)
	}
	return u.history
}

// notice learns who the holders are, and forgets the swaps that have been folded for a while.
func (u *unfolded) notice(p *position) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.groups, u.swaps = p.groups, 0
	for g := range table.Group(table.MaxGroups) {
		at, s := &p.of[g], &u.of[g]
		if at.marked == 0 || at.damaged {
			continue
		}
		u.swaps += at.through - at.after
		if s.noticeHead(at.through, at.holder); time.Since(s.foldedSince) < keptFolded {
			continue
		}
		if u.window.Drop(g, s.folded); at.after > s.folded {
			s.folded, s.foldedSince = at.after, time.Now()
		}
	}
}

func (s *groupState) noticeHead(sequence uint64, holder table.Incarnation) {
	if sequence <= s.head {
		return
	}
	if holder != s.holder && s.turn != nil {
		s.turn()
	}
	s.head, s.holder = sequence, holder
}

// keepOwn takes a swap that this client has made.
func (u *unfolded) keepOwn(s *tail.Swap, holder table.Incarnation) {
	u.mu.Lock()
	defer u.mu.Unlock()
	state := &u.of[s.Group]
	state.noticeHead(s.Sequence, holder)
	state.own, state.ownBy = max(state.own, s.Sequence), holder
	u.keepLocked(s)
}

// keep takes swaps that were fetched in a history.
func (u *unfolded) keep(history string, swaps []*tail.Swap) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(swaps) > 0 && history == u.historyLocked() {
		u.keepLocked(swaps...)
	}
}

func (u *unfolded) keepLocked(swaps ...*tail.Swap) {
	for _, s := range swaps {
		u.window.Add(s)
	}
	close(u.grown)
	u.grown = make(chan struct{})
}

// awaitLocked lets go of the lock until the window has grown, and reports whether that happened before ctx ended.
func (u *unfolded) awaitLocked(ctx context.Context) bool {
	grown := u.grown
	u.mu.Unlock()
	defer u.mu.Lock()
	select {
	case <-grown:
		return true
	case <-ctx.Done():
		return false
	}
}

// haul is what has been got of a span so far: the wanted records, or with no wants the swaps themselves.
type haul struct {
	rest  span
	wants []tail.Want
	// keeps says that all that is fetched should go to the window, even if few records are wanted.
	keeps bool
	// most, unless it is 0, ends it early once its swaps have so many bytes.
	most, bytes int
	// urgent says that writes wait for it just now, and dropped that the holder no longer has its next swap.
	urgent, dropped bool

	landings []Landing
	swaps    []*tail.Swap
	last     int64 // the revision of the swap rest.after
}

func (h *haul) add(run []*tail.Swap, pick func([]Landing, []*tail.Swap, []tail.Want) []Landing) {
	if len(run) == 0 {
		return
	}
	if h.wants == nil {
		h.swaps = append(h.swaps, run...)
		for _, s := range run {
			h.bytes += s.Bytes()
		}
	} else {
		h.landings = pick(h.landings, run, h.wants)
	}
	h.rest.after, h.last = run[len(run)-1].Sequence, run[len(run)-1].Revision
}

// takeFromWindow goes on for as long as the window has the next swap, or gets it soon. It returns those that it lacks then.
func (c *Client) takeFromWindow(ctx context.Context, h *haul, wait bool) (lacking span) {
	u, g := &c.unfolded, h.rest.group
	u.mu.Lock()
	defer u.mu.Unlock()
	take := func() { h.add(u.window.Run(g, h.rest.after, h.rest.through), u.window.Pick) }
	if take(); wait && c.isOnItsWayLocked(h.rest) {
		patience := pushWait
		if !h.urgent && u.ofHolders.isSpent() {
			patience += peerPatience
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		for c.isOnItsWayLocked(h.rest) && u.awaitLocked(ctx) {
			take()
		}
	}
	if lacking = h.rest; u.window.Next(g, h.rest.after) != 0 {
		lacking.through = min(lacking.through, u.window.Next(g, h.rest.after)-1)
	}
	return lacking
}

// haul gets all of h's span. A swap that the catalog has lost makes it fail with ErrUnreadable.
func (c *Client) haul(ctx context.Context, h *haul) error {
	if h.rest.after == h.rest.through {
		return nil
	}
	for waited := false; h.rest.after < h.rest.through; {
		if h.most > 0 && h.bytes >= h.most {
			return nil
		}
		h.urgent = h.isUrgent(ctx)
		lacking := c.takeFromWindow(ctx, h, !waited)
		if waited = lacking.through == h.rest.through; lacking.after == lacking.through || c.pick(ctx, h, lacking) {
			continue
		}
		if err := c.fetchMore(ctx, h); err != nil {
			return err
		}
		if h.rest.after == lacking.after && !duration.Sleep(ctx, pushWait) {
			return fmt.Errorf("%w: the holder did not answer: %w", table.ErrUnavailable, ctx.Err())
		}
	}
	if h.last != h.rest.last {
		return lostSwap(h.rest.group)
	}
	return nil
}

// pick gets the wanted records in the first of some swaps that h lacks, unless the window should have those.
// It reports false if h needs the swaps themselves.
func (c *Client) pick(ctx context.Context, h *haul, s span) bool {
	c.unfolded.mu.Lock()
	followed := c.isOnItsWayLocked(s)
	c.unfolded.mu.Unlock()
	if h.wants == nil || h.keeps || followed || c.config.Peers == nil { // A command is likely to read all tables.
		return false
	}
	switch {
	case c.pickFromHolder(ctx, h, s):
		return true
	case c.mustWaitForHolder(h, s):
		return duration.Sleep(ctx, pushWait)
	}
	return c.pickFromCatalog(ctx, h, s)
}

// pickFromCatalog reads only the swaps whose keys show a wanted record, if those are few of many.
// Otherwise the loss of a busy holder would have every node fetch all of its swaps, just when its successor needs the catalog.
func (c *Client) pickFromCatalog(ctx context.Context, h *haul, s span) bool {
	const fewest = 4 * firstSwapPage
	if s.through-s.after < fewest || s.through-s.after > pageKeys {
		return false
	}
	read := func(operations ...*pb.RequestOp) (swaps []*tail.Swap) {
		for _, operation := range operations {
			operation.GetRequestRange().Revision = s.readAt
		}
		resp, _ := c.txn(ctx, callTimeout, &pb.TxnRequest{Success: operations})
		for i := range resp.GetResponses() {
			c.unfolded.spend(&c.unfolded.ofCatalog, bytesOf(resp.Responses[i].GetResponseRange()))
			for _, kv := range found(resp, i) {
				swaps = append(swaps, swapIn(kv))
			}
		}
		return swaps
	}
	all := read(keysOnly(getSwaps(s.group, s.after, s.through)))
	for i, swap := range all {
		if swap == nil || swap.Sequence != s.after+1+uint64(i) {
			return false
		}
	}
	if uint64(len(all)) != s.through-s.after {
		return false
	}
	wanted, gets := map[int64]bool{}, []*pb.RequestOp{}
	for _, l := range tail.Pick(nil, all, h.wants) {
		wanted[l.Revision] = true
	}
	for _, swap := range all {
		if wanted[swap.Revision] {
			gets = append(gets, getSwaps(s.group, swap.Sequence-1, swap.Sequence))
		}
	}
	if len(gets) > min(len(all)/4, fewest) {
		return false
	}
	if len(gets) > 0 {
		some := read(gets...)
		if len(some) != len(gets) || slices.Contains(some, nil) {
			return false
		}
		h.landings = tail.Pick(h.landings, some, h.wants)
	}
	h.rest.after, h.last = s.through, all[len(all)-1].Revision
	return true
}

// fetchMore gets at least the next swap of h's span, unless it must wait for the holder. It keeps what it fetches.
func (c *Client) fetchMore(ctx context.Context, h *haul) error {
	u := &c.unfolded
	f := &u.of[h.rest.group].patiently
	if h.urgent {
		f = &u.of[h.rest.group].urgently
	}
	patience := time.NewTimer(readPatience)
	defer patience.Stop()
	select {
	case f.busy <- struct{}{}:
		defer func() { <-f.busy }()
	case <-patience.C:
		return errQueued
	case <-ctx.Done():
		return fmt.Errorf("%w: the catalog did not answer: %w", table.ErrUnavailable, ctx.Err())
	}
	before := h.rest.after
	lacking := c.takeFromWindow(ctx, h, false)
	if h.rest.after > before {
		return nil
	}
	run := c.swapsFromHolder(ctx, h, lacking)
	if run == nil && !c.mustWaitForHolder(h, lacking) {
		var err error
		if run, err = c.swapsFromCatalog(ctx, f, lacking); err != nil {
			return err
		}
	}
	u.keep(lacking.history, run)
	h.add(run, tail.Pick)
	return nil
}

// swapsFromCatalog returns the first of some swaps, and at least one. f must be busy for the caller.
func (c *Client) swapsFromCatalog(ctx context.Context, f *fetcher, s span) (run []*tail.Swap, _ error) {
	var asked uint64
	revision := s.readAt
	resp, err := c.untilAnswered(ctx, time.Now().Add(readPatience), func(timeout time.Duration) (*pb.TxnResponse, error) {
		asked = min(f.page, s.through-s.after)
		swaps := getSwaps(s.group, s.after, s.after+asked)
		swaps.GetRequestRange().Revision = revision
		resp, err := c.txn(ctx, timeout, &pb.TxnRequest{Success: []*pb.RequestOp{swaps}})
		if errors.Is(err, rpctypes.ErrGRPCCompacted) { // They are still there, unless they have been folded.
			revision, swaps.GetRequestRange().Revision = 0, 0
			resp, err = c.txn(ctx, timeout, &pb.TxnRequest{Success: []*pb.RequestOp{swaps}})
		}
		if err != nil {
			f.page = max(asked/4, 1) // The answer may be too large for the time that a call has.
		}
		return resp, err
	})
	if err != nil {
		return nil, err
	}
	for _, kv := range found(resp, 0) {
		if swap := swapIn(kv); swap != nil && swap.Sequence == s.after+1+uint64(len(run)) {
			run = append(run, swap)
		}
	}
	switch {
	case run == nil && revision == 0:
		return nil, errOvertaken
	case run == nil:
		return nil, lostSwap(s.group)
	}
	c.unfolded.fromCatalog.Add(int64(len(run)))
	bytes := bytesOf(resp.Responses[0].GetResponseRange())
	c.unfolded.spend(&c.unfolded.ofCatalog, bytes)
	fitting := asked * f.pageBytes / uint64(max(bytes, 1))
	f.page = min(max(fitting, 1), max(f.page, 8*asked), largestSwapPage)
	return run, nil
}

// haulGroup returns what an empty haul becomes with a group's unfolded swaps.
func (c *Client) haulGroup(ctx context.Context, p *groupPosition, empty haul) (_ *haul, err error) {
	h := empty
	if h.rest = p.span; !p.damaged {
		if err := c.haul(ctx, &h); !errors.Is(err, errLostSwap) {
			return &h, err
		}
	}
	h = empty
	if h.rest, err = c.findUnfolded(ctx, p); err != nil {
		return nil, err
	}
	return &h, c.haul(ctx, &h)
}

// complete adds their unfolded records to some reads, which were made together with a position.
// With keeps, the window gets all the unfolded swaps of their groups, as a holder needs.
func (c *Client) complete(ctx context.Context, p *position, keeps bool, reads ...*tailRead) error {
	var (
		hauls  [table.MaxGroups]*haul
		errs   [table.MaxGroups]error
		others sync.WaitGroup
		first  func()
	)
	for g := range table.Group(table.MaxGroups) {
		var wants []tail.Want
		for i := 0; p.of[g].hasUnfolded() && i < len(reads); i++ {
			if p.mayHave(g, reads[i].Table) {
				wants = append(wants, reads[i].Want)
			}
		}
		get := func() { hauls[g], errs[g] = c.haulGroup(ctx, &p.of[g], haul{wants: wants, keeps: keeps}) }
		if wants != nil && first == nil {
			first = get
		} else if wants != nil {
			others.Go(get)
		}
	}
	if first != nil {
		first()
	}
	others.Wait()
	byTable := map[table.ID][]Landing{}
	for g, err := range errs {
		switch {
		case errors.Is(err, errLostSwap):
			for _, r := range reads {
				if p.mayHave(table.Group(g), r.Table) {
					r.lost = err
				}
			}
		case err != nil:
			return err
		case hauls[g] != nil:
			if !keeps {
				c.noteRead(table.Group(g), tail.Size(hauls[g].landings))
			}
			for _, l := range hauls[g].landings {
				byTable[l.Table] = append(byTable[l.Table], l)
			}
		}
	}
	for _, r := range reads {
		r.records = tail.Merge(r.Want, slices.Concat(byTable[r.Table], r.records))
	}
	return nil
}

// StandBy brings the window up to date for some groups, so that this node has little to fetch if it gets their turns.
func (c *Client) StandBy(ctx context.Context, groups []table.Group) {
	p, err := c.readPosition(ctx)
	for _, g := range groups {
		if err == nil && p.of[g].hasUnfolded() {
			_, err = c.haulGroup(ctx, &p.of[g], haul{most: cmp.Or(c.config.WindowBytes, defaultWindowBytes) / 2})
		}
	}
}
