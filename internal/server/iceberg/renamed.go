package iceberg

import (
	"context"
	"strings"

	spec "github.com/apache/iceberg-go"

	"github.com/turntable-db/turntable/internal/table"
)

// PyIceberg shows an earlier snapshot with the columns that it had, but looks a filter's names up among today's. So it cannot scan a snapshot
// in which a name meant another column than it does now. Its incremental reads, and all reads through writersBase, use only today's columns, and are right.

// passedNameFile is the name that the user finds in the engine's error.
const passedNameFile = "a-name-in-this-snapshot-now-means-another-column.avro"

// withholdPassedNames gives those of m's snapshots a manifest list at which a scan fails. It has the appends' own manifests, for incremental reads. m shows p.
func (s *Server) withholdPassedNames(ctx context.Context, m *tableMetadata, p *publication, now table.Epoch) error {
	appends := map[int64]bool{} // A base that follows no rows is shown as one too.
	for _, v := range m.Snapshots {
		appends[v.ID] = v.addsRows()
	}
	var manifests []spec.ManifestFile
	withheld, bySchema := map[int64]bool{}, map[int]bool{p.schemaID(): false}
	for _, v := range p.Snapshots {
		if _, known := bySchema[v.schemaID()]; !known {
			bySchema[v.schemaID()] = hasPassedName(tableSchema(p.columnsAt(&v)), tableSchema(p.Schema))
		}
		if !bySchema[v.schemaID()] {
			continue
		}
		if withheld[v.ID] = true; appends[v.ID] {
			size := int64(1) // Only a base's is kept.
			if v.Base != nil {
				size = v.Base.ManifestSize
			}
			manifests = append(manifests, listedManifest(s.url(v.Stem+manifestSuffix), size, v.ID).
				SequenceNum(int64(v.Version), int64(v.Version)).AddedFiles(int32(v.Added.Files)).AddedRows(v.Added.Rows).Build())
		}
	}
	if len(withheld) == 0 {
		return nil
	}
	list, err := s.putList(ctx, p.Table, now, append(manifests, s.unscannable(p.Table, passedNameFile)))
	for i, v := range m.Snapshots {
		if withheld[v.ID] {
			m.Snapshots[i].ManifestList = list
		}
	}
	return err
}

// hasPassedName reports whether an earlier column's name is now another's. A filter may ignore case. A struct's fields keep their names.
func hasPassedName(earlier, today table.Schema) bool {
	exact, folded := map[string]table.FieldID{}, map[string]table.FieldID{}
	for _, c := range today {
		exact[c.Name], folded[strings.ToLower(c.Name)] = c.ID, c.ID
	}
	for _, c := range earlier {
		if id, used := folded[strings.ToLower(c.Name)]; used && id != c.ID && exact[c.Name] != c.ID {
			return true
		}
	}
	return false
}
