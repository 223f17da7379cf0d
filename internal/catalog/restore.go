package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/turntable-db/turntable/internal/catalog/tail"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// Contents is all that a catalog holds while no node runs.
type Contents struct {
	Cluster string
	Groups  int // the default if zero
	Epoch   table.Epoch
	View    member.View
	// Tables must each have the record of their head in their tail.
	Tables []table.Snapshot
	// LastTable is at least the highest id that any table has had.
	LastTable table.ID
	Settings  map[string][]byte
	// Traces are from Client.Traces.
	Traces []string
	// Since, unless it is zero, is the revision at which the catalog was read in order to make these contents.
	Since int64
}

// Topics returns those among the settings that can be read.
func (all *Contents) Topics() map[string]Topic {
	topics := map[string]Topic{}
	for key, value := range all.Settings {
		var topic Topic
		if name, ok := strings.CutPrefix(settingPrefix+key, topicPrefix); ok && json.Unmarshal(value, &topic) == nil {
			topics[name] = topic
		}
	}
	return topics
}

// ErrInUse means that the catalog has changed since a restore read it.
var ErrInUse = errors.New("a node or another restore has used the catalog meanwhile: stop them all, and run this again")

// tracePrefixes start the keys without values that tables leave behind when they lose a name.
var tracePrefixes = []string{formerPrefix, forgottenPrefix, unorderedPrefix, namespacePrefix}

// Traces returns the keys that remember namespaces, and which tables have had which names, the latter oldest first.
func (c *Client) Traces(ctx context.Context) (keys []string, _ error) {
	for _, prefix := range tracePrefixes {
		resp, err := c.do(ctx, getAll(prefix))
		if err != nil {
			return nil, err
		}
		slices.SortStableFunc(found(resp, 0), func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) })
		for _, kv := range found(resp, 0) {
			keys = append(keys, string(kv.Key[len(Prefix):]))
		}
	}
	sole, err := c.soleTraces(ctx)
	return append(keys, sole...), err
}

// Life returns what names the catalog's last restore, and its history. Both are empty before the first.
// A restore changes its name before anything else, so two equal ones show that none has begun in between.
func (c *Client) Life(ctx context.Context) (restore, history string, _ error) {
	resp, err := c.do(ctx, get(restoreKey), get(historyKey))
	if err != nil {
		return "", "", err
	}
	return string(valueOf(resp, 0)), string(valueOf(resp, 1)), nil
}

// Groups returns the number of groups of tables that the cluster began with, or 0 if the catalog is empty.
func (c *Client) Groups(ctx context.Context) (int, error) {
	resp, err := c.do(ctx, get(groupsKey))
	if err != nil {
		return 0, err
	}
	return int(numberAtEnd(valueOf(resp, 0))), nil
}

// TableIDs returns the id of every table, in order, whether or not its root can be read.
func (c *Client) TableIDs(ctx context.Context) (ids []table.ID, _ error) {
	keys := getAll(rootPrefix)
	keys.GetRequestRange().KeysOnly = true
	resp, err := c.do(ctx, keys)
	if err != nil {
		return nil, err
	}
	for _, kv := range found(resp, 0) {
		ids = append(ids, tableOfRoot(kv))
	}
	return slices.Compact(ids), nil
}

// Within etcd's default limits on a transaction.
const (
	maxLoadOperations = 100
	maxLoadBytes      = 512 << 10
)

// settingsInARow are sent in order, beside others. Each token has two.
const settingsInARow = 10 * maxLoadOperations

