package coordinator

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/server/kafka/group"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
	"github.com/turntable-db/turntable/internal/write/remove"
)

// Each shard has a log of numbered entries in the table table.ConsumerGroups. An entry is one write, so it is as
// durable as any other. It has a row without a group, and then a row for each group that has changed.
//
// The write's key is its shard and number. So of two nodes that both think they are the coordinator, only one can write
// the next entry, and only a node that has read all earlier ones can. Keys are forgotten in the end, but a write also
// names the epoch in which its node last knew itself to be up to date, and is refused if that is too long ago.
//
// Now and then an entry is a snapshot, with all of the shard's groups. The entries before it are then deleted.

var columns = table.Schema{
	{Name: "shard", Type: table.Type{Primitive: table.Int}, Required: true},
	{Name: "entry", Type: table.Type{Primitive: table.Long}, Required: true},
	{Name: "snapshot", Type: table.Type{Primitive: table.Boolean}},
	{Name: "group", Type: table.Type{Primitive: table.String}},
	{Name: "change", Type: table.Type{Primitive: table.JSON}},
}

type row struct {
	Shard    int           `json:"shard"`
	Entry    int64         `json:"entry"`
	Snapshot bool          `json:"snapshot,omitempty"` // only in an entry's first row
	Group    string        `json:"group,omitempty"`
	Change   *group.Change `json:"change,omitempty"`
}

const (
	// A snapshot is due once the entries since the last one weigh this much, and twice as much as the shard.
	snapshotAfter = 256 << 10
	// entryWeight is what an entry weighs beside its bytes.
	entryWeight = 256
	// logWait bounds a read, a delete and the creation of the table. A write has deadlines of its own.
	logWait = 30 * time.Second
)

var errDeposed = errors.New("another node has written to this shard's log")

// Writes is what this package needs of *write.Service.
type Writes interface {
	Epoch() table.Epoch
	Prepare(ctx context.Context, name string, parse func(table.Root) (rows.File, error)) (write.Write, error)
	Append(write.Write) (table.Receipt, error)
}

// Rows is what it needs of *scan.Result.
type Rows interface {
	Batches(context.Context) iter.Seq2[*rows.Batch, error]
}

// Logs reads and writes the shards' logs.
type Logs struct {
	Writes Writes
	Open   func(ctx context.Context, name string, q scan.Query) (Rows, error)
	Delete func(context.Context, remove.Request) (remove.Result, error)
	// Create returns once a table with that name exists, and would outlive the catalog.
	Create func(context.Context, table.Root) error

	created atomic.Bool
	// taken has, for some shards, the last entry that was refused because its number was in use.
	// If a later read lacks that entry it has been given up, and the log goes on after it.
	taken sync.Map
}

// cursor is the end of one shard's log, as far as this node knows.
type cursor struct {
	shard  int
	entry  int64       // 0 if it has none
	asOf   table.Epoch // had begun before any later entry landed
	weight int         // of the entries after the last snapshot
}

func (c cursor) snapshotDue(shardBytes int) bool {
	return c.entry == 0 || c.weight > max(snapshotAfter, 2*shardBytes)
}

// read returns a shard's groups, with every change that has been acknowledged.
func (l *Logs) read(ctx context.Context, shard int) (map[string]*group.Group, cursor, error) {
	ctx, cancel := context.WithTimeout(ctx, logWait)
	defer cancel()
	groups, end := map[string]*group.Group{}, cursor{shard: shard, asOf: max(l.Writes.Epoch(), 1)}
	ofShard := fmt.Sprint("shard.eq.", shard)
	taken, _ := l.taken.LoadOrStore(shard, int64(0))

	// Deleted entries stay in the table's files for days, so the start is found first, from the small columns alone.
	q := scan.Query{Where: []string{ofShard}, Columns: []string{"entry", "snapshot", "group", "change"}}
	err := l.each(ctx, scan.Query{Where: []string{ofShard, "snapshot.eq.true"}, Columns: []string{table.VersionColumn}}, func(v []rows.Vector, i int) error {
		q.After = uint64(v[0].Int(i)) - 1
		return nil
	})
	if errors.Is(err, table.ErrNotFound) {
		return groups, end, nil
	} else if err != nil {
		return nil, end, err
	}
	var snapshot int64
	err = l.each(ctx, q, func(v []rows.Vector, i int) error {
		if end.entry = v[0].Int(i); !v[1].IsNull(i) {
			clear(groups)
			snapshot, end.weight = end.entry, 0
		}
		if v[2].IsNull(i) {
			end.weight += entryWeight
			return nil
		}
		name, change := string(v[2].Bytes(i)), group.Change{}
		if err := json.Unmarshal(v[3].Bytes(i), &change); err != nil {
			return fmt.Errorf("entry %d of shard %d in %s: %w", end.entry, shard, table.ConsumerGroups, err)
		}
		if groups[name] == nil {
			groups[name] = group.New("")
		}
		if groups[name].Apply(change); !groups[name].Exists() {
			delete(groups, name)
		}
		if end.entry != snapshot {
			end.weight += len(v[3].Bytes(i))
		}
		return nil
	})
	end.entry = max(end.entry, taken.(int64))
	return groups, end, err
}

