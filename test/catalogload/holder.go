package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/maintain"
	"github.com/turntable-db/turntable/internal/table"
)

// These are as in packages commit and maintain.
const (
	swapVersions, swapWrites = 500, 7000
	quietWrites              = 256
)

// tableState belongs to its group's holder, but for id, name and landed.
type tableState struct {
	id     table.ID
	name   string
	landed *atomic.Uint64

	head table.Head
	root table.Root
	// The tail has so many writes, the first of which landed at since. patience makes tables differ in when that is too much.
	writes    int
	since     time.Time
	patience  float64
	archiving bool
}

func (t *tableState) isDue() bool {
	age := float64(time.Since(t.since)) / float64(table.EpochLength) / t.patience
	if *peakDay && t.writes < quietWrites {
		age /= *slowdown
	}
	return t.writes >= maintain.DefaultLimits.TailWrites || float64(t.writes)*age >= maintain.DefaultLimits.TailWriteEpochs
}

// pack has the number of writes for each of a group's tables.
type pack struct {
	durable time.Time
	convoys map[*tableState]int
}

type checkpoint struct {
	table   *tableState
	through uint64
}

type holder struct {
	*node
	group       table.Group
	head        table.GroupHead
	packs       chan pack
	checkpoints chan checkpoint
}

func (h *holder) upload(ctx context.Context) {
	for due := time.Now(); ctx.Err() == nil; due = due.Add(*gap) {
		p := pack{durable: due.Add(rand.N(*gap)), convoys: map[*tableState]int{}}
		for range int(*writes * gap.Seconds()) {
			if t := h.pick(); t.id.Group(table.DefaultGroups) == h.group {
				p.convoys[t]++
			}
		}
		time.Sleep(time.Until(p.durable))
		h.packs <- p
	}
}

func (h *holder) commit(ctx context.Context) {
	for ctx.Err() == nil {
		s := h.newSwap()
		var packs []pack
		for n := 0; packs == nil || len(h.packs) > 0 && len(s.Versions) < swapVersions && n < swapWrites; {
			packs = append(packs, <-h.packs)
			n += h.addPack(ctx, s, packs[len(packs)-1])
		}
		for range min(len(h.checkpoints), 16) {
			c := <-h.checkpoints
			change := table.Change{Kind: table.Checkpoint, Base: c.table.root.Manifest, Manifest: fmt.Sprintf("%060d", c.through), Through: c.through}
			add(s, c.table, change, []table.Write{{}})
			c.table.archiving = false
		}
		h.send(ctx, s)
		for _, p := range packs {
			h.commits.add(p.durable)
		}
		for _, v := range s.Versions {
			if v.Root != nil {
				time.AfterFunc(h.TrimDelay(), func() { check(h.Trim(ctx, v.Table, v.Root.Through)) })
			}
		}
	}
}

func (h *holder) newSwap() *table.Swap {
	return &table.Swap{Group: h.group, View: 1, Parent: h.head, Ticket: table.Ticket{Counter: 1, Incarnation: table.Incarnation(h.group + 1)}, Oldest: 1}
}

func (h *holder) send(ctx context.Context, s *table.Swap) {
	refusal, head, err := h.Swap(ctx, s)
	check(err)
	if h.head = head; refusal != table.NotRefused {
		check(fmt.Errorf("a swap was refused: %s", refusal))
	}
	h.versions.Add(int64(len(s.Versions)))
	for _, v := range s.Versions {
		h.tables[v.Table-1].landed.Store(v.Record.Version)
	}
}

func newPack() string { return fmt.Sprintf("%s%060d", table.PackPrefix, rand.Uint64()) }

// newConvoy returns n writes that follow so many others in a pack.
func newConvoy(pack string, before, n int) []table.Write {
	convoy := make([]table.Write, n)
	for i := range convoy {
		convoy[i] = table.Write{
			Name: newName(), Digest: rand.Uint64(), Rows: 5,
			Attempt: table.Attempt{Origin: 1, Serial: 1<<24 + rand.N[uint64](1<<12)},
			File:    table.File{Object: pack, Offset: int64(before+i) * 300, Length: 300, Checksum: rand.Uint32()},
		}
	}
	return convoy
}

// addPack returns how many writes it has added.
func (h *holder) addPack(ctx context.Context, s *table.Swap, p pack) (total int) {
	object := newPack()
	for t, n := range p.convoys {
		add(s, t, table.Change{Kind: table.Append}, newConvoy(object, total, n))
		if t.writes == 0 {
			t.since, t.patience = time.Now(), 0.6+0.8*rand.Float64()
		}
		if t.writes, total = t.writes+n, total+n; !t.archiving && t.isDue() {
			t.writes, t.archiving = 0, true
			go h.archive(ctx, t)
		}
	}
	return total
}

// archive stands for the table's owner, whose read costs the catalog the same.
func (h *holder) archive(ctx context.Context, t *tableState) {
	const uploads = 300 * time.Millisecond
	s, err := h.ReadID(ctx, t.id, 0)
	check(err)
	time.Sleep(uploads)
	h.checkpoints <- checkpoint{t, s.Head.Version}
}

func add(s *table.Swap, t *tableState, change table.Change, writes []table.Write) {
	r := &table.Record{Kind: change.Kind, Change: change, Writes: writes, Time: time.Now().UnixMicro(), Ticket: s.Ticket, Node: "node-1", Epoch: s.Oldest, MadeIn: s.Oldest}
	r.Follow(t.head)
	v := table.Version{Table: t.id, Record: r}
	if t.head = r.Head(); change.Kind != table.Append {
		t.root, _ = t.root.Apply(change)
		v.Root = new(t.root)
	}
	s.Versions = append(s.Versions, v)
}

func newName() table.Name {
	depot := fmt.Sprintf("depot-%d-3w5e11264sgsf", rand.N(load.PeakDepots))
	if rand.N(2) == 0 {
		return table.Name{Kind: table.ByProducer, Key: depot, Sequence: rand.N[uint64](300)}
	}
	return table.Name{Kind: table.ByKey, Key: fmt.Sprintf("%s:%x-%x", depot, rand.Uint64(), rand.Uint64())}
}
