package bench

import (
	"bufio"
	"cmp"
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
	return r.eachRow(ctx, read, query, read.Rows.Add, nil)
}

// eachRow is readRows, but gives the rows of this run to each, and only counts the others.
// If there is a text, that gets the lines of all.
func (r *run) eachRow(ctx context.Context, read *history.Read, query string, each func(write, row int32), text func(line []byte)) error {
	name := r.record.Tables[read.Table]
	read.Sent = r.now()
	err := r.cluster.get(ctx, int(read.Node), "/v1/tables/"+name+"/rows?"+query, func(response *http.Response) error {
		version, err := strconv.ParseUint(response.Header.Get("Turntable-Version"), 10, 64)
		if err != nil || read.Pinned && version != read.Version {
			return &statusError{response.StatusCode, fmt.Sprintf("%s has Turntable-Version %q",
				response.Request.URL, response.Header.Get("Turntable-Version"))}
		}
		read.Version = version
		return eachLine(response.Body, func(line []byte) {
			if text != nil {
				text(line)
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
		})
	})
	read.Answered = r.now()
	return err
}

var lineBuffers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, 32<<10) }}

// eachLine gives use each line with its end. One that an aborted stream cut short comes with the error, and is not judged.
func eachLine(body io.Reader, use func(line []byte)) error {
	lines := lineBuffers.Get().(*bufio.Reader)
	defer lineBuffers.Put(lines)
	for lines.Reset(body); ; {
		line, err := lines.ReadSlice('\n')
		if errors.Is(err, io.EOF) && len(line) == 0 {
			return nil
		} else if err != nil {
			return err
		}
		use(line)
	}
}

// checkTables reads every table's history and rows back, and holds the record against them.
// It keeps no rows, and only the histories of the tables that it is working on.
func (r *run) checkTables(ctx context.Context, report *Report) error {
	key := r.historyKey
	if r.kafka != nil {
		key = r.kafka.key
	}
	began := time.Now()
	b := &readBack{
		run: r, checker: history.NewChecker(r.record, key, &r.findings),
		room: semaphore.NewWeighted(readers * windowRows), digests: make([]Digest, len(r.record.Tables)),
	}
	var done atomic.Int64
	defer r.every(progressGap, func() {
		r.progressf("checking: %d of %d tables, %d rows", done.Load(), len(r.record.Tables), b.rows.Load())
	})()
	tables, checking := errgroup.WithContext(ctx)
	tables.SetLimit(tablesAtOnce)
	for t := range r.record.Tables {
		tables.Go(func() error {
			defer done.Add(1)
			return b.checkTable(checking, t)
		})
	}
	err := tables.Wait()
	if err == nil && r.ShareReadBack && r.Shape.Shards > 1 {
		r.sumSent(ctx, b.checker.Landed(), b.digests)
		report.Digests = b.digests
	}
	report.Counts.RowsChecked, report.ReadBackSeconds = b.rows.Load(), time.Since(began).Seconds()
	return err
}

// readBack is the state of checkTables.
type readBack struct {
	*run
	checker *history.Checker
	room    *semaphore.Weighted // of the rows that are being read
	rows    atomic.Int64
	digests []Digest
}

func (b *readBack) checkTable(ctx context.Context, table int) error {
	chain, err := b.readChain(ctx, table)
	if err != nil {
		return err
	}
	windows, sizes := splitIntoWindows(table, b.bases[table], chain)
	text := newTableText(b.bases[table], chain)
	followed := text
	if b.Followers.Columns != "" && table < b.followedTables() {
		followed = newTableText(b.bases[table], chain)
	}
	if table < b.retainedTables() {
		var rows int64
		rows, err = b.checkRemovals(ctx, table, chain)
		b.rows.Add(rows)
		windows = nil
	} else if b.ShareReadBack {
		windows, sizes = shareOf(b.Shape, table, windows), shareOf(b.Shape, table, sizes)
	}
	reading, ctx := errgroup.WithContext(ctx)
	for i := 0; i < len(windows) && err == nil; i++ {
		weight := min(max(sizes[i], readers*windowRows/tablesAtOnce), windowRows)
		if err = b.room.Acquire(ctx, weight); err == nil {
			reading.Go(func() error {
				defer b.room.Release(weight)
				return b.readWindow(ctx, &windows[i], text, followed)
			})
		}
	}
	if err := cmp.Or(reading.Wait(), err); err != nil {
		return fmt.Errorf("read the rows of %s: %w", b.record.Tables[table], err)
	}
	b.checker.Check(table, b.bases[table], chain, windows)
	b.digests[table] = Digest{Rows: text.rows[len(chain)], Read: sum(text.plain), Ordered: sum(followed.ordered), Followed: b.checkFollowers(table, followed)}
	return nil
}

// readWindow reads the rows once more as the followers do, if those ask for other columns.
func (b *readBack) readWindow(ctx context.Context, window *history.Read, text, followed *tableText) error {
	version := window.Version
	err := b.cluster.persist(ctx, windowTimeout, func(ctx context.Context, node int) error {
		window.Node, window.Rows = int16(node), history.Tally{}
		return b.eachRow(ctx, window, fmt.Sprintf("after=%d&version=%d", window.After, version), window.Rows.Add, text.begin(window))
	})
	if b.rows.Add(window.Rows.Count); err != nil || followed == text {
		return err
	}
	return b.cluster.persist(ctx, windowTimeout, func(ctx context.Context, node int) error {
		return b.cluster.get(ctx, node, b.followedPath(int(window.Table), window.After, fmt.Sprint("version=", version)), func(response *http.Response) error {
			return eachLine(response.Body, followed.begin(window))
		})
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
