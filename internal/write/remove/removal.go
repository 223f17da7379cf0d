package remove

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// removal is one version that takes rows, on its way to the table's holder: a delete, an engine's commit, a settlement, or a step of
// an expiry or a purge. Its rows change while it catches up with the table. Whatever follows from them is worked out again by prepare.
type removal struct {
	*Remover
	tableName string
	// found has the rows. With found.Watch, it lands after none of the changes that are watched.
	found scan.Found
	entry commit.Entry
	// Unless where is nil, it also takes the rows that match it and have landed since.
	where []string
	// tombstones is nil unless it brings those of its rows.
	tombstones *tombstones
	// mayGiveUp, if set, returns nil if it may do without them for some damage.
	mayGiveUp func(damage error) error
	// predates says that it takes keys without them, since the cluster's format did not allow any.
	predates bool
	// purgedTo is set for a purge. It has the positions at which partitions are to start, and is empty before the last step.
	purgedTo map[int32]int64

	// starts is nil until entry's table.Expired has been worked out.
	starts *starts
	// isLarge says that it has one of Remover.large, and isPrepared that it holds room among those that are being sent.
	isLarge, isPrepared bool
}

// newRemoval must be followed by end.
func (r *Remover) newRemoval(tableName string, found scan.Found, e commit.Entry) *removal {
	t := r.tombstonesFor(found, e.Change.Kind)
	return &removal{Remover: r, tableName: tableName, found: found, entry: e, tombstones: t, predates: found.Winners && t == nil}
}

const (
	// Any removal may take smallRoom for its keys. Each of the few large ones may take largeRoom, and half of that for its uploads.
	smallRoom, largeRoom = 4 << 20, 64 << 20
	largeAtOnce          = 2
)

// reserve returns how much memory m may take for its keys, which may be less than it wants. It keeps that until it ends, so that no
// writer waits for it to get memory. One that grows large only while it catches up makes do with smallRoom, since
// those that it would wait for may be waiting for its room to send.
func (m *removal) reserve(ctx context.Context, wanted int64) (int64, error) {
	if wanted > smallRoom && !m.isLarge && !m.isPrepared {
		if err := m.large.Acquire(ctx, 1); err != nil {
			return 0, fmt.Errorf("%w: %w", table.ErrBusy, err)
		}
		m.isLarge = true
	}
	if m.isLarge {
		return largeRoom, nil
	}
	return smallRoom, nil
}

func (m *removal) end() {
	if m.isLarge {
		m.large.Release(1)
	}
}

// commitMarked is commit for a removal that a user has asked for. It also returns the record that has the entry's name.
func (m *removal) commitMarked(ctx context.Context, key []byte, authorize func() (string, error)) (receipt table.Receipt, landed table.Record, err error) {
	// The marker also tells a restore that this removal was begun, so it comes before the commit.
	id, change := m.found.Table, &m.entry.Change
	marker := table.NewMarkerKey(id, max(m.found.Epoch, m.Writes.Epoch()), m.found.Version)
	if err := m.Store.Put(ctx, marker, key); err != nil {
		return receipt, landed, errNotStored(err)
	}
	change.Removal.Marker = marker
	change.By, err = authorize()
	if err == nil {
		receipt, err = m.commit(ctx)
	}

	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), answerWait)
	defer cancel()
	if err == nil {
		if landed, err = m.landed(ctx, id, receipt.Version); err != nil && !errors.Is(err, table.ErrNameReused) {
			err = fmt.Errorf("%w: it has landed, but its record could not be read: %w", table.ErrOutcomeUnknown, err)
		}
	}
	receipt.Duplicate = err == nil && landed.Change.Removal.Marker != marker
	if receipt.Duplicate || err != nil && !errors.Is(err, table.ErrOutcomeUnknown) {
		_ = m.Store.Delete(ctx, []string{marker}) // if it stays, a restore may warn without cause
	}
	return receipt, landed, err
}

