package rebase

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	spec "github.com/apache/iceberg-go"
	"github.com/parquet-go/parquet-go"
	"github.com/twmb/avro"
	"github.com/twmb/avro/ocf"
	"pgregory.net/rapid"

	"github.com/turntable-db/turntable/internal/format/interchange"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	bucket  = "s3://bucket/"
	ours    = "tables/7/data/"
	staging = "staging/7/token/"
	folder  = staging + "view/"
)

var root = table.NewRoot("t", table.Schema{{Name: "n", Type: table.Type{Primitive: table.Long}}})

type row struct {
	N int64 `parquet:"n,plain,id(1)"`
}

type position struct {
	Path string `parquet:"file_path,dict,id(2147483546)"`
	Pos  int64  `parquet:"pos,plain,id(2147483545)"`
}

// ownPosition is encoded as we do it, and as an engine may not.
type ownPosition struct {
	Path string `parquet:"file_path,dict,id(2147483546)"`
	Pos  int64  `parquet:"pos,delta,id(2147483545)"`
}

// site is a store with our files and an engine's.
type site struct {
	mu      sync.Mutex
	objects map[string][]byte
	reads   map[string]int
	ids     map[string]table.RowSet
}

func newSite() *site {
	return &site{objects: map[string][]byte{}, reads: map[string]int{}, ids: map[string]table.RowSet{}}
}

func (s *site) GetAtMost(_ context.Context, key string, most int64) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	body, ok := s.objects[key]
	if s.reads[key]++; !ok {
		return nil, store.ErrNotFound
	}
	return body[:min(most, int64(len(body)))], nil
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func putParquet[T any](s *site, key string, content spec.ManifestEntryContent, records []T) *spec.DataFileBuilder {
	var out bytes.Buffer
	must(0, parquet.Write(&out, records))
	s.objects[key] = out.Bytes()
	b := must(spec.NewDataFileBuilder(*spec.UnpartitionedSpec, content, bucket+key, spec.ParquetFile, nil, nil, nil, int64(len(records)), int64(out.Len())))
	return b
}

// data writes a data file. If it is ours, its rows have every other id from a multiple of a thousand.
func (s *site) data(key string, values ...int64) spec.DataFile {
	var records []row
	var ids table.RowSetBuilder
	for i, n := range values {
		records = append(records, row{n})
		ids.Add(table.RowID(1000*len(s.ids) + 2*i))
	}
	if strings.HasPrefix(key, ours) {
		s.ids[key] = ids.Finish()
	}
	return putParquet(s, key, spec.EntryContentData, records).Build()
}

func (s *site) deletes(key string, of spec.DataFile, at ...int64) spec.DataFile {
	var records []position
	var own []ownPosition
	for _, pos := range at {
		records, own = append(records, position{of.FilePath(), pos}), append(own, ownPosition{of.FilePath(), pos})
	}
	b := putParquet(s, key, spec.EntryContentPosDeletes, records)
	if strings.HasPrefix(key, ours) {
		b = putParquet(s, key, spec.EntryContentPosDeletes, own)
	}
	bound := map[int][]byte{pathField: []byte(of.FilePath())}
	return b.LowerBoundValues(bound).UpperBoundValues(bound).Build()
}

// manifest lists one file.
func (s *site) manifest(key string, f spec.DataFile) spec.ManifestFile {
	content := spec.ManifestContentData
	if f.ContentType() != spec.EntryContentData {
		content = spec.ManifestContentDeletes
	}
	var out bytes.Buffer
	w := must(spec.NewManifestWriter(2, &out, *spec.UnpartitionedSpec, spec.NewSchema(0), 1, spec.WithManifestWriterContent(content)))
	must(0, errors.Join(w.Add(spec.NewManifestEntry(spec.EntryStatusADDED, new(int64(1)), new(int64(1)), new(int64(1)), f)), w.Close()))
	s.objects[key] = out.Bytes()
	return spec.NewManifestFile(2, bucket+key, int64(out.Len()), 0, 1).Content(content).SequenceNum(1, 1).Build()
}

