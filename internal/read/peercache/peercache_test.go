package peercache

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/mesh"
	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// cluster delivers each message at once, and like the mesh loses one that is too large.
type cluster struct {
	view     member.View
	nodes    map[string]*Cache
	messages int
	noticed  map[table.ID]int64 // bytes, by the owner
	serial   uint64
}

func newCluster(nodes int, limit int64) *cluster {
	c := &cluster{nodes: map[string]*Cache{}, noticed: map[table.ID]int64{}}
	for i := range nodes {
		me := member.Member{Incarnation: table.Incarnation(i + 1), Address: fmt.Sprint(i)}
		c.view.Members = append(c.view.Members, me)
		c.nodes[me.Address] = New(Config{
			Bytes:    limit,
			Standing: func() (*member.View, table.Incarnation, bool) { return &c.view, me.Incarnation, true },
			Send: func(to string, sent *pb.CacheMessage) {
				var m pb.CacheMessage
				if b := table.Marshal(sent); len(b) <= mesh.MaxMessage && proto.Unmarshal(b, &m) == nil {
					c.messages++
					_ = c.nodes[to].Receive(me.Address, &m)
				}
			},
			OnWrites: func(id table.ID, _ int, size int64) {
				if placement.Owner(&c.view, id) == me {
					c.noticed[id] += size
				}
			},
		})
	}
	return c
}

// write shares, from the first node, one write of so many bytes for each id.
func (c *cluster) write(size int, ids ...table.ID) (writes []table.Write) {
	var copies []table.Copy
	for _, id := range ids {
		c.serial++
		w := table.Copy{Table: id, Attempt: table.Attempt{Origin: 1, Serial: c.serial}, Rows: bytes.Repeat([]byte{byte(c.serial)}, size)}
		copies = append(copies, w)
		writes = append(writes, table.Write{Attempt: w.Attempt, File: table.File{Length: int64(size), Checksum: table.Checksum(w.Rows)}})
	}
	c.nodes["0"].Share(copies)
	return writes
}

func (c *Cache) count(t testing.TB, id table.ID, writes ...table.Write) (found int) {
	pointers, data := make([]*table.Write, len(writes)), make([][]byte, len(writes))
	for i := range writes {
		pointers[i] = &writes[i]
	}
	c.Fetch(t.Context(), id, pointers, data)
	return len(slices.DeleteFunc(data, func(b []byte) bool { return b == nil }))
}

func TestOneMessageGoesToEachOwnerAndAnyNodeFindsTheCopies(t *testing.T) {
	c := newCluster(4, 0)
	var ids []table.ID
	for i := range 100 {
		ids = append(ids, table.ID(1+i%40))
	}
	writes := c.write(100, ids...)
	if c.messages != 3 || len(c.noticed) != 40 || c.noticed[1] != 300 {
		t.Errorf("%d messages, and the owners noticed %v", c.messages, c.noticed)
	}
	for node := range maps.Values(c.nodes) {
		for i, id := range ids {
			if node.count(t, id, writes[i]) != 1 {
				t.Fatalf("write %d was not found", i)
			}
		}
	}
}

func TestLargeWritesAndLargeBatches(t *testing.T) {
	c := newCluster(2, 0)
	id := table.ID(1)
	for placement.Owner(&c.view, id).Address != "1" {
		id++
	}
	if c.write(MaxCopyBytes+1, id); c.noticed[id] != MaxCopyBytes+1 || c.nodes["1"].Bytes() != 0 {
		t.Errorf("the owner noticed %d bytes of a large write, and keeps %d", c.noticed[id], c.nodes["1"].Bytes())
	}
	writes := c.write(MaxCopyBytes, slices.Repeat([]table.ID{id}, 300)...)
	if there, here := c.nodes["1"].count(t, id, writes...), c.nodes["0"].count(t, id, writes...); there != 300 || here != messageBytes/MaxCopyBytes {
		t.Errorf("the owner has %d of 300 writes, and one exchange brought %d", there, here)
	}
}

func TestAPatientFetchWaitsForAnOwnerThatOthersAvoid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(2, 0)
		id := table.ID(1)
		for placement.Owner(&c.view, id).Address != "1" {
			id++
		}
		writes, node := c.write(100, id), c.nodes["0"]
		send := node.config.Send
		node.config.Send = func(to string, m *pb.CacheMessage) {
			m = proto.CloneOf(m)
			go func() { time.Sleep(2 * patience); send(to, m) }()
		}
		if node.count(t, id, writes...) != 0 {
			t.Error("an ordinary fetch waited for a slow owner")
		}
		time.Sleep(2 * patience) // for the late answer
		synctest.Wait()
		data := make([][]byte, 1)
		if node.Fetch(Patiently(t.Context()), id, []*table.Write{&writes[0]}, data); data[0] == nil {
			t.Error("a patient one did not")
		}
	})
}

