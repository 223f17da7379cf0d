package rollback

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// Nothing is acknowledged until the store has an object that is stamped with the revision of its swap, or of a later
// one (see write/machine/evidence.go). So a catalog that lacks an acknowledged version has a last swap below some stamp.
// Unlike the catalog's own revision, that of its last swap stays as it was when a restored etcd's is raised.

// SwapReader is what CheckSwaps and CheckLastObjects need of *catalog.Client.
type SwapReader interface {
	LastSwap(context.Context) (catalog.LastSwap, error)
}

// CheckSwaps fails with catalog.ErrRewound if the store knows of a swap that the catalog lacks.
func CheckSwaps(ctx context.Context, c SwapReader, s store.Store) error {
	before, err := c.LastSwap(ctx)
	if err != nil {
		return err
	}
	known, stamp := before, int64(0)
	if !before.PredatesHistories { // A stamp that names no history counts whatever the forks say.
		known.Revision = max(before.Revision, before.Lineage.Last().Revision)
	}
	checks := newChecks(ctx, true)
	defer checks.abandon()
	findStamp := checks.add(func(ctx context.Context) (err error) {
		stamp, err = StampAbove(ctx, s, known)
		return err
	})
	if err := checkHistory(ctx, c, s, before); err != nil {
		return err
	}
	if err := findStamp(); err != nil || stamp == 0 {
		return err
	}
	// Other nodes may be making swaps, but a sound catalog is never behind what the store showed earlier.
	after, err := c.LastSwap(ctx)
	if err == nil && after.Lineage.Current() != before.Lineage.Current() { // which may have left that stamp behind
		return CheckSwaps(ctx, c, s)
	}
	if err == nil && after.RestoredIn == before.RestoredIn && after.Revision < stamp {
		return fmt.Errorf("%w: its last swap was at revision %d, but the store has seen one at revision %d; %s",
			catalog.ErrRewound, after.Revision, stamp, remedy)
	}
	return err
}

// StampAbove returns a stamp above a swap's revision, of an epoch that was open then or is later, or else 0.
// The stamps from before a restore count in another catalog's revisions, and are passed over. So are those that the lineage has forgotten.
func StampAbove(ctx context.Context, s store.Store, last catalog.LastSwap) (int64, error) {
	from := table.Position{Epoch: max(last.Epoch+1-min(last.Epoch+1, table.OpenEpochs), last.RestoredIn), Revision: last.Revision}
	for _, prefix := range []string{table.StampPrefix, table.PackPrefix} {
		if stamp, err := stampUnder(ctx, s, prefix, from, last); err != nil || stamp != 0 {
			return stamp, err
		}
	}
	return 0, nil
}

// stampUnder need only look above from's revision in each epoch, since no stamp is above the position in its name.
// It skips the rest, unless the store lists everything anyway, as pack stores do.
func stampUnder(ctx context.Context, s store.Store, prefix string, from table.Position, last catalog.LastSwap) (int64, error) {
	const page = 1000
	passed := 0
	for o, err := range s.List(ctx, prefix, prefix+from.String()+"~") {
		if err != nil {
			return 0, err
		}
		if stamp := table.StampOf(o.Key); stamp > from.Revision && !isForgotten(o.Key, last) {
			return stamp, confirm(ctx, s, o.Key)
		}
		at, ok := table.ParsePosition(o.Key[len(prefix):])
		if passed++; !last.PackStores && ok && passed >= page && at.Epoch > from.Epoch && at.Revision <= from.Revision {
			return stampUnder(ctx, s, prefix, table.Position{Epoch: at.Epoch, Revision: from.Revision}, last)
		}
	}
	return 0, nil
}

func isForgotten(pack string, last catalog.LastSwap) bool {
	if last.PredatesHistories && !table.NamesHistory(pack) {
		return false
	}
	return last.Lineage.Forgot(table.HistoryOf(pack), table.StampOf(pack))
}

