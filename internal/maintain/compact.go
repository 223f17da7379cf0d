package maintain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

// commitAttempts is with how many checkpoints the results of compactions are offered before they are given up.
const commitAttempts = 3

type laneState uint8

const (
	idle    laneState = iota // there are no compactions
	running                  // they are being uploaded, and only their goroutines may touch their results
	waiting                  // their results wait for the table's next checkpoint, which saves a PUT
	offered                  // the running checkpoint has their results
)

// lane takes one batch of a table's compactions at a time. Maintainer.mu guards it.
type lane struct {
	state       laneState
	compactions []*compaction
	through     uint64 // the last version in their files
	attempts    int
	backoff     backoff
	lead        lead
}

// reset makes the lane idle.
func (l *lane) reset() { *l = lane{backoff: l.backoff, lead: l.lead} }

// expiring reports whether a result can wait no longer: the epoch that it is named after has begun.
func (l *lane) expiring(now table.Epoch) bool {
	return l.state == waiting && slices.ContainsFunc(l.compactions, func(c *compaction) bool { return now >= c.epoch() })
}

// offer returns the results that a checkpoint should bring in. It gives up those that have come
// too late, which would get the whole checkpoint refused.
func (l *lane) offer(now, leadEpochs table.Epoch) []*compaction {
	if l.state != waiting {
		return nil
	}
	if slices.ContainsFunc(l.compactions, func(c *compaction) bool { return c.epoch() != 0 && c.epoch().ClosedAt(now) }) {
		l.lead.after(false, now, leadEpochs)
		l.reset()
		return nil
	}
	l.state, l.attempts = offered, l.attempts+1
	return l.compactions
}

// settle takes the outcome of a checkpoint.
func (l *lane) settle(err error, now, leadEpochs table.Epoch) {
	switch {
	case l.state != offered:
	case err != nil && l.attempts < commitAttempts:
		l.state = waiting
	default:
		l.lead.after(err == nil, now, leadEpochs)
		l.reset()
	}
}

// startCompactions must be called with mu held.
func (m *Maintainer) startCompactions(ctx context.Context, t *tableState, done *outcome) {
	m.startIndexing(ctx, t, done)
	if t.small.state != idle {
		return // Their inputs are still in the manifest. The checkpoint that replaces them plans again.
	}
	var small, large []*compaction
	for _, content := range table.Contents {
		if m.makingRoom.Load() && done.manifest.Of(content).Removed.Erasing.Since == 0 {
			continue // The copies would take the checkpoints' room.
		}
		moreSmall, moreLarge := m.Limits.forMemory(done.leastMemory).compactionsHiding(done.manifest.Of(content), &done.hidden[content], t.large.through)
		for _, c := range slices.Concat(moreSmall, moreLarge) {
			c.content = content
		}
		small, large = append(small, moreSmall...), append(large, moreLarge...)
	}
	soon := time.Now().Add(time.Duration(m.Limits.GraceEpochs) * m.EpochLength)
	small = slices.DeleteFunc(small, func(c *compaction) bool { return m.Limits.wasted(c, done.snap.Root.Retention, soon) })
	if large == nil && t.large.state == idle && !t.renewalAsked.IsZero() {
		if large = m.affordable(m.Limits.renewals(done, small), 0); len(large) == 0 {
			large, t.renewalAsked = nil, time.Time{}
		}
	}
	// Copies go last. The checkpoint that brings in the others plans them again.
	slots := m.largeCompactions
	if large == nil && t.large.state == idle {
		slots = m.indexSlots // They have no deadline, and so need not take the memory of several at once.
		for _, c := range m.affordable(done.copies, store.NearlyFull) {
			if !takes(small, c.from) {
				large = append(large, c)
			}
		}
	}
	var through uint64
	for _, c := range large {
		through = max(through, c.base.Files[c.to-1].Last)
	}
	now := time.Now()
	if small != nil && !t.small.backoff.until.After(now) {
		t.small.state = running
		m.start(func() { m.runLane(ctx, t, &t.small, &done.snap, small, m.smallCompactions) })
	}
	if large != nil && !t.large.backoff.until.After(now) {
		t.large.state, t.large.through = running, through
		t.large.lead.allowFor(large[0].bytes(), m.EpochLength)
		m.start(func() { m.runLane(ctx, t, &t.large, &done.snap, large, slots) })
	}
}

