package rebase

import (
	"errors"
	"testing"

	spec "github.com/apache/iceberg-go"

	"github.com/turntable-db/turntable/internal/table"
)

// The table's column is called n by now, but the engine loaded it under an earlier name.
func TestSparksFileIsRefusedForTheNameThatItGivesAColumn(t *testing.T) {
	type spoiled struct {
		N int64 `parquet:"__Row_Operation,plain,id(1)"`
	}
	for _, sparks := range []bool{false, true} {
		s := newSite()
		s.list(folder+"list", s.manifests(folder, putParquet(s, folder+"new", spec.EntryContentData, []spoiled{{4}}).Build()))
		change := must(Compare(t.Context(), Commit{Store: s, Bucket: bucket, Table: 7, Staging: staging, Folder: folder, List: bucket + folder + "list", Sparks: sparks}))
		_, batches, err := change.Rows(t.Context(), &root)
		if err == nil {
			for _, failed := range batches {
				err = errors.Join(err, failed)
			}
		}
		if errors.Is(err, table.ErrInvalid) != sparks || (err != nil) != sparks {
			t.Errorf("Spark's: %v, and the error is %v", sparks, err)
		}
	}
}
