package aged_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	spec "github.com/apache/iceberg-go"
	"github.com/parquet-go/parquet-go"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/maintain"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

// published is what an engine finds in the current snapshot.
type published struct {
	dataFiles, deleteFiles []string
	positions              int
}

// checkPublished reads the table as an engine does, and compares its parcels with our own read's.
func (w *world) checkPublished(t *testing.T, n *node) (p published) {
	t.Helper()
	get := func(url string) *bytes.Reader {
		body, err := w.objects.Get(t.Context(), strings.TrimPrefix(url, bucket+"/"), 0, -1)
		must(t, err)
		return bytes.NewReader(body)
	}
	type position struct {
		Path string `parquet:"file_path"`
		At   int64  `parquet:"pos"`
	}
	manifests, err := spec.ReadManifestList(get(n.load(t)))
	must(t, err)
	deleted := map[position]bool{}
	for _, m := range manifests {
		entries, err := spec.ReadManifest(m, get(m.FilePath()), true)
		must(t, err)
		for _, e := range entries {
			f := e.DataFile()
			if f.ContentType() == spec.EntryContentData {
				p.dataFiles = append(p.dataFiles, f.FilePath())
				continue
			}
			positions, err := parquet.Read[position](get(f.FilePath()), f.FileSizeBytes())
			must(t, err)
			for _, at := range positions {
				deleted[at] = true
			}
			p.deleteFiles, p.positions = append(p.deleteFiles, f.FilePath()), p.positions+len(positions)
		}
	}
	var got []byte
	for _, url := range p.dataFiles {
		file := get(url)
		rows, err := parquet.Read[struct {
			Parcel string `parquet:"parcel"`
		}](file, file.Size())
		must(t, err)
		for i, row := range rows {
			if !deleted[position{url, int64(i)}] {
				got = fmt.Appendf(got, `{"parcel":%q}`+"\n", row.Parcel)
			}
		}
	}
	if want := n.parcels(t, nil); string(got) != want {
		t.Fatalf("an engine reads %d rows, and not our %d", bytes.Count(got, []byte("\n")), strings.Count(want, "\n"))
	}
	return p
}

func (n *node) parcels(t *testing.T, version *uint64) string {
	return n.read(t, scan.Query{Version: version, Columns: []string{"parcel"}, Limit: -1})
}

func TestABaseWritesOnlyTheDeleteFilesThatHaveChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.limits.LiveCopyRows = 1 << 30
		w.add(t, 2, 6000)
		owner := w.node()
		owner.maintain(t, w)
		owner.delete(t, w, "depot.lt.290")
		first := w.checkPublished(t, w.node())

		// By then nothing else that was published is left, and the node is a new one.
		w.snap.Epoch += 2 * archive.GraceEpochs
		if idle := w.checkPublished(t, w.node()); !slices.Equal(idle.deleteFiles, first.deleteFiles) {
			t.Errorf("an idle table's delete files went from %v to %v", first.deleteFiles, idle.deleteFiles)
		}
		owner.delete(t, w, "depot.eq.295", "scanned_at.ge.2026-01-01T00:10:00Z")
		if changed := w.checkPublished(t, w.node()); changed.positions <= first.positions {
			t.Errorf("%d positions are deleted, after %d", changed.positions, first.positions)
		}

		// None may be garbage by a mark from before its base, or it could go while the base is being read.
		for range 30 {
			w.snap.Epoch += archive.GraceEpochs / 2
			for _, url := range w.checkPublished(t, w.node()).deleteFiles {
				if maintain.Garbage(url, w.snap.Epoch+table.OpenEpochs-1, nil) {
					t.Fatalf("a base of epoch %d has %s", w.snap.Epoch, url)
				}
			}
		}
	})
}

func TestEnginesGetACopyOfAFileWithManyDeletedRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files = 20 // more than one batch
		w := newWorld(t)
		w.limits.LiveCopyRows, w.limits.ChunkEntries = 10, 5
		w.add(t, files, 600)
		owner := w.node()
		owner.maintain(t, w)
		before, all := w.snap.Head.Version, owner.parcels(t, nil)
		check := func(when string, copied, positions bool) (copies []string) {
			t.Helper()
			owner.maintain(t, w)
			m := w.manifest(t)
			for _, f := range m.Files {
				if f.Live != nil && slices.Contains(slices.Collect(m.Objects()), f.Live.Object) {
					copies = append(copies, f.Live.Object)
				}
			}
			p := w.checkPublished(t, w.node())
			if copied && len(copies) != files || !copied && len(copies) > 0 || positions != (p.positions > 0) || w.problems(t) != "" {
				t.Fatalf("%s there are %d copies, and %d position deletes. %s", when, len(copies), p.positions, w.problems(t))
			}
			return copies
		}
		owner.delete(t, w, "depot.lt.9")
		check("with 3% deleted", false, true)
		owner.delete(t, w, "depot.lt.60")
		first := check("with 20% deleted", true, false)
		owner.delete(t, w, "depot.gt.290")
		if !slices.Equal(check("with 3% more deleted", true, true), first) {
			t.Error("the files were copied again for a few rows")
		}
		owner.delete(t, w, "depot.gt.200")
		check("with 30% more deleted", true, false)
		if w.node().parcels(t, &before) != all {
			t.Error("an earlier version has lost the deleted rows")
		}

		// These rows' values are in the copies too.
		owner.delete(t, w, "depot.eq.100")
		w.snap.Epoch += untilRound
		check("after erasure", false, false)
	})
}

func TestVerifyFindsACopyThatLacksALiveRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		owner := w.grow(t, 1, 0)
		key := func() string { return table.NewObjectKey(scans, "data", 1, "parquet") }
		short, err := owner.scanner.Rewrite(t.Context(), scans, w.snap.Root, key, w.manifest(t).Files, table.RowRange(3, 4))
		must(t, err)
		w.commit(t, func(m *archive.Manifest) { m.Files[0].Live = &short })
		if problems := w.problems(t); !strings.Contains(problems, short.Object) {
			t.Errorf("verify found %q", problems)
		}
	})
}
