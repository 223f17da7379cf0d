package auth

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/issuer"
)

const testRules = `[
	{"claim": "groups", "has": "depots", "right": "append", "tables": ["default.scans"], "where": {"column": "depot", "claim": "depot_id"}},
	{"claim": "realm.roles", "has": "loader", "right": "write", "producer": {"claim": "sub"}},
	{"claim": "level", "has": 9, "right": "admin"}
]`

var admins = issuer.Claims{"level": 9}

// signedOn returns a Keyring that has its issuer's keys.
func signedOn(t testing.TB) (*Keyring, *issuer.Issuer) {
	provider := issuer.Start(time.Hour)
	t.Cleanup(provider.Close)
	k := NewKeyring("admin", nil, &fakeCatalog{records: map[string][]byte{}})
	var err error
	k.Issuer, err = NewIssuer(IssuerConfig{URL: provider.URL, Audience: issuer.Audience, Rules: []byte(testRules), CacheBytes: 128 << 20, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	k.Issuer.searches = rate.NewLimiter(0, searchBurst) // so that no test depends on how long it takes
	<-k.Issuer.refresh().done
	return k, provider
}

func expectOf(t *testing.T, k *Keyring, what, token string, want error) {
	t.Helper()
	for range 2 { // verified, and then remembered
		if _, err := k.Identify(token); !errors.Is(err, want) {
			t.Errorf("%s gets %v, not %v", what, err, want)
		}
	}
}

func TestTheFirstRuleThatMatchesCounts(t *testing.T) {
	k, provider := signedOn(t)
	depot := provider.Sign("van-1", issuer.Claims{"groups": []string{"all", "depots"}, "depot_id": 7, "level": 9})
	if id, err := k.Identify(depot); err != nil || id.Name != "oidc:van-1" || id.Where != (table.Where{Column: "depot", Value: "7"}) || k.NameOf(depot) != id.Name {
		t.Errorf("the depot is %+v, %v", id, err)
	}
	if k.Authorize(depot, Append|OwnRows, "scans") != nil || k.Authorize(depot, Append, "scans") == nil ||
		k.Authorize(depot, Append|OwnRows, "other") == nil || k.Authorize(depot, Read|OwnRows, "scans") == nil {
		t.Error("the depot has other rights than its rule gives")
	}
	loader := provider.Sign("job", issuer.Claims{"realm": issuer.Claims{"roles": []string{"loader"}}})
	if id, _ := k.Identify(loader); id.Name != "oidc:job" || id.Producer != "job" || k.Authorize(loader, Write, "any") != nil {
		t.Errorf("the loader is %+v", id)
	}
	for _, claims := range []issuer.Claims{
		{}, {"groups": "depots-old"}, {"groups": [][]string{{"depots"}}}, {"level": 90},
		{"groups": "depots", "level": 9}, {"groups": "depots", "depot_id": ""}, {"groups": "depots", "depot_id": []string{"york"}},
	} {
		expectOf(t, k, fmt.Sprint(claims), provider.Sign("s", claims), ErrForbidden)
	}
	if _, err := k.Create(t.Context(), provider.Sign("s", admins), &Token{Name: "lasting", Right: Read}); !errors.Is(err, ErrForbidden) {
		t.Errorf("a JWT makes a token: %v", err)
	}
}

func TestOnlyAValidJWTIsTaken(t *testing.T) {
	k, provider := signedOn(t)
	now := time.Now().Unix()
	for _, wrong := range []issuer.Claims{
		{"iss": "https://other.example"}, {"iss": nil}, {"aud": "other"}, {"aud": nil}, {"exp": nil}, {"exp": now}, {"exp": "soon"},
		{"nbf": now + 3600}, {"sub": nil}, {"sub": "a\nb"}, {"sub": strings.Repeat("s", 256)}, {"filler": strings.Repeat("s", maxJWT)},
	} {
		wrong["level"] = 9
		expectOf(t, k, fmt.Sprintf("%.80v", wrong), provider.Sign("s", wrong), ErrUnauthenticated)
	}
	valid := provider.Sign(strings.Repeat("s", 255), issuer.Claims{"level": 9, "aud": []string{"other", issuer.Audience}, "nbf": now + 30, "exp": int64(1) << 60})
	expectOf(t, k, "a valid one", valid, nil)

	parts, other := strings.Split(valid, "."), strings.Split(provider.Sign("other", admins), ".")
	header := func(text string) string { return base64.RawURLEncoding.EncodeToString([]byte(text)) }
	for what, forged := range map[string][]string{
		"other claims": {parts[0], other[1], parts[2]}, "another signature": {parts[0], parts[1], other[2]}, "no signature": {parts[0], parts[1], ""},
		"none": {header(`{"alg":"none"}`), parts[1], ""}, "HMAC": {header(`{"alg":"HS256"}`), parts[1], parts[2]}, "two parts": parts[:2],
	} {
		expectOf(t, k, what, strings.Join(forged, "."), ErrUnauthenticated)
	}
	if fetches := provider.Fetches.Load(); fetches != 1 {
		t.Errorf("the keys were fetched %d times", fetches)
	}
}

func TestARememberedJWTExpires(t *testing.T) {
	k, provider := signedOn(t)
	token := provider.Sign("s", admins)
	k.Issuer.keys.Load().verified.put(markOf(token), holder{names: "oidc:s", nameSize: 6, expires: time.Now().UnixMicro()}, time.Now())
	expectOf(t, k, "it", token, ErrExpired)
}

func TestARenewalKeepsThePrincipal(t *testing.T) {
	k, provider := signedOn(t)
	principal := func(subject string) string {
		token := provider.Sign(subject, admins)
		id, err := k.Identify(token)
		if err != nil {
			t.Fatal(err)
		}
		return IDOf(id.Principal(token))
	}
	if first := principal("a"); first != principal("a") || first == principal("b") {
		t.Error("the principal does not go by the subject")
	}
}

func TestKeysComeAndGo(t *testing.T) {
	k, provider := signedOn(t)
	old := provider.Sign("s", admins)
	expectOf(t, k, "the old key's", old, nil)

	provider.Down.Store(true)
	unseen := provider.Sign("s", admins)
	provider.AddKey()
	fresh := provider.Sign("s", admins)
	expectOf(t, k, "a new key's during an outage", fresh, table.ErrUnavailable)
	expectOf(t, k, "a known key's during an outage", unseen, nil)

	provider.Down.Store(false)
	expectOf(t, k, "the new key's", fresh, nil)
	provider.WithdrawKey()
	<-k.Issuer.refresh().done
	expectOf(t, k, "a withdrawn key's", old, ErrUnauthenticated)
	expectOf(t, k, "the other key's", fresh, nil)
}

func TestUnknownKeysCauseFewFetches(t *testing.T) {
	k, provider := signedOn(t)
	_, rest, _ := strings.Cut(provider.Sign("s", admins), ".")
	for i := range 100 {
		_, err := k.Identify(base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, `{"alg":"RS256","kid":"%d"}`, i)) + "." + rest)
		if i < searchBurst && !errors.Is(err, ErrUnauthenticated) || i >= searchBurst && !errors.Is(err, table.ErrUnavailable) {
			t.Fatalf("JWT %d gets %v", i, err)
		}
	}
	if fetches := provider.Fetches.Load(); fetches != 1+searchBurst {
		t.Errorf("the keys were fetched %d times", fetches)
	}
}

