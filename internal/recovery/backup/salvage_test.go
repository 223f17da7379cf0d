package backup

import (
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/recovery/packs"
	"github.com/turntable-db/turntable/internal/recovery/settingslog"
	"github.com/turntable-db/turntable/internal/table"
)

// salvage does to the last write what garbage collection does once its table has long been stuck. It returns the copy.
func (s *site) salvage() string {
	f := s.snap.Tail[len(s.snap.Tail)-1].Writes[0].File
	body, err := s.store.Get(s.t.Context(), f.Object, f.Offset, f.Length)
	must(s.t, err)
	must(s.t, s.store.Put(s.t.Context(), table.SalvageKey(f), body))
	s.lose(f.Object)
	return table.SalvageKey(f)
}

// The site has no version log, so the copy is all that is left of the write.
func TestARestoreNamesAndSetsAsideAWriteOfWhichOnlyACopyIsLeft(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(1)
	s.checkpoint(0)
	b := s.backup()
	s.write(2)
	key := s.salvage()
	s.refuses(b, "pack")
	if folder := s.restore(b, true).SetAside; !slices.Contains(s.keys(folder), folder+key) {
		t.Errorf("it has set aside only %v", s.keys(folder))
	}
}

func TestAHedgedCopyInATaggedPackIsNoNewWrite(t *testing.T) {
	seen, name := copies{}, table.PackPrefix+table.Position{Epoch: 1}.String()+"-node-"
	if !seen.isNew(copies{}, name+"1~7-a-1.5", 9) || seen.isNew(copies{}, name+"2~7-a-2.5", 9) {
		t.Error("it is")
	}
}

func TestASalvagedWriteThatACheckpointHasArchivedIsNoLoss(t *testing.T) {
	r := newWithLanes(t, openCatalog(t))
	b := r.take()
	b.Quiet = false // The nodes here are no members.
	r.append(0)
	f := r.snap.Tail[len(r.snap.Tail)-1].Writes[0].File
	must(t, r.store.Put(t.Context(), table.SalvageKey(f), make([]byte, f.Length)))
	r.checkpoint(0)
	r.swap()
	r.lose(f.Object)
	r.append(0)
	r.crash()
	r.restore(b, false)
}

func TestARestoreWithoutABackupReplaysASalvagedWrite(t *testing.T) {
	r := newWithLanes(t, openCatalog(t))
	pack := r.convoys(0, 1)[0]
	told := r.snap.Head
	body, err := r.store.Get(t.Context(), pack, 0, -1)
	must(t, err)
	convoys, err := table.ParseIndex(pack, body)
	must(t, err)
	must(t, r.store.Put(t.Context(), table.SalvagedConvoysKey(pack, scans), table.MarshalIndex(convoys)))
	r.salvage()
	r.crash()

	s := packs.New(packs.Config{Main: r.store}).Over(r.store)
	_, err = Restore(t.Context(), r.catalog, s, nil, Options{Overwrite: true, SettingsKeys: []settingslog.Key{settingsKey}})
	must(t, err)
	got, err := r.catalog.ReadID(t.Context(), scans, 0)
	must(t, err)
	at := slices.IndexFunc(got.Tail, func(v table.Record) bool { return sameVersion(v.Head(), told) })
	if at < 0 {
		t.Fatalf("a client was told of %+v, and the table has %+v", told, got)
	}
	_, err = archive.New(s).ReadWrite(t.Context(), got.Tail[at].Writes[0].File)
	must(t, err)
}
