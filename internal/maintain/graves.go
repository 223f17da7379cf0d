package maintain

import (
	"cmp"
	"context"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// pruningTime bounds how long a checkpoint spends on the graves of a keyed table. The next round of erasure goes on from there.
const pruningTime = 15 * time.Second

// pruneGraves follows the start of a round of erasure, since that ends the versions which needed a key's lower graves. It never fails the round.
func (m *Maintainer) pruneGraves(ctx context.Context, next *archive.Manifest, newKey func() string) {
	ctx, cancel := context.WithTimeout(ctx, pruningTime)
	defer cancel()
	for found := true; found; {
		var err error
		if found, err = m.Archive.PruneGraves(ctx, next, newKey); err != nil {
			m.Log.Warn("some outdated digests of removed keys stay until the next round of erasure", "table", next.Table, "error", err)
		}
	}
}

// sealGraves is for the runs from before table.FormatGraveKey. It never fails the checkpoint, since signings asks for another while any is left.
func (m *Maintainer) sealGraves(ctx context.Context, snap *table.Snapshot, next *archive.Manifest) {
	ctx, cancel := context.WithTimeout(ctx, pruningTime)
	defer cancel()
	key := m.sealingKey(ctx, next)
	if key == nil {
		return
	}
	sealed, err := m.Archive.SealGraves(ctx, next, key, m.namer(snap, 0, removedFolder, "ids"))
	if m.note("checkpoint", snap.ID, err); sealed { // Earlier manifests have the short runs, until a round of erasure has ended.
		next.Removed.Expired.Since = cmp.Or(next.Removed.Expired.Since, snap.Epoch+1)
	}
}

// sealingKey returns nil unless a manifest has such runs, and they may be sealed.
func (m *Maintainer) sealingKey(ctx context.Context, manifest *archive.Manifest) table.GraveKey {
	view, _, _ := m.Node.Standing()
	if m.GraveKey == nil || view == nil || !view.Format.Allows(table.FormatSealedGraves) || !m.Archive.HasBareGraves(ctx, manifest) {
		return nil
	}
	key, _ := m.GraveKey(ctx) // It is nil until the node has read it.
	return key
}
