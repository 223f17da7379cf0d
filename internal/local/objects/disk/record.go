package disk

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
)

// A record on disk is a header, the key, and for a small object its blocks.
//
//	 0  4  CRC of the rest of the header, the key, and the record's place in the log
//	 4  2  kind
//	 6  2  length of the key
//	 8  4  offset of the batch that the record was written in
//	12  4  CRC of the object
//	16  8  size of the object
//	24  8  time
//	32  8  name of a large object's file
//	40 16  MD5 of the object
//
// Because the CRC covers the record's place, neither stale disk contents nor an object
// that holds a copy of a log can pass for a record.
const headerSize = 56

// An object's bytes are stored in blocks, each followed by its CRC, so that a range can be
// checked without reading the whole object.
const (
	blockSize  = 16 << 10
	storedSize = blockSize + crc32.Size
)

// MaxKey is the length of the longest key, in bytes.
const MaxKey = 1024

type kind uint16

const (
	smallObject kind = iota + 1
	largeObject
	tombstone
	lastKind = tombstone
)

type record struct {
	kind kind
	key  string
	Info
	large  uint64
	blocks []byte // of a small object
	batch  int64  // all of the segment below this offset was durable before the record was written
}

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian
)

// blocksLength returns how many bytes the blocks of an object of this size take.
func blocksLength(size int64) int64 { return size + (size+blockSize-1)/blockSize*crc32.Size }

// recordLength returns how many bytes of the log an object takes.
func recordLength(key string, e entry) int64 {
	if e.large != 0 {
		return int64(headerSize + len(key))
	}
	return int64(headerSize+len(key)) + blocksLength(e.Size)
}

func (r *record) length() int64 { return int64(headerSize + len(r.key) + len(r.blocks)) }

func headerCRC(rest []byte, segment uint64, offset int64) uint32 {
	return crc32.Update(uint32(segment)*0x9e3779b1+uint32(offset), castagnoli, rest)
}

// append encodes the record for the given place in the log.
func (r *record) append(b []byte, segment uint64, offset int64) []byte {
	start := len(b)
	b = le.AppendUint32(b, 0)
	b = le.AppendUint16(b, uint16(r.kind))
	b = le.AppendUint16(b, uint16(len(r.key)))
	b = le.AppendUint32(b, uint32(r.batch))
	b = le.AppendUint32(b, r.CRC32C)
	b = le.AppendUint64(b, uint64(r.Size))
	b = le.AppendUint64(b, uint64(r.Modified))
	b = le.AppendUint64(b, r.large)
	b = append(b, r.MD5[:]...)
	b = append(b, r.key...)
	le.PutUint32(b[start:], headerCRC(b[start+4:], segment, offset))
	return append(b, r.blocks...)
}

// parseRecord decodes the record at offset in a segment's contents, if a whole one is there.
// It does not check the blocks.
func parseRecord(contents []byte, segment uint64, offset int64) (r record, ok bool) {
	b := contents[offset:]
	if len(b) < headerSize {
		return r, false
	}
	r.kind = kind(le.Uint16(b[4:]))
	end := headerSize + int(le.Uint16(b[6:]))
	if r.kind == 0 || end > min(len(b), headerSize+MaxKey) || le.Uint32(b) != headerCRC(b[4:end], segment, offset) {
		return r, false
	}
	r.batch, r.CRC32C = int64(le.Uint32(b[8:])), le.Uint32(b[12:])
	r.Size, r.Modified, r.large = int64(le.Uint64(b[16:])), int64(le.Uint64(b[24:])), le.Uint64(b[32:])
	r.MD5, r.key = [16]byte(b[40:]), string(b[headerSize:end])
	if r.kind == smallObject {
		if r.Size < 0 || r.Size > maxSmall || blocksLength(r.Size) > int64(len(b)-end) {
			return r, false
		}
		r.blocks = b[end:][:blocksLength(r.Size)]
	}
	return r, true
}

// firstBlock returns the bytes of the first of some blocks, if they are intact, and the blocks after it.
func firstBlock(blocks []byte) (data, rest []byte, intact bool) {
	n := min(len(blocks), storedSize)
	data = blocks[:n-crc32.Size]
	return data, blocks[n:], crc32.Checksum(data, castagnoli) == le.Uint32(blocks[len(data):])
}

// mayBeTorn reports whether a crash can have left some blocks as they are. A crash loses whole sectors, and flips no single bit.
func mayBeTorn(blocks []byte) bool {
	for len(blocks) > 0 {
		data, rest, intact := firstBlock(blocks)
		if !intact && !isOneBitOff(data, le.Uint32(blocks[len(data):])) {
			return true
		}
		blocks = rest
	}
	return false
}

// isOneBitOff reports whether flipping one bit of data or of its CRC would make the two agree.
// A CRC is linear, so each bit changes it in a way that depends only on that bit's distance from the end.
func isOneBitOff(data []byte, crc uint32) bool {
	difference, ofBit := crc32.Checksum(data, castagnoli)^crc, uint32(1)
	for range 8 * len(data) {
		if ofBit = ofBit>>1 ^ (ofBit&1)*crc32.Castagnoli; ofBit == difference {
			return true
		}
	}
	return bits.OnesCount32(difference) == 1
}
