package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/quick"

	"github.com/turntable-db/turntable/internal/format/pb/pbtest"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// spy counts reads, and can spoil them.
type spy struct {
	store.Store
	gets, bytes atomic.Int64
	spoil       func([]byte)
}

func (s *spy) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	b, err := s.Store.Get(ctx, key, offset, length)
	s.gets.Add(1)
	s.bytes.Add(int64(len(b)))
	if s.spoil != nil && err == nil {
		s.spoil(b)
	}
	return b, err
}

// fixture builds one table's archive, and keeps what it ought to hold.
type fixture struct {
	testing.TB
	*Archive
	spy     *spy
	m       *Manifest
	format  table.Format
	records []table.Record
	landed  map[table.Name]table.Landing
}

func newFixture(t testing.TB) *fixture {
	s := &spy{Store: &store.Memory{}}
	return &fixture{TB: t, Archive: New(s), spy: s, m: &Manifest{}, format: table.NewestFormat(), landed: map[table.Name]table.Landing{}}
}

func newKey() string { return table.NewObjectKey(1, "index", 1, "index") }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// add archives one version for each group of names.
func (f *fixture) add(versions ...[]table.Name) {
	start := len(f.records)
	for _, names := range versions {
		v := uint64(len(f.records) + 1)
		r := table.Record{
			Version: v, Kind: table.Append, Time: int64(v) * 3331, Node: "node-7", Epoch: table.Epoch(v / 100),
			Ticket: table.Ticket{Counter: v / 50, Incarnation: 7}, FirstRow: table.RowID(v * 5), TableRows: int64(v * 6),
			Change: table.Change{Kind: table.Append},
		}
		for i, name := range names {
			w := table.Write{Name: name, Rows: int64(i), Digest: v<<20 + uint64(i), Attempt: table.Attempt{Origin: 3, Serial: v + uint64(i)}}
			r.Writes = append(r.Writes, w)
			f.landed[name] = table.Landing{Version: v, Digest: w.Digest, Attempt: w.Attempt}
		}
		f.records = append(f.records, r)
	}
	f.m.Extend(&table.Snapshot{ID: 1, Tail: f.records[start:]}, len(versions), nil, NewAdditionAt(f.format, f.records[start:]))
	must(f.Save(f.Context(), f.m, newKey))
	f.m = f.m.Clone()
}

func (f *fixture) compact(s Series, from, to int, final bool) {
	f.m.Segments[s] = slices.Replace(f.m.Segments[s], from, to, must(f.Compact(f.Context(), f.m, s, from, to, final, newKey)))
}

func (f *fixture) save() table.Snapshot {
	root := table.Root{Manifest: must(f.Save(f.Context(), f.m.Clone(), newKey)), Through: f.m.Through}
	return table.Snapshot{ID: 1, Root: root, Head: table.Head{Version: root.Through}}
}

// restart forgets all that is cached.
func (f *fixture) restart() {
	f.Archive = New(f.spy)
	f.spy.gets.Store(0)
	f.spy.bytes.Store(0)
}

func key(i int) table.Name { return table.Name{Kind: table.ByKey, Key: fmt.Sprint("key-", i)} }

// addKeys archives the keys from … to-1, ten to a version.
func (f *fixture) addKeys(from, to int) {
	var names []table.Name
	for i := from; i < to; i++ {
		names = append(names, key(i))
	}
	f.add(slices.Collect(slices.Chunk(names, 10))...)
}

// randomName picks from few enough names that neighbours and look-alikes are common.
func randomName(rng *rand.Rand) table.Name {
	switch rng.IntN(4) {
	case 0:
		return table.Name{Kind: table.ByKey, Key: fmt.Sprintf("p%d/%d", rng.IntN(5), rng.IntN(200))}
	case 1:
		return table.Name{Kind: table.ByNode, Key: fmt.Sprintf("p%d/%d", rng.IntN(5), rng.IntN(200))}
	}
	n := table.Name{Kind: table.ByProducer, Key: fmt.Sprint("p", rng.IntN(5)), Sequence: 1 + rng.Uint64N(200)}
	if rng.IntN(20) == 0 {
		n.Sequence = math.MaxUint64 - rng.Uint64N(3)
	}
	return n
}

