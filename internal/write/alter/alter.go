// Package alter changes a table's columns, name or settings for a user, whichever door the request came through.
package alter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/versionlog"
)

const (
	// maxAttempts bounds how often a change is made anew because another has overtaken it.
	maxAttempts = 32
	// catalogWait leaves time to answer within the 5 s that a cut-off node has.
	catalogWait = 4 * time.Second
)

// ErrColumnExists means that a column would get a name that another has.
var ErrColumnExists = errors.New("the table has this column already, in another shape")

// Writes is what this package needs of *write.Service.
type Writes interface {
	AwaitStamp(ctx context.Context) error
	AwaitLog(id table.ID) error
	Change(ctx context.Context, id table.ID, c table.Change, oldest table.Epoch) (uint64, error)
}

// Catalog is what it needs of *catalog.Client.
type Catalog interface {
	Order
	FreeAt(ctx context.Context, name string) (revision int64, err error)
	FreeOffset(ctx context.Context, name string, id table.ID, now table.Epoch) (int64, error)
	LastReleased(ctx context.Context, name string) (map[table.ID]int64, error)
	Topics(ctx context.Context, known *catalog.Topics) (*catalog.Topics, error)
	RequireFormat(ctx context.Context, needed table.Format, things string) error
	CheckRoom(ctx context.Context) error
	CheckColumns(ctx context.Context, columns table.Schema) error
	PadLog(ctx context.Context, root *table.Root) error
}

// Notes tells a later restore of what it could undo. See backup.Notes.
type Notes interface {
	Created(ctx context.Context, name string) error
	Changing(ctx context.Context, t *table.Snapshot, c table.Change) (withdraw func(), _ error)
}

// Alterer commits changes.
type Alterer struct {
	Writes  Writes
	Catalog Catalog
	Notes   Notes
	Scanner Scanner
}

type authorizerKey struct{}

// WithAuthorizer has every change under ctx ask authorize just before it is committed. A change may wait
// long for the store or for its turn, and its token may be revoked meanwhile.
func WithAuthorizer(ctx context.Context, authorize func() error) context.Context {
	return context.WithValue(ctx, authorizerKey{}, authorize)
}

// Plan returns the change to make to a table, or the zero Change if there is nothing to do.
// It is asked again whenever another alteration has landed first.
type Plan func(*table.Snapshot) (table.Change, error)

// Alter commits the change that plan makes for the table that find returns, in the name of the token by.
// It returns that table with the root and the version that the change gave it.
func (a Alterer) Alter(ctx context.Context, by string, find func() (table.Snapshot, error), plan Plan) (_ table.Snapshot, outcome error) {
	var first table.ID
	var at place
	var gaveWay bool
	defer func() { a.leave(ctx, at, outcome) }()
	for range maxAttempts {
		snap, err := find()
		if errors.Is(err, table.ErrNotFound) {
			return snap, a.AlreadyGone(ctx, versionlog.AnyTable, err)
		} else if err != nil {
			return snap, err
		}
		if first = cmp.Or(first, snap.ID); snap.ID != first {
			return snap, a.AlreadyGone(ctx, first, fmt.Errorf("%w: %s has just been dropped or renamed, and is now another table", table.ErrNotFound, snap.Root.Name))
		}
		change, root, refusal := a.prepare(ctx, by, &snap.Root, at.asMeant(snap), plan)
		if !at.entered && table.StartOf(ctx).Revision != 0 && !errors.Is(refusal, table.ErrUnavailable) {
			if changesNothing := refusal != nil || change.Kind == 0; changesNothing && !gaveWay && a.giveWay(ctx, snap.Root.Name) {
				gaveWay = true
				continue
			}
			if refusal != nil {
				change = table.Change{}
			}
			if err := a.enter(ctx, &at, by, snap, change.Kind); err != nil {
				return snap, err
			} else if !change.Kind.Alters() {
				continue // An earlier request may have landed since find.
			}
		}
		switch {
		case refusal != nil:
			return snap, refusal
		case change.Kind == 0:
			return snap, a.AlreadyMade(ctx, snap.ID)
		}
		if err := a.checkTurn(ctx, &at, snap); err != nil {
			return snap, err
		}
		version, err := a.commit(ctx, &snap, change)
		if errors.Is(err, table.ErrStale) || errors.Is(err, table.ErrExists) {
			continue
		} else if err != nil {
			return snap, err
		}
		snap.Root, snap.Head.Version = root, version
		return snap, nil
	}
	return table.Snapshot{}, table.ErrStale
}

