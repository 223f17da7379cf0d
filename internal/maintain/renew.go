package maintain

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// An alteration rewrites no file. But some engines give wrong answers from files that lack a column or have a narrower one,
// so a node that they ask for many of those *renews* them: it writes each anew in today's columns, as erasure would.

// Renew has this node renew a table's outdated files, whoever owns it. It does not block.
// The node may give up after a failure, and goes on when it is asked again.
func (m *Maintainer) Renew(id table.ID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if t, now := m.table(id), time.Now(); now.Sub(t.renewalAsked) >= m.EpochLength {
		t.renewalAsked = now
		t.backlog.hurry(id, now)
	}
}

// asItIs returns the outcome of a checkpoint that had nothing to do, for compactions to be planned on.
func (m *Maintainer) asItIs(ctx context.Context, id table.ID) (_ *outcome, err error) {
	done := new(outcome)
	if done.snap, err = m.Catalog.ReadID(ctx, id, 0); err != nil || done.snap.Root.Erased {
		return nil, err
	}
	done.snap.Tail = nil
	if done.manifest, err = m.Archive.Manifest(ctx, done.snap.Root); err != nil {
		return nil, err
	}
	for _, content := range table.Contents {
		if done.hidden[content], err = m.Archive.Hidden(ctx, done.manifest.Of(content)); err != nil {
			return nil, err
		}
	}
	return done, nil
}

// findNarrower notes the outdated files that only their footers give away. After a failure, the others are still renewed.
func (m *Maintainer) findNarrower(ctx context.Context, done *outcome) {
	if m.Narrower != nil {
		var err error
		done.narrower, err = m.Narrower(ctx, &done.snap.Root, done.manifest.Files)
		m.note("compaction", done.snap.ID, err)
	}
}

// renewals returns the next files to renew, other than the inputs of planned compactions.
func (l *Limits) renewals(done *outcome, planned []*compaction) (batch []*compaction) {
	m, h := done.manifest, &done.hidden[table.OfRows]
	outdated := func(f *table.DataFile) bool { return f.IsOutdated(done.snap.Root.Schema) || done.narrower[f.Object] }
	planned = slices.DeleteFunc(slices.Clone(planned), func(c *compaction) bool { return c.content != table.OfRows })
	var bytes int64
	for i := 0; i < len(m.Files) && len(batch) < maxRewrites && bytes < 2*l.FileBytes; i++ {
		if f := &m.Files[i]; outdated(cmp.Or(f.Live, f)) && !takes(planned, i) {
			c := &compaction{base: m, window: window{from: i, to: i + 1}, ofFiles: true, renews: true, without: h.Within(f.FirstRow, f.EndRow())}
			batch, bytes = append(batch, c), bytes+f.Size
		}
	}
	return batch
}
