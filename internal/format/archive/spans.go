package archive

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/turntable-db/turntable/internal/table"
)

// span says that one producer's sequence numbers first to last have all landed.
type span struct {
	producer    hash
	first, last uint64
}

// spanOf gives all of a stream's names one span, since their places leave gaps and come round again.
func spanOf(n table.Name) span {
	if n.Kind == table.ByStream {
		n = n.End()
	}
	return span{hashOf(table.Name{Kind: n.Kind, Key: n.Key}), n.Sequence, n.Sequence}
}

func (s span) compare(t span) int {
	if c := s.producer.compare(t.producer); c != 0 {
		return c
	}
	return cmp.Compare(s.first, t.first)
}

// joinSpans returns any spans sorted and joined. The result never touch each other, so a
// producer that leaves no gaps takes one span however long it has been writing.
func joinSpans(all []span) []span {
	joined := make([]span, 0, len(all))
	for _, i := range sortedOrder(all, func(s *span) uint64 { return s.producer.hi }, func(a, b *span) int { return a.compare(*b) }) {
		joined = join(joined, all[i])
	}
	return joined
}

// join adds s to some joined spans, none of which comes after it.
func join(joined []span, s span) []span {
	if n := len(joined) - 1; n >= 0 && joined[n].producer == s.producer {
		if touches := s.first <= joined[n].last || s.first-1 == joined[n].last; touches {
			joined[n].last = max(joined[n].last, s.last)
			return joined
		}
	}
	return append(joined, s)
}

// unionOfSpans returns the union of two lists of joined spans. It may use the memory of spare.
func unionOfSpans(spare, a, b []span) []span {
	joined := slices.Grow(spare[:0], max(len(a), len(b)))
	for len(a)+len(b) > 0 {
		if len(a) == 0 || len(b) > 0 && b[0].compare(a[0]) < 0 {
			a, b = b, a
		}
		joined, a = join(joined, a[0]), a[1:]
	}
	return joined
}

const (
	spanSize      = 32
	spansPerBlock = summaryBlockBytes / spanSize
)

// spans is some joined spans as they are stored. They are searched without being decoded.
type spans []byte

func (ss spans) len() int { return len(ss) / spanSize }

func (ss spans) at(i int) span {
	b := ss[i*spanSize:][:spanSize]
	return span{hash{word(b, 0), word(b, 1)}, word(b, 2), word(b, 3)}
}

// before returns the place of the last span that does not start after s, or -1.
func (ss spans) before(s span) int {
	return sort.Search(ss.len(), func(i int) bool { return ss.at(i).compare(s) > 0 }) - 1
}

// hold reports whether the one-name span s is covered.
func (ss spans) hold(s span) bool {
	i := ss.before(s)
	return i >= 0 && ss.at(i).producer == s.producer && s.first <= ss.at(i).last
}

func (s span) encode(b []byte) []byte {
	return appendWords(b, s.producer.hi, s.producer.lo, s.first, s.last)
}

// writeSpans appends joined spans to out in blocks, and returns the first of each block.
func writeSpans(out *[]byte, joined []span) (fences spans) {
	for block := range slices.Chunk(joined, spansPerBlock) {
		start := len(*out)
		for _, s := range block {
			*out = s.encode(*out)
		}
		seal(out, start)
		fences = block[0].encode(fences)
	}
	return fences
}

// Spans and a bucket's entries come by the million, so they are arrays of 64-bit words and
// not tagged messages.
func appendWords(b []byte, words ...uint64) []byte {
	for _, w := range words {
		b = binary.BigEndian.AppendUint64(b, w)
	}
	return b
}

func word(b []byte, i int) uint64 { return binary.BigEndian.Uint64(b[8*i:]) }
