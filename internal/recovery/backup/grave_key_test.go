package backup

import (
	"bytes"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/recovery/settingslog"
	"github.com/turntable-db/turntable/internal/table"
)

func TestTheGravesKeyOutlivesAChangeOfTheSecretAndALostCatalogOutsideTheStore(t *testing.T) {
	s, ctx := newLogging(t, openCatalog(t)), t.Context()
	first := table.GraveKey("the first secret's key")
	start := func(own table.GraveKey) {
		key, err := s.catalog.GraveKey(ctx, own)
		if !bytes.Equal(key, first) {
			t.Fatalf("under %q the key is %q: %v", own, key, err)
		}
		must(t, s.catalog.KeepGraveKey(ctx, key, own))
		s.logged(settingsKey)
	}
	restore := func(own ...table.GraveKey) {
		_, err := Restore(ctx, s.catalog, s.store, beforeTheTable, Options{SettingsKeys: []settingslog.Key{settingsKey}, GraveKeys: own, Overwrite: true})
		must(t, err)
		start(own[len(own)-1])
	}
	start(first)
	start(table.GraveKey("second"))
	s.loseCatalog()
	restore(table.GraveKey("second"))
	s.loseCatalog()
	restore(table.GraveKey("second"), table.GraveKey("third"))
	restore(table.GraveKey("fourth")) // The catalog still has it.
	for _, key := range s.keys("") {
		if body, _ := s.store.Get(ctx, key, 0, -1); bytes.Contains(body, first) {
			t.Errorf("%s has the key", key)
		}
	}
	if saved := s.take(); !bytes.Contains(saved.Marshal(), first) || bytes.Contains(saved.forTheStore(), first) {
		t.Error("a backup must have the key, but not its copy in the store")
	}
}

func TestARestoreKnowsWhenItLacksTheGravesKey(t *testing.T) {
	former, present := table.GraveKey("former"), table.GraveKey("present")
	restored := map[string][]byte{catalog.SealedGraveKeySetting: former.Seal(former)}
	if findGraveKey(restored, new(Backup), []table.GraveKey{present}) || !bytes.Equal(restored[catalog.GraveKeySetting], present) {
		t.Errorf("it has found the key %q", restored[catalog.GraveKeySetting])
	}
}
