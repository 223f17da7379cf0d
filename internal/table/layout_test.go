package table

import "testing"

func TestMaintenanceKeysDoNotDependOnTheClustersPrefix(t *testing.T) {
	data := NewObjectKey(7, DataFolder, 1, "parquet")
	for key, want := range map[string]bool{
		data:                                true,
		NewMarkerKey(7, 1, 2):               true,
		Prefix(7) + "removed-copies/a.ids":  true,
		NewPartKey(7, 1):                    false,
		NewIcebergKey(7, 1, 2):              false,
		StagingPrefixOf(7, "token") + data:  false,
		data + StrayDeletesSuffix:           false,
		PackPrefixOf(1) + "000000000001-n1": false,
	} {
		for _, prefix := range []string{"", "staging/", "lake/iceberg/", "tables/1/"} {
			if got := IsMaintenanceKey(prefix + key); got != want {
				t.Errorf("%s%s: %v", prefix, key, got)
			}
		}
	}
}