// grow adds and compacts at random, with sequence numbers arriving in any order.
func (f *fixture) grow(rng *rand.Rand, steps int) {
	for range steps {
		f.format = FormatThirdLine - table.Format(len(f.records)%2) // so that both kinds of filter meet
		versions, seen := make([][]table.Name, 1+rng.IntN(6)), map[table.Name]bool{}
		for i := range versions {
			for range 1 + rng.IntN(8) {
				if name := randomName(rng); f.landed[name].Version == 0 && !seen[name] {
					versions[i], seen[name] = append(versions[i], name), true
				}
			}
		}
		f.add(versions...)
		s := AllSeries[rng.IntN(len(AllSeries))]
		if finals, n := CountFinal(f.m.Segments[s]), len(f.m.Segments[s]); finals < n {
			from := finals + rng.IntN(2)*rng.IntN(n-finals)
			f.compact(s, from, from+1+rng.IntN(n-from), from == finals && rng.IntN(2) == 0)
		}
		if rng.IntN(20) == 0 {
			if err := f.SaveChunk(f.Context(), f.m, 0, newKey); err != nil {
				f.Fatal(err)
			}
		}
	}
}

func (f *fixture) history(snap table.Snapshot, after uint64) (all []table.Record, err error) {
	for r, err := range f.History(f.Context(), snap, after) {
		if err != nil {
			return nil, err
		}
		all = append(all, r)
	}
	return all, nil
}

func (f *fixture) wantHistory(after uint64) (want []table.Record) {
	for _, r := range f.records[after:] {
		r.Writes = append([]table.Write{}, r.Writes...)
		for i, w := range r.Writes {
			r.Writes[i] = table.Write{Name: w.Name, Rows: w.Rows, Digest: w.Digest, Attempt: w.Attempt}
		}
		want = append(want, r)
	}
	return want
}

func TestNamesAndHistorySurviveAnyCompactions(t *testing.T) {
	for seed := range uint64(12) {
		f, rng := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		for round := range 4 {
			f.grow(rng, 25)
			snap := f.save()
			if round%2 == 0 {
				f.restart()
			}
			names := must(f.Names(t.Context(), snap.Root))
			probes := []table.Name{}
			for name := range f.landed {
				probes = append(probes, name, randomName(rng))
			}
			for _, name := range probes {
				want, landed := f.landed[name]
				got, found, err := names.Lookup(t.Context(), name)
				if may := names.MayHold(name); err != nil || found != landed || got != want || landed && !may {
					t.Fatalf("seed %d: %+v: got %v, %v, %v and MayHold %v; want %v, %v", seed, name, got, found, err, may, want, landed)
				}
			}
			for _, after := range []uint64{0, rng.Uint64N(f.m.Through), f.m.Through - 1, f.m.Through} {
				if got := must(f.history(snap, after)); !reflect.DeepEqual(got, f.wantHistory(after)) {
					t.Fatalf("seed %d: the history after %d differs", seed, after)
				}
			}
			for _, s := range []Series{Keys, Producers} {
				for _, p := range f.m.Segments[s] {
					if err := f.CheckRun(t.Context(), snap, s, &p); err != nil {
						t.Fatalf("seed %d: %v", seed, err)
					}
				}
			}
		}
	}
}

