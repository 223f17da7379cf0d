package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

// A namespace exists if it has either of two keys. One is put whenever a table gets a name in it. The other is
// put when an engine creates it, and holds its properties as JSON. That one is a setting, so backups have it.
const declaredPrefix = settingPrefix + "namespace/"

// maxDeclared bounds the namespaces that engines have created or given properties, apart from requests that race.
const maxDeclared = 1000

// Namespaces lists the namespaces in order. The default one is always among them.
func (c *Client) Namespaces(ctx context.Context) ([]string, error) {
	declared := getAll(declaredPrefix)
	declared.GetRequestRange().KeysOnly = true
	resp, err := c.do(ctx, getAll(namespacePrefix), declared, get(changeKey)) // A dropped one leaves no other trace.
	if err == nil {
		err = c.show(ctx, resp, 0, 1, 2)
	}
	if err != nil {
		return nil, err
	}
	names := []string{table.DefaultNamespace}
	for i, prefix := range []string{namespacePrefix, declaredPrefix} {
		for _, kv := range found(resp, i) {
			names = append(names, string(kv.Key[len(prefix):]))
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// Namespace returns a namespace's properties, which are nil if there is no such namespace.
func (c *Client) Namespace(ctx context.Context, name string) (map[string]string, error) {
	properties, _, _, err := c.readNamespace(ctx, name)
	return properties, err
}

// readNamespace also returns the conditions under which that is still so, and whether its properties could be stored.
func (c *Client) readNamespace(ctx context.Context, name string) (properties map[string]string, unchanged []*pb.Compare, room bool, _ error) {
	count := getAll(declaredPrefix)
	count.GetRequestRange().CountOnly = true
	keys := []string{namespacePrefix + name, declaredPrefix + name}
	resp, err := c.do(ctx, get(keys[0]), get(keys[1]), count, get(changeKey))
	if err == nil {
		err = c.show(ctx, resp, 0, 1, 3)
	}
	if err != nil {
		return nil, nil, false, err
	}
	for i, key := range keys {
		var revision int64
		for _, kv := range found(resp, i) {
			revision = kv.ModRevision
		}
		unchanged = append(unchanged, &pb.Compare{Key: []byte(key), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}})
		if revision != 0 || name == table.DefaultNamespace {
			properties = map[string]string{}
		}
	}
	stored := valueOf(resp, 1)
	if stored != nil {
		if err := json.Unmarshal(stored, &properties); err != nil {
			return nil, nil, false, damaged("namespace "+name, err)
		}
	}
	return properties, unchanged, stored != nil || resp.Responses[2].GetResponseRange().Count < maxDeclared, nil
}

// logNamespaceOf puts the namespace of a table's name into the settings log. A restore otherwise knows it only for as long as a table is in it.
func logNamespaceOf(name string) []*pb.RequestOp {
	namespace, _ := table.SplitName(name)
	if namespace == table.DefaultNamespace {
		return nil
	}
	key := namespacePrefix + namespace
	return []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Compare: []*pb.Compare{exists(key)}, Success: andLog(put(key, nil))}}}}
}

// ErrNotEmpty means that a namespace cannot be dropped, because it has tables.
var ErrNotEmpty = errors.New("the namespace has tables")

// ChangeNamespace gives a namespace the properties that change returns for its present ones. On either side, nil means
// that it does not exist. change is asked again if another request comes in between.
func (c *Client) ChangeNamespace(ctx context.Context, name string, change func(map[string]string) (map[string]string, error)) error {
	const maxAttempts = 32
	for range maxAttempts {
		old, unchanged, room, err := c.readNamespace(ctx, name)
		if err != nil {
			return err
		}
		next, err := change(maps.Clone(old))
		if err != nil {
			return err
		}
		req := &pb.TxnRequest{Compare: append(unchanged, notTooLate(ctx)...), Failure: []*pb.RequestOp{get(epochKey)}}
		if next == nil {
			req.Success, err = c.dropNamespace(ctx, name)
		} else {
			req.Success, err = c.putNamespace(ctx, name, next, room)
		}
		if err != nil {
			return err
		}
		req.Success = andLog(req.Success...)
		// Sent once: a repeat would be refused because of the first, and the refusal would be a lie.
		resp, err := c.txn(ctx, callTimeout, req)
		if err != nil {
			return fmt.Errorf("%w: %w", table.ErrOutcomeUnknown, err)
		} else if resp.Succeeded {
			return nil
		} else if tooLate(ctx, resp, 0) {
			return table.ErrTooLate
		}
	}
	return fmt.Errorf("%w: namespace %s is being changed by too many at once", table.ErrBusy, name)
}

// dropNamespace can rely on its look at the names, since a table that gets one afterwards also puts the namespace's key.
func (c *Client) dropNamespace(ctx context.Context, name string) ([]*pb.RequestOp, error) {
	tables := getAll(namePrefix + name + ".")
	tables.GetRequestRange().Limit = 1
	resp, err := c.do(ctx, tables)
	if err == nil && len(found(resp, 0)) > 0 {
		err = ErrNotEmpty
	}
	return []*pb.RequestOp{remove(namespacePrefix+name, ""), remove(declaredPrefix+name, "")}, err
}

func (c *Client) putNamespace(ctx context.Context, name string, properties map[string]string, room bool) ([]*pb.RequestOp, error) {
	if !room {
		return nil, table.Invalidf("engines may create at most %d namespaces", maxDeclared)
	}
	if err := errors.Join(table.Annotations{Properties: properties}.Check(), c.CheckRoom(ctx)); err != nil {
		return nil, err
	}
	stored, err := json.Marshal(properties)
	return []*pb.RequestOp{put(declaredPrefix+name, stored)}, err
}
