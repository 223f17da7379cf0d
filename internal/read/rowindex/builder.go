package rowindex

import (
	"encoding/binary"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

const (
	// Pairs are first divided into parts by their top bits. Each part is then sorted within the CPU's own cache.
	partBits = 8
	parts    = 1 << partBits
	seenBits = 12
)

// Builder makes one run. It takes about nine bytes for each row until then.
type Builder struct {
	about About
	shift int
	// A pair is a key with a granule in place of its lowest bits.
	pairs [parts][]uint64
	// seen has some of the last pairs, so that a value which many rows have gets about one for each granule.
	seen [1 << seenBits]uint64
}

// NewBuilder takes all that is known about the run but its Rows, and about how many those will be.
func NewBuilder(about About, rows int64) *Builder {
	b := &Builder{about: about, shift: about.granuleShift()}
	each := int(rows/parts + rows/parts/16 + 16)
	room := make([]uint64, each*parts)
	for i := range b.pairs {
		b.pairs[i] = room[i*each:][:0:each]
	}
	b.seen[0] = 1 << 63 // Zero is a pair, whose place this is.
	return b
}

// Add takes the keys of some rows, in the order of their ids. It passes over those that are outside the run.
func (b *Builder) Add(keys []uint64, ids []int64) {
	for i, key := range keys {
		id := table.RowID(ids[i])
		if id < b.about.First || id >= b.about.End {
			continue
		}
		b.about.Rows++
		pair := key&^granuleMask | uint64(id-b.about.First)>>b.shift
		if seen := &b.seen[pair>>(64-seenBits)]; *seen != pair {
			part := &b.pairs[pair>>(64-partBits)]
			*seen, *part = pair, append(*part, pair)
		}
	}
}

// Finish returns the run. It calls yield now and then.
func (b *Builder) Finish(yield func()) *Run {
	total := 0
	for _, part := range b.pairs {
		total += len(part)
	}
	partBuckets := max((total+parts*bucketSlots-1)/(parts*bucketSlots), 1)
	r := &Run{About: b.about, buckets: parts * partBuckets}
	offsets := offsetSize * (r.buckets + 1)
	r.data = make([]byte, offsets, offsets+r.buckets*(bucketSlots/8+1)+total/8+total*entrySize+padding)
	partSlots := partBuckets * bucketSlots
	ends, sorted := make([]uint32, partSlots+1), []uint64(nil)
	for p, part := range b.pairs {
		yield()
		slot := func(pair uint64) int { return slotOf(pair, parts*partSlots) - p*partSlots }
		clear(ends)
		for _, pair := range part {
			ends[slot(pair)+1]++
		}
		for i := range partSlots {
			ends[i+1] += ends[i]
		}
		sorted = slices.Grow(sorted[:0], len(part))[:len(part)]
		for _, pair := range part {
			at := &ends[slot(pair)]
			sorted[*at] = pair
			*at++
		}
		for n, from := 0, uint32(0); n < partBuckets; n++ {
			to := ends[(n+1)*bucketSlots-1]
			binary.LittleEndian.PutUint32(r.data[offsetSize*(p*partBuckets+n):], uint32(len(r.data)))
			r.data, from = appendBucket(r.data, sorted[from:to], parts*partSlots), to
		}
	}
	binary.LittleEndian.PutUint32(r.data[offsetSize*r.buckets:], uint32(len(r.data)))
	r.data = r.data[:len(r.data)+padding]
	return r
}

// appendBucket needs data to have room, which is zero.
func appendBucket(data []byte, pairs []uint64, slots int) []byte {
	from := len(data)
	data = data[:from+(bucketSlots+len(pairs)+7)/8+entrySize*len(pairs)]
	bucket := data[from:]
	for n, pair := range pairs {
		bit := uint(slotOf(pair, slots))%bucketSlots + uint(n)
		bucket[bit/8] |= 1 << (bit % 8)
		entry := bucket[len(bucket)-entrySize*(n+1):][:entrySize]
		entry[0], entry[1], entry[2] = byte(pair), byte(pair>>8), byte(pair>>16)
	}
	return data
}
