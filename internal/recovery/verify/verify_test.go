package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// sample is a table with three archived appends, their checkpoint, and one more append.
type sample struct {
	store.Memory
	snap     table.Snapshot
	manifest archive.Manifest
}

func (s *sample) Read(context.Context, string, uint64) (table.Snapshot, error) { return s.snap, nil }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (s *sample) commit(r table.Record) {
	r.Ticket = table.Ticket{Counter: 5, Incarnation: 1}
	r.Follow(s.snap.Head)
	r.Writes[0].Name = table.Name{Kind: table.ByProducer, Key: "depot", Sequence: r.Version}
	s.snap.Head, s.snap.Tail = r.Head(), append(s.snap.Tail, r)
}

func (s *sample) append(ctx context.Context) {
	f := must(rows.FromNDJSON(s.snap.Root.Schema, []byte(`{"n":1}`+"\n"+`{"n":2}`)))
	key := fmt.Sprint("packs/", s.snap.Head.Version+1)
	must(0, s.Put(ctx, key, f.Bytes))
	file := table.File{Object: key, Length: int64(len(f.Bytes)), Checksum: table.Checksum(f.Bytes)}
	s.commit(table.Record{Kind: table.Append, Writes: []table.Write{{Rows: f.Rows, File: file}}})
}

// newSample lets spoil change the manifest before it is saved.
func newSample(ctx context.Context, spoil func(*archive.Manifest)) *sample {
	s := &sample{snap: table.Snapshot{ID: 7, Root: table.NewRoot("t", table.Schema{{Name: "n", Type: table.Type{Primitive: table.Long}}})}}
	for range 3 {
		s.append(ctx)
	}
	named := func(key string) func() string { return func() string { return key } }
	a := archive.New(s)
	file := must(scan.New(scan.Config{Store: s}).Compact(ctx, s.snap.ID, s.snap.Root, named("merged"), nil, s.snap.Tail))
	s.manifest.Extend(&s.snap, 3, []table.DataFile{file}, archive.NewAddition(s.snap.Tail))
	if spoil != nil {
		spoil(&s.manifest)
	}
	change := table.Change{Kind: table.Checkpoint, Manifest: must(a.Save(ctx, &s.manifest, named("m.manifest"))), Through: 3}
	s.snap.Root, s.snap.Tail = must(s.snap.Root.Apply(change)), nil
	s.commit(table.Record{Kind: table.Checkpoint, Change: change, Writes: make([]table.Write, 1)})
	s.append(ctx)
	return s
}

func TestVerifyNamesWhatIsWrong(t *testing.T) {
	ctx := t.Context()
	flip := func(s *sample, key string, at int64) {
		b := must(s.Get(ctx, key, 0, -1))
		b[at] ^= 1
		must(0, s.Put(ctx, key, b))
	}
	remove := func(key string) func(*sample) {
		return func(s *sample) { must(0, s.Delete(ctx, []string{key})) }
	}
	for name, c := range map[string]struct {
		manifest func(*archive.Manifest)
		after    func(*sample)
		want     string
	}{
		"nothing":                  {after: remove("packs/1")},
		"a missing pack":           {after: remove("packs/5"), want: `version 5, write "depot/5": packs/5`},
		"a damaged pack":           {after: func(s *sample) { flip(s, "packs/5", 9) }, want: "packs/5: wrong checksum"},
		"a missing data file":      {after: remove("merged"), want: "merged: no such object"},
		"a damaged data file":      {after: func(s *sample) { flip(s, "merged", 9) }, want: "merged"},
		"a missing manifest":       {after: func(s *sample) { remove(s.snap.Root.Manifest)(s) }, want: ".manifest: no such object"},
		"damaged history":          {after: func(s *sample) { flip(s, s.snap.Root.Manifest, 0) }, want: ".manifest: damaged"},
		"damaged names":            {after: func(s *sample) { flip(s, s.snap.Root.Manifest, s.manifest.Segments[archive.Producers][0].Offset) }, want: ".manifest: damaged"},
		"a gap":                    {after: func(s *sample) { s.snap.Tail = s.snap.Tail[1:] }, want: "lacks version 4"},
		"a ticket out of order":    {after: func(s *sample) { s.snap.Tail[0].Ticket.Counter = 4 }, want: "version 4: its ticket 4.1"},
		"a wrong head":             {after: func(s *sample) { s.snap.Head.Rows++ }, want: "the history leads to"},
		"row ids that overlap":     {after: func(s *sample) { s.snap.Tail[1].FirstRow-- }, want: "version 5: its first row id is 5, but the next after its parent's is 6"},
		"a wrong count of rows":    {after: func(s *sample) { s.snap.Tail[0].TableRows++ }, want: "version 4: it counts 7 rows"},
		"a file's wrong row id":    {manifest: func(m *archive.Manifest) { m.Files[0].FirstRow = 1 }, want: "merged: is listed as starting at row id 1"},
		"a manifest's wrong head":  {manifest: func(m *archive.Manifest) { m.Head.NextRow++ }, want: ".manifest: has the head"},
		"another table's manifest": {manifest: func(m *archive.Manifest) { m.Table = 8 }, want: "belongs to the table with id 8"},
		"a dropped file":           {manifest: func(m *archive.Manifest) { m.Files = nil }, want: "version 2: no data file"},
		"a doubled file":           {manifest: func(m *archive.Manifest) { m.Files = append(m.Files, m.Files...) }, want: "merged: is listed with 6 rows"},
		"dropped names":            {manifest: func(m *archive.Manifest) { m.Segments[archive.Producers] = nil }, want: `version 2: the name "depot/2" is forgotten`},
	} {
		s := newSample(ctx, c.manifest)
		if c.after != nil {
			c.after(s)
		}
		report := must(Table(ctx, s, s, "t"))
		if got := strings.Join(report.Problems, "\n"); !strings.Contains(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
		if c.want == "" && (report.Writes != 4 || report.Rows != 8 || report.DataFiles != 1 || report.TailFiles != 1) {
			t.Errorf("%s: got %+v", name, report)
		}
	}
}

type downStore struct{ store.Store }

func (downStore) Get(context.Context, string, int64, int64) ([]byte, error) {
	return nil, io.ErrClosedPipe
}

func TestAStoreThatIsDownIsNoDamage(t *testing.T) {
	s := newSample(t.Context(), nil)
	if report, err := Table(t.Context(), s, downStore{s}, "t"); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("got %+v, %v", report, err)
	}
}
