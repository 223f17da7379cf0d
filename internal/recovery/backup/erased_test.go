package backup

import (
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// erase merges all files into one without some deleted rows, and returns it. The tail must have no rows, and its deletes no others.
func (s *site) erase(rows ...table.RowID) string {
	ctx := s.t.Context()
	m, err := s.archive.Manifest(ctx, s.snap.Root)
	must(s.t, err)
	m = m.Clone()
	var ids table.RowSetBuilder
	for _, row := range rows {
		ids.Add(row)
	}
	erased := ids.Finish()
	f, err := s.scanner.Rewrite(ctx, scans, s.snap.Root, s.namer(scans, table.DataFolder, "parquet"), m.Files, erased)
	must(s.t, err)
	m.Files, m.Removed.Erased = []table.DataFile{f}, s.snap.Head.Version
	must(s.t, s.archive.ForgetRemoved(ctx, m, erased, s.namer(scans, "removed", "ids")))
	m.Extend(&s.snap, len(s.snap.Tail), nil, archive.NewAddition(s.snap.Tail))
	key, err := s.archive.Save(ctx, m, s.namer(scans, "manifests", "manifest"))
	must(s.t, err)
	s.snap.Tail = nil
	s.land(table.Change{Kind: table.Checkpoint, Base: s.snap.Root.Manifest, Manifest: key, Through: m.Through, Unerased: m.Unerased()})
	return f.Object
}

// withDeletes returns a site with two files of five rows each, of which some are deleted.
func withDeletes(t *testing.T, rows ...table.RowID) *site {
	s := newSite(t, openCatalog(t))
	s.write(5)
	s.checkpoint(0)
	s.write(5)
	for _, row := range rows {
		s.delete(row)
	}
	s.checkpoint(0)
	return s
}

func TestALostFileIsMadeUpForByInputsThatHaveErasedRows(t *testing.T) {
	for name, erased := range map[string][]table.RowID{"within": {2, 7}, "at its ends": {0, 9}, "a whole input": {0, 1, 2, 3, 4, 7}} {
		t.Run(name, func(t *testing.T) {
			s := withDeletes(t, append([]table.RowID{8}, erased...)...) // One is not yet due.
			s.lose(s.erase(erased...))
			s.restore(s.backup(), true)
			s.hasAllBut()
		})
	}
}

func TestALostFileIsMadeUpForByAnInputWithHoles(t *testing.T) {
	s := withDeletes(t, 2)
	s.erase(2)
	s.write(2)
	s.lose(s.checkpoint(1))
	s.restore(s.backup(), true)
	delete(s.holder, 10) // These came from the tail.
	delete(s.holder, 11)
	s.hasAllBut()
}

func TestNoErasedRowComesBackFromALostFilesInputs(t *testing.T) {
	s := withDeletes(t, 2)
	s.delete(7) // No manifest ever lists it as removed.
	lost := s.erase(2, 7)
	s.lose(lost)
	s.refuses(s.backup(), lost)
	s.restore(s.backup(), true)
	if got := s.read(); slices.Contains(got, 2) || slices.Contains(got, 7) {
		t.Errorf("the table has %v", got)
	}
}
