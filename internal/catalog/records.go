package catalog

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/turntable-db/turntable/internal/catalog/tail"
	"github.com/turntable-db/turntable/internal/table"
)

// A table's own keys are under versionPrefix. One that is just a versionKey holds that version's record. A fold or a restore stores a list instead,
// under the versionKey of its newest version followed by its oldest. So keys that are equal have equal values.

const versionKeySize = len(versionPrefix) + 16

// Landing is a version's record in its stored form, with the revision at which it landed.
type Landing = tail.Landing

// versionKey sorts a table's records newest first, so that its head is a read with a limit of one.
func versionKey(id table.ID, version uint64) string {
	return versionPrefix + string(number(uint64(id))) + string(number(^version))
}

// isRecordKey reports whether a key holds one record, which was written as it landed.
func isRecordKey(key []byte) bool {
	return len(key) == versionKeySize && bytes.HasPrefix(key, []byte(versionPrefix))
}

func putRecord(id table.ID, r *table.Record) *pb.RequestOp {
	return put(versionKey(id, r.Version), table.Marshal(r.CatalogProto()))
}

func putList(list []Landing) *pb.RequestOp {
	return put(versionKey(list[0].Table, list[len(list)-1].Version)+string(number(list[0].Version)), tail.Encode(list))
}

// removeThrough deletes a table's keys that have no record above a version.
func removeThrough(id table.ID, version uint64) *pb.RequestOp {
	return remove(versionKey(id, version), versionKey(id, 0))
}

func tableOfRecords(kv *mvccpb.KeyValue) table.ID {
	return table.ID(binary.BigEndian.Uint64(kv.Key[len(versionPrefix):]))
}

// versionsOf returns the oldest and the newest version under one of a table's keys.
func versionsOf(kv *mvccpb.KeyValue) (oldest, newest uint64) {
	if newest = ^numberAtEnd(kv.Key[:min(len(kv.Key), versionKeySize)]); len(kv.Key) <= versionKeySize {
		return newest, newest
	}
	return max(min(numberAtEnd(kv.Key), newest), newest-min(newest, tail.MaxListRecords-1)), newest
}

// recordsIn returns the records under one of a table's keys, oldest first. If their list is damaged, they all are.
func recordsIn(kv *mvccpb.KeyValue) []Landing {
	id := tableOfRecords(kv)
	oldest, newest := versionsOf(kv)
	if len(kv.Key) <= versionKeySize {
		return []Landing{{Revision: kv.ModRevision, Table: id, Version: newest, Record: kv.Value}}
	}
	list, _ := tail.Decode(kv.Value)
	if n := len(list); n > 0 && list[0].Table == id && list[0].Version == oldest && list[n-1].Version == newest {
		for i := range list {
			list[i].Revision = cmp.Or(list[i].Revision, kv.ModRevision) // A restore leaves them out.
		}
		return list
	}
	list = make([]Landing, newest-oldest+1)
	for i := range list {
		list[i] = Landing{Table: id, Version: oldest + uint64(i), Record: tail.Damaged}
	}
	return list
}

// getRecords reads up to limit of a table's keys, newest first, from those that end at the version newest down to the one above after.
func getRecords(id table.ID, newest, after uint64, limit int) *pb.RequestOp {
	operation := getRange(versionKey(id, newest), versionKey(id, after))
	operation.GetRequestRange().Limit = int64(limit)
	return operation
}

// tailRead is some of a table's records. They are all there, newest first, only once Client.complete has been given it.
type tailRead struct {
	tail.Want
	records []Landing
	// lost says that the catalog has lost a swap which may have had some of them.
	lost error
}

// readOf takes what getRecords has found.
func readOf(want tail.Want, own []*mvccpb.KeyValue) *tailRead {
	r := &tailRead{Want: want}
	r.addOwn(own)
	return r
}

func (r *tailRead) addOwn(own []*mvccpb.KeyValue) {
	for _, kv := range own {
		r.records = append(r.records, recordsIn(kv)...)
	}
}

// head returns the newest of them, or zero.
func (r *tailRead) head() (head Landing) {
	if len(r.records) > 0 {
		head = r.records[0]
	}
	return head
}

// changed returns table.Snapshot.Changed, given the revision of the table's root.
func (r *tailRead) changed(root int64) int64 {
	head := r.head()
	return max(root, min(cmp.Or(table.StoredAnchor(head.Record), head.Revision), head.Revision))
}

