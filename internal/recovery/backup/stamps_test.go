package backup

import (
	"errors"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

func TestAWriteThatWasUnderWayAtTheBackupIsALossIfItWasAcknowledged(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(1)
	b := s.backup()
	b.Packs = map[uint64]bool{table.Digest([]byte(s.keys(table.PackPrefix)[0])): true, table.Digest([]byte(s.write(2)[0])): true}
	stamp := table.Stamped(table.StampPrefix+table.Position{Epoch: 1, Revision: s.revision}.String(), s.revision)
	must(t, s.store.Put(t.Context(), stamp, nil))
	if _, err := Restore(t.Context(), s.catalog, s.store, b, Options{Overwrite: true}); !errors.As(err, new(*LossError)) {
		t.Fatalf("the restore gave %v", err)
	}
	s.lose(stamp)
	s.restore(b, false)
}

func TestACatalogThatLacksAStampedSwapVouchesForNoPack(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(1)
	must(t, s.catalog.Overwrite(t.Context(), catalog.Contents{Cluster: "c", Epoch: 1, Tables: []table.Snapshot{s.snap}, LastTable: scans}))
	s.write(2)
	last, err := s.catalog.LastSwap(t.Context())
	must(t, err)
	must(t, s.catalog.Floor(t.Context(), "raises the revision"))
	last.Revision++
	must(t, s.store.Put(t.Context(), table.Stamped(table.StampPrefix+last.Position.String()+"-a", last.Revision), nil))
	if packs, err := ListPacks(t.Context(), s.catalog, s.store); packs != nil || err != nil {
		t.Errorf("it vouches for %v, %v", packs, err)
	}
	if _, err := Restore(t.Context(), s.catalog, s.store, nil, Options{Overwrite: true}); !errors.As(err, new(*LossError)) {
		t.Errorf("the restore gave %v", err)
	}
}
