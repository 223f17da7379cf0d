package alter_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/alter"
)

// intended is a table for whose first generation another node has left an intent.
type intended struct {
	alter.Catalog
	alter.Notes
	root  table.Root
	until time.Time

	overtaken, claimed bool
}

func (i *intended) Claim(context.Context, catalog.Subject) error     { i.claimed = true; return nil }
func (i *intended) DropClaim(context.Context, catalog.Subject) error { i.claimed = false; return nil }

func (i *intended) IsClaimed(context.Context, catalog.Subject) (bool, error) { return i.claimed, nil }

func (i *intended) Supersede(context.Context, catalog.Subject) (catalog.Precedence, error) {
	return catalog.Precedence{Latest: !i.overtaken}, nil
}

func (*intended) AwaitStamp(context.Context) error { return nil }
func (*intended) AwaitLog(table.ID) error          { return nil }

func (*intended) Changing(context.Context, *table.Snapshot, table.Change) (func(), error) {
	return func() {}, nil
}

func (i *intended) EarlierIntents(context.Context, *table.Snapshot, catalog.Precedence) (int, error) {
	if time.Now().Before(i.until) {
		return 1, nil
	}
	return 0, nil
}

func (i *intended) Change(_ context.Context, _ table.ID, c table.Change, _ table.Epoch) (_ uint64, err error) {
	i.root, err = i.root.Apply(c)
	return 1, err
}

func TestOnlyAnAlterationThatIsStuckCostsAGeneration(t *testing.T) {
	for takes, want := range map[time.Duration]uint64{time.Second: 0, time.Hour: 1} {
		synctest.Test(t, func(t *testing.T) {
			i := &intended{root: table.Root{Name: "t"}, until: time.Now().Add(takes)}
			find := func() (table.Snapshot, error) { return table.Snapshot{ID: 1, Root: i.root}, nil }
			ctx := table.WithStart(t.Context(), table.Start{Revision: 1})
			_, err := alter.Alterer{Writes: i, Catalog: i, Notes: i}.Alter(ctx, "", find, func(s *table.Snapshot) (table.Change, error) {
				if s.Root.Generation != 0 {
					t.Error("the request would be refused for the generation that it has ended itself")
				}
				return table.Change{}, nil
			})
			if err != nil || i.root.Generation != want {
				t.Errorf("beside an alteration that takes %v, the generation is %d (%v)", takes, i.root.Generation, err)
			}
		})
	}
}

func (*intended) Intend(context.Context, *table.Snapshot, catalog.Precedence) (catalog.Precedence, error) {
	return catalog.Precedence{}, nil
}

func TestRequestsThatChangeNothingWaitOnceForAnOvertakenChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		i := &intended{root: table.Root{Name: "t"}, overtaken: true}
		request := func(plan alter.Plan) (time.Duration, error) {
			began := time.Now()
			_, err := alter.Alterer{Writes: i, Catalog: i, Notes: i}.Alter(table.WithStart(t.Context(), table.Start{Revision: 1}), "",
				func() (table.Snapshot, error) { return table.Snapshot{ID: 1, Root: i.root, Epoch: 1}, nil }, plan)
			return time.Since(began), err
		}
		if _, err := request(alter.Drop); !errors.Is(err, table.ErrOvertaken) {
			t.Fatal(err)
		}
		for n, waits := range []bool{true, false} {
			if took, err := request(func(*table.Snapshot) (table.Change, error) { return table.Change{}, nil }); err != nil || (took > 0) != waits {
				t.Errorf("request %d took %v (%v)", n, took, err)
			}
		}
	})
}

func TestAGenerationThatAnotherAttemptEndsDuringTheWaitStillCounts(t *testing.T) {
	for name, want := range map[string]uint64{"t": 0, "renamed": 1} {
		synctest.Test(t, func(t *testing.T) {
			i := &intended{until: time.Now().Add(time.Second)}
			find := func() (table.Snapshot, error) {
				if time.Now().Before(i.until) {
					return table.Snapshot{ID: 1, Root: table.Root{Name: "t"}}, nil
				}
				return table.Snapshot{ID: 1, Root: table.Root{Name: name, Generation: 1}}, nil
			}
			var seen uint64
			_, err := alter.Alterer{Writes: i, Catalog: i, Notes: i}.Alter(table.WithStart(t.Context(), table.Start{Revision: 1}), "", find,
				func(s *table.Snapshot) (table.Change, error) {
					seen = s.Root.Generation
					return table.Change{}, nil
				})
			if err != nil || seen != want {
				t.Errorf("with the name %s, the request saw generation %d (%v)", name, seen, err)
			}
		})
	}
}

// slowNotes is a store that takes so long over a note that the token is revoked meanwhile.
type slowNotes struct {
	alter.Notes
	revoked, withdrawn bool
}

func (n *slowNotes) Changing(context.Context, *table.Snapshot, table.Change) (func(), error) {
	n.revoked = true
	return func() { n.withdrawn = true }, nil
}

func TestAChangeWhoseTokenIsRevokedWhileItWaitsIsNotMade(t *testing.T) {
	i, notes, errRevoked := &intended{root: table.Root{Name: "t"}}, new(slowNotes), errors.New("revoked")
	ctx := alter.WithAuthorizer(t.Context(), func() error {
		if notes.revoked {
			return errRevoked
		}
		return nil
	})
	find := func() (table.Snapshot, error) { return table.Snapshot{ID: 1, Root: i.root, Epoch: 1}, nil }
	_, err := alter.Alterer{Writes: i, Catalog: i, Notes: notes}.Alter(ctx, "", find, alter.Drop)
	if !errors.Is(err, errRevoked) || i.root.Dropped != 0 || !notes.withdrawn {
		t.Errorf("it got %v, and left %+v and %+v", err, i.root, notes)
	}
}
