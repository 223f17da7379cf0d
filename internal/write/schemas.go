package write

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/lru"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// maxCachedColumns bounds the cache. A table's size in it is its number of columns and earlier names, and a little for annotations.
	maxCachedColumns = 400_000
	// With thousands of tables and dozens of nodes, most writes would be the first to their table
	// on their node. So after this many misses a node reads all tables, but not often. The first time takes only a few.
	missesBeforeAll, missesBeforeFirst = 32, 3
	allAtMostEvery                     = time.Minute

	// readGap bounds what one table's bad rows cost the catalog, however fast they come.
	readGap = 20 * time.Millisecond
	// catalogWait leaves time to answer 503 within the 5 s that a cut-off node has.
	catalogWait = 4 * time.Second
)

func roomForColumns() int64 { return tuning.Grown[int64](maxCachedColumns) }

// SchemaSource is what Schemas needs of *catalog.Client.
type SchemaSource interface {
	Read(ctx context.Context, name string, after uint64) (table.Snapshot, error)
	RootsAfter(ctx context.Context, after table.ID) ([]table.Snapshot, error)
}

// Schemas is a cache that keeps the catalog off the write path. An entry may be out of date, but
// a write that is parsed under it does not land then (see notices.go), and a write is refused only
// after a look at the catalog. Absence is never cached, and requests share only a read that began after they did,
// so a table or a column acknowledged before a request began is always found by it.
type Schemas struct {
	ctx     context.Context
	catalog SchemaSource
	reads   limit.Fresh[string, table.Snapshot]
	rush    limit.Rush[string]

	mu      sync.Mutex // is held to change known, but not to read it
	known   *lru.Cache[string, table.Snapshot]
	misses  int
	readAll time.Time
	// forgotten counts the calls of Forget. What was read before one of them is not cached.
	forgotten atomic.Uint64
}

// supersedes reports whether rows that were parsed for old may be wrong for snap, because it is another table or has been altered since.
func supersedes(snap, old table.Snapshot) bool {
	return snap.ID != old.ID || snap.Root.Generation > old.Root.Generation || snap.Root.LastField > old.Root.LastField
}

// NewSchemas returns an empty cache, which may read in the background until ctx ends.
func NewSchemas(ctx context.Context, source SchemaSource) *Schemas {
	known := lru.New[string, table.Snapshot](lru.Config{Bytes: roomForColumns()})
	return &Schemas{ctx: ctx, catalog: source, reads: limit.Fresh[string, table.Snapshot]{Gap: readGap}, known: known, misses: missesBeforeAll - missesBeforeFirst}
}

// Prepare is Service.Prepare, without its metric.
func (c *Schemas) Prepare(ctx context.Context, name string, parse func(table.Root) (rows.File, error)) (Write, error) {
	start := table.StartOf(ctx)
	known, err := c.get(ctx, name)
	if err == nil && !start.Allows(&known) {
		known, err = c.refresh(ctx, name)
	}
	if err != nil || !start.Allows(&known) {
		return refused(start, name, &known, err)
	}
	file, err := parse(known.Root)
	if errors.Is(err, table.ErrInvalid) || file.Rejects > 0 {
		// Another node may have changed the columns, so only the catalog can say that a row is wrong.
		newest, refreshErr := c.refresh(ctx, name)
		if refreshErr != nil || !start.Allows(&newest) {
			return refused(start, name, &newest, refreshErr)
		}
		if supersedes(newest, known) {
			known = newest
			file, err = parse(known.Root)
		}
	}
	w := Write{Table: known.ID, TableName: name, Generation: known.Root.Generation, Fields: known.Root.LastField, Began: start.Epoch, File: file}
	if file.OtherNames {
		w.LastField = known.Root.LastField // One of them may be a column by now, which only the holder knows.
	}
	return w, err
}

// refused is Prepare's answer if the catalog has failed with err, or has shown another table than the request was meant for.
func refused(start table.Start, name string, found *table.Snapshot, err error) (Write, error) {
	if err == nil || start.Table != 0 && errors.Is(err, table.ErrNotFound) {
		return Write{Table: found.ID, TableName: name, Began: start.Epoch}, ErrOtherGeneration
	}
	return Write{}, err
}

// Forget makes the next write to a name ask the catalog.
func (c *Schemas) Forget(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forgotten.Add(1)
	c.known.Remove(name)
}

func (c *Schemas) get(ctx context.Context, name string) (table.Snapshot, error) {
	if known, ok := c.known.Get(name); ok {
		return known, nil
	}
	if err := table.CheckName(name); err != nil {
		return table.Snapshot{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	defer c.rush.Miss(ctx, name)()
	if known, ok := c.known.Get(name); ok {
		return known, nil
	}
	return c.refresh(ctx, name)
}

func (c *Schemas) refresh(ctx context.Context, name string) (table.Snapshot, error) {
	if err := table.CheckName(name); err != nil {
		return table.Snapshot{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	known, err := c.reads.Get(ctx, name, func() (table.Snapshot, error) { return c.read(limit.ClientOf(ctx), name) })
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w: the catalog did not answer: %w", table.ErrUnavailable, err)
	}
	return known, err
}

func (c *Schemas) read(asker limit.Client, name string) (table.Snapshot, error) {
	forgotten := c.forgotten.Load()
	snap, err := c.catalog.Read(limit.WithRequest(c.ctx, asker, nil), name, catalog.NoTail)
	c.mu.Lock()
	defer c.mu.Unlock()
	if errors.Is(err, table.ErrNotFound) {
		c.known.Remove(name)
	}
	if err != nil {
		return table.Snapshot{}, err
	}
	if _, had := c.known.Get(name); !had {
		c.misses++
	}
	if c.misses >= missesBeforeAll && time.Since(c.readAll) >= allAtMostEvery && c.known.Bytes() < roomForColumns()/2 {
		c.misses, c.readAll = 0, time.Now()
		go c.addAll()
	}
	c.add(snap, forgotten)
	return snap, nil
}

// addAll reads no more than it can keep. Any other table is read when it is first written to.
func (c *Schemas) addAll() {
	for after := table.ID(0); c.known.Bytes() < roomForColumns()/2; {
		page := c.addRead(func() ([]table.Snapshot, error) { return c.catalog.RootsAfter(c.ctx, after) })
		if len(page) == 0 {
			return
		}
		after = page[len(page)-1].ID
	}
}

// addRead keeps and returns the tables that read finds. A failure is left for the writes that need them to report.
func (c *Schemas) addRead(read func() ([]table.Snapshot, error)) []table.Snapshot {
	forgotten := c.forgotten.Load()
	tables, err := read()
	if err != nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, snap := range tables {
		if snap.Root.Dropped == 0 {
			c.add(snap, forgotten)
		}
	}
	return tables
}

// add keeps a table, unless something has been forgotten since it was read. mu must be held.
func (c *Schemas) add(snap table.Snapshot, forgotten uint64) {
	old, _ := c.known.Get(snap.Root.Name)
	if supersedes(snap, old) && c.forgotten.Load() == forgotten {
		c.known.Add(snap.Root.Name, snap, int64(snap.Root.Schema.Width()+len(snap.Root.Intake.Renamed)+len(snap.Root.Intake.Dropped)+snap.Root.Annotations.Size()/64))
	}
}
