package catalog

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Definitions are what stays in the catalog until a user removes it: tables, columns, tokens and the like. growthLimit is meant
// for those, but etcd reports one size, which also has the tables' tails and its own history. Steady writes alone can take that
// over the limit. So a node that would refuse a definition first weighs those that there are, by reading them.
//
// If they fit, it takes a small allowance of new ones until it weighs again. That also bounds what a burst of changes
// adds to etcd's history, which no weighing sees.

const (
	// A weighing stands for a second for each weighedBytes that it has found, within these bounds. Two compactions fit into the shorter.
	shortestRest, longestRest = 3 * CompactEvery, 5 * time.Minute
	// allowanceShare is the part of growthLimit that one node may add on the strength of one weighing.
	allowanceShare = 64

	// keyOverhead is about what etcd stores with each key. Its pages are then about pageFill full.
	keyOverhead, pageFill = 64, 2.0 / 3
	// One read of a weighing asks for about weighedBytes, going by the read before it.
	weighedBytes, fewestWeighed, mostWeighed = 1 << 20, 8, 256
)

// scales has a client's latest weighing. There is one at a time, which all who ask share.
type scales struct {
	mu    sync.Mutex
	last  *weighing
	added atomic.Int64 // bytes of definitions that this client has stored since that began
}

// weighing is one count of the definitions. The other fields are set once done is closed.
type weighing struct {
	done    chan struct{}
	bytes   int64
	known   bool // false if it has failed, or if something other than writes may be what else is in use
	expires time.Time
}

func (w *weighing) expired() bool {
	select {
	case <-w.done:
		return time.Now().After(w.expires)
	default:
		return false
	}
}

// note counts what a transaction stores, if it is a change of definitions.
func (s *scales) note(req *pb.TxnRequest) {
	if !slices.ContainsFunc(req.Success, func(op *pb.RequestOp) bool { return string(op.GetRequestPut().GetKey()) == changeKey }) {
		return
	}
	for _, op := range req.Success {
		if p := op.GetRequestPut(); p != nil {
			s.added.Add(weightOf(p.Key, p.Value))
		}
	}
}

func weightOf(key, value []byte) int64 { return int64(len(key) + len(value) + keyOverhead) }

// definitionsFit reports whether they take at most a share of growthLimit, as of the last look at the catalog's size.
func (c *Client) definitionsFit(ctx context.Context, share float64) bool {
	last := c.room.last.Load()
	limit := growthLimit(quotaOf(last))
	room := int64(share * float64(limit))
	if last.GetDbSizeInUse() <= room {
		return true
	}
	if roomForWrites(last) < 0 {
		return false
	}
	w := c.weighing()
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	select {
	case <-w.done:
		return w.known && w.bytes <= room && c.room.scales.added.Add(keyOverhead) <= limit/allowanceShare
	case <-ctx.Done(): // Under a heavy load it takes long. But the catalog may just have been small enough with all its tails.
		return c.room.settled.least() <= room && c.room.scales.added.Add(keyOverhead) <= limit/allowanceShare
	}
}

// weighing returns the one that stands or is under way. It outlives the request that began it.
func (c *Client) weighing() *weighing {
	s := &c.room.scales
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last != nil && !s.last.expired() {
		return s.last
	}
	w := &weighing{done: make(chan struct{})}
	s.last = w
	s.added.Store(0)
	go func() {
		defer close(w.done)
		ctx, cancel := context.WithTimeout(context.Background(), longestRest)
		defer cancel()
		began := time.Now()
		var err error
		if w.bytes, w.known, err = c.weigh(ctx); err != nil {
			w.expires = time.Now().Add(time.Since(began))
		} else {
			w.expires = time.Now().Add(min(max(time.Duration(w.bytes/weighedBytes)*time.Second, shortestRest), longestRest))
		}
	}()
	return w
}

// weigh returns about how much of etcd's file is taken by keys that writes do not add. It stops beyond growthLimit.
func (c *Client) weigh(ctx context.Context) (bytes int64, known bool, err error) {
	if swapped, err := c.do(ctx, getAll(groupPrefix)); err != nil || len(found(swapped, 0)) == 0 {
		return 0, false, err
	}
	if shared, err := c.mayBeShared(ctx); shared || err != nil {
		return 0, false, err
	}
	enough := growthLimit(quotaOf(c.room.last.Load()))
	for _, span := range [][2]string{{Prefix, landedPrefix}, {endOf(landedPrefix), versionPrefix}, {endOf(swapPrefix), endOf(Prefix)}} {
		for from, keys := span[0], int64(fewestWeighed); bytes <= enough; {
			page := getRange(from, span[1])
			page.GetRequestRange().Limit = keys
			resp, err := c.do(ctx, page)
			if err != nil {
				return 0, false, err
			}
			var weight int64
			kvs := found(resp, 0)
			for _, kv := range kvs {
				weight += weightOf(kv.Key, kv.Value)
			}
			if bytes += int64(float64(weight) / pageFill); int64(len(kvs)) < keys {
				break
			}
			from, keys = string(kvs[len(kvs)-1].Key)+"\x00", min(max(keys*weighedBytes/weight, fewestWeighed), mostWeighed)
		}
	}
	return bytes, true, nil
}

// mayBeShared reports whether etcd has keys that are not the cluster's, or does not tell. Those take room that no weighing sees.
func (c *Client) mayBeShared(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	const edge = "\x00" // the first key, and as a range's end the last
	for _, span := range [][2]string{{edge, Prefix}, {endOf(Prefix), edge}} {
		others, err := c.router.current().kv.Range(ctx, &pb.RangeRequest{Key: []byte(span[0]), RangeEnd: []byte(span[1]), CountOnly: true})
		if onlyForRoot(err) || others.GetCount() > 0 {
			return true, nil
		} else if err != nil {
			return false, err
		}
	}
	return false, nil
}
