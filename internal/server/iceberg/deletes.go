package iceberg

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	spec "github.com/apache/iceberg-go"
	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// Engines learn of removed rows from position deletes, the one kind that they all read. A base
// has those for every removed row that its files still hold, and a load that finds that rows have
// been removed always makes a new base. So an append never has to think about them.
//
// A changelog scan takes a snapshot's added files for inserted rows, and a base adds all of its
// files anew. The scan passes over a `replace`, and refuses a snapshot that has a manifest of
// deletes. So a base that removes rows always lists one, which is empty if only whole files have gone.

const (
	deletesSuffix        = ".deletes.parquet"
	deleteManifestSuffix = ".deletes.avro"

	// pathField is the id that Iceberg gives to the file_path of a position delete.
	pathField = 2147483546
	// An engine reads a whole delete file for each data file that it may concern, so one is ended
	// once it has this many positions.
	positionsInFile  = 1 << 18
	positionsInGroup = 1 << 20
	maxFootersAtOnce = 16
)

// positionDelete is a row of a position delete file. PyIceberg needs the dictionary.
type positionDelete struct {
	Path     string `parquet:"file_path,dict,id(2147483546)"`
	Position int64  `parquet:"pos,plain,id(2147483545)"`
}

// holed is a data file of which some rows have been removed.
type holed struct {
	url          string
	ids, removed table.RowSet
}

// findRemoved returns those of files that still have a row of the table, and those among them
// that also have removed ones, in the order of their URLs.
func (d *draft) findRemoved(ctx context.Context, m *archive.Manifest, files []table.DataFile) (kept []table.DataFile, _ []holed, _ error) {
	if d.Removed == 0 {
		return files, nil, nil
	}
	removed, err := d.server.cfg.Removals.Removed(ctx, d.snap, m, d.Version)
	if err != nil {
		return nil, nil, err
	}
	all := make([]holed, len(files))
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(maxFootersAtOnce)
	for i := range files {
		f, h := &files[i], &all[i]
		if h.removed = removed.Within(f.FirstRow, f.EndRow()); !h.removed.IsEmpty() {
			g.Go(func() (err error) {
				h.ids, err = d.server.cfg.Removals.RowIDs(ctx, f)
				h.url, h.removed = d.server.url(f.Object), h.removed.And(h.ids)
				return err
			})
		}
	}
	if err := g.Wait(); err != nil {
		return nil, nil, err
	}
	var some []holed
	for i, h := range all {
		if n := h.removed.Len(); n < files[i].Rows {
			if kept = append(kept, files[i]); n > 0 {
				some = append(some, h)
			}
		}
	}
	slices.SortFunc(some, func(a, b holed) int { return strings.Compare(a.url, b.url) })
	return kept, some, nil
}

// addDeletes writes the position deletes of a base, and their manifest.
func (d *draft) addDeletes(s *snapshot, files []holed) error {
	if len(files) == 0 && !s.Base.Removes {
		return nil
	}
	var manifest bytes.Buffer
	w, err := spec.NewManifestWriter(formatVersion, &manifest, *spec.UnpartitionedSpec, schemaOf(d.schemaID(), d.Schema), s.ID,
		spec.WithManifestWriterContent(spec.ManifestContentDeletes))
	if err != nil {
		return err
	}
	for len(files) > 0 {
		n, positions := 0, int64(0)
		for ; n < len(files) && positions < positionsInFile; n++ {
			positions += files[n].removed.Len()
		}
		body, err := encodeDeletes(files[:n])
		if err != nil {
			return err
		}
		key, size := newStem(d.snap)+deletesSuffix, int64(len(body))
		b, err := spec.NewDataFileBuilder(*spec.UnpartitionedSpec, spec.EntryContentPosDeletes, d.server.url(key),
			spec.ParquetFile, nil, nil, nil, positions, size)
		if err != nil {
			return err
		}
		b.LowerBoundValues(map[int][]byte{pathField: []byte(files[0].url)}).UpperBoundValues(map[int][]byte{pathField: []byte(files[n-1].url)})
		sequence := int64(s.Version)
		if err := w.Add(spec.NewManifestEntry(spec.EntryStatusADDED, &s.ID, &sequence, &sequence, b.Build())); err != nil {
			return err
		}
		d.objects[key], s.Base.Deletes, files = body, s.Base.Deletes.plus(count{1, positions, size}), files[n:]
	}
	if err := w.Close(); err != nil && !errors.Is(err, spec.ErrEmptyManifest) {
		return err
	}
	d.objects[s.Stem+deleteManifestSuffix], s.Base.DeleteManifestSize = manifest.Bytes(), int64(manifest.Len())
	return nil
}

func encodeDeletes(files []holed) ([]byte, error) {
	var out bytes.Buffer
	w := parquet.NewGenericWriter[positionDelete](&out, parquet.Compression(&parquet.Zstd),
		parquet.DataPageVersion(1), parquet.MaxRowsPerRowGroup(positionsInGroup))
	batch := make([]positionDelete, 0, 1024)
	for _, f := range files {
		first, end := f.ids.Bounds()
		contiguous := int64(end-first) == f.ids.Len()
		for id := range f.removed.From(0) {
			position := int64(id - first)
			if !contiguous {
				position = f.ids.Below(id)
			}
			if batch = append(batch, positionDelete{f.url, position}); len(batch) == cap(batch) {
				if _, err := w.Write(batch); err != nil {
					return nil, err
				}
				batch = batch[:0]
			}
		}
	}
	if _, err := w.Write(batch); err != nil {
		return nil, err
	}
	if err := w.Close(); err != nil {
		return nil, err
	}
	return rows.WithoutPageIndexes(out.Bytes())
}

// deleteManifest returns what a manifest list says of a base's position deletes.
func (s *Server) deleteManifest(of *snapshot) spec.ManifestFile {
	deletes, sequence := of.Base.Deletes, int64(of.Version)
	return spec.NewManifestFile(formatVersion, s.url(of.Stem+deleteManifestSuffix), of.Base.DeleteManifestSize, 0, of.ID).
		Content(spec.ManifestContentDeletes).SequenceNum(sequence, sequence).
		AddedFiles(int32(deletes.Files)).AddedRows(deletes.Rows).Build()
}
