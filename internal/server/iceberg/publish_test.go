package iceberg

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// Two nodes load while the table is written, compacted, widened, left idle and garbage collected.
// Whatever a load lists must stay readable for half the grace.
func TestLoadsAreFreshAndOutliveTheirReaders(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			random, w := rand.New(rand.NewPCG(seed, 0)), newWorld()
			nodes := []*Server{w.node(), w.node()}
			due := map[table.Epoch]loadResult{}
			lists := map[int64]string{}
			w.write()
			for range 250 {
				switch n := random.IntN(20); {
				case n < 5:
					w.write()
				case n < 6:
					w.checkpoint(random.IntN(3))
				case n < 7:
					w.addColumn()
				case n < 15:
					for range 1 + random.IntN(3) {
						w.pass(t, 1)
						if loaded, ok := due[w.snap.Epoch]; ok {
							w.check(t, loaded)
						}
					}
				default:
					loaded := load(t, nodes[random.IntN(2)])
					if loaded.version() != w.snap.Head.Version || loaded.Metadata.LastColumnID != int(w.snap.Root.LastField) {
						t.Fatalf("loaded version %d at head %d", loaded.version(), w.snap.Head.Version)
					}
					for _, s := range loaded.chain() {
						if was, ok := lists[s.ID]; ok && was != s.ManifestList {
							t.Fatalf("the id %d came back with other files", s.ID)
						}
						lists[s.ID] = s.ManifestList
					}
					due[w.snap.Epoch+grace/2] = loaded
				}
			}
			w.pass(t, grace)
			for _, key := range w.published(t) {
				t.Errorf("%s was left behind", key)
			}
			w.check(t, load(t, nodes[0])) // idle for longer than anything published lives
		})
	}
}

func TestSnapshotsSayWhatHappened(t *testing.T) {
	w := newWorld()
	node := w.node()
	var got []string
	var last loadResult
	for _, step := range []func(){
		func() { w.write() },
		func() { w.write() },
		func() { w.checkpoint(0) },
		func() { w.write(); w.checkpoint(0) },
	} {
		step()
		last = load(t, node)
	}
	for _, s := range last.chain() {
		got = append(got, s.Summary["operation"])
	}
	if want := []string{"append", "append", "replace", "append", "append", "replace", "append"}; !slices.Equal(got, want) {
		t.Errorf("operations are %v, want %v", got, want)
	}
	if w.copied != 3 {
		t.Errorf("%d writes were copied, want each of 3 once", w.copied)
	}
	w.check(t, last)
}

func TestSnapshotsAndTailFilesAreBounded(t *testing.T) {
	w := newWorld()
	node := w.node()
	var last loadResult
	for range maxSnapshots + 5 {
		w.write()
		last = load(t, node)
	}
	chain := last.chain()
	if n := len(chain); n > maxSnapshots || n < maxSnapshots-maxAppendedSnapshots {
		t.Errorf("%d snapshots are listed", n)
	}
	if s := chain[len(chain)-1]; len(w.entries(t, s)) > maxAppendedFiles+4 {
		t.Errorf("the tail is in %s files", s.Summary["total-data-files"])
	}
	w.check(t, last)
}

// Each load finds a checkpoint that has put rows which it has shown into one file with rows that it has not.
func TestABusyTableIsAppendedToWithFewPuts(t *testing.T) {
	const loads = 90
	w := newWorld()
	node := w.node()
	var last loadResult
	for i := range loads {
		w.write()
		w.checkpoint(i)
		w.write()
		if last = load(t, node); *last.Metadata.CurrentSnapshotID != int64(w.snap.Head.Version) {
			t.Fatalf("version %d has the id %d", w.snap.Head.Version, *last.Metadata.CurrentSnapshotID)
		}
	}
	w.check(t, last)
	if puts := float64(w.puts.Load()) / loads; puts > 5.25 {
		t.Errorf("a load costs %.2f PUTs", puts)
	}
}

func TestAnAppendCostsTheSameOnALargeTable(t *testing.T) {
	w := newWorld()
	for i := range 200 {
		w.write()
		w.checkpoint(i)
	}
	load(t, w.node())
	w.puts.Store(0)
	w.write()
	loaded := load(t, w.node())
	manifest := w.fetch(t, strings.Replace(loaded.chain()[2].ManifestList, listSuffix, manifestSuffix, 1))
	if size := len(manifest) + len(w.fetch(t, loaded.Location)); w.puts.Load() != 4 || size > 10<<10 {
		t.Errorf("it cost %d PUTs, with %d bytes of metadata", w.puts.Load(), size)
	}
}

