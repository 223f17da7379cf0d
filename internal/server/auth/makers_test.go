package auth

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// family makes tokens, each by the admin token of another name.
type family struct {
	*testing.T
	*Keyring
	secrets map[string]string
}

func newFamily(t *testing.T) family {
	return family{t, NewKeyring("root", []byte("key"), &fakeCatalog{}), map[string]string{"first": "root"}}
}

func (f family) make(maker, name string) (err error) {
	f.secrets[name], err = f.Create(f.Context(), f.secrets[maker], &Token{Name: name, Right: Admin})
	return err
}

func (f family) chain(names ...string) {
	for i := 1; i < len(names); i++ {
		if err := f.make(names[i-1], names[i]); err != nil {
			f.Fatal(err)
		}
	}
}

func (f family) end(by, name string, all bool, wantMade, wantLeft []string) {
	f.Helper()
	made, err := f.RevokeAndTrace(f.Context(), f.secrets[by], name, all)
	var left []string
	for token := range f.List(f.Context()) {
		left = append(left, token.Name)
	}
	if slices.Sort(left); err != nil || !slices.Equal(made, wantMade) || !slices.Equal(left, wantLeft) {
		f.Fatalf("revoking %s gave %v and %v, and left %v", name, made, err, left)
	}
}

func TestAThiefHidesNoTokenByRevokingItsMaker(t *testing.T) {
	f := newFamily(t)
	f.chain("first", "stolen", "step", "hidden")
	f.chain("first", "not-stolen", "other")
	f.end("stolen", "step", false, []string{"hidden"}, []string{"hidden", "not-stolen", "other", "stolen"})
	f.end("first", "stolen", false, []string{"hidden"}, []string{"hidden", "not-stolen", "other"})
	f.end("first", "stolen", true, []string{"hidden"}, []string{"not-stolen", "other"})
}

func TestATokenDoesNotTakeItsNamesakesTokensAlong(t *testing.T) {
	f := newFamily(t)
	f.chain("first", "ops", "old")
	f.end("first", "ops", false, []string{"old"}, []string{"old"})
	f.chain("first", "ops", "new", "newer")
	f.end("new", "ops", true, []string{"new", "newer"}, []string{"old"})
}

func TestOnlyLivingMakersCountTowardTheLimit(t *testing.T) {
	f, names := newFamily(t), []string{"first"}
	for i := range maxMakers + 1 {
		names = append(names, fmt.Sprint("t", i))
	}
	f.chain(names...)
	if err := f.make(names[len(names)-1], "last"); !errors.Is(err, table.ErrInvalid) {
		t.Fatalf("a token past the limit got %v", err)
	}
	if err := errors.Join(f.Revoke(t.Context(), "root", "t3"), f.make(names[len(names)-1], "last")); err != nil {
		t.Fatal(err)
	}
}

func TestAThiefHidesNoTokenBehindADecoyOfTheStolenName(t *testing.T) {
	f := newFamily(t)
	f.chain("first", "stolen", "hidden")
	f.end("hidden", "stolen", false, []string{"hidden"}, []string{"hidden"})
	f.chain("hidden", "stolen")
	f.end("first", "stolen", true, []string{"hidden"}, nil)
}

func TestAThiefHidesNoTokenAtTheEndOfALongChain(t *testing.T) {
	f, last := newFamily(t), "stolen"
	f.chain("first", last)
	for i := range maxMakers + 2 {
		next := fmt.Sprint("t", i)
		f.chain(last, next)
		f.end(next, last, false, []string{next}, []string{next})
		last = next
	}
	f.end("first", "stolen", true, []string{last}, nil)
}

func TestEveryTokenOfALongSuccessionIsTracedOrNotMade(t *testing.T) {
	f, last := newFamily(t), "t0"
	f.chain("first", last)
	for i := 1; ; i++ {
		next := fmt.Sprint("t", i)
		if err := f.make(last, next); errors.Is(err, table.ErrInvalid) && i > 1000 {
			break
		} else if err != nil || i > maxMakersBytes/endedDigits {
			t.Fatalf("token %d got %v", i, err)
		}
		f.end("first", last, false, []string{next}, []string{next})
		if earlier := fmt.Sprint("t", i/2); !slices.Equal(f.MadeBy(earlier), []string{next}) {
			t.Fatalf("%s does not descend from %s", next, earlier)
		}
		last = next
	}
	f.end("first", "t500", true, []string{last}, nil)
}

func TestARepeatedRevocationMeansTheSameToken(t *testing.T) {
	f := newFamily(t)
	f.chain("first", "ops", "depot")
	f.end("first", "ops", false, []string{"depot"}, []string{"depot"})
	f.chain("first", "ops", "thief")
	ctx := table.WithStart(t.Context(), table.Start{Revision: f.catalog.(*fakeCatalog).revision})
	f.end("first", "ops", false, []string{"thief"}, []string{"depot", "thief"}) // as far as a first attempt has got
	for _, want := range [][]string{{"thief"}, nil} {
		made, err := f.RevokeAndTrace(ctx, "root", "ops", true)
		if spared := f.MadeBy("ops"); err != nil || !slices.Equal(made, want) || !slices.Equal(spared, []string{"depot"}) {
			t.Fatalf("it gave %v and %v, and spared %v", made, err, spared)
		}
	}
}
