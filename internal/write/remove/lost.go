package remove

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// A write whose pack is lost is given up by a delete that names its version and nothing else. Other senders' writes share
// that version. So if any of its writes is lost, such a delete takes only those, and says which they are (table.GivenUp).

// probesAtOnce is how many of a version's writes are read side by side.
const probesAtOnce = 16

// onlyVersion returns the version that a delete names, or 0 if it has any other condition.
func (q *Request) onlyVersion() uint64 {
	text, named := strings.CutPrefix(q.Where[0], table.VersionColumn+".eq.")
	if version, err := strconv.ParseUint(text, 10, 64); named && err == nil && len(q.Where) == 1 {
		return version
	}
	return 0
}

// spareReadable narrows a delete of one version to that version's lost writes, if it has any.
func (m *removal) spareReadable(ctx context.Context, version uint64) error {
	snap, err := m.Catalog.ReadID(ctx, m.found.Table, version-1)
	if err != nil {
		return err
	}
	// A version that is archived needs no pack.
	at := slices.IndexFunc(snap.Tail, func(r table.Record) bool { return r.Version == version })
	if at < 0 || version <= snap.Root.Through {
		return nil
	}
	record := &snap.Tail[at]
	isLost, err := m.findLost(ctx, record)
	if err != nil || !slices.Contains(isLost, true) {
		return err
	}
	var lost table.RowSetBuilder
	givenUp, next := &table.GivenUp{Version: version}, record.Of(m.found.Content).FirstRow
	for i, w := range record.Writes {
		count := w.Rows
		if m.found.Content == table.OfRejects {
			count = w.Rejects
		}
		if isLost[i] {
			lost.AddRange(next, next+table.RowID(count))
		}
		if isLost[i] && !w.HasTombstones() { // The repeat of a removal stays a duplicate.
			givenUp.Writes = append(givenUp.Writes, uint32(record.NamedBy(i)))
		}
		next += table.RowID(count)
	}
	if m.found.Rows = m.found.Rows.And(lost.Finish()); m.allows(table.FormatGivenUp) {
		givenUp.Writes = slices.Compact(givenUp.Writes)
		m.entry.Change.Removal.GivenUp = givenUp
	}
	return nil
}

// findLost reports for each of a record's writes whether the store has lost its rows.
func (r *Remover) findLost(ctx context.Context, record *table.Record) ([]bool, error) {
	isLost := make([]bool, len(record.Writes))
	probes, ctx := contain.WithContext(ctx)
	probes.SetLimit(probesAtOnce)
	for i, w := range record.Writes {
		if w.Rows+w.Rejects > 0 {
			probes.Go(func() (err error) {
				isLost[i], err = r.Archive.IsLost(ctx, w.File)
				return err
			})
		}
	}
	if err := probes.Wait(); err != nil {
		return nil, fmt.Errorf("%w: it cannot tell whether the version's writes can be read: %w", table.ErrUnavailable, err)
	}
	return isLost, nil
}

// mayGiveUp returns nil if a delete in a keyed table may land without tombstones, because of some damage. Consumers' copies then keep its keys.
// An object that is missing is lost. But bytes that fail their checksum may only have been damaged on their way, for as long as it has tried.
func (q *Request) mayGiveUp(damage error) error {
	switch {
	case !q.RemoveKeys:
		return damage
	case q.AcceptLoss || errors.Is(damage, store.ErrNotFound):
		return nil
	}
	return fmt.Errorf("%w: it cannot read the keys that this delete must tell readers of: %w. If verify shows that the damage lasts, give accept_loss=true", table.ErrUnavailable, damage)
}

// giveUpTombstones marks the entry, since the holder lands no other delete of keys without them.
func (m *removal) giveUpTombstones(damage error) error {
	if err := m.mayGiveUp(damage); err != nil {
		return err
	}
	if d := m.entry.Change.Removal; d.GivenUp == nil && m.allows(table.FormatGivenUp) {
		d.GivenUp = new(table.GivenUp)
	}
	return nil
}
