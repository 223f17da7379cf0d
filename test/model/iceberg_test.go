package model

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/apache/arrow-go/v18/parquet/file"
	"github.com/apache/iceberg-go"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/test/model/data"
)

// published is a table's current Iceberg snapshot, fetched whole.
type published struct {
	columns []column
	files   []dataFile
	schema  *iceberg.Schema
}

type dataFile struct {
	iceberg.DataFile
	content []byte
}

// checkIceberg reads the table as an engine does, and holds each file's statistics against its rows.
func (r *run) checkIceberg() {
	s, p := r.model.now(), r.icebergFiles(data.Pick(r.random, r.nodes...))
	if !slices.EqualFunc(p.columns, s.columns, func(got, c column) bool {
		return got.Column == c.ForEngines() && (got.id == c.id || r.random.Nests)
	}) {
		r.Fatalf("Iceberg's columns are %v, want %v", p.columns, s.columns)
	}
	var ids []int
	for _, c := range p.columns {
		ids = append(ids, c.id)
	}
	columns, want := s.answer(query{})
	var got []data.Row
	deleted := r.positionDeletes(p.files)
	for _, f := range p.files {
		if f.ContentType() != iceberg.EntryContentData {
			continue
		}
		rows, err := data.FromParquet(columns, ids, f.content, true)
		r.must(err, f.FilePath())
		if f.Count() != int64(len(rows)) || f.FileSizeBytes() != int64(len(f.content)) {
			r.Fatalf("%s has %d rows in %d bytes, but claims %d in %d", f.FilePath(), len(rows), len(f.content), f.Count(), f.FileSizeBytes())
		}
		for i, c := range p.columns {
			r.must(checkStatistics(f, c, i, rows), "the manifest's statistics of ", c, " in ", f.FilePath())
			for _, field := range c.StructFields() {
				found, _ := p.schema.FindFieldByName(field.Name)
				r.must(checkStatistics(f, column{field, found.ID}, 0, field.RowsWithin(rows, i)), "the manifest's statistics of ", field, " in ", f.FilePath())
				r.reached.add("bounds of fields", min(1, len(f.LowerBoundValues()[found.ID])))
			}
		}
		r.reached.add("bounds", len(f.LowerBoundValues()))
		if opened, _ := file.NewParquetReader(bytes.NewReader(f.content)); opened.NumRowGroups() > 1 {
			r.reached.add("files of several row groups", 1)
		}
		for position, row := range rows {
			if at := (place{f.FilePath(), int64(position)}); deleted[at] {
				delete(deleted, at)
				if strings.HasSuffix(at.path, ".sorted.parquet") {
					r.reached.add("position deletes in sorted files", 1)
				}
			} else {
				got = append(got, row)
			}
		}
	}
	if len(deleted) > 0 {
		r.Fatalf("%d position deletes name no row, so the snapshot's totals are wrong", len(deleted))
	}
	r.must(data.DiffUnordered(columns, got, want), "Iceberg's files")
}

type place struct {
	path     string
	position int64
}

// positionDeletes also checks that each delete file is sorted, and within its bounds.
func (r *run) positionDeletes(files []dataFile) map[place]bool {
	const pathField, positionField = 2147483546, 2147483545
	columns := []data.Column{{Name: "file_path", Type: "string", Required: true}, {Name: "pos", Type: "long", Required: true}}
	deleted := map[place]bool{}
	for _, f := range files {
		if f.ContentType() == iceberg.EntryContentData {
			continue
		}
		rows, err := data.FromParquet(columns, []int{pathField, positionField}, f.content, true)
		r.must(err, f.FilePath())
		r.must(checkStatistics(f, column{columns[0], pathField}, 0, rows), f.FilePath())
		var last place
		for _, row := range rows {
			at := place{columns[0].Text(row[0]), row[1].(int64)}
			if deleted[at] || at.path < last.path || at.path == last.path && at.position < last.position || f.Count() != int64(len(rows)) {
				r.Fatalf("%s has %v twice or out of order, or has not %d rows", f.FilePath(), at, f.Count())
			}
			deleted[at], last = true, at
		}
	}
	r.reached.add("position deletes", len(deleted))
	return deleted
}