// manifests gives each file a manifest under a prefix.
func (s *site) manifests(prefix string, files ...spec.DataFile) (all []spec.ManifestFile) {
	for _, f := range files {
		all = append(all, s.manifest(fmt.Sprint(prefix, len(s.objects), ".avro"), f))
	}
	return all
}

func (s *site) list(key string, manifests []spec.ManifestFile) {
	var out bytes.Buffer
	must(0, spec.WriteManifestList(2, &out, 1, nil, new(int64(1)), 0, manifests))
	s.objects[key] = out.Bytes()
}

// rebase commits the list that has been put into the engine's folder.
func (s *site) rebase(ctx context.Context) (removed table.RowSet, added []int64, _ error) {
	change, err := Compare(ctx, Commit{
		Store: s, IDs: func(_ context.Context, key string) (table.RowSet, error) { return s.ids[key], nil },
		Bucket: bucket, Table: 7, Staging: staging, Folder: folder, Parent: ours + "list", List: bucket + folder + "list",
		Steps: []Step{{ID: 1, Rewrites: true}},
	})
	if err != nil {
		return removed, nil, err
	}
	removed, batches, err := change.Rows(ctx, &root)
	if err != nil {
		return removed, nil, err
	}
	if !removed.IsEmpty() && !change.Removes() {
		return removed, nil, errors.New("rows are removed without the right to do so being asked for")
	}
	for file, err := range batches {
		if err != nil {
			return removed, nil, err
		}
		batch := must(rows.Decode(root.Schema, file.Bytes))
		for i := range batch.Rows {
			added = append(added, batch.Columns[0].Int(i))
		}
	}
	return removed, added, nil
}

// Whatever mix of ways an engine takes, the rebased commit must leave the rows that its snapshot shows.
func TestTheDifferenceLeadsToTheEnginesRows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, table := newSite(), map[table.RowID]int64{}
		var parent, snapshot []spec.ManifestFile
		var want []int64
		inserted, deleted := 0, 0
		values := rapid.SliceOfN(rapid.Int64Range(0, 3), 1, 8) // so that many are equal
		some := func(of []int64) (chosen, rest []int64) {
			for _, pos := range of {
				if rapid.IntRange(0, 2).Draw(t, "chosen") == 0 {
					chosen = append(chosen, pos)
				} else {
					rest = append(rest, pos)
				}
			}
			return chosen, rest
		}
		upTo := func(n int) []int64 { return []int64{0, 1, 2, 3, 4, 5, 6, 7}[:n] }
		stageDeletes := func(of spec.DataFile, at []int64) {
			if len(at) > 0 {
				snapshot = append(snapshot, s.manifests(folder, s.deletes(fmt.Sprint(folder, len(s.objects)), of, at...))...)
			}
		}
		for i := range rapid.IntRange(0, 4).Draw(t, "files") {
			key, content := fmt.Sprint(ours, i), values.Draw(t, "content")
			f := s.data(key, content...)
			gone, live := some(upTo(len(content)))
			own := s.manifests(ours, f)
			if len(gone) > 0 {
				own = append(own, s.manifests(ours, s.deletes(key+"d", f, gone...))...)
			}
			parent = append(parent, own...)
			going, staying := some(live)
			for _, pos := range live {
				table[s.ids[key].At(pos)] = content[pos]
			}
			var survivors []int64
			for _, pos := range staying {
				survivors = append(survivors, content[pos])
			}
			want, deleted = append(want, survivors...), deleted+len(going)
			switch rapid.IntRange(0, 3).Draw(t, "way") {
			case 0: // position deletes
				snapshot = append(snapshot, own...)
				stageDeletes(f, going)
			case 1: // which take the place of ours, beside a copy of our manifest
				snapshot = append(snapshot, s.manifests(folder, f)...)
				stageDeletes(f, slices.Concat(gone, going))
			case 2: // a new file, which leaves our deletes dangling
				snapshot = append(snapshot, own[1:]...)
				fallthrough
			default:
				if len(survivors) > 0 {
					snapshot = append(snapshot, s.manifests(folder, s.data(fmt.Sprint(folder, "rest", i), survivors...))...)
				}
			}
		}
		if rapid.Bool().Draw(t, "inserts") {
			content := values.Draw(t, "new")
			f := s.data(folder+"new", content...)
			going, staying := some(upTo(len(content)))
			snapshot, inserted = append(snapshot, s.manifests(folder, f)...), len(staying)
			stageDeletes(f, going)
			for _, pos := range staying {
				want = append(want, content[pos])
			}
		}
		s.list(ours+"list", parent)
		s.list(folder+"list", snapshot)

		removed, got, err := s.rebase(t.Context())
		if err != nil || len(got) > inserted || removed.Len() > int64(deleted) {
			t.Fatalf("%d rows in and %d out became %v and %d: %v", inserted, deleted, got, removed.Len(), err)
		}
		for id := range removed.From(0) {
			if _, live := table[id]; !live {
				t.Fatalf("the parent has no row %d", id)
			}
			delete(table, id)
		}
		for _, n := range table {
			got = append(got, n)
		}
		slices.Sort(got)
		if slices.Sort(want); !slices.Equal(got, want) {
			t.Fatalf("the table has %v, and the snapshot %v", got, want)
		}
		for key, reads := range s.reads {
			if reads > 1 {
				t.Fatalf("%s was read %d times", key, reads)
			}
		}
	})
}

