package coordinator

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/server/quota"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
	"github.com/turntable-db/turntable/internal/write/remove"
	"github.com/turntable-db/turntable/internal/write/topics"
)

// memoryTable keeps a table's promises about keys. It deletes nothing.
type memoryTable struct {
	epoch  atomic.Uint64
	mu     sync.Mutex
	writes []*rows.Batch
	landed map[table.Name]table.Epoch
	// fault, if set, is the next write's error. It lands all the same if that is table.ErrOutcomeUnknown.
	fault atomic.Pointer[error]
	// quotas, if set, is that of the nodes that start from now on.
	quotas *quota.Meter
}

var root = table.NewRoot(table.ConsumerGroups, columns)

func (m *memoryTable) Epoch() table.Epoch { return table.Epoch(m.epoch.Load() + 1) }

func (*memoryTable) Prepare(_ context.Context, _ string, parse func(table.Root) (rows.File, error)) (write.Write, error) {
	file, err := parse(root)
	return write.Write{File: file}, err
}

func (m *memoryTable) Append(w write.Write) (none table.Receipt, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if fault := m.fault.Swap(nil); fault != nil {
		err = *fault
	}
	switch at, taken := m.landed[w.Name]; {
	case taken && m.Epoch() <= at+table.KeyEpochs:
		return none, table.ErrNameReused
	case table.Start{Epoch: w.Began}.TooLongBefore(m.Epoch()):
		return none, table.ErrForgotten
	case err != nil && !errors.Is(err, table.ErrOutcomeUnknown):
		return none, err
	}
	batch, _ := rows.Decode(root.Schema, w.Bytes)
	m.writes, m.landed[w.Name] = append(m.writes, batch), m.Epoch()
	return none, err
}

func exists(context.Context, table.Root) error { return nil }

type batches []*rows.Batch

func (all batches) Batches(context.Context) iter.Seq2[*rows.Batch, error] {
	return func(yield func(*rows.Batch, error) bool) {
		_ = slices.ContainsFunc(all, func(b *rows.Batch) bool { return !yield(b, nil) })
	}
}

// open finds no snapshot, so each log is read from its start.
func (m *memoryTable) open(_ context.Context, _ string, q scan.Query) (Rows, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var found batches
	for _, b := range m.writes {
		if slices.Equal(q.Where, []string{fmt.Sprint("shard.eq.", b.Columns[0].Int(0))}) {
			found = append(found, &rows.Batch{Rows: b.Rows, Columns: b.Columns[1:]})
		}
	}
	return found, nil
}

type anything struct{}

func (anything) Identify(string) (auth.Identity, error)     { return auth.Identity{}, nil }
func (anything) Authorize(string, auth.Right, string) error { return nil }
func (anything) Route(name string) (topics.Route, error)    { return topics.Route{Table: name}, nil }
func (anything) Refresh(context.Context) error              { return nil }

type node struct {
	*Service
	t *testing.T
}

// start returns a node that takes the one at an address for every group's coordinator. Its messages are lost.
func (m *memoryTable) start(t *testing.T, address, coordinator string) node {
	s := New(Config{
		Logs:   &Logs{Writes: m, Create: exists, Open: m.open, Delete: func(context.Context, remove.Request) (remove.Result, error) { return remove.Result{}, nil }},
		Access: &Access{Auth: anything{}, Topics: anything{}}, Address: address, Send: func(string, *pb.GroupMessage) {}, Log: slog.Default(),
		Quotas:     m.quotas,
		Candidates: func() []member.Member { return []member.Member{{Incarnation: 1, Address: coordinator}} },
	})
	go s.Run(t.Context())
	return node{s, t}
}

func withTable(t *testing.T, test func(*testing.T, *memoryTable)) {
	synctest.Test(t, func(t *testing.T) { test(t, &memoryTable{landed: map[table.Name]table.Epoch{}}) })
}

func (n node) commitAs(token, name string, offset int64, metadata string) error {
	time.Sleep(time.Second)
	topic := kmsg.OffsetCommitRequestTopic{Topic: "t"}
	for partition := range int32(16) {
		topic.Partitions = append(topic.Partitions, kmsg.OffsetCommitRequestTopicPartition{Partition: partition, Offset: offset, Metadata: &metadata})
	}
	reply := n.Begin(Request{Group: name, Token: token, Body: &kmsg.OffsetCommitRequest{Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{topic}}}).Await(n.t.Context())
	return kerr.ErrorForCode(reply.Response.(*kmsg.OffsetCommitResponse).Topics[0].Partitions[0].ErrorCode)
}

func (n node) expectCommit(offset int64, want error) {
	n.t.Helper()
	if err := n.commitAs("", "g", offset, ""); !errors.Is(err, want) {
		n.t.Fatalf("the commit of %d got %v, not %v", offset, err, want)
	}
}

