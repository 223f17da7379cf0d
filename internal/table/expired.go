package table

import "github.com/turntable-db/turntable/internal/format/pb"

// FormatExpired lets expiries and manifests have an Expired.
const FormatExpired = FormatChecked

// maxAheadBytes bounds Expired.Ahead where it is stored.
const maxAheadBytes = 2 << 10

// Expired says which records of each Kafka partition have expired. Each expiry has it as of its own version, and a manifest keeps the
// last one's, since neither erased rows nor a trimmed history could tell. Package consume works it out. One that is shared never changes.
type Expired struct {
	// Ends has the position after each partition's last expired record, and Starts that after the last which came before all that it has left.
	Starts, Ends [MaxPartitions]int64
	// No record is left whose row has an id under Below. Ahead has the expired rows from there on, or the first of them.
	Below RowID
	Ahead RowSet
}

// Bounded returns a copy that is small enough to be stored. The rows that it leaves out can only keep a start lower for a time.
func (e Expired) Bounded() *Expired {
	for len(e.Ahead.Bytes()) > maxAheadBytes {
		e.Ahead = e.Ahead.Within(0, e.Ahead.At(e.Ahead.Len()/2))
	}
	return &e
}

// Expires reports whether r is an expiry that has taken rows, or a purge, which may move a start without taking any.
func (r *Record) Expires() bool { return r.Kind == Expire && r.Removed() > 0 || r.Change.IsPurge() }

// After returns what holds after the next version. nil stands for not known, or for no expiry at all.
func (e *Expired) After(r *Record) *Expired {
	if !r.Expires() {
		return e
	} else if e == nil || r.Change.Removal.Expired == nil {
		return r.Change.Removal.Expired
	}
	next := *r.Change.Removal.Expired
	for partition := range MaxPartitions { // Two nodes may have expired rows at once, neither knowing of the other.
		next.Starts[partition], next.Ends[partition] = max(next.Starts[partition], e.Starts[partition]), max(next.Ends[partition], e.Ends[partition])
	}
	return &next
}

// Proto returns e's stored form. e may be nil.
func (e *Expired) Proto() *pb.Expired {
	if e == nil {
		return nil
	}
	return &pb.Expired{Starts: storedPositions(&e.Starts), Ends: storedPositions(&e.Ends), Below: int64(e.Below), Ahead: e.Ahead.Bytes()}
}

// ExpiredFromProto is the inverse of Expired.Proto.
func ExpiredFromProto(p *pb.Expired) (e *Expired, err error) {
	if p == nil {
		return nil, nil
	}
	if e = (&Expired{Below: RowID(p.Below)}); copy(e.Starts[:], p.Starts) < Partitions || copy(e.Ends[:], p.Ends) < Partitions {
		return nil, ErrMalformed
	}
	if e.Ahead, err = ParseRowSet(p.Ahead); err != nil {
		return nil, err
	}
	return e, CheckKnown(p)
}
