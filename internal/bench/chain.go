package bench

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/bench/history"
)

// An hour of the peak day gives one table 180 million writes, which are too many for one request, and for one generator's memory.
const pageVersions, pagesAtOnce = 1000, 6

// readChain returns a table's history since the run began.
func (r *run) readChain(ctx context.Context, table int) ([]history.Version, error) {
	name, base := r.record.Tables[table], r.bases[table]
	first, err := r.readPage(ctx, name, base)
	if err != nil || len(first) != pageVersions {
		return first, err
	}
	var head uint64
	err = r.cluster.persist(ctx, attemptTimeout, func(ctx context.Context, node int) (err error) {
		head, err = r.cluster.version(ctx, node, name)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read the version of %s: %w", name, err)
	}
	pages := make([][]history.Version, 1+(max(head, base)-base)/pageVersions)
	pages[0] = first
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(pagesAtOnce)
	for i := 1; i < len(pages); i++ {
		group.Go(func() (err error) {
			pages[i], err = r.readPage(ctx, name, base+uint64(i)*pageVersions)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(pages...), nil
}

func (r *run) readPage(ctx context.Context, name string, after uint64) (page []history.Version, _ error) {
	more := fmt.Sprint("&limit=", pageVersions)
	if r.kafka != nil {
		more += "&offsets=true"
	}
	err := r.cluster.persist(ctx, chainTimeout, func(ctx context.Context, node int) (err error) {
		page, err = r.cluster.chain(ctx, node, name, after, more)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read the history of %s: %w", name, err)
	}
	own := r.plan.MayOwn
	if r.kafka != nil {
		dropOwners(page)
		own = r.kafka.owns
	}
	for i := 0; r.Shape.Shards > 1 && i < len(page); i++ {
		page[i].Writes = foldOthers(page[i].Writes, own)
	}
	return page, nil
}

// foldOthers makes one nameless write of all the other shards', whose rows the checker only counts.
func foldOthers(writes []history.Entry, own func(key string) bool) []history.Entry {
	var others history.Entry
	kept := writes[:0]
	for _, w := range writes {
		if own(w.Key) {
			kept = append(kept, w)
		} else {
			others.Rows += w.Rows
		}
	}
	if len(kept) == len(writes) {
		return writes
	}
	return slices.Clone(append(kept, others))
}
