package catalog

import (
	"context"
	"time"
)

// A read that a peer keeps waiting soon turns to the next source: from the relay to the holder, and from the holder to the catalog.
// In a quiet cluster that hides a slow node for a few bytes. In a busy one every node would fetch every swap that way, from just
// the two that writes wait for, and just when things are slow. So those bytes are rationed. A node that has spent its ration waits
// for its peers, unless a write is waiting too. See journal/r7-readers-that-are-behind.md.

const (
	rationBytes = 512 << 10 // a second
	// A ration may be spent so far in advance.
	rationAdvance = 4 * time.Second
	// longPatience is how long a read waits for one answer of a holder, while it may not ask the catalog.
	longPatience = time.Second
)

// debt is the time at which some bytes would have been sent, at a fixed rate. The zero value is none.
type debt struct{ paid time.Time }

// add leaves it at most so long.
func (d *debt) add(bytes, perSecond int, most time.Duration) {
	d.paid = time.Now().Add(min(d.left()+time.Duration(bytes)*time.Second/time.Duration(perSecond), most))
}

func (d *debt) left() time.Duration { return max(time.Until(d.paid), 0) }

// ration is for one source of swaps. It is guarded by unfolded.mu.
type ration struct{ debt }

func (r *ration) spend(bytes int) { r.add(bytes, rationBytes, 2*rationAdvance) }
func (r *ration) isSpent() bool   { return r.left() > rationAdvance }

func (u *unfolded) spend(r *ration, bytes int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	r.spend(bytes)
}

type urgentKey struct{}

// UrgentWhile returns a context for reads that writes may be waiting for. They have no ration while urgent says so.
func UrgentWhile(ctx context.Context, urgent func() bool) context.Context {
	return context.WithValue(ctx, urgentKey{}, urgent)
}

// Urgent is UrgentWhile for good.
func Urgent(ctx context.Context) context.Context {
	return UrgentWhile(ctx, func() bool { return true })
}

func (h *haul) isUrgent(ctx context.Context) bool {
	urgent, ok := ctx.Value(urgentKey{}).(func() bool)
	return h.keeps || ok && urgent()
}

// mustWaitForHolder reports whether h may not have some swaps from the catalog just now. It always may if no member can be expected to have them.
func (c *Client) mustWaitForHolder(h *haul, s span) bool {
	if h.urgent || h.dropped || c.config.Peers == nil {
		return false
	}
	view, self := c.config.Peers.Standing()
	if view == nil {
		return false
	}
	_, isMember := view.Find(s.holder)
	u := &c.unfolded
	u.mu.Lock()
	defer u.mu.Unlock()
	droppedHere := s.holder == self && u.window.Newest(s.group) > s.after
	return isMember && !droppedHere && u.ofCatalog.isSpent()
}
