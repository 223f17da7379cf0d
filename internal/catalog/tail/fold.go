package tail

import (
	"cmp"
	"maps"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

const (
	// A table's own list has consecutive versions: at most MaxListRecords, and at most maxListBytes unless it has only one.
	MaxListRecords, maxListBytes = 256, 64 << 10

	// A quiet table gets one record in a fold, and etcd's compactions would pass over a key for each. So at every JoinEvery versions
	// its newest lists are joined. A list takes part if it has at most shortBytes, or no more than the newer ones together.
	// Each record is then written only a few times, and a tail of n records has about log n keys.
	JoinEvery  = 8
	shortBytes = 2 << 10
	// MostJoined lists are worth reading for that.
	MostJoined = JoinEvery + 3
)

// Move is what a fold does to one table's own keys. It must be applied before the swaps' keys are deleted.
type Move struct {
	Table table.ID
	// Archived, unless it is 0, is a version up to which a checkpoint that has landed covers the table. Lists that end there go.
	Archived uint64
	// Records are to be stored. They are in order, and above Archived.
	Records []Landing
}

// Fold returns the moves that make a group's swaps up to one needless, in order of table. It takes all that are unfolded,
// since a later checkpoint spares it the records that are archived. Of a busy table that is nearly all.
func Fold(unfolded []*Swap, through uint64) []Move {
	moves := map[table.ID]*Move{}
	for _, s := range unfolded {
		for _, l := range s.Landings {
			m := moves[l.Table]
			if s.Sequence <= through {
				m = cmp.Or(m, &Move{Table: l.Table})
				m.Records, moves[l.Table] = append(m.Records, l), m
			}
			if m != nil {
				m.Archived = max(m.Archived, archivedBy(l.Record))
			}
		}
	}
	all := make([]Move, 0, len(moves))
	for _, id := range slices.Sorted(maps.Keys(moves)) {
		moves[id].LeaveOut(0)
		all = append(all, *moves[id])
	}
	return all
}

// archivedBy returns the last version that a record's checkpoint covers, or 0.
func archivedBy(record []byte) uint64 {
	if !table.HasChange(record) {
		return 0
	}
	if r, err := table.Unmarshal(record, table.RecordFromProto); err == nil && r.Kind == table.Checkpoint {
		return min(r.Change.Through, r.Version-1)
	}
	return 0
}

// LeaveOut takes a version that the table's root has archived.
func (m *Move) LeaveOut(archived uint64) {
	m.Archived = max(m.Archived, archived)
	m.Records = slices.DeleteFunc(m.Records, func(l Landing) bool { return l.Version <= m.Archived })
}

// MayJoin reports whether the table's own lists are worth reading for Join.
func (m *Move) MayJoin() bool {
	n := len(m.Records)
	return n > 0 && n < JoinEvery && (m.Records[0].Version-1)/JoinEvery < m.Records[n-1].Version/JoinEvery
}

// Join takes the table's newest lists below Records, newest first, and the last version that its root has archived.
// It returns how many of them it has added to Records. Those should go once Records are stored.
func (m *Move) Join(lists [][]Landing, archived uint64) (joined int) {
	for _, older := range lists {
		size, own := Size(older), Size(m.Records)
		adjacent := older[len(older)-1].Version+1 == m.Records[0].Version
		fits := size+own <= maxListBytes && len(older)+len(m.Records) <= MaxListRecords
		if !adjacent || !fits || !AreSound(older) || size > max(shortBytes, own) {
			break
		}
		m.Records, joined = slices.Concat(older, m.Records), joined+1
	}
	m.LeaveOut(archived)
	return joined
}

// Lists divides Records into the table's new lists.
func (m *Move) Lists() (lists [][]Landing) {
	for rest := m.Records; len(rest) > 0; {
		n, size := 1, len(rest[0].Record)
		for ; n < min(len(rest), MaxListRecords) && rest[n].Version == rest[n-1].Version+1; n++ {
			if size += len(rest[n].Record); size > maxListBytes {
				break
			}
		}
		lists, rest = append(lists, rest[:n]), rest[n:]
	}
	return lists
}