func (l *Logs) each(ctx context.Context, q scan.Query, visit func(columns []rows.Vector, row int) error) error {
	q.Limit = -1
	result, err := l.Open(ctx, table.ConsumerGroups, q)
	if err != nil {
		return err
	}
	for batch, err := range result.Batches(ctx) {
		for i := 0; err == nil && i < batch.Rows; i++ {
			err = visit(batch.Columns, i)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// entry is one that is ready to be written.
type entry struct {
	after    cursor
	snapshot bool
	body     []byte
}

func encode(after cursor, snapshot bool, changes map[string]group.Change) entry {
	var body bytes.Buffer
	out := json.NewEncoder(&body)
	out.SetEscapeHTML(false)
	_ = out.Encode(row{Shard: after.shard, Entry: after.entry + 1, Snapshot: snapshot}) // Nothing in a row can fail.
	for name, change := range changes {
		_ = out.Encode(row{Shard: after.shard, Entry: after.entry + 1, Group: name, Change: &change})
	}
	return entry{after, snapshot, body.Bytes()}
}

// append returns the log's new end. After any error the log must be read again.
func (l *Logs) append(ctx context.Context, e entry) (cursor, error) {
	ctx, cancel := context.WithTimeout(ctx, logWait)
	defer cancel()
	end := cursor{shard: e.after.shard, entry: e.after.entry + 1, asOf: max(l.Writes.Epoch(), 1)}
	if !e.snapshot {
		end.weight = e.after.weight + entryWeight + len(e.body)
	}
	if longIdle := end.asOf > e.after.asOf+table.RequestEpochs/2; longIdle {
		_, found, err := l.read(ctx, end.shard)
		if err != nil {
			return end, err
		} else if found.entry != e.after.entry {
			return end, errDeposed
		}
		e.after = found
	}
	if !l.created.Load() { // Even if the table is there, the node that made it may have died halfway.
		if err := l.Create(ctx, table.NewRoot(table.ConsumerGroups, columns)); err != nil {
			return end, err
		}
		l.created.Store(true)
	}
	w, err := l.Writes.Prepare(ctx, table.ConsumerGroups, func(root table.Root) (rows.File, error) { return rows.FromNDJSON(root.Schema, e.body) })
	if err != nil {
		return end, err
	}
	// With a random digest, another node's entry is never taken for a repeat of this one.
	w.Name, w.Digest = table.Name{Kind: table.ByKey, Key: fmt.Sprintf("shard-%d/%d", end.shard, end.entry)}, table.Digest([]byte(rand.Text()))
	w.Began = e.after.asOf
	if _, err = l.Writes.Append(w); errors.Is(err, table.ErrNameReused) {
		l.taken.Store(end.shard, end.entry)
		err = errDeposed
	}
	return end, err
}

// trim deletes the entries before a snapshot that has landed. It is harmless however late it comes.
func (l *Logs) trim(ctx context.Context, snapshot cursor) error {
	ctx, cancel := context.WithTimeout(ctx, logWait)
	defer cancel()
	_, err := l.Delete(ctx, remove.Request{
		Table: table.ConsumerGroups, Where: []string{fmt.Sprint("shard.eq.", snapshot.shard), fmt.Sprint("entry.lt.", snapshot.entry)},
		Authorize: func() (string, error) { return "", nil },
	})
	return err
}
