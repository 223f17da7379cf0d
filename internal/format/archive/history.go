package archive

import (
	"context"
	"fmt"
	"iter"
	"sort"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

// A segment's blocks each hold some whole records, compressed. Its index tells how many,
// so a read fetches only from the block that it needs.
const (
	blockBytes = 64 << 10 // before compression; a block ends with the record that fills it
	// fullBlockBytes is the compressed size from which a compaction copies a block as it is.
	fullBlockBytes = 4 << 10
	maxBlockBytes  = 64 << 20
	// maxReadBlocks bounds one request. A read starts with one block, in case it has a limit, and doubles.
	maxReadBlocks = 64
)

var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(max(tuning.Cores/2, 1)),
			zstd.WithWindowSize(2*blockBytes), zstd.WithEncoderCRC(false)) // It fails only on bad options.
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBlockBytes)) // It fails only on bad options.
		return d
	})
)

// History yields the records above after, oldest first, up to snap's head: the archived
// ones and then snap.Tail, which must have been read from after or earlier.
//
// An archived write keeps all but its File, which has been compacted away. So the dedup index
// can be rebuilt from the history. A version that has been trimmed is a table.ErrExpired.
func (a *Archive) History(ctx context.Context, snap table.Snapshot, after uint64) iter.Seq2[table.Record, error] {
	return func(yield func(table.Record, error) bool) {
		stopped := false
		emit := func(r table.Record) bool {
			if r.Version == after+1 && after < r.Version {
				after, stopped = r.Version, !yield(r, nil)
			}
			return !stopped
		}
		var err error
		if after < snap.Root.Through {
			var m *Manifest
			if m, err = a.Manifest(ctx, snap.Root); err == nil && after < m.Trimmed {
				err = m.Expired(after + 1)
			} else if err == nil {
				err = a.archived(ctx, m, after, emit)
			}
		}
		for i := 0; err == nil && !stopped && i < len(snap.Tail); i++ {
			emit(snap.Tail[i])
		}
		if err == nil && !stopped && after < snap.Head.Version {
			err = fmt.Errorf("%w: the history of %s lacks version %d", ErrDamaged, snap.Root.Name, after+1)
		}
		if err != nil {
			yield(table.Record{}, err)
		}
	}
}

// archived calls emit with the records from the block that holds after+1 on, until it returns false.
func (a *Archive) archived(ctx context.Context, m *Manifest, after uint64, emit func(table.Record) bool) error {
	segments := m.Segments[History]
	for i := sort.Search(len(segments), func(i int) bool { return segments[i].Last > after }); i < len(segments); i++ {
		s, err := a.openHistory(ctx, &segments[i])
		if err != nil {
			return err
		}
		if more, err := a.records(ctx, s, after, emit); err != nil || !more {
			return err
		}
	}
	return nil
}

type historySegment struct {
	*Segment
	lengths   []int64 // of each block
	counts    []int64 // of the records in each block
	checksums []uint32
}

func (a *Archive) openHistory(ctx context.Context, p *Segment) (*historySegment, error) {
	index, err := a.index(ctx, p, p.Size-p.IndexSize)
	if err != nil {
		return nil, err
	}
	if len(index.Counts) != len(index.Lengths) || !within(index.Counts, maxBlockBytes) || uint64(sum(index.Counts)) != p.Last-p.First+1 {
		return nil, fmt.Errorf("%s: %w", p.Object, table.ErrMalformed)
	}
	return &historySegment{Segment: p, lengths: index.Lengths, counts: index.Counts, checksums: index.Checksums}, nil
}

func (a *Archive) records(ctx context.Context, s *historySegment, after uint64, emit func(table.Record) bool) (more bool, err error) {
	next, version := 0, s.First
	for next < len(s.counts) && version+uint64(s.counts[next])-1 <= after {
		version += uint64(s.counts[next])
		next++
	}
	for n := 1; next < len(s.counts); n = min(2*n, maxReadBlocks) {
		blocks, err := a.readListed(ctx, s.Segment, s.checksums, next, s.Offset+sum(s.lengths[:next]), s.lengths[next:min(next+n, len(s.counts))]...)
		if err != nil {
			return false, err
		}
		for _, block := range blocks {
			records, err := decodeBlock(block, version, s.counts[next])
			if err != nil {
				return false, fmt.Errorf("%s: %w", s.Object, err)
			}
			for _, r := range records {
				if !emit(r) {
					return false, nil
				}
			}
			version += uint64(len(records))
			next++
		}
	}
	return true, nil
}

