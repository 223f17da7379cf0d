package catalog_test

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
)

func tokenID(name string) catalog.TokenID {
	return catalog.TokenID{Name: name, Hash: fmt.Sprintf("%x", sha256.Sum256([]byte(name)))}
}

// tokenCopy is a node's copy of tokens whose records are their hashes.
type tokenCopy struct {
	cursor catalog.TokenCursor
	hashes map[string]bool
}

func (k *tokenCopy) refresh(t *testing.T, c *catalog.Client) catalog.TokenChanges {
	t.Helper()
	changes, err := c.TokenChanges(t.Context(), k.cursor)
	must(t, err)
	if k.cursor = changes.Cursor; changes.Whole || k.hashes == nil {
		k.hashes = map[string]bool{}
	}
	for _, record := range changes.Made {
		k.hashes[string(record)] = true
	}
	for _, hash := range changes.Revoked {
		delete(k.hashes, hash)
	}
	return changes
}

func TestCopiesOfTheTokensCatchUpFromAnywhere(t *testing.T) {
	defer catalog.UseTokenPages(64, 8)()
	c := open(t)
	changed := func(outcome catalog.TokenOutcome, err error) {
		if outcome != catalog.TokenChanged || err != nil {
			t.Errorf("got %v, %v", outcome, err)
		}
	}
	put := func(id catalog.TokenID) { changed(c.PutToken(t.Context(), catalog.TokenID{}, id, []byte(id.Hash))) }
	revoke := func(name string) { changed(c.RevokeToken(t.Context(), catalog.TokenID{}, name, nil)) }
	var eager, asleep, fresh, restored tokenCopy
	put(tokenID("early"))
	asleep.refresh(t, c)
	revoke("early")

	const makers, each = 32, 160 // what is left takes two reads
	want := map[string]bool{}
	var group sync.WaitGroup
	for m := range makers {
		for i := range each {
			if i%8 != 0 {
				want[tokenID(fmt.Sprint(m, "-", i)).Hash] = true
			}
		}
		group.Go(func() {
			for i := range each {
				if put(tokenID(fmt.Sprint(m, "-", i))); i%8 == 7 {
					revoke(fmt.Sprint(m, "-", i-7))
				}
			}
		})
	}
	done := make(chan struct{})
	go func() { group.Wait(); close(done) }()
	for running := true; running; eager.refresh(t, c) {
		select {
		case <-done:
			running = false
		default:
		}
	}
	asleep.refresh(t, c)
	fresh.refresh(t, c)
	if changes := eager.refresh(t, c); changes.Whole || len(changes.Made)+len(changes.Revoked) > 0 {
		t.Errorf("with no change, %d records were sent", len(changes.Made))
	}

	settings, err := c.Settings(t.Context(), "")
	must(t, err)
	if revocations := len(settings) - 2*len(want) - 1; revocations > makers*each/8/2 {
		t.Errorf("%d revocations are kept", revocations)
	}
	other := open(t)
	must(t, other.Overwrite(t.Context(), catalog.Contents{Cluster: "c", Epoch: 9, Settings: settings}))
	restored.refresh(t, other)
	for name, k := range map[string]tokenCopy{"eager": eager, "asleep": asleep, "fresh": fresh, "restored": restored} {
		if !maps.Equal(k.hashes, want) {
			t.Errorf("the %s copy has %d tokens, want %d", name, len(k.hashes), len(want))
		}
	}
	changed(other.RevokeToken(t.Context(), catalog.TokenID{}, "0-1", nil))
	if changes := restored.refresh(t, other); !slices.Contains(changes.Revoked, tokenID("0-1").Hash) || len(changes.Made) > len(want)/4 {
		t.Errorf("after one revocation, %d records and %d revocations were sent", len(changes.Made), len(changes.Revoked))
	}
}

func TestAChangeToTheTokensChecksItsNameAndItsAsker(t *testing.T) {
	c, ctx, admin := open(t), t.Context(), tokenID("admin")
	expect := func(want catalog.TokenOutcome) func(catalog.TokenOutcome, error) {
		return func(got catalog.TokenOutcome, err error) {
			if t.Helper(); got != want || err != nil {
				t.Errorf("got %v, %v; want %v", got, err, want)
			}
		}
	}
	expect(catalog.TokenChanged)(c.PutToken(ctx, catalog.TokenID{}, admin, nil))
	expect(catalog.TokenChanged)(c.PutToken(ctx, admin, tokenID("depot"), nil))
	expect(catalog.TokenNameRefused)(c.PutToken(ctx, admin, tokenID("depot"), nil))
	expect(catalog.TokenNameRefused)(c.RevokeToken(ctx, admin, "no-one", nil))
	expect(catalog.TokenNameRefused)(c.RevokeToken(ctx, admin, "admin", func(hash string) bool { return hash != admin.Hash }))
	expect(catalog.TokenChanged)(c.RevokeToken(ctx, admin, "admin", nil))
	// Nor does it help the old admin if its name is given to a new token.
	for _, digit := range "0f" {
		expect(catalog.TokenAskerRevoked)(c.PutToken(ctx, admin, tokenID("heir"), nil))
		expect(catalog.TokenChanged)(c.PutToken(ctx, catalog.TokenID{}, catalog.TokenID{Name: "admin", Hash: string(slices.Repeat([]rune{digit}, 64))}, nil))
		expect(catalog.TokenAskerRevoked)(c.PutToken(ctx, admin, tokenID("heir"), nil))
		expect(catalog.TokenAskerRevoked)(c.RevokeToken(ctx, admin, "depot", nil))
		expect(catalog.TokenChanged)(c.RevokeToken(ctx, catalog.TokenID{}, "admin", nil))
	}
}
