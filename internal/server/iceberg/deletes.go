package iceberg

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	spec "github.com/apache/iceberg-go"
	"github.com/parquet-go/parquet-go"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/contain"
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
	deleteManifestSuffix = ".deletes.avro"

	// pathField is the id that Iceberg gives to the file_path of a position delete.
	pathField = 2147483546
	// An engine reads a whole delete file for each data file that it may concern, so they have about this many positions.
	positionsInFile      = 1 << 17
	positionsInGroup     = 1 << 20
	maxDeleteFilesAtOnce = 8

	// A delete file that costs at least minReused is kept for later bases, for between one and two times
	// reuseEpochs. It holds no values, so erasure need not wait for it.
	minReused   = 1 << 12
	reuseEpochs = 120
)

// positionDelete is a row of a position delete file. PyIceberg needs the dictionary.
type positionDelete struct {
	Path     string `parquet:"file_path,dict,id(2147483546)"`
	Position int64  `parquet:"pos,delta,id(2147483545)"`
}

// holed is a data file of which some rows have been removed.
type holed struct {
	*table.DataFile
	url       string
	removed   table.RowSet // in a live copy, also those that it has left out
	positions int64        // how many of them it has
}

// cost is about how much work f's position deletes are, counted in positions. For a sorted copy, all ids must be read.
func (f *holed) cost() int64 {
	const idsForAPosition = 32
	if table.IsSortedKey(f.url) {
		return f.positions + f.Rows/idsForAPosition
	}
	return f.positions
}

// findRemoved returns those of files that still have a row of the table, or their copies for engines, and those
// among them that also have removed ones, in the order of their URLs.
func (d *draft) findRemoved(ctx context.Context, m *archive.Manifest, files []table.DataFile) (kept []table.DataFile, some []holed, _ error) {
	if d.Removed == 0 {
		for i := range files {
			kept = append(kept, *files[i].ForEngines())
		}
		return kept, nil, nil
	}
	all, err := d.server.cfg.Removals.Removed(ctx, d.snap, m, d.Version)
	if err != nil {
		return nil, nil, err
	}
	all = append(all, d.dead)
	for i := range files {
		f := &files[i]
		shown, removed := f.ForEngines(), all.Within(f.FirstRow, f.EndRow())
		live := f.Rows - removed.Len()
		if live > 0 {
			kept = append(kept, *shown)
		}
		if live > 0 && live < shown.Rows {
			some = append(some, holed{shown, d.server.url(shown.Object), removed, shown.Rows - live})
		}
	}
	slices.SortFunc(some, func(a, b holed) int { return strings.Compare(a.url, b.url) })
	return kept, some, nil
}

// deleteFile has the positions of the removed rows in some data files.
type deleteFile struct {
	of        []holed
	positions int64
	cost      int64
	digest    string // of its contents
	store.Object
	body []byte // nil if it is in the store already
}

// planDeletes shares data files out among delete files. Whether one ends after a data file depends on that
// file alone, so a change to one delete file does not shift the contents of all that follow.
func planDeletes(files []holed) (all []deleteFile) {
	start, positions, cost, digest := 0, int64(0), int64(0), sha256.New()
	for i, f := range files {
		positions, cost = positions+f.positions, cost+f.cost()
		_, _ = fmt.Fprintf(digest, "%q %x\n", f.url, sha256.Sum256(f.removed.Bytes()))
		if draw := int64(table.Checksum([]byte(f.url)) % positionsInFile); draw < f.cost() || i == len(files)-1 {
			all = append(all, deleteFile{of: files[start : i+1], positions: positions, cost: cost, digest: hex.EncodeToString(digest.Sum(nil)[:16])})
			start, positions, cost, digest = i+1, 0, 0, sha256.New()
		}
	}
	return all
}

