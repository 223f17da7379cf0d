package catalog_test

import (
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

// A look holds up its group, and on a slow store it costs its entries their answers.
func TestARestartOfTheStoreCastsNoDoubtOnWhatIsNamedInALaterEpoch(t *testing.T) {
	restart := catalog.StoreRestart{Count: 1, Noted: table.Position{Epoch: 100}}
	for now, doubts := range map[table.Epoch]int{99: 1, 100: 1, 101: 0} {
		for kind, r := range map[string]table.Record{
			"marker":   {Change: table.Change{Removal: &table.Removal{Marker: table.NewMarkerKey(1, now, 1)}}},
			"manifest": {Change: table.Change{Manifest: table.NewObjectKey(1, "manifests", now+table.ManifestLeadEpochs, "manifest")}},
			"part":     {Writes: []table.Write{{Name: table.Name{Kind: table.ByPart}, File: table.File{Object: table.NewPartKey(1, now+table.PartLeadEpochs)}}}},
		} {
			if got := restart.Doubts(&table.Swap{Versions: []table.Version{{Record: &r}}}); len(got) != doubts {
				t.Errorf("a %s that is named in epoch %d: the doubts are %v", kind, now, got)
			}
		}
	}
}
