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
const (
	listForm     = 1
	checksumSize = 4
)

func checksum(b []byte, first, second uint64) uint32 {
	return table.Checksum(b) + uint32((first*0x9e3779b97f4a7c15+second)*0xbf58476d1ce4e5b9>>32)
}

// Encode returns the list of some records.
func Encode(landings []Landing) []byte {
	list, _ := encode(landings, 0, 0)
	return list
}

func encode(landings []Landing, g table.Group, sequence uint64) (list, directory []byte) {
	const usualEntry = 16
	list = make([]byte, 0, usualEntry+Size(landings)+len(landings)*(usualEntry+checksumSize))
	list = binary.AppendUvarint(append(list, listForm), uint64(len(landings)))
	for i := range landings {
		l := &landings[i]
		length := 2 * uint64(len(l.Record))
		if l.AfterAppend {
			length++
		}
		for _, n := range [...]uint64{uint64(l.Table), l.Version, uint64(l.Revision), length} {
			list = binary.AppendUvarint(list, n)
		}
	}
	list = binary.BigEndian.AppendUint32(list, checksum(list, uint64(g), sequence))
	end := len(list)
	for i := range landings {
		l := &landings[i]
		list = binary.BigEndian.AppendUint32(append(list, l.Record...), checksum(l.Record, uint64(l.Table), l.Version))
	}
	return list, list[:end:end]
}

// Decode is the inverse of Encode, and shares its argument's bytes. It fails only if the directory is damaged.
func Decode(list []byte) (landings []Landing, ok bool) { return decode(list, list, 0, 0) }

// decode reads a list by a directory, which need not be its own copy.
func decode(directory, list []byte, g table.Group, sequence uint64) (landings []Landing, ok bool) {
	if len(directory) == 0 || directory[0] != listForm {
		return nil, false
	}
	rest, ok := directory[1:], true
	next := func() uint64 {
		n, size := binary.Uvarint(rest)
		rest, ok = rest[max(size, 0):], ok && size > 0
		return n
	}
	count := next()
	if count > uint64(len(rest)/4) {
		return nil, false
	}
	landings, lengths := make([]Landing, count), make([]uint64, count)
	for i := range landings {
		landings[i] = Landing{Table: table.ID(next()), Version: next(), Revision: int64(next())}
		length := next()
		lengths[i], landings[i].AfterAppend = length/2, length%2 == 1
	}
	end := len(directory) - len(rest)
	if !ok || len(rest) < checksumSize || binary.BigEndian.Uint32(rest) != checksum(directory[:end], uint64(g), sequence) {
		return nil, false
	}
	rest = list[min(end+checksumSize, len(list)):]
	for i, n := range lengths {
		l := &landings[i]
		if l.Record = Damaged; n+checksumSize > uint64(len(rest)) {
			rest = nil
			continue
		}
		if binary.BigEndian.Uint32(rest[n:]) == checksum(rest[:n], uint64(l.Table), l.Version) {
			l.Record = rest[:n:n]
		}
		rest = rest[n+checksumSize:]
	}
	return landings, true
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