// Overwrite replaces everything under Prefix. It takes many transactions, but the cluster's
// id goes first and comes back last, and no node starts on a catalog without it.
//
// It changes nothing, and fails with ErrInUse, if any key has been written after all.Since.
// It stops with that error if another restore begins meanwhile.
func (c *Client) Overwrite(ctx context.Context, all Contents) error {
	// Sent once each: a repeat that arrived late could undo what follows it.
	send := func(conditions []*pb.Compare, operations ...*pb.RequestOp) error {
		resp, err := c.txn(ctx, readPatience, &pb.TxnRequest{Compare: conditions, Success: operations})
		if err == nil && !resp.Succeeded {
			return ErrInUse
		}
		return err
	}
	var unchanged []*pb.Compare
	if all.Since != 0 {
		unchanged = append(unchanged, unchangedSince(all.Since, Prefix, endOf(Prefix)))
	}
	id := append(number(uint64(all.Epoch)), rand.Text()...)
	// etcd refuses a transaction that both deletes and puts a key.
	if err := send(unchanged, remove(Prefix, restoreKey), put(restoreKey, id), remove(restoreKey+"\x00", endOf(Prefix))); err != nil {
		return err
	}
	c.router.seals.on.Store(all.View.Format.Allows(table.FormatSeals))
	puts := putFormatsReached(all.View.Format)
	groups := cmp.Or(all.Groups, table.DefaultGroups)
	var heads [table.MaxGroups]table.GroupHead
	written := map[string]bool{}
	for _, t := range all.Tables {
		for _, p := range putTable(t.ID, &t.Root) {
			// Tables share their namespace's key, and etcd refuses a transaction that puts a key twice.
			if key := string(p.GetRequestPut().Key); !written[key] {
				puts, written[key] = append(puts, p), true
			}
		}
		puts = append(puts, putTail(&t, all.View.Format)...)
		if head := &heads[t.ID.Group(cmp.Or(all.View.Groups, groups))]; head.Ticket.Less(t.Head.Ticket) {
			*head = table.GroupHead{Ticket: t.Head.Ticket, Sequence: 1} // so that no table's tickets fall
		}
		all.LastTable = max(all.LastTable, t.ID)
	}
	for g, head := range heads {
		if head.Sequence > 0 {
			puts = append(puts, put(groupKey(table.Group(g)), encodeGroupHead(head)))
		}
	}
	// The revisions of one name's notes tell which table had it last, so each of those begins a transaction.
	begins, names := map[*pb.RequestOp]bool{}, map[string]bool{}
	for _, trace := range all.Traces {
		if key := Prefix + trace; !written[key] {
			p := put(key, all.Settings[nameSetSetting(key)])
			if rest, ok := strings.CutPrefix(key, formerPrefix); ok {
				name, _, _ := strings.Cut(rest, "/")
				begins[p], names[name] = names[name], true
			}
			puts, written[key] = append(puts, p), true
		}
	}
	puts = append(puts, put(idBaseKey, number(uint64(all.LastTable))), putFormer(everyName, 0, all.Epoch))
	var settings []*pb.RequestOp
	for _, key := range slices.Sorted(maps.Keys(all.Settings)) {
		if !strings.HasPrefix(key, nameSetSettings) {
			settings = append(settings, put(settingPrefix+key, all.Settings[key]))
		}
	}
	last := append(append(putView(&all.View), put(epochKey, number(uint64(all.Epoch)))), putIdentity(all.Cluster, groups)...)

	ours := func(some []*pb.RequestOp) error { return send([]*pb.Compare{is(restoreKey, id)}, some...) }
	if err := inChunks(ctx, settings, settingsInARow, func(_ context.Context, some []*pb.RequestOp) error { return inTransactions(some, nil, ours) }); err != nil {
		return err
	}
	return inTransactions(append(puts, last...), begins, ours)
}

// putTail stores a restored table's records, in lists if the format has those.
func putTail(t *table.Snapshot, format table.Format) (puts []*pb.RequestOp) {
	var listed tail.Move
	for _, r := range t.Tail {
		if r.Anchor = 0; format.Allows(tail.Format) { // The anchor is a revision of another catalog.
			listed.Records = append(listed.Records, Landing{Table: t.ID, Version: r.Version, Record: table.Marshal(r.CatalogProto())})
		} else {
			puts = append(puts, putRecord(t.ID, &r))
		}
	}
	for _, list := range listed.Lists() {
		puts = append(puts, putList(list))
	}
	return puts
}

// inTransactions sends some puts in order, as many at a time as etcd takes.
func inTransactions(puts []*pb.RequestOp, begins map[*pb.RequestOp]bool, send func([]*pb.RequestOp) error) error {
	for len(puts) > 0 {
		n, size := 1, len(puts[0].GetRequestPut().Value)
		for ; n < min(len(puts), maxLoadOperations); n++ {
			if size += len(puts[n].GetRequestPut().Value); size > maxLoadBytes || begins[puts[n]] {
				break
			}
		}
		if err := send(puts[:n]); err != nil {
			return err
		}
		puts = puts[n:]
	}
	return nil
}

// AnyNodeRuns asks the members for heartbeat records, and reports whether one comes within wait.
// A new view counts too: only a node makes one, and one that removes a member removes all the records.
func (c *Client) AnyNodeRuns(ctx context.Context, wait time.Duration) (bool, error) {
	view, err := c.View(ctx)
	if err != nil || len(view.Members) == 0 {
		return false, err
	}
	asked, err := c.do(ctx, put(requestKey, nil))
	if err != nil {
		return false, err
	}
	time.Sleep(wait)
	resp, err := c.retry(ctx, &pb.TxnRequest{Compare: viewIs(view.ID), Success: []*pb.RequestOp{getAll(heartbeatPrefix)}})
	if err != nil || !resp.Succeeded {
		return err == nil, err
	}
	for _, kv := range found(resp, 0) {
		if kv.ModRevision > asked.Header.Revision {
			return true, nil
		}
	}
	return false, nil
}
