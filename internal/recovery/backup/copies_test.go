package backup

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

// ledger is a site, and the version of each row and reject that it should have.
type ledger struct {
	*site
	random   *rand.Rand
	versions map[table.RowID]uint64
	files    []string // all that were made, in order
}

// ticket puts the last version after those of any restore.
func (l *ledger) ticket() {
	last := &l.snap.Tail[len(l.snap.Tail)-1]
	last.Ticket.Counter = last.Version
	l.snap.Head = last.Head()
}

func (l *ledger) add() {
	before := l.snap.Head
	l.write(1 + l.random.IntN(4))
	l.ticket()
	for _, c := range table.Contents {
		for row := before.Of(c).NextRow; row < l.snap.Head.Of(c).NextRow; row++ {
			l.versions[row] = l.snap.Head.Version
		}
	}
}

func (l *ledger) remove() {
	if rows := slices.Sorted(maps.Keys(l.versions)); len(rows) > 0 {
		row := rows[l.random.IntN(len(rows))]
		delete(l.versions, row)
		kind := []table.Kind{table.Delete, table.Expire}[l.random.IntN(2)]
		removal := &table.Removal{Content: row.Content(), Rows: table.RowRange(row, row+1), Count: 1}
		l.snap.Tail = slices.Clip(l.snap.Tail)
		r := table.Record{Kind: kind, Change: table.Change{Kind: kind, Generation: l.snap.Root.Generation, Removal: removal}, Epoch: 1}
		r.Writes, r.Ticket.Incarnation = []table.Write{{Name: unusedName()}}, max(l.origin, 1)
		r.Follow(l.snap.Head)
		l.snap.Tail = append(l.snap.Tail, r)
		l.ticket()
	}
}

// maintain saves a manifest with the tail, a compaction that erases some rows, and perhaps a live copy. It need not land.
func (l *ledger) maintain() {
	ctx, newFile, newList := l.t.Context(), l.namer(scans, table.DataFolder, "parquet"), l.namer(scans, "removed", "ids")
	whole, err := l.archive.Manifest(ctx, l.snap.Root)
	must(l.t, err)
	whole = whole.Clone()
	whole.Extend(&l.snap, len(l.snap.Tail), nil, archive.NewAddition(l.snap.Tail))
	made := func(f table.DataFile, err error) []table.DataFile {
		if must(l.t, err); f.Object == "" {
			return nil
		}
		l.files = append(l.files, f.Object)
		return []table.DataFile{f}
	}
	for _, content := range table.Contents {
		m, of := whole.Of(content), l.snap.Of(content)
		listed, err := l.archive.RemovedAt(ctx, m, m.Head.Version+1)
		must(l.t, err)
		if slices.ContainsFunc(of.Tail, func(r table.Record) bool { return r.Rows() > 0 }) {
			m.Files = append(m.Files, made(l.scanner.Compact(ctx, scans, of.Root, newFile, nil, of.Tail))...)
		}
		removals, err := l.scanner.Removals(ctx, scans, of.Tail)
		must(l.t, err)
		hidden, err := l.archive.Hidden(ctx, m)
		must(l.t, err)
		was := hidden
		must(l.t, l.archive.AddRemovals(ctx, m, &hidden, removals, archive.Periods{Length: 9}, newList))
		must(l.t, l.archive.SaveHidden(ctx, m, was, hidden, newList))
		if len(m.Files) == 0 {
			continue
		}
		from := l.random.IntN(len(m.Files))
		inputs := m.Files[from : from+1+l.random.IntN(len(m.Files)-from)]
		first, end := inputs[0].FirstRow, inputs[len(inputs)-1].EndRow()
		switch l.random.IntN(5) {
		case 0:
			if deleted, err := l.archive.Deleted(ctx, m); deleted.CountWithin(first, inputs[0].EndRow()) > 0 {
				must(l.t, err)
				for _, f := range made(l.scanner.Rewrite(ctx, scans, of.Root, newFile, inputs[:1], deleted.Within(first, end))) {
					inputs[0].Live = &f
				}
			}
			continue
		case 1:
			listed = append(listed, archive.UnionOf(removals)) // No manifest lists these as removed.
		case 2:
			listed = table.RowSets{was.Expired}
		}
		erased := listed.Within(first, end)
		m.Files = slices.Replace(m.Files, from, from+len(inputs), made(l.scanner.Rewrite(ctx, scans, of.Root, newFile, inputs, erased))...)
		m.Removed.Erased = m.Head.Version
		must(l.t, l.archive.ForgetRemoved(ctx, m, erased, newList))
	}
	key, err := l.archive.Save(ctx, whole, l.namer(scans, "manifests", "manifest"))
	if must(l.t, err); l.random.IntN(4) > 0 {
		l.snap.Tail = nil
		l.land(table.Change{Kind: table.Checkpoint, Base: l.snap.Root.Manifest, Manifest: key, Through: whole.Through, Unerased: whole.Unerased()})
		l.ticket()
	}
}