// readTails reads some tables' newest records in one call. Unless extra is nil, its operations come first in the answer.
func (c *Client) readTails(ctx context.Context, wants []tail.Want, extra ...*pb.RequestOp) ([]*tailRead, *pb.TxnResponse, error) {
	first := len(extra)
	for _, w := range wants {
		extra = append(extra, getRecords(w.Table, NoTail, w.After, w.Limit))
	}
	resp, err := c.do(ctx, andPosition(extra...)...)
	if err != nil {
		return nil, nil, err
	}
	reads := make([]*tailRead, len(wants))
	for i, w := range wants {
		reads[i] = readOf(w, found(resp, first+i))
	}
	return reads, resp, c.complete(ctx, c.positionIn(resp), false, reads...)
}

var errOvertaken = fmt.Errorf("%w: the table changed while its long tail was being read", table.ErrUnavailable)

// addPages adds to r the rest of the keys of which the i-th operation of a transaction has read the first. That transaction also read root.
//
// On a slow catalog, etcd compacts the first page's revision away before the last is read. The newest revision will do then, if the
// root is still the same. A record never changes, and is trimmed only once the root has passed it. But a fold may join lists of two pages.
func (c *Client) addPages(ctx context.Context, r *tailRead, resp *pb.TxnResponse, i int, root []*mvccpb.KeyValue) error {
	page, revision := resp.Responses[i].GetResponseRange(), resp.Header.Revision
	for page.GetMore() {
		next, rootNow := getRecords(r.Table, NoTail, r.After, pageKeys), getRoot(r.Table)
		last := page.Kvs[len(page.Kvs)-1].Key
		next.GetRequestRange().Key, next.GetRequestRange().Revision = append(slices.Clip(last), 0), revision
		rootNow.GetRequestRange().Revision, rootNow.GetRequestRange().KeysOnly = revision, true
		resp, err := c.readMore(ctx, next, rootNow)
		switch {
		case revision != 0 && errors.Is(err, rpctypes.ErrGRPCCompacted):
			if revision = 0; !isRecordKey(last) {
				return errOvertaken
			}
			continue
		case err != nil:
			return err
		case !slices.EqualFunc(root, found(resp, 1), func(a, b *mvccpb.KeyValue) bool { return a.ModRevision == b.ModRevision }):
			return errOvertaken
		}
		page = resp.Responses[0].GetResponseRange()
		r.addOwn(page.GetKvs())
	}
	return nil
}

// between is a table's versions above after, up to newest.
type between struct {
	id            table.ID
	after, newest uint64
}

// operations returns the two that read them. The second finds a list that goes on beyond them, without its value.
func (b between) operations() []*pb.RequestOp {
	beyond := getRecords(b.id, b.newest+min(tail.MaxListRecords, math.MaxUint64-b.newest), b.newest, 0)
	return []*pb.RequestOp{getRecords(b.id, b.newest, b.after, 0), keysOnly(beyond)}
}

// readBetween returns the records of some ranges, in one call if it can. It tries once.
func (c *Client) readBetween(ctx context.Context, ranges []between) ([]*tailRead, error) {
	if len(ranges) == 0 {
		return nil, nil
	}
	var operations, lists []*pb.RequestOp
	for _, b := range ranges {
		operations = append(operations, b.operations()...)
	}
	resp, err := c.txn(ctx, callTimeout, &pb.TxnRequest{Success: andPosition(operations...)})
	if err != nil {
		return nil, err
	}
	reads := make([]*tailRead, len(ranges))
	var owners []*tailRead // of the lists
	for i, b := range ranges {
		reads[i] = readOf(tail.Want{Table: b.id, After: b.after}, found(resp, 2*i))
		var reaching *mvccpb.KeyValue
		for _, kv := range found(resp, 2*i+1) {
			if oldest, _ := versionsOf(kv); oldest <= b.newest && (reaching == nil || oldest < numberAtEnd(reaching.Key)) {
				reaching = kv
			}
		}
		if reaching != nil {
			list := get(string(reaching.Key))
			list.GetRequestRange().Revision = resp.Header.Revision
			lists, owners = append(lists, list), append(owners, reads[i])
		}
	}
	p := c.positionIn(resp)
	if lists != nil {
		if resp, err = c.txn(ctx, callTimeout, &pb.TxnRequest{Success: lists}); err != nil {
			return nil, err
		}
		for i, r := range owners {
			r.addOwn(found(resp, i))
		}
	}
	if err := c.complete(ctx, p, false, reads...); err != nil {
		return nil, err
	}
	for i, r := range reads {
		r.records = slices.DeleteFunc(r.records, func(l Landing) bool { return l.Version > ranges[i].newest })
	}
	return reads, nil
}
