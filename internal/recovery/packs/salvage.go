package packs

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// Garbage collection may delete a pack that a tail refers to, once the main store has a copy of each write that is
// needed of it. See maintain/salvage.go. Version records never change, so a read that misses a pack turns to those copies.

// salvageWait keeps a main store that is down from holding up what concerns only the pack stores.
const salvageWait = 5 * time.Second

// getSalvaged returns a range of a pack that is gone, or else the error missed. The range must start and end in writes that have
// been copied. What lies between such writes is zeros, which a reader either skips, or finds by its checksums.
func (r *routed) getSalvaged(ctx context.Context, pack string, offset, length int64, missed error) ([]byte, error) {
	var files []table.File
	for o, err := range r.Store.List(ctx, table.SalvagePrefixOf(pack), "") {
		if err != nil {
			return nil, fmt.Errorf("looking for copies of the writes in %s: %w", pack, err) // They are not known to be lost.
		}
		if f, ok := table.ParseSalvageKey(o.Key); ok && f.Offset < offset+length && offset < f.Offset+f.Length {
			files = append(files, f)
		}
	}
	if n := len(files); n == 0 || files[0].Offset > offset || files[n-1].Offset+files[n-1].Length < offset+length {
		return nil, missed
	}
	body := make([]byte, length)
	for _, f := range files {
		from, to := max(f.Offset, offset), min(f.Offset+f.Length, offset+length)
		part, err := r.Store.Get(ctx, table.SalvageKey(f), from-f.Offset, to-from)
		if err != nil && (!errors.Is(err, store.ErrNotFound) || len(files) == 1) { // Another table's may have just become garbage.
			return nil, err
		}
		copy(body[from-offset:], part)
	}
	return body, store.Check(ctx, body)
}

// mayBeSalvaged is for a read that the pack stores could not decide. While one is away and another lacking, they
// never say that a pack is gone, and a store stays lacking for as long as any table is stuck.
func (r *routed) mayBeSalvaged(pack string) bool {
	v := r.viewFor(pack)
	e, ours := table.EpochOf(pack)
	return v != nil && ours && e.ClosedAt(v.Epoch)
}

// salvaged returns the keys of the copies.
func (s *Stores) salvaged(ctx context.Context) (map[string]bool, error) {
	return keysIn(ctx, []string{table.SalvagePrefix}, s.config.Main)
}

// isSalvaged returns a function that reports whether some files all have copies, so that it is no loss if the pack stores lack them.
// It lists the copies when it is first asked. If that fails, no file counts as salvaged.
func (s *Stores) isSalvaged(ctx context.Context) func(...table.File) bool {
	copies := sync.OnceValues(func() (map[string]bool, error) {
		ctx, cancel := store.WithTimeout(ctx, s.config.Main, salvageWait)
		defer cancel()
		return s.salvaged(ctx)
	})
	return func(files ...table.File) bool {
		all, _ := copies()
		return !slices.ContainsFunc(files, func(f table.File) bool { return !all[table.SalvageKey(f)] })
	}
}

// EachCopy returns what each store that has a file's pack gives in that file's place, unchecked. That may be nothing.
// It fails unless all of them answer, since the one that does not may have the only sound copy.
func (s *Stores) EachCopy(ctx context.Context, f table.File) (copies [][]byte, _ error) {
	holders := []store.Store{s.config.Main}
	for _, z := range s.view.Load().zones {
		if z.away.Load() {
			return nil, ErrAway
		}
		holders = append(holders, z.S3)
	}
	for _, holder := range holders {
		body, err := store.GetRemains(ctx, holder, f.Object, f.Offset, f.Length)
		if errors.Is(err, store.ErrDamaged) && !store.IsWithheld(err) { // The pack may have been cut short.
			body, err = holder.Get(ctx, f.Object, 0, -1)
			size := int64(len(body))
			body = body[min(f.Offset, size):min(f.Offset+f.Length, size)]
		}
		if err == nil || store.IsWithheld(err) {
			copies = append(copies, body)
		} else if !errors.Is(err, store.ErrNotFound) {
			return nil, err
		}
	}
	return copies, nil
}
