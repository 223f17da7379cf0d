package catalog

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/catalog/tail"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// newsRecords is more than a table gets between two polls of its followers.
	newsRecords = 256
	newsCalls   = 4 // at once
)

// News returns what has landed in each of these tables above a version, with one call for
// every 120 tables. A table that has not moved costs etcd only a look at its index.
func (c *Client) News(ctx context.Context, tables []table.TailAfter) ([]table.News, error) {
	news := make([]table.News, len(tables))
	calls, ctx := errgroup.WithContext(forReaders(ctx))
	calls.SetLimit(newsCalls)
	for first := 0; first < len(tables); first += tailsInCall {
		wants := make([]tail.Want, min(tailsInCall, len(tables)-first))
		for i := range wants {
			wants[i] = tail.Want{Table: tables[first+i].Table, After: tables[first+i].Version, Limit: newsRecords}
		}
		calls.Go(func() error {
			reads, _, err := c.readTails(ctx, wants)
			for i := 0; err == nil && i < len(reads); i++ {
				news[first+i] = reads[i].news(c.decoded)
			}
			return err
		})
	}
	return news, calls.Wait()
}

func (r *tailRead) news(d *decoded) table.News {
	if r.lost != nil {
		return table.News{Incomplete: true}
	}
	oldestFirst := slices.Clone(r.records)
	slices.Reverse(oldestFirst)
	return d.news(oldestFirst, r.After)
}

// news leaves a damaged record for Read to report, so that it fails only its own table.
// It returns no records that a checkpoint among them has archived, since their packs may have gone.
func (d *decoded) news(landings []Landing, after uint64) (news table.News) {
	for i := range landings {
		r, err := d.record(landings[i].Record)
		archives := r.Kind == table.Checkpoint && r.Change.Through > after
		if err != nil || r.Version != after+1+uint64(i) || archives {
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
