package maintain

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

var seeds = flag.Uint64("seeds", 8, "how many seeds TestMaintenanceRaces runs")

// stormyEpochs is long enough for some keys to be forgotten.
const stormyEpochs = table.KeyEpochs + 16

// Two rival maintainers that crash now and then race paused uploaders, writes forwarded long ago,
// and reads that use up their grace period. Nothing in use may ever be missing, every read
// must be right, and once it is calm all garbage must go.
func TestMaintenanceRaces(t *testing.T) {
	total := map[string]int{}
	for seed := range *seeds {
		w := simulate(t, seed, noBug)
		if w.broken != nil {
			t.Fatalf("seed %d: %v", seed, w.broken)
		}
		for what, n := range w.counted {
			total[what] += n
		}
	}
	t.Log(total)
	for _, what := range []string{
		"append", "checkpoint", "superseded", "unknown outcome", "crash", "deleted", "read", "repeat", "forgotten name",
		"refused as too old: append", "refused as too old: checkpoint", "final file", "manifest chunk",
	} {
		if total[what] == 0 {
			t.Errorf("the runs prove too little: none had a case of %q", what)
		}
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	for b, want := range map[bug]string{
		closedEpochsCommit: "lost", onlyManifestEpoch: "lost", tailsUnseen: "lost",
		deleteOnUnknown: "lost", shortGrace: "a read failed", shortPackGrace: "a read failed",
		epochAhead: "lost", neverTrimmed: "still in the catalog", wrongBase: "may be garbage",
	} {
		t.Run(string(b), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(50) {
				if w := simulate(t, seed, b); w.broken != nil && strings.Contains(w.broken.Error(), want) {
					t.Logf("seed %d: %v", seed, w.broken)
					return
				}
			}
			t.Error("no seed caught it")
		})
	}
}

// The compressors are shared by the whole process, and channels that they made inside
// one bubble of virtual time could not be used in the next.
var warmUp = sync.OnceValue(func() error {
	ctx, a := context.Background(), archive.New(&store.Memory{})
	var m archive.Manifest
	snap := table.Snapshot{Tail: []table.Record{{Version: 1}}}
	m.Extend(&snap, 1, nil, archive.NewAddition(snap.Tail))
	_, err := a.Save(ctx, &m, func() string { return "a" })
	if err == nil {
		_, err = a.Compact(ctx, &m, archive.History, 0, 1, false, func() string { return "b" })
	}
	return err
})

func simulate(t *testing.T, seed uint64, b bug) (w *world) {
	if err := warmUp(); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		w = newWorld(seed, b)
		var actors sync.WaitGroup
		ctx, stop := context.WithCancel(t.Context())
		storm, calm := context.WithCancel(ctx)
		start := func(ctx context.Context, name string, count int, act func(*link, context.Context, *rand.Rand)) {
			for i := range count {
				l := &link{world: w, name: fmt.Sprint(name, i)}
				actors.Go(func() {
					for dice := l.dice(""); sleep(ctx, time.Duration(dice.Int64N(int64(epochLength)))); {
						act(l, ctx, dice)
					}
				})
			}
		}
		start(ctx, "keeper", 2, (*link).maintain)
		start(storm, "writer", 3, (*link).write)
		start(storm, "reader", 3, (*link).read)
		start(storm, "holder", 1, (*link).repeat)

		w.advance(stormyEpochs)
		calm()
		w.locked(func() { w.calm = true })
		w.advance(45)
		stop()
		actors.Wait()
		time.Sleep(30 * epochLength) // A shared load outlives its callers, and may still make a second request.
		w.flights.Wait()
		w.checkTidy(t.Context())
	})
	return w
}

func (w *world) advance(epochs int) {
	for broken := false; epochs > 0 && !broken; epochs-- {
		time.Sleep(epochLength)
		w.locked(func() { w.epoch, broken = w.epoch+1, w.broken != nil })
	}
}

