// Package remove takes rows out of tables: those that match a client's conditions, or those that
// are too old for a table's retention rule. It also lands outside engines' commits, which name the
// rows that they remove, and may add others (edit.go).
//
// The search is an ordinary read, and takes no turn. Only the ids of the rows that it finds are
// committed, so the conditions stay in this node's memory. Rows that land meanwhile are searched
// too (catchup.go). Erasing the values is left to package maintain.
package remove

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// Scanner is what removing needs of *scan.Scanner.
type Scanner interface {
	Find(ctx context.Context, name, generation string, content table.Content, where func(*table.Root) ([]string, error)) (scan.Found, error)
	FindAll(ctx context.Context, name, generation string, content table.Content, where func(*table.Root) ([]string, error)) (scan.Found, error)
	Refresh(ctx context.Context, name string, old scan.Found) (scan.Found, error)
	FindNewer(ctx context.Context, name string, old scan.Found, where []string) (scan.Found, error)
	Shown(ctx context.Context, name string, old scan.Found) (scan.Found, error)
	WatchRows(ctx context.Context, name string, found scan.Found) error
	FindWrites(ctx context.Context, name string, old scan.Found) (scan.Found, error)
	CheckGuards(ctx context.Context, id table.ID, name string, w *scan.Watch) (table.RowID, error)
	FindUnwritten(ctx context.Context, name string, old scan.Found, ids *scan.KeyValues) (scan.Found, error)
	Tombstones(ctx context.Context, name string, q scan.TombstoneRequest, each func(rows.File, table.RowSet) error) error
	FindUnsettled(ctx context.Context, id table.ID, name string) (scan.Unsettled, error)
	Replaced(ctx context.Context, id table.ID, name string, gone table.RowSet) (bool, error)
}

// Writes is what it needs of *write.Service.
type Writes interface {
	Ready() error
	Epoch() table.Epoch
	Commit(commit.Entry) (table.Receipt, error)
	Recall(write.Write) (version uint64, _ error)
	Settle(ctx context.Context, w write.Write, meant table.ID) (write.Earlier, error)
	InFormerTables(_ context.Context, _ write.Write, bare bool) ([]write.Earlier, error)
}

// Catalog is what it needs of *catalog.Client.
type Catalog interface {
	ReadID(ctx context.Context, id table.ID, after uint64) (table.Snapshot, error)
}

// Archive is what it needs of *archive.Archive.
type Archive interface {
	History(ctx context.Context, snap table.Snapshot, after uint64) iter.Seq2[table.Record, error]
}

// Config holds a Remover's parts.
type Config struct {
	Scanner Scanner
	Writes  Writes
	Catalog Catalog
	Archive Archive
	Store   store.Store
	// Share tells a table's owner of rows that have landed. It must not block.
	Share func([]table.Copy)
	// Format, if set, returns the cluster's.
	Format func() table.Format
	// LeaveSpare, if set, is that of *write.Service.
	LeaveSpare func(context.Context, *table.Change, []table.Write) error
	// Expiring, if set, returns the table.Removal.Expired of an expiry of some rows.
	Expiring func(ctx context.Context, name string, found *scan.Found) (*table.Expired, error)
	// IDRoom, if set, is the node's.
	IDRoom *archive.IDRoom
}

// Remover is safe for concurrent use. Its errors are those of package table.
type Remover struct {
	Config
	// These bound the row ids on their way to holders, which share links with heartbeats. A semaphore
	// serves in order, so in a shared one a large removal that waits would hold up every table's small ones.
	sendingSmall, sendingLarge *semaphore.Weighted
	// unbounded is held by the one delete whose ids may take any amount of memory.
	unbounded *semaphore.Weighted
}

// New returns a Remover.
func New(c Config) *Remover {
	const room = 64 * table.MaxInlineRows
	return &Remover{
		Config: c, unbounded: semaphore.NewWeighted(1),
		sendingSmall: semaphore.NewWeighted(room), sendingLarge: semaphore.NewWeighted(table.MaxRemovalBytes + room),
	}
}

const (
	// maxAttempts is far more than is needed: once the holder keeps new rows back for it, an attempt is
	// outdated only if it is slow, or a checkpoint or a new holder came between it and the look at the table just before.
	maxAttempts = 20
	// answerWait bounds what is left to do once a version has landed.
	answerWait = 4 * time.Second
)

