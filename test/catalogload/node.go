package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"os"
	"sort"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/mesh"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/sys/socket"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	latency   = 5 * time.Millisecond // as with --cloud
	markEvery = 2 * time.Second
	pollEvery = 100 * time.Millisecond
)

// node stands in for one. The first ones are the holders, and the next ones the uploaders.
// Each is a process, since with one heap for all, its collections held every swap up.
type node struct {
	*catalog.Client
	*site
	index  int
	tables []tableState // the hottest first
	shares []float64    // of the writes that go to each table or a hotter one
	tally
}

// tally is what a node has counted.
type tally struct {
	versions, calls, fromCatalog, toPeers atomic.Int64
	// A follower's wait begins when the holder makes the record, and so includes its swap.
	commits, reads, follows waits
}

// report is a tally's form between processes.
type report struct {
	Counts [4]int64
	Waits  [3][]time.Duration
}

// take returns what has been counted since the last call.
func (t *tally) take() report {
	return report{
		[4]int64{t.versions.Swap(0), t.calls.Swap(0), t.fromCatalog.Swap(0), t.toPeers.Swap(0)},
		[3][]time.Duration{t.commits.take(), t.reads.take(), t.follows.take()},
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// runNode prints its report once the time is over, and goes on until its parent ends.
func runNode(s *site, index int) {
	ctx, n := context.Background(), &node{site: s, index: index, tables: newTables(s), shares: load.Shape{Tables: *tables, PeakDay: *peakDay}.CumulativeShares()}
	n.connect(ctx)
	h := &holder{node: n, group: table.Group(index), packs: make(chan pack, 1024), checkpoints: make(chan checkpoint, *tables)}
	if index < table.DefaultGroups && *aged {
		h.age(ctx)
	}
	s.ready.Add(1)
	began := s.awaitStart()
	check(n.Confirm(ctx)) // for the revision

	go n.WatchRoom(ctx, true, slog.Default())
	go n.KeepFolding(ctx, func() bool { return false }, slog.Default())
	switch uploaders := int(*gap / (4 * time.Millisecond)); { // One makes a pack every 4 ms if it is alone.
	case index < table.DefaultGroups:
		go h.upload(ctx)
		go h.commit(ctx)
	case index < table.DefaultGroups+uploaders:
		go n.watchForLog(ctx)
	}
	if index == nodes-1 {
		go compact(ctx, n.Client)
		go n.mark(ctx)
	}
	if *peakDay && *lookups > 0 {
		tails := n.Tails(512<<20, func(table.Root) {})
		go n.lookUp(ctx, tails)
		go n.follow(ctx, tails.Watch(pollEvery))
	}
	time.Sleep(time.Until(began.Add(*warmup)))
	n.take()
	time.Sleep(*duration)
	check(json.NewEncoder(os.Stdout).Encode(n.take()))
	select {}
}

func (n *node) connect(ctx context.Context) {
	view := n.view()
	address := view.Members[n.index].Address
	peers := mesh.New(mesh.Config{
		Address: address, ServerTLS: n.trust.ServerTLS(), ClientTLS: n.trust.ClientTLS(), Log: slog.Default(),
		OnMessage: func() {}, Refused: func(string) {}, OnSent: func(_ string, bytes int) { n.toPeers.Add(int64(bytes)) },
	})
	config := n.catalogConfig()
	config.Latency, config.OnCall = latency, func() { n.calls.Add(1) }
	config.OnSent, config.OnReceived = func(int) {}, func(bytes int) { n.fromCatalog.Add(int64(bytes)) }
	config.Peers = &catalog.Peers{
		Standing: func() (*member.View, table.Incarnation) { return &view, table.Incarnation(n.index + 1) },
		Send:     func(to string, m *pb.TailMessage) { peers.Send(to, mesh.Tails, m) },
	}
	var err error
	n.Client, err = catalog.Open(config)
	check(err)
	_, err = n.View(ctx) // which tells it to seal values
	check(err)
	listener, err := socket.Listen(address)
	check(err)
	mesh.Handle(peers, mesh.Tails, n.Receive)
	peers.Serve(listener)
}

func (n *node) pick() *tableState { return &n.tables[sort.SearchFloat64s(n.shares, rand.Float64())] }

func (n *node) watchForLog(ctx context.Context) {
	for seen := n.Revision(); ; {
		_ = n.Follow(ctx, seen, func(c catalog.Changes) { seen = c.Through })
	}
}

func compact(ctx context.Context, node *catalog.Client) {
	for revision := int64(0); sleep(ctx, catalog.UntilCompaction()); revision = node.Revision() {
		if worth := node.NeedsCompacting() || node.WorthCompacting(); worth && revision != 0 {
			_ = node.Compact(ctx, revision)
		}
	}
}

func (n *node) mark(ctx context.Context) {
	for sleep(ctx, markEvery) {
		check(n.ForgetLanded(ctx, n.Revision()))
	}
}

func (n *node) lookUp(ctx context.Context, tails *catalog.Tails) {
	for due := time.Now(); sleep(ctx, time.Until(due)); due = due.Add(time.Duration(rand.ExpFloat64() * nodes / *lookups * float64(time.Second))) {
		go func() {
			t := n.pick()
			least := t.landed.Load()
			s, err := tails.Read(catalog.Showing(ctx), t.name, 0)
			check(err)
			if n.reads.add(due); s.Head.Version < least || s.Root.Through+uint64(len(s.Tail)) != s.Head.Version {
				check(fmt.Errorf("%s had version %d, but a read found %d, with %d records after %d", t.name, least, s.Head.Version, len(s.Tail), s.Root.Through))
			}
		}()
	}
}

// follow stands for the node's followers, each of which has a table of its own, and for its one follower of the hottest.
func (n *node) follow(ctx context.Context, watch *catalog.Watch) {
	var followed []table.TailAfter
	for i := range min(load.PeakFollowers, len(n.tables)) {
		if i == 0 || i%nodes == n.index {
			followed = append(followed, table.TailAfter{Table: n.tables[i].id, Version: n.tables[i].landed.Load()})
		}
	}
	for sleep(ctx, 2*time.Millisecond) {
		news, _, err := watch.Next(ctx, followed, nil)
		check(err)
		for i := range news {
			if followed[i].Version += uint64(len(news[i].Records)); news[i].Incomplete {
				followed[i].Version = n.tables[followed[i].Table-1].landed.Load()
			} else if len(news[i].Records) > 0 {
				n.follows.add(time.UnixMicro(news[i].Records[0].Time))
			}
		}
	}
}
