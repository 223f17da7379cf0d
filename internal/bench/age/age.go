// Package age gives new tables the archives that they would have after a load's past, in a small part of that time.
//
// The nodes would take each write, checkpoint it, and compact it three times, with one checkpoint of a table after another.
// This package asks maintenance's own rules how all that would end (layout.go), makes just those files and segments with the
// nodes' encoders, side by side (build.go), and gives each table one checkpoint that lists them (commit.go).
// The writes that would still be in the tails are left for the caller to send, so that the nodes have all that they keep of those.
//
// docs/reference/bench.md says what such a cluster still lacks, and journal/r7-ageing.md how it compares with one that has really aged.
package age

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/maintain"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// tablesAtOnce is high because a quiet table only waits for the store.
const tablesAtOnce = 192

// Config says what to age. The cluster must be running, have no other tables, and have no other user meanwhile.
type Config struct {
	Catalog *catalog.Client
	Store   store.Store
	Past    *load.Past
	// Tables names those of Past. They must have the load's columns, and no version yet.
	Tables []string
	// Node is the name of the node that is said to have made their versions.
	Node string
	// Limits, unless they are zero, take the place of the nodes' defaults.
	Limits maintain.Limits
	// Done, if set, counts the writes that are in files so far.
	Done *atomic.Int64
}

// Archived is what has become of one table's past.
type Archived struct {
	// Writes is how many of its first writes are in its archive, with so many Rows. The others belong in its tail.
	Writes, Rows int64
}

// ageing is the state of one call of Archive.
type ageing struct {
	Config
	archive  *archive.Archive
	scanner  *scan.Scanner
	forecast maintain.Forecast
	timing   catalog.Timing
	sizes    sizes
	cores    *semaphore.Weighted
	// The past begins in the epoch first, and ends in last.
	first, last table.Epoch
	ticket      table.Ticket
}

// Archive ages the tables, and moves the cluster's epoch on by the past's length. It returns an entry for each table.
func Archive(ctx context.Context, c Config) ([]Archived, error) {
	a := &ageing{Config: c, archive: archive.New(c.Store)}
	a.Done = cmp.Or(a.Done, new(atomic.Int64))
	a.scanner = scan.New(scan.Config{Catalog: c.Catalog, Store: c.Store, Archive: a.archive})
	a.cores = semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)+1) * 3 / 2) // Some wait for the store.
	tables, err := a.look(ctx)
	if err != nil {
		return nil, err
	}
	if a.sizes, err = tables[0].measure(); err != nil {
		return nil, err
	}
	group, building := errgroup.WithContext(store.Patient(ctx))
	group.SetLimit(tablesAtOnce)
	for _, t := range tables {
		group.Go(func() error {
			if err := t.build(building); err != nil {
				return fmt.Errorf("ageing %s: %w", t.snap.Root.Name, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if err := a.commit(ctx, tables); err != nil {
		return nil, err
	}
	archived := make([]Archived, len(tables))
	for i, t := range tables {
		archived[i] = Archived{int64(t.head.Version) * t.perVersion, t.head.Rows}
	}
	return archived, nil
}

// look reads the cluster's settings and the tables.
func (a *ageing) look(ctx context.Context) (_ []*agedTable, err error) {
	if a.timing, err = a.Catalog.Timing(ctx); err != nil {
		return nil, err
	}
	a.timing.EpochLength = cmp.Or(a.timing.EpochLength, table.EpochLength)
	lastID, epoch, err := a.Catalog.LastID(ctx)
	if err != nil {
		return nil, err
	}
	view, err := a.Catalog.View(ctx)
	if err != nil || len(view.Members) == 0 {
		return nil, cmp.Or(err, errors.New("only a running cluster can be aged"))
	}
	a.ticket = table.Ticket{Incarnation: view.Members[0].Incarnation} // below every claim's
	a.first, a.last = epoch, epoch+table.Epoch(a.Past.Age/a.timing.EpochLength)
	settings := maintain.Config{Limits: a.Limits, EpochLength: a.timing.EpochLength, EraseWithin: a.timing.EraseWithin}
	a.forecast = maintain.NewForecast(settings, int(lastID), view.LeastMemory())
	all, err := a.Catalog.AllTables(ctx)
	if err != nil {
		return nil, err
	}
	// Keys are forgotten, and deleted rows erased, by the epoch. Other tables must not have that happen early.
	if len(all) > len(a.Tables) {
		return nil, fmt.Errorf("only a cluster with no other tables can be aged, and this one has %d more", len(all)-len(a.Tables))
	}
	named := make(map[string]table.ID, len(all))
	for i := range all {
		named[all[i].Root.Name] = all[i].ID
	}
	ids := make([]table.ID, len(a.Tables))
	for i, name := range a.Tables {
		if ids[i] = named[table.CanonicalName(name)]; ids[i] == 0 {
			return nil, fmt.Errorf("%s: %w", name, table.ErrNotFound)
		}
	}
	tables := make([]*agedTable, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(tablesAtOnce)
	for i, id := range ids {
		group.Go(func() error {
			snap, err := a.Catalog.ReadID(ctx, id, catalog.NoTail)
			if err == nil && snap.Head.Version != 0 {
				err = fmt.Errorf("only new tables can be aged, and %s has %d versions", snap.Root.Name, snap.Head.Version)
			}
			tables[i] = a.newTable(&a.Past.Tables[i], snap)
			return err
		})
	}
	return tables, group.Wait()
}
