package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// The first builds of format 3 wrote data files without the lineage columns, and the format did not rise
// when those came. Neither kind of build can read the other's files, so a node must not join such a cluster.
// All of a cluster's files are of one kind, and so one file tells.

// maxFileLooks bounds how many tables are tried whose first file cannot be read. A damaged table must not keep nodes out.
const maxFileLooks = 8

var errOldFiles = fmt.Errorf("the cluster, whose data files lack the lineage columns, %w", table.ErrOldFormat)

// admitFiles returns nil once it has found no sign of such files. It waits for the catalog.
func (n *Node) admitFiles(ctx context.Context) error {
	for {
		err := n.lookAtFiles(ctx)
		switch {
		case err == nil || errors.Is(err, catalog.ErrUnreadable):
			return nil
		case errors.Is(err, errOldFiles):
			return err
		}
		select {
		case <-time.After(timingPause):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (n *Node) lookAtFiles(ctx context.Context) error {
	state, err := n.catalog.State(ctx)
	if err != nil || state.Format.Allows(table.FormatGuarded) {
		return err
	}
	failures := 0
	for after := table.ID(0); ; {
		page, err := n.catalog.RootsAfter(ctx, after)
		if err != nil || len(page) == 0 {
			return err
		}
		for i := range page {
			switch sound, err := n.readsFirstFile(ctx, page[i].Root); {
			case errors.Is(err, rows.ErrNoLineage):
				return errOldFiles
			case err != nil:
				failures++
			case sound:
				return nil
			}
			if failures == maxFileLooks {
				return nil
			}
		}
		after = page[len(page)-1].ID
	}
}

// readsFirstFile reports whether a table has a data file, whose footer this build can read.
func (n *Node) readsFirstFile(ctx context.Context, root table.Root) (bool, error) {
	manifest, err := n.archive.Manifest(ctx, root)
	if err != nil || len(manifest.Files) == 0 {
		return false, err
	}
	file := &manifest.Files[0]
	footer, err := n.bucket.Get(ctx, file.Object, file.Footer.Offset, file.Footer.Length)
	if err != nil {
		return false, err
	}
	if table.Checksum(footer) != file.Footer.Checksum {
		return false, rows.ErrMalformed
	}
	_, err = rows.ParseFooter(file, footer)
	return err == nil, err
}
