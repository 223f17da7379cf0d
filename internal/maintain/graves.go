package maintain

import (
	"context"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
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