func TestLargeRunsAndSegments(t *testing.T) {
	const runs, size = 12, 8000
	f := newFixture(t)
	for i := range runs {
		f.addKeys(i*size, (i+1)*size)
	}
	f.compact(History, 0, runs, true)
	f.compact(Keys, 0, 4, true)
	snap := f.save()
	expectGets := func(what string, want int) {
		t.Helper()
		if got := f.spy.gets.Swap(0); got != int64(want) {
			t.Errorf("%s took %d requests, want %d", what, got, want)
		}
	}

	f.restart()
	names := must(f.Names(t.Context(), snap.Root))
	expectGets("the first load", 1)
	names.Prefetch(t.Context())
	expectGets("the prefetch", 1+len(f.m.Segments[Keys])) // one for each filter, and the large run's index
	if got, _, err := names.Lookup(t.Context(), key(5)); err != nil || got != f.landed[key(5)] {
		t.Errorf("lookup: %v, %v", got, err)
	}
	expectGets("a run's first lookup", 1)
	if got, _, err := names.Lookup(t.Context(), key(6)); err != nil || got != f.landed[key(6)] {
		t.Errorf("lookup: %v, %v", got, err)
	}
	expectGets("a lookup", 1)

	maybes := 0
	for i := range runs * size {
		if !names.MayHold(key(i)) {
			t.Fatalf("%v is denied", key(i))
		}
		if names.MayHold(key(-1 - i)) {
			maybes++
		}
	}
	// 20 in a million for each of nine runs makes 17.
	if maybes > 30 {
		t.Errorf("%d wrong maybes in %d", maybes, runs*size)
	}

	f.spy.bytes.Store(0)
	after := f.m.Through / 2
	for r, err := range f.History(t.Context(), snap, after) {
		if err != nil || r.Version != after+1 {
			t.Errorf("got version %d, %v", r.Version, err)
		}
		break
	}
	if got, whole := f.spy.bytes.Load(), f.m.Segments[History][0].Size; got > whole/10 {
		t.Errorf("one record cost %d of the segment's %d bytes", got, whole)
	}
	if got := must(f.history(snap, after)); !reflect.DeepEqual(got, f.wantHistory(after)) {
		t.Error("the history differs")
	}

	f.addKeys(-size, 0)
	snap = f.save()
	f.spy.gets.Store(0)
	must(f.Names(t.Context(), snap.Root)).Prefetch(t.Context())
	expectGets("the load after one more checkpoint", 1)
	runtime.KeepAlive(names)
}

func TestAgeCostsNeitherMemoryNorManifestBytes(t *testing.T) {
	f := newFixture(t)
	var memory, manifest []int
	for sequence := range uint64(200) {
		var names []table.Name
		for p := range 50 {
			names = append(names, table.Name{Kind: table.ByProducer, Key: fmt.Sprint(p), Sequence: sequence + 1})
		}
		f.add(names)
		f.compact(Producers, int(sequence), int(sequence)+1, true)
		f.compact(History, int(sequence), int(sequence)+1, true)
		if sequence%100 == 99 {
			if err := f.SaveChunk(t.Context(), f.m, 0, newKey); err != nil {
				t.Fatal(err)
			}
			spans := 0
			for _, r := range must(f.Names(t.Context(), f.save().Root)).parts[Producers] {
				spans += int(r.Spans)
			}
			memory, manifest = append(memory, spans), append(manifest, len(table.Marshal(f.m.proto())))
		}
	}
	if !slices.Equal(memory, []int{50, 50}) || manifest[1] > 100 {
		t.Errorf("spans in memory: %v; manifest bytes: %v", memory, manifest)
	}
}

func TestDamageIsAnErrorAndNeverANo(t *testing.T) {
	f, rng := newFixture(t), rand.New(rand.NewPCG(1, 0))
	f.grow(rng, 30)
	snap := f.save()
	names := must(f.Names(t.Context(), snap.Root))
	f.spy.spoil = func(b []byte) { b[rng.IntN(len(b))] ^= 1 << rng.IntN(8) }
	for name := range f.landed {
		if _, _, err := names.Lookup(t.Context(), name); !errors.Is(err, ErrDamaged) {
			t.Fatalf("lookup of %v: %v", name, err)
		}
	}
	if _, err := f.history(snap, 0); !errors.Is(err, ErrDamaged) {
		t.Errorf("history: %v", err)
	}
	f.restart()
	if _, err := f.Names(t.Context(), snap.Root); !errors.Is(err, ErrDamaged) {
		t.Errorf("names: %v", err)
	}

	// Damage on the way, not in the store, costs only a second request.
	f.spy.spoil = func(b []byte) { b[0] ^= byte(f.spy.gets.Load() % 2) }
	if got := must(f.history(snap, 0)); !reflect.DeepEqual(got, f.wantHistory(0)) {
		t.Error("the history differs")
	}
}

