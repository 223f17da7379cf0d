package backup

import (
	"maps"
	"slices"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

// forTheStore is Marshal without what the store must not have.
func (b *Backup) forTheStore() []byte {
	stored := *b
	stored.Settings = maps.Clone(b.Settings)
	delete(stored.Settings, catalog.GraveKeySetting)
	return stored.Marshal()
}

// findGraveKey gives the restored settings the cluster's table.GraveKey, from their sealed copy or from a backup.
// If it reports false they have the first of own, which is right only if the secret had never been changed before.
func findGraveKey(restored map[string][]byte, from *Backup, own []table.GraveKey) (found bool) {
	for _, settings := range []map[string][]byte{restored, from.Settings} {
		for _, key := range own {
			if opened := key.Open(settings[catalog.SealedGraveKeySetting]); opened != nil {
				restored[catalog.GraveKeySetting] = opened
				return true
			}
		}
	}
	saved, found := from.Settings[catalog.GraveKeySetting]
	if found {
		restored[catalog.GraveKeySetting] = saved
	} else if len(own) > 0 {
		restored[catalog.GraveKeySetting] = own[0]
	}
	return found
}

func leavesGraves(t restored) bool {
	return t.table != nil && slices.ContainsFunc(t.table.Root.Schema, func(c table.Column) bool { return c.NewestBy })
}
