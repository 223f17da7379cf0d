package auth

import (
	"slices"
	"testing"
	"time"
)

func TestEveryNodeTellsOfARevokedTokenThatCouldHaveKeys(t *testing.T) {
	shared := new(fakeCatalog)
	here, there := NewKeyring("admin", nil, shared), NewKeyring("admin", nil, shared)
	var told []string
	there.OnRevoked = func(id string) { told = append(told, id) }
	ok := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	secrets := map[string]string{}
	for name, right := range map[string]Right{"etl": Write, "depot": Append, "kept": Read} {
		secret, err := here.Create(t.Context(), "admin", &Token{Name: name, Right: right})
		ok(err)
		secrets[name] = secret
	}
	ok(there.load(t.Context(), time.Now()))
	ok(here.Revoke(t.Context(), "admin", "etl"))
	ok(here.Revoke(t.Context(), "admin", "depot"))
	ok(there.load(t.Context(), time.Now()))
	if want := []string{IDOf(secrets["etl"])}; !slices.Equal(told, want) {
		t.Errorf("told of %v, want %v", told, want)
	}
}
