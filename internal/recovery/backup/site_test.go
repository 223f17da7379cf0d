package backup

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/recovery/settingslog"
	"github.com/turntable-db/turntable/internal/recovery/verify"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

func init() { markersQuietFor = 0 } // The markers of these tests are always new.

// site is a table with real rows in a store, and a catalog to restore it into. Each row's value is its id.
type site struct {
	*roller
	t        *testing.T
	catalog  *catalog.Client
	snap     table.Snapshot
	revision int64
	origin   table.Incarnation // of its versions, if not the first
	rejects  bool              // each write has one
	// holder says which object has the only listed copy of each row that has not been deleted.
	holder map[table.RowID]string
}

func newSite(t *testing.T, c *catalog.Client) *site {
	s := &site{roller: newRoller(&store.Memory{}, 1), t: t, catalog: c, holder: map[table.RowID]string{}}
	s.snap = table.Snapshot{ID: scans, Root: table.NewRoot("scans", table.Schema{id}), Epoch: 1}
	must(t, rollback.LeaveFormat(t.Context(), s.store, table.NewestFormat()))
	must(t, rollback.Leave(t.Context(), s.store, rollback.Marker{Cluster: "c"}))
	s.loseCatalog()
	return s
}

func (s *site) loseCatalog() { must(s.t, s.catalog.Overwrite(s.t.Context(), catalog.Contents{})) }

func (s *site) land(change table.Change, writes ...table.Write) {
	if writes == nil {
		writes = []table.Write{{Name: unusedName()}}
	}
	r := table.Record{Kind: change.Kind, Change: change, Writes: writes, Epoch: 1, Ticket: table.Ticket{Counter: 1, Incarnation: max(s.origin, 1)}}
	if r.Kind == table.Append {
		r.Change = table.Change{}
	}
	r.Follow(s.snap.Head)
	root, err := s.snap.Root.Apply(change)
	must(s.t, err)
	s.snap.Root, s.snap.Head, s.snap.Tail, s.revision = root, r.Head(), append(slices.Clip(s.snap.Tail), r), s.revision+1
}

// write lands one version, with a write of so many rows in a pack of its own for each count. It returns the packs.
func (s *site) write(counts ...int) (packs []string) {
	var writes []table.Write
	next := s.snap.Head.NextRow
	for _, count := range counts {
		var body []byte
		key := fmt.Sprint(table.PackPrefix, table.Position{Epoch: 1, Revision: s.revision + 1}, "-", next)
		for range count {
			body, s.holder[next] = fmt.Appendf(body, "{\"id\":%d}\n", next), key
			next++
		}
		if s.rejects {
			body = append(body, "{\"id\":\"no number\"}\n"...)
		}
		f, err := rows.FromNDJSON(s.snap.Root.Schema, body, rows.Divert("depot", time.Now()))
		must(s.t, err)
		must(s.t, s.store.Put(s.t.Context(), key, f.Bytes))
		file := table.File{Object: key, Length: int64(len(f.Bytes)), Checksum: table.Checksum(f.Bytes)}
		writes, packs = append(writes, table.Write{Name: table.Name{Kind: table.ByProducer, Key: "depot", Sequence: uint64(next)}, Rows: f.Rows, Rejects: f.Rejects, File: file}), append(packs, key)
	}
	s.land(table.Change{Kind: table.Append}, writes...)
	return packs
}

func (s *site) delete(row table.RowID) {
	marker := table.NewMarkerKey(scans, 1, s.snap.Head.Version)
	must(s.t, s.store.Put(s.t.Context(), marker, nil))
	delete(s.holder, row)
	s.land(table.Change{Kind: table.Delete, Generation: s.snap.Root.Generation, Removal: &table.Removal{Rows: table.RowRange(row, row+1), Count: 1, Marker: marker}})
}

