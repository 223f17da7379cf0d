package backup

import (
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// answer says what a repeat of w gets after a restore.
func (s *site) answer(w table.Write) string {
	landing, found, err := s.restoredNames().Lookup(s.t.Context(), w.Name)
	switch must(s.t, err); {
	case !found:
		return "lands"
	case w.Repeats(landing, 0):
		return "duplicate"
	}
	return "refused"
}

// logTail puts the tail into the version log, where a restore finds the packs of a lost data file.
func (s *site) logTail() {
	var log table.Log
	for _, r := range s.snap.Tail {
		log.Entries = append(log.Entries, table.LogEntry{Table: scans, Record: table.Marshal(r.Proto())})
	}
	must(s.t, s.store.Put(s.t.Context(), table.NewTailKey(scans, 1, 1), log.Marshal()))
}

// The commit has two parts of one row each, and shares its version with a write that loses nothing.
func TestARepeatOfACommitThatHasLostAPartIsRefused(t *testing.T) {
	c := openCatalog(t)
	for _, archived := range []bool{false, true} {
		for _, test := range []struct {
			lost, deleted []table.RowID
			want          string
		}{
			{lost: []table.RowID{0}, want: "refused"},
			{lost: []table.RowID{1}, want: "refused"},
			{lost: []table.RowID{1}, deleted: []table.RowID{0}, want: "refused"},
			{lost: []table.RowID{1}, deleted: []table.RowID{1}, want: "duplicate"},
			{lost: []table.RowID{0, 1}, want: "lands"},
		} {
			s := newSite(t, c)
			commit := table.Write{Name: table.Name{Kind: table.ByKey, Key: "commit"}, Digest: 7, Attempt: table.Attempt{Origin: 1, Serial: 1}}
			packs := s.write(1, 1, 1)
			record := &s.snap.Tail[len(s.snap.Tail)-1]
			record.Writes[0].Name, record.Writes[1].Name = commit.Name.Part(0), commit.Name.Part(1)
			other := record.Writes[2]
			record.Writes = slices.Insert(record.Writes, 0, commit)
			for _, row := range test.deleted {
				s.delete(row)
			}
			if archived {
				s.logTail()
				s.lose(s.checkpoint(0))
			}
			for _, part := range test.lost {
				s.lose(packs[part])
			}
			s.restore(s.backup(), true)
			if got, others := s.answer(commit), s.answer(other); got != test.want || others != "duplicate" {
				t.Errorf("archived: %v, %+v: its repeat: %s, the other's: %s", archived, test, got, others)
			}
		}
	}
}

// The commit removes a row and adds another. The ids of its removal are in an object of their own.
func TestACommitThatHasLostOnlyItsRemovalDoesNotLandAgain(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(1)
	s.write(1)
	commit := table.Write{
		Name: table.Name{Kind: table.ByKey, Key: "commit"}, Digest: 7, Attempt: table.Attempt{Origin: 1, Serial: 1},
		File: table.File{Object: table.NewObjectKey(scans, table.RemovedFolder, 1, "ids"), Length: 9},
	}
	record := &s.snap.Tail[len(s.snap.Tail)-1]
	record.Writes[0].Name = commit.Name.Part(0)
	record.Writes = slices.Insert(record.Writes, 0, commit)
	record.Change = table.Change{Kind: table.Update, Generation: s.snap.Root.Generation, Removal: &table.Removal{Large: true, Count: 1}}
	record.TableRows--
	s.snap.Head = record.Head()
	s.restore(s.backup(), true)
	if got, rows := s.answer(commit), s.read(); got != "refused" || !slices.Equal(rows, []table.RowID{0, 1}) {
		t.Errorf("its repeat: %s, and the table has %v", got, rows)
	}
}

func TestARepeatOfAWriteThatHasLostOnlyItsRejectsIsRefused(t *testing.T) {
	c := openCatalog(t)
	for kind := range 3 {
		s := newSite(t, c)
		s.rejects = true
		var places [2]table.Place
		partly, deleted, whole := s.writeNamed(kind, &places), s.writeNamed(kind, &places), s.writeNamed(kind, &places)
		s.delete(deleted.first)
		s.delete(deleted.first + 1)
		s.logTail()
		s.checkpoint(0)
		s.compactSegments()
		m, err := s.archive.Manifest(t.Context(), s.snap.Root)
		must(t, err)
		s.lose(m.Of(table.OfRejects).Files[0].Object, partly.File.Object, deleted.File.Object)
		s.restore(s.backup(), true)
		for w, want := range map[named]string{partly: "refused", deleted: "duplicate", whole: "duplicate"} {
			if got := s.answer(w.Write); got != want {
				t.Errorf("the repeat of %s: %s, want %s", w.Name, got, want)
			}
		}
		if got := s.read(); !slices.Equal(got, []table.RowID{0, 1, 4, 5}) {
			t.Errorf("the table has %v", got)
		}
		if whole.Name.Kind == table.ByStream {
			if end, _, err := s.restoredNames().Lookup(t.Context(), whole.Name.End()); err != nil || end.End() != whole.End() {
				t.Errorf("the stream ends at %s (%v)", end.End(), err)
			}
		}
	}
}

func TestARepeatThatWouldBringDeletedRowsBackIsRefused(t *testing.T) {
	c := openCatalog(t)
	for _, archived := range []bool{false, true} {
		s := newSite(t, c)
		some, all, none := s.writeNamed(0, nil), s.writeNamed(0, nil), s.writeNamed(0, nil)
		for _, row := range []table.RowID{some.first + 1, all.first, all.first + 1} {
			s.delete(row)
		}
		if archived {
			s.lose(s.checkpoint(0))
		}
		s.lose(some.File.Object, all.File.Object, none.File.Object)
		s.restore(s.backup(), true)
		if got := s.read(); len(got) > 0 {
			t.Errorf("archived: %v, the table has %v", archived, got)
		}
		for w, want := range map[named]string{some: "refused", all: "duplicate", none: "lands"} {
			if got := s.answer(w.Write); got != want {
				t.Errorf("archived: %v, the repeat of %s: %s, want %s", archived, w.Name, got, want)
			}
		}
	}
}

func TestARepeatThatWouldDoubleRejectsIsRefused(t *testing.T) {
	c := openCatalog(t)
	for want, losesRejects := range map[string]bool{"refused": false, "lands": true} {
		s := newSite(t, c)
		s.rejects = true
		writes := []named{s.writeNamed(0, nil), s.writeNamed(1, nil)}
		s.checkpoint(0)
		m, err := s.archive.Manifest(t.Context(), s.snap.Root)
		must(t, err)
		if s.lose(m.Files[0].Object, writes[0].File.Object, writes[1].File.Object); losesRejects {
			s.lose(m.Of(table.OfRejects).Files[0].Object)
		}
		s.restore(s.backup(), true)
		for _, w := range writes {
			if got := s.answer(w.Write); got != want {
				t.Errorf("the repeat of %s: %s, want %s", w.Name, got, want)
			}
		}
	}
}