func TestAFetchOfManyWritesOutwaitsABusyOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(2, 0)
		id := table.ID(1)
		for placement.Owner(&c.view, id).Address != "1" {
			id++
		}
		writes, node := c.write(100, slices.Repeat([]table.ID{id}, 100)...), c.nodes["0"]
		send := node.config.Send
		var delivering sync.Mutex // for the cluster's count of messages
		node.config.Send = func(to string, m *pb.CacheMessage) {
			m = proto.CloneOf(m)
			go func() {
				time.Sleep(700 * time.Millisecond)
				delivering.Lock()
				defer delivering.Unlock()
				send(to, m)
			}()
		}
		if one, all := node.count(t, id, writes[0]), node.count(t, id, writes...); one != 0 || all != len(writes) {
			t.Errorf("the owner gave %d of one write, and %d of %d", one, all, len(writes))
		}
	})
}

func TestAStuckTableFillsNeitherMemoryNorTheOthersRoom(t *testing.T) {
	const limit = 1 << 20
	c := newCluster(1, limit)
	node := c.nodes["0"]
	stuck := c.write(1000, slices.Repeat([]table.ID{1}, 5000)...)
	if node.count(t, 1, stuck[:500]...) != 500 || node.count(t, 2, c.write(1000, 2, 2, 2)...) != 3 {
		t.Error("the stuck table's oldest copies, or the other table's, are missing")
	}
	for id := range table.ID(5000) {
		c.write(1000, id)
	}
	if got := node.Bytes(); got > limit || got < limit*9/10 {
		t.Errorf("it holds %d bytes", got)
	}
}

func TestCopiesGoWhenArchivedOrOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(1, 0)
		node := c.nodes["0"]
		go node.Run(t.Context())
		writes := c.write(100, 1, 1, 1)
		node.Release(1, []table.Record{{Writes: writes[:2]}})
		time.Sleep(maxAgeEpochs * table.EpochLength)
		if node.count(t, 1, writes...) != 1 {
			t.Error("just the write that is not archived should be left")
		}
		if time.Sleep(2 * table.EpochLength); node.Bytes() != 0 {
			t.Errorf("%d bytes are left", node.Bytes())
		}
	})
}

func FuzzMessage(f *testing.F) {
	one := []uint64{1}
	for _, m := range []*pb.CacheMessage{
		{Kind: &pb.CacheMessage_Copies_{Copies: &pb.CacheMessage_Copies{Tables: one, Origins: one, Serials: one, Lengths: []uint32{1}, Rows: [][]byte{{1}}}}},
		{Kind: &pb.CacheMessage_Copies_{Copies: &pb.CacheMessage_Copies{Tables: one}}},
		{Kind: &pb.CacheMessage_Relayed{Relayed: &pb.CacheMessage_Copies{Tables: one, Rows: [][]byte{{1}}}}},
		{Kind: &pb.CacheMessage_Reading_{Reading: &pb.CacheMessage_Reading{Tables: one}}},
		{Kind: &pb.CacheMessage_Request_{Request: &pb.CacheMessage_Request{Table: 1, Serials: one}}},
		{Kind: &pb.CacheMessage_Answer_{Answer: &pb.CacheMessage_Answer{Id: 1, Rows: [][]byte{nil, {1}}}}},
	} {
		f.Add(table.Marshal(m))
	}
	f.Fuzz(func(_ *testing.T, b []byte) {
		var m pb.CacheMessage
		if c := newCluster(1, 0); proto.Unmarshal(b, &m) == nil {
			c.write(10, 1)
			_ = c.nodes["0"].Receive("0", &m)
		}
	})
}

// BenchmarkShare is all that the origin and the owner do for batches of 64 writes of 1 KB.
func BenchmarkShare(b *testing.B) {
	c := newCluster(2, 0)
	id := table.ID(1)
	for placement.Owner(&c.view, id).Address != "1" {
		id++
	}
	copies, archived := make([]table.Copy, 64), []table.Record{{Writes: make([]table.Write, 64)}}
	rows := make([]byte, 1000)
	for b.Loop() {
		for i := range copies {
			c.serial++
			copies[i] = table.Copy{Table: id, Attempt: table.Attempt{Serial: c.serial}, Rows: rows}
			archived[0].Writes[i].Attempt.Serial = c.serial - 60_000
		}
		c.nodes["0"].Share(copies)
		c.nodes["1"].Release(id, archived)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(64*b.N), "ns/write")
}

