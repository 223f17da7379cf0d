package remove

import (
	"context"
	"maps"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// Settle removes a keyed table's dead rows, which changes no read. See table.Settlement. It makes no version unless rows have
// come since the last time. It returns how many keys the table has.
func (r *Remover) Settle(ctx context.Context, id table.ID, tableName string) (keys int64, _ error) {
	found, err := r.Scanner.FindUnsettled(ctx, id, tableName)
	if err != nil || found.NextRow == 0 {
		return found.Keys, err
	}
	removal := table.Removal{SettledBelow: found.NextRow, SettledThrough: found.Version, Graves: string(found.Graves)}
	_, err = r.commit(ctx, tableName, found.Found, nil, commit.Entry{
		Write: table.Write{Digest: removalDigest}, Change: table.Change{Kind: table.Delete, Removal: &removal},
	})
	return found.Keys, err
}

// MarkFull returns the change that makes table.Root.IsFull so, or the zero Change if it is so already.
func MarkFull(root *table.Root, full bool) table.Change {
	if root.IsFull() == full || !root.Keyed {
		return table.Change{}
	}
	marked := table.Annotations{Properties: map[string]string{}, Comments: root.Annotations.Comments}
	maps.Copy(marked.Properties, root.Annotations.Properties)
	if marked.Properties[table.FullProperty] = "true"; !full {
		delete(marked.Properties, table.FullProperty)
	}
	return table.Change{Kind: table.EditTable, Edit: &table.Edit{Annotations: marked, Former: root.Annotations}}
}
