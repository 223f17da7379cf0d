package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	manifestSuffix = ".manifest"
	requestsAtOnce = 8 // for each table
	// restorer stands in the history where the holder's name would.
	restorer = "restore"
)

// roller brings tables as far forward as the store allows.
type roller struct {
	store       store.Store
	archive     *archive.Archive
	epoch       table.Epoch
	incarnation table.Incarnation
	drops       drops
	created     map[table.ID]string

	keepRetention bool
}

// roll returns a table's newest state of which nothing is lost for good, or nil if there is none.
// saved may be nil. objects holds the keys under the table's prefix.
func (r *roller) roll(ctx context.Context, id table.ID, saved *table.Snapshot, objects map[string]bool) (*table.Snapshot, error) {
	key, manifest, err := r.newestManifest(ctx, objects)
	switch {
	case err != nil:
		return nil, err
	case saved != nil && saved.Root.Through > manifest.Through:
		return nil, fmt.Errorf("the store has lost objects: it is whole only up to version %d, and had been up to %d",
			manifest.Through, saved.Root.Through)
	case saved == nil && key == "":
		return nil, nil
	}

	t := &table.Snapshot{ID: id, Root: manifest.Root(key), Head: manifest.Head}
	if key == "" {
		t.Root = firstRoot(saved)
	}

	tail, err := r.stillStored(ctx, continuation(saved, t.Head))
	if err != nil {
		return nil, err
	}
	// A manifest is always followed by the version that brought it in. Maintenance relies on that.
	landed := key == ""
	for i := range tail {
		record := &tail[i]
		if record.Kind == table.AddColumn || record.Kind.Alters() || record.Kind == table.SetRetention {
			if t.Root, err = t.Root.Apply(record.Change); err != nil {
				return nil, fmt.Errorf("version %d: %w", record.Version, err)
			}
		}
		landed = landed || record.Change.Manifest == key
		t.Head = record.Head()
	}
	t.Tail = tail
	if !landed {
		r.extend(t, table.Change{Kind: table.Checkpoint, Manifest: t.Root.Manifest, Through: t.Root.Through, Unerased: t.Root.Unerased})
	}
	return t, nil
}

// newestManifest returns the manifest that reaches furthest among those that are usable, or an
// empty one. It need not have landed: it was made from versions that had.
func (r *roller) newestManifest(ctx context.Context, objects map[string]bool) (key string, newest *archive.Manifest, _ error) {
	newest, fewest := &archive.Manifest{}, 0
	err := r.eachManifest(ctx, objects, func(candidate string, m *archive.Manifest) {
		lost, usable := missing(m, objects)
		if usable && (m.Through > newest.Through || m.Through == newest.Through && len(lost) < fewest) {
			key, newest, fewest = candidate, m, len(lost)
		}
	})
	return key, newest, err
}

// missing returns the objects of m that the store lacks. m is usable if all of them can be made again.
func missing(m *archive.Manifest, objects map[string]bool) (lost []string, usable bool) {
	for object := range m.Objects() {
		if !objects[object] {
			lost = append(lost, object)
		}
	}
	slices.Sort(lost)
	rebuildable := m.Rebuildable()
	lost = slices.Compact(lost)
	return lost, !slices.ContainsFunc(lost, func(object string) bool { return !rebuildable[object] })
}

// eachManifest calls visit with each of the manifests among objects, one at a time and in no order.
func (r *roller) eachManifest(ctx context.Context, objects map[string]bool, visit func(key string, m *archive.Manifest)) error {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestsAtOnce)
	for candidate := range objects {
		if !strings.HasSuffix(candidate, manifestSuffix) {
			continue
		}
		group.Go(func() error {
			m, err := r.archive.Manifest(ctx, table.Root{Manifest: candidate})
			if errors.Is(err, store.ErrNotFound) {
				return nil // its manifest chunk has been deleted
			} else if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			visit(candidate, m)
			return nil
		})
	}
	return group.Wait()
}

// firstRoot returns the root at version 0 of a table that has had no checkpoint.
func firstRoot(saved *table.Snapshot) table.Root {
	first := saved.Root.Before(saved.Tail)
	root := table.NewRoot(first.Name, first.Schema)
	root.Annotations, root.Dropped = first.Annotations, first.Dropped
	return root
}

// continuation returns the saved records that follow head. There are none if the backup is of
// a history that an earlier restore has abandoned, and so does not pass through head.
func continuation(saved *table.Snapshot, head table.Head) []table.Record {
	if saved == nil || saved.Head.Version <= head.Version {
		return nil
	}
	covered := head.Version - saved.Root.Through
	if covered > 0 && saved.Tail[covered-1].Ticket != head.Ticket || saved.Tail[covered].Ticket.Less(head.Ticket) {
		return nil
	}
	return saved.Tail[covered:]
}

// stillStored cuts a tail before the first record with a pack that is gone. That too happens only
// to an abandoned history: in any other, packs outlive the checkpoint that covers them.
func (r *roller) stillStored(ctx context.Context, tail []table.Record) ([]table.Record, error) {
	gone := make([]bool, len(tail))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestsAtOnce)
	for i := range tail {
		group.Go(func() error {
			for _, w := range tail[i].Writes {
				if w.File.Length == 0 {
					continue
				}
				_, err := r.store.Get(ctx, w.File.Object, w.File.Offset, 1)
				if gone[i] = errors.Is(err, store.ErrNotFound); gone[i] {
					return nil
				} else if err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := group.Wait()
	if i := slices.Index(gone, true); i >= 0 {
		tail = tail[:i]
	}
	return tail, err
}

// extend gives t a version of the restore's own, with a change that its root already has.
func (r *roller) extend(t *table.Snapshot, change table.Change) {
	record := table.Record{
		Kind: change.Kind, Change: change, Time: time.Now().UnixMicro(),
		Ticket: table.Ticket{Counter: t.Head.Ticket.Counter + 1, Incarnation: r.incarnation}, Node: restorer, Epoch: r.epoch,
		Writes: []table.Write{{Name: table.Name{Kind: table.ByNode, Key: rand.Text()}, Attempt: table.Attempt{Origin: r.incarnation}}},
	}
	record.Follow(t.Head)
	t.Tail, t.Head = append(slices.Clip(t.Tail), record), record.Head()
}
