package catalog

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/table"
)

const (
	// newsRecords is more than a table gets between two polls of its followers.
	newsRecords = 256
	newsCalls   = 4 // at once
)

// News returns what has landed in each of these tables above a version, with one call for
// every 126 tables. A table that has not moved costs etcd only a look at its index.
func (c *Client) News(ctx context.Context, tables []table.TailAfter) ([]table.News, error) {
	news := make([]table.News, len(tables))
	calls, ctx := errgroup.WithContext(forReaders(ctx))
	calls.SetLimit(newsCalls)
	for first := 0; first < len(tables); first += maxOperations {
		some := tables[first:min(first+maxOperations, len(tables))]
		calls.Go(func() error {
			operations := make([]*pb.RequestOp, len(some))
			for i, t := range some {
				operations[i] = getRecords(t.Table, NoTail, t.Version, newsRecords)
			}
			resp, err := c.do(ctx, operations...)
			if err != nil {
				return err
			}
			for i, t := range some {
				news[first+i] = decodeNews(resp, i, t.Version)
			}
			return nil
		})
	}
	return news, calls.Wait()
}

// decodeNews leaves a damaged record for Read to report, so that it fails only its own table.
func decodeNews(resp *pb.TxnResponse, i int, after uint64) (news table.News) {
	for _, kv := range slices.Backward(found(resp, i)) {
		r, err := table.Unmarshal(kv.Value, table.RecordFromProto)
		if after++; err != nil || r.Version != after {
			return table.News{Incomplete: true}
		}
		news.Records = append(news.Records, r)
	}
	return news
}

// News is Client.News, but does not fetch again the records that readers have brought. They are shared, and must not be changed.
func (t *Tails) News(ctx context.Context, tables []table.TailAfter) ([]table.News, error) {
	known, rest := make([][]table.Record, len(tables)), slices.Clone(tables)
	for i, asked := range tables {
		name, _ := t.names.Get(asked.Table)
		k, _ := t.kept.Get(name)
		if records := recordsAfter(k.Tail, asked.Version); k.ID == asked.Table && len(records) <= newsRecords && len(records) > 0 && records[0].Version == asked.Version+1 {
			known[i], rest[i].Version = records, k.Head.Version
		}
	}
	news, err := t.client.News(ctx, rest)
	for i := range news {
		if known[i] != nil && !news[i].Incomplete {
			news[i].Records = slices.Concat(known[i], news[i].Records)
		}
	}
	return news, err
}