func TestDoubtfulSettingsAreRefused(t *testing.T) {
	const begin = `[{"claim": "c", "has": "v", "right": "read"`
	for _, rules := range []string{
		``, `[]`, `{}`, `[null]`, `[{"claim": "c", "right": "read"}]`, `[{"claim": "c", "has": "v"}]`, `[{"has": "v", "right": "read"}]`, begin + `}] []`,
		begin + `, "table": ["t"]}]`, begin + `, "tables": []}]`, begin + `, "tables": null}]`, begin + `, "tables": ["*"]}]`, begin + `, "where": null}]`,
		begin + `, "where": {}}]`, begin + `, "where": {"column": "d", "value": "york"}}]`, begin + `, "producer": {}}]`,
		begin + `, "right": "admin"}]`, begin + `, "Right": "admin"}]`, begin + `, "where": {"column": "d", "claim": "c", "column": "e"}}]`,
	} {
		if _, err := parseRules([]byte(rules)); err == nil {
			t.Errorf("%s is taken", rules)
		}
	}
	if _, err := parseRules([]byte("\ufeff" + begin + "}]\r\n")); err != nil {
		t.Errorf("a file from Windows: %v", err)
	}
	if _, err := parseRules([]byte(begin + "},\n\n]")); err == nil || !strings.Contains(err.Error(), "line 3") {
		t.Errorf("a comma too many: %v", err)
	}
	for address, allowed := range map[string]bool{
		"https://login.example": true, "http://localhost:1": true, "http://[::1]:1/realm": true,
		"http://login.example": false, "http://127.0.0.1.example": false, "login.example": false, "https://u:p@login.example": false,
	} {
		if err := CheckSignInURL(address); (err == nil) != allowed {
			t.Errorf("%s: %v", address, err)
		}
	}
}

