package catalog

import (
	"context"
	"os"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/turntable-db/turntable/internal/table"
)

// Experiments, for the journal's comparisons.

var namesAsKeys = os.Getenv("TURNTABLE_EXPERIMENT_NAME_KEYS") != ""

// addNameKeys makes the catalog itself check and keep each write's name. Nothing expires
// them, which flatters this design.
func (c *Client) addNameKeys(req *pb.TxnRequest, s *table.Swap) {
	for _, w := range s.Record.Writes {
		key := Prefix + "name/" + s.Table + "/" + string(rune('0'+w.Name.Kind)) + w.Name.String()
		req.Compare = append(req.Compare, is(key, nil))
		req.Success = append(req.Success, put(key, append(number(s.Record.Version), number(w.Digest)...)))
	}
}

var (
	sessionOnce sync.Once
	session     *concurrency.Session
)

// Lock waits for etcd's own lock on a table. Its several requests are charged one round
// trip of imitated latency, as if etcd's lock service ran them.
func (c *Client) Lock(ctx context.Context, name string) ([]byte, error) {
	sessionOnce.Do(func() {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{c.router.current().url}, TLS: c.config.TLS})
		if err == nil {
			session, err = concurrency.NewSession(client)
		}
		if err != nil {
			panic(err)
		}
	})
	c.config.OnCall()
	c.travel()
	defer c.travel()
	mutex := concurrency.NewMutex(session, Prefix+"lock/"+name)
	err := mutex.Lock(ctx)
	return []byte(mutex.Key()), err
}

// Unlock gives it back.
func (c *Client) Unlock(ctx context.Context, key []byte) { _, _ = c.do(ctx, remove(string(key), "")) }
