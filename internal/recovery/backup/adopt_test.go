package backup

import (
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// losesItsManifest restores a site without its newest manifest and some other objects, and returns the losses.
func (s *site) losesItsManifest(others ...string) string {
	s.lose(append(others, s.snap.Root.Manifest)...)
	return strings.Join(s.restore(s.backup(), true).Losses(), "\n")
}

// The files that had the erased rows still await garbage collection.
func TestALostManifestBringsNoErasedRowBack(t *testing.T) {
	c := openCatalog(t)
	for _, erased := range [][]table.RowID{{2, 7}, {0, 9}, {0, 1, 2, 3, 4}, {5, 6, 7, 8, 9}} {
		for _, lost := range []string{"nothing else", "the new rows", "the rewritten file"} {
			for merged := range 2 {
				s := newSite(t, c)
				s.write(5)
				s.checkpoint(0)
				s.write(5)
				for _, row := range erased {
					s.delete(row)
				}
				s.checkpoint(0)
				rewritten := s.erase(erased...)
				s.write(2)
				newest := s.checkpoint(merged)

				losses := s.losesItsManifest(map[string][]string{"the new rows": {newest}, "the rewritten file": {rewritten}}[lost]...)
				if lost == "the new rows" {
					delete(s.holder, 10)
					delete(s.holder, 11)
				}
				s.hasAllBut()
				if strings.Contains(losses, "2 rows are in no data file") != (lost == "the new rows") || strings.Contains(losses, "are back") {
					t.Errorf("with %v erased, %d merged and %s lost, the losses are: %s", erased, merged, lost, losses)
				}
			}
		}
	}
}

// Only the lost manifest knew that the first row was erased. The old file that has it must not displace the only one with the last rows.
func TestALostManifestCostsNoRowOfAFileThatOverlapsAnOlderOne(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(4)
	s.checkpoint(0)
	s.write(2)
	s.delete(0)
	input := s.checkpoint(0)
	between := s.snap.Root.Manifest
	s.erase(0)
	losses := s.losesItsManifest(input, between)
	if got := s.read(); !slices.Equal(got, []table.RowID{0, 1, 2, 3, 4, 5}) || !strings.Contains(losses, "1 rows that had been deleted are back") {
		t.Errorf("the table has %v, and the losses are: %s", got, losses)
	}
}

// Only the lost file said which of its rows were erased. The rest are kept, and the erased ones hide no loss.
func TestErasedRowsThatNothingTellsApartAreNamed(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(4)
	s.checkpoint(0)
	s.delete(1)
	s.delete(2)
	rewritten := s.erase(1, 2)
	s.write(2)
	losses := s.losesItsManifest(rewritten, s.checkpoint(0))
	if got := s.read(); !slices.Equal(got, []table.RowID{0, 1, 2, 3}) ||
		!strings.Contains(losses, "2 rows are in no data file") || !strings.Contains(losses, "Up to 2 erased rows may be back") {
		t.Errorf("the table has %v, and the losses are: %s", got, losses)
	}
}

// The rewritten file ends in the middle of a write, whose other rows are in the old one.
func TestALostManifestAfterTheEndOfAWriteWasErased(t *testing.T) {
	s := withDeletes(t)
	s.delete(8)
	s.delete(9)
	s.erase(8, 9)
	s.losesItsManifest()
	s.hasAllBut()
}
