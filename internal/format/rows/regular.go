package rows

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/huff0"
	"github.com/parquet-go/parquet-go"
)

// Most of zstd's time goes into searching for repeats. In a page of times or ids it finds the same thing at every value:
// a few bytes are as in the value before, such as a number's top bytes, or a string's length and prefix. This file writes
// the zstd frame (RFC 8878) of such a regular page without a search. Any decoder reads it (journal/r5-pages-from-vectors.md).

// regular describes a page that ends with count values of width bytes each. All of
// them have the same shared bytes at their start, if leading is set, or else at their end.
type regular struct {
	count, width, shared int
	leading              bool
}

const (
	// zstd has a code of its own for each length of a match within these bounds.
	minMatch, maxMatch = 3, 34
	maxRegularWidth    = 64
	maxZstdBlock       = 128 << 10
	// minHuffman is the fewest bytes that are worth the time and the room of a Huffman table.
	minHuffman = 256
)

// regularity takes the plain encoding of count values of a type. ok is false if they are not regular.
func regularity(values []byte, count int, kind parquet.Kind) (r regular, ok bool) {
	if count < 4 || len(values)%count != 0 {
		return r, false
	}
	r = regular{count: count, width: len(values) / count, leading: kind == parquet.ByteArray || kind == parquet.FixedLenByteArray}
	if r.width < 8 || r.width > maxRegularWidth {
		return r, false
	}
	if !r.leading {
		r.shared = bits.LeadingZeros64(differences(values, r.width)) / 8
	}
	for at := 0; r.leading && r.shared == at && at+8 <= r.width; at += 8 {
		r.shared += bits.TrailingZeros64(differences(values[at:], r.width)) / 8
	}
	return r, minMatch <= r.shared && r.shared <= maxMatch && r.shared < r.width
}

// differences looks at eight bytes in every width, and returns the bits in which they are not all alike.
func differences(b []byte, width int) (varying uint64) {
	first := binary.LittleEndian.Uint64(b)
	for at := width; at+8 <= len(b); at += width {
		varying |= binary.LittleEndian.Uint64(b[at:]) ^ first
	}
	return varying
}

// regularEncoder keeps its memory from one page to the next.
type regularEncoder struct {
	literals []byte
	huffman  huff0.Scratch
}

// The types of a frame's blocks.
const rawBlock, compressedBlock = 0, 2

func appendFrameHeader(dst []byte, size int) []byte {
	const frameMagic, oneSegment, fourByteSize = 0xfd2fb528, 0x20, 0x80
	if dst = binary.LittleEndian.AppendUint32(dst, frameMagic); size < 256 {
		return append(dst, oneSegment, byte(size))
	}
	return binary.LittleEndian.AppendUint32(append(dst, oneSegment|fourByteSize), uint32(size))
}

func appendBlockHeader(dst []byte, kind, size int, last bool) []byte {
	header := size<<3 | kind<<1
	if last {
		header |= 1
	}
	return append(dst, byte(header), byte(header>>8), byte(header>>16))
}

// appendRawFrame appends a frame that holds at most maxZstdBlock bytes as they are.
func appendRawFrame(dst, page []byte) []byte {
	return append(appendBlockHeader(appendFrameHeader(dst, len(page)), rawBlock, len(page), true), page...)
}

// appendFrame compresses a page. To zstd that is a series of equal sequences: some literal bytes, and then a match at the distance r.width.
func (e *regularEncoder) appendFrame(dst, page []byte, r regular) []byte {
	start, count := len(page)-(r.count-1)*r.width, r.count-1
	if r.leading {
		start -= r.width - r.shared
	}
	dst = appendFrameHeader(dst, len(page))
	for head := range slices.Chunk(page[:start], maxZstdBlock) {
		dst = append(appendBlockHeader(dst, rawBlock, len(head), false), head...)
	}
	// The first sequence has a block to itself, and states the distance. The others repeat that, which takes no bits.
	body, tail := page[start:][:count*r.width], page[start+count*r.width:]
	dst = e.appendBlock(dst, body[:r.width], r, true)
	for block := range slices.Chunk(body[r.width:], maxZstdBlock/r.width*r.width) {
		dst = e.appendBlock(dst, block, r, false)
	}
	return append(appendBlockHeader(dst, rawBlock, len(tail), true), tail...)
}

// literalLengths has the least length that each of zstd's codes stands for. Extra bits add the rest.
var literalLengths = []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 18, 20, 22, 24, 28, 32, 40, 48, 64}

func (e *regularEncoder) appendBlock(dst, block []byte, r regular, first bool) []byte {
	at, count, own := len(dst), len(block)/r.width, r.width-r.shared
	dst = e.appendLiterals(append(dst, 0, 0, 0), e.gather(block, r.width, own))
	if count < 0x80 {
		dst = append(dst, byte(count))
	} else {
		dst = append(dst, 0x80|byte(count>>8), byte(count))
	}
	code, exact := slices.BinarySearch(literalLengths, own)
	if !exact {
		code--
	}
	extra, extraBits := own-literalLengths[code], bits.Len(uint(literalLengths[code+1]-literalLengths[code]-1))
	distance := 1 // which stands for the last one
	if first {
		distance = r.width + 3
	}
	distanceCode := bits.Len(uint(distance)) - 1
	extra, extraBits = extra|(distance-1<<distanceCode)<<extraBits, extraBits+distanceCode

	const oneCodeOfEachKind = 0b01_01_01_00
	dst = append(dst, oneCodeOfEachKind, byte(code), byte(distanceCode), byte(r.shared-minMatch))
	word, used := 0, 0
	for i := 0; extraBits > 0 && i < count; i++ {
		for word, used = word|extra<<used, used+extraBits; used >= 8; word, used = word>>8, used-8 {
			dst = append(dst, byte(word))
		}
	}
	dst = append(dst, byte(word|1<<used)) // That bit marks the end.
	appendBlockHeader(dst[:at], compressedBlock, len(dst)-at-3, false)
	return dst
}

// gather returns the first own bytes of each width in a block.
func (e *regularEncoder) gather(block []byte, width, own int) []byte {
	const step = 16 // Moving a fixed size needs no call. What it moves in excess is overwritten.
	size := len(block) / width * own
	e.literals = slices.Grow(e.literals[:0], size+step)
	to := e.literals[:size+step]
	for ; own <= step && len(block) >= max(step, width); block, to = block[width:], to[own:] {
		*(*[step]byte)(to) = [step]byte(block)
	}
	for ; len(block) > 0; block, to = block[width:], to[own:] {
		copy(to, block[:own])
	}
	return e.literals[:size]
}

func (e *regularEncoder) appendLiterals(dst, literals []byte) []byte {
	const asTheyAre, inFourStreams = 0b1100, 0b1110 // each with the longest form of its sizes
	if len(literals) >= minHuffman {
		e.huffman.Reuse, e.huffman.WantLogLess = huff0.ReusePolicyNone, 6
		if coded, _, err := huff0.Compress4X(literals, &e.huffman); err == nil { // An error says that it would gain too little.
			header := inFourStreams | uint64(len(literals))<<4 | uint64(len(coded))<<22
			return append(binary.LittleEndian.AppendUint64(dst, header)[:len(dst)+5], coded...)
		}
	}
	header := asTheyAre | uint32(len(literals))<<4
	return append(binary.LittleEndian.AppendUint32(dst, header)[:len(dst)+3], literals...)
}