// checkpoint archives the tail into one file, together with the newest files, and returns that file.
func (s *site) checkpoint(files int) string {
	ctx := s.t.Context()
	m, err := s.archive.Manifest(ctx, s.snap.Root)
	must(s.t, err)
	m = m.Clone()
	kept := max(len(m.Files)-files, 0)
	f, err := s.scanner.Compact(ctx, scans, s.snap.Root, s.namer(scans, table.DataFolder, "parquet"), m.Files[kept:], s.snap.Tail)
	must(s.t, err)
	m.Files = m.Files[:kept]
	m.Extend(&s.snap, len(s.snap.Tail), []table.DataFile{f}, archive.NewAddition(s.snap.Tail))
	if of := s.snap.Of(table.OfRejects); s.rejects {
		f, err := s.scanner.Compact(ctx, scans, of.Root, s.namer(scans, table.DataFolder, "parquet"), nil, of.Tail)
		must(s.t, err)
		m.Of(table.OfRejects).Files = append(m.Of(table.OfRejects).Files, f)
	}
	removals, err := s.scanner.Removals(ctx, scans, s.snap.Tail)
	must(s.t, err)
	must(s.t, s.archive.AddRemovals(ctx, m, &archive.Hidden{}, removals, archive.Periods{Length: 9}, s.namer(scans, "removed", "ids")))
	key, err := s.archive.Save(ctx, m, s.namer(scans, "manifests", "manifest"))
	must(s.t, err)
	s.snap.Tail = nil
	s.land(table.Change{Kind: table.Checkpoint, Base: s.snap.Root.Manifest, Manifest: key, Through: m.Through, Unerased: m.Unerased()})
	for row := range s.holder {
		if row >= f.FirstRow {
			s.holder[row] = f.Object
		}
	}
	return f.Object
}

// backup returns one that was taken while nodes ran.
func (s *site) backup() *Backup {
	return &Backup{Cluster: "c", Tables: []table.Snapshot{s.snap}, LastTable: scans, Position: table.Position{Epoch: 1, Revision: s.revision}}
}

func (s *site) lose(keys ...string) { must(s.t, s.store.Delete(s.t.Context(), keys)) }

func (s *site) keys(prefix string) (keys []string) {
	for o, err := range s.store.List(s.t.Context(), prefix, "") {
		must(s.t, err)
		keys = append(keys, o.Key)
	}
	return keys
}

// refuses demands that a restore names something and the flag, and changes nothing.
func (s *site) refuses(b *Backup, naming string) {
	s.t.Helper()
	stored := s.keys("")
	before, err := s.catalog.State(s.t.Context())
	must(s.t, err)
	_, err = Restore(s.t.Context(), s.catalog, s.store, b, Options{Overwrite: true, SettingsKeys: []settingslog.Key{settingsKey}})
	if !errors.As(err, new(*LossError)) || !strings.Contains(err.Error(), naming) || !strings.Contains(err.Error(), "--accept-loss") {
		s.t.Fatalf("want a refusal that names %q, got %v", naming, err)
	}
	if after, err := s.catalog.State(s.t.Context()); err != nil || after != before || !slices.Equal(s.keys(""), stored) {
		s.t.Errorf("a refused restore has changed something: %v", err)
	}
}

func (s *site) restore(b *Backup, acceptLoss bool) *Report {
	s.t.Helper()
	report, err := Restore(s.t.Context(), s.catalog, s.store, b, Options{Overwrite: true, AcceptLoss: acceptLoss, SettingsKeys: []settingslog.Key{settingsKey}})
	must(s.t, err)
	return report
}

// read returns the rows of the restored table, which must be sound.
func (s *site) read() (ids []table.RowID) {
	s.t.Helper()
	ctx := s.t.Context()
	report, err := verify.Table(ctx, s.catalog, s.store, "scans")
	if err != nil || len(report.Problems) > 0 {
		s.t.Errorf("verify: %v, %v", report.Problems, err)
	}
	result, err := scan.New(scan.Config{Catalog: s.catalog, Store: s.store, Archive: archive.New(s.store)}).Open(ctx, "scans", scan.Query{Limit: -1})
	must(s.t, err)
	for b, err := range result.Batches(ctx) {
		must(s.t, err)
		for i := range b.Rows {
			ids = append(ids, table.RowID(b.Columns[0].Int(i)))
		}
	}
	return ids
}

// hasAllBut demands every row that is not in one of some objects.
func (s *site) hasAllBut(lost ...string) {
	s.t.Helper()
	want := slices.DeleteFunc(slices.Sorted(maps.Keys(s.holder)), func(row table.RowID) bool { return slices.Contains(lost, s.holder[row]) })
	if got := s.read(); !slices.Equal(got, want) {
		s.t.Errorf("the table has %v, want %v", got, want)
	}
}
