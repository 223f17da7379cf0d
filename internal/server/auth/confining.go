package auth

import "maps"

// ConfiningColumns returns the columns by which a token's writes may have been given names of their own (see Identity.Space).
// They are those of the issuer's rules, and of every token that this node has seen since it started. Nothing may change the set.
func (k *Keyring) ConfiningColumns() map[string]bool {
	if columns := k.confining.Load(); columns != nil {
		return *columns
	}
	return nil
}

// noteConfining adds the columns of some new tokens. Only the goroutine that holds k.loading may call it.
func (k *Keyring) noteConfining(singles map[digest]grant, batches map[batchID]*batch) {
	known, added := k.ConfiningColumns(), map[string]bool{}
	note := func(g grant, isBound bool) {
		if column := g.shared.Value().column; column != "" && !isBound && g.right.includes(Append) && !known[column] {
			added[column] = true
		}
	}
	for _, g := range singles {
		note(g, g.identity().Producer != "")
	}
	for _, b := range batches {
		for i := range b.len() {
			if kind := b.kinds[b.kindOf(i)]; kind.shared.Value().column != "" && !known[kind.shared.Value().column] {
				note(kind, b.grant(i).identity().Producer != "")
			}
		}
	}
	if k.Issuer != nil && k.confining.Load() == nil {
		for i := range k.Issuer.rules {
			note(k.Issuer.rules[i].kind, k.Issuer.rules[i].Producer != nil)
		}
	}
	if len(added) > 0 || known == nil {
		maps.Copy(added, known)
		k.confining.Store(&added)
	}
}