func checkStatistics(f dataFile, c column, position int, rows []data.Row) error {
	if values, ok := f.ValueCounts()[c.id]; ok && values != f.Count() {
		return fmt.Errorf("%d values in %d rows", values, f.Count())
	}
	if f.NaNValueCounts()[c.id] != 0 {
		return errors.New("it claims a NaN, which no write takes")
	}
	stats := data.Statistics{Lower: f.LowerBoundValues()[c.id], Upper: f.UpperBoundValues()[c.id]}
	if nulls, ok := f.NullValueCounts()[c.id]; ok {
		stats.Nulls = &nulls
	}
	return stats.Check(c.Column, position, rows)
}

// icebergFiles loads the table again if a file has gone. A query is promised only 21 epochs,
// which here are a few seconds.
func (r *run) icebergFiles(node string) published {
	for attempt := 1; ; attempt++ {
		p, err := r.loadIceberg(node)
		if !errors.Is(err, store.ErrNotFound) || attempt == 3 {
			r.must(err, "loading through Iceberg")
			return p
		}
		r.reached.add("Iceberg files that had gone", 1)
	}
}

func (r *run) loadIceberg(node string) (p published, err error) {
	body, _, err := r.send(request{node: node, method: "GET", path: "/iceberg/v1/namespaces/default/tables/" + r.table})
	if err != nil {
		return p, err
	}
	var loaded struct {
		Metadata struct {
			SchemaID   int   `json:"current-schema-id"`
			SnapshotID int64 `json:"current-snapshot-id"`
			Schemas    []*iceberg.Schema
			Snapshots  []struct {
				ID   int64  `json:"snapshot-id"`
				List string `json:"manifest-list"`
			}
		}
	}
	if err := json.Unmarshal(body, &loaded); err != nil {
		return p, err
	}
	for _, schema := range loaded.Metadata.Schemas {
		if schema.ID == loaded.Metadata.SchemaID {
			for _, f := range schema.Fields() {
				p.columns, p.schema = append(p.columns, column{fromIceberg(f), f.ID}), schema
			}
		}
	}
	for _, snapshot := range loaded.Metadata.Snapshots {
		if snapshot.ID == loaded.Metadata.SnapshotID {
			p.files, err = r.fetchFiles(snapshot.List)
		}
	}
	return p, err
}

func fromIceberg(f iceberg.NestedField) data.Column {
	c := data.Column{Name: f.Name, Type: strings.ReplaceAll(f.Type.String(), " ", ""), Required: f.Required}
	nested, ok := f.Type.(iceberg.NestedType)
	if !ok {
		return c
	}
	var fields []data.Column
	for _, inner := range nested.Fields() {
		fields = append(fields, fromIceberg(inner))
	}
	return c.WithFields(f.Type.Type(), fields...)
}

func (r *run) fetchFiles(manifestList string) (files []dataFile, err error) {
	content, err := r.fetch(manifestList)
	if err != nil {
		return nil, err
	}
	manifests, err := iceberg.ReadManifestList(bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	for _, m := range manifests {
		if content, err = r.fetch(m.FilePath()); err != nil {
			return nil, err
		}
		entries, err := iceberg.ReadManifest(m, bytes.NewReader(content), true)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if content, err = r.fetch(entry.DataFile().FilePath()); err != nil {
				return nil, err
			}
			files = append(files, dataFile{entry.DataFile(), content})
		}
	}
	return files, nil
}

func (r *run) fetch(location string) ([]byte, error) {
	_, key, _ := strings.Cut(strings.TrimPrefix(location, "s3://"), "/")
	return r.bucket.Get(r.Context(), key, 0, -1)
}
