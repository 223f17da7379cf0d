package remove

import (
	"strings"

	"github.com/turntable-db/turntable/internal/table"
)

// ofWrites are the columns that tell of a row's write, and not of its key. A delete by one of them is meant to take writes back.
var ofWrites = []string{table.VersionColumn, table.WriterColumn, table.ArrivedColumn}

// checkNoUndo refuses such a delete in a keyed table, where it would take the keys' good rows along with the bad ones.
func (q *Request) checkNoUndo(root *table.Root) error {
	if !root.Keyed || q.Content != table.OfRows || q.RemoveKeys {
		return nil
	}
	for _, condition := range q.Where {
		for _, column := range ofWrites {
			if strings.HasPrefix(condition, column+".") {
				return table.Invalidf("in a keyed table, a delete by %s undoes no write: it removes those rows' keys, and no earlier row comes back. Nothing has been changed. "+
					"docs/tables.md says how to undo writes there. To remove the keys, give remove_keys=true, or --remove-keys", column)
			}
		}
	}
	return nil
}
