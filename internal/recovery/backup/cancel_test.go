package backup

import (
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// With the manifest and its copy of the ids gone, a restore knows how many rows were deleted, but not which. Those that come back must not hide those that are lost.
func TestDeletedRowsThatAreBackDoNotHideLostOnes(t *testing.T) {
	c := openCatalog(t)
	for _, deleted := range []table.RowID{2, 3} {
		s := newSite(t, c)
		s.write(4)
		s.checkpoint(0)
		s.write(2)
		for row := range deleted {
			s.delete(row)
		}
		file := s.checkpoint(0)
		s.lose(file, s.snap.Root.Manifest, archive.RemovedCopyKey(s.snap.Root.Manifest))

		s.refuses(s.backup(), "2 rows are in no data file")
		losses := strings.Join(s.restore(s.backup(), true).Losses(), "\n")
		if got := s.read(); !slices.Equal(got, []table.RowID{0, 1, 2, 3}) || !strings.Contains(losses, "2 rows are in no data file") {
			t.Errorf("after %d deletes the table has %v, and the losses are: %s", deleted, got, losses)
		}
	}
}

func TestALostManifestAloneIsNotSaidToCostRows(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.rejects = true
	s.write(4)
	s.delete(3)
	s.checkpoint(0)
	s.write(2)
	s.delete(0)
	s.checkpoint(0)
	s.lose(s.snap.Root.Manifest)
	if losses := strings.Join(s.restore(s.backup(), true).Losses(), "\n"); strings.Contains(losses, "in no data file") {
		t.Error(losses)
	}
}
