package maintain

import (
	"context"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
)

// signings returns the next compactions that replace a manifest's unsigned segments and lookup indexes. See archive.Segment.Unsigned.
// Garbage collection reads every table's manifest, so it asks for them, as it does for repairs. The checkpoint that brings
// them in signs the lists of removed rows, and the manifest itself, which is under key. It also seals old runs of graves.
func (m *Maintainer) signings(ctx context.Context, manifest *archive.Manifest, key string) (batch []*compaction) {
	sign := func(s archive.Series, i int) {
		batch = append(batch, &compaction{base: manifest, window: window{i, i + 1, manifest.Segments[s][i].Final}, series: s, sign: true})
	}
	for _, s := range archive.AllSeries {
		for i, p := range manifest.Segments[s] {
			if len(batch) < maxRepairs && p.Unsigned() {
				sign(s, i)
			}
		}
	}
	for _, x := range archive.LookupIndexes(manifest.Files) {
		if m.Indexer != nil && !rows.IsSigned(x.Object) {
			again := new(indexing)
			for _, i := range x.Positions {
				again.files = append(again.files, manifest.Files[i])
			}
			return append(batch, &compaction{index: again}) // One may have gigabytes.
		}
	}
	if n := len(manifest.Segments[archive.History]); batch == nil && n > 0 && (manifest.Unsigned(key) || m.sealingKey(ctx, manifest) != nil) {
		sign(archive.History, n-1) // That is the least work which leads to a checkpoint.
	}
	return batch
}