func TestHistoryJoinsTheTailAndRefusesAGap(t *testing.T) {
	f := newFixture(t)
	f.addKeys(0, 30)
	snap := f.save()
	snap.Head.Version, snap.Tail = 5, []table.Record{{Version: 4}, {Version: 5}}
	if got := must(f.history(snap, 2)); len(got) != 3 || got[0].Version != 3 || got[2].Version != 5 {
		t.Errorf("got %+v", got)
	}
	snap.Tail = snap.Tail[1:]
	if _, err := f.history(snap, 2); !errors.Is(err, ErrDamaged) {
		t.Errorf("with version 4 missing: %v", err)
	}
}

// withCopies prints all of f but its Filter. Pointers would print as their addresses.
func withCopies(f *table.DataFile) string {
	if f == nil {
		return "none"
	}
	flat := *f
	flat.Filter, flat.Live, flat.Sorted = table.FilterPlace{}, nil, nil
	return fmt.Sprintf("%v (%s) (%s)", flat, withCopies(f.Live), withCopies(f.Sorted))
}

// A field added to DataFile but not to its encoding would be lost without a sound.
func TestEveryFieldOfAFileIsStored(t *testing.T) {
	roundTrip := func(f table.DataFile) bool {
		positive(reflect.ValueOf(&f).Elem())
		if index := f.Filter.Index; index == nil {
			f.Filter.Offset = 0
		} else {
			index.Object, index.Files = index.Object+"x", 1+int(uint16(index.Files))
			index.Stripes, index.StripeSize = 1<<(uint(index.Stripes)%20), 1+int64(uint16(index.StripeSize))
		}
		if f.Live != nil {
			positive(reflect.ValueOf(f.Live).Elem())
			f.Live.Filter, f.Live.Live = table.FilterPlace{}, nil // a copy has neither
		}
		for _, of := range []*table.DataFile{&f, f.LiveOrSelf()} {
			if c := of.Sorted; c != nil {
				positive(reflect.ValueOf(c).Elem())
				c.Filter, c.Live, c.Sorted = table.FilterPlace{}, nil, nil
			}
		}
		got, err := reencode(&Manifest{Files: []table.DataFile{f}})
		return err == nil && reflect.DeepEqual(got.Files[0].Filter, f.Filter) && withCopies(&got.Files[0]) == withCopies(&f)
	}
	if err := quick.Check(roundTrip, nil); err != nil {
		t.Error(err)
	}
}

func reencode(m *Manifest) (*Manifest, error) {
	return table.Unmarshal(table.Marshal(m.proto()), manifestFromProto)
}

func TestAnEmptyBoundIsNotAnUnknownOne(t *testing.T) {
	got := must(reencode(&Manifest{Files: []table.DataFile{{Columns: []table.ColumnStats{{Lower: []byte{}}}}}})).Files[0].Columns[0]
	if got.Lower == nil || got.Upper != nil {
		t.Errorf("got %#v", got)
	}
}

func TestAManifestSharesAnObjectWithItsSegmentsButIsReadAlone(t *testing.T) {
	f := newFixture(t)
	f.addKeys(0, 5000)
	var objects []store.Object
	for o := range f.spy.List(t.Context(), "", "") {
		objects = append(objects, o)
	}
	f.restart()
	m := must(f.Manifest(t.Context(), table.Root{Manifest: objects[0].Key}))
	if len(objects) != 1 || m.Segments[Keys][0].Object != objects[0].Key || f.spy.bytes.Load() > objects[0].Size/100 {
		t.Errorf("the store has %v, and reading the manifest took %d bytes", objects, f.spy.bytes.Load())
	}
}

