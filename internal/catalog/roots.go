package catalog

import (
	"encoding/binary"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/turntable-db/turntable/internal/table"
)

// A table's columns can take 280 KB, and etcd keeps every value that is written until the next
// compaction. So a root has two keys. The first holds the whole root, as of the last change of
// its columns. The second, if it was written later, replaces everything in it but the columns, their Intake and the annotations.
//
// A version writes one or the other and never both, because a swap has no operation to spare.
// The two are neighbours, so that one operation also reads or deletes them.

const shortRootSuffix = "/short"

func rootKey(id table.ID) string { return rootPrefix + string(number(uint64(id))) }

func tableOfRoot(kv *mvccpb.KeyValue) table.ID {
	return table.ID(binary.BigEndian.Uint64(kv.Key[len(rootPrefix):]))
}

func getRoot(id table.ID) *pb.RequestOp { return getRange(rootKey(id), rootKey(id+1)) }

func putRoot(id table.ID, root *table.Root) *pb.RequestOp {
	return put(rootKey(id), table.Marshal(root.Proto()))
}

// putChangedRoot stores the root that a version has made.
func putChangedRoot(v table.Version) *pb.RequestOp {
	if !v.Record.Kind.KeepsColumns() {
		return putRoot(v.Table, v.Root)
	}
	short := *v.Root
	short.Schema, short.Intake, short.Annotations = nil, table.Intake{}, table.Annotations{}
	return put(rootKey(v.Table)+shortRootSuffix, table.Marshal(short.Proto()))
}

// decodeRoot takes what getRoot read.
func decodeRoot(id table.ID, kvs []*mvccpb.KeyValue) (table.Root, error) {
	if len(kvs) == 0 {
		return table.Root{}, fmt.Errorf("%w: it had the id %d", table.ErrNotFound, id)
	}
	if string(kvs[0].Key) != rootKey(id) {
		return table.Root{}, damaged(fmt.Sprint("table ", id), errors.New("its columns are missing"))
	}
	if last := kvs[len(kvs)-1]; string(last.Key[len(kvs[0].Key):]) == unreplayedSuffix {
		return table.Root{}, fmt.Errorf("%w: table %d is %w: %s", table.ErrUnavailable, id, ErrUnreadable, last.Value)
	}
	root, err := table.Unmarshal(kvs[0].Value, table.RootFromProto)
	if err == nil && len(kvs) > 1 && kvs[1].ModRevision > kvs[0].ModRevision {
		whole := root
		root, err = table.Unmarshal(kvs[1].Value, table.RootFromProto)
		root.Schema, root.Intake, root.Annotations = whole.Schema, whole.Intake, whole.Annotations
	}
	if err != nil {
		return root, damaged(fmt.Sprint("table ", id), err)
	}
	return root, nil
}
