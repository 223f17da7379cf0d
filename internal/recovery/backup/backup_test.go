package backup

import (
	"reflect"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const scans table.ID = 7

var (
	id   = table.Column{Name: "id", Type: table.Type{Primitive: table.Long}}
	note = table.Column{Name: "note", Type: table.Type{Primitive: table.String}}
)

// world is one table of six versions, of which the fourth adds a column and the others a row each.
type world struct {
	*roller
	t       *testing.T
	records []table.Record
	objects map[string]int64
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newWorld(t *testing.T) *world {
	s := &store.Memory{}
	w := &world{roller: newRoller(s, 9), t: t, objects: map[string]int64{}}
	var head table.Head
	for v := uint64(1); v <= 6; v++ {
		write := table.Write{Name: table.Name{Kind: table.ByProducer, Key: "depot", Sequence: v}}
		r := table.Record{Kind: table.AddColumn, Ticket: table.Ticket{Counter: v, Incarnation: 1}, Epoch: 1}
		if v == 4 {
			r.Change = table.Change{Kind: table.AddColumn, Column: note}
		} else {
			r.Kind, write.Rows, write.File = table.Append, 1, table.File{Object: w.newKey("pack")(), Length: 1, Checksum: table.Checksum([]byte{1})}
			must(t, s.Put(t.Context(), write.File.Object, []byte{1}))
		}
		r.Writes = []table.Write{write}
		r.Follow(head)
		w.records, head = append(w.records, r), r.Head()
	}
	return w
}

func (w *world) newKey(extension string) func() string {
	return func() string {
		key := table.NewObjectKey(scans, "folder", 1, extension)
		w.objects[key] = 1
		return key
	}
}

// saved returns the table as a backup taken at a version has it.
func (w *world) saved(version int) *table.Snapshot {
	s := &table.Snapshot{ID: scans, Root: table.NewRoot("scans", table.Schema{id}), Tail: w.records[:version]}
	for i := range s.Tail {
		s.Head = s.Tail[i].Head()
		s.Root, _ = s.Root.Apply(s.Tail[i].Change)
	}
	return s
}

// manifest stores one that reaches a version, and returns its data file's key.
func (w *world) manifest(through int) string {
	then := w.saved(through)
	file := table.DataFile{Object: w.newKey("parquet")(), Rows: then.Head.Rows, First: 1, Last: uint64(through)}
	m := &archive.Manifest{}
	m.Extend(then, through, []table.DataFile{file}, archive.NewAddition(then.Tail))
	key, err := w.archive.Save(w.t.Context(), m, func() string { return table.NewObjectKey(scans, "manifests", 1, "manifest") })
	must(w.t, err)
	w.objects[key] = 1
	return file.Object
}

func TestRoll(t *testing.T) {
	type result struct{ through, version, rows, columns int }
	for name, c := range map[string]struct {
		prepare func(*world) *table.Snapshot
		want    result
	}{
		"no manifest":       {func(w *world) *table.Snapshot { return w.saved(6) }, result{0, 6, 5, 2}},
		"no backup":         {func(w *world) *table.Snapshot { w.manifest(3); return nil }, result{3, 4, 3, 1}},
		"an older backup":   {func(w *world) *table.Snapshot { w.manifest(2); w.manifest(5); return w.saved(1) }, result{5, 6, 4, 2}},
		"a newer backup":    {func(w *world) *table.Snapshot { w.manifest(2); return w.saved(6) }, result{2, 7, 5, 2}},
		"one version newer": {func(w *world) *table.Snapshot { w.manifest(5); return w.saved(6) }, result{5, 7, 5, 2}},
		"a backup of an abandoned history": {func(w *world) *table.Snapshot {
			w.records[2].Ticket.Incarnation += incarnationsPerEpoch // The manifest's history went on after a restore.
			w.manifest(3)
			w.records[2].Ticket.Incarnation -= incarnationsPerEpoch
			return w.saved(6)
		}, result{3, 4, 3, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			from := &stock{id: scans, objects: w.objects}
			if saved := c.prepare(w); saved != nil {
				from.saved = append(from.saved, saved)
			}
			s, err := w.roll(t.Context(), from)
			must(t, err)
			w.land(&s.Snapshot)
			if got := (result{int(s.Root.Through), int(s.Head.Version), int(s.Head.Rows), len(s.Root.Schema)}); got != c.want {
				t.Errorf("got %+v, want %+v", got, c.want)
			}
			want := table.NewRoot("scans", table.Schema{id, note}[:c.want.columns])
			want.Manifest, want.Through = s.Root.Manifest, s.Root.Through
			if s.ID != scans || !reflect.DeepEqual(s.Root, want) || s.Head.NextRow != table.RowID(c.want.rows) {
				t.Errorf("table %d has the root %+v and the head %+v", s.ID, s.Root, s.Head)
			}
			// Maintenance takes a tail of one record for the checkpoint itself, and its packs for garbage.
			if last := s.Tail[len(s.Tail)-1]; s.Root.Manifest != "" && last.Change.Manifest != s.Root.Manifest || last.Version != s.Head.Version {
				t.Errorf("the tail ends with %+v", last)
			}
		})
	}
}

func TestRollRefusesAStoreThatIsOlderThanTheBackup(t *testing.T) {
	w := newWorld(t)
	w.manifest(2)
	saved := w.saved(6)
	saved.Root.Manifest, saved.Root.Through, saved.Tail = "lost.manifest", 5, saved.Tail[5:]
	if got, err := w.survey(t.Context(), scans, []*table.Snapshot{saved}, w.objects); err != nil || len(got.Losses) == 0 {
		t.Errorf("it would go on: %v", err)
	}
}

func TestAFileIsReadBackWholeOrRefused(t *testing.T) {
	b := &Backup{Cluster: "c", Time: time.UnixMicro(5), LastTable: 9, Tables: []table.Snapshot{*newWorld(t).saved(6)}, Settings: map[string][]byte{"k": {1}}}
	file := b.Marshal()
	got, err := Parse(file)
	must(t, err)
	if !reflect.DeepEqual(got.Marshal(), file) || got.LastTable != 9 || got.Tables[0].Head != b.Tables[0].Head || len(got.Tables[0].Tail) != 6 {
		t.Errorf("got %+v", got)
	}
	for i := range file {
		file[i] ^= 1
		_, changed := Parse(file)
		file[i] ^= 1
		if _, cut := Parse(file[:i]); changed == nil || cut == nil {
			t.Fatalf("changed at byte %d: %v; cut there: %v", i, changed, cut)
		}
	}
}

// A request for an earlier rule is refused only as long as the count never falls.
func TestRollKeepsTheCountOfRules(t *testing.T) {
	for name, c := range map[string]struct{ inManifest, inBackup uint64 }{"no backup": {2, 0}, "an earlier build's manifest": {0, 2}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			then, m := w.saved(3), &archive.Manifest{}
			then.Root.Rules = c.inManifest
			m.Extend(then, 3, []table.DataFile{{Object: w.newKey("parquet")(), Rows: 3, First: 1, Last: 3}}, archive.NewAddition(then.Tail))
			key, err := w.archive.Save(t.Context(), m, func() string { return table.NewObjectKey(scans, "manifests", 1, "manifest") })
			must(t, err)
			w.objects[key], w.archive = 1, newRoller(w.store, 9).archive // which has to decode it
			from := &stock{id: scans, objects: w.objects}
			if c.inBackup != 0 {
				from.saved = []*table.Snapshot{w.saved(6)}
				from.saved[0].Root.Rules = c.inBackup
			}
			s, err := w.roll(t.Context(), from)
			must(t, err)
			if s.Root.Through != 3 || s.Root.Rules != 2 {
				t.Errorf("the root is %+v", s.Root)
			}
		})
	}
}
