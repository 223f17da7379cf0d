// Package verify reads all of a table, straight from the catalog and the store, and says
// what is wrong with it. It changes nothing, and can run beside writers and maintenance.
package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	maxProblems     = 100
	maxTablesAtOnce = 16 // a small table takes a second of waiting for a cloud store
	maxWritesAtOnce = 32
	maxLargeAtOnce  = 4 // data files and runs of the dedup index
	maxTries        = 3 // of a read that times out, as the first large one on a narrow link may
)

// Report is what was checked of one table, and what was found.
type Report struct {
	Table string `json:"table"`
	// DroppedID, unless it is 0, is the id of a table that has been dropped. Its name may be another's by now.
	DroppedID table.ID `json:"dropped_id,omitempty"`
	Versions  uint64   `json:"versions"`
	Writes    int64    `json:"writes"`
	Rows      int64    `json:"rows"`
	// DataFiles hold the archived rows. The others are in TailFiles, one to a write.
	DataFiles int   `json:"merged_files"`
	TailFiles int   `json:"tail_files"`
	Bytes     int64 `json:"bytes"`
	// Problems each name an object or a version. At most 100 are listed.
	Problems []string `json:"problems"`
}

// Catalog is what a check needs of *catalog.Client.
type Catalog interface {
	scan.Catalog
	ReadID(ctx context.Context, id table.ID, after uint64) (table.Snapshot, error)
}

// ErrDropped says that a table was dropped or erased after it had been listed, and has not been checked.
var ErrDropped = errors.New("not checked, since it has been dropped meanwhile")

type checker struct {
	catalog Catalog
	store   *replacements
	archive *archive.Archive
	snap    table.Snapshot
	names   *archive.Names
	// indexUnread saves a failed request for every name in the history.
	indexUnread bool

	mu     sync.Mutex // for report.Problems
	report Report
}

// watched ends the check when the store fails, which says nothing about the table.
type watched struct {
	store.Store
	giveUp context.CancelCauseFunc
}

func (w watched) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	b, err := w.Store.Get(ctx, key, offset, length)
	for tries := 1; store.IsTimeout(err) && tries < maxTries; tries++ {
		b, err = w.Store.Get(ctx, key, offset, length)
	}
	if err != nil && ctx.Err() == nil && !errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrDamaged) {
		w.giveUp(err)
	}
	return b, err
}

// Tables checks several tables at once, and yields their reports in order.
func Tables(ctx context.Context, catalog Catalog, s store.Store, names []string) iter.Seq2[Report, error] {
	return inOrder(ctx, names, func(ctx context.Context, i int) (Report, error) { return Table(ctx, catalog, s, names[i]) })
}

// Listed is Tables for those that the catalog has listed. Each is checked whatever its name is by then, or else yields ErrDropped.
func Listed(ctx context.Context, catalog Catalog, s store.Store, tables []table.Snapshot) iter.Seq2[Report, error] {
	names := make([]string, len(tables))
	for i := range tables {
		names[i] = tables[i].Root.Name
	}
	return inOrder(ctx, names, func(ctx context.Context, i int) (Report, error) {
		report, err := checkListed(ctx, catalog, s, &tables[i])
		if err != nil || len(report.Problems) > 0 {
			// The objects of an erased table may go at any time.
			if now, failed := catalog.ReadID(ctx, tables[i].ID, math.MaxUint64); errors.Is(failed, table.ErrNotFound) || failed == nil && now.Root.Erased {
				return Report{}, ErrDropped
			}
		}
		return report, err
	})
}

