package commit

import (
	"hash/maphash"
	"math/bits"
	"runtime"
	"sort"

	"github.com/turntable-db/turntable/internal/table"
)

// The holder looks up and adds every write's name, in memory that is far larger than a CPU's cache. With Go's
// maps that was a third of its work, and forgetting a checkpoint's names stopped the node. See journal/r5-hot-table.md.

// nameSeed keeps clients from choosing names that collide. No outcome depends on it.
var nameSeed = maphash.MakeSeed()

func hashOf(name table.Name) uint32 { return uint32(maphash.Comparable(nameSeed, name)) }

// recentNames finds the landings of a table's newest versions by name. Names are numbered in the order of landing, and each
// links to the one before it in its bucket. So the oldest are forgotten without touching a bucket: a chain ends where the numbers get too low.
type recentNames struct {
	versions []landedVersion // oldest first, without those that have no writes
	// The names above forgotten, up to last, are here.
	forgotten, last uint64
	buckets         []bucket // a power of two, and no fewer than the names
}

type landedVersion struct {
	version uint64
	epoch   table.Epoch
	first   uint64 // the number of names[0]
	names   []landedName
}

type landedName struct {
	table.Name
	digest  uint64
	attempt table.Attempt
	hash    uint32
	back    uint32 // how many names earlier the bucket's previous one is, or 0
}

// bucket has the number of its newest name in the high bits. Each of its names sets one of the low tagBits, so most searches need no more than the bucket.
type bucket uint64

const tagBits = 16

func tagOf(hash uint32) bucket { return 1 << (hash >> 28) }

func (b bucket) newest() uint64 { return uint64(b >> tagBits) }

func (r *recentNames) len() int { return int(r.last - r.forgotten) }

func (r *recentNames) bucketOf(hash uint32) *bucket { return &r.buckets[int(hash)&(len(r.buckets)-1)] }

// versionOf returns the version that has the name with a number.
func (r *recentNames) versionOf(number uint64) *landedVersion {
	return &r.versions[sort.Search(len(r.versions), func(i int) bool { return r.versions[i].first > number })-1]
}

// version returns nil if that one is not here.
func (r *recentNames) version(version uint64) *landedVersion {
	i := sort.Search(len(r.versions), func(i int) bool { return r.versions[i].version >= version })
	if i == len(r.versions) || r.versions[i].version != version {
		return nil
	}
	return &r.versions[i]
}

// epochOf returns that of a version, if it is here.
func (r *recentNames) epochOf(version uint64) (table.Epoch, bool) {
	if v := r.version(version); v != nil {
		return v.epoch, true
	}
	return 0, false
}

// find returns a name's latest landing.
func (r *recentNames) find(name table.Name, hash uint32) (table.Landing, bool) {
	if r.len() == 0 || *r.bucketOf(hash)&tagOf(hash) == 0 {
		return table.Landing{}, false
	}
	for number := r.bucketOf(hash).newest(); number > r.forgotten; {
		v := r.versionOf(number)
		n := &v.names[number-v.first]
		if n.hash == hash && n.Name == name {
			return table.Landing{Version: v.version, Digest: n.digest, Attempt: n.attempt}, true
		}
		if number -= uint64(n.back); n.back == 0 {
			break
		}
	}
	return table.Landing{}, false
}

// prefetch brings some entries' buckets into the cache. The loop is short enough for their misses to overlap.
func (r *recentNames) prefetch(entries []*waiting) {
	if r.len() == 0 {
		return
	}
	var touched bucket
	for _, w := range entries {
		touched |= *r.bucketOf(w.hash)
	}
	runtime.KeepAlive(touched)
}

// add takes the version after the last.
func (r *recentNames) add(record *table.Record) {
	if len(record.Writes) == 0 {
		return
	}
	v := landedVersion{record.Version, record.Epoch, r.last + 1, make([]landedName, len(record.Writes))}
	for i := range record.Writes {
		w := &record.Writes[i]
		v.names[i] = landedName{Name: w.Name, digest: w.Digest, attempt: w.Attempt, hash: hashOf(w.Name)}
	}
	if r.last += uint64(len(v.names)); r.len() > len(r.buckets) {
		r.resize(r.len())
	}
	r.versions = append(r.versions, v)
	r.link(v)
	if g := record.GivesUp(); g != nil {
		r.giveUp(g)
	}
}

// giveUp has the repeats of some writes refused, as they will be once those are archived.
func (r *recentNames) giveUp(g *table.GivenUp) {
	if v := r.version(g.Version); v != nil {
		for place := range g.Within(len(v.names)) {
			v.names[place].digest = table.LostDigest
		}
	}
}

func (r *recentNames) link(v landedVersion) {
	for i := range v.names {
		n, number := &v.names[i], v.first+uint64(i)
		b, tags := r.bucketOf(n.hash), tagOf(n.hash)
		if n.back = 0; b.newest() > r.forgotten {
			n.back, tags = uint32(number-b.newest()), tags|*b%(1<<tagBits)
		}
		*b = bucket(number)<<tagBits | tags
	}
}

// resize makes room for at least twice so many names.
func (r *recentNames) resize(names int) {
	r.buckets = make([]bucket, 2<<bits.Len(uint(names-1)))
	for _, v := range r.versions {
		r.link(v)
	}
}

// forget drops the names up to a version.
func (r *recentNames) forget(through uint64) {
	before := r.len()
	for len(r.versions) > 0 && r.versions[0].version <= through {
		r.forgotten += uint64(len(r.versions[0].names))
		r.versions[0], r.versions = landedVersion{}, r.versions[1:]
	}
	if r.len() == 0 {
		*r = recentNames{}
	} else if before < len(r.buckets)/16 { // The table has become much quieter.
		r.resize(before)
	}
}

// nameSet is the names of one table's entries in a draft. Unlike a map, it is emptied in a time that goes by what it
// has, and not by the most that it has had. So a hot table adds nothing to the cost of the others.
type nameSet struct {
	entries []*waiting
	slots   []nameSlot // a power of two, at most half full
}

type nameSlot struct {
	hash  uint32
	place uint32 // in entries, counted from 1; or 0 if the slot is free
}

// slotOf returns the slot that has an entry's name, or else the free one for it.
func (s *nameSet) slotOf(w *waiting) *nameSlot {
	for i := int(w.nameHash()); ; i++ {
		slot := &s.slots[i&(len(s.slots)-1)]
		if slot.place == 0 {
			return slot
		}
		if slot.hash == w.hash && s.entries[slot.place-1].Write.Name == w.Write.Name {
			return slot
		}
	}
}

func (s *nameSet) has(w *waiting) bool { return len(s.entries) > 0 && s.slotOf(w).place != 0 }

func (s *nameSet) add(w *waiting) {
	placed := len(s.entries)
	if s.entries = append(s.entries, w); 2*len(s.entries) > len(s.slots) {
		s.slots, placed = make([]nameSlot, max(2*len(s.slots), 16)), 0
	}
	for ; placed < len(s.entries); placed++ {
		w := s.entries[placed]
		*s.slotOf(w) = nameSlot{w.nameHash(), uint32(placed + 1)}
	}
}

func (s *nameSet) clear() {
	mask := len(s.slots) - 1
	for _, w := range s.entries {
		for i := int(w.hash); s.slots[i&mask].place != 0; i++ {
			s.slots[i&mask] = nameSlot{}
		}
	}
	clear(s.entries)
	s.entries = s.entries[:0]
}
