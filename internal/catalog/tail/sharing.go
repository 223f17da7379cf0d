package tail

import (
	"bytes"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// On a busy cluster most versions have a write or two, and over half of such a record is its pack's name. A swap's records
// come from a few packs. So those names are cut out of its small records, and stand once in its directory.
// A swap's key repeats that, so no one piece of damage reaches more than one record.

const (
	maxSharedNames = 32
	// A longer record would gain too little for being copied by each reader.
	maxSharingRecord = 1024
	// A name is stored twice, so it is worth sharing among leastSharers.
	leastSharers = 3
)

// sharing is zero for a list that shares nothing.
type sharing struct {
	names [][]byte
	cuts  []cut // one for each record
}

// cut says which name a record lacks, and where. It is 0 if the record is whole.
type cut uint64

func cutOf(name, at int) cut { return cut(1 + name + at*maxSharedNames) }

func sharingOf(s *table.Swap, landings []Landing) (shared sharing) {
	packOf := func(i int) string {
		if writes := s.Versions[i].Record.Writes; len(writes) > 0 && len(landings[i].Record) <= maxSharingRecord {
			return writes[0].File.Object
		}
		return ""
	}
	sharers := map[string]int{}
	for i := range landings {
		sharers[packOf(i)]++
	}
	for i := range landings {
		pack := packOf(i)
		at := bytes.Index(landings[i].Record, []byte(pack))
		if pack == "" || sharers[pack] < leastSharers || at < 0 {
			continue
		}
		name := slices.IndexFunc(shared.names, func(name []byte) bool { return string(name) == pack })
		if name < 0 && len(shared.names) < maxSharedNames {
			name, shared.names = len(shared.names), append(shared.names, []byte(pack))
		}
		if shared.cuts == nil {
			shared.cuts = make([]cut, len(landings))
		}
		if name >= 0 {
			shared.cuts[i] = cutOf(name, at)
		}
	}
	return shared
}

// cutFrom returns the name that the i-th record lacks, or nil.
func (s *sharing) cutFrom(i int) (name []byte, at uint64) {
	if s.cuts == nil || s.cuts[i] == 0 {
		return nil, 0
	}
	c := uint64(s.cuts[i] - 1)
	if c%maxSharedNames >= uint64(len(s.names)) {
		return nil, 0 // The record then fails its checksum.
	}
	return s.names[c%maxSharedNames], c / maxSharedNames
}

// leave returns what is stored of the i-th record.
func (s *sharing) leave(i int, record []byte) (before, after []byte) {
	name, at := s.cutFrom(i)
	return record[:at], record[int(at)+len(name):]
}

// roomFor returns an empty buffer for the records that have a cut, given the lengths of what is stored.
func (s *sharing) roomFor(lengths []uint64) []byte {
	size := 0
	for i := range s.cuts {
		if name, _ := s.cutFrom(i); name != nil {
			size += int(min(lengths[i], maxSharingRecord)) + len(name)
		}
	}
	return make([]byte, 0, size)
}

// restore is the inverse of leave.
func (s *sharing) restore(i int, stored []byte, room *[]byte) []byte {
	name, at := s.cutFrom(i)
	if name == nil || at > uint64(len(stored)) {
		return stored
	}
	start := len(*room)
	*room = append(append(append(*room, stored[:at]...), name...), stored[at:]...)
	return slices.Clip((*room)[start:])
}
