package rollback

import (
	"context"
	"fmt"

	"github.com/turntable-db/turntable/internal/table"
)

// A version can be read before its writer has been answered, and that writer may die before it has a stamp. But a reader
// acts on what it sees, and a producer that asks for its last sequence number even drops its rows. So reads wait for evidence too.

var errNoEvidence = fmt.Errorf("%w: the table's last change may yet be lost, since it cannot be noted in the store", table.ErrUnavailable)

// AwaitEvidence returns once the store would show that a catalog is old, if that lacks the change which was made at a revision.
// awaitStamp is write.Service.AwaitStamp.
func (g *Guard) AwaitEvidence(ctx context.Context, revision int64, awaitStamp func(context.Context) error) error {
	g.mu.Lock()
	evident, epoch := g.evident, g.required.Epoch
	g.mu.Unlock()
	if revision <= evident {
		return nil
	}
	if awaitStamp(ctx) != nil {
		// A store that takes no more uploads, as when it is full, has the stamps of all that was acknowledged.
		last, err := g.Catalog.LastSwap(ctx)
		if err != nil {
			return err
		}
		last.Position = table.Position{Epoch: epoch, Revision: revision - 1}
		if revision, err = StampAbove(ctx, g.Store, last); err != nil || revision == 0 {
			return errNoEvidence
		}
		if g.Catalog.Confirm(ctx) != nil || g.Catalog.Lineage().Current() != last.Lineage.Current() { // The stamp may have come too late.
			return errNoEvidence
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.evident = max(g.evident, revision)
	return nil
}

// Evident returns the revision up to which AwaitEvidence would return at once.
func (g *Guard) Evident() int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.evident
}
