package iceberg

import (
	"context"
	"slices"
	"sync"

	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// findDead begins to look for the rows of a keyed table that are dead, but not yet settled. That takes about as long as to copy the tail, so the two overlap.
// Engines get position deletes for those rows as for any removed one. No dead row ever comes back, so Removed still only rises.
func (d *draft) findDead(ctx context.Context) (await func() error) {
	if !d.snap.Root.Keyed {
		return func() error { return nil }
	}
	var search contain.Group
	search.Go(func() error {
		manifest, err := d.server.cfg.Archive.Manifest(ctx, d.snap.Root)
		if err == nil {
			d.dead, err = d.server.cfg.Removals.Dead(ctx, d.snap, manifest)
		}
		return err
	})
	return sync.OnceValue(func() error {
		err := search.Wait()
		if d.Removed += d.dead.Len(); len(d.Snapshots) > 0 {
			d.removing += d.dead.Len()
		}
		return err
	})
}

// rows returns how many the table shows.
func (d *draft) rows() int64 { return d.snap.Head.Rows - d.dead.Len() }

// showsRows reports whether a read of t, or of a later version, finds any. Its head counts the dead ones too.
func (s *Server) showsRows(ctx context.Context, t *table.Snapshot) (bool, error) {
	if !t.Root.Keyed || t.Head.Rows == 0 {
		return t.Head.Rows > 0, nil
	}
	p, err := s.load(ctx, *t, false)
	if err != nil {
		return false, err
	}
	return int64(p.nextRow()) > p.Removed, nil
}

// hasRemovals ends the name that the user finds in the engine's error.
const hasRemovals = ".incremental-reads-cannot-show-that-keys-were-removed.parquet"

// withoutRemovals is for a snapshot that only incremental reads use. Those would take a row that removes its key
// for a new row, with made-up values. So a file that has one is listed under a name at which they fail.
func withoutRemovals(files []table.DataFile) []table.DataFile {
	files = slices.Clone(files)
	for i, f := range files {
		if slices.ContainsFunc(f.Columns, func(c table.ColumnStats) bool {
			return c.Field == table.ChangeSchema[table.ChangeDeleted].ID && c.Nulls < f.Rows
		}) {
			files[i].Object += hasRemovals
		}
	}
	return files
}
