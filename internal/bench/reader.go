package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/bench/load"
)

const (
	// windowRows is about how many rows one request of the read-back asks for, so that one
	// large table is read through many nodes at once and a failure repeats little.
	windowRows    = 250_000
	windowTimeout = 2 * time.Minute
	chainTimeout  = 5 * time.Minute
	// readers is how many full windows are read at once. Small ones wait on the store and not
	// for CPU, so up to tablesAtOnce of those are.
	readers      = 12
	tablesAtOnce = 48
)

// readRows reads the rows that query selects into read's Version and Rows, and compares
// each with what was sent.
func (r *run) readRows(ctx context.Context, read *history.Read, query string) error {
	read.Rows = history.Tally{}
	return r.eachRow(ctx, read, query, read.Rows.Add)
}

// eachRow is readRows, but gives the rows of this run to each, and only counts the others.
func (r *run) eachRow(ctx context.Context, read *history.Read, query string, each func(write, row int32)) error {
	name := r.record.Tables[read.Table]
	read.Sent = r.now()
	err := r.cluster.get(ctx, int(read.Node), "/v1/tables/"+name+"/rows?"+query, func(response *http.Response) error {
		version, err := strconv.ParseUint(response.Header.Get("Turntable-Version"), 10, 64)
		if err != nil || read.Pinned && version != read.Version {
			return &statusError{response.StatusCode, fmt.Sprintf("%s has Turntable-Version %q",
				response.Request.URL, response.Header.Get("Turntable-Version"))}
		}
		read.Version = version
		lines := bufio.NewReaderSize(response.Body, 32<<10)
		for {
			// A line that an aborted stream cut short comes with the error, and is not judged.
			line, err := lines.ReadSlice('\n')
			if errors.Is(err, io.EOF) && len(line) == 0 {
				return nil
			} else if err != nil {
				return err
			}
			write, row, err := r.plan.Identify(line[:len(line)-1])
			if err != nil {
				r.findings.Add(history.Violationf(history.Damaged, "table %s on %s: %v", name, r.record.Nodes[read.Node], err))
			}
			if err != nil || write == load.Foreign {
				read.Rows.Count++
			} else {
				each(write, row)
			}
		}
	})
	read.Answered = r.now()
	return err
}

// checkTables reads every table's history and rows back, and holds the record against them.
// It keeps no rows, and only the histories of the tables that it is working on.
func (r *run) checkTables(ctx context.Context) (rows int64, err error) {
	key := r.historyKey
	if r.kafka != nil {
		key = r.kafka.key
	}
	checker := history.NewChecker(r.record, key, &r.findings)
	var done, total atomic.Int64
	defer r.every(progressGap, func() {
		r.progressf("checking: %d of %d tables, %d rows", done.Load(), len(r.record.Tables), total.Load())
	})()

	var windows sync.WaitGroup
	room := semaphore.NewWeighted(readers * windowRows)
	tables, ctx := errgroup.WithContext(ctx)
	tables.SetLimit(tablesAtOnce)
	for t, name := range r.record.Tables {
		tables.Go(func() error {
			chain, err := r.readChain(ctx, t)
			if err != nil {
				return err
			}
			reads, sizes := splitIntoWindows(t, r.bases[t], chain)
			if t < r.retainedTables() {
				rows, err := r.checkRemovals(ctx, t, chain)
				if err != nil {
					return fmt.Errorf("read the rows of %s: %w", name, err)
				}
				total.Add(rows)
				reads = nil
			} else if r.ShareReadBack {
				reads, sizes = shareOf(r.Shape, t, reads), shareOf(r.Shape, t, sizes)
			}
			results := make(chan error, len(reads))
			for i := range reads {
				weight := min(max(sizes[i], readers*windowRows/tablesAtOnce), windowRows)
				if err := room.Acquire(ctx, weight); err != nil {
					return err
				}
				windows.Go(func() {
					defer room.Release(weight)
					results <- r.readWindow(ctx, &reads[i])
					total.Add(reads[i].Rows.Count)
				})
			}
			for range reads {
				if err := <-results; err != nil {
					return fmt.Errorf("read the rows of %s: %w", name, err)
				}
			}
			checker.Check(t, r.bases[t], chain, reads)
			if err := r.checkFollowers(ctx, t, chain); err != nil {
				return fmt.Errorf("read the followed rows of %s: %w", name, err)
			}
			done.Add(1)
			return nil
		})
	}
	err = tables.Wait()
	windows.Wait()
	return total.Load(), err
}

func (r *run) readWindow(ctx context.Context, read *history.Read) error {
	return r.cluster.persist(ctx, windowTimeout, func(ctx context.Context, node int) error {
		read.Node = int16(node)
		return r.readRows(ctx, read, fmt.Sprintf("after=%d&version=%d", read.After, read.Version))
	})
}

func splitIntoWindows(table int, base uint64, chain []history.Version) (reads []history.Read, sizes []int64) {
	var rows int64
	for i, v := range chain {
		if rows += v.Rows(); rows >= windowRows || i == len(chain)-1 {
			reads = append(reads, history.Read{Table: int32(table), After: base, Version: v.Version, Pinned: true})
			sizes = append(sizes, rows)
			base, rows = v.Version, 0
		}
	}
	return reads, sizes
}

// shareOf deals a table's windows out to the shards, and returns this one's.
func shareOf[T any](shape load.Shape, table int, windows []T) (share []T) {
	for i, window := range windows {
		if (table+i)%shape.Shards == shape.Shard-1 {
			share = append(share, window)
		}
	}
	return share
}
