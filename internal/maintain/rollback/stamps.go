package rollback

import (
	"context"
	"errors"
	"fmt"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// Nothing is acknowledged until the store has an object that is stamped with the revision of its swap, or of a later
// one (see write/machine/evidence.go). So a catalog that lacks an acknowledged version has a last swap below some stamp.
// Unlike the catalog's own revision, that of its last swap stays as it was when a restored etcd's is raised.

// SwapReader is what CheckSwaps and CheckLastPack need of *catalog.Client.
type SwapReader interface {
	LastSwap(context.Context) (catalog.LastSwap, error)
}

// CheckSwaps fails with catalog.ErrRewound if the store knows of a swap that the catalog lacks.
func CheckSwaps(ctx context.Context, c SwapReader, s store.Store) error {
	before, err := c.LastSwap(ctx)
	if err != nil {
		return err
	}
	stamp, err := StampAbove(ctx, s, before)
	if err != nil || stamp == 0 {
		return err
	}
	// Other nodes may be making swaps, but a sound catalog is never behind what the store showed earlier.
	after, err := c.LastSwap(ctx)
	if err == nil && after.RestoredIn == before.RestoredIn && after.Revision < stamp {
		return fmt.Errorf("%w: its last swap was at revision %d, but the store has seen one at revision %d; %s",
			catalog.ErrRewound, after.Revision, stamp, remedy)
	}
	return err
}

// StampAbove returns a stamp above a swap's revision, of an epoch that was open then or is later, or else 0.
// The stamps from before a restore count in another catalog's revisions, and are passed over.
func StampAbove(ctx context.Context, s store.Store, last catalog.LastSwap) (int64, error) {
	from := table.Position{Epoch: max(last.Epoch+1-min(last.Epoch+1, table.OpenEpochs), last.RestoredIn), Revision: last.Revision}
	for _, prefix := range []string{table.StampPrefix, table.PackPrefix} {
		if stamp, err := stampUnder(ctx, s, prefix, from, !last.PackStores); err != nil || stamp != 0 {
			return stamp, err
		}
	}
	return 0, nil
}

// stampUnder need only look above from's revision in each epoch, since no stamp is above the position in its name.
// It skips the rest, unless the store lists everything anyway, as pack stores do.
func stampUnder(ctx context.Context, s store.Store, prefix string, from table.Position, skip bool) (int64, error) {
	const page = 1000
	passed := 0
	for o, err := range s.List(ctx, prefix, prefix+from.String()+"~") {
		if err != nil {
			return 0, err
		}
		if stamp := table.StampOf(o.Key); stamp > from.Revision {
			return stamp, confirm(ctx, s, o.Key)
		}
		at, ok := table.ParsePosition(o.Key[len(prefix):])
		if passed++; skip && ok && passed >= page && at.Epoch > from.Epoch && at.Revision <= from.Revision {
			return stampUnder(ctx, s, prefix, table.Position{Epoch: at.Epoch, Revision: from.Revision}, skip)
		}
	}
	return 0, nil
}

// CheckLastPack fails with ErrMismatch if s is a snapshot from between the recorded marker and the last write.
//
// It then lacks the pack of that write. So does the right store if it has lost that one object,
// which must not stop the cluster. But the right store has a stamp of the write's swap, if that was acknowledged.
func CheckLastPack(ctx context.Context, c SwapReader, s store.Store) error {
	last, err := c.LastSwap(ctx)
	if err != nil {
		return err
	}
	marker, recorded := parseMarker(last.Marker)
	epoch, named := table.EpochOf(last.Pack)
	// The pack of an epoch that has closed may have been deleted. Pack stores have checks of their own.
	if !recorded || !named || marker.Revision >= last.PackSwap || epoch.ClosedAt(last.Epoch) || last.PackStores {
		return nil
	}
	if err := confirm(ctx, s, last.Pack); !errors.Is(err, store.ErrNotFound) {
		if errors.Is(err, store.ErrDamaged) {
			return nil
		}
		return err
	}
	before := catalog.LastSwap{Position: table.Position{Epoch: epoch, Revision: last.PackSwap - 1}, RestoredIn: last.RestoredIn}
	if stamp, err := StampAbove(ctx, s, before); err != nil || stamp != 0 {
		return err
	}
	if now, err := c.LastSwap(ctx); err != nil || epoch.ClosedAt(now.Epoch) { // while this node was paused
		return err
	}
	return fmt.Errorf("%w: %w: it lacks %s and all that came after it; %s", ErrMismatch, store.ErrWrongStore, last.Pack, storeRemedy)
}
