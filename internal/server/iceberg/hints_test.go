package iceberg

import "testing"

func TestHintsAtStorageAreTakenAndForgotten(t *testing.T) {
	kept := map[string]string{}
	err := setProperties(kept, map[string]string{
		"write.parquet.compression-codec": "snappy", "write.parquet.page-size-bytes": "1048576", "write.target-file-size-bytes": "1", "owner": "depots",
	})
	if err != nil || len(kept) != 1 {
		t.Errorf("%v were kept: %v", kept, err)
	}
	if setProperties(kept, map[string]string{"write.format.default": "orc"}) == nil {
		t.Error("another format was taken for a hint")
	}
}
