// Package peercache keeps the rows of each table's tail in the memory of the table's owner.
//
// The rows of a tail lie in as many packs as it has writes, so fetching them from the store
// takes a request for each. Instead a write's origin sends a copy to the owner, which makes
// its checkpoints from those copies and serves them to reads on other nodes.
//
// It is only a cache. The catalog says which writes to read, a copy counts only if it has the
// checksum recorded there, and whatever is missing comes from the store.
package peercache

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/sys/lru"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// MaxCopyBytes is the largest write whose rows are cached. For a larger one, a request to
	// the store is a small part of the cost of reading it.
	MaxCopyBytes = 32 << 10

	// A message ends once it has this many bytes, well within what the mesh carries.
	messageBytes = 2 << 20
	// copyFraming is at least what a message spends on one copy besides its rows.
	copyFraming = 40
	// maxAgeEpochs is longer than any tail waits for its checkpoint.
	maxAgeEpochs = 8
)

// BytesFor returns Config.Bytes for a node with so much memory. Each GiB holds over two seconds of one table at 60,000 writes a second.
func BytesFor(memory int64) int64 { return memory / 16 * 3 }

// Config holds a Cache's parts. Its functions must not block.
type Config struct {
	// Standing returns the current view, which is nil or empty before the node has joined,
	// and this node's incarnation. The cache works whether or not the node is active.
	Standing func() (view *member.View, self table.Incarnation, active bool)
	// Send may lose the message, and does not keep it.
	Send func(address string, m *pb.CacheMessage)
	// OnWrites, if set, is told of the writes that are shared with this node, cached or not.
	OnWrites func(id table.ID, writes int, bytes int64)
	// RecentBytes bounds the copies that the node keeps for its readers. Zero turns them off.
	RecentBytes int64
	// Zero means the default for each of these.
	Bytes       int64
	EpochLength time.Duration
	Slowdown    func() float64 // how many times longer than usual tails may wait
}

// Cache is one node's part of the peer cache. It is safe for concurrent use.
type Cache struct {
	config Config
	copies copies
	recent recent
	heat   heat

	flights   flights
	allowance *rate.Limiter                  // of bytes served to others
	requests  sync.Map                       // a request's id → chan [][]byte
	avoided   *lru.Cache[tooSlow, time.Time] // until when
}

// New returns an empty Cache.
func New(c Config) *Cache {
	c.EpochLength = cmp.Or(c.EpochLength, table.EpochLength)
	if c.Slowdown == nil {
		c.Slowdown = func() float64 { return 1 }
	}
	return &Cache{
		config:    c,
		copies:    copies{limit: cmp.Or(c.Bytes, BytesFor(tuning.LeastMemory)), tables: map[table.ID]*shelf{}},
		recent:    recent{limit: c.RecentBytes},
		flights:   flights{landed: map[table.Attempt]chan struct{}{}},
		heat:      heat{bytes: map[table.ID]int64{}, age: map[table.ID]int{}},
		allowance: rate.NewLimiter(serveRate, serveRate/4),
		avoided:   lru.New[tooSlow, time.Time](lru.Config{Bytes: 256 * avoidedBytes}),
	}
}

// Run drops old copies until ctx ends: those of writes that never landed, or that another
// node has archived. It also tells the other nodes which of this one's tables are hot.
func (c *Cache) Run(ctx context.Context) {
	ticker := time.NewTicker(c.config.EpochLength)
	defer ticker.Stop()
	for heat, generation := time.Tick(heatEvery), time.Tick(c.config.EpochLength/generations); ; {
		select {
		case <-ctx.Done():
			return
		case <-heat:
			c.announceHot()
		case <-generation:
			c.recent.age()
		case <-ticker.C:
			c.copies.age(uint32(maxAgeEpochs * c.config.Slowdown()))
		}
	}
}

// RecentBytes returns about how much memory the copies for this node's readers take.
func (c *Cache) RecentBytes() int64 { return c.recent.bytes() }