// expectOffset lets the node refuse once.
func (n node) expectOffset(want int64) {
	n.t.Helper()
	for range 2 {
		time.Sleep(time.Second)
		r := n.Begin(Request{Group: "g", Body: &kmsg.OffsetFetchRequest{Version: 5}}).Await(n.t.Context()).Response.(*kmsg.OffsetFetchResponse)
		if r.ErrorCode != 0 {
			continue
		} else if got := r.Topics[0].Partitions[0].Offset; got != want {
			n.t.Fatalf("the offset is %d, not %d", got, want)
		}
		return
	}
	n.t.Fatal("the node does not answer")
}

func TestTwoNodesThatBothCoordinateContradictNothing(t *testing.T) {
	for _, epochs := range []uint64{0, 2 * table.KeyEpochs} {
		withTable(t, func(t *testing.T, m *memoryTable) {
			a, b := m.start(t, "a", "a"), m.start(t, "b", "b")
			a.expectCommit(1, nil)
			b.expectOffset(1)
			b.expectCommit(3, nil)
			m.epoch.Add(epochs)
			a.expectCommit(2, kerr.NotCoordinator)
			a.expectOffset(3)
			a.expectCommit(4, nil)
			m.epoch.Add(epochs)
			b.expectOffset(4)
			m.epoch.Add(epochs)
			b.expectCommit(5, nil)
		})
	}
}

func TestALogGoesOnAfterItsLastEntriesHaveBeenGivenUp(t *testing.T) {
	withTable(t, func(t *testing.T, m *memoryTable) {
		a, b := m.start(t, "a", "a"), m.start(t, "b", "b")
		for offset := range int64(3) {
			a.expectCommit(offset+1, nil)
		}
		m.mu.Lock()
		m.writes = m.writes[:1]
		m.mu.Unlock()
		b.expectCommit(4, kerr.NotCoordinator)
		b.expectCommit(4, kerr.NotCoordinator)
		b.expectOffset(1)
		b.expectCommit(4, nil)
		a.expectCommit(5, kerr.NotCoordinator)
		a.expectOffset(4)
	})
}

// pausing lets the table forget its keys between a node's last check and its write.
type pausing struct{ *memoryTable }

func (p pausing) Append(w write.Write) (table.Receipt, error) {
	p.epoch.Add(2 * table.KeyEpochs)
	return p.memoryTable.Append(w)
}

func TestAnEntryIsRefusedAfterAnyPause(t *testing.T) {
	withTable(t, func(t *testing.T, m *memoryTable) {
		late := &Logs{Writes: pausing{m}, Create: exists, Open: m.open}
		_, end, _ := late.read(t.Context(), shardOf("g"))
		m.start(t, "a", "a").expectCommit(1, nil)
		if _, err := late.append(t.Context(), encode(end, true, nil)); err == nil {
			t.Fatal("an empty snapshot has landed over a commit")
		}
	})
}

func TestOnlyWhatIsStoredIsAcknowledgedOrShown(t *testing.T) {
	withTable(t, func(t *testing.T, m *memoryTable) {
		a := m.start(t, "a", "a")
		a.expectCommit(1, nil)
		m.fault.Store(&table.ErrBusy)
		a.expectCommit(2, kerr.NotCoordinator)
		a.expectOffset(1)
		m.fault.Store(&table.ErrOutcomeUnknown)
		a.expectCommit(3, kerr.NotCoordinator)
		a.expectOffset(3)
	})
}

func TestALostJoinIsNoticed(t *testing.T) {
	withTable(t, func(t *testing.T, m *memoryTable) {
		a, b, began := m.start(t, "a", "b"), m.start(t, "b", "b"), time.Now()
		b.Send = func(_ string, m *pb.GroupMessage) { _ = a.Receive("b", m) }
		a.Send = func(_ string, m *pb.GroupMessage) {
			if m.Kind != pb.GroupMessage_REQUEST {
				_ = b.Receive("a", m)
			}
		}
		r := a.Begin(Request{Group: "g", Body: new(kmsg.JoinGroupRequest)}).Await(t.Context()).Response.(*kmsg.JoinGroupResponse)
		if r.ErrorCode != kerr.NotCoordinator.Code || time.Since(began) > 2*time.Second {
			t.Fatalf("it got %d after %v", r.ErrorCode, time.Since(began))
		}
	})
}

func TestOneTokenCannotFillAShard(t *testing.T) {
	withTable(t, func(t *testing.T, m *memoryTable) {
		a, metadata := m.start(t, "a", "a"), strings.Repeat("m", 4096)
		var names []string
		for i, err := 0, error(nil); err == nil; i++ {
			if name := fmt.Sprint(i); shardOf(name) == 0 {
				names, err = append(names, name), a.commitAs("greedy", name, 1, metadata)
			}
			if len(names)*16*len(metadata) > maxShardBytes {
				t.Fatal("nothing was refused")
			}
		}
		if err := errors.Join(a.commitAs("greedy", names[0], 2, metadata), a.commitAs("other", names[len(names)-1], 1, metadata)); err != nil {
			t.Fatal(err)
		}
	})
}
