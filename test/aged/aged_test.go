package aged_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	spec "github.com/apache/iceberg-go"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/recovery/verify"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const fileRows = 40

// grow adds files at once but for the last few, which come one by one as they do in life. That leaves
// indexes of every size.
func (w *world) grow(t testing.TB, files, oneByOne int) *node {
	owner := w.node()
	w.add(t, files-oneByOne, fileRows)
	owner.maintain(t, w)
	for range oneByOne {
		w.add(t, 1, fileRows)
		owner.maintain(t, w)
	}
	return owner
}

func (w *world) problems(t testing.TB) string {
	report, err := verify.Table(t.Context(), w, w.objects, name)
	must(t, err)
	return strings.Join(report.Problems, "\n")
}

func TestATableOf5000FinalFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		owner := w.grow(t, 5000, 143)
		m := w.manifest(t)
		if len(m.Files) != 5000 {
			t.Fatalf("there are %d files", len(m.Files))
		}
		lookupsAreFew(t, w)
		listsAndNullsOpenFewFiles(t, w)
		anHourOpensOnlyItsFiles(t, w, m.Files[3000:3006], began.Add(3000*fileTime))
		checkpointsCostNoMore(t, w, owner)
		if problems := w.problems(t); problems != "" {
			t.Error(problems)
		}
	})
}

func lookupsAreFew(t *testing.T, w *world) {
	const lookups = 25
	opened := 0
	for i := range lookups {
		cold := w.node()
		cold.find(t, (w.files-1)*i/(lookups-1), i)
		got := cold.take()
		if opened += len(got.opened); got.gets["manifests"] != 2 || got.gets["lookup"] > 64 || got.got > 4<<20 {
			t.Errorf("a cold lookup made the requests %v, for %d bytes", got.gets, got.got)
		}
	}
	if t.Logf("a lookup opens %.1f files", float64(opened)/lookups); opened > 10*lookups {
		t.Errorf("%d lookups opened %d files", lookups, opened)
	}
}

func listsAndNullsOpenFewFiles(t *testing.T, w *world) {
	const listed = 40
	var parcels []string
	for i := range listed {
		parcels = append(parcels, parcel((w.files-1)*i/(listed-1), i))
	}
	cold := w.node()
	rows := strings.Count(cold.query(t, `parcel.in.["`+strings.Join(parcels, `","`)+`"]`), "\n")
	if opened := len(cold.take().opened); rows != listed || opened > 10*listed {
		t.Errorf("a list of %d parcels gave %d rows, and opened %d files", listed, rows, opened)
	}
	if got := cold.query(t, "scanned_at.is.null"); got != "" || len(cold.take().opened) > 0 {
		t.Errorf("files without a null were opened, and gave %.100q", got)
	}
}

func anHourOpensOnlyItsFiles(t *testing.T, w *world, files []table.DataFile, from time.Time) {
	var want []string
	for _, f := range files {
		want = append(want, f.Object)
	}
	slices.Sort(want)
	cold, to := w.node(), from.Add(time.Hour)
	rows := strings.Count(cold.query(t, "scanned_at.ge."+from.Format(time.RFC3339), "scanned_at.lt."+to.Format(time.RFC3339)), "\n")
	if opened := slices.Sorted(maps.Keys(cold.take().opened)); rows != len(files)*fileRows || !slices.Equal(opened, want) {
		t.Errorf("a query for an hour returned %d rows, and opened %d files", rows, len(opened))
	}

	// An outside engine goes by the bounds in the manifests.
	get := func(key string) *bytes.Reader {
		body, err := w.objects.Get(t.Context(), strings.TrimPrefix(key, bucket+"/"), 0, -1)
		must(t, err)
		return bytes.NewReader(body)
	}
	manifests, err := spec.ReadManifestList(get(cold.load(t)))
	must(t, err)
	var planned []string
	for _, m := range manifests {
		entries, err := spec.ReadManifest(m, get(m.FilePath()), true)
		must(t, err)
		for _, e := range entries {
			const scannedAt = 2
			f := e.DataFile()
			lower, upper := binary.LittleEndian.Uint64(f.LowerBoundValues()[scannedAt]), binary.LittleEndian.Uint64(f.UpperBoundValues()[scannedAt])
			if int64(lower) < to.UnixMicro() && int64(upper) >= from.UnixMicro() {
				planned = append(planned, strings.TrimPrefix(f.FilePath(), bucket+"/"))
			}
		}
	}
	if slices.Sort(planned); !slices.Equal(planned, want) {
		t.Errorf("an engine would open %d files for an hour", len(planned))
	}
}

// checkpointsCostNoMore compares with a new table. The owner must keep the manifest chunk in its cache.
func checkpointsCostNoMore(t *testing.T, old *world, oldOwner *node) {
	cost := func(w *world, owner *node) traffic {
		// Here every checkpoint makes a final file, so leave out what that and compaction cost.
		limits := &owner.maintainer.Limits
		limits.IndexFiles, limits.MinInputs, limits.MaxInputs, limits.ChunkEntries = 0, 1000, 1000, 1000
		owner.take()
		for range 5 {
			w.add(t, 1, 1)
			owner.maintain(t, w)
		}
		return owner.take()
	}
	young := newWorld(t)
	was, is := cost(young, young.grow(t, 1, 0)), cost(old, oldOwner)
	t.Logf("five checkpoints on a new table: GETs %v, PUTs %v of %d bytes", was.gets, was.puts, was.put)
	t.Logf("five checkpoints on an old table: GETs %v, PUTs %v of %d bytes", is.gets, is.puts, is.put)
	// The manifest lists up to 64 final files by itself.
	if !maps.Equal(is.puts, was.puts) || !maps.Equal(is.gets, was.gets) || is.put > was.put+5*32<<10 {
		t.Error("checkpoints cost more on an old table")
	}
}

