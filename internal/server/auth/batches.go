package auth

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

// maxBatchesSize bounds what batches take of a node's memory, and of the catalog. It has room for a million tokens with long names.
const maxBatchesSize = 128 << 20

// CreateAll is Create for up to MaxBatch tokens. It makes all of them or none.
func (k *Keyring) CreateAll(ctx context.Context, by string, tokens []*Token) (secrets []string, _ error) {
	if len(tokens) == 0 || len(tokens) > MaxBatch {
		return nil, table.Invalidf("the array must have from 1 to %d tokens", MaxBatch)
	}
	index := make(map[string]int, len(tokens)) // by name
	for i, t := range tokens {
		if err := k.fillIn(by, t); err != nil {
			return nil, fmt.Errorf("token %d: %w", i+1, err)
		}
		if _, twice := index[t.Name]; twice {
			return nil, table.Invalidf("the array has the name %s twice", t.Name)
		}
		index[t.Name], t.Created, t.makers = i, tokens[0].Created, tokens[0].makers
	}
	if err := k.checkFormat(ctx, tokens...); err != nil {
		return nil, err
	}
	var id batchID
	rand.Read(id[:])
	sorted := slices.SortedFunc(slices.Values(tokens), func(a, b *Token) int { return cmp.Compare(a.Name, b.Name) })
	secrets, inOrder := make([]string, len(tokens)), make([]string, len(tokens))
	for i, t := range sorted {
		inOrder[i] = k.key.newSecretAt(id, i)
		secrets[index[t.Name]] = inOrder[i]
	}
	value := encodeBatch(sorted, inOrder)
	if len(value) > catalog.MaxBatchBytes {
		return nil, table.Invalidf("these tokens take over %d KiB: make fewer at once", catalog.MaxBatchBytes>>10)
	}
	if err := k.checkRoom(ctx, len(value)); err != nil {
		return nil, err
	}
	names, taken := slices.Sorted(maps.Keys(index)), new(nameTaken)
	err := k.change(ctx, by, taken, func(asker catalog.TokenID) (catalog.TokenOutcome, error) {
		k.batching.Lock() // Of several at once, only one could succeed.
		defer k.batching.Unlock()
		began := time.Now()
		_ = k.load(ctx, began) // The catalog refuses a copy that is too old.
		checked, outcome, err := k.freeNames(ctx, asker, names, true, taken)
		if err != nil || outcome != catalog.TokenChanged {
			return outcome, err
		}
		outcome, err = k.catalog.PutTokenBatch(ctx, asker, checked, hex.EncodeToString(id[:]), value)
		if outcome == catalog.TokenCopyOld { // The next attempt loads twice, and needs slack. If this fails, it asks again.
			_ = k.catalog.YieldToBatch(ctx, 3*(time.Since(began)+contendedPause))
		}
		return outcome, err
	})
	if err = k.acknowledge(ctx, err); err != nil {
		return nil, err
	}
	return secrets, nil
}

func (k *Keyring) checkRoom(ctx context.Context, size int) error {
	all, _ := k.allBatches()
	for _, b := range all {
		size += b.size
	}
	if size > maxBatchesSize {
		return errTooMany
	}
	return k.catalog.CheckRoom(ctx)
}

// allBatches lets the caller search them without holding up requests. It also says how new they are.
func (k *Keyring) allBatches() ([]*batch, catalog.TokenCursor) {
	k.mu.RLock()
	defer k.mu.RUnlock()
	return slices.Collect(maps.Values(k.batches)), k.cursor
}

// inBatches returns the tokens that have any of some sorted names.
func inBatches(all []*batch, names []string) (found []catalog.TokenID) {
	for _, b := range all {
		if b.name(0) > names[len(names)-1] {
			continue
		}
		for i, rest := b.from(names[0]), names; i < b.len() && len(rest) > 0; i++ {
			name := b.name(i)
			for len(rest) > 0 && rest[0] < name {
				rest = rest[1:]
			}
			if len(rest) > 0 && rest[0] == name && b.live(i) {
				found = append(found, catalog.TokenID{Name: name, Hash: hexOf(b.hash(i)), Batch: b.place})
			}
		}
	}
	return found
}

// nameTaken is ErrTokenExists for one name.
type nameTaken struct{ name string }

func (e *nameTaken) Error() string { return ErrTokenExists.Error() + ": " + e.name }
func (*nameTaken) Unwrap() error   { return ErrTokenExists }

