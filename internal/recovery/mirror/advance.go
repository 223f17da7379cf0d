package mirror

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// advance brings one table of the copy to a later state.
type advance struct {
	id   table.ID
	next copied
	// records go into bundles.
	records []table.Record
	writes  int // in them
	// hasDeletes says that a repeat of a delete may yet need its marker.
	hasDeletes bool
	// ready is closed once the store has all objects that the table needs, or the advance has failed.
	ready chan struct{}
	err   atomic.Pointer[error]
}

// fail keeps the first error. It takes nil too.
func (a *advance) fail(err error) {
	if err != nil {
		a.err.CompareAndSwap(nil, &err)
	}
}

func (a *advance) failure() error {
	if err := a.err.Load(); err != nil {
		return *err
	}
	return nil
}

func newAdvance(id table.ID, from *copied) *advance {
	a := &advance{id: id, ready: make(chan struct{})}
	if from != nil {
		a.next = *from
		a.next.pieces, a.next.parts = slices.Clip(from.pieces), slices.Clip(from.parts)
	}
	return a
}

// addRecords takes those that follow the table's copied ones.
func (a *advance) addRecords(records []table.Record) {
	t := &a.next
	for i := range records {
		r := &records[i]
		a.writes += len(r.Writes)
		a.hasDeletes = a.hasDeletes || r.Change.Removal != nil && r.Change.Removal.Marker != ""
		for j := range r.Writes {
			if w := &r.Writes[j]; w.File.Object != "" && !table.IsPack(w.File.Object) {
				t.parts = append(t.parts, part{w.File.Object, r.Version})
			}
		}
		t.version = r.Version
	}
	if len(records) == 0 {
		return
	}
	t.headDigest = digestOf(records[len(records)-1].Head())
	if isWholeTail := t.bare == nil && len(t.pieces)+len(a.records) == 0; isWholeTail && !slices.ContainsFunc(records, hasBytesInPacks) {
		t.bare, t.bareThrough = marshalRecords(records), t.version
	} else {
		a.records = append(slices.Clip(a.records), records...)
	}
}

// setRoot lets go of what the root's manifest has archived.
func (a *advance) setRoot(root *table.Root) {
	t := &a.next
	if root.Manifest != t.root.Manifest {
		t.objects = nil
		a.hasDeletes = root.Unerased != 0 // A delete may have come and been archived since the last round.
	}
	t.setRoot(root)
	if t.bareThrough <= root.Through {
		t.bare, t.bareThrough = nil, 0
	}
	t.pieces = slices.DeleteFunc(slices.Clone(t.pieces), func(p piece) bool { return p.last <= root.Through })
	t.parts = slices.DeleteFunc(slices.Clone(t.parts), func(p part) bool { return p.version <= root.Through })
}

// hasOldBundle reports whether a table has gone without a checkpoint for so long that it must be bundled anew.
// Its oldest bundle has other tables' values, which erasure must reach.
func (s *session) hasOldBundle(id table.ID, now table.Epoch) bool {
	pieces := s.work.tables[id].pieces
	if len(pieces) == 0 {
		return false
	}
	_, made, _ := table.ParseMirrorKey(pieces[0].bundle)
	return now >= made+s.timing.bundleEpochs()
}

// readTable returns nil for a table that has been erased. The error is nil if the trouble is that table's alone.
func (s *session) readTable(ctx context.Context, id table.ID) (*advance, error) {
	from := s.work.tables[id]
	if !s.work.has(id) || s.doubts[id] == tailLost || s.hasOldBundle(id, s.epoch) {
		from = nil
	}
	var after uint64
	if from != nil {
		after = max(from.version, 1) - 1
	}
	snap, err := s.source.Catalog.ReadID(ctx, id, after)
	if err == nil && from != nil && !continues(&snap, from) {
		from = nil
		snap, err = s.source.Catalog.ReadID(ctx, id, 0)
	}
	a := newAdvance(id, from)
	switch {
	case errors.Is(err, table.ErrNotFound) || err == nil && snap.Root.Erased:
		return nil, nil
	case errors.Is(err, catalog.ErrUnreadable):
		a.fail(err)
		return a, nil
	case err != nil:
		return nil, err
	}
	if s.doubts[id] != 0 {
		a.next.objects = nil
	}
	a.setRoot(&snap.Root)
	a.addRecords(slices.DeleteFunc(snap.Tail, func(r table.Record) bool { return r.Version <= a.next.version }))
	return a, nil
}

// continues reports whether a snapshot, whose tail was read from a copied table's head on, needs no other records than
// the copy's and its own. It may be of another history, if the catalog has been restored or has forgotten its last swaps.
func continues(snap *table.Snapshot, t *copied) bool {
	switch {
	case snap.Root.Through < t.root.Through:
		return false
	case snap.Root.Through >= t.version:
		return true
	}
	return len(snap.Tail) > 0 && snap.Tail[0].Version == t.version && digestOf(snap.Tail[0].Head()) == t.headDigest
}

// startCopying copies the objects under a table's prefix that an advance needs, in the background.
func (s *session) startCopying(ctx context.Context, a *advance) {
	if a.failure() != nil || a.next.objects != nil && len(a.next.parts) == 0 && !a.hasDeletes {
		close(a.ready)
		return
	}
	source, root, parts := s.source, a.next.root, a.next.parts
	s.background.Go(func() {
		derived, err := s.copyNeeded(ctx, source, a, root, parts)
		a.fail(err)
		close(a.ready)
		if err == nil {
			_ = s.copier.copyAll(ctx, source.Main, derived, true) // The next sweep notices what is missing.
		}
	})
}

// copyNeeded returns the objects that it has left out because nodes can make them again. A lookup index may have gigabytes.
func (s *session) copyNeeded(ctx context.Context, source *source, a *advance, root table.Root, parts []part) (derived []string, err error) {
	var needed, optional []string
	if a.next.objects == nil {
		if err := s.manifests.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		a.next.objects, derived, err = objectsOf(ctx, source.archive, root)
		if s.manifests.Release(1); err != nil {
			return nil, err
		}
		canWait := setOf(derived)
		needed = slices.DeleteFunc(slices.Clone(a.next.objects), func(key string) bool { return canWait[key] })
		if root.Unerased != 0 {
			optional = append(optional, archive.RemovedCopyKey(root.Manifest))
		}
	}
	for _, p := range parts {
		needed = append(needed, p.object)
	}
	if a.hasDeletes {
		for o, err := range source.Main.List(ctx, table.MarkersPrefix(a.id), "") {
			if err != nil {
				return nil, err
			}
			optional = append(optional, o.Key)
		}
	}
	return derived, errors.Join(s.copier.copyAll(ctx, source.Main, needed, false), s.copier.copyAll(ctx, source.Main, optional, true))
}

func setOf(keys []string) map[string]bool {
	set := make(map[string]bool, len(keys))
	for _, key := range keys {
		set[key] = true
	}
	return set
}