// restoreAndCompare goes on from the restored table.
func (l *ledger) restoreAndCompare() {
	ctx, b := l.t.Context(), l.backup()
	b.Quiet, b.RestoredIn, b.Position.Epoch = true, restoredIn(l.origin), l.epoch
	l.loseCatalog()
	losses, named := l.restore(b, true).Losses(), 0
	for _, loss := range losses {
		var n int
		_, count, _ := strings.Cut(loss, "and with it ")
		_, _ = fmt.Sscan(count, &n)
		named += n
	}
	l.read()
	got := map[table.RowID]uint64{}
	for _, content := range table.Contents {
		result, err := scan.New(scan.Config{Catalog: l.catalog, Store: l.store, Archive: l.archive}).
			Open(ctx, "scans", scan.Query{Content: content, Limit: -1, WithVersion: true, WithRowID: true})
		must(l.t, err)
		ids, versions := result.Schema.Index(table.RowColumn), result.Schema.Index(table.VersionColumn)
		for b, err := range result.Batches(ctx) {
			must(l.t, err)
			for i := range b.Rows {
				row, version := table.RowID(b.Columns[ids].Int(i)), uint64(b.Columns[versions].Int(i))
				if got[row] != 0 || l.versions[row] != version || content == table.OfRows && b.Columns[0].Int(i) != int64(row) {
					l.t.Errorf("row %d of version %d is deleted, double or changed, after %q", row, version, losses)
				}
				got[row] = version
			}
		}
	}
	if missing := len(l.versions) - len(got); missing > named {
		l.t.Errorf("%d rows are missing after %q", missing, losses)
	}
	restored, err := Take(ctx, l.catalog)
	must(l.t, err)
	l.snap, l.versions, l.epoch = restored.Tables[0], got, restored.Position.Epoch
	l.origin = table.Incarnation(l.epoch)*incarnationsPerEpoch + 1
	m, err := l.archive.Manifest(ctx, l.snap.Root)
	must(l.t, err)
	for _, f := range slices.Concat(m.Files, m.Of(table.OfRejects).Files) {
		l.files = append(l.files, f.Object)
	}
}

func TestWhatStandsInForLostFilesHasNoOtherRows(t *testing.T) {
	c := openCatalog(t)
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			l := &ledger{site: newSite(t, c), random: rand.New(rand.NewPCG(seed, 0)), versions: map[table.RowID]uint64{}}
			l.rejects = seed%2 == 1
			for range 3 {
				for range 1 + l.random.IntN(6) {
					l.add()
					for range l.random.IntN(3) {
						l.remove()
					}
					l.maintain()
				}
				for range 1 + l.random.IntN(3) {
					l.lose(l.files[len(l.files)-1-l.random.IntN(min(len(l.files), 6))])
				}
				l.restoreAndCompare()
			}
		})
	}
}

func TestAnInputMakesUpForItsRowsThoughAnotherWithHolesIsLost(t *testing.T) {
	s := withDeletes(t, 2)
	holed := s.erase(2)
	s.lose(slices.DeleteFunc(s.keys(table.TablesPrefix), func(key string) bool { return key == holed || !strings.HasSuffix(key, ".parquet") })...)
	s.write(3)
	s.delete(11)
	s.checkpoint(0)
	s.lose(holed, s.erase(11))
	s.restore(s.backup(), true)
	if got := s.read(); !slices.Equal(got, []table.RowID{10, 12}) {
		t.Errorf("the table has %v", got)
	}
}

// A node that slept through a restore uploads a compaction without a column, whose drop that restore has undone.
func TestNoFileOfAnAbandonedHistoryStandsInForALostOne(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(3)
	lost := s.checkpoint(0)
	sleeper := *s
	sleeper.holder = maps.Clone(s.holder)
	s.origin = 4*incarnationsPerEpoch + 1
	s.write(1)
	sleeper.revision += 10
	sleeper.land(table.Change{Kind: table.AddColumn, Column: note})
	sleeper.write(1)
	sleeper.land(table.Change{Kind: table.DropColumn, Generation: sleeper.snap.Root.Generation, Alteration: table.Alteration{Was: sleeper.snap.Root.Schema[0]}})
	sleeper.checkpoint(1)
	s.lose(lost)
	b := s.backup()
	b.RestoredIn, b.Position.Epoch = 4, 4
	s.refuses(b, lost)
	s.restore(b, true)
	s.hasAllBut(lost)
}
