package iceberg

import (
	"bytes"
	"fmt"
	"slices"

	spec "github.com/apache/iceberg-go"

	"github.com/turntable-db/turntable/internal/table"
)

const formatVersion = 2

// schemaOf returns columns as an Iceberg schema.
func schemaOf(id int, columns []column) *spec.Schema {
	fields := make([]spec.NestedField, len(columns))
	for i, c := range columns {
		fields[i] = spec.NestedField{ID: int(c.ID), Name: c.Name, Type: typeOf(c.Type), Required: c.Required, Doc: c.Comment}
	}
	return spec.NewSchema(id, fields...)
}

// addManifests writes the newest snapshot's manifest, which has the given files, and its
// manifest list. An append's list also names its base's manifest. So a reader plans from at
// most two and the deletes' one, and an append costs the same however many files the table has.
//
// If any file has nulls, engines that write get a manifest and a list of their own: see dataFile.
func (d *draft) addManifests(files []file) error {
	since := d.sinceBase()
	hasNulls := func(f file) bool {
		return slices.ContainsFunc(f.Columns, func(c table.ColumnStats) bool { return c.Nulls > 0 }) || !f.hasAll(d.snap.Root.Schema)
	}
	if err := d.addManifestsAs(files, "", false); err != nil || d.published {
		return err
	}
	if !since[0].ForWriters && !slices.ContainsFunc(files, hasNulls) {
		return nil
	}
	since[len(since)-1].ForWriters = true
	return d.addManifestsAs(files, writersInfix, true)
}

// hasAll reports whether f has statistics of all these columns. Both are in the table's order.
func (f *file) hasAll(columns table.Schema) bool {
	rest := columns.Leaves()
	for _, c := range f.Columns {
		if len(rest) > 0 && rest[0].ID == c.Field {
			rest = rest[1:]
		}
	}
	return len(rest) == 0
}

// addManifestsAs writes one such pair, with infix in their names.
func (d *draft) addManifestsAs(files []file, infix string, forWriters bool) error {
	since := d.sinceBase()
	first, newest := since[0], since[len(since)-1]
	entries := make([]spec.ManifestEntry, len(files))
	for i, f := range files {
		data, err := d.server.dataFile(d.Schema, f.DataFile, forWriters)
		if err != nil {
			return fmt.Errorf("%s: %w", f.Object, err)
		}
		status, sequence := spec.EntryStatusEXISTING, int64(f.Version)
		if f.Snapshot == newest.ID {
			status = spec.EntryStatusADDED
		}
		entries[i] = spec.NewManifestEntry(status, &f.Snapshot, &sequence, &sequence, data)
	}
	var manifest bytes.Buffer
	var manifests []spec.ManifestFile
	if newest.Base == nil && first.Added.Files > 0 {
		url, size, sequence := d.server.url(first.Stem+manifestSuffix), first.Base.ManifestSize, int64(first.Version)
		if infix != "" && first.ForWriters {
			url, size = d.server.url(first.Stem+infix+manifestSuffix), first.Base.WritersManifestSize
		}
		manifests = append(manifests, listedManifest(url, size, first.ID).
			SequenceNum(sequence, sequence).AddedFiles(int32(first.Added.Files)).AddedRows(first.Added.Rows).Build())
	}
	inherited := len(manifests)
	if len(entries) > 0 { // a base has none once all rows have been removed
		written, err := spec.WriteManifest(d.server.url(newest.Stem+infix+manifestSuffix), &manifest, formatVersion,
			*spec.UnpartitionedSpec, schemaOf(d.schemaID(), d.Schema), newest.ID, entries)
		if err != nil {
			return err
		}
		manifests, d.objects[newest.Stem+infix+manifestSuffix] = append(manifests, written), manifest.Bytes()
	}
	if newest.Base != nil && infix == "" {
		newest.Base.ManifestSize, newest.Base.ManifestChecksum = int64(manifest.Len()), table.Checksum(manifest.Bytes())
	} else if newest.Base != nil {
		newest.Base.WritersManifestSize = int64(manifest.Len())
	}
	if first.Base.Deletes.Files > 0 || newest.Base != nil && newest.Base.Removes {
		manifests = append(manifests, d.server.deleteManifest(&first))
	}
	if newest.Incremental {
		manifests = append(manifests, d.server.unreadable(&newest))
	}
	var parent *int64
	if n := len(d.Snapshots); n > 1 {
		parent = &d.Snapshots[n-2].ID
	}
	lists := map[string][]spec.ManifestFile{infix: manifests}
	// If writers get a list of their own, it is made last, and so the withheld one is theirs.
	if first.Base.Outdated {
		lists[withheldInfix] = append(slices.Clip(manifests), d.server.withheld(d.Table, &first))
	} else if newest.Outdated {
		// Readers know the base's manifest by another path than writers, and an incremental read that met both would get its rows twice.
		lists[withheldInfix] = append(slices.Clip(manifests[inherited:]), d.server.unreadable(&newest))
	}
	for infix, manifests := range lists {
		var list bytes.Buffer
		if err := spec.WriteManifestList(formatVersion, &list, newest.ID, parent, new(int64(newest.Version)), 0, manifests); err != nil {
			return err
		}
		d.objects[newest.Stem+infix+listSuffix] = list.Bytes()
	}
	return nil
}

// dataFile describes f with the statistics by which engines skip it.
//
// Engines also use them to delete a file unread, if they show that all its rows match. For that, Java's library and
// PyIceberg take a null to be unequal to everything, though their deletes spare it in a file that they read. So for
// writers, a column that has nulls gets neither bounds, nor the count of values that might show that it has nothing else.
func (s *Server) dataFile(columns []column, f table.DataFile, forWriters bool) (spec.DataFile, error) {
	b, err := spec.NewDataFileBuilder(*spec.UnpartitionedSpec, spec.EntryContentData, s.url(f.Object),
		spec.ParquetFile, nil, nil, nil, f.Rows, f.Size)
	if err != nil {
		return nil, err
	}
	values, nulls := map[int]int64{}, map[int]int64{}
	lower, upper := map[int][]byte{}, map[int][]byte{}
	types := make(map[int]table.Type, len(columns))
	for _, c := range tableSchema(columns).SingleLeaves() {
		types[int(c.ID)] = c.Type
		// A column that the file has no statistics for was added after the file was written.
		values[int(c.ID)], nulls[int(c.ID)] = f.Rows, f.Rows
	}
	for _, stats := range f.Columns {
		id := int(stats.Field)
		t, ok := types[id]
		if !ok {
			continue // It has been dropped.
		}
		nulls[id] = stats.Nulls
		if stats.Lower != nil && stats.Upper != nil {
			lower[id], upper[id] = boundAs(t, stats.Lower), boundAs(t, stats.Upper)
		}
	}
	for id, n := range nulls {
		if forWriters && n > 0 {
			delete(values, id)
			delete(lower, id)
			delete(upper, id)
		}
	}
	// The sizes of columns are not known, but PyIceberg cannot list a table's entries if they are null.
	return b.ColumnSizes(map[int]int64{}).ValueCounts(values).NullValueCounts(nulls).LowerBoundValues(lower).UpperBoundValues(upper).Build(), nil
}
