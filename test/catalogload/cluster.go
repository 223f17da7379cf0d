package main

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sort"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/local/etcd"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	nodes, columns = 12, 8
	latency        = 5 * time.Millisecond // as with --cloud
	markEvery      = 2 * time.Second
	pollEvery      = 100 * time.Millisecond
	zones, hop     = 3, 500 * time.Microsecond
)

// cluster stands in for the nodes. The first ones are the holders, and the next ones the uploaders.
type cluster struct {
	nodes  [nodes]*catalog.Client
	tables []tableState // the hottest first
	shares []float64    // of the writes that go to each table or a hotter one
	fail   func(error)

	view member.View

	versions, calls, received, fromPeers atomic.Int64
	// A follower's wait begins when the holder makes the record, and so includes its swap.
	commits, reads, follows waits
}

func newCluster(ctx context.Context, m *members, fail func(error)) (_ *cluster, err error) {
	c := &cluster{tables: make([]tableState, *tables), shares: load.Shape{Tables: *tables, PeakDay: *peakDay}.CumulativeShares(), fail: fail}
	config := catalog.Config{
		TLS: m.trust.ClientTLS(), Latency: latency,
		OnCall: func() { c.calls.Add(1) }, OnSent: func(int) {}, OnReceived: func(n int) { c.received.Add(int64(n)) },
	}
	for _, address := range m.addresses {
		for began := time.Now(); !etcd.Serving(ctx, address, m.trust) && time.Since(began) < time.Minute; {
			time.Sleep(pollEvery)
		}
		config.Endpoints = append(config.Endpoints, "https://"+address)
	}
	c.view = member.View{ID: 1, Format: table.Format(*format)}
	for i := range c.nodes {
		c.view.Members = append(c.view.Members, member.Member{Incarnation: table.Incarnation(i + 1), Address: strconv.Itoa(i), Zone: strconv.Itoa(i % zones)})
		config.Peers = c.peersOf(i)
		if c.nodes[i], err = catalog.Open(config); err != nil {
			return nil, err
		}
	}
	return c, c.createTables(ctx)
}

func (c *cluster) peersOf(node int) *catalog.Peers {
	return &catalog.Peers{
		Standing: func() (*member.View, table.Incarnation) { return &c.view, table.Incarnation(node + 1) },
		Send: func(address string, m *pb.TailMessage) {
			to, _ := strconv.Atoi(address)
			c.fromPeers.Add(int64(proto.Size(m)))
			m = proto.CloneOf(m)
			time.AfterFunc(hop, func() { c.check(c.nodes[to].Receive(strconv.Itoa(node), m)) })
		},
	}
}

func (c *cluster) createTables(ctx context.Context) error {
	var schema table.Schema
	for i := range columns {
		schema = append(schema, table.Column{Name: fmt.Sprint("column_", i), Type: table.Type{Primitive: table.String}})
	}
	var all []table.Snapshot
	for i := range c.tables {
		t := &c.tables[i]
		t.id, t.name = table.ID(i+1), fmt.Sprint("bench_", i)
		t.root = table.NewRoot(t.name, schema)
		all = append(all, table.Snapshot{ID: t.id, Root: t.root})
	}
	return c.nodes[0].Overwrite(ctx, catalog.Contents{Tables: all, View: c.view, Epoch: 1})
}

func (c *cluster) pick() *tableState { return &c.tables[sort.SearchFloat64s(c.shares, rand.Float64())] }

func (c *cluster) check(err error) bool {
	if err != nil {
		c.fail(err)
	}
	return err == nil
}

func (c *cluster) size(ctx context.Context) int64 {
	size, _ := c.nodes[0].Size(ctx)
	return size
}

func (c *cluster) start(ctx context.Context) {
	var holders []*holder
	var aging sync.WaitGroup
	for _, node := range c.nodes {
		_, err := node.View(ctx) // which tells it to seal values
		c.check(err)
	}
	for g := range table.Group(table.DefaultGroups) {
		h := &holder{cluster: c, group: g, packs: make(chan pack, 1024), checkpoints: make(chan checkpoint, *tables)}
		if holders = append(holders, h); *aged {
			aging.Go(func() { h.age(ctx) })
		}
	}
	aging.Wait()
	c.check(c.nodes[0].ForgetLanded(ctx, c.nodes[0].Revision()))
	began := c.nodes[0].Revision()
	c.check(c.nodes[0].Compact(ctx, began)) // or the garbage of ageing would put the next one off
	for _, h := range holders {
		go h.upload(ctx)
		go h.commit(ctx)
	}
	// An uploader makes a pack every 4 ms if it is alone.
	for _, uploader := range c.nodes[table.DefaultGroups:][:*gap/(4*time.Millisecond)] {
		go func() {
			for seen := began; ctx.Err() == nil; {
				_ = uploader.Follow(ctx, seen, func(c catalog.Changes) { seen = c.Through })
			}
		}()
	}
	go compact(ctx, c.nodes[0])
	go c.mark(ctx, c.nodes[0])
	for _, node := range c.nodes {
		go node.WatchRoom(ctx, true, slog.Default())
		go node.KeepFolding(ctx, func() bool { return false }, slog.Default())
		if *peakDay && *lookups > 0 {
			tails := node.Tails(512<<20, func(table.Root) {})
			go c.lookUp(ctx, tails)
			go c.follow(ctx, node, tails.Watch(pollEvery))
		}
	}
}

func compact(ctx context.Context, node *catalog.Client) {
	for revision := int64(0); sleep(ctx, catalog.UntilCompaction()); revision = node.Revision() {
		if worth := node.NeedsCompacting() || node.WorthCompacting(); worth && revision != 0 {
			_ = node.Compact(ctx, revision)
		}
	}
}

func (c *cluster) mark(ctx context.Context, node *catalog.Client) {
	for sleep(ctx, markEvery) {
		c.check(node.ForgetLanded(ctx, node.Revision()))
	}
}

func (c *cluster) lookUp(ctx context.Context, tails *catalog.Tails) {
	for due := time.Now(); sleep(ctx, time.Until(due)); due = due.Add(time.Duration(rand.ExpFloat64() * nodes / *lookups * float64(time.Second))) {
		go func() {
			t := c.pick()
			least := t.landed.Load()
			s, err := tails.Read(catalog.Showing(ctx), t.name, 0)
			isRight := s.Head.Version >= least && s.Root.Through+uint64(len(s.Tail)) == s.Head.Version
			if c.reads.add(due); c.check(err) && !isRight {
				c.fail(fmt.Errorf("%s had version %d, but a read found %d, with %d records after %d", t.name, least, s.Head.Version, len(s.Tail), s.Root.Through))
			}
		}()
	}
}

// follow stands for one node's followers, each of which has a table of its own, and for its one follower of the hottest.
func (c *cluster) follow(ctx context.Context, node *catalog.Client, watch *catalog.Watch) {
	var followed []table.TailAfter
	for i := range min(load.PeakFollowers, len(c.tables)) {
		if i == 0 || c.nodes[i%nodes] == node {
			followed = append(followed, table.TailAfter{Table: c.tables[i].id, Version: c.tables[i].landed.Load()})
		}
	}
	for sleep(ctx, 2*time.Millisecond) {
		news, _, err := watch.Next(ctx, followed, nil)
		for i := 0; c.check(err) && i < len(news); i++ {
			if followed[i].Version += uint64(len(news[i].Records)); news[i].Incomplete {
				followed[i].Version = c.tables[followed[i].Table-1].landed.Load()
			} else if len(news[i].Records) > 0 {
				c.follows.add(time.UnixMicro(news[i].Records[0].Time))
			}
		}
	}
}
