package catalog

import (
	"bytes"
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// ProducerKeySetting holds the key that signs Kafka producers' ids and names their streams. It first comes from the cluster's
// secret, but must outlive a change of that. The settings log's snapshots have it, and a change of the secret brings a new snapshot.
const ProducerKeySetting = "kafka-producer-key"

// ownViewKey has the id of the last view that 4b71e2c3 has stored while the format admitted releases without that setting.
const ownViewKey = Prefix + "own-view"

// ProducerKey returns that key. If the cluster has none yet, it gets first, which comes from the present secret.
//
// So does a cluster whose last members are all of earlier releases. They go by the secret alone, which may have changed since a key was stored.
// A node therefore calls this before it raises such a cluster's format.
func (c *Client) ProducerKey(ctx context.Context, first []byte) ([]byte, error) {
	key, err := c.Setting(ctx, ProducerKeySetting)
	if err != nil || bytes.Equal(key, first) {
		return key, err
	}
	if key != nil {
		if used, err := c.usesProducerKey(ctx); err != nil || used {
			return key, err
		}
	}
	req := swapOf(settingPrefix+ProducerKeySetting, key, first)
	req.Failure = []*pb.RequestOp{get(settingPrefix + ProducerKeySetting)}
	resp, err := c.txn(ctx, callTimeout, req)
	if IsFull(err) { // Consumers go on all the same, and the next node to start stores it.
		return first, nil
	} else if err != nil || resp.Succeeded {
		return first, err
	}
	return valueOf(resp, 0), nil
}

// usesProducerKey reports whether any member goes by the stored key, or if there is none, whether the last to leave did.
func (c *Client) usesProducerKey(ctx context.Context) (bool, error) {
	resp, err := c.do(ctx, get(viewKey), get(ownViewKey))
	if err != nil {
		return false, err
	}
	view, err := decodeView(valueOf(resp, 0))
	if err != nil {
		return false, err
	}
	if len(view.Members) == 0 {
		return view.Format.Allows(table.FormatChecked) || numberAtEnd(valueOf(resp, 1)) == view.ID, nil
	}
	return slices.ContainsFunc(view.Members, func(m member.Member) bool { return m.NewestFormat >= table.FormatChecked }), nil
}
