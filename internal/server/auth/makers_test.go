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
