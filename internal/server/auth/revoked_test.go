package auth

import (
	"encoding/hex"
	"fmt"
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

func TestWholeBatchesAreToldByTheNamesThatTheirTokensShare(t *testing.T) {
	k, told := NewKeyring("admin", nil, nil), map[string]bool{}
	k.OnRevoked = func(id string) { told[id] = true }
	var samples []string
	for n := range 10 {
		id, tokens, secrets := batchID{1, byte(n)}, make([]*Token, MaxBatch), make([]string, MaxBatch)
		for i := range tokens {
			tokens[i], secrets[i] = &Token{Name: fmt.Sprintf("d%d-%04d", n, i), Right: Read}, k.key.newSecretAt(id, i)
		}
		b, err := decodeBatch(catalog.TokenBatch{Place: placeOf(id), Record: encodeBatch(tokens, secrets)})
		if err != nil {
			t.Fatal(err)
		}
		k.batches[id], samples = b, append(samples, secrets[MaxBatch-1])
		k.endInBatch(b.key())
	}
	for _, secret := range samples {
		if !told[ArrayOf(secret)] {
			t.Errorf("nothing ends the keys of %s", secret)
		}
	}
	if len(told) != maxNamed+len(samples) || !told[IDOf(samples[0])] || ArrayOf(k.key.newSecret()) != "" {
		t.Errorf("it has told of %d", len(told))
	}
}

func placeOf(id batchID) string {
	place := hex.EncodeToString(id[:])
	for len(catalog.BatchID(place)) < catalog.BatchIDDigits {
		place = "0" + place
	}
	return place
}