// encodeRecord appends a block of one record. Blocks can be joined without being decoded.
func encodeRecord(out *[]byte, r *table.Record) {
	writes := scratchWrites.Get().(*[]table.Write)
	defer scratchWrites.Put(writes)
	*writes = append((*writes)[:0], r.Writes...)
	defer clear(*writes)
	archived := *r
	archived.Writes = *writes
	for i := range archived.Writes {
		archived.Writes[i].File = table.File{}
	}
	*out = append(*out, table.Marshal(&pb.HistoryBlock{Records: []*pb.Record{archived.CatalogProto()}})...)
}

var scratchWrites = sync.Pool{New: func() any { return new([]table.Write) }}

func decodeBlock(block []byte, first uint64, count int64) ([]table.Record, error) {
	raw, err := decompressor().DecodeAll(block, nil)
	if err != nil {
		return nil, err
	}
	return table.Unmarshal(raw, func(p *pb.HistoryBlock) (records []table.Record, err error) {
		if int64(len(p.Records)) != count {
			return nil, table.ErrMalformed
		}
		records = make([]table.Record, count)
		for i := range records {
			if records[i], err = table.RecordFromProto(p.Records[i]); err != nil {
				return nil, err
			}
			if records[i].Version != first+uint64(i) {
				return nil, table.ErrMalformed
			}
		}
		return records, nil
	})
}

// historyWriter appends one segment to out.
type historyWriter struct {
	out             *[]byte
	lengths, counts []int64

	raw     []byte // the block being filled
	pending int64  // records in raw
}

// added notes that count records have been appended to raw.
func (s *historyWriter) added(count int64) {
	if s.pending += count; len(s.raw) >= blockBytes {
		s.flush()
	}
}

func (s *historyWriter) flush() {
	if s.pending > 0 {
		s.block(compressor().EncodeAll(s.raw, nil), s.pending)
		s.raw, s.pending = s.raw[:0], 0
	}
}

func (s *historyWriter) block(compressed []byte, count int64) {
	start := len(*s.out)
	*s.out = append(*s.out, compressed...)
	seal(s.out, start)
	s.lengths, s.counts = append(s.lengths, int64(len(*s.out)-start)), append(s.counts, count)
}

func (s *historyWriter) finish(p *Segment) {
	s.flush()
	p.Count = sum(s.counts)
	p.finish(s.out, &pb.SegmentIndex{Lengths: s.lengths, Counts: s.counts})
}

func writeHistory(out *[]byte, p *Segment, records []table.Record) {
	s := historyWriter{out: out}
	s.add(records)
	s.finish(p)
}

func (s *historyWriter) add(records []table.Record) {
	for i := range records {
		encodeRecord(&s.raw, &records[i])
		s.added(1)
	}
}

func (a *Archive) compactHistory(ctx context.Context, out *[]byte, p *Segment, inputs []Segment) error {
	w := historyWriter{out: out}
	for i := range inputs {
		s, err := a.openHistory(ctx, &inputs[i])
		if err != nil {
			return err
		}
		blocks, err := a.readListed(ctx, s.Segment, s.checksums, 0, s.Offset, s.lengths...)
		if err != nil {
			return err
		}
		for b, block := range blocks {
			if len(block) >= fullBlockBytes {
				w.flush()
				w.block(block, s.counts[b])
				continue
			}
			if w.raw, err = decompressor().DecodeAll(block, w.raw); err != nil {
				return fmt.Errorf("%s: %w", s.Object, err)
			}
			w.added(s.counts[b])
		}
	}
	w.finish(p)
	return nil
}

// Trimmed returns the last version that retention has dropped from a table's history, or 0.
func (a *Archive) Trimmed(ctx context.Context, root table.Root) (uint64, error) {
	m, err := a.Manifest(ctx, root)
	if err != nil {
		return 0, err
	}
	return m.Trimmed, nil
}