// GuardRestarts makes s take no change after a restart until it has passed CheckLastObjects. The restart
// is first noted in the catalog, so that no swap can bring in an object from before it behind the check's back.
func GuardRestarts(c *catalog.Client, s *store.S3) {
	s.NoteStarts(c.NoteStoreStart)
	s.CheckAfterRestarts(func(ctx context.Context, unchanged bool) error { return CheckLastObjects(ctx, c, s, unchanged) })
}

// looksAtOnce is how many objects CheckLastObjects asks for at a time.
const looksAtOnce = 32

// CheckLastObjects fails with ErrMismatch if s is a snapshot that lacks an object of a swap since the recorded marker.
//
// So does the right store if it has lost that one object, which must not stop the cluster. But the right store has a spare of a table's
// object, and a stamp of a pack's swap, if that was acknowledged.
// A stamp counts only if s is unchanged (see store.AgeCheck), since otherwise it may have gone astray into the snapshot.
func CheckLastObjects(ctx context.Context, c SwapReader, s store.Store, unchanged bool) error {
	last, err := c.LastSwap(ctx)
	if err != nil {
		return err
	}
	looks, looking := errgroup.WithContext(ctx)
	looks.SetLimit(looksAtOnce)
	var lacking atomic.Pointer[catalog.Landed]
	for _, object := range lastObjects(last) {
		looks.Go(func() error {
			has, err := hasOrHad(looking, s, last, object, unchanged)
			if !has && err == nil {
				lacking.Store(&object)
				return ErrMismatch
			}
			return err
		})
	}
	if err := looks.Wait(); lacking.Load() == nil {
		return err
	}
	// If this node has been paused, the object may have been deleted meanwhile.
	if now, err := c.LastSwap(ctx); err != nil {
		return err
	} else if !slices.Contains(lastObjects(now), *lacking.Load()) {
		return CheckLastObjects(ctx, c, s, unchanged)
	}
	return fmt.Errorf("%w: %w: it lacks %s and all that came after it; %s", ErrMismatch, store.ErrWrongStore, lacking.Load().Key, storeRemedy)
}

// lastObjects returns the objects of which any may be the last that the main store was given for a swap. A snapshot that has them has all.
//
// A pack is named after a revision before it is stored, so it follows all objects of the swaps up to that revision. It
// lands only if the store that took it has passed this check. So only the objects of later swaps are left, and it is one of them.
// Without such a pack the marker is one too, since a node may not yet have heard that it must require this one.
func lastObjects(last catalog.LastSwap) []catalog.Landed {
	objects, followed := unmarked(last), int64(0)
	if last.PackStores { // which have checks of their own
		objects = slices.DeleteFunc(objects, func(object catalog.Landed) bool { return table.IsPack(object.Key) })
	}
	for _, object := range objects {
		if named, ok := table.ParsePosition(strings.TrimPrefix(object.Key, table.PackPrefix)); ok {
			followed = max(followed, min(named.Revision, object.Swap-1))
		}
	}
	if marker, recorded := parseMarker(last.Marker); recorded && followed <= marker.Revision {
		return append(objects, catalog.Landed{Key: last.Marker, Swap: marker.Revision})
	}
	return slices.DeleteFunc(objects, func(object catalog.Landed) bool { return object.Swap <= followed })
}

// hasOrHad reports whether s has an object, or something that was stored after it.
func hasOrHad(ctx context.Context, s store.Store, last catalog.LastSwap, object catalog.Landed, unchanged bool) (bool, error) {
	signs := []string{object.Key}
	var id table.ID
	if _, err := fmt.Sscanf(object.Key, table.TablesPrefix+"%d/", &id); err == nil {
		signs = append(signs, table.SpareKey(object.Key), table.ErasedKey(id)) // An erasure takes both, whatever their epoch.
	} else if marker, ok := parseMarker(object.Key); ok {
		signs = append(signs, marker.spareKey())
	}
	for _, key := range signs {
		if has, err := exists(ctx, s, key); has || err != nil {
			return has, err
		}
	}
	if !table.IsPack(object.Key) || !unchanged {
		return false, nil
	}
	epoch, _ := table.EpochOf(object.Key)
	before := catalog.LastSwap{Position: table.Position{Epoch: epoch, Revision: object.Swap - 1}, RestoredIn: last.RestoredIn, Lineage: last.Lineage}
	before.PredatesHistories = last.PredatesHistories
	stamp, err := StampAbove(ctx, s, before)
	return stamp != 0, err
}

