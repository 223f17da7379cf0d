package scan

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// Prepared is a read's conditions and columns, to be applied to later versions of its table.
// It keeps the columns that the table had then, and fails once the table is altered. It is safe for concurrent use.
type Prepared struct {
	Table table.ID
	// Key is equal for two of the same table only if they give the same rows.
	Key [sha256.Size]byte
	// Bytes is its own memory, which goes by the table's columns and the constants in its conditions.
	Bytes int64

	scanner    *Scanner
	name       string
	generation Generation
	keyed      bool
	confined   bool
	selection  *rows.Selection
}

// columnBytes is what a Prepared holds for each column of its table.
const columnBytes = 256

// Prepare takes the query that r was opened with.
func (r *Result) Prepare(q Query) *Prepared {
	schema, selection := r.source.schemaAt(r.Version), r.selection
	if r.source.isKeyed() {
		selection = selection.OfChanges()
	}
	return &Prepared{
		Table: r.source.ID, Key: sha256.Sum256(fmt.Appendf(nil, "%q %q %#v %v %q", q.Where, q.Columns, schema, r.Generation, q.Confined)),
		Bytes:   columnBytes*int64(schema.Width()) + r.selection.ConditionBytes(),
		scanner: r.scanner, name: r.source.Root.Name, selection: selection, generation: r.Generation, keyed: r.source.isKeyed(), confined: !q.Confined.IsZero(),
	}
}

// Location says where the rows of a table's newest versions are. It serves any Prepared of
// that table.
type Location struct {
	source
	hidden table.RowSets // the rows that no version shows
}

// generation is the table's at its head. From records alone it is 0 unless one of them alters the table.
func (l Location) generation() uint64 {
	for i := range slices.Backward(l.Tail) {
		if c := &l.Tail[i].Change; c.Kind.Alters() {
			return c.Generation + 1
		}
	}
	return l.Root.Generation
}

// Locate asks the catalog where the rows of the versions above after are.
func (p *Prepared) Locate(ctx context.Context, after uint64) (Location, error) {
	return again(func() (in Location, err error) {
		if in.source, err = p.scanner.relocate(ctx, p.Table, p.name, after); err == nil {
			in.hidden, err = p.scanner.Removed(ctx, &in.Snapshot, in.manifest, 0)
		}
		return in, err
	})
}

// InRecords is Locate for one who has all those versions' records already, and at least one.
func (p *Prepared) InRecords(records []table.Record) Location {
	snap := table.Snapshot{ID: p.Table, Root: table.Root{Name: p.name}, Head: records[len(records)-1].Head(), Tail: records}
	return Location{source: source{Snapshot: snap, manifest: new(archive.Manifest)}}
}

// CheckNoGap returns a table.ErrExpired unless Read would find every row that was appended after a version,
// and in a keyed table a tombstone for every key that has gone.
func (p *Prepared) CheckNoGap(ctx context.Context, in Location, after uint64) error {
	if err := p.scanner.checkNoGap(ctx, &in.source, after, in.hidden); err != nil || !p.keyed || after >= in.Head.Version {
		return err
	}
	return p.scanner.eachRecord(ctx, &in.source, after, in.Head.Version, func(r *table.Record) (bool, error) {
		if p.confined {
			return true, cmp.Or(checkTombstones(r), checkNoTruncate(r))
		}
		return true, checkTombstones(r)
	})
}

// Read starts a read of the versions above after, up to through, which in must cover. With
// versions set, each batch has one more column at its end, with each row's version.
//
// A follower receives appends only, so this shows deleted rows too, until they are erased.
// No batch may be used once the iteration has ended.
func (p *Prepared) Read(in Location, after, through uint64, versions bool) *Result {
	r := &Result{
		Version: through, Schema: p.selection.Schema(),
		scanner: p.scanner, selection: p.selection, window: readWindow, source: in.source, after: after, left: -1,
		removed: in.hidden, removedBy: after, borrows: true,
	}
	r.Generation, r.altered = p.generation, in.generation() > p.generation.Number
	if versions {
		r.Schema = rows.WithVersion(r.Schema)
	}
	return r
}