func checkListed(ctx context.Context, catalog Catalog, s store.Store, listed *table.Snapshot) (Report, error) {
	name := listed.Root.Name
	if listed.Root.Dropped != 0 { // It can be brought back, and its successor's writes are looked for in it.
		snap, err := catalog.ReadID(ctx, listed.ID, 0)
		if err != nil {
			return Report{}, err
		} else if snap.Root.Dropped == 0 {
			return check(ctx, catalog, s, snap.Root.Name, snap)
		}
		return checkAs(ctx, catalog, s, Report{Table: snap.Root.Name, DroppedID: snap.ID}, snap)
	}
	snap, err := catalog.Read(ctx, name, 0)
	if err == nil && snap.ID == listed.ID {
		return check(ctx, catalog, s, name, snap)
	} else if err != nil && !errors.Is(err, table.ErrNotFound) {
		return Report{}, err
	}
	if snap, err = catalog.ReadID(ctx, listed.ID, 0); err != nil {
		return Report{}, err
	} else if snap.Root.Dropped != 0 {
		return Report{}, ErrDropped
	}
	report, err := check(ctx, catalog, s, snap.Root.Name, snap)
	if snap.Root.Generation == listed.Root.Generation { // so it has had that name all along
		report.Problems = append(report.Problems, fmt.Sprintf("the name does not lead to this table, which has the id %d", snap.ID))
	}
	return report, err
}

