package table

import (
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/turntable-db/turntable/internal/format/pb"
)

// The catalog sends a busy table's records to every node that reads it, so their bytes bound the whole cluster's rate.
// There a record of many writes therefore keeps them by column, which takes under half as much (journal/r5-catalog-load.md).
const (
	minColumnWrites = 4
	// Keys are compressed from the first of these sizes on. No swap has as many bytes as the second.
	minCompressedKeys, maxColumnKeys = 512, 16 << 20
)

var (
	// The constructors fail only on bad options.
	keyCompressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(DefaultGroups),
			zstd.WithWindowSize(64<<10), zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true), zstd.WithAllLitEntropyCompression(true))
		return e
	})
	keyDecompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxColumnKeys), zstd.WithDecoderConcurrency(8))
		return d
	})
)

// CatalogProto is Proto for the history, and for the catalog, from which the version log copies it.
func (r *Record) CatalogProto() *pb.Record {
	beforeFormatLanes := r.MadeIn == 0
	if beforeFormatLanes || len(r.Writes) < minColumnWrites || slices.ContainsFunc(r.Writes, Write.lacksColumn) {
		return r.Proto()
	}
	bare := *r
	bare.Writes = nil
	p := bare.Proto()
	p.WriteColumns, p.Objects = writeColumns(r.Writes)
	return p
}

// lacksColumn reports whether w has anything for which there is no column.
func (w Write) lacksColumn() bool {
	return w != Write{
		Name: w.Name, Digest: w.Digest, Attempt: w.Attempt, Rows: w.Rows, Rejects: w.Rejects,
		ExtraLines: w.ExtraLines, Partition: w.Partition, File: w.File, DataSize: w.DataSize,
	}
}

func writeColumns(writes []Write) (p *pb.WriteColumns, objects []string) {
	values := make([]int64, len(writes))
	column := func(of func(w, before *Write) int64) []int64 {
		before := new(Write)
		for i := range writes {
			values[i], before = of(&writes[i], before), &writes[i]
		}
		n := len(values)
		for n > 0 && values[n-1] == numbers(values[:n-1]).at(n) {
			n--
		}
		return slices.Clone(values[:n])
	}
	places := map[string]int64{"": 0}
	p = &pb.WriteColumns{
		NameKinds:   column(func(w, _ *Write) int64 { return int64(w.Name.Kind) }),
		KeyLengths:  column(func(w, _ *Write) int64 { return int64(len(w.Name.Key)) }),
		Sequences:   column(func(w, _ *Write) int64 { return int64(w.Name.Sequence) }),
		OriginSteps: column(func(w, before *Write) int64 { return int64(w.Attempt.Origin - before.Attempt.Origin) }),
		SerialSteps: column(func(w, before *Write) int64 { return int64(w.Attempt.Serial - before.Attempt.Serial) }),
		Rows:        column(func(w, _ *Write) int64 { return w.Rows }),
		Rejects:     column(func(w, _ *Write) int64 { return w.Rejects }),
		ExtraLines:  column(func(w, _ *Write) int64 { return w.ExtraLines }),
		Partitions:  column(func(w, _ *Write) int64 { return int64(w.Partition) }),
		Gaps:        column(func(w, before *Write) int64 { return w.File.Offset - before.File.Offset - before.File.Length }),
		Lengths:     column(func(w, _ *Write) int64 { return w.File.Length }),
		DataSizes:   column(func(w, _ *Write) int64 { return w.DataSize }),
		Objects: column(func(w, _ *Write) int64 {
			place, listed := places[w.File.Object]
			if !listed {
				objects, place = append(objects, w.File.Object), int64(len(objects)+1)
				places[w.File.Object] = place
			}
			return place
		}),
		Digests: make([]uint64, len(writes)), Checksums: make([]uint32, len(writes)),
		Keys: make([]byte, 0, len(writes)*len(writes[0].Name.Key)),
	}
	for i := range writes {
		w := &writes[i]
		p.Digests[i], p.Checksums[i], p.Keys = w.Digest, w.File.Checksum, append(p.Keys, w.Name.Key...)
	}
	if p.Compressed = len(p.Keys) >= minCompressedKeys && len(p.Keys) <= maxColumnKeys; p.Compressed {
		p.Keys = keyCompressor().EncodeAll(p.Keys, nil)
	}
	return p, objects
}

// numbers is a column, whose last value stands for all that would follow. An empty one has only zeros.
type numbers []int64

func (n numbers) at(i int) int64 {
	if len(n) == 0 {
		return 0
	}
	return n[min(i, len(n)-1)]
}

func writesFromColumns(p *pb.WriteColumns, objects []string) (_ []Write, err error) {
	raw := p.Keys
	if p.Compressed {
		raw, err = keyDecompressor().DecodeAll(raw, nil)
	}
	if err != nil || len(p.Checksums) != len(p.Digests) {
		return nil, ErrMalformed
	}
	writes, keys, before := make([]Write, len(p.Digests)), string(raw), new(Write)
	for i := range writes {
		in := func(column numbers) int64 { return column.at(i) }
		w, kind, keyLength, object := &writes[i], uint64(in(p.NameKinds)), uint64(in(p.KeyLengths)), uint64(in(p.Objects))
		if kind > uint64(ByPart) || keyLength > uint64(len(keys)) || object > uint64(len(objects)) {
			return nil, ErrMalformed
		}
		*w = Write{
			Name: Name{NameKind(kind), keys[:keyLength], uint64(in(p.Sequences))}, Digest: p.Digests[i],
			Attempt: Attempt{before.Attempt.Origin + Incarnation(in(p.OriginSteps)), before.Attempt.Serial + uint64(in(p.SerialSteps))},
			Rows:    in(p.Rows), Rejects: in(p.Rejects), ExtraLines: in(p.ExtraLines), Partition: Partition(in(p.Partitions)), DataSize: in(p.DataSizes),
			File: File{"", before.File.Offset + before.File.Length + in(p.Gaps), in(p.Lengths), p.Checksums[i]},
		}
		if min(w.Rows, w.Rejects, w.ExtraLines, w.File.Offset, w.File.Length, w.DataSize) < 0 {
			return nil, ErrMalformed
		}
		if keys, before = keys[keyLength:], w; object > 0 {
			w.File.Object = objects[object-1]
		}
	}
	if keys != "" {
		return nil, ErrMalformed
	}
	return writes, CheckKnown(p)
}
