package backup

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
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
func (r *roller) setAside(ctx context.Context, all []restored, packs []pack, o Options) (string, error) {
	keys, err := r.worthKeeping(ctx, packs)
	if err != nil {
		return "", err
	}
	sizes, left, kept := map[string]int64{}, table.Files{}, table.Files{}
	for _, key := range keys {
		sizes[key] = -1
	}
	for _, result := range all {
		t := result.table
		if t == nil || len(t.losses) > 0 {
			for _, saved := range result.saved {
				left.Add(saved.Tail)
			}
		}
		if t == nil || len(t.losses) == 0 {
			continue
		}
		kept.Add(t.Tail)
		logged := table.Files{} // These packs may be all that is left of a lost data file.
		for _, run := range t.log.runs {
			logged.Add(run.records)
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
	for salvaged, err := range r.store.List(ctx, table.SalvagePrefix, "") { // They may be all that is left of those packs.
		if err != nil {
			return "", err
		}
		if f, ours := table.ParseSalvageKey(salvaged.Key); ours && sizes[f.Object] != 0 {
			sizes[salvaged.Key] = salvaged.Size
		}
	}

	if len(sizes) == 0 && r.sources.present == nil {
		return "", nil
	}
	folder := table.SetAsideFolder(r.epoch)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(copiesAtOnce)
	if present := r.sources.present; present != nil {
		group.Go(func() error { return r.store.Put(ctx, folder+"catalog.backup", present.forTheStore()) })
	}
	writes := knownWrites(all)
	for key, size := range sizes {
		group.Go(func() error {
			if !table.IsPack(key) || o.Remains == nil {
				return copyObject(ctx, r.store, key, folder+key, size)
			}
			bodies, err := o.Remains(ctx, key, writes[key])
			for i, suffix := 0, ""; i < len(bodies) && err == nil; i, suffix = i+1, fmt.Sprint(".copy-", i+2) {
				err = store.PutChecked(ctx, r.store, folder+key+suffix, bodies[i])
			}
			return err
		})
	}
	return folder, group.Wait()
}

// knownWrites returns all writes whose checksums the restore has found, in any source.
func knownWrites(all []restored) table.Files {
	writes := table.Files{}
	for _, result := range all {
		for _, saved := range result.saved {
			writes.Add(saved.Tail)
		}
		if t := result.table; t != nil {
			writes.Add(t.Tail)
			for _, run := range t.log.runs {
				writes.Add(run.records)
			}
		}
	}
	return writes
}

// copyObject copies an object and checks the copy, unless there is nothing left to save. It takes a negative size for one that is known to fit in memory.
func copyObject(ctx context.Context, s store.Store, from, to string, size int64) error {
	if size <= copyBytes {
		body, err := store.GetRemains(ctx, s, from, 0, -1)
		if err == nil {
			err = store.PutChecked(ctx, s, to, body)
		}
		return unlessDamage(err)
	}
	original, copied := crc32.NewIEEE(), crc32.NewIEEE()
	r, w := io.Pipe()
	defer func() { _ = r.Close() }()
	go func() { w.CloseWithError(download(ctx, s, from, size, io.MultiWriter(original, w))) }()
	if err := s.Upload(ctx, to, r); err != nil {
		return unlessDamage(err)
	}
	if err := download(ctx, s, to, size, copied); err != nil || copied.Sum32() != original.Sum32() {
		return fmt.Errorf("checking %s: %w", to, cmp.Or(err, store.ErrDamaged))
	}
	return nil
}

func download(ctx context.Context, s store.Store, key string, size int64, w io.Writer) (err error) {
	for at := int64(0); at < size && err == nil; at += copyBytes {
		var part []byte
		if part, err = store.GetRemains(ctx, s, key, at, min(copyBytes, size-at)); err == nil {
			_, err = w.Write(part)
		}
	}
	return err
}

func unlessDamage(err error) error {
	if archive.IsDamage(err) {
		return nil
	}
	return err
}
