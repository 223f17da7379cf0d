package rows

import (
	"encoding/binary"
	"math/bits"

	"github.com/parquet-go/parquet-go/bloom"

	"github.com/turntable-db/turntable/internal/table"
)

// A data file's index holds one split-block Bloom filter for each row group, over the
// keys of all its columns. A key sets bits in just one block of a filter, and which block
// rises with the key's top bits. So the filters are stored cut into stripes: stripe s has
// the s-th part of every filter, then a checksum. One small request then tells which of
// all the file's groups may hold a key. Parquet's own layout would take one for each group.
//
// The index lies just before the footer, where other readers don't look.

const (
	indexBitsPerKey = 16 // about 1 false match in 800
	maxStripes      = 256
	// An index smaller than this is not worth cutting up.
	minStripedSize = 32 << 10
	// selfChecksum is the table.Checksum of any bytes followed by their own checksum.
	selfChecksum = 0x48674bc7
	checksumSize = 4
)

// newGroupFilter's number of blocks either divides maxStripes or is a multiple of it,
// so that it can be cut into the stripes of any file that the group is copied to.
func newGroupFilter(keys []uint64) []byte {
	blocks := max(1, bloom.NumSplitBlocksOf(int64(len(keys)), indexBitsPerKey))
	if blocks < maxStripes {
		blocks = 1 << bits.Len(uint(blocks-1))
	} else {
		blocks = (blocks + maxStripes - 1) / maxStripes * maxStripes
	}
	filter := make(bloom.SplitBlockFilter, blocks)
	filter.InsertBulk(keys)
	return filter.Bytes()
}

// share returns which bytes of a filter are in a stripe. A filter with fewer blocks than
// there are stripes has each block in several.
func share(filterSize, stripe, stripes int) (offset, length int) {
	blocks := filterSize / bloom.BlockSize
	return stripe * blocks / stripes * bloom.BlockSize, max(1, blocks/stripes) * bloom.BlockSize
}

// place scales a key to one of n places, as the library does to pick a key's block.
func place(key uint64, n int) int { return int(key >> 32 * uint64(n) >> 32) }

// stripesFor takes the size of all of a file's filters.
func stripesFor(size int) int {
	if size >= minStripedSize {
		return maxStripes
	}
	return 1
}

func writeIndex(s *splicer, filters [][]byte) (stripes int, stripeSize int64, err error) {
	size := 0
	for _, f := range filters {
		size += len(f)
	}
	stripes = stripesFor(size)
	var stripe []byte
	for i := 0; i < stripes && err == nil; i++ {
		stripe = stripe[:0]
		for _, f := range filters {
			offset, length := share(len(f), i, stripes)
			stripe = append(stripe, f[offset:][:length]...)
		}
		stripe = binary.LittleEndian.AppendUint32(stripe, table.Checksum(stripe))
		err = s.write(stripe)
	}
	return stripes, int64(len(stripe)), err
}

func stripeOf(f *table.DataFile, i int) table.Extent {
	return table.Extent{
		Offset: f.Footer.Offset - int64(f.Stripes-i)*f.StripeSize, Length: f.StripeSize, Checksum: selfChecksum,
	}
}

// Index returns every stripe of a data file's index.
func Index(f *table.DataFile) []table.Extent {
	stripes := make([]table.Extent, f.Stripes)
	for i := range stripes {
		stripes[i] = stripeOf(f, i)
	}
	return stripes
}

// mayHold asks the group's filter about a key, given the stripe that the key falls in.
func (g *Group) mayHold(key uint64, stripe []byte) bool {
	stripes := g.footer.stripes
	offset, _ := share(g.FilterSize, place(key, stripes), stripes)
	at := g.inStripe + place(key, g.FilterSize/bloom.BlockSize)*bloom.BlockSize - offset
	block := make(bloom.SplitBlockFilter, 1)
	copy(block.Bytes(), stripe[at:])
	return block.Check(key)
}

// filter puts the group's filter together again from every stripe.
func (g *Group) filter(index [][]byte) []byte {
	filter := make([]byte, g.FilterSize)
	for i, stripe := range index {
		offset, length := share(g.FilterSize, i, len(index))
		copy(filter[offset:], stripe[g.inStripe:][:length])
	}
	return filter
}