// A stream rests on the newest append, and fails if that is no longer listed at its next load.
func TestAnIdleTableKeepsAStreamsPlace(t *testing.T) {
	w := newWorld()
	node := w.node()
	w.write()
	place := *load(t, node).Metadata.CurrentSnapshotID
	for step := range table.Epoch(40) {
		w.pass(t, 1+step%(grace/4))
		chain := load(t, node).chain()
		if !slices.ContainsFunc(chain, func(s snapshotMetadata) bool { return s.ID == place && s.Summary["operation"] == "append" }) {
			t.Fatalf("in epoch %d, snapshot %d is no longer a listed append", w.snap.Epoch, place)
		}
		place = chain[len(chain)-1].ID
	}
}

func TestAVersionIsAnIDOnlyOnce(t *testing.T) {
	for name, lose := range map[string]func(*world){
		"after a long time": func(w *world) { w.pass(t, grace) },
		"after a restore":   func(w *world) { w.settings[pointerKey(scans)] = []byte(table.NewIcebergKey(scans, 0, 1)) },
	} {
		w := newWorld()
		w.write()
		first := load(t, w.node())
		lose(w)
		again := load(t, w.node())
		if w.check(t, again); *first.Metadata.CurrentSnapshotID != 1 || *again.Metadata.CurrentSnapshotID == 1 {
			t.Errorf("%s: the ids are %d and %d", name, *first.Metadata.CurrentSnapshotID, *again.Metadata.CurrentSnapshotID)
		}
	}
}

// ClickHouse reads nothing outside the location, and no metadata file whose name starts with other than digits.
func TestEverythingLiesInTheTablesLocation(t *testing.T) {
	w := newWorld()
	w.snap.Epoch = 0xabc
	w.write()
	loaded := load(t, w.node())
	for _, key := range w.published(t) {
		if e, _ := table.EpochOf(key); !strings.HasPrefix(bucket+"/"+key, loaded.Metadata.Location+"/") || e != w.snap.Epoch {
			t.Errorf("%s, of epoch %d, is published for %s", key, e, loaded.Metadata.Location)
		}
	}
	if !regexp.MustCompile(`/\d+-[^/]*\.metadata\.json$`).MatchString(loaded.Location) {
		t.Errorf("the metadata is at %s", loaded.Location)
	}
}

func TestALargeTailIsCopiedInRuns(t *testing.T) {
	write := func(version uint64, rows, size int64) table.Record {
		return table.Record{Version: version, Writes: []table.Write{{Rows: rows, File: table.File{Length: size}}}}
	}
	tail := []table.Record{write(1, 1, 9), write(2, 1, 9), write(3, 1, runBytes), write(4, 0, 0), write(5, 1, 9)}
	if got := runs(tail, 1, 1); len(got) != 2 || got[0][0].Version != 2 || len(got[0]) != 2 || len(got[1]) != 2 {
		t.Errorf("runs are %v", got)
	}
	if got := runs(tail[:4], 3, 1); len(got) != 0 {
		t.Errorf("a run without rows: %v", got)
	}
}

func TestANodeThatLosesTheRace(t *testing.T) {
	for name, meanwhile := range map[string]func(*world){
		"to the same version": func(*world) {},
		"to a later version":  func(w *world) { w.write() },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld()
			w.write()
			var winner loadResult
			w.onCompaction = func() {
				meanwhile(w)
				winner = load(t, w.node())
			}
			if loser := load(t, w.node()); loser.Location != winner.Location {
				t.Errorf("the nodes disagree: %s and %s", loser.Location, winner.Location)
			}
		})
	}
}

// Otherwise a tail that takes longer to copy than a client waits would never be published.
func TestALoadThatIsGivenUpStillPublishes(t *testing.T) {
	w := newWorld()
	w.write()
	ctx, giveUp := context.WithCancel(t.Context())
	w.onCompaction = giveUp
	request(ctx, w.node(), http.MethodGet, tablePath)
	if w.check(t, load(t, w.node())); w.copied != 1 {
		t.Errorf("the tail was copied %d times", w.copied)
	}
}

func TestALoadGoesOnWhenACheckpointHasTakenItsPacks(t *testing.T) {
	w := newWorld()
	w.write()
	w.onCompaction, w.copyFailure = func() { w.checkpoint(0) }, store.ErrNotFound
	w.check(t, load(t, w.node()))
}

func TestConcurrentLoadsAreNeverStale(t *testing.T) {
	w := newWorld()
	nodes := []*Server{w.node(), w.node(), w.node()}
	var lists sync.Map // version → manifest list
	var wg sync.WaitGroup
	for i := range 9 {
		wg.Go(func() {
			for range 10 {
				acknowledged := w.write()
				loaded := load(t, nodes[i%len(nodes)])
				if loaded.version() < acknowledged {
					t.Errorf("loaded version %d after %d was acknowledged", loaded.version(), acknowledged)
				}
				for _, s := range loaded.Metadata.Snapshots {
					if other, _ := lists.LoadOrStore(s.ID, s.ManifestList); other != s.ManifestList {
						t.Errorf("snapshot %d is both %s and %s", s.ID, other, s.ManifestList)
					}
				}
			}
		})
	}
	wg.Wait()
	w.check(t, load(t, nodes[0]))
}

