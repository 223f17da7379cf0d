package table

import (
	"iter"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/turntable-db/turntable/internal/format/pb"
)

// Kafka's clients see a table as a log. A write's position in it is the number of rows and rejects that the table had received
// before, and the write's records count up from there. All partitions share that count, so each sees gaps where the others' records are.
// A record's offset is its position, unless the table has Jumps. journal/r5-kafka-offsets.md has the reasons.

// Partitions is how many an ordinary table has. It cannot change without reordering keys. A managed topic's has up to MaxPartitions.
const Partitions, MaxPartitions = 16, 64

// Position returns that of the next write.
func (h Head) Position() int64 { return int64(h.NextRow) + h.Rejects.Received }

// Position returns that of r's first write.
func (r *Record) Position() int64 { return int64(r.FirstRow) + r.Rejects.Received - r.rejected() }

// Placed is a write that has landed.
type Placed struct {
	*Write
	Position int64
	FirstRow RowID
}

// EndPosition returns the position after that of the write's last record.
func (p Placed) EndPosition() int64 { return p.Position + p.Rows + p.Rejects - p.ExtraLines }

// EndRow returns the id after that of the write's last row.
func (p Placed) EndRow() RowID { return p.FirstRow + RowID(p.Rows) }

// Placed yields those of r's writes that have rows or rejects.
func (r *Record) Placed() iter.Seq[Placed] {
	return func(yield func(Placed) bool) {
		next := Placed{Position: r.Position(), FirstRow: r.FirstRow}
		for i := range r.Writes {
			if next.Write = &r.Writes[i]; next.Rows+next.Rejects > 0 && !yield(next) {
				return
			}
			next.Position, next.FirstRow = next.Position+next.Rows+next.Rejects, next.FirstRow+RowID(next.Rows)
		}
	}
}

// PartitionSet has one bit for each partition.
type PartitionSet uint64

// AllPartitions is the full set. KeyPartitions is that of a write whose rows get their partitions from their keys.
const AllPartitions, KeyPartitions PartitionSet = 1<<MaxPartitions - 1, 1<<Partitions - 1

// Has reports whether a partition is in s.
func (s PartitionSet) Has(partition int32) bool { return s>>partition&1 != 0 }

// First returns the lowest partition in s.
func (s PartitionSet) First() int32 { return int32(bits.TrailingZeros64(uint64(s))) }

// All yields the partitions in s.
func (s PartitionSet) All(yield func(int32) bool) {
	for s != 0 && yield(s.First()) {
		s &= s - 1
	}
}

// Partitions returns those that may have records of w. That is exactly one, unless the table is keyed and w did not come from Kafka.
// Consumers have stored offsets that rely on this rule, so it can never change.
func (w *Write) Partitions(keyed bool) PartitionSet {
	if w.Partition.FromKafka() {
		return 1 << w.Partition.Number()
	}
	if w.Name.Kind == ByStream { // Before FormatKafkaColumns only the name, kafka-ID-PARTITION-HASH, said it.
		if parts := strings.Split(w.Name.Key, "-"); len(parts) > 2 {
			number, _ := strconv.ParseUint(parts[len(parts)-2], 10, 8)
			return 1 << (number % Partitions)
		}
	}
	if keyed {
		return KeyPartitions
	} else if w.Partition != 0 {
		return 1 << (w.Partition.Number() % Partitions)
	}
	producer, _, _ := strings.Cut(w.Name.Key, producerKeySeparator)
	return 1 << partitionOfProducer(producer)
}

// Ends has, for each partition, a position that is above those of all its records in the versions up to Through.
// It is the lowest such position wherever the history could tell.
type Ends struct {
	Through   uint64
	Positions [MaxPartitions]int64
}

// Add takes a later version. If some in between are left out, they are taken to have had records in every partition.
func (e *Ends) Add(r *Record, keyed bool) {
	if r.Version != e.Through+1 {
		e.Skip(r.Version-1, r.Position())
	}
	for w := range r.Placed() {
		for partition := range w.Partitions(keyed).All {
			e.Positions[partition] = w.EndPosition()
		}
	}
	e.Through = r.Version
}

// Skip takes the versions up to through, of which only the position after the last is known.
func (e *Ends) Skip(through uint64, position int64) {
	e.Through = through
	for partition := range e.Positions {
		e.Positions[partition] = position
	}
}

// Used returns the partitions that may have had records.
func (e *Ends) Used() (used PartitionSet) {
	for partition, end := range &e.Positions {
		if end > 0 {
			used |= 1 << partition
		}
	}
	return used
}

// storedPositions leaves out the zeros at the end, but never those of an ordinary table's partitions.
func storedPositions(all *[MaxPartitions]int64) []int64 {
	n := MaxPartitions
	for n > Partitions && all[n-1] == 0 {
		n--
	}
	return all[:n]
}

