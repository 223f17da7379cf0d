package backup

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/recovery/settingslog"
	"github.com/turntable-db/turntable/internal/table"
)

// named is a write of two rows.
type named struct {
	table.Write
	first table.RowID
}

// writeNamed lands a write by key, by sequence or by one of two streams. places has the streams' ends.
func (s *site) writeNamed(kind int, places *[2]table.Place) named {
	first := s.snap.Head.NextRow
	s.write(2)
	w := &s.snap.Tail[len(s.snap.Tail)-1].Writes[0]
	w.Attempt, w.Digest = table.Attempt{Origin: 1, Serial: uint64(first) + 1}, uint64(first)
	switch kind {
	case 0:
		w.Name = table.Name{Kind: table.ByKey, Key: fmt.Sprint("key-", first)}
	case 1:
		w.Name.Sequence /= 2 // so that the numbers of neighbours join into spans
	default:
		w.Name = table.StreamName(fmt.Sprint("stream-", kind), places[kind-2])
		places[kind-2] = w.End()
	}
	return named{*w, first}
}

// compactSegments makes one final segment of all the others in each series. Those of the dedup index form chains.
func (s *site) compactSegments() {
	ctx := s.t.Context()
	m, err := s.archive.Manifest(ctx, s.snap.Root)
	must(s.t, err)
	m = m.Clone()
	for _, series := range archive.AllSeries {
		if all, from := m.Segments[series], archive.CountFinal(m.Segments[series]); from < len(all) {
			p, err := s.archive.Compact(ctx, m, series, from, len(all), true, func() string { return s.segmentNamer(scans)(series) })
			must(s.t, err)
			m.Segments[series] = append(all[:from], p)
		}
	}
	key, err := s.archive.Save(ctx, m, s.namer(scans, "manifests", "manifest"))
	must(s.t, err)
	s.land(table.Change{Kind: table.Checkpoint, Base: s.snap.Root.Manifest, Manifest: key, Through: m.Through, Unerased: m.Unerased()})
}

func (s *site) restoredNames() *archive.Names {
	snap, err := s.catalog.Read(s.t.Context(), "scans", 0)
	must(s.t, err)
	names, err := archive.New(s.store).Names(s.t.Context(), snap.Root)
	must(s.t, err)
	return names
}

// Each seed loses some data files and packs. A name must then be remembered just if its rows are there, or were deleted.
func TestARestoreRemembersJustTheWritesThatItKeeps(t *testing.T) {
	c := openCatalog(t)
	for seed := range uint64(25) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, random := newSite(t, c), rand.New(rand.NewPCG(seed, 2))
			var writes []named
			var places [2]table.Place
			var lost []string
			deleted, logged := map[table.RowID]bool{}, table.Log{}
			for round := range 6 {
				for range 1 + random.IntN(12) {
					w := s.writeNamed(min(random.IntN(6), 1)+random.IntN(2)*random.IntN(3), &places)
					if writes = append(writes, w); random.IntN(2) == 0 {
						lost = append(lost, w.File.Object)
					}
				}
				if w := writes[random.IntN(len(writes))]; !deleted[w.first] && round < 5 && random.IntN(2) == 0 {
					s.delete(w.first)
					s.delete(w.first + 1)
					deleted[w.first] = true
				}
				for _, r := range s.snap.Tail[min(round, 1):] { // Without the checkpoints, the log can't replace the manifests.
					logged.Entries = append(logged.Entries, table.LogEntry{Table: scans, Record: table.Marshal(r.Proto())})
				}
				if file := s.checkpoint(0); random.IntN(2) == 0 || round == 3 {
					lost = append(lost, file)
				}
				if random.IntN(2) == 0 {
					s.compactSegments()
				}
			}
			must(t, s.store.Put(t.Context(), table.NewTailKey(scans, 1, 1), logged.Marshal()))
			s.lose(lost...)
			s.restore(s.backup(), true)

			rows, names, ends := s.read(), s.restoredNames(), map[table.Name]table.Place{}
			for _, w := range writes {
				hasCopy := !slices.Contains(lost, w.File.Object) || !slices.Contains(lost, s.holder[w.first])
				if has := slices.Contains(rows, w.first); has != (hasCopy && !deleted[w.first]) {
					t.Errorf("%s has a copy: %v, but has rows: %v", w.Name, hasCopy, has)
				}
				_, remembered, err := names.Lookup(t.Context(), w.Name)
				if must(t, err); remembered != (hasCopy || deleted[w.first]) {
					t.Errorf("%s has a copy: %v, but is remembered: %v", w.Name, hasCopy, remembered)
				}
				if w.Name.Kind == table.ByStream && remembered {
					ends[w.Name.End()] = w.End()
				}
			}
			for _, stream := range []string{"stream-2", "stream-3"} {
				name := table.StreamName(stream, 0).End()
				if end, _, err := names.Lookup(t.Context(), name); err != nil || end.End() != ends[name] {
					t.Errorf("%s ends at %s, and its last write that is kept at %s (%v)", stream, end.End(), ends[name], err)
				}
			}
		})
	}
}

