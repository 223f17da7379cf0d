package backup

import (
	"context"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	copiesAtOnce = 32
	copyBytes    = 8 << 20 // in one request
)

// setAside copies what the restore leaves out to where it stays until erasure needs it gone, and returns that folder, if any.
// The objects of a table that is left out as a whole need no copy, since garbage collection leaves them alone.
func (r *roller) setAside(ctx context.Context, all []restored, packs []pack) (string, error) {
	keys, err := r.worthKeeping(ctx, packs)
	if err != nil {
		return "", err
	}
	sizes, left, kept := map[string]int64{}, places{}, places{}
	for _, key := range keys {
		sizes[key] = -1
	}
	for _, result := range all {
		t := result.table
		if t == nil || len(t.losses) > 0 {
			for _, saved := range result.saved {
				left.add(saved.Tail)
			}
		}
		if t == nil || len(t.losses) == 0 {
			continue
		}
		kept.add(t.Tail)
		logged := places{} // These packs may be all that is left of a lost data file.
		for _, run := range t.log.runs {
			logged.add(run.records)
		}
		for key := range logged {
			sizes[key] = -1
		}
		listed := map[string]bool{}
		for object := range t.manifest.Objects() {
			listed[object] = true
		}
		for key, size := range t.objects {
			if !listed[key] {
				sizes[key] = size
			}
		}
		for f := range t.lostWrites {
			sizes[f.Object] = -1 // which may be only damaged
		}
	}
	for key := range left {
		if kept[key] == nil {
			sizes[key] = -1
		}
	}
	for o, err := range r.store.List(ctx, table.SalvagePrefix, "") { // They may be all that is left of those packs.
		if err != nil {
			return "", err
		}
		if f, ours := table.ParseSalvageKey(o.Key); ours && sizes[f.Object] != 0 {
			sizes[o.Key] = o.Size
		}
	}

	if len(sizes) == 0 && r.sources.present == nil {
		return "", nil
	}
	folder := table.SetAsideFolder(r.epoch)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(copiesAtOnce)
	if present := r.sources.present; present != nil {
		group.Go(func() error { return r.store.Put(ctx, folder+"catalog.backup", present.Marshal()) })
	}
	for key, size := range sizes {
		group.Go(func() error {
			if err := copyObject(ctx, r.store, key, folder+key, size); !archive.IsDamage(err) {
				return err
			}
			return nil // There is nothing left to save.
		})
	}
	return folder, group.Wait()
}

// copyObject takes a negative size for an object that is known to fit in memory.
func copyObject(ctx context.Context, s store.Store, from, to string, size int64) error {
	if size <= copyBytes {
		body, err := s.Get(ctx, from, 0, -1)
		if err != nil {
			return err
		}
		return s.Put(ctx, to, body)
	}
	r, w := io.Pipe()
	defer func() { _ = r.Close() }()
	go func() {
		var err error
		for at := int64(0); at < size && err == nil; at += copyBytes {
			var part []byte
			if part, err = s.Get(ctx, from, at, min(copyBytes, size-at)); err == nil {
				_, err = w.Write(part)
			}
		}
		w.CloseWithError(err)
	}()
	return s.Upload(ctx, to, r)
}
