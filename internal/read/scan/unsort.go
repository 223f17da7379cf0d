package scan

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// Unsort uploads a data file with the rows of a sorted copy, and the columns of root. A restore uses it for a file that is lost.
func (s *Scanner) Unsort(ctx context.Context, root table.Root, key func() string, sorted table.DataFile) (table.DataFile, error) {
	groups, err := groupsByKey(ctx, s, sorted.Object, rows.SortedGroupsOf)
	if err != nil {
		return table.DataFile{}, err
	}
	f, uploaded, err := s.uploadFrom(ctx, key, func(ctx context.Context, w io.Writer) (table.DataFile, error) {
		out := bufio.NewWriter(w)
		compactor := rows.NewCompactor(everything(root.Schema, []table.DataFile{sorted}, nil).selection.Schema(), out, s.groupBytes, sorted.Rows)
		compactor.LastField = max(compactor.LastField, root.LastField)
		f, err := rows.Unsort(compactor, groups, sortMemory(), func(chunks []table.Extent) ([][]byte, error) {
			return s.fetcher.fetch(ctx, sorted.Object, chunks, false)
		})
		if err == nil && (f.Rows != sorted.Rows || f.FirstRow != sorted.FirstRow || f.EndRow() != sorted.EndRow()) {
			err = fmt.Errorf("%s should have %d rows, but has %d or other ones", sorted.Object, sorted.Rows, f.Rows)
		}
		return f, cmp.Or(err, out.Flush())
	})
	if err != nil {
		return f, err
	}
	return f, uploaded()
}