func inOrder(ctx context.Context, names []string, one func(context.Context, int) (Report, error)) iter.Seq2[Report, error] {
	return func(yield func(Report, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		checks, started := make([]sync.WaitGroup, len(names)), 0
		defer func() {
			cancel()
			for i := range started {
				checks[i].Wait()
			}
		}()
		reports, errs := make([]Report, len(names)), make([]error, len(names))
		for i, name := range names {
			for ; started < min(i+maxTablesAtOnce, len(names)); started++ {
				next := started
				checks[next].Go(func() { reports[next], errs[next] = one(ctx, next) })
			}
			if checks[i].Wait(); errs[i] != nil {
				errs[i] = fmt.Errorf("%s: %w", name, errs[i])
			}
			if !yield(reports[i], errs[i]) {
				return
			}
		}
	}
}

// Table checks the newest version of a table, and so all before it. An error means that
// the check could not be made; what it finds is in the report.
func Table(ctx context.Context, catalog Catalog, s store.Store, name string) (Report, error) {
	name = table.CanonicalName(name)
	snap, err := catalog.Read(ctx, name, 0)
	if err != nil {
		return Report{}, err
	}
	return check(ctx, catalog, s, name, snap)
}

func check(ctx context.Context, catalog Catalog, s store.Store, name string, snap table.Snapshot) (Report, error) {
	return checkAs(ctx, catalog, s, Report{Table: name}, snap)
}

// checkAs takes a report that says only which table it is of.
func checkAs(ctx context.Context, catalog Catalog, s store.Store, of Report, snap table.Snapshot) (Report, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	objects := newReplacements(watched{s, giveUp}, catalog, snap.ID)
	c := &checker{catalog: catalog, store: objects, archive: archive.New(objects), snap: snap}
	c.report = Report{Table: of.Table, DroppedID: of.DroppedID, Versions: snap.Head.Version, Rows: snap.Head.Rows, Problems: []string{}}
	m, err := c.archive.Manifest(ctx, snap.Root)
	// The tail comes next, and then the history, since their objects are the first to be deleted.
	if err := c.checkTail(ctx); err != nil {
		return Report{}, cmp.Or(context.Cause(ctx), err)
	}
	if err == nil {
		objects.listed = objectsOf(snap.Root, m)
		c.names, err = c.archive.Names(ctx, snap.Root)
	}
	if err != nil {
		c.unreadable(err)
	} else {
		c.checkChain(ctx, m)
		c.checkObjects(ctx, m)
		c.checkTheRest(ctx)
	}
	slices.Sort(c.report.Problems)
	return c.report, context.Cause(ctx)
}

func (c *checker) problemf(format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := fmt.Sprintf(format, args...); len(c.report.Problems) < maxProblems && !slices.Contains(c.report.Problems, p) {
		c.report.Problems = append(c.report.Problems, p)
	}
}

// unreadable reports an object that could not be read, unless the table no longer needs it.
func (c *checker) unreadable(err error) {
	if !errors.Is(err, errReplaced) {
		c.problemf("%s", err)
	}
}

func (c *checker) checkTail(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(maxWritesAtOnce)
	for _, r := range c.snap.Tail {
		for _, w := range r.Writes {
			if w.File.Object == "" && w.Rows == 0 {
				continue
			}
			c.report.TailFiles, c.report.Bytes = c.report.TailFiles+1, c.report.Bytes+w.File.Length
			group.Go(func() error {
				problem := c.checkWrite(ctx, &w)
				if errors.Is(problem, store.ErrNotFound) {
					// A pack may go, if its version has been archived since this check began.
					if now, err := c.catalog.ReadID(ctx, c.snap.ID, c.snap.Head.Version); err != nil || now.Root.Through >= r.Version {
						return err
					}
				}
				if problem != nil {
					c.problemf("version %d, write %q: %v", r.Version, w.Name, problem)
				}
				return nil
			})
		}
	}
	return group.Wait()
}

func (c *checker) checkWrite(ctx context.Context, w *table.Write) error {
	check := func(b []byte) error {
		if table.Checksum(b) != w.File.Checksum {
			return fmt.Errorf("%s: wrong checksum in the %d bytes from %d: %w", w.File.Object, w.File.Length, w.File.Offset, store.ErrDamaged)
		}
		return nil
	}
	b, err := store.ReadChecked(ctx, c.store, w.File.Object, w.File.Offset, w.File.Length, check)
	if err != nil {
		return err
	}
	if w.Rows+w.Rejects == 0 {
		return nil // it has the ids of a removal, which openLedger reads
	}
	count, err := rows.Count(c.snap.Root.Schema, b)
	rejects, rejectsErr := rows.Count(table.RejectSchema, b)
	if err := cmp.Or(err, rejectsErr); err != nil {
		return fmt.Errorf("%s: %w", w.File.Object, err)
	}
	if count != w.Rows {
		return fmt.Errorf("%s: holds %d rows of it, not %d", w.File.Object, count, w.Rows)
	}
	if rejects != w.Rejects {
		return fmt.Errorf("%s: holds %d rejects of it, not %d", w.File.Object, rejects, w.Rejects)
	}
	return nil
}

// checkChain walks the history, and holds it against the head and the list of data files.
func (c *checker) checkChain(ctx context.Context, m *archive.Manifest) {
	if m.Through != c.snap.Root.Through {
		c.problemf("%s: ends at version %d, but the catalog says %d", c.snap.Root.Manifest, m.Through, c.snap.Root.Through)
	}
	if c.snap.Root.Manifest != "" && m.Table != c.snap.ID {
		c.problemf("%s: belongs to the table with id %d, not %d", c.snap.Root.Manifest, m.Table, c.snap.ID)
	}
	var (
		head       table.Head
		manifest   string
		generation uint64
		trimmed    = m.Trimmed > 0 // and so the generation is not known yet
		ledgers    [len(table.Contents)]*rowLedger
	)
	for _, content := range table.Contents {
		ledgers[content] = c.openLedger(ctx, m, content)
	}
	for r, err := range c.history(ctx, m.Trimmed) {
		if err != nil {
			c.unreadable(err)
			return
		}
		for _, content := range table.Contents {
			of := r.Of(content)
			if m.Trimmed == 0 || r.Version > m.Trimmed+1 {
				c.checkFollows(&of, head.Of(content))
			}
			c.checkRemoval(ledgers[content], &of)
			if r.Version <= m.Through {
				c.checkPlace(ledgers[content], &of)
			}
		}
		if head = r.Head(); r.Version == m.Through && m.Head != head {
			c.problemf("%s: has the head %+v, but the history leads to %+v", c.snap.Root.Manifest, m.Head, head)
		}
		if r.Kind.Alters() {
			if trimmed || r.Node == table.Restorer { // A restore skips the generations that lost versions may have had.
				generation, trimmed = r.Change.Generation, false
			}
			if r.Change.Generation != generation {
				c.problemf("version %d: it was made for generation %d, but follows generation %d", r.Version, r.Change.Generation, generation)
			}
			generation++
		}
		if r.Kind == table.Checkpoint {
			manifest = r.Change.Manifest
		}
		for _, w := range r.Writes {
			if (r.Kind == table.Append || r.Kind == table.Update) && w.Name.Kind != table.ByPart {
				c.report.Writes++
			}
		}
		if r.Version <= m.Through && r.Kind != table.Checkpoint {
			c.checkRemembered(ctx, &r)
		}
	}
	hasNoName := c.snap.Root.Dropped != 0 && c.report.DroppedID == 0
	if root := &c.snap.Root; root.Generation != generation && !trimmed || root.Name != c.report.Table || hasNoName {
		c.problemf("the name leads to the table %q, of generation %d and dropped in epoch %d, whose history has %d alterations",
			root.Name, root.Generation, root.Dropped, generation)
	}
	for _, l := range ledgers {
		c.closeLedger(l)
	}
	if head != c.snap.Head {
		c.problemf("the head is %+v, but the history leads to %+v", c.snap.Head, head)
	}
	if manifest != c.snap.Root.Manifest {
		c.problemf("the manifest is %q, but the last checkpoint made %q", c.snap.Root.Manifest, manifest)
	}
}

// checkFollows checks that r can be the version after parent.
func (c *checker) checkFollows(r *table.Record, parent table.Head) {
	if r.Ticket.Less(parent.Ticket) {
		c.problemf("version %d: its ticket %s is below its parent's, %s", r.Version, r.Ticket, parent.Ticket)
	}
	if r.FirstRow != parent.NextRow {
		c.problemf("version %d: its first row id is %d, but the next after its parent's is %d", r.Version, r.FirstRow, parent.NextRow)
	}
	if want := parent.Rows + r.Rows() - r.Removed(); r.TableRows != want {
		c.problemf("version %d: it counts %d rows in the table, but its parent and its writes have %d", r.Version, r.TableRows, want)
	}
}

// checkRemembered checks that a holder would look up a repeat of each of r's writes.
func (c *checker) checkRemembered(ctx context.Context, r *table.Record) {
	for _, w := range r.Writes {
		if c.indexUnread || w.Name.Kind.Expires() && c.snap.Epoch > r.Epoch+table.NameEpochs {
			continue
		}
		if listed, err := c.names.Lists(ctx, w.Name); err != nil {
			c.indexUnread = true
			c.unreadable(err)
		} else if !listed {
			c.problemf("version %d: the name %q is forgotten, so a repeat would land again", r.Version, w.Name)
		}
	}
}

// checkObjects reads every data file, lookup index and name run.
func (c *checker) checkObjects(ctx context.Context, m *archive.Manifest) {
	var group errgroup.Group
	group.SetLimit(maxLargeAtOnce)
	check := func(f func() error) {
		group.Go(func() error {
			if err := f(); err != nil {
				c.unreadable(err)
			}
			return nil
		})
	}
	// The newest come first: they are the ones that a compaction will replace.
	scanner := scan.New(scan.Config{Store: c.store})
	for _, content := range table.Contents {
		schema := c.snap.Of(content).Root.Schema
		for _, f := range slices.Backward(m.Of(content).Files) {
			c.report.DataFiles, c.report.Bytes = c.report.DataFiles+1, c.report.Bytes+f.Size
			check(func() error { return scanner.Verify(ctx, schema, f) })
			if f.Live != nil {
				check(func() error { return scanner.Verify(ctx, schema, *f.Live) })
			}
			if shown := f.LiveOrSelf(); shown.Sorted != nil {
				check(func() error { return scanner.VerifySorted(ctx, shown) })
			}
		}
	}
	check(func() error {
		lost, err := c.archive.GiveUpGraves(ctx, m.Clone())
		for _, object := range lost {
			if !c.store.isReplaced(ctx, object) {
				c.problemf("%s, which says which keys have been removed, is lost or damaged", object)
			}
		}
		return err
	})
	for _, x := range slices.Backward(archive.LookupIndexes(m.Files)) {
		check(func() error { return scanner.VerifyIndex(ctx, m.Files, x) })
	}
	for _, s := range []archive.Series{archive.Keys, archive.Producers} {
		for _, p := range slices.Backward(m.Segments[s]) {
			check(func() error { return c.archive.CheckRun(ctx, c.snap, s, &p) })
		}
	}
	_ = group.Wait() // No check returns an error.
}

// checkTheRest looks for the objects that garbage collection keeps for the manifest, and that no other check has asked for.
// So no kind of object can be forgotten here.
func (c *checker) checkTheRest(ctx context.Context) {
	for object := range c.store.listed {
		if _, asked := c.store.asked.Load(object); asked || object == "" {
			continue
		}
		if _, err := c.store.Get(ctx, object, 0, 0); err != nil {
			c.unreadable(fmt.Errorf("%s: %w", object, err))
		}
	}
}
