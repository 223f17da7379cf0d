package backup

import (
	"context"
	"fmt"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// drops is what the store says of dropped tables, which a backup and the manifests may be too old to know.
type drops struct {
	newest map[table.ID]uint64 // the last version that dropped each
	erased map[table.ID]*store.Object
	all    map[table.ID][]uint64
}

func listDrops(ctx context.Context, s store.Store) (drops, error) {
	d := drops{newest: map[table.ID]uint64{}, erased: map[table.ID]*store.Object{}, all: map[table.ID][]uint64{}}
	for o, err := range s.List(ctx, table.DroppedPrefix, "") {
		if err != nil {
			return d, err
		}
		var id table.ID
		var version uint64
		// The key of an erased table has only the first number.
		if _, err := fmt.Sscanf(o.Key, table.DroppedPrefix+"%d/%d", &id, &version); err == nil {
			d.newest[id], d.all[id] = max(d.newest[id], version), append(d.all[id], version)
		} else if o.Key == table.ErasedKey(id) {
			d.erased[id] = &o
		}
	}
	return d, nil
}

// after returns the notes of a table's drops in versions above reached.
func (d drops) after(id table.ID, reached uint64) (keys []string) {
	for _, version := range d.all[id] {
		if version > reached {
			keys = append(keys, table.DroppedKey(id, version))
		}
	}
	return keys
}