// Result is the answer to a delete.
type Result struct {
	table.Receipt
	Rows int64
	// Rejects is how many the table held after that version.
	Rejects int64
	// Former, unless it is empty, is the new name of the table that it landed in, which has been renamed since.
	Former string
}

// Request asks for a delete.
type Request struct {
	Table string
	// Unless Generation is empty, a table of any other is left alone, with scan.ErrAltered. The holder
	// lands a removal only in the generation that was searched, so the check cannot go stale.
	Generation string
	Content    table.Content
	Where      []string
	// RemoveKeys allows what checkNoUndo refuses.
	RemoveKeys bool
	// KeepCopies lets the rows go although their values may stay elsewhere in the table.
	KeepCopies bool
	// If Name is not zero, a repeat gets the first answer.
	Name table.Name
	// Authorize is asked once the search is over, and returns the name of the token.
	Authorize func() (by string, err error)
}

// Delete removes the rows, or the rejects, that match all the conditions, in one version.
func (r *Remover) Delete(ctx context.Context, q Request) (Result, error) {
	if len(q.Where) == 0 {
		return Result{}, table.Invalidf("a delete needs at least one where=COLUMN.OP.VALUE")
	}
	if err := r.Writes.Ready(); err != nil {
		return Result{}, err
	}
	// If the table is altered meanwhile, the conditions may mean something else, and are read again.
	var first table.ID
	find := r.Scanner.Find
	for range maxAttempts {
		found, err := find(ctx, q.Table, q.Generation, q.Content, func(root *table.Root) ([]string, error) { return q.Where, q.checkNoUndo(root) })
		switch {
		case errors.Is(err, scan.ErrAltered) && q.Generation == "":
			continue
		case isOver(err) && q.Generation != "" && q.Name != table.Name{}:
			return r.repeatInPastGeneration(ctx, q, err)
		case errors.Is(err, table.ErrInvalid) && found.Table != 0 && q.Name != table.Name{}:
			return r.repeatOfMisfit(ctx, q, found, err)
		case err != nil:
			return Result{}, err
		case first != 0 && found.Table != first:
			return Result{}, fmt.Errorf("%w: %s has just been dropped or renamed, and is now another table", table.ErrNotFound, q.Table)
		case first == 0 && table.StartOf(ctx).TooLongBefore(found.Epoch):
			return Result{}, table.ErrTooLate // The search has seen rows that were written long after it was asked for.
		}
		first = found.Table
		if found.Partial {
			if err := r.unbounded.Acquire(ctx, 1); err != nil {
				return Result{}, fmt.Errorf("%w: %w", table.ErrBusy, err)
			}
			defer r.unbounded.Release(1) // only once, since FindAll is never partial
			find = r.Scanner.FindAll
			continue
		}
		result, err := r.deleteFound(ctx, q, found)
		if !errors.Is(err, table.ErrStale) {
			return result, err
		}
	}
	return Result{}, table.ErrStale
}

// removalDigest is the same for all deletes and expiries, since a digest of a predicate could be guessed.
var removalDigest = table.Digest([]byte("a removal"))

func (r *Remover) deleteFound(ctx context.Context, q Request, found scan.Found) (Result, error) {
	if err := r.checkNotInFormer(ctx, q, found); err != nil {
		return Result{}, err
	}
	if q.mustAsk() {
		if err := r.checkCopies(ctx, found.Table, found.Rows, q.Where); errors.Is(err, table.ErrInvalid) && q.Name != (table.Name{}) {
			return r.repeatOfMisfit(ctx, q, found, err)
		} else if err != nil {
			return Result{}, err
		}
	}
	release, err := r.IDRoom.TakeToSend(found.Rows)
	if err != nil {
		return Result{}, err
	}
	defer release()
	key := []byte(rand.Text())
	t := r.tombstonesFor(found, table.Delete)
	if t != nil {
		t.mayLack = q.RemoveKeys
	}
	receipt, landed, err := r.commitMarked(ctx, q.Table, found, q.Where, t, key, q.Authorize, commit.Entry{
		Write:  table.Write{Name: q.Name, Digest: removalDigest},
		Change: table.Change{Kind: table.Delete, Removal: &table.Removal{Predicate: digest(key, q.Where)}},
	})
	if err == nil && receipt.Duplicate {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), answerWait)
		defer cancel()
		err = r.checkRepeat(ctx, landed.Change.Removal, q.Where, found)
	}
	if err != nil {
		return Result{}, err
	}
	return Result{Receipt: receipt, Rows: landed.Change.Removal.Count, Rejects: landed.Rejects.Held}, nil
}