// Bytes returns about how much memory the copies take that this node holds as an owner.
func (c *Cache) Bytes() int64 {
	c.copies.mu.Lock()
	defer c.copies.mu.Unlock()
	return c.copies.bytes
}

// Share sends copies of durable writes to their tables' owners. It does not block, and keeps
// nothing of its argument.
func (c *Cache) Share(copies []table.Copy) {
	view, self, _ := c.config.Standing()
	if view == nil || len(view.Members) == 0 {
		return
	}
	type outbox struct {
		to      member.Member
		message *pb.CacheMessage_Copies
		bytes   int
	}
	flush := func(o *outbox) {
		if o.to.Incarnation == self {
			c.keep(o.message)
		} else {
			c.config.Send(o.to.Address, &pb.CacheMessage{Kind: &pb.CacheMessage_Copies_{Copies: o.message}})
		}
		o.message, o.bytes = nil, 0
	}
	outboxes := map[table.Incarnation]*outbox{}
	var o *outbox
	hot := c.Hot()
	for i, w := range copies {
		if i == 0 || w.Table != copies[i-1].Table {
			owner := placement.Owner(view, w.Table, hot...)
			if o = outboxes[owner.Incarnation]; o == nil {
				o = &outbox{to: owner}
				outboxes[owner.Incarnation] = o
			}
		}
		rows := w.Rows
		if len(rows) > MaxCopyBytes {
			rows = nil
		}
		if o.message == nil {
			o.message = new(pb.CacheMessage_Copies)
		}
		m := o.message
		m.Tables, m.Lengths, m.Rows = append(m.Tables, uint64(w.Table)), append(m.Lengths, uint32(int64(len(w.Rows))+w.PartBytes)), append(m.Rows, rows)
		m.Origins, m.Serials = append(m.Origins, uint64(w.Attempt.Origin)), append(m.Serials, w.Attempt.Serial)
		if o.bytes += len(rows) + copyFraming; o.bytes >= messageBytes {
			flush(o)
		}
	}
	for _, o := range outboxes {
		if o.message != nil {
			flush(o)
		}
	}
}

// keep takes copies whether or not this node thinks that it owns their tables: the sender's
// view may be the newer one.
func (c *Cache) keep(m *pb.CacheMessage_Copies) {
	for from, to := 0, 0; from < len(m.Tables); from = to {
		var size int64
		for ; to < len(m.Tables) && m.Tables[to] == m.Tables[from]; to++ {
			size += int64(m.Lengths[to])
		}
		id := table.ID(m.Tables[from])
		c.copies.add(id, m.Origins[from:to], m.Serials[from:to], m.Rows[from:to])
		c.heat.count(id, size)
		if c.config.OnWrites != nil {
			c.config.OnWrites(id, to-from, size)
		}
	}
}

// Release drops the copies of records that a checkpoint has archived.
func (c *Cache) Release(id table.ID, records []table.Record) {
	for i := range records {
		c.copies.remove(id, records[i].Writes)
	}
	c.copies.tidy(id, 0)
}

// Receive takes a message from another node's Cache, and may keep its bytes. It does not block.
func (c *Cache) Receive(from string, message *pb.CacheMessage) error {
	if m := message.GetCopies(); m != nil {
		if n := len(m.Tables); len(m.Origins) != n || len(m.Serials) != n || len(m.Lengths) != n || len(m.Rows) != n {
			return table.ErrMalformed
		}
		c.keep(m)
	}
	if m := message.GetHot(); m != nil {
		c.heat.hear(m.Tables)
	}
	if m := message.GetRequest(); m != nil {
		if len(m.Origins) != len(m.Serials) || len(m.Serials) > maxRequestWrites {
			return table.ErrMalformed
		}
		c.serve(from, m)
	}
	if m := message.GetAnswer(); m != nil {
		if answer, ok := c.requests.LoadAndDelete(m.Id); ok {
			answer.(chan [][]byte) <- m.Rows
		}
	}
	return nil
}
