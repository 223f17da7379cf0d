package rows

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"path"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go/bloom"

	"github.com/turntable-db/turntable/internal/table"
)

// A lookup index is to many files what a file's own index is to its row groups: it has one
// split-block Bloom filter for each, cut into stripes by the key's top bits. Stripe s has the s-th
// share of every filter, a signature and then a checksum. Earlier releases neither write nor read the signature.
//
// The groups' filters cannot serve for this. A month of a busy table has 300,000 groups, of which
// some 375 would match any key by chance. With a filter for each file, about six files do.
//
// A filter is a power of two of units, each of at most seven blocks. So it can be cut into any
// power of two of stripes, and indexes are compacted by copying bytes. A filter with fewer units than
// there are stripes has each unit in several.

const (
	// maxFilterBytes bounds the memory for making a filter. A file with over 16 million distinct
	// keys matches more often by chance.
	maxFilterBytes = 32 << 20
	unitBits       = 3
	// The key of an index whose stripes have signatures has signedInfix before its extension.
	signedInfix, signatureSize = "_s", 4
	// maxLookupConditions is how many of a read's conditions a lookup index is asked about.
	maxLookupConditions = 4
)

// filterShape is part of the stored format. A file's filter is at least as large as its groups' together.
func filterShape(f *table.DataFile) (units, unitSize int) {
	blocks := int(min(max(int64(f.Stripes)*(f.StripeSize-checksumSize), bloom.BlockSize), maxFilterBytes) / bloom.BlockSize)
	units = 1 << max(bits.Len(uint(blocks))-unitBits, 0)
	if blocks = (blocks + units - 1) / units; blocks == 1<<unitBits {
		units, blocks = 2*units, blocks/2
	}
	return units, blocks * bloom.BlockSize
}

// FilterSize returns the size of f's filter.
func FilterSize(f *table.DataFile) int64 {
	units, unitSize := filterShape(f)
	return int64(units * unitSize)
}

// FileFilter is a data file's filter while it is made. It goes by the file's own columns and not
// by the table's, so it depends on nothing but the file.
type FileFilter struct {
	blocks bloom.SplitBlockFilter
	values Vector
	rows   []int32
	keys   []uint64
}

// NewFileFilter returns an empty filter for f.
func NewFileFilter(f *table.DataFile) *FileFilter {
	return &FileFilter{blocks: make(bloom.SplitBlockFilter, FilterSize(f)/bloom.BlockSize)}
}

// KeyChunks returns g.Chunks, with those that hold no keys left zero.
func (g *Group) KeyChunks() []table.Extent {
	chunks := make([]table.Extent, len(g.Chunks))
	for c := range g.columns() {
		if leaf := g.footer.leaves[c]; isKey(leaf.Type) && leaf.around.repetition == 0 && g.hasValue(leaf) {
			chunks[c] = g.Chunks[c]
		}
	}
	return chunks
}

// AddGroup adds the keys of a row group, given the bytes of its KeyChunks.
func (f *FileFilter) AddGroup(g *Group, chunks [][]byte) error {
	for c, extent := range g.KeyChunks() {
		if extent.Length == 0 {
			continue
		}
		column := g.footer.leaves[c]
		f.values.reset(column.Type)
		if err := g.appendChunk(&f.values, c, chunks, nil); err != nil {
			return err
		}
		f.rows = f.values.appendValued(f.rows[:0])
		f.keys = slices.Grow(f.keys[:0], len(f.rows))[:len(f.rows)]
		f.values.fillKeys(f.keys, column.ID, f.rows)
		f.blocks.InsertBulk(f.keys)
	}
	return nil
}

// Stripes returns the filter as the only stripe of an index of its own.
func (f *FileFilter) Stripes() Stripes { return Stripes{Of: 1, Bytes: [][]byte{f.blocks.Bytes()}} }

// Stripes is some consecutive stripes of a lookup index.
type Stripes struct {
	First, Of int
	Bytes     [][]byte
}

// StripesAround returns those of an index that have the i-th of n equal parts of all keys, and
// where their bytes are. n is a power of two.
func StripesAround(index *table.LookupIndex, i, n int) (Stripes, []table.Extent) {
	s := Stripes{First: i * index.Stripes / n, Of: index.Stripes}
	extents := make([]table.Extent, max(1, index.Stripes/n))
	for j := range extents {
		extents[j] = lookupStripe(index, s.First+j)
	}
	return s, extents
}

func lookupStripe(index *table.LookupIndex, i int) table.Extent {
	return table.Extent{Offset: int64(i) * index.StripeSize, Length: index.StripeSize, Checksum: selfChecksum}
}

// FilterPart is the part of one file's filter that lies in some stripes.
type FilterPart struct {
	File    *table.DataFile
	Stripes *Stripes
	Offset  int64 // as in table.FilterPlace
}

func (p FilterPart) unit(u, units, unitSize int) []byte {
	s := p.Stripes
	// A unit may be in several stripes, of which only the later ones are here.
	stripe := max(u*s.Of/units, s.First)
	return s.Bytes[stripe-s.First][int(p.Offset)+(u-stripe*units/s.Of)*unitSize:][:unitSize]
}

