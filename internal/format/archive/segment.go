package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// Series is one of the three lists of segments in a manifest.
type Series int

const (
	// History is the history segments. They cover every archived version, without gaps.
	History Series = iota
	// Keys is the runs of the names that expire. A run is dropped once all its names may be forgotten.
	Keys
	// Producers is the runs of producers' and streams' names, which are kept for ever.
	Producers
)

// AllSeries lists every Series.
var AllSeries = [...]Series{History, Keys, Producers}

func (s Series) String() string { return [...]string{"history", "keys", "producers"}[s] }

// Segment is a part of the history or of the dedup index: some blocks and then an index of
// them, somewhere inside an object.
type Segment struct {
	Object       string
	Offset, Size int64
	IndexSize    int64
	// Index is a copy of the index. A large segment in an object of its own has the index's checksum in its key instead.
	Index []byte
	// Filter is a copy of a run's Bloom filter if that is small. It saves a new holder of a
	// quiet table every request but the one for the manifest.
	Filter []byte
	// ThirdLine says that the filter has the shape of FormatThirdLine.
	ThirdLine bool

	First, Last uint64      // the versions that it covers
	Count       int64       // of records, or of names
	Epoch       table.Epoch // the highest of its versions', checkpoints aside
	// Final segments are never compacted again. They come first in their series.
	Final bool
	// Spans is how many a run of Producers has. If it is Chained, they also cover all that
	// those of the run before it do.
	Spans   int64
	Chained bool
	// Ends is as of Last. Only History has them, from table.FormatConsumers on. They are shared, and never change.
	Ends *table.Ends
}

// maxInline is the largest filter, and the largest index of a compacted segment, that is copied into the manifest.
const maxInline = 4 << 10

// Segments holds each Series, oldest segment first.
type Segments [len(AllSeries)][]Segment

// CountFinal returns how many segments at the start of a series are final.
func CountFinal(segments []Segment) int {
	n := 0
	for n < len(segments) && segments[n].Final {
		n++
	}
	return n
}

// maxSegmentSize is far above what a compaction makes. It keeps sums of decoded sizes from overflowing.
const maxSegmentSize = 1 << 31

// within reports whether all values are from 0 to limit.
func within(values []int64, limit int64) bool {
	return !slices.ContainsFunc(values, func(v int64) bool { return v < 0 || v > limit })
}

// finish appends the index to the segment, whose blocks fill out from p.Offset on.
func (p *Segment) finish(out *[]byte, index *pb.SegmentIndex) {
	end := p.Offset
	for _, n := range index.Lengths {
		end += n
		index.Checksums = append(index.Checksums, lastChecksum((*out)[:end]))
	}
	start := len(*out)
	p.Index = table.Marshal(index)
	*out = append(*out, p.Index...)
	seal(out, start)
	p.IndexSize, p.Size = int64(len(*out)-start), int64(len(*out))-p.Offset
}

// largestPut is the size above which an object is quicker to send in parts.
const largestPut = 32 << 20

// upload stores a finished segment in an object of its own. A large one may be listed for ever, so the manifest does not keep its index.
func (a *Archive) upload(ctx context.Context, p *Segment, s Series, out []byte, newKey func() string) error {
	if p.Object = newKey(); len(p.Index) > maxInline || s != History && p.Filter == nil {
		p.Object, p.Index = withChecksum(p.Object, out), nil
	}
	if len(out) > largestPut {
		return a.store.Upload(ctx, p.Object, bytes.NewReader(out))
	}
	return a.store.Put(ctx, p.Object, out)
}

// lastChecksum returns the checksum with which some blocks end.
func lastChecksum(sealed []byte) uint32 {
	return binary.BigEndian.Uint32(sealed[len(sealed)-checksumSize:])
}

// readListed is read for blocks of p from the first-th of those whose checksums its index lists, if it lists any.
// A block's own checksum does not say whose it is, so it would let another object pass that was put back under this key.
func (a *Archive) readListed(ctx context.Context, p *Segment, checksums []uint32, first int, offset int64, lengths ...int64) ([][]byte, error) {
	blocks, err := a.read(ctx, p.Object, offset, lengths...)
	if err != nil || len(checksums) == 0 {
		return blocks, err
	}
	for i, block := range blocks {
		if first+i >= len(checksums) || checksums[first+i] != table.Checksum(block) {
			return nil, misplaced(p.Object)
		}
	}
	return blocks, nil
}

// indexChecksum is what the manifest knows of p's contents. It knows nothing of a large segment from an earlier release.
func (p *Segment) indexChecksum() (checksum uint32, known bool) {
	if len(p.Index) > 0 {
		return table.Checksum(p.Index), true
	}
	return checksumIn(p.Object)
}

// index returns the index of p, having checked that the blocks that it lists have this size in all.
func (a *Archive) index(ctx context.Context, p *Segment, size int64) (*pb.SegmentIndex, error) {
	encoded := p.Index
	if len(encoded) == 0 {
		var err error
		if encoded, err = a.readLast(ctx, p.Object, p.Offset+p.Size-p.IndexSize, p.IndexSize); err != nil {
			return nil, err
		}
	}
	index, err := table.Unmarshal(encoded, func(index *pb.SegmentIndex) (*pb.SegmentIndex, error) {
		if len(index.Lengths) == 0 || !within(index.Lengths, maxSegmentSize) || sum(index.Lengths) != size {
			return nil, table.ErrMalformed
		}
		return index, nil
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", p.Object, err)
	}
	return index, nil
}