func TestAFileIsMadeFromItsPacksWithoutItsErasedRows(t *testing.T) {
	r := newRunning(t, openCatalog(t))
	for range 3 {
		r.append(0)
	}
	for _, row := range []table.RowID{0, 3} {
		r.delete(row)
		r.swap()
		r.acknowledge(0)
	}
	r.checkpoint(0)
	ctx, erased := t.Context(), table.RowRange(0, 1).Or(table.RowRange(3, 4))
	m, err := r.archive.Manifest(ctx, r.snap.Root)
	must(t, err)
	m, earlier := m.Clone(), []string{m.Files[0].Object}
	m.Files[0], err = r.scanner.Rewrite(ctx, scans, r.snap.Root, r.namer(scans, table.DataFolder, "parquet"), m.Files, erased)
	must(t, err)
	must(t, r.archive.ForgetRemoved(ctx, m, erased, nil))
	m.Removed.Erased = m.Through
	key, err := r.archive.Save(ctx, m, r.namer(scans, "manifests", "manifest"))
	must(t, err)
	r.land(table.Change{Kind: table.Checkpoint, Base: r.snap.Root.Manifest, Manifest: key, Through: m.Through, Unerased: m.Unerased()})
	r.crash()
	r.lose(append(earlier, m.Files[0].Object, r.parts[0])...)
	r.restore(r.backup(), true)
	if got := r.read(); !slices.Equal(got, []table.RowID{2, 4, 5}) { // The log no longer says where the first write is.
		t.Errorf("the table has %v", got)
	}
}

func TestARepeatOfAWriteThatIsLostWithItsRecordIsNoDuplicate(t *testing.T) {
	s := newSite(t, openCatalog(t))
	lost := s.writeNamed(1, nil)
	file := s.checkpoint(0)
	kept := s.writeNamed(1, nil)
	s.checkpoint(0)
	s.compactSegments()
	s.lose(append(s.keys(table.Prefix(scans)+"history/"), file)...)
	s.restore(s.backup(), true)
	for w, repeats := range map[named]bool{lost: false, kept: true} {
		if landing, found, err := s.restoredNames().Lookup(t.Context(), w.Name); err != nil || !found || w.Repeats(landing, 0) != repeats {
			t.Errorf("%s has the landing %+v (%v)", w.Name, landing, err)
		}
	}
}

