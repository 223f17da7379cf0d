package catalog

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// ProducerKeySetting holds the key that signs Kafka producers' ids and names their streams. It first comes from the cluster's
// secret, but must outlive a change of that. The settings log's snapshots have it, and a change of the secret brings a new snapshot.
const ProducerKeySetting = "kafka-producer-key"

// ProducerKey returns that key. If the cluster has none yet, it gets first.
func (c *Client) ProducerKey(ctx context.Context, first []byte) ([]byte, error) {
	if key, err := c.Setting(ctx, ProducerKeySetting); key != nil || err != nil {
		return key, err
	}
	req := swapOf(settingPrefix+ProducerKeySetting, nil, first)
	req.Failure = []*pb.RequestOp{get(settingPrefix + ProducerKeySetting)}
	resp, err := c.txn(ctx, callTimeout, req)
	if IsFull(err) { // Consumers go on all the same, and the next node to start stores it.
		return first, nil
	} else if err != nil || resp.Succeeded {
		return first, err
	}
	return valueOf(resp, 0), nil
}