// Files of very different sizes share an index, in which the small ones' filters are repeated.
func TestEveryRowIsFoundWhateverTheSizesOfTheFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.limits.IndexAfter, w.limits.IndexInputs, w.limits.IndexFiles, w.limits.ChunkEntries = 1, 3, 12, 5
		owner := w.node()
		var sizes []int
		for i := range 40 {
			sizes = append(sizes, 1+int(scramble(uint64(i))%(1<<(i*5%15))))
			w.add(t, 1, sizes[i])
			owner.maintain(t, w)
		}
		reader := w.node()
		for file, size := range sizes {
			for row := 0; row < size; row += 1 + size/20 {
				reader.find(t, file, row)
			}
		}
		if reader.take().gets["lookup"] == 0 {
			t.Error("no lookup index was used")
		}
		if problems := w.problems(t); problems != "" {
			t.Error(problems)
		}
	})
}

func TestALostOrDamagedLookupIndexChangesNoAnswerAndIsMadeAgain(t *testing.T) {
	for _, harm := range []string{"lost", "damaged", "cut short", "misplaced"} {
		t.Run(harm, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t)
				w.grow(t, 100, 0)
				object := w.manifest(t).Files[0].Filter.Object()
				body, err := w.objects.Get(t.Context(), object, 0, -1)
				must(t, err)
				must(t, w.objects.Delete(t.Context(), []string{object}))
				if harm == "damaged" {
					must(t, w.objects.Put(t.Context(), object, make([]byte, len(body))))
				} else if harm == "cut short" {
					must(t, w.objects.Put(t.Context(), object, body[:10]))
				} else if harm == "misplaced" { // by that of a table with other rows in files of the same sizes
					other := newWorld(t)
					other.files = 1000
					other.grow(t, 100, 0)
					sound, err := other.objects.Get(t.Context(), other.manifest(t).Files[0].Filter.Object(), 0, int64(len(body)))
					must(t, err)
					must(t, w.objects.Put(t.Context(), object, sound))
				}
				if problems := w.problems(t); !strings.Contains(problems, object) {
					t.Errorf("verify found %q", problems)
				}
				reader := w.node()
				reader.find(t, 1, 0)
				reader.maintain(t, w)
				reader.take()
				if reader.find(t, 50, 0); len(reader.take().opened) > 5 || w.problems(t) != "" {
					t.Error("the index has not been made again:", w.problems(t))
				}
			})
		})
	}
}

// commit changes the manifest behind maintenance's back.
func (w *world) commit(t testing.TB, change func(*archive.Manifest)) {
	snap, _ := w.ReadID(t.Context(), scans, 0)
	m := w.manifest(t).Clone()
	m.Unchunk()
	change(m)
	m.Extend(&snap, len(snap.Tail), nil, archive.NewAddition(snap.Tail))
	key, err := archive.New(w.objects).Save(t.Context(), m, func() string { return table.NewObjectKey(scans, "manifests", 1, "manifest") })
	must(t, err)
	_, err = w.Change(t.Context(), scans, table.Change{Kind: table.Checkpoint, Base: snap.Root.Manifest, Manifest: key, Through: m.Through}, 1)
	must(t, err)
}

func TestVerifyFindsAFilterOfAnotherFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.grow(t, 20, 0)
		w.commit(t, func(m *archive.Manifest) { m.Files[3].Filter = m.Files[2].Filter })
		if problems := w.problems(t); !strings.Contains(problems, w.manifest(t).Files[3].Object+" does not fit") {
			t.Errorf("verify found %q", problems)
		}
	})
}

// slow makes every GET take a second.
type slow struct{ store.Store }

func (s slow) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	time.Sleep(time.Second)
	return s.Store.Get(ctx, key, offset, length)
}

// The waits are for the manifest; its chunk and the indexes; the file's footer; and the rows.
func TestAColdLookupWaitsForTheStoreFourTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.grow(t, 300, 10)
		w.objects = slow{w.objects}
		start := time.Now()
		if w.node().find(t, 7, 7); time.Since(start) != 4*time.Second {
			t.Errorf("it waited for %v", time.Since(start))
		}
	})
}

// The owner has just changed, so each write of the tail must come from its pack.
func TestALongTailFromTheStoreAddsNoWaitToALookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.grow(t, 300, 10)
		w.add(t, 1000, 2)
		w.objects = slow{w.objects}
		for _, file := range []int{7, w.files - 1} {
			start := time.Now()
			if w.node().find(t, file, 1); time.Since(start) > 4*time.Second {
				t.Errorf("a lookup in file %d waited for %v", file, time.Since(start))
			}
		}
	})
}
