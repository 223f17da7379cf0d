package rowindex

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// A run is an Elias-Fano coding of the pairs (key, granule), in the order of the keys. A granule is a 1,024th of the run's ids.
//
// A key's top bits pick one of about as many slots as there are pairs. An entry of three bytes has 14 further bits of the key,
// and the granule. So a key that is not there matches an entry in one run of 16,000. Slots come in buckets:
//
//	data   = offset... bucket...   one offset of four bytes for each bucket, and one for the end
//	bucket = counts entry...       the entries are in reverse, so that the first ends where the bucket does
//	counts = for each slot, a 1 for each of its entries and then a 0; the lowest bit comes first
//
// That takes 3.32 bytes for a row, and two or three cache misses for a key.
const (
	granuleBits = 10
	granuleMask = 1<<granuleBits - 1
	entrySize   = 3
	entryMask   = 1<<(8*entrySize) - 1
	bucketSlots = 64
	offsetSize  = 4
	// padding lets eight bytes be read from anywhere in the last bucket.
	padding = 8

	// BlockRows is the most ids in a run. No run has ids on both sides of a multiple of it.
	BlockRows = 1 << 22
)

// Run says which of some consecutive rows may have a key. Nothing changes it, and its data has no pointers.
type Run struct {
	About
	buckets int
	data    []byte
}

// About says which rows a run was made from.
type About struct {
	table.RowSpan
	// Through is that of the manifest. The run lacks the rows that had been removed by that version.
	Through uint64
	// Rows is how many rows it has, and Removed how many more were still in the files.
	Rows, Removed int64
	// Erased is 0 if the files had all of these ids. It changes whenever erasure takes one out of them.
	Erased uint64
}

// IsWhole reports whether no row had been removed. Otherwise a read that shows what was removed by Through can't use the run.
func (a *About) IsWhole() bool { return a.Removed == 0 && a.Erased == 0 }

func (a *About) granuleShift() int { return max(bits.Len64(uint64(a.Len()-1))-granuleBits, 0) }

const runOverhead = 128

// Bytes returns its memory.
func (r *Run) Bytes() int64 { return runOverhead + int64(cap(r.data)) }

// BytesFor returns about the most that a run of so many rows takes.
func BytesFor(rows int64) int64 { return runOverhead + 4<<10 + rows*10/3 }

func slotOf(key uint64, slots int) int {
	slot, _ := bits.Mul64(key&^entryMask, uint64(slots))
	return int(slot)
}

// bucket returns where the bucket of a key begins and ends in r.data, and the key's slot in it.
func (r *Run) bucket(key uint64) (from, to uint32, slot uint8) {
	n := slotOf(key, r.buckets*bucketSlots)
	offsets := binary.LittleEndian.Uint64(r.data[n/bucketSlots*offsetSize:])
	return uint32(offsets), uint32(offsets >> 32), uint8(n % bucketSlots)
}

// entriesOf returns the numbers of a slot's entries, from first to end-1. word is the first eight bytes of counts.
func entriesOf(counts []byte, word uint64, slot int) (first, end int) {
	at, zeros := 0, ^word // at is the position of word's lowest bit
	next := func() {
		at += 64
		zeros = ^binary.LittleEndian.Uint64(counts[at/8:])
	}
	if passed := slot; passed > 0 {
		for ; bits.OnesCount64(zeros) < passed; next() {
			passed -= bits.OnesCount64(zeros)
		}
		for ; passed > 1; passed-- {
			zeros &= zeros - 1
		}
		first, zeros = at+bits.TrailingZeros64(zeros)+1-slot, zeros&(zeros-1)
	}
	for zeros == 0 {
		next()
	}
	return first, at + bits.TrailingZeros64(zeros) - slot
}

// together is how many runs are probed step by step, so that their cache misses overlap.
const together = 32

// appendPlaces appends the granules of some runs that may have a key. Those of one run are in order.
func appendPlaces(places []table.RowSpan, runs []*Run, key uint64) []table.RowSpan {
	var probes [together]struct {
		word       uint64
		from, to   uint32
		first, end int
		slot       uint8
	}
	for some := range slices.Chunk(runs, together) {
		for i, r := range some {
			probes[i].from, probes[i].to, probes[i].slot = r.bucket(key)
		}
		for i, r := range some {
			probes[i].word = binary.LittleEndian.Uint64(r.data[probes[i].from:])
		}
		for i, r := range some {
			p := &probes[i]
			p.first, p.end = entriesOf(r.data[p.from:], p.word, int(p.slot))
		}
		for i, r := range some {
			p := &probes[i]
			p.word = uint64(binary.LittleEndian.Uint32(r.data[int(p.to)-entrySize*(p.first+1):]))
		}
		for i, r := range some {
			p := &probes[i]
			for n := p.first; n < p.end; n++ {
				if n > p.first {
					p.word = uint64(binary.LittleEndian.Uint32(r.data[int(p.to)-entrySize*(n+1):]))
				}
				if (p.word^key)&entryMask>>granuleBits == 0 {
					places = r.appendGranule(places, int(p.word&granuleMask))
				}
			}
		}
	}
	return places
}

func (r *Run) appendGranule(places []table.RowSpan, granule int) []table.RowSpan {
	shift := r.granuleShift()
	first := r.First + table.RowID(granule)<<shift
	place := table.RowSpan{First: first, End: min(first+1<<shift, r.End)}
	if last := len(places) - 1; last >= 0 && places[last].First <= first && first <= places[last].End {
		places[last].End = max(places[last].End, place.End)
		return places
	}
	return append(places, place)
}

// Data returns what ParseRun needs besides r.About. It must not be changed.
func (r *Run) Data() []byte { return r.data }

// ParseRun takes another node's run, and keeps data.
func ParseRun(about About, data []byte) (*Run, error) {
	if len(data) < offsetSize || about.Len() == 0 || about.First/BlockRows != (about.End-1)/BlockRows {
		return nil, table.ErrMalformed
	}
	last := int(binary.LittleEndian.Uint32(data))
	r := &Run{About: about, buckets: last/offsetSize - 1, data: data}
	if r.buckets < 1 || last > len(data) {
		return nil, table.ErrMalformed
	}
	for n := 1; n <= r.buckets; n++ {
		next := int(binary.LittleEndian.Uint32(data[offsetSize*n:]))
		if next < last+bucketSlots/8 {
			return nil, table.ErrMalformed
		}
		last = next
	}
	if last+padding != len(data) {
		return nil, table.ErrMalformed
	}
	return r, nil
}
