package catalog

import (
	"encoding/binary"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/turntable-db/turntable/internal/table"
)

// Prefix starts every key that Turntable keeps. Numbers in keys, and the values that are
// plain numbers, are eight big-endian bytes, so that etcd orders and compares them rightly.
const Prefix = "/turntable/"

const (
	viewKey = Prefix + "view"
	// viewIDKey repeats the view's ID, so that a swap compares eight bytes and not the view.
	viewIDKey  = Prefix + "view-id"
	clusterKey = Prefix + "cluster"
	// formatKey holds the oldest format of the build that wrote clusterKey, and never changes: the
	// cluster's format is in the view. The first release's catalogs have none.
	formatKey = Prefix + "format"
	// groupsKey holds the number of groups of tables that the cluster began with. See also raisedGroupsKey.
	groupsKey       = Prefix + "groups"
	epochKey        = Prefix + "epoch"
	epochAgeKey     = Prefix + "epoch-age" // see EpochAge
	heartbeatPrefix = Prefix + "heartbeat/"
	// requestKey is written by whoever wants fresh heartbeat records. Only its revision matters.
	requestKey  = Prefix + "heartbeat-request"
	groupPrefix = Prefix + "group/"
	namePrefix  = Prefix + "name/" // a table's name leads to its id
	// A key under releasedPrefix is written whenever a name with that hash stops leading to a table.
	releasedPrefix  = Prefix + "released/"
	formerPrefix    = Prefix + "former/"    // see former.go
	forgottenPrefix = Prefix + "forgotten/" // likewise
	unorderedPrefix = Prefix + "unordered/" // see LastReleased
	namespacePrefix = Prefix + "namespace/"
	// A new table's id is the value of idBaseKey plus the number of times that idCounterKey
	// has been written, which etcd counts itself. So creations never conflict with each other.
	idBaseKey     = Prefix + "id-base"
	idCounterKey  = Prefix + "id-counter"
	rootPrefix    = Prefix + "root/"
	versionPrefix = Prefix + "version/"
	settingPrefix = Prefix + "setting/"
	scratchPrefix = Prefix + "scratch/"
	paddingKey    = Prefix + "padding" // never exists; see PadLog
)

// formatReachedPrefix is followed by the number of a format: see format.go.
const formatReachedPrefix = Prefix + "format-reached/"

func number(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

// numberAtEnd reads the number that ends a key or makes up a value.
func numberAtEnd(b []byte) uint64 {
	if len(b) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(b[len(b)-8:])
}

func groupKey(g table.Group) string { return groupPrefix + string(number(uint64(g))) }

func heartbeatKey(inc table.Incarnation) string { return heartbeatPrefix + string(number(uint64(inc))) }

// endOf returns the first key above all that start with prefix.
func endOf(prefix string) string {
	return prefix[:len(prefix)-1] + string([]byte{prefix[len(prefix)-1] + 1})
}

func get(key string) *pb.RequestOp { return getRange(key, "") }

func getAll(prefix string) *pb.RequestOp { return getRange(prefix, endOf(prefix)) }

func getRange(from, to string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{
		RequestRange: &pb.RangeRequest{Key: []byte(from), RangeEnd: []byte(to)},
	}}
}

func put(key string, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: value}}}
}

// remove deletes the keys from from up to but not including to; or, with to empty, one key.
func remove(from, to string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{
		RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(from), RangeEnd: []byte(to)},
	}}
}

// when applies some operations only if a condition holds, within a transaction that goes on either way.
func when(condition *pb.Compare, operations ...*pb.RequestOp) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Compare: []*pb.Compare{condition}, Success: operations}}}
}

func keysOnly(keys *pb.RequestOp) *pb.RequestOp {
	keys.GetRequestRange().KeysOnly = true
	return keys
}

func compare(key string, how pb.Compare_CompareResult, value []byte) *pb.Compare {
	return &pb.Compare{Key: []byte(key), Target: pb.Compare_VALUE, Result: how, TargetUnion: &pb.Compare_Value{Value: value}}
}

// is compares a key's value. A nil value means that the key is absent.
func is(key string, value []byte) *pb.Compare {
	if value == nil {
		return &pb.Compare{Key: []byte(key), Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{}}
	}
	return compare(key, pb.Compare_EQUAL, value)
}

// unchangedSince says that no key in a range has been written after a revision.
func unchangedSince(revision int64, from, to string) *pb.Compare {
	return &pb.Compare{
		Key: []byte(from), RangeEnd: []byte(to),
		Target: pb.Compare_MOD, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision + 1},
	}
}

// found returns what the i-th operation of a transaction read.
func found(resp *pb.TxnResponse, i int) []*mvccpb.KeyValue {
	return resp.Responses[i].GetResponseRange().GetKvs()
}

// valueOf returns the value that the i-th operation read, or nil if the key is absent.
func valueOf(resp *pb.TxnResponse, i int) []byte {
	if kvs := found(resp, i); len(kvs) > 0 {
		return kvs[0].Value
	}
	return nil
}

// ErrUnreadable means that the catalog has answered with a value that makes no sense.
var ErrUnreadable = errors.New("unreadable")

func damaged(what string, err error) error {
	return fmt.Errorf("%w: the catalog's copy of %s is %w: %w", table.ErrUnavailable, what, ErrUnreadable, err)
}
