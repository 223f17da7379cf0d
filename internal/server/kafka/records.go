package kafka

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy/xerial"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/server/kafka/order"
	"github.com/turntable-db/turntable/internal/table"
)

// The layout of a record batch.
const (
	lengthEnd   = 12 // its length counts from here
	magicAt     = 16
	checksumEnd = 21 // and its checksum

	codecMask                  = 0x07
	transactional, controlFlag = 0x10, 0x20
)

// The compression codecs.
const (
	uncompressed = iota
	gzipCodec
	snappyCodec
	lz4Codec
	zstdCodec
)

// readBatch checks all of a batch but its records.
func readBatch(b []byte) (batch kmsg.RecordBatch, err error) {
	switch {
	case len(b) > magicAt && b[magicAt] != 2:
		return batch, errOldFormat
	case batch.ReadFrom(b) != nil || int(batch.Length) != len(b)-lengthEnd:
		return batch, table.Invalidf("a request must have exactly one whole batch for each partition")
	case uint32(batch.CRC) != table.Checksum(b[checksumEnd:]):
		return batch, errDamaged
	case batch.Attributes&(transactional|controlFlag) != 0:
		return batch, table.Invalidf("there are no transactions")
	case batch.NumRecords < 1 || batch.LastOffsetDelta != batch.NumRecords-1:
		return batch, table.Invalidf("a batch must have records, numbered without gaps")
	case batch.ProducerID >= 0 && (batch.ProducerEpoch < 0 || batch.FirstSequence < 0):
		return batch, table.Invalidf("a batch with a producer id needs an epoch and a sequence number")
	}
	return batch, nil
}

func tooLarge(limit int64) error {
	return fmt.Errorf("%w: the limit is %d bytes, before and after decompression", order.ErrTooLarge, limit)
}

var errCompression = table.Invalidf("the batch is not compressed as its attributes say")

// A decoder's buffers cost more than a small batch does.
var (
	gzipReaders = sync.Pool{New: func() any { return new(gzip.Reader) }}
	lz4Readers  = sync.Pool{New: func() any { return lz4.NewReader(nil) }}
	// zstdDecoder decodes into the buffer that it is given, so a frame's window costs nothing.
	zstdDecoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(2), zstd.WithDecoderLowmem(true), zstd.WithDecodeAllCapLimit(true))
		return d // It fails only on bad options.
	})
)

// inflate decompresses up to limit bytes. It calls reserve before it makes a buffer of that size.
// If the buffer is too small it starts again with four times as much, which costs a third more at most.
func inflate(codec int16, compressed []byte, limit int64, reserve func(size int64) error) ([]byte, error) {
	for size := min(max(8*int64(len(compressed)), 16<<10), limit); ; size = min(4*size, limit) {
		if err := reserve(size); err != nil {
			return nil, err
		}
		records, err := inflateInto(make([]byte, 0, size), codec, compressed)
		switch {
		case err == nil:
			return records, nil
		case !errors.Is(err, order.ErrTooLarge) && !errors.Is(err, xerial.ErrDstTooSmall) && !errors.Is(err, zstd.ErrDecoderSizeExceeded):
			return nil, errCompression
		case size == limit:
			return nil, tooLarge(limit)
		}
	}
}

func inflateInto(buffer []byte, codec int16, compressed []byte) ([]byte, error) {
	switch codec {
	case gzipCodec:
		r := gzipReaders.Get().(*gzip.Reader)
		defer gzipReaders.Put(r)
		if err := r.Reset(bytes.NewReader(compressed)); err != nil {
			return nil, err
		}
		return readInto(buffer, r)
	case snappyCodec:
		return xerial.DecodeCapped(buffer, compressed) // with Java's framing, or without
	case lz4Codec:
		r := lz4Readers.Get().(*lz4.Reader)
		defer lz4Readers.Put(r)
		r.Reset(bytes.NewReader(compressed))
		return readInto(buffer, r)
	case zstdCodec:
		return zstdDecoder().DecodeAll(compressed, buffer)
	}
	return nil, errCompression
}

func readInto(buffer []byte, r io.Reader) ([]byte, error) {
	var spare [1]byte // shows whether the data ends where the buffer does
	for {
		free := buffer[len(buffer):cap(buffer)]
		if len(free) == 0 {
			free = spare[:]
		}
		n, err := r.Read(free)
		if len(buffer)+n > cap(buffer) {
			return nil, order.ErrTooLarge
		}
		if buffer = buffer[:len(buffer)+n]; errors.Is(err, io.EOF) {
			return buffer, nil
		} else if err != nil {
			return nil, err
		}
	}
}

// toValues turns count records into their values, each after its length, in place. Keys, headers and
// timestamps are dropped.
//
// It walks the records itself because kmsg.Record makes a struct of 40 bytes for a header that may
// have taken two. FuzzRecords holds it against kmsg.
func toValues(records []byte, count int32) ([]byte, error) {
	all, values := kbin.Reader{Src: records}, records[:0]
	for i := range count {
		r := kbin.Reader{Src: all.Span(int(all.Varint()))}
		r.Int8()    // attributes
		r.Varlong() // timestamp
		r.Varint()  // offset
		r.VarintBytes()
		value := r.VarintBytes()
		if !r.Ok() {
			return nil, table.Invalidf("record %d of the batch is cut off", i+1)
		}
		values = kbin.AppendVarintBytes(values, value) // shorter than the record, so it overwrites no later one
	}
	if len(all.Src) > 0 {
		return nil, table.Invalidf("the batch has more records than it says")
	}
	return values, nil
}

// allKeyed reports whether each of the records has a key.
func allKeyed(records []byte) bool {
	for all := (kbin.Reader{Src: records}); len(all.Src) > 0; {
		r := kbin.Reader{Src: all.Span(int(all.Varint()))}
		r.Int8()
		r.Varlong()
		r.Varint()
		if r.Varint() < 0 || !r.Ok() {
			return false
		}
	}
	return true
}

// eachValue yields what toValues has kept. A tombstone's value is nil.
func eachValue(values []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for r := (kbin.Reader{Src: values}); len(r.Src) > 0 && yield(r.VarintBytes()); {
		}
	}
}