// reuseDeletes finds those of files that an earlier base has written. Only an object that is named after this
// base's epoch or a later one will do: garbage collection then keeps it for as long as one that is written now.
func (d *draft) reuseDeletes(ctx context.Context, files []deleteFile) error {
	wanted := map[string]*deleteFile{}
	for i := range files {
		if files[i].cost >= minReused {
			wanted[files[i].digest] = &files[i]
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	prefix, from := table.DeleteFilesFrom(d.Table, d.snap.Epoch)
	for o, err := range d.server.cfg.Store.List(ctx, prefix, from) {
		if err != nil {
			return err
		}
		if f := wanted[table.DeleteFileDigest(o.Key)]; f != nil {
			f.Object = o
		}
	}
	return nil
}

// makeDeletes encodes those of files that cannot be reused.
func (d *draft) makeDeletes(ctx context.Context, files []deleteFile) error {
	g, ctx := contain.WithContext(ctx)
	g.SetLimit(maxDeleteFilesAtOnce)
	for i := range files {
		f, until := &files[i], d.snap.Epoch
		if f.Key != "" {
			continue
		}
		if f.cost >= minReused {
			until += reuseEpochs + rand.N[table.Epoch](reuseEpochs) // so that no one load has to write them all again
		}
		g.Go(func() (err error) {
			f.body, err = d.server.encodeDeletes(ctx, f.of)
			f.Object = store.Object{Key: table.NewDeleteFileKey(d.Table, until, f.digest), Size: int64(len(f.body))}
			return err
		})
	}
	return g.Wait()
}

// addDeletes writes the position deletes of a base, and their manifest.
func (d *draft) addDeletes(ctx context.Context, s *snapshot, of []holed) error {
	if len(of) == 0 && !s.Base.Removes {
		return nil
	}
	files := planDeletes(of)
	if err := d.reuseDeletes(ctx, files); err != nil {
		return err
	}
	if err := d.makeDeletes(ctx, files); err != nil {
		return err
	}
	var manifest bytes.Buffer
	w, err := spec.NewManifestWriter(formatVersion, &manifest, *spec.UnpartitionedSpec, schemaOf(d.schemaID(), d.Schema), s.ID,
		spec.WithManifestWriterContent(spec.ManifestContentDeletes))
	if err != nil {
		return err
	}
	for _, f := range files {
		b, err := spec.NewDataFileBuilder(*spec.UnpartitionedSpec, spec.EntryContentPosDeletes, d.server.url(f.Key),
			spec.ParquetFile, nil, nil, nil, f.positions, f.Size)
		if err != nil {
			return err
		}
		b.LowerBoundValues(map[int][]byte{pathField: []byte(f.of[0].url)}).UpperBoundValues(map[int][]byte{pathField: []byte(f.of[len(f.of)-1].url)})
		sequence := int64(s.Version)
		if err := w.Add(spec.NewManifestEntry(spec.EntryStatusADDED, &s.ID, &sequence, &sequence, b.ColumnSizes(map[int]int64{}).Build())); err != nil {
			return err
		}
		s.Base.Deletes = s.Base.Deletes.plus(count{1, f.positions, f.Size})
		if f.body != nil {
			d.objects[f.Key] = f.body
		}
	}
	if err := w.Close(); err != nil && !errors.Is(err, spec.ErrEmptyManifest) {
		return err
	}
	d.objects[s.Stem+deleteManifestSuffix], s.Base.DeleteManifestSize = manifest.Bytes(), int64(manifest.Len())
	return nil
}

// positionsOf returns where the removed rows are in each of files.
func (s *Server) positionsOf(ctx context.Context, files []holed) ([]table.RowSet, error) {
	all := make([]table.RowSet, len(files))
	g, ctx := contain.WithContext(ctx)
	g.SetLimit(maxDeleteFilesAtOnce)
	for i, f := range files {
		g.Go(func() (err error) {
			all[i], err = s.positionsIn(ctx, f)
			if err == nil && all[i].Len() != f.positions {
				err = fmt.Errorf("%s should hold %d removed rows, but holds %d", f.Object, f.positions, all[i].Len())
			}
			return err
		})
	}
	return all, g.Wait()
}

func (s *Server) positionsIn(ctx context.Context, f holed) (table.RowSet, error) {
	if f.SortedBy == "" {
		ids, err := s.cfg.Removals.RowIDs(ctx, f.DataFile)
		return ids.PositionsOf(f.removed), err
	}
	var positions table.RowSetBuilder
	err := s.cfg.SortedIDs(ctx, f.Object, func(position, id table.RowID) {
		if f.removed.Has(id) {
			positions.Add(position)
		}
	})
	return positions.Finish(), err
}

func (s *Server) encodeDeletes(ctx context.Context, files []holed) ([]byte, error) {
	positions, err := s.positionsOf(ctx, files)
	if err != nil {
		return nil, err
	}
	var out bytes.Buffer
	w := parquet.NewGenericWriter[positionDelete](&out, parquet.Compression(&parquet.Zstd),
		parquet.DataPageVersion(1), parquet.MaxRowsPerRowGroup(positionsInGroup))
	batch := make([]positionDelete, 0, 1024)
	for i, f := range files {
		for position := range positions[i].From(0) {
			batch = append(batch, positionDelete{f.url, int64(position)})
			if len(batch) == cap(batch) {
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

// deleteManifest returns what a manifest list says of a base's position deletes. It names no snapshot as the one that added them.
// Before they commit, Java's client and PyIceberg look for deletes that were added since they read, and would take
// ours, which repeat all earlier ones, for a conflict. Whether there is one is decided here, by the ids of the rows.
func (s *Server) deleteManifest(of *snapshot) spec.ManifestFile {
	deletes, sequence := of.Base.Deletes, int64(of.Version)
	return listedManifest(s.url(of.Stem+deleteManifestSuffix), of.Base.DeleteManifestSize, 0).
		Content(spec.ManifestContentDeletes).SequenceNum(sequence, sequence).
		AddedFiles(int32(deletes.Files)).AddedRows(deletes.Rows).Build()
}

// onlyIncremental ends the name that the user finds in the engine's error.
const onlyIncremental = "only-incremental-reads-can-use-this-snapshot.avro"

// unreadable returns a manifest of deletes that does not exist. A query of the snapshot fails on it,
// with its name in the error. Incremental reads and streams open only the manifests of data files.
func (s *Server) unreadable(of *snapshot) spec.ManifestFile {
	sequence := int64(of.Version)
	return listedManifest(s.url(of.Stem+"."+onlyIncremental), 1, of.ID).
		Content(spec.ManifestContentDeletes).SequenceNum(sequence, sequence).AddedFiles(1).AddedRows(1).Build()
}
