// Package tail has the forms in which the catalog keeps the tables' newest records, and the rules for moving them. It does no I/O.
//
// etcd pays for keys more than for bytes. So a swap stores the records of all its tables as one list, under one key. A few seconds
// later its holder folds it: each table's records move to a list under a key of that table, and the swap's key goes.
// A table's tail is therefore its own lists, and its records in the swaps that are still unfolded. Nodes keep those swaps in a Window.
//
// Only package catalog, and the simulator in its place, may use this package. spec/fold.pml is the model.
package tail

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// Format has swaps store one list. Before it, each record has a key of its own.
const Format = table.FormatContracts

// Landing is a version's record in its stored form, with the revision at which it landed.
type Landing struct {
	Revision int64
	Table    table.ID
	Version  uint64
	Record   []byte
	// AfterAppend says that the version before it is known to be an append.
	AfterAppend bool
}

// Damaged takes the place of a record that fails its checksum. It is no message, so only its own table fails.
var Damaged = []byte{0}

// AreSound reports whether none of some records is Damaged.
func AreSound(landings []Landing) bool {
	return !slices.ContainsFunc(landings, func(l Landing) bool { return bytes.Equal(l.Record, Damaged) })
}

// A list is a directory, and then the records in its order, each followed by a checksum.
//
// The directory is the byte listForm, the number of records, four numbers for each, and a checksum. The numbers are its table, its
// version, its revision or else 0 for that of the list's key, and twice its length plus one if it is AfterAppend. All are varints.
// The checksums also cover where a thing belongs, so that one which turns up in another place counts as damaged.
//
// A swap's list may have sharingForm instead: see sharing.go. The number of shared names follows that byte, and then each with its length
// before it. Each record has its cut as a fifth number. Its length is that of what is left, and its checksum that of the whole.
const (
	listForm, sharingForm = 1, 2
	checksumSize          = 4
)

func checksum(b []byte, first, second uint64) uint32 {
	return table.Checksum(b) + uint32((first*0x9e3779b97f4a7c15+second)*0xbf58476d1ce4e5b9>>32)
}

// Encode returns the list of some records.
func Encode(landings []Landing) []byte {
	list, _ := encode(landings, sharing{}, 0, 0)
	return list
}

func encode(landings []Landing, shared sharing, g table.Group, sequence uint64) (list, directory []byte) {
	const usualEntry = 16
	size := usualEntry + len(landings)*(usualEntry+checksumSize)
	for i := range landings {
		before, after := shared.leave(i, landings[i].Record)
		size += len(before) + len(after)
	}
	for _, name := range shared.names {
		size += binary.MaxVarintLen16 + len(name)
	}
	if list = append(make([]byte, 0, size), listForm); len(shared.names) > 0 {
		list[0], list = sharingForm, binary.AppendUvarint(list, uint64(len(shared.names)))
		for _, name := range shared.names {
			list = append(binary.AppendUvarint(list, uint64(len(name))), name...)
		}
	}
	list = binary.AppendUvarint(list, uint64(len(landings)))
	for i := range landings {
		l := &landings[i]
		before, after := shared.leave(i, l.Record)
		length := 2 * uint64(len(before)+len(after))
		if l.AfterAppend {
			length++
		}
		for _, n := range [...]uint64{uint64(l.Table), l.Version, uint64(l.Revision), length} {
			list = binary.AppendUvarint(list, n)
		}
		if len(shared.names) > 0 {
			list = binary.AppendUvarint(list, uint64(shared.cuts[i]))
		}
	}
	list = binary.BigEndian.AppendUint32(list, checksum(list, uint64(g), sequence))
	end := len(list)
	for i := range landings {
		l := &landings[i]
		before, after := shared.leave(i, l.Record)
		list = binary.BigEndian.AppendUint32(append(append(list, before...), after...), checksum(l.Record, uint64(l.Table), l.Version))
	}
	return list, list[:end:end]
}