func TestTwoHotTablesDoNotKeepOneOwner(t *testing.T) {
	c := newCluster(4, 0)
	ids := []table.ID{1, 2}
	for placement.Owner(&c.view, ids[0]) != placement.Owner(&c.view, ids[1]) {
		ids[1]++
	}
	tick := func(bytes int) {
		c.write(MaxCopyBytes, slices.Repeat(ids, bytes/MaxCopyBytes)...)
		for node := range maps.Values(c.nodes) {
			node.announceHot()
		}
	}
	tick(hotBytes)
	for range 2 * hotFor {
		tick(hotBytes / 2)
	}
	writes := c.write(100, ids...)
	for name, node := range c.nodes {
		if node.count(t, ids[0], writes[0])+node.count(t, ids[1], writes[1]) != 2 {
			t.Errorf("node %s did not find the copies", name)
		}
		if before := c.messages; node.count(t, ids[0], writes[0])+node.count(t, ids[1], writes[1]) == 2 && c.messages == before {
			t.Errorf("node %s owns both", name)
		}
	}
	for range hotFor + 2 {
		tick(hotBytes / 4)
	}
	for name, node := range c.nodes {
		if len(node.Hot().Tables) > 0 {
			t.Errorf("node %s still takes %v for hot", name, node.Hot())
		}
	}
}

func TestOnlyABusyNodesFewCopiesForAnOwnerMayWait(t *testing.T) {
	c := newCluster(12, 1<<20)
	first, mayWait := &c.nodes["0"].config, 0
	first.SendSoon = func(to string, m *pb.CacheMessage) {
		mayWait += len(m.GetCopies().Rows)
		first.Send(to, m)
	}
	var ids []table.ID // with other owners than the first node and each other
	for id := table.ID(1); len(ids) < 2; id++ {
		if owner := placement.Owner(&c.view, id); owner.Address != "0" && (ids == nil || owner != placement.Owner(&c.view, ids[0])) {
			ids = append(ids, id)
		}
	}
	if c.write(10, ids...); mayWait != 0 {
		t.Errorf("%d copies of a quiet node may wait", mayWait)
	}
	writes := c.write(10, append(slices.Repeat(ids[:1], manyCopies), ids[1])...)
	if found := c.nodes["0"].count(t, ids[1], writes[manyCopies]); mayWait != 1 || found != 1 {
		t.Errorf("%d copies of a busy node may wait, and the quiet table's owner has %d", mayWait, found)
	}
}

// joinBesideHotTable has a fourth member join, which would own a hot table by chance and by its roles. It returns
// for how many ticks after that all the others still name the earlier owner.
func joinBesideHotTable(t *testing.T, format table.Format, roles placement.Roles) (ticks int) {
	c, id := newCluster(4, 0), table.ID(1)
	for placement.Owner(&c.view, id).Incarnation != 4 {
		id++
	}
	all := c.view.Members
	c.view.Format, c.view.Members = format, all[:3]
	tick := func() (owners []table.Incarnation) {
		c.write(MaxCopyBytes, slices.Repeat([]table.ID{id}, hotBytes/MaxCopyBytes)...)
		for _, m := range c.view.Members {
			c.nodes[m.Address].config.Roles = func() placement.Roles { return roles }
			c.nodes[m.Address].announceHot()
		}
		for _, m := range c.view.Members {
			owners = append(owners, c.nodes[m.Address].Hot().Owner(&c.view, id).Incarnation)
		}
		if owners = slices.Compact(owners); len(owners) > 1 && ticks > 0 {
			t.Fatalf("the members name the owners %v", owners)
		}
		return owners
	}
	tick()
	tick()
	before := tick()
	for c.view.Members = all; ticks < 2*betterFor && slices.Equal(tick(), before); {
		ticks++
	}
	return ticks
}

func TestAHotTableDoesNotMoveBecauseAMemberHasJoined(t *testing.T) {
	if ticks := joinBesideHotTable(t, placement.FormatKeepers, placement.Roles{}); ticks < 2*betterFor {
		t.Errorf("it moved after %d ticks", ticks)
	}
	busy := placement.Roles{Holders: []table.Incarnation{1}, Uploaders: []table.Incarnation{2, 3}}
	if ticks := joinBesideHotTable(t, placement.FormatKeepers, busy); ticks != betterFor {
		t.Errorf("it moved away from an uploader after %d ticks", ticks)
	}
	if ticks := joinBesideHotTable(t, placement.FormatKeepers-1, placement.Roles{}); ticks != 0 {
		t.Errorf("for %d ticks it had another owner than earlier releases would choose", ticks)
	}
}

func TestAKeepersWordKeepsItsBytes(t *testing.T) {
	if got := table.Marshal(&pb.CacheMessage_Hot{Tables: []uint64{1, 2}, Kept: []uint64{2}}); string(got) != "\x0a\x02\x01\x02\x12\x01\x02" {
		t.Errorf("they are now %q", got)
	}
}
