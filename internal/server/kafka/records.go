package kafka

import (
	"bytes"
	"encoding/binary"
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

	"github.com/turntable-db/turntable/internal/format/rows"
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

// maxHeaders bounds one record's. A header of two bytes takes some forty in memory.
const maxHeaders = 1 << 16

// recordList is a batch's records, uncompressed, once checkRecords has passed them.
type recordList []byte

// record is one of them. A tombstone's value is nil.
//
// It is read by hand because kmsg.Record makes room for as many headers as a record claims to have. FuzzRecords holds it against kmsg.
type record struct {
	sinceFirst int64 // its timestamp, less the first of its batch
	key, value []byte
	headers    kbin.Reader // their count, and then each
}

func (r *record) read(from *kbin.Reader) {
	r.headers = kbin.Reader{Src: from.Span(int(from.Varint()))}
	in := &r.headers
	in.Int8() // attributes
	r.sinceFirst = in.Varlong()
	in.Varint() // offset
	r.key = in.VarintBytes()
	r.value = in.VarintBytes()
}

// appendHeaders may be called once. It is false if the record is cut off anywhere, or has too many.
func (r *record) appendHeaders(dst []rows.Header) (_ []rows.Header, ok bool) {
	count := r.headers.Varint()
	if count < 0 || count > maxHeaders {
		return dst, false
	}
	for ; count > 0 && r.headers.Ok(); count-- {
		dst = append(dst, rows.Header{Key: r.headers.VarintBytes(), Value: r.headers.VarintBytes()})
	}
	return dst, r.headers.Ok()
}

// checkRecords fails unless body is count whole records.
func checkRecords(body []byte, count int32) (recordList, error) {
	all := kbin.Reader{Src: body}
	var r record
	var headers []rows.Header
	for i := range count {
		r.read(&all)
		var ok bool
		if headers, ok = r.appendHeaders(headers[:0]); !ok {
			return nil, table.Invalidf("record %d of the batch is cut off, or has over %d headers", i+1, maxHeaders)
		}
	}
	if len(all.Src) > 0 {
		return nil, table.Invalidf("the batch has more records than it says")
	}
	return body, nil
}

// all yields each record in the same place.
func (l recordList) all(yield func(*record) bool) {
	var r record
	for rest := (kbin.Reader{Src: l}); len(rest.Src) > 0; {
		if r.read(&rest); !yield(&r) {
			return
		}
	}
}

// values yields each record's.
func (l recordList) values(yield func([]byte) bool) {
	l.all(func(r *record) bool { return yield(r.value) })
}

// valuesFor is values, and tells out of each record first.
func (l recordList) valuesFor(out *rows.Records, firstTimestamp int64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var rest rows.KafkaRecord
		l.all(func(r *record) bool {
			rest.Key, rest.Value, rest.Timestamp = r.key, r.value, firstTimestamp+r.sinceFirst
			rest.Headers, _ = r.appendHeaders(rest.Headers[:0])
			out.Begin(&rest)
			return yield(r.value)
		})
	}
}

// digest covers the values, each after its length.
func (l recordList) digest() uint64 {
	return table.DigestOfPieces(func(yield func([]byte) bool) {
		length := make([]byte, 0, binary.MaxVarintLen32)
		for value := range l.values {
			if !yield(appendLength(length, value)) || !yield(value) {
				return
			}
		}
	})
}

// keysDigest covers the keys, each after its length, and the headers.
func (l recordList) keysDigest() uint64 {
	return table.DigestOfPieces(func(yield func([]byte) bool) {
		length := make([]byte, 0, binary.MaxVarintLen32)
		l.all(func(r *record) bool {
			return yield(appendLength(length, r.key)) && yield(r.key) && yield(r.headers.Src)
		})
	})
}

func appendLength(dst, nullable []byte) []byte {
	if nullable == nil {
		return kbin.AppendVarint(dst, -1)
	}
	return kbin.AppendVarint(dst, int32(len(nullable)))
}

// allKeyed reports whether each of the records has a key.
func (l recordList) allKeyed() bool {
	for r := range l.all {
		if r.key == nil {
			return false
		}
	}
	return true
}