func positive(v reflect.Value) {
	switch {
	case v.CanInt():
		v.SetInt(v.Int() & math.MaxInt32)
	case v.Kind() == reflect.Struct:
		for _, field := range v.Fields() {
			positive(field)
		}
	case v.Kind() == reflect.Slice:
		for i := range v.Len() {
			positive(v.Index(i))
		}
	}
}

func TestTheSchemaIsThatOfThrough(t *testing.T) {
	long := table.Type{Primitive: table.Long}
	snap := table.Snapshot{
		ID: 9, Root: table.NewRoot("scans", table.Schema{{Name: "a", Type: long}, {Name: "b", Type: long}, {Name: "c", Type: long}}),
		Tail: []table.Record{
			{Version: 1, Kind: table.AddColumn, Change: table.Change{Kind: table.AddColumn}},
			{Version: 2, Kind: table.Append, Time: 5, Ticket: table.Ticket{Counter: 3, Incarnation: 4}, FirstRow: 8, TableRows: 7},
			{Version: 3, Kind: table.AddColumn, Change: table.Change{Kind: table.AddColumn}},
		},
	}
	var m Manifest
	m.Extend(&snap, 2, nil, Addition{})
	got, want := must(reencode(&m)), table.Root{Name: "scans", Schema: snap.Root.Schema[:2], LastField: 2, Manifest: "m", Through: 2}
	if got.Table != 9 || got.Head != snap.Tail[1].Head() || !reflect.DeepEqual(got.Root("m"), want) || !slices.Equal(got.Added, []uint64{1}) {
		t.Errorf("got %+v", got)
	}
}

func TestAnUnknownFormatIsRefusedByName(t *testing.T) {
	p := new(Manifest).proto()
	p.Format++
	if _, err := manifestFromProto(p); err == nil || !bytes.Contains([]byte(err.Error()), []byte("format 4")) {
		t.Errorf("got %v", err)
	}
}

func TestFieldsOfANewerReleaseAreNotDropped(t *testing.T) {
	f := newFixture(t)
	f.grow(rand.New(rand.NewPCG(1, 0)), 3)
	p := f.m.proto()
	p.Files = append(p.Files, fileProto(&table.DataFile{Columns: []table.ColumnStats{{}}}))
	pbtest.RefusesUnknownFields(t, manifestFromProto, p)
}

// FuzzArchive reads through a hostile manifest, index or block whose checksum is right.
func FuzzArchive(fuzz *testing.F) {
	seed := newFixture(fuzz)
	seed.grow(rand.New(rand.NewPCG(1, 0)), 3)
	fuzz.Add(table.Marshal(seed.m.proto()))
	for _, segments := range seed.m.Segments {
		p := segments[0]
		fuzz.Add(p.Index)
		fuzz.Add(must(seed.spy.Get(fuzz.Context(), p.Object, p.Offset, p.Size-p.IndexSize-checksumSize)))
	}
	var record []byte
	encodeRecord(&record, &seed.records[0])
	fuzz.Add(record)

	fuzz.Fuzz(func(t *testing.T, b []byte) {
		_, _ = decodeBucket(nil, b)
		_, _ = decodeBlock(b, 1, 1)
		_, _ = decodeBlock(compressor().EncodeAll(b, nil), 1, 1)
		m, err := table.Unmarshal(b, manifestFromProto)
		if err != nil {
			m = seed.m.Clone()
			for s := range m.Segments {
				m.Segments[s][0].Index = b
			}
		}
		f := &fixture{TB: t, Archive: New(seed.spy)}
		f.manifests.put("m", m)
		snap := table.Snapshot{Root: table.Root{Manifest: "m", Through: m.Through}}
		_, _ = f.history(snap, 0)
		if names, err := f.Names(t.Context(), snap.Root); err == nil {
			for name := range seed.landed {
				_, _, _ = names.Lookup(t.Context(), name)
			}
		}
	})
}

// BenchmarkAdd archives the history and names of one hot table's checkpoint.
func BenchmarkAdd(b *testing.B) {
	f := newFixture(b)
	f.addKeys(0, 400)
	for b.Loop() {
		NewAddition(f.records)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(400*b.N), "ns/write")
}
