package archive

import (
	"context"
	"slices"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// An object is unsigned if nothing in the manifest says what it holds, as with those that 08d015a wrote.
// Another of the same size would pass for it, so maintenance writes each again.

// Unsigned reports whether the manifest has no checksums of p's blocks, nor one of the index that lists them.
func (p *Segment) Unsigned() bool {
	if len(p.Index) == 0 {
		_, signed := checksumIn(p.Object)
		return !signed
	}
	unsigned, _ := table.Unmarshal(p.Index, func(index *pb.SegmentIndex) (bool, error) { return len(index.Checksums) < len(index.Lengths), nil })
	return unsigned
}

// Unsigned reports whether m, which is under key, or any of its lists of removed rows is unsigned.
func (m *Manifest) Unsigned(key string) bool {
	for _, content := range table.Contents {
		if slices.ContainsFunc(m.Of(content).Removed.lists(), (*RowList).unsigned) {
			return true
		}
	}
	_, signed := checksumIn(key)
	return !signed
}

func (l *RowList) unsigned() bool {
	_, signed := checksumIn(l.Object)
	return l.Object != "" && !signed
}

// Sign uploads a copy that can replace the i-th segment of one of m's series, whether or not that is final.
func (a *Archive) Sign(ctx context.Context, m *Manifest, s Series, i int, newKey func() string) (Segment, error) {
	old := m.Segments[s][i : i+1]
	return a.combine(ctx, m.Table, s, Segment{Final: old[0].Final, Chained: old[0].Chained}, old, nil, newKey)
}

// SignRowLists gives m, which is of one content, copies in the place of its unsigned lists. It leaves a damaged one to be put back.
func (a *Archive) SignRowLists(ctx context.Context, m *Manifest, newKey func() string) error {
	for _, l := range m.Removed.lists() {
		if !l.unsigned() {
			continue
		}
		contents, err := a.rowList(ctx, l)
		if err == nil {
			err = a.saveRowList(ctx, l, contents, newKey)
		} else if IsDamage(err) {
			continue
		}
		if err != nil {
			return err
		}
	}
	return nil
}