// freeNames looks for some sorted names in the copy's batches, and perhaps among its single tokens. It gives TokenChanged if all
// were free as of checked, and TokenCopyOld if it has revoked expired tokens that had them. Otherwise it fills in taken.
func (k *Keyring) freeNames(ctx context.Context, asker catalog.TokenID, names []string, singlesToo bool, taken *nameTaken) (checked catalog.TokenCursor, _ catalog.TokenOutcome, _ error) {
	all, checked := k.allBatches()
	holders := inBatches(all, names)
	if singlesToo {
		k.eachSingle(func(key digest, g grant) {
			if _, has := slices.BinarySearch(names, g.name()); has {
				holders = append(holders, catalog.TokenID{Name: g.name(), Hash: hexOf(key)})
			}
		})
	}
	if len(holders) == 0 {
		return checked, catalog.TokenChanged, nil
	}
	if k.load(ctx, time.Now()) != nil { // They may have been revoked through another node.
		return checked, catalog.TokenCopyOld, nil
	}
	for _, clock := range []func(context.Context) time.Time{ownClock, k.SlowestClock} {
		now := clock(ctx)
		for _, holder := range holders {
			if g, known, _ := k.lookUp(digestOf(holder.Hash)); known && !g.expired(now) {
				taken.name = holder.Name
				return checked, catalog.TokenNameRefused, nil
			}
		}
	}
	for _, holder := range holders {
		if outcome, err := k.remove(ctx, asker, holder); err != nil || outcome == catalog.TokenAskerRevoked {
			return checked, outcome, err
		}
	}
	return checked, catalog.TokenCopyOld, nil
}

// remove takes exactly this token out of the catalog.
func (k *Keyring) remove(ctx context.Context, asker, token catalog.TokenID) (catalog.TokenOutcome, error) {
	if token.Batch != "" {
		return k.catalog.RevokeInBatch(ctx, asker, token, []string{token.Name})
	}
	return k.catalog.RevokeToken(ctx, asker, token.Name, func(hash string) bool { return hash == token.Hash })
}

// removeByName is the catalog's RevokeToken, for a token that may be in a batch.
func (k *Keyring) removeByName(ctx context.Context, asker catalog.TokenID, name string, only func(hash string) bool) (catalog.TokenOutcome, error) {
	outcome, err := k.catalog.RevokeToken(ctx, asker, name, only)
	if err != nil || outcome != catalog.TokenNameRefused {
		return outcome, err
	}
	if err := k.load(ctx, time.Now()); err != nil {
		return 0, err
	}
	all, _ := k.allBatches()
	if found := inBatches(all, []string{name}); len(found) > 0 && only(found[0].Hash) {
		return k.remove(ctx, asker, found[0])
	}
	return outcome, nil
}

func (k *Keyring) removeBatch(ctx context.Context, b *batch) (catalog.TokenOutcome, error) {
	return k.catalog.RevokeInBatch(ctx, catalog.TokenID{}, catalog.TokenID{Hash: hexOf(b.key()), Batch: b.place}, b.liveNames())
}

func (k *Keyring) endedBatches(now time.Time) []*batch {
	all, _ := k.allBatches()
	return slices.DeleteFunc(all, func(b *batch) bool { return !b.ended(now) })
}

// updateBatches brings them up to date, but for the changes' revocations. It needs k.mu.
func (k *Keyring) updateBatches(made map[batchID]*batch, changes *catalog.TokenChanges) {
	if changes.Whole {
		for id, b := range k.batches {
			if made[id] == nil {
				k.endInBatch(b.key())
			}
		}
	}
	for _, digits := range changes.Tombstones {
		key := digestOf(digits)
		k.endInBatch(key)
		if id, _ := addressOf(key); made[id] != nil {
			if i, has := made[id].find(key); has {
				made[id].revoke(i)
			}
		}
	}
	for id, b := range made {
		if old := k.batches[id]; old == nil {
			k.batches[id] = b
		} else if b.len() < old.len() {
			k.replaceBatch(old, b)
		}
	}
}

// endInBatch takes a token or a whole batch out of the copy, and reports whether the copy has that batch. It needs k.mu.
func (k *Keyring) endInBatch(key digest) bool {
	id, _ := addressOf(key)
	b := k.batches[id]
	if b == nil {
		return false
	}
	if i, has := b.find(key); has && b.live(i) {
		b.revoke(i)
		k.noteRevoked(b.hash(i), b.grant(i))
	} else if key == b.key() {
		k.endBatch(b)
	}
	return true
}

// maxNamed bounds the tokens of whole batches that one load also names one by one.
// A batch's own name ends all keys that have it. Only those from a node or a store of 57518ada lack it.
const maxNamed = 4096

func (k *Keyring) endBatch(b *batch) {
	delete(k.batches, b.id())
	if slices.ContainsFunc(b.kinds, func(g grant) bool { return g.right.includes(Read) }) {
		k.noteRevoked(b.key(), grant{right: Read})
	}
	for i := range b.len() {
		if b.live(i) && k.named < maxNamed {
			k.named++
			k.noteRevoked(b.hash(i), b.grant(i))
		}
		b.revoke(i)
	}
}