// runLane uploads the results of compactions, and leaves those that it could make for the next
// checkpoint. A later one plans the others again.
func (m *Maintainer) runLane(ctx context.Context, t *tableState, l *lane, snap *table.Snapshot, batch []*compaction, slots *semaphore.Weighted) {
	errs, began := m.compactSome(ctx, snap, batch, slots, l.lead.extra)
	var made []*compaction
	for i, c := range batch[:len(errs)] {
		if !m.note("compaction", t.id, errs[i]) {
			made = append(made, c)
		} else if l == &t.large {
			break // A final file after the gap would make the files in it final too.
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	l.backoff.after(errors.Join(errs...), m.EpochLength)
	if made == nil {
		l.reset()
		return
	}
	l.state, l.compactions, l.lead.began = waiting, made, began
	// One more manifest is little beside a large file, and the next of them should not wait.
	// Writes may be waiting for a repair, loads for a renewal, and erasure has a deadline.
	if t.backlog.start(t.id, time.Now()); l != &t.small || !t.renewalAsked.IsZero() || slices.ContainsFunc(made, func(c *compaction) bool { return c.erases }) {
		t.backlog.hurry(t.id, time.Now())
	}
}

// compactSome does the first compactions of a batch, and returns the outcome of each. It starts no
// more once the first is half through its lead, so that a result never ages behind a queue.
func (m *Maintainer) compactSome(ctx context.Context, snap *table.Snapshot, batch []*compaction, slots *semaphore.Weighted,
	extraLead table.Epoch,
) (errs []error, began table.Epoch) {
	starts, stop := context.WithCancel(ctx)
	defer stop()
	var uploads sync.WaitGroup
	defer uploads.Wait()
	all := make([]error, len(batch))
	for i, c := range batch {
		if slots.Acquire(starts, 1) != nil {
			return all[:i], began
		}
		if i == 0 {
			began = m.Node.Epoch()
			time.AfterFunc(time.Duration(m.Limits.LeadEpochs)*m.EpochLength/2, stop)
		}
		c.extraLead = extraLead
		uploads.Go(func() {
			defer slots.Release(1)
			all[i] = contain.Run(func() error { return m.compact(ctx, new(snap.Of(c.content)), c) })
		})
	}
	return all, began
}

// compact does the work of c, and leaves its result in it. The schema in snap is new
// enough, because snap was read after every version in c's inputs.
func (m *Maintainer) compact(ctx context.Context, snap *table.Snapshot, c *compaction) (err error) {
	defer tuning.Busy()()
	ctx = c.withPurpose(ctx)
	if c.drops != "" {
		return nil
	}
	if x := c.index; x != nil {
		x.places, err = m.Indexer.Index(ctx, snap.ID, m.namer(snap, c.extraLead, lookupFolder, "filters"), x.files)
		return err
	}
	if !c.ofFiles {
		newKey := m.namer(snap, c.extraLead, indexFolder, "index")
		if c.series == archive.History {
			newKey = m.namer(snap, c.extraLead, historyFolder, "history")
		}
		switch {
		case c.sign:
			c.segment, err = m.Archive.Sign(ctx, c.base, c.series, c.from, newKey)
		case c.rebuild:
			c.segment, err = m.Archive.Rebuild(ctx, c.base, c.series, c.from, newKey)
		default:
			c.segment, err = m.Archive.Compact(ctx, c.base, c.series, c.from, c.to, c.final, newKey)
		}
		return err
	}
	if c.sorts {
		c.file, err = m.Sort(ctx, snap.ID, snap.Root, m.namer(snap, c.extraLead, dataFolder, table.SortedExtension), *c.files()[0].LiveOrSelf())
		m.metrics.compactedBytes.Add(float64(c.file.Size))
		return err
	}
	without := c.without
	if c.live {
		if without, err = m.deletedFrom(ctx, c); err != nil {
			return err
		}
	}
	rows := rowsIn(c.files()) - without.Len()
	if without.IsEmpty() {
		c.file, err = m.compactRows(ctx, snap, c.extraLead, c.files(), nil, rows)
		return err
	}
	c.file, err = m.Rows.Rewrite(ctx, snap.ID, snap.Root, m.namer(snap, c.extraLead, dataFolder, "parquet"), c.files(), without)
	if err == nil && c.file.Rows != rows {
		return fmt.Errorf("%s has %d rows, but should have %d", c.file.Object, c.file.Rows, rows)
	}
	m.metrics.compactedBytes.Add(float64(c.file.Size))
	return err
}