// maintain runs one life of a maintainer.
func (l *link) maintain(ctx context.Context, dice *rand.Rand) {
	if l.Epoch() < stormyEpochs {
		var crash context.CancelFunc
		ctx, crash = context.WithTimeout(ctx, time.Duration(dice.Int64N(int64(30*epochLength))))
		defer crash()
		l.locked(func() { l.counted["crash"]++ })
	}
	limits := smallLimits
	if l.bug == shortGrace {
		limits.GraceEpochs = 1
	}
	if l.bug == shortPackGrace {
		limits.PackGraceEpochs = 0
	}
	k := maintainerLink{l}
	m := New(Config{
		Name: fmt.Sprint(l.name, l.seed), Node: k, Catalog: k, Store: k, Archive: archive.New(k), Compactor: k,
		Limits: limits, EpochLength: epochLength, Log: slog.New(slog.DiscardHandler),
	})
	l.locked(func() { l.running[m] = true })
	defer l.locked(func() { delete(l.running, m) })
	m.Run(ctx)
}

// write uploads one pack for several tables, and hands each file in after its own delay, or never.
func (l *link) write(ctx context.Context, dice *rand.Rand) {
	e := l.Epoch()
	key := fmt.Sprint(table.PackPrefixOf(e), dice.Uint64())
	var pack []byte
	writes := map[table.ID]table.Write{}
	for _, tbl := range tableIDs {
		if tbl == cold && dice.IntN(20) > 0 || dice.IntN(3) == 0 {
			continue
		}
		id := dice.Uint64N(1 << 40)
		b, _ := json.Marshal([]row{{ID: id}})
		w := table.Write{Digest: id, Rows: 1, File: table.File{Object: key, Offset: int64(len(pack)), Length: int64(len(b))}}
		if w.Name = (table.Name{Kind: table.ByKey, Key: fmt.Sprint(id)}); id%2 == 0 {
			w.Name = table.Name{Kind: table.ByProducer, Key: l.name, Sequence: id}
		}
		writes[tbl], pack = w, append(pack, b...)
	}
	if l.Put(ctx, key, pack) != nil {
		return
	}
	for _, tbl := range slices.Sorted(maps.Keys(writes)) {
		wait := time.Duration(dice.Int64N(int64(epochLength)) * int64(dice.IntN(10)/7) * 9)
		l.flights.Go(func() {
			if sleep(ctx, wait) {
				if tbl != cold {
					l.notice(tbl, writes[tbl].File.Length)
				}
				_, _ = call(ctx, l, fmt.Sprint("append", tbl), func() (uint64, error) {
					return l.swap(tbl, table.Record{Kind: table.Append, Change: table.Change{Kind: table.Append}, Writes: []table.Write{writes[tbl]}}, e)
				})
			}
		})
	}
}

// read takes a snapshot, and uses each part of it at the last moment of its grace period.
func (l *link) read(ctx context.Context, dice *rand.Rand) {
	var snap table.Snapshot
	l.locked(func() { snap = l.snapshot(tableIDs[dice.IntN(len(tableIDs))]) })
	justBefore := func(grace table.Epoch) bool {
		for l.Epoch() < snap.Epoch+grace-1 {
			if !sleep(ctx, epochLength/8) {
				return false
			}
		}
		return sleep(ctx, epochLength*3/4)
	}
	if !justBefore(smallLimits.PackGraceEpochs) {
		return
	}
	tail, err := readRows(ctx, &l.objects, nil, snap.Tail)
	if err == nil && !justBefore(smallLimits.GraceEpochs) {
		return
	}
	l.locked(func() {
		if err == nil {
			err = l.checkArchive(ctx, snap, tail)
		}
		if l.counted["read"]++; err != nil {
			l.breakf("a read failed %d epochs after it began: %v", l.epoch-snap.Epoch, err)
		}
	})
}

// checkArchive holds a snapshot's rows and history against what was committed. It needs mu held.
func (w *world) checkArchive(ctx context.Context, snap table.Snapshot, tail []row) error {
	a, t := archive.New(&w.objects), w.tables[snap.ID]
	m, err := a.Manifest(ctx, snap.Root)
	if err != nil {
		return err
	}
	rows, err := readRows(ctx, &w.objects, m.Files, nil)
	if err != nil {
		return err
	}
	if !slices.Equal(append(rows, tail...), t.rows[:snap.Head.Rows]) {
		return fmt.Errorf("table %d has the wrong rows at version %d", snap.ID, snap.Head.Version)
	}
	for r, err := range a.History(ctx, snap, 0) {
		if err != nil {
			return err
		}
		if want := t.records[r.Version-1]; r.Change != want.Change || r.Writes[0].Name != want.Writes[0].Name {
			return fmt.Errorf("version %d of table %d has changed", r.Version, snap.ID)
		}
	}
	return nil
}