// unmarked returns the objects whose swaps no recorded marker has followed, so that only they can tell the right store from a snapshot.
func unmarked(last catalog.LastSwap) []catalog.Landed {
	marker, recorded := parseMarker(last.Marker)
	return slices.DeleteFunc(slices.Clone(last.Landed), func(object catalog.Landed) bool {
		_, named := table.EpochOf(object.Key)
		return !recorded || !named || object.Swap <= marker.Revision
	})
}

// AwaitDeletable returns once deleting keys, which are garbage, can take nothing that CheckLastObjects looks for.
//
// That is at once, unless no marker has been recorded for epochs. Until an object's epoch has closed, its stamps and its spare are no garbage.
func AwaitDeletable(ctx context.Context, c SwapReader, keys []string) error {
	for began := time.Now(); ; time.Sleep(retryPause) {
		last, err := c.LastSwap(ctx)
		needed := slices.ContainsFunc(unmarked(last), func(object catalog.Landed) bool {
			epoch, _ := table.EpochOf(object.Key)
			return epoch.ClosedAt(last.Epoch) || slices.Contains(keys, object.Key)
		})
		switch late := time.Since(began) > standIn; {
		case err != nil, !needed && (late || !mayReopen(last, keys)):
			return err
		case late:
			return errUnmarked
		}
	}
}

// mayReopen reports whether a catalog could go back to an epoch in which one of some packs was open, since no marker shows a later one.
// A replay might then land that pack while it is being deleted.
func mayReopen(last catalog.LastSwap, keys []string) bool {
	marker, recorded := parseMarker(last.Marker)
	return recorded && slices.ContainsFunc(keys, func(key string) bool {
		epoch, _ := table.EpochOf(key)
		return strings.HasPrefix(key, table.PackPrefix) && !epoch.ClosedAt(marker.Epoch)
	})
}

var errUnmarked = errors.New("no rollback marker has followed the last swap")

// Deletable returns those of keys, which are garbage, that may be deleted. Unless that is all of them, it also returns an error.
//
// A full store may take no marker until garbage has gone. So if none comes, only what stands in for one is kept.
// So is all that pack stores have: it takes no room from markers, and they would delete it even if the main store is a snapshot.
func Deletable(ctx context.Context, c SwapReader, keys []string) ([]string, error) {
	if err := AwaitDeletable(ctx, c, keys); err == nil {
		return keys, nil
	} else if !errors.Is(err, errUnmarked) {
		return nil, err
	}
	last, err := c.LastSwap(ctx)
	if err != nil {
		return nil, err
	}
	marker, _ := parseMarker(last.Marker)
	kept := map[string]bool{}
	for _, object := range unmarked(last) {
		kept[object.Key], kept[table.SpareKey(object.Key)] = true, true
	}
	rest := slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		return kept[key] || table.IsPack(key) && (last.PackStores || table.StampOf(key) > marker.Revision)
	})
	if len(rest) < len(keys) {
		return rest, errUnmarked
	}
	return rest, nil
}

// exists counts a damaged object too.
func exists(ctx context.Context, s store.Store, key string) (bool, error) {
	switch err := confirm(ctx, s, key); {
	case errors.Is(err, store.ErrNotFound):
		return false, nil
	case errors.Is(err, store.ErrDamaged):
		return true, nil
	default:
		return err == nil, err
	}
}
