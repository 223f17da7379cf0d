package archive

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// Once the packs have gone, a manifest would be the only record of the rows in its short lists, and its loss would undo their deletes.
// So their ids are stored a second time, under a key that follows from the manifest's. Only a restore reads that copy.

// RemovedCopyKey names that copy. A manifest without such rows has none.
func RemovedCopyKey(manifest string) string {
	return path.Dir(path.Dir(manifest)) + "/removed-copies/" + strings.TrimSuffix(path.Base(manifest), path.Ext(manifest)) + ".ids"
}

// SaveRemovedCopy stores the copy for the manifest m, which has that key, if it needs one.
func (a *Archive) SaveRemovedCopy(ctx context.Context, m *Manifest, key string) error {
	var all table.RowSetBuilder
	for _, content := range table.Contents {
		for _, l := range m.Of(content).Removed.lists() {
			if l.Object == "" && l.parsed != nil {
				all.AddSet(l.parsed.all)
			}
		}
	}
	ids := all.Finish()
	if ids.IsEmpty() {
		return nil
	}
	object := table.Marshal(&pb.RowListData{Versions: []uint64{m.Through}, All: ids.Bytes()})
	seal(&object, 0)
	// A full store that took the manifest may refuse the copy, and only this checkpoint can lead to more room.
	if err := a.store.Put(ctx, RemovedCopyKey(key), object); !errors.Is(err, store.ErrFull) {
		return err
	}
	return nil
}

// RemovedCopy reads the copy that goes with a root's manifest, and has some size.
func (a *Archive) RemovedCopy(ctx context.Context, root table.Root, size int64) (table.RowSet, error) {
	key := RemovedCopyKey(root.Manifest)
	blocks, err := a.read(ctx, key, 0, size)
	if err != nil {
		return table.RowSet{}, err
	}
	return table.Unmarshal(blocks[0], func(p *pb.RowListData) (table.RowSet, error) {
		if !slices.Equal(p.Versions, []uint64{root.Through}) {
			return table.RowSet{}, misplaced(key)
		}
		return table.ParseRowSet(p.All)
	})
}
