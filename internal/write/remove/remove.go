// Package remove takes rows out of tables: those that match a client's conditions, or those that
// are too old for a table's retention rule.
//
// The search is an ordinary read, and takes no turn. Only the ids of the rows that it finds are
// committed, so the conditions stay in this node's memory. Erasing the values is left to package
// maintain.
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

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
)

// Scanner is what removing needs of *scan.Scanner.
type Scanner interface {
	Find(ctx context.Context, name, generation string, content table.Content, where func(*table.Root) ([]string, error)) (scan.Found, error)
	Refresh(ctx context.Context, name string, old scan.Found) (scan.Found, error)
}

// Writes is what it needs of *write.Service.
type Writes interface {
	Ready() error
	Epoch() table.Epoch
	Remove(id table.ID, name table.Name, c table.Change) (table.Receipt, error)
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
}

// Remover is safe for concurrent use. Its errors are those of package table.
type Remover struct {
	Config
	// sending bounds the row ids on their way to holders, which share links with heartbeats.
	sending *semaphore.Weighted
}

// New returns a Remover.
func New(c Config) *Remover {
	return &Remover{Config: c, sending: semaphore.NewWeighted(table.MaxRemovalBytes + 64*table.MaxInlineRows)}
}

const (
	// maxAttempts is far more than is needed: an attempt is outdated only if a checkpoint or a new
	// holder came between it and the look at the table just before.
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
}

var errTooMany = table.Invalidf("the conditions match more scattered rows than one version can name, which is about a million; " +
	"add a condition, such as a range of time, and delete them in several steps")

// Request asks for a delete.
type Request struct {
	Table string
	// Unless Generation is empty, a table of any other is left alone, with scan.ErrAltered. The holder
	// lands a removal only in the generation that was searched, so the check cannot go stale.
	Generation string
	Content    table.Content
	Where      []string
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
	for range maxAttempts {
		found, err := r.Scanner.Find(ctx, q.Table, q.Generation, q.Content, func(*table.Root) ([]string, error) { return q.Where, nil })
		switch {
		case errors.Is(err, scan.ErrAltered) && q.Generation == "":
			continue
		case err != nil:
			return Result{}, err
		case first != 0 && found.Table != first:
			return Result{}, fmt.Errorf("%w: %s has just been dropped or renamed, and is now another table", table.ErrNotFound, q.Table)
		case found.Partial:
			return Result{}, errTooMany
		}
		first = found.Table
		result, err := r.deleteFound(ctx, q, found)
		if !errors.Is(err, table.ErrStale) {
			return result, err
		}
	}
	return Result{}, table.ErrStale
}

func (r *Remover) deleteFound(ctx context.Context, q Request, found scan.Found) (Result, error) {
	// The marker also tells a restore that this delete was begun, so it comes before the commit.
	key := []byte(rand.Text())
	removal := table.Removal{Marker: table.NewMarkerKey(found.Table, max(found.Epoch, r.Writes.Epoch()), found.Version), Predicate: digest(key, q.Where)}
	if err := r.Store.Put(ctx, removal.Marker, key); err != nil {
		return Result{}, fmt.Errorf("%w: it cannot write to the store: %w", table.ErrUnavailable, err)
	}
	var receipt table.Receipt
	by, err := q.Authorize()
	if err == nil {
		receipt, err = r.commit(ctx, q.Table, found, q.Name, table.Change{Kind: table.Delete, By: by, Removal: &removal})
	}

	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), answerWait)
	defer cancel()
	var landed table.Record
	if err == nil {
		if landed, err = r.landed(ctx, found.Table, receipt.Version); err != nil {
			err = fmt.Errorf("%w: it has landed, but its record could not be read: %w", table.ErrOutcomeUnknown, err)
		}
	}
	if errors.Is(err, table.ErrOutcomeUnknown) {
		return Result{}, err
	}
	if receipt.Duplicate = err == nil && landed.Change.Removal.Marker != removal.Marker; err != nil || receipt.Duplicate {
		_ = r.Store.Delete(ctx, []string{removal.Marker}) // if it stays, a restore may warn without cause
	}
	if receipt.Duplicate {
		err = r.checkRepeat(ctx, landed.Change.Removal, q.Where, found)
	}
	if err != nil {
		return Result{}, err
	}
	return Result{receipt, landed.Change.Removal.Count, landed.Rejects.Held}, nil
}

// commit lands a removal of those of the rows found that are still there.
func (r *Remover) commit(ctx context.Context, tableName string, found scan.Found, name table.Name, c table.Change) (table.Receipt, error) {
	if name == (table.Name{}) {
		name = table.Name{Kind: table.ByKey, Key: "auto-" + rand.Text()}
	}
	weight := int64(min(found.Rows.Size(), table.MaxRemovalBytes))
	if err := r.sending.Acquire(ctx, weight); err != nil {
		return table.Receipt{}, fmt.Errorf("%w: %w", table.ErrBusy, err)
	}
	defer r.sending.Release(weight)
	for attempt := 1; ; attempt++ {
		c.Generation, c.Removal.Content, c.Removal.Rows, c.Removal.Seen = found.Generation, found.Content, found.Rows, found.Version
		receipt, err := r.Writes.Remove(found.Table, name, c)
		if attempt == 1 && !errors.Is(err, write.ErrOutdated) || err == nil || errors.Is(err, table.ErrNameReused) || errors.Is(err, table.ErrStale) {
			return receipt, err
		}
		if errors.Is(err, write.ErrOutdated) && attempt < maxAttempts {
			found, err = r.Scanner.Refresh(ctx, tableName, found)
		}
		if err != nil {
			// An outdated attempt may still be in another holder's queue.
			return table.Receipt{}, fmt.Errorf("%w: %w", table.ErrOutcomeUnknown, err)
		}
	}
}

// landed returns the record of a delete.
func (r *Remover) landed(ctx context.Context, id table.ID, version uint64) (table.Record, error) {
	snap, err := r.Catalog.ReadID(ctx, id, version-1)
	if err != nil {
		return table.Record{}, err
	}
	for record, err := range r.Archive.History(ctx, snap, version-1) {
		if err != nil || record.Kind == table.Delete {
			return record, err
		}
		break
	}
	return table.Record{}, fmt.Errorf("%w: version %d is no delete", table.ErrMalformed, version)
}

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
		return fmt.Errorf("%w, or too long ago to compare the two", table.ErrNameReused)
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