func TestAnEmptyTableHasColumnsAndNoSnapshot(t *testing.T) {
	w := newWorld()
	before := load(t, w.node())
	w.addColumn()
	after := load(t, w.node())
	w.check(t, after)
	if m := after.Metadata; m.CurrentSnapshotID != nil || m.Schemas[0].NumFields() != 3 || after.Location == before.Location {
		t.Errorf("after adding a column: %+v", after)
	}
}

func TestStatistics(t *testing.T) {
	w := newWorld()
	w.write()
	w.checkpoint(0)
	w.addColumn()
	f := w.entries(t, load(t, w.node()).chain()[0])[0].DataFile()
	got := fmt.Sprintf("%v %v %s %s", f.ValueCounts(), f.NullValueCounts()[7], f.LowerBoundValues()[2], f.UpperBoundValues()[2])
	if want := "map[2:1 5:1 7:1] 1 a z"; got != want || len(f.LowerBoundValues()) != 2 {
		t.Errorf("statistics are %q, want %q, and no bounds for the added column: %v", got, want, f.LowerBoundValues())
	}
}

// An engine drops a file unread if its statistics rule out a value, and would take the nulls with it.
func TestStatisticsNeverShowThatANullIsUnequal(t *testing.T) {
	w := newWorld()
	f, err := w.node().dataFile(columnsOf(&w.snap.Root), table.DataFile{Object: "f", Rows: 2, Size: 1, Columns: []table.ColumnStats{
		{Field: 2, Nulls: 1, Lower: []byte("a"), Upper: []byte("a")}, {Field: 5, Nulls: 2},
	}}, true)
	if err != nil {
		t.Fatal(err)
	}
	got := fmt.Sprint(f.ValueCounts(), f.NullValueCounts(), f.LowerBoundValues(), f.UpperBoundValues())
	if want := "map[] map[2:1 5:2] map[] map[]"; got != want {
		t.Errorf("statistics are %s, want %s", got, want)
	}
}

func TestWritersNeverGetTheStatisticsOfReaders(t *testing.T) {
	w := newWorld()
	node := w.node()
	w.write()
	w.checkpoint(0)
	w.addColumn()
	for range 2 { // a base, and an append that lists its manifest
		var loaded loadResult
		_ = json.Unmarshal(request(t.Context(), node, http.MethodGet, writersPath).Body.Bytes(), &loaded)
		f := w.entries(t, loaded.chain()[len(loaded.chain())-1])[0].DataFile()
		if got := fmt.Sprint(f.ValueCounts(), f.NullValueCounts()[7]); got != "map[2:1 5:1] 1" {
			t.Errorf("the counts of a file that lacks a column are %s", got)
		}
		w.write()
	}
}

func TestATableThatTakesOverANameListsNoIDThatAnotherMayHaveHad(t *testing.T) {
	w := newWorld()
	node, former := w.node(), map[table.ID]table.Epoch{0: 0, scans: 1}
	node.cfg.Statements.FormerTables = func(context.Context, string) (map[table.ID]table.Epoch, error) { return former, nil }
	if version := w.write(); *load(t, node).Metadata.CurrentSnapshotID != int64(version) {
		t.Error("a table that has only had the name itself has lost its versions as ids")
	}
	former[scans+1] = 1
	for want := 2; want <= 3; want++ { // The new list begins with two writes, and so has an empty append.
		w.write()
		loaded := load(t, node)
		w.check(t, loaded)
		if chain := loaded.chain(); len(chain) != want || slices.ContainsFunc(chain, func(s snapshotMetadata) bool { return s.ID < firstDrawnID }) {
			t.Errorf("the snapshots are %+v", chain)
		}
	}
}

func TestATableWhoseNameMayHaveBeenAnothersDrawsItsIDs(t *testing.T) {
	w := newWorld()
	node, forgotten := w.node(), false
	node.cfg.Statements.FormerTables = func(context.Context, string) (map[table.ID]table.Epoch, error) { return nil, nil } //nolint:nilnil // There are none.
	node.cfg.MayHaveForgotten = func(context.Context, string) (bool, error) { return forgotten, nil }
	w.write()
	load(t, node)
	forgotten = true
	w.write()
	if chain := load(t, node).chain(); len(chain) != 2 || chain[1].ID < firstDrawnID {
		t.Errorf("under the same name the snapshots are %+v", chain)
	}
	w.snap.Root.Generation++ // as by a rename
	w.write()
	if chain := load(t, node).chain(); len(chain) != 2 || min(chain[0].ID, chain[1].ID) < firstDrawnID {
		t.Errorf("after a rename the snapshots are %+v", chain)
	}
}