// prepare returns the change that plan makes of seen, and the root that it would give.
func (a Alterer) prepare(ctx context.Context, by string, before *table.Root, seen *table.Snapshot, plan Plan) (table.Change, table.Root, error) {
	change, err := plan(seen)
	if err != nil || change.Kind == 0 {
		return change, table.Root{}, err
	}
	if change.Kind == table.AddColumn && change.Column.IsFilled() {
		change = Edit(before, []table.Change{change}) // That ends the generation, so no write can land later with the column unfilled.
	}
	if err := cmp.Or(a.noteFormerRescue(ctx, before, &change), a.keepKeyNames(ctx, &change)); err != nil {
		return change, table.Root{}, err
	}
	change.By, change.Generation = by, before.Generation
	// With OldName, the nodes are told of a change before it is acknowledged. That spares a Kafka
	// producer the error for a batch in which an added column's values had been rescued.
	if change.Kind.Alters() || change.Kind == table.AddColumn && !before.Intake.IsZero() {
		change.OldName = before.Name
	}
	root, err := a.try(ctx, before, change)
	if err == nil {
		err = a.checkCopies(ctx, *seen, &change, root)
	}
	return change, root, err
}

func (a Alterer) commit(ctx context.Context, t *table.Snapshot, change table.Change) (uint64, error) {
	var oldest table.Epoch
	if change.Kind == table.DropTable {
		oldest = change.Epoch // so that it lands in about the epoch that it records, or not at all
	}
	withdraw, err := a.Notes.Changing(ctx, t, change)
	if err != nil {
		return 0, err
	}
	if authorize, ok := ctx.Value(authorizerKey{}).(func() error); ok {
		if err := authorize(); err != nil {
			withdraw()
			return 0, err
		}
	}
	version, err := a.Writes.Change(ctx, t.ID, change, oldest)
	if err == nil {
		return version, nil
	}
	if err = table.AfterSubmitting(err); !errors.Is(err, table.ErrOutcomeUnknown) {
		withdraw()
	}
	return 0, err
}

// AlreadyMade must succeed before a change is acknowledged that a table is found to have. It may be the work of an earlier try.
func (a Alterer) AlreadyMade(ctx context.Context, id table.ID) error {
	if err := a.Writes.AwaitStamp(ctx); err != nil {
		return err
	}
	return a.Writes.AwaitLog(id)
}

// AlreadyDone returns refusal once the store has a stamp. It is for a change that finds missing what it would remove, or
// present what it would create. That may be the work of an earlier try, and its sender takes the refusal for success.
func (a Alterer) AlreadyDone(ctx context.Context, refusal error) error {
	return ifNoted(a.Writes.AwaitStamp(ctx), refusal)
}

// AlreadyGone is AlreadyDone for what a version removes: a table, its name or a column. That also needs the table's log.
func (a Alterer) AlreadyGone(ctx context.Context, id table.ID, refusal error) error {
	return ifNoted(a.AlreadyMade(ctx, id), refusal)
}

func ifNoted(unnoted, refusal error) error {
	if unnoted != nil {
		return fmt.Errorf("%w: %v, but the node could not note that in the store", table.ErrOutcomeUnknown, refusal) //nolint:errorlint // it must not decide the status
	}
	return refusal
}

// Created must succeed before a new table is acknowledged.
func (a Alterer) Created(ctx context.Context, name string) error {
	if err := a.Writes.AwaitStamp(ctx); err != nil {
		return err
	}
	// A restore believes that note, so it must not be of a creation that the catalog may yet forget.
	if err := a.Notes.Created(ctx, name); err != nil {
		return fmt.Errorf("%w: the table is made, but the store has no copy of its columns: %v", table.ErrOutcomeUnknown, err) //nolint:errorlint // the cause must not decide the status
	}
	return nil
}

