package remove

import (
	"context"
	"fmt"
	"time"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

// An expiry stores where the partitions start after it. Its rows become fewer while it catches up, and no start may pass a row that it leaves.
// But to work the starts out can take dozens of reads, and writers may be waiting. So that is repeated only while it is quick.

// starts is how a removal has come by its table.Expired.
type starts struct {
	of     table.RowSet // the rows for which it was worked out
	left   int64        // how many of them it has last been made to fit
	isSlow bool
	before *table.Expired // what holds without the removal, once that is needed
}

// noteExpired gives an expiry of rows its table.Expired.
func (m *removal) noteExpired(ctx context.Context) error {
	change := &m.entry.Change
	expiresRows := change.Kind == table.Expire && m.found.Content == table.OfRows
	switch {
	case !expiresRows || m.Expiring == nil || m.starts != nil && m.starts.left == m.found.Rows.Len():
		return nil
	case m.starts != nil && m.starts.isSlow && change.Removal.Expired != nil:
		if done, err := m.adaptExpired(ctx); done || err != nil {
			m.starts.left = m.found.Rows.Len()
			return err
		}
	}
	began := time.Now()
	expired, err := m.Expiring(ctx, m.tableName, &m.found)
	if err != nil {
		return err
	} else if expired == nil && m.purgedTo != nil {
		return fmt.Errorf("%w: %s is damaged, so where its partitions start can't be told", table.ErrMalformed, m.tableName)
	}
	for partition, position := range m.purgedTo {
		expired.Starts[partition], expired.Ends[partition] = max(expired.Starts[partition], position), max(expired.Ends[partition], position)
	}
	change.Removal.Expired, m.starts = expired, &starts{of: m.found.Rows, left: m.found.Rows.Len(), isSlow: time.Since(began) > briefRound}
	return nil
}

// adaptExpired makes the entry's table.Expired do for fewer rows, if it can.
func (m *removal) adaptExpired(ctx context.Context) (done bool, err error) {
	s, d, spared := m.starts, m.entry.Change.Removal, m.found
	spared.Rows = s.of.Without(m.found.Rows)
	// A start may pass a row that was due, and that has just been replaced or removed. In a managed topic no other is spared.
	shown, err := m.Scanner.Shown(ctx, m.tableName, spared)
	if err != nil || shown.Rows.IsEmpty() || m.purgedTo != nil {
		return shown.Rows.IsEmpty(), err
	}
	if s.before == nil {
		if s.before, err = m.Expiring(ctx, m.tableName, &scan.Found{Table: spared.Table}); err != nil || s.before == nil {
			return false, err
		}
	}
	// The table still shows such a row, since a late one has lost to it. So the starts stay, and readers raise them by the rows ahead.
	e := *s.before
	e.Ahead = e.Ahead.Or(s.of.Without(shown.Rows))
	for partition, end := range d.Expired.Ends {
		e.Ends[partition] = max(e.Ends[partition], end)
	}
	d.Expired = e.Bounded()
	return true, nil
}