// commit lands the entry, with a removal of those of the rows found that are still there. For an update, that must be all of them.
func (m *removal) commit(ctx context.Context) (table.Receipt, error) {
	e := &m.entry
	if e.Write.Name == (table.Name{}) {
		e.Write.Name = table.Name{Kind: table.ByKey, Key: "auto-" + rand.Text()}
	} else {
		e.Began = table.StartOf(ctx).Epoch
	}
	if err := m.prepare(ctx); err != nil {
		return table.Receipt{}, err
	}
	sending, weight := m.sendingSmall, int64(min(m.found.Rows.Size()+table.PartsSize(e.Parts), table.MaxRemovalBytes))
	if weight > table.MaxInlineRows {
		sending = m.sendingLarge
	}
	if err := sending.Acquire(ctx, weight); err != nil {
		return table.Receipt{}, fmt.Errorf("%w: %w", table.ErrBusy, err)
	}
	defer sending.Release(weight)
	m.isPrepared = true
	e.Table, e.Generation = m.found.Table, m.found.Generation
	if e.ByConditions = m.where != nil || m.found.Watch != nil || m.tombstones != nil; e.ByConditions {
		asked := m.found.Rows
		if err := m.closeIn(ctx); err != nil {
			return table.Receipt{}, err
		}
		if m.found.Watch != nil {
			if conflict, err := m.conflicts(ctx, asked); err != nil {
				return table.Receipt{}, err
			} else if conflict {
				return m.unlessLanded(e, conflictOf(m.found.Watch))
			}
		}
	}
	if m.predates && m.mayWriteTombstones() { // The upgrade has been finished meanwhile. From table.FormatGivenUp on, the holder checks too.
		return table.Receipt{}, table.ErrStale
	}
	return m.send(ctx)
}

// send makes attempts, and catches up after each that is outdated.
func (m *removal) send(ctx context.Context) (table.Receipt, error) {
	e, found := &m.entry, &m.found
	for attempt := 1; ; attempt++ {
		// A stream of writes would outdate a delete by conditions every time, and a stream of small deletes a large removal.
		if e.ByConditions || found.Rows.Size() > table.MaxInlineRows && attempt > 1 {
			e.SearchedBelow, e.Hold = found.NextRow, holdFor(attempt)
		}
		asked := found.Rows
		if d := e.Change.Removal; d != nil {
			e.Change.Generation, d.Content, d.Rows, d.Seen = found.Generation, found.Content, found.Rows, found.Version
		}
		receipt, err := m.Writes.Commit(*e)
		if err == nil && !receipt.Duplicate && len(e.Parts) > 0 && m.Share != nil {
			m.Share([]table.Copy{{Table: e.Table, PartBytes: partBytes(e.Parts)}})
		}
		if attempt == 1 && !errors.Is(err, write.ErrOutdated) || err == nil || errors.Is(err, table.ErrNameReused) || errors.Is(err, table.ErrStale) {
			return receipt, err
		}
		if errors.Is(err, write.ErrOutdated) && attempt < maxAttempts {
			err = m.catchUp(ctx)
		}
		var conflict bool
		if settles := e.Change.Removal != nil && e.Change.Removal.SettledBelow > 0; err == nil && m.where == nil && !settles {
			conflict, err = m.conflicts(ctx, asked)
		}
		if err != nil {
			// An outdated attempt may still be in another holder's queue.
			return table.Receipt{}, fmt.Errorf("%w: %w", table.ErrOutcomeUnknown, err)
		}
		if conflict {
			return m.unlessLanded(e, conflictOf(found.Watch))
		}
	}
}

// prepare makes the entry fit the rows found, and stores what must be durable before its swap.
// After the first time new rows may be kept back, so it then does only what has changed.
func (m *removal) prepare(ctx context.Context) error {
	if err := m.noteExpired(ctx); err != nil {
		return err
	}
	changed, err := m.attach(ctx)
	if err != nil || m.LeaveSpare == nil || m.isPrepared && !changed {
		return err
	}
	return m.LeaveSpare(ctx, &m.entry.Change, m.entry.Parts)
}

func partBytes(parts []table.Write) (size int64) {
	for i := range parts {
		size += parts[i].File.Length
	}
	return size
}
