package commit

import (
	"iter"

	"github.com/turntable-db/turntable/internal/table"
)

// leastChains is how many chains a byAttempt has at least, once it has any.
const leastChains = 64

// byAttempt finds the queue's entries. With Go's map, which scatters them and never shrinks after a backlog, that was a third of the
// machine's work on a hot table's write (journal/r7-swaps-behind-each-other.md). Here an origin's attempts lie side by side, in their order.
type byAttempt struct {
	chains []*waiting // linked by sameChain. They are a power of two, and most are empty.
	count  int
}

func (b *byAttempt) len() int { return b.count }

// linkTo returns the place that points to an attempt's entry, or else the nil that ends its chain.
func (b *byAttempt) linkTo(id table.Attempt) **waiting {
	link := b.chainOf(id)
	for *link != nil && (*link).Write.Attempt != id {
		link = &(*link).sameChain
	}
	return link
}

// chainOf scatters runs of serial numbers, since a group may get only every so many of its origin's.
func (b *byAttempt) chainOf(id table.Attempt) **waiting {
	const runBits, golden = 5, 0x9e3779b97f4a7c15
	start := (uint64(id.Origin)*golden + id.Serial>>runBits) * golden >> 32
	return &b.chains[(start+id.Serial)&uint64(len(b.chains)-1)]
}

// get returns an attempt's entry, or nil.
func (b *byAttempt) get(id table.Attempt) *waiting {
	if b.count == 0 {
		return nil
	}
	return *b.linkTo(id)
}

// add takes an entry whose attempt has none.
func (b *byAttempt) add(w *waiting) {
	if b.count++; 4*b.count > len(b.chains) {
		b.resize(max(2*len(b.chains), leastChains))
	}
	b.link(w)
}

func (b *byAttempt) link(w *waiting) {
	chain := b.chainOf(w.Write.Attempt)
	w.sameChain, *chain = *chain, w
}

func (b *byAttempt) remove(w *waiting) {
	link := b.linkTo(w.Write.Attempt)
	assert(*link == w, "only a queued entry is dropped")
	*link, w.sameChain, b.count = w.sameChain, nil, b.count-1
}

// shrink is for now and then. It halves a table that is far too large.
func (b *byAttempt) shrink() {
	if len(b.chains) > max(64*b.count, leastChains) {
		b.resize(len(b.chains) / 2)
	}
}

func (b *byAttempt) resize(chains int) {
	old := *b
	b.chains = make([]*waiting, chains)
	for w := range old.all() {
		b.link(w)
	}
}

// all allows the entry at hand to be removed.
func (b *byAttempt) all() iter.Seq[*waiting] {
	return func(yield func(*waiting) bool) {
		for _, w := range b.chains {
			for w != nil {
				next := w.sameChain
				if !yield(w) {
					return
				}
				w = next
			}
		}
	}
}
