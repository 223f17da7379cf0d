// Package model compares a real cluster with a list of rows, on random tables with odd data.
// It knows only the HTTP API, the turntable command, and what an Iceberg engine may see, so
// it stays valid when the inside changes. README.md says how to run and extend it.
package model

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
	"github.com/turntable-db/turntable/test/model/data"
)

func TestMain(m *testing.M) { cluster.Main(m) }

var (
	firstSeed  = flag.Uint64("seed", 0, "the first seed")
	seedCount  = flag.Uint64("seeds", 32, "how many seeds to run")
	atOnce     = flag.Int("at-once", 16, "how many seeds run at once; they mostly wait for checkpoints")
	large      = flag.Bool("large", false, "make every run one of the few that fill row groups")
	clusterDir = flag.String("cluster", "", "use the running cluster in this directory, and start none")
	exportDir  = flag.String("export", "", "leave each table's model in this directory, for other engines")
)

const (
	// Every node polls all tables, so a cluster is replaced after this many.
	seedsPerCluster = 250
	// The seeds from this one on draw nested columns. Half of the others bring along their twin among these.
	firstNestedSeed = 1_000_000
	// Those from this one on draw keyed tables, and are brought along in the same way.
	firstKeyedSeed = 2_000_000
	// Those from this one on draw sort orders instead. A quarter of the first seeds bring one along.
	firstSortedSeed = 3_000_000
	// A quiet table gets a checkpoint after two or three epochs.
	epochLength = "300ms"
	eraseWithin = "36s" // the least for such epochs
)

// operation is a step that a run may take. It draws from the run's source, and nothing that it
// draws may depend on timing, or a seed would not replay.
type operation struct {
	name   string
	weight int
	do     func(*run)
}

var operations = []operation{
	{"write", 12, (*run).write},
	{"write at once", 2, (*run).writeAtOnce},
	{"write a bad row", 1, (*run).writeBadRow},
	{"produce a Kafka batch", 3, (*run).produce},
	{"load a file", 1, (*run).load},
	{"add a column", 3, (*run).addColumn},
	{"delete", 3, (*run).delete},
	{"retain", 1, (*run).retain},
	{"await a checkpoint", 4, (*run).awaitCheckpoint},
	{"read", 10, (*run).read},
	{"read with the command", 1, (*run).readWithCommand},
	{"follow", 1, (*run).follow},
	{"read the history", 1, (*run).checkHistory},
	{"read through Iceberg", 2, (*run).checkIceberg},
	{"rename a column", 2, (*run).renameColumn},
	{"set the rescue column", 3, (*run).setRescue},
	{"widen a column", 3, (*run).widenColumn},
	{"drop a column", 2, (*run).dropColumn},
	{"rename the table", 1, (*run).renameTable},
	{"drop the table and bring it back", 1, (*run).dropAndUndrop},
}

func TestEveryReadAgreesWithTheModel(t *testing.T) {
	var reached tally
	for first, end := *firstSeed, *firstSeed+*seedCount; first < end; first += seedsPerCluster {
		t.Run(fmt.Sprint("cluster-", first), func(t *testing.T) {
			// On one cluster deleted rows stay in their files, and on the other they are soon erased.
			sites := []*site{newSite(t, false), newSite(t, true)}
			all := withTwins(first, min(end, first+seedsPerCluster))
			if slices.Max(all) >= firstSortedSeed { // These need small files.
				small := fmt.Sprint("TURNTABLE_FILE_BYTES=", sortedFileBytes)
				sites = append(sites, newSite(t, false, small), newSite(t, true, small))
			}
			var seeds errgroup.Group
			seeds.SetLimit(*atOnce)
			for _, seed := range all {
				site := sites[seed%2]
				if seed >= firstSortedSeed {
					site = sites[2+seed%2]
				}
				seeds.Go(func() error {
					t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) { newRun(t, site, seed, &reached).play() })
					return nil
				})
			}
			seeds.Wait()
		})
	}
	t.Log("reached:", reached.counts)
	if *seedCount < 32 || t.Failed() {
		return
	}
	// The test must not go on passing once it no longer gets as far as these.
	for _, event := range []string{"await a checkpoint", "data files", "writes that shared a version", "reads with rows", "Kafka batches", "bounds", "widened columns",
		"deletes with rows", "position deletes", "erasures", "expiries", "deleted rejects", "earlier names", "rescued fields", "rescued fields of dropped columns",
		"reads with nested values", "bounds of fields", "removals of keys", "tombstones", "settled rows", "position deletes in sorted files",
		"confined reads", "refusals of confined readers", "newest rows", "copies that begin late"} {
		if reached.counts[event] == 0 {
			t.Errorf("no seed reached %q", event)
		}
	}
}

func withTwins(first, end uint64) (seeds []uint64) {
	for seed := first; seed < end; seed++ {
		if seeds = append(seeds, seed); seed%8 < 4 && seed < firstNestedSeed && *seedCount > 1 && *exportDir == "" {
			seeds = append(seeds, firstNestedSeed+seed, firstKeyedSeed+seed)
		}
		if sorts := seed%8 == 5 || seed%8 == 6; sorts && seed < firstNestedSeed && *seedCount > 1 && *exportDir == "" {
			seeds = append(seeds, firstSortedSeed+seed)
		}
	}
	return seeds
}