// A lagging copy has the second manifest and not the first, which has the history and the names of the first writes.
func TestALostSegmentCostsNoNameOfARowThatIsKept(t *testing.T) {
	c := openCatalog(t)
	for _, hole := range []bool{false, true} {
		r := newWithLanes(t, c)
		packs := []string{r.append(0), r.append(0)}
		writes, part := slices.Clone(r.snap.Tail), r.parts[1]
		r.checkpoint(0)
		r.swap()
		first := r.snap.Root.Manifest
		r.append(0)
		writes = append(writes, r.snap.Tail[len(r.snap.Tail)-1])
		r.checkpoint(0)
		r.swap()
		r.append(0)
		r.crash()
		if r.lose(first, packs[1]); hole {
			r.lose(part)
			r.refuses(nil, "they would land again")
		}
		r.restore(nil, hole)
		rows, names := r.read(), r.restoredNames()
		if !hole && !slices.Equal(rows, slices.Sorted(maps.Keys(r.holder))) || len(rows) == 0 {
			t.Errorf("with a hole: %v, the table has %v", hole, rows)
		}
		snap, err := c.Read(t.Context(), "scans", 0)
		must(t, err)
		for _, record := range writes {
			name := record.Writes[0].Name
			_, remembered, err := names.Lookup(t.Context(), name)
			remembered = remembered || slices.ContainsFunc(snap.Tail, func(r table.Record) bool { return r.Writes[0].Name == name })
			if must(t, err); remembered != slices.Contains(rows, record.FirstRow) {
				t.Errorf("with a hole: %v, %s is remembered: %v, and the table has %v", hole, name, remembered, rows)
			}
		}
	}
}

func TestTheTimeToSendAgainIsBeforeEveryLostWrite(t *testing.T) {
	c, now := openCatalog(t), time.Now().Truncate(time.Second)
	ages := []time.Duration{time.Hour, 5 * time.Minute, 2 * time.Minute, time.Minute, time.Second}
	for name, test := range map[string]struct {
		pack, part int           // the lost ones, from 1
		want       time.Duration // 0 if no time is known
	}{
		"nothing is seen to be lost":      {want: time.Nanosecond},
		"a pack":                          {pack: 3, want: 2 * time.Minute},
		"a pack and its part of the log":  {pack: 3, part: 3, want: 5 * time.Minute},
		"a pack older than the keys kept": {pack: 1},
	} {
		t.Run(name, func(t *testing.T) {
			r := newWithLanes(t, c)
			packs := []string{""}
			for _, age := range ages {
				packs = append(packs, r.write(2)...)
				r.snap.Tail[len(r.snap.Tail)-1].Time = now.Add(-age).UnixMicro()
				r.swap()
				r.acknowledge(0)
			}
			r.crash()
			if r.lose(packs[test.pack]); test.part > 0 {
				r.lose(r.parts[test.part])
			}
			report, err := Restore(t.Context(), c, r.store, nil, Options{AcceptLoss: true, FailedAt: now, SettingsKeys: []settingslog.Key{settingsKey},
				Traces: func(context.Context, string, []string) (Traces, error) {
					return Traces{Main: now}, nil
				}})
			must(t, err)
			got, want := report.Evidence[0], now.Add(-test.want.Truncate(time.Second)-evidenceSlack)
			if got.ResendUnknown != (test.want == 0) || got.ResendFrom.IsZero() != got.ResendUnknown || test.want != 0 && !got.ResendFrom.Equal(want) {
				t.Errorf("got %v (unknown: %v), want %v", got.ResendFrom, got.ResendUnknown, want)
			}
		})
	}
}

// Both parts of an engine's commit are lost, and the rows of one or both had been deleted.
func TestALostCommitIsADuplicateOnlyIfAllItsPartsWereDeleted(t *testing.T) {
	c := openCatalog(t)
	for _, archived := range []bool{false, true} {
		for _, deleted := range [][]table.RowID{{0}, {1}, {0, 1}} {
			s, name := newSite(t, c), table.Name{Kind: table.ByKey, Key: "commit"}
			lost := s.write(1, 1)
			record := &s.snap.Tail[len(s.snap.Tail)-1]
			for i := range record.Writes {
				record.Writes[i].Name = name.Part(i)
			}
			commit := table.Write{Name: name, Attempt: table.Attempt{Origin: 1, Serial: 1}}
			record.Writes = slices.Insert(record.Writes, 0, commit)
			for _, row := range deleted {
				s.delete(row)
			}
			if archived {
				lost = append(lost, s.checkpoint(0))
			}
			s.lose(lost...)
			s.restore(s.backup(), true)
			if got, want := s.answer(commit), []string{"refused", "duplicate"}[len(deleted)-1]; got != want {
				t.Errorf("archived: %v, without the rows %v its repeat: %s, want %s", archived, deleted, got, want)
			}
		}
	}
}
