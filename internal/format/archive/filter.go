package archive

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"github.com/turntable-db/turntable/internal/table"
)

// hash stands for a name in the archive. It is 128 bits of SHA-256, so that two names
// share one neither by chance nor by a client's design.
type hash struct{ hi, lo uint64 }

func hashOf(n table.Name) hash {
	var buf [160]byte
	b := binary.BigEndian.AppendUint64(append(buf[:0], byte(n.Kind)), n.Sequence)
	digest := sha256.Sum256(append(b, n.Key...))
	return hash{binary.BigEndian.Uint64(digest[:]), binary.BigEndian.Uint64(digest[8:])}
}

func (h hash) compare(g hash) int {
	if h.hi != g.hi {
		return cmp.Compare(h.hi, g.hi)
	}
	return cmp.Compare(h.lo, g.lo)
}

// scale maps x onto 0 … n-1, keeping its order.
func scale(x uint64, n int) int {
	i, _ := bits.Mul64(x, uint64(n))
	return int(i)
}

// FormatThirdLine lets a run's filter take three cache lines for a name. See journal/r7-dedup-without-lookups.md.
const FormatThirdLine = table.FormatContracts

// A run's Bloom filter is partitioned by hash into blocks that are fetched one by one. Within its block, a name
// sets one bit in each word of three cache lines. The first line rules out over 99% of other names, so asking a run costs one
// cache miss. All three are wrong about once in ten million. Older runs have two lines, which are wrong 18 times in a million.
const (
	bloomBitsPerLine = 12 // for each name
	lineBytes        = 64
	// summaryBlockBytes is the most that a block of a filter, or of spans, holds.
	summaryBlockBytes = 64 << 10
)

// lines returns in how many lines of p's filter a name sets bits.
func (p *Segment) lines() int {
	if p.ThirdLine {
		return 3
	}
	return 2
}

// bloomShape returns how many blocks p's filter has, and the size of each.
func (p *Segment) bloomShape() (blocks, size int64) {
	lines := 1 + p.Count*int64(p.lines())*bloomBitsPerLine/8/lineBytes
	blocks = ceilDiv(lines*lineBytes, summaryBlockBytes)
	return blocks, ceilDiv(lines, blocks) * lineBytes
}

func ceilDiv(a, b int64) int64 { return (a + b - 1) / b }

// probe is one of a name's lines, in a block of any size.
type probe struct {
	line uint64
	bits [lineBytes / 8]uint64
}

type probes [3]probe

// in returns those that count in a run's filter.
func (p *probes) in(run *Segment) []probe { return p[:run.lines()] }

func probesOf(h hash) (p probes) {
	scramble := func(i int) uint64 {
		x := h.lo + uint64(i)*(h.hi|1)
		x = (x ^ x>>32) * 0x9e3779b97f4a7c15
		x = (x ^ x>>29) * 0xbf58476d1ce4e5b9
		return x ^ x>>32
	}
	for i := range p {
		p[i].line = scramble(2 * i)
		x := scramble(2*i + 1)
		for w := range p[i].bits {
			p[i].bits[w], x = 1<<(x%64), x/64
		}
	}
	return p
}

// bloom is one block of a filter. It is used as it comes from the store, without a copy.
type bloom []byte

func (b bloom) line(p *probe) *[lineBytes]byte {
	return (*[lineBytes]byte)(b[lineBytes*scale(p.line, len(b)/lineBytes):])
}

func (b bloom) add(p []probe) {
	for i := range p {
		line := b.line(&p[i])
		for w, bit := range p[i].bits {
			binary.LittleEndian.PutUint64(line[8*w:], binary.LittleEndian.Uint64(line[8*w:])|bit)
		}
	}
}

func (b bloom) mayHold(p []probe) bool {
	for i := range p {
		if !b.has(&p[i]) {
			return false
		}
	}
	return true
}

// has is one expression, because a branch for each word would be mispredicted half the time.
func (b bloom) has(p *probe) bool {
	line, le := b.line(p), binary.LittleEndian
	return p.bits[0]&^le.Uint64(line[0:])|p.bits[1]&^le.Uint64(line[8:])|p.bits[2]&^le.Uint64(line[16:])|p.bits[3]&^le.Uint64(line[24:])|
		p.bits[4]&^le.Uint64(line[32:])|p.bits[5]&^le.Uint64(line[40:])|p.bits[6]&^le.Uint64(line[48:])|p.bits[7]&^le.Uint64(line[56:]) == 0
}

// writeBloom appends the filter of a run's entries, which are sorted and encoded, to out.
func writeBloom(out *[]byte, run *Segment, entries []byte) {
	blocks, size := run.bloomShape()
	for block := range int(blocks) {
		start := len(*out)
		*out = append(*out, make([]byte, size)...)
		for ; len(entries) > 0 && scale(word(entries, 0), int(blocks)) == block; entries = entries[entrySize:] {
			p := probesOf(hash{word(entries, 0), word(entries, 1)})
			bloom((*out)[start:]).add(p.in(run))
		}
		seal(out, start)
	}
}
