package catalog

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

func TestATailIsLongByItsBytesToo(t *testing.T) {
	record := []*mvccpb.KeyValue{{Value: make([]byte, 16<<10)}}
	for versions, want := range map[int]bool{1: false, 100: false, pageRecords / 2: true} {
		if got := isLong(&pb.RangeResponse{Kvs: slices.Repeat(record, versions)}, longBytes); got != want {
			t.Errorf("a tail of %d large versions: long is %v", versions, got)
		}
	}
}