// repeat asks for every archived name of one table, as a new holder would for a repeat.
func (l *link) repeat(ctx context.Context, dice *rand.Rand) {
	if dice.IntN(8) > 0 {
		return
	}
	l.locked(func() {
		t := l.tables[tableIDs[dice.IntN(len(tableIDs))]]
		names, err := archive.New(&l.objects).Names(ctx, t.root)
		for i := 0; err == nil && i < int(t.root.Through); i++ {
			r, w := t.records[i], t.records[i].Writes[0]
			if r.Kind == table.Checkpoint { // its name may go early
				continue
			}
			var got table.Landing
			got, _, err = names.Lookup(ctx, w.Name)
			switch {
			case err != nil:
			case names.MayHold(w.Name) && got == table.Landing{Version: r.Version, Digest: w.Digest}:
				l.counted["repeat"]++
			case w.Name.Kind.Expires() && l.epoch > r.Epoch+table.KeyEpochs:
				l.counted["forgotten name"]++
			default:
				l.breakf("a repeat of %v, from version %d in epoch %d, would land again", w.Name, r.Version, r.Epoch)
			}
		}
		if err != nil && ctx.Err() == nil {
			l.breakf("lost: %v", err)
		}
	})
}

// checkTidy demands, after a long calm, that maintenance has finished and come to rest.
func (w *world) checkTidy(ctx context.Context) {
	if w.broken != nil {
		return
	}
	for tbl, t := range w.tables {
		snap := w.snapshot(tbl)
		if t.head.Version > t.trimmed+1 {
			w.breakf("versions %d to %d of table %d are still in the catalog", t.trimmed+1, t.head.Version, tbl)
		} else if len(snap.Tail) > 0 && snap.Tail[0].Epoch+10 > w.epoch {
			w.breakf("table %d is idle, and yet it still gets versions", tbl)
		} else if err := w.checkArchive(ctx, snap, nil); err != nil {
			w.breakf("lost: %v", err)
		} else if m, err := w.archive.Manifest(ctx, t.root); err == nil {
			chunked, _ := m.Chunked()
			w.counted["final file"] += smallLimits.finalFiles(m.Files)
			w.counted["manifest chunk"] += chunked
		}
	}
	reachable := w.reachable()
	for o := range w.objects.List(ctx, "", "") {
		if !reachable[o.Key] {
			w.breakf("%s is garbage, and was never deleted", o.Key)
		}
	}
}

// A lost file must neither be compacted away nor stop the other maintenance.
func TestALostFileStopsOnlyItsOwnCompaction(t *testing.T) {
	if err := warmUp(); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(1, noBug)
		w.calm, w.epoch = true, stormyEpochs
		l := &link{world: w, name: "node"}
		ctx, stop := context.WithCancel(t.Context())
		w.flights.Go(func() { l.maintain(ctx, nil) })
		manifest := func() (m *archive.Manifest) {
			w.locked(func() { m, _ = w.archive.Manifest(ctx, w.tables[hot].root) })
			return m
		}
		dice := l.dice("")
		for len(manifest().Files) == 0 {
			l.write(ctx, dice)
		}
		lost := manifest().Files[0]
		if err := w.objects.Put(ctx, lost.Object, []byte("[]")); err != nil {
			t.Fatal(err)
		}
		for end := time.Now().Add(20 * epochLength); time.Now().Before(end); time.Sleep(epochLength / 20) {
			l.write(ctx, dice)
		}
		m := manifest()
		stop()
		w.flights.Wait()
		// A checkpoint takes about seven versions. All but the last few must have been compacted.
		const versionsEach = 7
		history := m.Segments[archive.History]
		final := archive.CountFinal(history)
		uncompacted := len(history)-final > 3 || slices.ContainsFunc(history[:final], func(p archive.Segment) bool { return p.Count <= versionsEach })
		if m.Files[0].Object != lost.Object || m.Through/versionsEach < 15 || uncompacted {
			t.Errorf("through version %d: the first file is %s, and %d of %d segments are final", m.Through, m.Files[0].Object, final, len(history))
		}
	})
}
