package auth

import (
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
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

func TestEachExpiryInABatchIsToldOnce(t *testing.T) {
	k, now, told := NewKeyring("admin", nil, nil), time.Now(), 0
	k.OnRevoked = func(string) { told++ }
	tokens := []*Token{{Name: "a", Right: Read, Expires: now.Add(time.Minute)}, {Name: "b", Right: Read}, {Name: "c", Right: Write, Expires: now.Add(3 * time.Minute)}}
	b, err := decodeBatch(catalog.TokenBatch{Record: encodeBatch(tokens, make([]string, len(tokens)))})
	if err != nil {
		t.Fatal(err)
	}
	k.batches[b.id()] = b
	for minutes, want := range []int{0, 1, 1, 2, 2} {
		if at := now.Add(time.Duration(minutes) * time.Minute); k.sweepDue(at) {
			k.tellOfExpiries(at)
		}
		if told != want {
			t.Fatalf("after %d minutes it has told of %d, not %d", minutes, told, want)
		}
	}
}
