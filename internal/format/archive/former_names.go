package archive

import (
	"context"
	"maps"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// generationEntry is no table's name. Its line of the object has the generation, which the checksum thus covers.
const generationEntry = "/generation"

// ReadFormerNames reads an object that lists such names. They are not sound if it is missing or damaged.
func ReadFormerNames(ctx context.Context, objects store.Store, key string) (_ table.FormerNames, sound bool, _ error) {
	names, err := store.Read(ctx, objects, key, 0, -1, func(b []byte) (table.FormerNames, error) {
		names, ok := table.ParseFormerNames(b)
		if !ok {
			return nil, table.ErrMalformed
		}
		return names, nil
	})
	if IsDamage(err) {
		return nil, false, nil
	}
	return names, err == nil, err
}

// FormerNames returns all the names that a table gave up before some generation. That is 0 if their object is missing or damaged.
func (a *Archive) FormerNames(ctx context.Context, id table.ID) (_ table.FormerNames, until uint64, _ error) {
	names, ok, err := ReadFormerNames(ctx, a.store, table.FormerNamesKey(id))
	if err != nil {
		return nil, 0, err
	} else if !ok {
		return table.FormerNames{}, 0, nil
	}
	until = uint64(names[generationEntry])
	delete(names, generationEntry)
	return names, until, nil
}

// SaveFormerNames replaces them.
func (a *Archive) SaveFormerNames(ctx context.Context, id table.ID, names table.FormerNames, until uint64) error {
	entries := table.FormerNames{generationEntry: table.Epoch(until)}
	maps.Copy(entries, names)
	// It is part of a checkpoint, and so may use a bundled store's reserve.
	return a.store.Put(store.WithPurpose(ctx, store.Freeing), table.FormerNamesKey(id), entries.Marshal())
}
