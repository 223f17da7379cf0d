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

const (
	// maxMakers bounds the living tokens in that list.
	maxMakers = 32
	// A maker that has ended stays in the list, since it may be the stolen one, but with only endedDigits of its hash.
	endedDigits = 12
	// maxMakersBytes has room for over a thousand tokens with short names, of which each has made the next.
	maxMakersBytes = 32 << 10
)

// makersOfNew returns the makers of a token that the secret by is about to make.
func (k *Keyring) makersOfNew(by string, holder Identity) (makers, error) {
	if holder.Name == "" {
		return "", nil
	}
	g, known, _ := k.lookUp(hash(by))
	if !known { // It has just been revoked.
		return "", ErrUnauthenticated
	}
	list, living := strings.Fields(string(g.shared.Value().makers)), 0
	for i, entry := range list {
		name, digits, _ := strings.Cut(entry, "=")
		if _, exists, _ := k.lookUp(digestOf(digits)); exists {
			living++
		} else {
			list[i] = shortEntry(name, digits)
		}
	}
	if living >= maxMakers {
		return "", table.Invalidf("token %s descends from %d others, which is the limit: make the new one with one of those", holder.Name, maxMakers)
	}
	all := strings.Join(append(list, holder.Name+"="+hexOf(hash(by)), ""), " ")
	if len(all) > maxMakersBytes {
		return "", table.Invalidf("token %s descends from too many others (%d): make the new one with the first admin token", holder.Name, len(list))
	}
	return makers(all), nil
}

// shortEntry returns how a maker's entry begins, whether or not the maker has ended.
func shortEntry(name, hash string) string { return name + "=" + hash[:min(len(hash), endedDigits)] }

// descendants returns what in the copy descends from maker: the names of single tokens by hash, and batches.
// Without its hash, any token of its name counts.
func (k *Keyring) descendants(maker catalog.TokenID) (singles map[string]string, batches []*batch) {
	singles, entry := map[string]string{}, shortEntry(maker.Name, maker.Hash)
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

// MadeBy returns the names of the tokens that descend from any token that has had a name, by this node's copy.
func (k *Keyring) MadeBy(name string) []string {
	return namesOf(k.descendants(catalog.TokenID{Name: name}))
}

// RevokeAndTrace is Revoke, and returns the names of the tokens that this one has made, and of theirs.
// With all, it revokes those too, even if this one has gone already.
func (k *Keyring) RevokeAndTrace(ctx context.Context, by, name string, all bool) (made []string, _ error) {
	if all {
		_ = k.load(ctx, time.Now()) // The token is revoked even if this fails, and revokeDescendants loads again.
	}
	maker, mayHaveMade, held := catalog.TokenID{Name: name}, true, false
	err := k.revoke(ctx, by, name, func(hash string) bool {
		g, known, _ := k.lookUp(digestOf(hash))
		maker.Hash, mayHaveMade, held = hash, !known || g.right == Admin, true
		if known && strings.Contains(" "+string(g.shared.Value().makers), " "+name+"=") { // A thief may have given the stolen token's name to a decoy.
			maker.Hash, mayHaveMade = "", true
		}
		return true
	})
	if all && !held && errors.Is(err, ErrNoSuchToken) {
		// An earlier attempt may have freed the name. The request then still means that token, and not all its namesakes.
		if maker.Hash, err = k.catalog.RevokedSinceStart(ctx, name); errors.Is(err, table.ErrOvertaken) {
			return nil, err
		} else if err != nil {
			return nil, errSomeMayBeLeft(err)
		}
		if err = ErrNoSuchToken; maker.Hash != "" {
			err = k.secure(ctx, maker.Hash, false, nil)
		}
	}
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