// try returns the root after a change. The holder checks again; this spares it the requests that are plainly wrong, and says why.
func (a Alterer) try(ctx context.Context, before *table.Root, change table.Change) (table.Root, error) {
	if err := change.CheckColumnNames(); err != nil {
		return table.Root{}, err
	}
	if slices.ContainsFunc(change.Steps(), func(step table.Change) bool { return step.Loosens() }) {
		if err := a.Catalog.RequireFormat(ctx, table.FormatLoosening, "widenings that make a field optional"); err != nil {
			return table.Root{}, err
		}
	}
	root, err := before.Apply(change)
	if errors.Is(err, table.ErrExists) {
		return root, ErrColumnExists
	}
	if err == nil {
		err = a.checkManaged(ctx, before, &root, &change)
	}
	if err == nil {
		err = cmp.Or(root.CheckFilled(), root.Schema.CheckLoose(before.Schema))
	}
	if err == nil && before.Schema.CheckTwins() == nil {
		err = root.Schema.CheckTwins()
	}
	if err == nil && root.Schema.Format() > before.Schema.Format() {
		err = a.Catalog.CheckColumns(ctx, root.Schema)
	}
	// New columns take room in the catalog, and so does a new name, whose namespace stays.
	if err == nil && (!change.Kind.KeepsColumns() || root.Name != before.Name) {
		err = a.Catalog.CheckRoom(ctx)
	}
	if err == nil && !change.Kind.KeepsColumns() {
		err = a.Catalog.PadLog(ctx, &root)
	}
	return root, err
}

// Edit returns a change of a table's columns. Without steps it only ends the generation.
func Edit(root *table.Root, steps []table.Change) table.Change {
	return table.Change{Kind: table.EditTable, Edit: &table.Edit{Steps: steps, Annotations: root.Annotations, Former: root.Annotations}}
}

// Nothing is the Plan of a request that only settles the earlier ones.
func Nothing(*table.Snapshot) (table.Change, error) { return table.Change{}, nil }

// Drop is the Plan that drops a table.
func Drop(s *table.Snapshot) (table.Change, error) {
	return table.Change{Kind: table.DropTable, Alteration: table.Alteration{Epoch: s.Epoch}}, nil
}

// Name returns the Plan that renames a table, or brings a dropped one back under that name. Tokens name
// tables, so mayAdminister must allow the new name too: otherwise a token could put rows where it may not write.
func (a Alterer) Name(ctx context.Context, name string, mayAdminister func(name string) error) Plan {
	return func(s *table.Snapshot) (change table.Change, err error) {
		change.Kind, change.Name, change.Epoch = table.RenameTable, table.CanonicalName(name), s.Root.Dropped
		if s.Root.Dropped != 0 {
			change.Kind = table.UndropTable
		} else if change.Name == s.Root.Name {
			return table.Change{}, nil
		}
		if err := cmp.Or(table.CheckName(name), mayAdminister(change.Name)); err != nil {
			return change, err
		}
		ctx, cancel := context.WithTimeout(ctx, catalogWait)
		defer cancel()
		if change.FreeAt, err = a.Catalog.FreeAt(ctx, change.Name); err != nil {
			return change, err
		}
		if latest, err := a.Catalog.IsLatest(ctx, catalog.AboutFreeName(change.Name)); !latest {
			_ = a.Catalog.Claim(ctx, catalog.AboutTable(change.Name)) // See giveWay.
			return change, cmp.Or(err, table.ErrOvertaken)
		}
		free, err := a.Catalog.FreeOffset(ctx, change.Name, s.ID, s.Epoch)
		if change.Renumbering = s.NumberedFrom(free); err != nil || change.Renumbering != nil {
			return change, err
		}
		if free == 0 && s.Head.Position() == 0 {
			return change, nil
		}
		change.Renumbering, err = a.arrival(ctx, s, change.Name)
		return change, err
	}
}

// arrival returns nil if the name can't have consumers, or the table was the last to have it. They are its own then.
func (a Alterer) arrival(ctx context.Context, s *table.Snapshot, name string) (*table.Renumbering, error) {
	released, err := a.Catalog.LastReleased(ctx, name)
	if delete(released, 0); err != nil || catalog.WasLast(released, s.ID) { // 0 stands for what a restore has lost.
		return nil, err
	} else if len(released) == 0 {
		if all, err := a.Catalog.Topics(ctx, new(catalog.Topics)); err != nil || !all.LeadTo(name) {
			return nil, err
		}
	}
	return s.Arriving(), nil
}