// Decode is the inverse of Encode, and shares its argument's bytes. It fails only if the directory is damaged.
func Decode(list []byte) (landings []Landing, ok bool) {
	landings, _, ok = decode(list, list, 0, 0)
	return landings, ok
}

// contents is what a directory says.
type contents struct {
	landings []Landing // without their records
	lengths  []uint64
	shared   sharing
	size     int // its own
}

func readDirectory(directory []byte, g table.Group, sequence uint64) (c contents, ok bool) {
	if len(directory) == 0 || directory[0] != listForm && directory[0] != sharingForm {
		return c, false
	}
	rest, ok := directory[1:], true
	next := func() uint64 {
		n, size := binary.Uvarint(rest)
		rest, ok = rest[max(size, 0):], ok && size > 0
		return n
	}
	shares := directory[0] == sharingForm
	if shares {
		c.shared.names = make([][]byte, min(next(), maxSharedNames))
		for i := range c.shared.names {
			n := min(next(), maxSharingRecord)
			n = min(n, uint64(len(rest)))
			c.shared.names[i], rest = rest[:n], rest[n:]
		}
	}
	count := next()
	if count > uint64(len(rest)/4) {
		return c, false
	}
	c.landings, c.lengths = make([]Landing, count), make([]uint64, count)
	if shares {
		c.shared.cuts = make([]cut, count)
	}
	for i := range c.landings {
		c.landings[i] = Landing{Table: table.ID(next()), Version: next(), Revision: int64(next())}
		length := next()
		if c.lengths[i], c.landings[i].AfterAppend = length/2, length%2 == 1; shares {
			c.shared.cuts[i] = cut(next())
		}
	}
	end := len(directory) - len(rest)
	c.size = end + checksumSize
	return c, ok && len(rest) >= checksumSize && binary.BigEndian.Uint32(rest) == checksum(directory[:end], uint64(g), sequence)
}

// decode reads a list by a directory, which need not be its own copy. Records that had a cut take so many bytes beside the list.
func decode(directory, list []byte, g table.Group, sequence uint64) (landings []Landing, beside int, ok bool) {
	c, ok := readDirectory(directory, g, sequence)
	if !ok {
		return nil, 0, false
	}
	rest, room := list[min(c.size, len(list)):], c.shared.roomFor(c.lengths)
	beside = cap(room)
	for i, n := range c.lengths {
		l := &c.landings[i]
		if l.Record = Damaged; n+checksumSize > uint64(len(rest)) {
			rest = nil
			continue
		}
		if record := c.shared.restore(i, rest[:n:n], &room); binary.BigEndian.Uint32(rest[n:]) == checksum(record, uint64(l.Table), l.Version) {
			l.Record = record
		}
		rest = rest[n+checksumSize:]
	}
	return c.landings, beside, true
}

// Size returns the bytes of some records.
func Size(landings []Landing) (n int) {
	for i := range landings {
		n += len(landings[i].Record)
	}
	return n
}

// Want asks for a table's records above a version. Unless Limit is 0, it asks for only so many of the newest.
type Want struct {
	Table table.ID
	After uint64
	Limit int
}

// Merge returns the wanted ones among some of a table's records, newest first, in their place. A record may come twice, since a
// fold copies before it deletes. A sound copy then counts.
func Merge(want Want, landings []Landing) []Landing {
	landings = slices.DeleteFunc(landings, func(l Landing) bool { return l.Version <= want.After })
	slices.SortFunc(landings, func(a, b Landing) int {
		return cmp.Or(cmp.Compare(b.Version, a.Version), cmp.Compare(len(b.Record), len(a.Record)))
	})
	landings = slices.CompactFunc(landings, func(a, b Landing) bool { return a.Version == b.Version })
	if want.Limit > 0 && len(landings) > want.Limit {
		return landings[:want.Limit]
	}
	return landings
}
