package catalog

import (
	"context"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// A mark without a nameSet casts doubt on all names of its hash. But a name has never passed on
// if its table got it before its releasedKey was first written. Such a name is called sole.

// solePrefix is followed by a name that was sole until the last restore, with which revisions began anew.
const solePrefix = Prefix + "sole/"

func lacksNameSet(mark *mvccpb.KeyValue) bool { return len(mark.Value) == 0 }

// soleOf returns those of some names that are sole.
func (c *Client) soleOf(ctx context.Context, names []string) (sole []string, _ error) {
	for some := range slices.Chunk(names, maxOperations/3-1) {
		operations := []*pb.RequestOp{get(restoreKey)}
		for _, name := range some {
			operations = append(operations, get(solePrefix+name), get(namePrefix+name), get(releasedKey(name)))
		}
		resp, err := c.do(ctx, operations...)
		if err != nil {
			return nil, err
		}
		for i, name := range some {
			held, released := found(resp, 2+3*i), found(resp, 3+3*i)
			untilRestore := len(found(resp, 0)) == 0 || len(found(resp, 1+3*i)) > 0
			since := len(released) == 0 || len(held) > 0 && held[0].CreateRevision < released[0].CreateRevision
			if untilRestore && since {
				sole = append(sole, name)
			}
		}
	}
	return sole, nil
}

// soleTraces returns the keys under solePrefix that a restore is to make. Only the names that are in doubt need one.
func (c *Client) soleTraces(ctx context.Context) (traces []string, _ error) {
	resp, err := c.do(ctx, getAll(forgottenPrefix))
	if err != nil || !slices.ContainsFunc(found(resp, 0), lacksNameSet) {
		return nil, err
	}
	doubted := map[string]bool{}
	for _, mark := range found(resp, 0) {
		if hash, _, _ := strings.Cut(string(mark.Key[len(forgottenPrefix):]), "/"); lacksNameSet(mark) {
			doubted[forgottenPrefix+hash+"/"] = true
		}
	}
	names, err := c.Names(ctx)
	if err != nil {
		return nil, err
	}
	sole, err := c.soleOf(ctx, slices.DeleteFunc(names, func(name string) bool { return !doubted[forgottenGroup(name)] }))
	for _, name := range sole {
		traces = append(traces, strings.TrimPrefix(solePrefix, Prefix)+name)
	}
	return traces, err
}