func newSite(t *testing.T, erases bool, env ...string) *site {
	dir := *clusterDir
	if dir == "" {
		dir = t.TempDir()
		env = append(env, "TURNTABLE_EPOCH_LENGTH="+epochLength)
		if erases {
			env = append(env, "TURNTABLE_ERASE_WITHIN="+eraseWithin)
		}
		cluster.Start(t, up.Config{Dir: dir, Env: env})
	}
	s := connect(t, dir)
	s.erases = erases && *clusterDir == ""
	return s
}

// run is one seed's life of one table.
type run struct {
	*testing.T
	*site
	seed    uint64
	random  data.Random
	table   string
	model   model
	reached *tally

	sorted bool
	keyed  bool
	keying *keying // once a keyed table has been made

	hasNamesake       bool // another table has had its name
	producerHasGoneOn bool // a numbered write has landed since it got its name

	firstColumns, lastID int // how many columns it began with, and has ever had
	oldNames             []oldName
	rescue               int // the id of the rescue column, or 0

	spoiler *data.Random // see rejects_test.go
	rejects []reject     // that the table holds

	tokens    int // how many have been made
	writes    int // how many have been named
	valueRoom int // how many more values may be written, which bounds the run's time
	longBytes int // of long values in each write
}

func newRun(t *testing.T, s *site, seed uint64, reached *tally) *run {
	r := &run{T: t, site: s, seed: seed, random: data.NewRandom(seed), table: fmt.Sprint("seed_", seed), reached: reached}
	r.sorted = seed >= firstSortedSeed
	r.keyed = seed >= firstKeyedSeed && !r.sorted
	r.random.Nests = seed >= firstNestedSeed && (seed < firstKeyedSeed || seed%16 >= 8)
	r.valueRoom = data.Pick(r.random, 1000, 1000, 20_000, 20_000, 60_000, 60_000, 150_000, 150_000)
	r.longBytes = data.Pick(r.random, 0, 0, 2000, 100_000)
	if seed%4 >= 2 {
		r.spoiler = new(data.NewRandom(^seed))
	}
	// A few runs fill row groups, which takes some megabytes.
	if r.random.OneIn(40) {
		r.valueRoom = 1_500_000
	} else if r.random.OneIn(40) {
		r.longBytes = 1_500_000
	}
	if *large {
		r.valueRoom, r.longBytes = data.Pick(r.random, 20_000, 1_500_000), 3_000_000
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("to replay: go test ./test/model -v -seed %d -seeds 1 -large=%t", seed, *large)
		}
	})
	return r
}

func (r *run) play() {
	r.create()
	// Leaving some operations out of each run lets the others pile up.
	var choices []operation
	for i, op := range operations {
		if i == 0 || !r.random.OneIn(4) {
			choices = append(choices, slices.Repeat([]operation{op}, op.weight)...)
		}
	}
	if r.keyed {
		choices = append(choices, slices.Repeat([]operation{{name: "remove keys", do: (*run).removeKeys}}, 8)...)
	}
	if r.sorted {
		r.step(operation{name: "sort", do: (*run).sortBy})
		choices = append(choices, slices.Repeat([]operation{{name: "sort", do: (*run).sortBy}}, 3)...)
		choices = append(choices, slices.Repeat([]operation{{name: "delete from sorted files", do: (*run).deleteFromSorted}}, 6)...)
	}
	steps := 8 + r.random.IntN(24)
	compactAt := r.random.IntN(5 * steps) // in one run of five, as it takes many seconds
	for i := range steps {
		if i == compactAt {
			r.step(operation{name: "make files enough to compact", do: (*run).provokeCompaction})
		}
		op := data.Pick(r.random, choices...)
		if r.step(op); op.name == "await a checkpoint" || op.name == "delete" {
			r.lookUpOften(i)
			r.readAsOthers(i)
		}
	}
	r.step(operation{name: "read in every way", do: (*run).readInEveryWay})
	r.step(operation{name: "await a checkpoint", do: (*run).awaitCheckpoint})
	r.step(operation{name: "read in every way", do: (*run).readInEveryWay})
	r.lookUpOften(steps)
	r.lookUpOften(steps + 1)
	r.readAsOthers(steps)
	r.command("verify", r.table)
	if *exportDir != "" {
		r.export()
	}
}

func (r *run) step(op operation) {
	r.note("%s", op.name)
	op.do(r)
	r.tendRejects()
	r.reached.add(op.name, 1)
}

// note keeps the story of a single seed. That of thousands would bury their failures.
func (r *run) note(format string, args ...any) {
	r.Helper()
	if *seedCount == 1 {
		r.Logf(format, args...)
	}
}

func (r *run) must(err error, doing ...any) {
	r.Helper()
	if err != nil {
		r.Fatalf("%.600s: %.2000v", cmp.Or(fmt.Sprint(doing...), r.table), err)
	}
}

// tally counts what the runs have been through.
type tally struct {
	mu     sync.Mutex
	counts map[string]int
}

func (t *tally) add(event string, n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counts == nil {
		t.counts = map[string]int{}
	}
	t.counts[event] += n
}