// appendShare appends the filter's share of the i-th of n stripes.
func (p FilterPart) appendShare(dst []byte, i, n int) []byte {
	units, unitSize := filterShape(p.File)
	for u := range max(1, units/n) {
		dst = append(dst, p.unit(i*units/n+u, units, unitSize)...)
	}
	return dst
}

// Digest continues a checksum with the filter's shares of count stripes, from first on, out of n.
func (p FilterPart) Digest(sum uint32, first, count, n int) uint32 {
	var share []byte
	for i := range count {
		share = p.appendShare(share[:0], first+i, n)
		sum = crc32.Update(sum, crc32.IEEETable, share)
	}
	return sum
}

// IndexKey makes the key of a new index from that of any new object.
func IndexKey(key string) string {
	return strings.TrimSuffix(key, path.Ext(key)) + signedInfix + path.Ext(key)
}

func signatureOf(index *table.LookupIndex) uint32 {
	return table.Checksum([]byte(path.Base(index.Object)))
}

// IsSigned reports whether the stripes of the index with that key have signatures.
func IsSigned(key string) bool { return strings.HasSuffix(key, signedInfix+path.Ext(key)) }

// AreStripesOf is false for sound stripes of another index, as when the wrong object has been put back. They would hide rows.
func AreStripesOf(index *table.LookupIndex, stripes [][]byte) bool {
	return !IsSigned(index.Object) || !slices.ContainsFunc(stripes, func(stripe []byte) bool {
		at := len(stripe) - checksumSize - signatureSize
		return at < 0 || binary.LittleEndian.Uint32(stripe[at:]) != signatureOf(index)
	})
}

// AppendStripe appends the i-th stripe of a new index.
func AppendStripe(dst []byte, filters []FilterPart, i int, index *table.LookupIndex) []byte {
	start := len(dst)
	for _, p := range filters {
		dst = p.appendShare(dst, i, index.Stripes)
	}
	dst = binary.LittleEndian.AppendUint32(dst, signatureOf(index))
	return binary.LittleEndian.AppendUint32(dst, table.Checksum(dst[start:]))
}

func shareSize(f *table.DataFile, stripes int) int64 {
	units, unitSize := filterShape(f)
	return int64(max(1, units/stripes) * unitSize)
}

// LayOutIndex returns the places of some files' filters in a new index, which has no Object yet.
// It has as many stripes as it can while repeated units add at most an eighth.
func LayOutIndex(files []table.DataFile) []table.FilterPlace {
	size := func(stripes int) (n int64) {
		for i := range files {
			n += shareSize(&files[i], stripes) * int64(stripes)
		}
		return n
	}
	index := &table.LookupIndex{Files: len(files), Stripes: 1}
	for most := size(1) * 9 / 8; size(2*index.Stripes) <= most; {
		index.Stripes *= 2
	}
	places := make([]table.FilterPlace, len(files))
	for i := range files {
		places[i] = table.FilterPlace{Index: index, Offset: index.StripeSize}
		index.StripeSize += shareSize(&files[i], index.Stripes)
	}
	index.StripeSize += signatureSize + checksumSize
	return places
}

// HasFilter reports whether f points to a place in a lookup index that can be its filter.
func HasFilter(f *table.DataFile) bool {
	index := f.Filter.Index
	return index != nil && f.Filter.Offset <= index.StripeSize-checksumSize-shareSize(f, index.Stripes)
}

// lookupConditions returns conditions with keys.
func (s *Selection) lookupConditions() (keyed []*condition) {
	for i := range s.conditions {
		if c := &s.conditions[i]; len(c.keys) > 0 && len(keyed) < maxLookupConditions {
			keyed = append(keyed, c)
		}
	}
	return keyed
}

// LookupKeys returns how many stripes of each lookup index are needed. It is 0 if an index cannot rule files out.
func (s *Selection) LookupKeys() (n int) {
	for _, c := range s.lookupConditions() {
		n += len(c.keys)
	}
	return n
}

// LookupStripes returns the parts of a lookup index that MayBeIn must be given.
func (s *Selection) LookupStripes(index *table.LookupIndex) (stripes []table.Extent) {
	for _, c := range s.lookupConditions() {
		for _, key := range c.keys {
			stripes = append(stripes, lookupStripe(index, place(key, index.Stripes)))
		}
	}
	return stripes
}

// MayBeIn is false only if no row of f can match. HasFilter(f) must hold.
func (s *Selection) MayBeIn(f *table.DataFile, stripes [][]byte) bool {
	units, unitSize := filterShape(f)
	n, block := f.Filter.Index.Stripes, make(bloom.SplitBlockFilter, 1)
	mayHold := func(key uint64, stripe []byte) bool {
		share := place(key, n) * units / n * unitSize
		at := place(key, units*unitSize/bloom.BlockSize)*bloom.BlockSize - share
		copy(block.Bytes(), stripe[int(f.Filter.Offset)+at:])
		return block.Check(key)
	}
	for _, c := range s.lookupConditions() {
		if !c.anyKey(stripes, mayHold) {
			return false
		}
		stripes = stripes[len(c.keys):]
	}
	return true
}