// remember fills v as if so many depots had signed in, and returns their JWTs, which are all cut from one text.
func remember(v *verified, subjects, size int) func(int) string {
	random := make([]byte, 8*subjects+size)
	rand.Read(random)
	text := []byte(base64.RawURLEncoding.EncodeToString(random))
	for i := range subjects {
		copy(text[8*i:], "ey")
	}
	all, now := string(text), time.Now()
	token := func(i int) string { return all[8*i:][:size] }
	for i := range subjects {
		name := fmt.Sprintf("oidc:%036d", i)
		v.put(markOf(token(i)), holder{names: name, nameSize: uint16(len(name)), value: fmt.Sprint("depot-", i), expires: now.Add(time.Hour).UnixMicro()}, now)
	}
	return token
}

func TestTheOldestJWTsAreForgotten(t *testing.T) {
	const room, subjects = 4 << 20, 200_000
	v := newVerified(room)
	token, kept := remember(v, subjects, 100), 0
	for i := range subjects {
		h, known := v.get(markOf(token(i)))
		if known && (h.value != fmt.Sprint("depot-", i) || h.names != fmt.Sprintf("oidc:%036d", i)) || !known && i >= subjects-1000 {
			t.Fatalf("JWT %d is remembered as %+v", i, h)
		} else if known {
			kept++
		}
	}
	if kept > room/rememberedCost {
		t.Errorf("%d are kept", kept)
	}
}

// BenchmarkToken is one check of a token among a million, of which a write makes about five.
func BenchmarkToken(b *testing.B) {
	const subjects = 1_000_000
	check := func(b *testing.B, k *Keyring, token func(int) string) {
		b.ReportAllocs()
		for i := 0; b.Loop(); i++ {
			if err := k.Authorize(token(i/5*7919%subjects), Append|OwnRows, "scans"); err != nil {
				b.Fatal(err)
			}
		}
	}
	b.Run("stored", func(b *testing.B) {
		k, secrets := NewKeyring("admin", nil, &fakeCatalog{}), make([]string, 0, subjects)
		for len(secrets) < subjects {
			var id batchID
			rand.Read(id[:])
			tokens := make([]*Token, MaxBatch)
			for i := range tokens {
				tokens[i], secrets = &Token{Name: fmt.Sprintf("depot-%07d", len(secrets)), Right: Append, Tables: []string{"scans"}}, append(secrets, k.key.newSecretAt(id, i))
			}
			var err error
			if k.batches[id], err = decodeBatch(catalog.TokenBatch{Record: encodeBatch(tokens, secrets[len(secrets)-MaxBatch:])}); err != nil {
				b.Fatal(err)
			}
		}
		k.asked = time.Now().Add(time.Hour)
		check(b, k, func(i int) string { return secrets[i] })
	})
	b.Run("jwt", func(b *testing.B) {
		k, _ := signedOn(b)
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		token := remember(newVerifiedIn(k, 256<<20), subjects, 800)
		runtime.GC()
		runtime.ReadMemStats(&after)
		check(b, k, token)
		b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/subjects-11, "B/subject") // but for the JWTs themselves
	})
	b.Run("first sight", func(b *testing.B) {
		k, provider := signedOn(b)
		token := provider.Sign("s", admins)
		for b.ReportAllocs(); b.Loop(); {
			if _, err := k.Issuer.verify(token, markOf(token)); err != nil {
				b.Fatal(err)
			}
		}
	})
}

func newVerifiedIn(k *Keyring, room int64) *verified {
	k.Issuer.keys.Store(&keySet{verified: newVerified(room)})
	return k.Issuer.keys.Load().verified
}
