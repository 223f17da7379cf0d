package auth

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"time"
)

// List yields every token that has not expired, oldest first.
func (k *Keyring) List(ctx context.Context) iter.Seq2[Token, error] {
	return func(yield func(Token, error) bool) {
		if err := k.load(ctx, time.Now()); err != nil {
			yield(Token{}, err)
			return
		}
		batches, _ := k.allBatches()
		slices.SortFunc(batches, func(a, b *batch) int { return cmp.Compare(a.place, b.place) })
		batchesBefore := func(created int64) bool {
			for ; len(batches) > 0 && int64(batches[0].kinds[0].created) < created; batches = batches[1:] {
				b, now := batches[0], time.Now()
				for i := range b.len() {
					if g := b.grant(i); b.live(i) && !g.expired(now) && !yield(g.token(), nil) {
						return false
					}
				}
			}
			return true
		}
		for value, err := range k.catalog.Tokens(ctx) {
			var r record
			if err == nil {
				r, err = decode(value)
			}
			if err == nil && grantOf(&r.Token).expired(time.Now()) {
				continue
			}
			if !batchesBefore(r.Created.Unix()) || !yield(r.Token, err) || err != nil {
				return
			}
		}
		batchesBefore(math.MaxInt64)
	}
}

// ListAfter yields those whose names sort after a text, in that order. It searches the copy once for every step tokens.
func (k *Keyring) ListAfter(ctx context.Context, after string, step int) iter.Seq2[Token, error] {
	return func(yield func(Token, error) bool) {
		if err := k.load(ctx, time.Now()); err != nil {
			yield(Token{}, err)
			return
		}
		for {
			page := k.page(after, step)
			for _, g := range page {
				if after = g.name(); !yield(g.token(), nil) {
					return
				}
			}
			if len(page) < step {
				return
			}
		}
	}
}

func (k *Keyring) page(after string, limit int) (page []grant) {
	now, before := time.Now(), "\xff" // no name from there on can be in the page
	trim := func() {
		slices.SortFunc(page, func(a, b grant) int { return cmp.Compare(a.name(), b.name()) })
		if len(page) > limit {
			page, before = page[:limit], page[limit].name()
		}
	}
	offer := func(g grant) {
		if name := g.name(); name > after && name < before && !g.expired(now) {
			if page = append(page, g); len(page) > 2*limit {
				trim()
			}
		}
	}
	batches, _ := k.allBatches()
	for _, b := range batches {
		for i := b.from(after); i < b.len() && b.name(i) < before; i++ {
			if b.live(i) {
				offer(b.grant(i))
			}
		}
	}
	k.eachSingle(func(_ digest, g grant) { offer(g) })
	trim()
	return page
}