func TestCommitsThatAreRefused(t *testing.T) {
	s := newSite()
	f := s.data(ours+"f", 1, 2, 3)
	parent := s.manifests(ours, f, s.deletes(ours+"d", f, 0))
	s.list(ours+"list", parent)
	with := func(files ...spec.DataFile) []spec.ManifestFile {
		return slices.Concat(parent, s.manifests(folder, files...))
	}
	good := s.data(folder+"good", 4)
	described := func(content spec.ManifestEntryContent, key string, format spec.FileFormat, rows, size int64) spec.DataFile {
		b := must(spec.NewDataFileBuilder(*spec.UnpartitionedSpec, content, bucket+key, format, nil, nil, nil, rows, size))
		if content == spec.EntryContentEqDeletes {
			b.EqualityFieldIDs([]int{1})
		}
		return b.Build()
	}
	foreignManifest := func(body []byte) []spec.ManifestFile {
		m := s.manifests(folder, good)
		s.objects[strings.TrimPrefix(m[0].FilePath(), bucket)] = body
		return slices.Concat(parent, m)
	}
	// A record of a few bytes may claim to have 2^62 nulls.
	var endless bytes.Buffer
	w := must(ocf.NewWriter(&endless, avro.MustParse(`"long"`), ocf.WithSchema(
		`{"type":"record","name":"r","fields":[{"name":"a","type":{"type":"array","items":"null"}},{"name":"status","type":"int"}]}`)))
	must(0, errors.Join(w.Encode(int64(1<<62)), w.Close()))
	size := good.FileSizeBytes()
	// withField returns a manifest of no entries. Its schema alone must be refused.
	withField := func(of string) []spec.ManifestFile {
		var out bytes.Buffer
		must(0, must(ocf.NewWriter(&out, avro.MustParse(`{"type":"record","name":"r","fields":[{"name":"a","type":`+of+`},{"name":"status","type":"int"}]}`))).Close())
		return foreignManifest(out.Bytes())
	}
	const empty = `{"type":"record","name":"e","fields":[]}`

	for _, c := range []struct {
		name, want string
		snapshot   []spec.ManifestFile
	}{
		{"another table's file", "is not under", with(s.data("tables/8/data/f", 4))},
		{"another table's staging", "is not under", with(s.data("staging/8/token/view/f", 4))},
		{"another token's staging", "is not under", with(s.data("staging/7/token2/view/f", 4))},
		{"a path that climbs", "is not under", with(s.data(folder+"../../../../tables/8/data/f", 4))},
		{"a path that climbs once decoded", "is not under", with(s.data(folder+"%2e%2e/f", 4))},
		{"a file of ours a second time", "is not under", with(f)},
		{"a manifest of ours a second time", "is not under", slices.Concat(parent, parent[:1])},
		{"a manifest from elsewhere", "is not under", slices.Concat(parent, s.manifests("tables/8/", good))},
		{"rows under the name of DuckDB's deletes", "is not under", with(s.data(ours+"x"+table.StrayDeletesSuffix, 4))},
		{"DuckDB's deletes in another table", "is not under", with(s.deletes("tables/8/data/x"+table.StrayDeletesSuffix, f, 1))},
		{"one file twice", "twice", with(good, good)},
		{"a missing file", "does not exist", with(described(spec.EntryContentData, folder+"none", spec.ParquetFile, 1, size))},
		{"a file that is larger than it says", "has over", with(described(spec.EntryContentData, folder+"good", spec.ParquetFile, 1, size-1))},
		{"a huge file", "may have", with(described(spec.EntryContentData, folder+"good", spec.ParquetFile, 1, 1<<40))},
		{"a wrong count", "number of rows", with(described(spec.EntryContentData, folder+"good", spec.ParquetFile, 2, size))},
		{"ORC", "format", with(described(spec.EntryContentData, folder+"good", spec.OrcFile, 1, size))},
		{"equality deletes", "equality", with(described(spec.EntryContentEqDeletes, folder+"good", spec.ParquetFile, 1, size))},
		{"a position past the end", "no row at", with(s.deletes(folder+"past", f, 3))},
		{"a negative position", "no row at", with(s.deletes(folder+"negative", f, -1))},
		{"an undelete", "bring deleted rows back", parent[:1]},
		{"an empty manifest", "no Avro file", foreignManifest(nil)},
		{"an endless manifest", "no Avro file", foreignManifest(endless.Bytes())},
		{"types that double by their names", "unlike", withField(`{"type":"record","name":"d","fields":[{"name":"a","type":` + empty + `},{"name":"b","type":"e"}]}`)},
		{"arrays of nulls", "unlike", withField(`{"type":"array","items":{"type":"array","items":"null"}}`)},
		{"arrays of nothing", "unlike", withField(`{"type":"array","items":` + empty + `}`)},
		{"deep types", "unlike", withField(strings.Repeat(`{"type":"array","items":`, maxAvroDepth) + `"int"` + strings.Repeat("}", maxAvroDepth))},
		{"a huge schema", "no Avro file", withField(`{"type":"int","x":"` + strings.Repeat("x", maxAvroHeader) + `"}`)},
		{"room for endless positions", "files may have", with(described(spec.EntryContentData, folder+"good", spec.ParquetFile, maxRows+1, size))},
		{"deletes in a file that the parent lacks", ErrElsewhere.Error(), with(s.deletes(folder+"old", s.data(ours+"old", 1), 0))},
		{"a rewrite from an older view", ErrElsewhere.Error(), s.manifests(folder, s.data(staging+"older/f", 1, 2))},
		{"an update of a deleted row", table.ErrConflict.Error(), with(good, s.deletes(folder+"again", f, 0))},
	} {
		s.list(folder+"list", c.snapshot)
		_, _, err := s.rebase(t.Context())
		known := errors.Is(err, table.ErrInvalid) || errors.Is(err, ErrElsewhere) || errors.Is(err, table.ErrConflict)
		if !known || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: %v", c.name, err)
		}
	}
	for key := range s.reads {
		if !strings.HasPrefix(key, ours) && !strings.HasPrefix(key, staging) || strings.Contains(key, "..") {
			t.Errorf("%s was read", key)
		}
	}
}

// A few kilobytes can make each row cost a page of a hundred megabytes.
func TestReadingStopsAtTheRowAfterItsTimeIsUp(t *testing.T) {
	s, read := newSite(), 0
	f := s.data(folder+"f", 1, 2, 3)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c := Change{Commit: Commit{Store: s}}
	err := c.read(ctx, file{key: folder + "f", rows: f.Count(), size: f.FileSizeBytes()}, root.Schema, 0, func(table.RowID, []interchange.Value) error {
		read++
		cancel()
		return nil
	})
	if read != 1 || !errors.Is(err, context.Canceled) {
		t.Errorf("%d rows were read: %v", read, err)
	}
}