// Proto returns e's stored form. e may be nil.
func (e *Ends) Proto() *pb.Ends {
	if e == nil || e.Through == 0 {
		return nil
	}
	return &pb.Ends{Through: e.Through, Positions: storedPositions(&e.Positions)}
}

// EndsFromProto is the inverse of Ends.Proto.
func EndsFromProto(p *pb.Ends) (e Ends) {
	if copy(e.Positions[:], p.GetPositions()) < Partitions || p.GetThrough() == 0 {
		return Ends{}
	}
	e.Through = p.GetThrough()
	return e
}

// Jump says that the offsets count up from Offset at a position, until the next jump.
type Jump struct{ Position, Offset int64 }

// Jumps keep a consumer from getting other records at offsets that it has had. They are in order.
type Jumps []Jump

// offsetsPerEpoch is more than a table can use up in an epoch.
const offsetsPerEpoch = 1 << 32

// OffsetAfter returns an offset above all that any table has given out before an epoch.
func OffsetAfter(e Epoch) int64 { return int64(e+1) * offsetsPerEpoch }

// OffsetPast returns a round offset that is well above end. So an offset's last six digits are always its position's.
func OffsetPast(end int64) int64 {
	const step = 1_000_000
	return (end/step + 2) * step
}

// Offset returns that of a position.
func (j Jumps) Offset(position int64) int64 {
	for _, jump := range slices.Backward(j) {
		if jump.Position <= position {
			return jump.Offset + position - jump.Position
		}
	}
	return position
}

// Position returns the first position whose offset is not below this one.
func (j Jumps) Position(offset int64) int64 {
	position := offset
	for _, jump := range j {
		if offset < jump.Offset {
			return min(position, jump.Position)
		}
		position = jump.Position + offset - jump.Offset
	}
	return position
}

// isMark reports whether a jump passes over nothing. Such a one marks where the table ended when it took another's name.
func (j Jumps) isMark(i int) bool { return i > 0 && j[:i].Offset(j[i].Position) == j[i].Offset }

// marked returns j with a mark at a position that none of its jumps exceeds, in place of any earlier mark.
func (j Jumps) marked(position int64) (marked Jumps) {
	for i, jump := range j {
		if !j.isMark(i) {
			marked = append(marked, jump)
		}
	}
	if position == 0 {
		return marked
	} else if len(j) == 0 {
		marked = Jumps{{}} // The first is never a mark.
	}
	return append(marked, Jump{position, j.Offset(position)})
}

// mark returns the zero Jump if there is none.
func (j Jumps) mark() Jump {
	for i, jump := range j {
		if j.isMark(i) {
			return jump
		}
	}
	return Jump{}
}

// Last returns the position of the last jump that passes over any offset, or 0.
func (j Jumps) Last() int64 {
	for i, jump := range slices.Backward(j) {
		if !j.isMark(i) {
			return jump.Position
		}
	}
	return 0
}

// Arrived returns the offset after the records that the table brought along when it took another's name, or 0.
func (j Jumps) Arrived() int64 { return j.mark().Offset }

// AfterLoss returns the jumps of a table that a restore in an epoch has brought back as far as a position, and that may have gone further before.
func (j Jumps) AfterLoss(position int64, e Epoch) Jumps {
	kept := slices.DeleteFunc(slices.Clone(j), func(old Jump) bool { return old.Position >= position })
	if j.mark().Position >= position {
		kept = kept.marked(position)
	}
	return append(kept, Jump{position, position + OffsetPast(max(OffsetAfter(e), j.Offset(position)+offsetsPerEpoch))})
}

// Renumbering is the part of a Change that replaces the root's Jumps.
type Renumbering struct{ Jumps, Former Jumps }

// EndOffset returns the offset of the table's next write.
func (s *Snapshot) EndOffset() int64 { return s.Root.Jumps.Offset(s.Head.Position()) }

// NumberedFrom returns what makes all of the table's offsets at least first, or nil if they are.
// They also rise past all of its own, since it may come back to a name under which it gave those out.
func (s *Snapshot) NumberedFrom(first int64) *Renumbering {
	if s.Root.Jumps.Offset(0) >= first {
		return nil
	}
	jumps := Jumps{{0, OffsetPast(max(first, s.EndOffset()))}}
	return &Renumbering{Jumps: jumps.marked(s.Head.Position()), Former: s.Root.Jumps}
}

// Arriving is for a table that takes another's name, and whose offsets are high enough already. It changes none of them.
func (s *Snapshot) Arriving() *Renumbering {
	return &Renumbering{Jumps: s.Root.Jumps.marked(s.Head.Position()), Former: s.Root.Jumps}
}

func (j Jumps) proto() (p []*pb.Jump) {
	for _, jump := range j {
		p = append(p, &pb.Jump{Position: jump.Position, Offset: jump.Offset})
	}
	return p
}

func jumpsFromProto(p []*pb.Jump) (j Jumps) {
	for _, jump := range p {
		j = append(j, Jump{jump.GetPosition(), jump.GetOffset()})
	}
	return j
}
