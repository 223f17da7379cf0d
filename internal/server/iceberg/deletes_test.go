package iceberg

import (
	"fmt"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestAChangeToOneDataFileChangesFewDeleteFiles(t *testing.T) {
	holedBy := func(i int, positions int64) holed {
		first := table.RowID(i << 22)
		return holed{url: fmt.Sprint("file-", i), removed: table.RowRange(first, first+table.RowID(positions)), positions: positions}
	}
	var files []holed
	for i := range 500 {
		files = append(files, holedBy(i, 10_000))
	}
	before := planDeletes(files)
	if want := 500 * 10_000 / positionsInFile; len(before) < want/2 || len(before) > want*2 {
		t.Errorf("there are %d delete files, want about %d", len(before), want)
	}
	for i := 0; i < len(files); i += 20 {
		changed := slices.Clone(files)
		changed[i] = holedBy(i, 60_000)
		fresh := slices.DeleteFunc(planDeletes(changed), func(f deleteFile) bool {
			return slices.ContainsFunc(before, func(old deleteFile) bool { return old.digest == f.digest })
		})
		if len(fresh) < 1 || len(fresh) > 2 {
			t.Errorf("more deletes from file %d made %d new delete files", i, len(fresh))
		}
	}
}
