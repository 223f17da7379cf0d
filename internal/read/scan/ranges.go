package scan

import (
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// Range is the rows of the versions above After and up to Through, but for those in Skip.
type Range struct {
	After, Through uint64
	Skip           table.RowSets
}

// ReadRange starts a read for a caller that has looked at the catalog itself. The rows come in the order of their ids.
// The manifest may be empty if the snapshot's tail has all of the range.
//
// It is for Kafka's records, which can't be streamed. So a row that has outgrown the limit on its values comes without its empty fields.
func (s *Scanner) ReadRange(snap *table.Snapshot, m *archive.Manifest, selection *rows.Selection, r Range) *Result {
	removedBy := snap.Head.Version
	if snap.Root.Keyed {
		removedBy = r.After // Its changes include the rows that later ones have superseded, which a live copy lacks.
	}
	return &Result{
		Version: r.Through, Schema: selection.Schema(), Generation: GenerationOf(snap),
		scanner: s, selection: selection, window: readWindow, source: source{Snapshot: *snap, manifest: m}, after: r.After, left: -1, narrows: true,
		removed: r.Skip, removedBy: removedBy,
	}
}