// commitMarked is commit for a removal that a user has asked for. It also returns the record that has e's name.
func (r *Remover) commitMarked(ctx context.Context, tableName string, found scan.Found, where []string, t *tombstones, key []byte,
	authorize func() (string, error), e commit.Entry,
) (receipt table.Receipt, landed table.Record, err error) {
	// The marker also tells a restore that this removal was begun, so it comes before the commit.
	marker := table.NewMarkerKey(found.Table, max(found.Epoch, r.Writes.Epoch()), found.Version)
	if err := r.Store.Put(ctx, marker, key); err != nil {
		return receipt, landed, errNotStored(err)
	}
	e.Change.Removal.Marker = marker
	e.Change.By, err = authorize()
	if err == nil {
		receipt, err = r.commit(ctx, tableName, found, where, t, e)
	}

	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), answerWait)
	defer cancel()
	if err == nil {
		if landed, err = r.landed(ctx, found.Table, receipt.Version); err != nil && !errors.Is(err, table.ErrNameReused) {
			err = fmt.Errorf("%w: it has landed, but its record could not be read: %w", table.ErrOutcomeUnknown, err)
		}
	}
	receipt.Duplicate = err == nil && landed.Change.Removal.Marker != marker
	if receipt.Duplicate || err != nil && !errors.Is(err, table.ErrOutcomeUnknown) {
		_ = r.Store.Delete(ctx, []string{marker}) // if it stays, a restore may warn without cause
	}
	return receipt, landed, err
}

func errNotStored(cause error) error {
	return fmt.Errorf("%w: it cannot write to the store: %w", table.ErrUnavailable, cause)
}

// commit lands e, with a removal of those of the rows found that are still there. For an update, that must be all of them.
// Unless where is nil, it also removes the rows that match it and have landed since. With found.Watch, it lands after none of the changes that are watched.
// Unless t is nil, it brings the tombstones of the rows that it removes.
func (r *Remover) commit(ctx context.Context, tableName string, found scan.Found, where []string, t *tombstones, e commit.Entry) (table.Receipt, error) {
	if e.Write.Name == (table.Name{}) {
		e.Write.Name = table.Name{Kind: table.ByKey, Key: "auto-" + rand.Text()}
	} else {
		e.Began = table.StartOf(ctx).Epoch
	}
	if err := r.prepare(ctx, tableName, found, t, &e, true); err != nil {
		return table.Receipt{}, err
	}
	sending, weight := r.sendingSmall, int64(min(found.Rows.Size()+table.PartsSize(e.Parts), table.MaxRemovalBytes))
	if weight > table.MaxInlineRows {
		sending = r.sendingLarge
	}
	if err := sending.Acquire(ctx, weight); err != nil {
		return table.Receipt{}, fmt.Errorf("%w: %w", table.ErrBusy, err)
	}
	defer sending.Release(weight)
	e.Table, e.Generation = found.Table, found.Generation
	if e.ByConditions = where != nil || found.Watch != nil || t != nil; e.ByConditions {
		asked := found.Rows
		var err error
		if found, err = r.closeIn(ctx, tableName, found, where, t, &e); err != nil {
			return table.Receipt{}, err
		}
		if found.Watch != nil {
			if conflict, err := r.conflicts(ctx, tableName, e.Change.Kind, asked, found); err != nil {
				return table.Receipt{}, err
			} else if conflict {
				return r.unlessLanded(&e, conflictOf(found.Watch))
			}
		}
	}
	for attempt := 1; ; attempt++ {
		// A stream of writes would outdate a delete by conditions every time, and a stream of small deletes a large removal.
		if e.ByConditions || found.Rows.Size() > table.MaxInlineRows && attempt > 1 {
			e.SearchedBelow, e.Hold = found.NextRow, holdFor(attempt)
		}
		asked := found.Rows
		if d := e.Change.Removal; d != nil {
			e.Change.Generation, d.Content, d.Rows, d.Seen = found.Generation, found.Content, found.Rows, found.Version
		}
		receipt, err := r.Writes.Commit(e)
		if err == nil && !receipt.Duplicate && len(e.Parts) > 0 && r.Share != nil {
			r.Share([]table.Copy{{Table: e.Table, PartBytes: partBytes(e.Parts)}})
		}
		if attempt == 1 && !errors.Is(err, write.ErrOutdated) || err == nil || errors.Is(err, table.ErrNameReused) || errors.Is(err, table.ErrStale) {
			return receipt, err
		}
		if errors.Is(err, write.ErrOutdated) && attempt < maxAttempts {
			found, err = r.catchUp(ctx, tableName, found, where, t, &e)
		}
		var conflict bool
		if settles := e.Change.Removal != nil && e.Change.Removal.SettledBelow > 0; err == nil && where == nil && !settles {
			conflict, err = r.conflicts(ctx, tableName, e.Change.Kind, asked, found)
		}
		if err != nil {
			// An outdated attempt may still be in another holder's queue.
			return table.Receipt{}, fmt.Errorf("%w: %w", table.ErrOutcomeUnknown, err)
		}
		if conflict {
			return r.unlessLanded(&e, conflictOf(found.Watch))
		}
	}
}

