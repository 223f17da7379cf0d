package iceberg

import (
	"bytes"
	"fmt"

	spec "github.com/apache/iceberg-go"

	"github.com/turntable-db/turntable/internal/table"
)

const formatVersion = 2

var primitives = map[table.Primitive]spec.Type{
	table.Boolean: spec.PrimitiveTypes.Bool, table.Int: spec.PrimitiveTypes.Int32, table.Long: spec.PrimitiveTypes.Int64,
	table.Float: spec.PrimitiveTypes.Float32, table.Double: spec.PrimitiveTypes.Float64,
	table.Date: spec.PrimitiveTypes.Date, table.Timestamp: spec.PrimitiveTypes.Timestamp,
	table.Timestamptz: spec.PrimitiveTypes.TimestampTz, table.String: spec.PrimitiveTypes.String,
	table.UUID: spec.PrimitiveTypes.UUID, table.Binary: spec.PrimitiveTypes.Binary,
}

// schemaOf returns columns as an Iceberg schema. Columns are only ever added, so their
// number serves as the schema's id.
func schemaOf(columns table.Schema) *spec.Schema {
	fields := make([]spec.NestedField, len(columns))
	for i, c := range columns {
		fields[i] = spec.NestedField{ID: i + 1, Name: c.Name, Type: primitives[c.Type.Primitive], Required: c.Required}
		if c.Type.Primitive == table.Decimal {
			fields[i].Type = spec.DecimalTypeOf(c.Type.Precision, c.Type.Scale)
		}
	}
	return spec.NewSchema(len(columns), fields...)
}

// manifests returns the Avro manifest and manifest list of p's newest snapshot. One
// manifest lists every file: tiers keep them few, and a reader then plans in two requests.
func (s *Server) manifests(p *publication, dropped []file) (manifest, list []byte, err error) {
	newest := p.Snapshots[len(p.Snapshots)-1]
	id := int64(newest.Version)
	entries := make([]spec.ManifestEntry, 0, len(p.Files)+len(dropped))
	for i, f := range append(dropped[:len(dropped):len(dropped)], p.Files...) {
		data, err := s.dataFile(p.Schema, f.MergedFile)
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", f.Object, err)
		}
		sequence := int64(f.AddedIn)
		status, by := spec.EntryStatusEXISTING, sequence
		if i < len(dropped) {
			status, by = spec.EntryStatusDELETED, id
		} else if sequence == id {
			status = spec.EntryStatusADDED
		}
		entries = append(entries, spec.NewManifestEntry(status, &by, &sequence, &sequence, data))
	}

	var manifestOut, listOut bytes.Buffer
	written, err := spec.WriteManifest(s.url(p.Stem+manifestSuffix), &manifestOut, formatVersion,
		*spec.UnpartitionedSpec, schemaOf(p.Schema), id, entries)
	if err != nil {
		return nil, nil, err
	}
	err = spec.WriteManifestList(formatVersion, &listOut, id, optionalID(newest.Parent), &id, 0,
		[]spec.ManifestFile{written})
	return manifestOut.Bytes(), listOut.Bytes(), err
}

// dataFile describes f with the statistics by which engines skip it.
func (s *Server) dataFile(columns table.Schema, f table.MergedFile) (spec.DataFile, error) {
	b, err := spec.NewDataFileBuilder(*spec.UnpartitionedSpec, spec.EntryContentData, s.url(f.Object),
		spec.ParquetFile, nil, nil, nil, f.Rows, f.Size)
	if err != nil {
		return nil, err
	}
	values, nulls := map[int]int64{}, map[int]int64{}
	lower, upper := map[int][]byte{}, map[int][]byte{}
	for i := range columns {
		id := i + 1
		values[id], nulls[id] = f.Rows, f.Rows
		if i >= len(f.Columns) {
			continue // added after the file was written
		}
		stats := f.Columns[i]
		nulls[id] = stats.Nulls
		if stats.Lower != nil && stats.Upper != nil {
			lower[id], upper[id] = stats.Lower, stats.Upper
		}
	}
	return b.ValueCounts(values).NullValueCounts(nulls).LowerBoundValues(lower).UpperBoundValues(upper).Build(), nil
}

// optionalID returns a version as a snapshot id, or nil for version 0, which never has rows.
func optionalID(version uint64) *int64 {
	if version == 0 {
		return nil
	}
	return new(int64(version))
}
