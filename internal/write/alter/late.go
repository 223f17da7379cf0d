package alter

import (
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

// Once a request that carries a revision has been answered, no change that began before it may land. A change that
// ends the generation sees to that by itself. Any other request supersedes the earlier ones (see catalog.Subject).
// One of those may have passed that check already. The request then waits for it, and failing that ends the generation.

const (
	// intentWait spares a table's followers the end of its generation where a change is merely under way.
	intentWait = 2 * time.Second
	intentPoll = 25 * time.Millisecond
	// turnWait has room for the two round trips in which a far client sends an overtaken alteration anew.
	turnWait = 800 * time.Millisecond
)

// Order is the part of Catalog that keeps requests in order.
type Order interface {
	Supersede(ctx context.Context, subject catalog.Subject) (catalog.Precedence, error)
	IsLatest(ctx context.Context, subject catalog.Subject) (bool, error)
	Intend(ctx context.Context, t *table.Snapshot, before catalog.Precedence) (catalog.Precedence, error)
	WithdrawIntent(ctx context.Context, t *table.Snapshot) error
	EarlierIntents(ctx context.Context, t *table.Snapshot, precedence catalog.Precedence) (int, error)
	Claim(ctx context.Context, subject catalog.Subject) error
	IsClaimed(ctx context.Context, subject catalog.Subject) (bool, error)
	DropClaim(ctx context.Context, subject catalog.Subject) error
}

// place is where one request stands among those about its table. The zero value is that of a request which has not entered.
type place struct {
	catalog.Precedence
	entered  bool
	intent   *table.Snapshot // the table for which it has left one
	waited   *table.Snapshot // the table before the request waited for earlier changes
	changing string          // the name of the table, once the request has a change for it
}

// giveWay is for a request that changes nothing. A stream of those would overtake a far client's alteration every time, so they wait
// for one that has claimed its turn. Only fairness depends on that, so a failure of the catalog is left for enter to find.
func (a Alterer) giveWay(ctx context.Context, name string) (waited bool) {
	subject := catalog.AboutTable(name)
	ctx, cancel := context.WithTimeout(ctx, turnWait+turnWait/4)
	defer cancel()
	for deadline := time.Now().Add(turnWait); time.Now().Before(deadline); time.Sleep(intentPoll) {
		if claimed, _ := a.Catalog.IsClaimed(ctx, subject); !claimed {
			return waited
		}
		waited = true
	}
	_ = a.Catalog.DropClaim(ctx, subject) // One that stays costs the next request a wait.
	return true
}

// Finding returns find for a request about a canonical name. Before it says that there is no such table, it supersedes the
// earlier requests about that name, and looks again. One of those may be a drop, whose sender now asks for an undrop.
func (a Alterer) Finding(ctx context.Context, name string, find func() (table.Snapshot, error)) func() (table.Snapshot, error) {
	return func() (table.Snapshot, error) {
		if t, err := find(); !errors.Is(err, table.ErrNotFound) || table.StartOf(ctx).Revision == 0 {
			return t, err
		}
		a.giveWay(ctx, name)
		ctx, cancel := context.WithTimeout(ctx, catalogWait)
		defer cancel()
		for _, subject := range []catalog.Subject{catalog.AboutTable(name), catalog.AboutFreeName(name)} {
			if _, err := a.Catalog.Supersede(ctx, subject); err != nil {
				return table.Snapshot{}, err
			}
		}
		return find()
	}
}

// enter supersedes the earlier requests. change is the kind that this one is about to submit, or 0.
func (a Alterer) enter(ctx context.Context, p *place, by string, t table.Snapshot, change table.Kind) (err error) {
	if p.entered = true; change != 0 {
		// One that is overtaken must not end the generation, which its client is about to send again. That attempt settles the earlier ones.
		if err = a.intend(ctx, p, t); err == nil && !p.Latest {
			return a.checkTurn(ctx, p, t)
		}
	} else {
		inCatalog, cancel := context.WithTimeout(ctx, catalogWait)
		defer cancel()
		p.Precedence, err = a.Catalog.Supersede(inCatalog, catalog.AboutTable(t.Root.Name))
	}
	if err != nil || change.Alters() || t.Root.Dropped != 0 { // A dropped table takes no version but the one that brings it back.
		return err
	}
	if stuck, err := a.awaitIntents(ctx, p, &t); err != nil || !stuck {
		return err
	}
	end := Edit(&t.Root, nil)
	end.By, end.Generation, end.OldName = by, t.Root.Generation, t.Root.Name
	if _, err := a.commit(ctx, &t, end); err != nil && !errors.Is(err, table.ErrStale) {
		return fmt.Errorf("%w: an earlier change of the table may still land: %v", table.ErrUnavailable, err) //nolint:errorlint // it must not decide the status
	}
	return nil
}

// intend leaves an intent for t's generation, unless the request has one, or is no longer the latest.
func (a Alterer) intend(ctx context.Context, p *place, t table.Snapshot) (err error) {
	if p.intent != nil && p.intent.Root.Generation == t.Root.Generation {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	if p.Precedence, err = a.Catalog.Intend(ctx, &t, p.Precedence); p.Latest {
		p.intent = &t
	}
	return err
}

// checkTurn must succeed before each attempt at a change. An intent holds only for the generation in which it was left.
func (a Alterer) checkTurn(ctx context.Context, p *place, t table.Snapshot) error {
	if p.changing = t.Root.Name; p.Latest {
		if err := a.intend(ctx, p, t); err != nil {
			return err
		}
	}
	if p.entered && !p.Latest {
		return table.ErrOvertaken
	}
	return nil
}

// awaitIntents waits for as long as the earlier changes keep ending.
func (a Alterer) awaitIntents(ctx context.Context, p *place, t *table.Snapshot) (stuck bool, _ error) {
	var deadline time.Time
	for fewest := math.MaxInt; ; time.Sleep(intentPoll) {
		inCatalog, cancel := context.WithTimeout(ctx, catalogWait)
		left, err := a.Catalog.EarlierIntents(inCatalog, t, p.Precedence)
		cancel()
		if left > 0 {
			p.waited = t
		}
		if left < fewest {
			fewest, deadline = left, time.Now().Add(intentWait)
		}
		if err != nil || left == 0 || time.Now().After(deadline) {
			return left > 0, err
		}
	}
}

// leave is told how the request has ended.
func (a Alterer) leave(ctx context.Context, p place, outcome error) {
	if !p.entered || errors.Is(outcome, table.ErrOutcomeUnknown) {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), intentWait/2)
	defer cancel()
	if p.intent != nil {
		_ = a.Catalog.WithdrawIntent(ctx, p.intent) // One that stays costs a later request a wait and a version.
	}
	switch subject := catalog.AboutTable(p.changing); { // See giveWay.
	case p.changing == "":
	case !p.Latest:
		_ = a.Catalog.Claim(ctx, subject)
	case outcome == nil:
		_ = a.Catalog.DropClaim(ctx, subject)
	}
}

// asMeant returns a table as the request's conditions are to see it. A generation that has been ended during its wait, with nothing
// else changed, still counts as the present one. This request may have ended it, or an earlier attempt that was waiting too.
func (p place) asMeant(t table.Snapshot) *table.Snapshot {
	if p.waited != nil && t.Root.Generation == p.waited.Root.Generation+1 && sameDefinition(&t.Root, &p.waited.Root) {
		t.Root.Generation--
	}
	return &t
}

func sameDefinition(a, b *table.Root) bool {
	return a.Name == b.Name && a.Dropped == b.Dropped && a.LastField == b.LastField && a.Rules == b.Rules &&
		a.Annotations.Equal(b.Annotations) && reflect.DeepEqual(a.Schema, b.Schema) && reflect.DeepEqual(a.Intake, b.Intake)
}
