package etcd

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

// etcd checksums its log but not its database, and serves a flipped bit as if it had been written.
// So each member keeps a checksum of every record, taken while the record is fresh, in memory and
// in the file member/sums. They are the member's own: nodes and other members never see them.

// errDamaged means that a member's database is not what the member wrote.
var errDamaged = errors.New("the catalog member's database is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// sumOf covers a record's key, value and revisions.
func sumOf(kv *mvccpb.KeyValue) uint64 {
	numbers := make([]byte, 0, 40)
	for _, n := range []int64{kv.ModRevision, kv.CreateRevision, kv.Version, kv.Lease, int64(len(kv.Key))} {
		numbers = binary.BigEndian.AppendUint64(numbers, uint64(n))
	}
	crc := crc32.Update(crc32.Update(crc32.Checksum(numbers, castagnoli), castagnoli, kv.Key), castagnoli, kv.Value)
	return uint64(kv.ModRevision)<<32 | uint64(crc)
}

// records is a part of a database's history as etcd stores it. A running etcd may list the newest twice.
type records struct {
	revisions, values [][]byte
	// Compaction removes old records up to the revision compacting, and has done so up to compacted.
	compacting, compacted int64
	// rest, unless it is nil, is called after every restEvery records.
	rest func()
}

// restEvery records take about a quarter of a millisecond to check.
const restEvery = 256

// each decodes the records in turn.
func (r records) each(yield func(*mvccpb.KeyValue) error) error {
	const plain = 17 // two numbers and a separator; a deletion has a 't' after them
	var kv mvccpb.KeyValue
	for i, revision := range r.revisions {
		if r.rest != nil && i%restEvery == restEvery-1 {
			r.rest()
		}
		deletion := len(revision) == plain+1 && revision[plain] == 't'
		if len(revision) != plain && !deletion || revision[8] != '_' {
			return fmt.Errorf("%w: %x is no revision", errDamaged, revision)
		}
		number := int64(binary.BigEndian.Uint64(revision))
		err := proto.Unmarshal(r.values[i], &kv)
		if deletion {
			kv.ModRevision = number
		}
		if err != nil || kv.ModRevision != number {
			return fmt.Errorf("%w: the record of revision %d is unreadable", errDamaged, number)
		}
		if err := yield(&kv); err != nil {
			return err
		}
	}
	return nil
}

// sums has the checksum of every record up to a revision, but for those that compaction removed.
type sums struct {
	known      map[uint64]struct{}
	through    int64
	compacting int64 // the latest compaction that may have removed records
	compacted  int64 // the latest whose removed records are known to have no sums here
}

// agrees reports whether kv is as it was written, or too new to tell.
func (s *sums) agrees(kv *mvccpb.KeyValue) bool {
	if kv.ModRevision > s.through {
		return true
	}
	_, ok := s.known[sumOf(kv)]
	return ok
}

// check fails if a record differs from its checksum, and otherwise returns the sums of r alone.
func (s *sums) check(r records) (*sums, error) {
	fresh := &sums{known: make(map[uint64]struct{}, len(r.values)), compacting: r.compacting, compacted: r.compacted}
	return fresh, r.each(func(kv *mvccpb.KeyValue) error {
		// A database that is behind in compacting has records whose sums are gone.
		forgotten := r.compacted < s.compacting && kv.ModRevision <= s.compacting
		if !forgotten && !s.agrees(kv) {
			return fmt.Errorf("%w: the record %q of revision %d is not as it was written", errDamaged, kv.Key, kv.ModRevision)
		}
		fresh.known[sumOf(kv)], fresh.through = struct{}{}, max(fresh.through, kv.ModRevision)
		return nil
	})
}

// checkNoneMissing takes the sums of a whole database, and fails if it lacks a record that no compaction can have removed.
// The database may be behind, as after a crash.
func (s *sums) checkNoneMissing(whole *sums) error {
	for sum := range s.known {
		// A sum has the low half of its record's revision, and no record is later than through.
		revision := s.through - int64(uint32(s.through)-uint32(sum>>32))
		due := revision <= whole.through && (revision > whole.compacting || whole.compacting <= s.compacted)
		if _, there := whole.known[sum]; due && !there {
			return fmt.Errorf("%w: a record of revision %d is missing", errDamaged, revision)
		}
	}
	return nil
}

func (s *sums) add(more *sums) {
	if s.known == nil {
		s.known = map[uint64]struct{}{}
	}
	for sum := range more.known {
		s.known[sum] = struct{}{}
	}
	s.through, s.compacting = max(s.through, more.through), max(s.compacting, more.compacting)
}

// frameHeader has the catalog's id, through, compacting and the number of sums. The sums follow,
// and then a CRC of it all. The file is a series of frames, each of which adds to those before.
// In the first, the place of compacting has compacted.
const frameHeader = 32

func (s *sums) frame(catalog uint64) []byte {
	b := make([]byte, 0, frameHeader+8*len(s.known)+4)
	for _, n := range []uint64{catalog, uint64(s.through), uint64(s.compacting), uint64(len(s.known))} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	for sum := range s.known {
		b = binary.BigEndian.AppendUint64(b, sum)
	}
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// readSums stops at the first frame that is torn, damaged or another catalog's. So harm to this
// file leaves records unchecked, but never condemns a sound database.
func readSums(path string, catalog uint64) *sums {
	b, _ := os.ReadFile(path) // earlier releases kept none
	s := &sums{}
	for len(b) >= frameHeader+4 {
		number := func(i int) uint64 { return binary.BigEndian.Uint64(b[8*i:]) }
		catalog = cmp.Or(catalog, number(0)) // without its log, a member does not know
		if number(0) != catalog || number(3) > uint64(len(b)-frameHeader-4)/8 {
			break
		}
		end := frameHeader + 8*int(number(3))
		if crc32.Checksum(b[:end], castagnoli) != binary.BigEndian.Uint32(b[end:]) {
			break
		}
		if s.known == nil {
			s.compacted = int64(number(2))
		}
		s.add(&sums{through: int64(number(1)), compacting: int64(number(2))})
		for i := frameHeader / 8; i < end/8; i++ {
			s.known[number(i)] = struct{}{}
		}
		b = b[end+4:]
	}
	return s
}

// sumsFile is member/sums, open for adding frames.
type sumsFile struct {
	path      string
	catalog   uint64
	compacted int64    // as of the last rewrite
	file      *os.File // nil after a failed write, since a missing frame would condemn its records
}

func (f *sumsFile) append(s *sums) {
	if f.file == nil {
		return
	}
	if _, err := f.file.Write(s.frame(f.catalog)); err != nil {
		f.close()
	}
}

// rewrite replaces the file, all or nothing.
func (f *sumsFile) rewrite(s *sums) error {
	f.close()
	file, err := os.OpenFile(f.path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	first, second := sums{known: s.known, through: s.through, compacting: s.compacted}, sums{compacting: s.compacting}
	_, err = file.Write(append(first.frame(f.catalog), second.frame(f.catalog)...))
	if err = errors.Join(err, file.Sync()); err == nil {
		err = os.Rename(file.Name(), f.path)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	f.file, f.compacted = file, s.compacted
	return nil
}

func (f *sumsFile) close() {
	if f.file != nil {
		f.file.Close()
		f.file = nil
	}
}
