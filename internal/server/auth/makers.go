package auth

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

// makers lists the tokens from which one descends, oldest first, each as "NAME=HASH" and a space. The first admin token is not among them.
// Each token has the whole list, so a thief who makes one token with another and revokes that one hides nothing.
type makers string

// maxMakers bounds that list. Tokens that have ended make room, so a token may make its own successor for ever.
const maxMakers = 32

// makersOfNew returns the makers of a token that the secret by is about to make.
func (k *Keyring) makersOfNew(by string, holder Identity) (makers, error) {
	if holder.Name == "" {
		return "", nil
	}
	g, known, _ := k.lookUp(hash(by))
	if !known { // It has just been revoked.
		return "", ErrUnauthenticated
	}
	list := strings.Fields(string(g.shared.Value().makers))
	if len(list) >= maxMakers {
		ended := len(list) - 1 // The newest goes, or a thief could push the stolen token out with a long chain.
		for ; ended >= 0; ended-- {
			_, digits, _ := strings.Cut(list[ended], "=")
			if _, exists, _ := k.lookUp(digestOf(digits)); !exists {
				break
			}
		}
		if ended < 0 {
			return "", table.Invalidf("token %s descends from %d others, which is the limit: make the new one with one of those", holder.Name, maxMakers)
		}
		list = slices.Delete(list, ended, ended+1)
	}
	return makers(strings.Join(append(list, holder.Name+"="+hexOf(hash(by)), ""), " ")), nil
}

// descendants returns what in the copy descends from maker: the names of single tokens by hash, and batches.
// Without its hash, any token of its name counts.
func (k *Keyring) descendants(maker catalog.TokenID) (singles map[string]string, batches []*batch) {
	singles, entry := map[string]string{}, maker.Name+"="+maker.Hash
	later := " " + entry
	descends := func(g grant) bool {
		list := string(g.shared.Value().makers)
		return strings.HasPrefix(list, entry) || strings.Contains(list, later)
	}
	k.mu.RLock() // for both, or a thief could slip from one kind to the other between them
	defer k.mu.RUnlock()
	for key, g := range k.grants {
		if descends(g) {
			singles[hexOf(key)] = g.name()
		}
	}
	for _, b := range k.batches {
		if descends(b.kinds[0]) {
			batches = append(batches, b)
		}
	}
	return singles, batches
}

func namesOf(singles map[string]string, batches []*batch) []string {
	names := slices.Collect(maps.Values(singles))
	for _, b := range batches {
		names = append(names, b.liveNames()...)
	}
	slices.Sort(names)
	return names
}

// RevokeAndTrace is Revoke, and returns the names of the tokens that this one has made, and of theirs.
// With all, it revokes those too, even if this one has gone already.
func (k *Keyring) RevokeAndTrace(ctx context.Context, by, name string, all bool) (made []string, _ error) {
	if all {
		_ = k.load(ctx, time.Now()) // The token is revoked even if this fails, and revokeDescendants loads again.
	}
	maker, mayHaveMade := catalog.TokenID{Name: name}, true
	err := k.revoke(ctx, by, name, func(hash string) bool {
		g, known, _ := k.lookUp(digestOf(hash))
		maker.Hash, mayHaveMade = hash, !known || g.right == Admin
		if known && strings.Contains(" "+string(g.shared.Value().makers), " "+name+"=") { // A thief may have given the stolen token's name to a decoy.
			maker.Hash, mayHaveMade = "", true
		}
		return true
	})
	if all && (err == nil || errors.Is(err, ErrNoSuchToken) || errors.Is(err, ErrNotNoted)) {
		made, failure := k.revokeDescendants(ctx, maker)
		if failure != nil || len(made) > 0 && errors.Is(err, ErrNoSuchToken) {
			err = failure
		}
		return made, err
	}
	if err != nil || !mayHaveMade {
		return nil, err
	}
	return namesOf(k.descendants(maker)), nil
}

// revokeDescendants goes on until a fresh copy shows none, since they may be making more meanwhile.
func (k *Keyring) revokeDescendants(ctx context.Context, maker catalog.TokenID) (made []string, unnoted error) {
	// Each is revoked by its hash, so it does not matter how late that is, or who has had its name.
	ctx = table.WithStart(ctx, table.Start{})
	for {
		if err := k.load(ctx, time.Now()); err != nil {
			return nil, errSomeMayBeLeft(err)
		}
		found, batches := k.descendants(maker)
		if len(found)+len(batches) == 0 {
			slices.Sort(made)
			return slices.Compact(made), unnoted
		}
		var group errgroup.Group
		group.SetLimit(maxRevokedAtOnce)
		made = append(made, namesOf(found, batches)...)
		for _, b := range batches {
			group.Go(func() error {
				err := k.change(ctx, string(k.admin), ErrNoSuchToken, func(catalog.TokenID) (catalog.TokenOutcome, error) { return k.removeBatch(ctx, b) })
				return k.secure(ctx, hexOf(b.key()), false, err)
			})
		}
		for hash, name := range found {
			// The asker has been checked, and may be one of these.
			group.Go(func() error { return k.revoke(ctx, string(k.admin), name, func(h string) bool { return h == hash }) })
		}
		if err := group.Wait(); errors.Is(err, ErrNotNoted) {
			unnoted = err
		} else if err != nil && !errors.Is(err, ErrNoSuchToken) {
			return nil, errSomeMayBeLeft(err)
		}
	}
}

// maxRevokedAtOnce is above maxChanging, because most of a revocation's time is its wait for the store.
const maxRevokedAtOnce = 4 * maxChanging

func errSomeMayBeLeft(cause error) error {
	return fmt.Errorf("%w: some of the tokens that it made may not be revoked yet: %v", table.ErrOutcomeUnknown, cause) //nolint:errorlint // the cause must not decide the status
}