// prepare stores what must be durable before e's swap. After the first time new rows may be kept back, so it then stores only what has changed.
func (r *Remover) prepare(ctx context.Context, tableName string, found scan.Found, t *tombstones, e *commit.Entry, first bool) error {
	changed, err := r.attach(ctx, tableName, found, t, e)
	if err != nil || r.LeaveSpare == nil || !first && !changed {
		return err
	}
	return r.LeaveSpare(ctx, &e.Change, e.Parts)
}

func partBytes(parts []table.Write) (size int64) {
	for i := range parts {
		size += parts[i].File.Length
	}
	return size
}

// landed returns the record of a removal.
func (r *Remover) landed(ctx context.Context, id table.ID, version uint64) (table.Record, error) {
	snap, err := r.Catalog.ReadID(ctx, id, version-1)
	if err != nil {
		return table.Record{}, err
	}
	for record, err := range r.Archive.History(ctx, snap, version-1) {
		if err != nil || record.Change.Removal != nil {
			return record, err
		}
		// A write whose body is what removalDigest was made from can have taken a delete's name.
		if record.Version == version && record.Kind == table.Append {
			return table.Record{}, table.ErrNameReused
		}
		break
	}
	return table.Record{}, fmt.Errorf("%w: version %d is no removal", table.ErrMalformed, version)
}

var (
	errTooOldToCompare = fmt.Errorf("%w, or too long ago to compare the two", table.ErrNameReused)
	errMarkerLost      = fmt.Errorf("%w: a delete with this name has landed, but the store has lost what would tell whether this is the same", table.ErrOutcomeUnknown)
)

// checkRepeat fails if a delete that landed had other conditions.
func (r *Remover) checkRepeat(ctx context.Context, first *table.Removal, where []string, matches scan.Found) error {
	if first.Content != matches.Content {
		return table.ErrNameReused
	}
	key, err := r.Store.Get(ctx, first.Marker, 0, -1)
	switch {
	case errors.Is(err, store.ErrNotFound):
		// The marker outlives the time for which a key must be remembered, but an idle table
		// remembers longer. The first answer will do only if it is true that no such row is left.
		if matches.Rows.IsEmpty() {
			return nil
		}
		if made, _ := table.EpochOf(first.Marker); matches.Epoch < made+table.NameEpochs {
			return errMarkerLost
		}
		return errTooOldToCompare
	case err != nil:
		return fmt.Errorf("%w: a delete with this name has landed, but could not be compared: %w", table.ErrOutcomeUnknown, err)
	case digest(key, where) != first.Predicate:
		return table.ErrNameReused
	}
	return nil
}

// digest does not depend on the order of the conditions.
func digest(key []byte, where []string) uint64 {
	mac := hmac.New(sha256.New, key)
	mac.Write(fmt.Appendf(nil, "%q", slices.Sorted(slices.Values(where))))
	return binary.BigEndian.Uint64(mac.Sum(nil))
}
