package backup

import "testing"

func TestOnlyARestoreThatHasLostSomethingUsesUpTheOffsetsOfFreeNames(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(1)
	file := s.checkpoint(0)
	b := s.backup()
	free := func() int64 {
		offset, err := s.catalog.FreeOffset(t.Context(), "unused", scans, s.take().Position.Epoch)
		must(t, err)
		return offset
	}
	for range 2 {
		if s.restore(b, false); free() != 0 {
			t.Errorf("after no loss, a table under a new name begins at %d", free())
		}
	}
	s.lose(file)
	if s.restore(b, true); free() == 0 {
		t.Error("a loss is not heeded")
	}
	if s.restore(nil, false); free() == 0 {
		t.Error("the next restore has forgotten the loss")
	}
}
