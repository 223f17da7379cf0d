package maintain

import (
	"context"
	"slices"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// A repair takes a lost lookup index, live copy or sorted copy out of the manifest. The checkpoint that does so finds the table due for a new one.

// maxLost bounds what a node remembers of one table. Reads and garbage collection tell of the others again.
const maxLost = 64

// Lost tells that one of archive.Manifest.Derived is missing or damaged. It does not block.
func (m *Maintainer) Lost(id table.ID, object string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if t := m.table(id); len(t.lostDerived) < maxLost && !slices.Contains(t.lostDerived, object) {
		t.lostDerived, t.damaged = append(t.lostDerived, object), true
	}
}

// dropsOf returns the repairs of those lost objects that a manifest still has.
func (m *Maintainer) dropsOf(manifest *archive.Manifest, lost []string) (batch []*compaction) {
	for _, object := range manifest.Derived() {
		if slices.Contains(lost, object) {
			m.Log.Warn("a lookup index or a copy of a data file is missing or damaged, and will be made again", "table", manifest.Name, "object", object)
			batch = append(batch, &compaction{drops: object})
		}
	}
	return batch
}

// replaceLost has the mere copies that a listing lacks made again. key is the manifest's.
func (c *collector) replaceLost(ctx context.Context, id table.ID, key string, manifest *archive.Manifest, isLost func(object string) bool) {
	for _, object := range manifest.Derived() {
		if isLost(object) {
			c.Lost(id, object)
		}
	}
	if isLost(archive.RemovedCopyKey(key)) && !isLost(key) { // An earlier release's manifest has never had one.
		c.note("repair", id, c.Archive.SaveRemovedCopy(ctx, manifest, key))
	}
}
