package node

import (
	"context"
	"time"
)

// lastingKey is the node's copy of a key that the catalog keeps, so that it outlives a change of the secret.
type lastingKey struct {
	key    []byte
	loaded chan struct{}
}

// loadProducerKey keeps trying until the catalog answers.
// A node without a door for Kafka does it too, since the secret may have changed by the time that one has a door again.
func (n *Node) loadProducerKey() {
	n.persist(func() (err error) {
		if n.kafkaKey.key, err = n.catalog.ProducerKey(n.ctx, n.config.Trust.ProducerKey()); err == nil {
			close(n.kafkaKey.loaded)
		}
		return err
	})
}

// persist calls try until it succeeds, or the node ends.
func (n *Node) persist(try func() error) {
	for try() != nil {
		select {
		case <-time.After(timingPause):
		case <-n.ctx.Done():
			return
		}
	}
}

func (k *lastingKey) await(ctx context.Context) ([]byte, error) {
	select {
	case <-k.loaded:
		return k.key, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
