package table

import (
	"encoding/binary"
	"strings"
)

// FormatSources lets a Source have more than its place.
const FormatSources = FormatChecked

// Source is a value of the column ChangeSource. It says where in another database a change event came from:
//
//	8 bytes  the time of its commit, in milliseconds
//	8        its position in Postgres's log, or 0 if it has none
//	8        its origin, which is a digest of the name of the source's table
//	4        the id of its transaction, or 0
//	1        Debezium's "op"
//	8 each   further origins, if one snapshot has read the row under several names
//
// The first two are its place. The time comes first because a new server's log starts again from 0.
// Before FormatSources a Source ends after its place, and is empty if it has none.
type Source string

const (
	positionAt, originAt, transactionAt, opAt = 8, 16, 24, 28
	sourceSize                                = opAt + 1
	originSize                                = transactionAt - originAt
	// maxFurtherOrigins is how many levels of partitions a table may have.
	maxFurtherOrigins = 7
)

// NewSource returns a whole one.
func NewSource(millis, position, origin uint64, transaction uint32, op byte) Source {
	order := binary.BigEndian
	place := order.AppendUint64(order.AppendUint64(make([]byte, 0, sourceSize), millis), position)
	return Source(append(order.AppendUint32(order.AppendUint64(place, origin), transaction), op))
}

// IsWhole reports whether s has more than a place.
func (s Source) IsWhole() bool { return len(s) >= sourceSize }

// Place is empty if s has none. Places sort as bytes.
func (s Source) Place() Source {
	if len(s) < originAt {
		return s
	} else if s.position() == 0 {
		return ""
	}
	return s[:originAt]
}

// LastAtPlace returns a bound that no Source with the place of s exceeds.
func (s Source) LastAtPlace() Source {
	return s.Place() + Source(strings.Repeat("\xff", sourceSize-originAt))
}

// Time is for a whole Source. It sorts before every Source of that time or a later one.
func (s Source) Time() Source { return s[:positionAt] }

func (s Source) millis() uint64      { return binary.BigEndian.Uint64([]byte(s)) }
func (s Source) position() uint64    { return binary.BigEndian.Uint64([]byte(s[positionAt:])) }
func (s Source) origin() Source      { return s[originAt:transactionAt] }
func (s Source) transaction() uint32 { return binary.BigEndian.Uint32([]byte(s[transactionAt:])) }

// origins yields all of a whole Source's.
func (s Source) origins(yield func(Source) bool) {
	for more, rest := yield(s.origin()), s[sourceSize:]; more && len(rest) >= originSize; rest = rest[originSize:] {
		more = yield(rest[:originSize])
	}
}

func (s Source) hasOrigin(wanted Source) bool {
	for origin := range s.origins {
		if origin == wanted {
			return true
		}
	}
	return false
}

// mayShareOrigin is false if s is known to be from other tables than a truncation.
func (s Source) mayShareOrigin(truncation Source) bool {
	return !s.IsWhole() || !truncation.IsWhole() || s.hasOrigin(truncation.origin())
}

// SourceSnapshot is one table's part of a snapshot of Postgres. All parts have the same position.
type SourceSnapshot struct{ Position, Origin uint64 }

// Snapshot reports false for any row but one of a snapshot that has a position.
func (s Source) Snapshot() (SourceSnapshot, bool) {
	if !s.IsOrdered() || s[opAt] != 'r' {
		return SourceSnapshot{}, false
	}
	return SourceSnapshot{s.position(), binary.BigEndian.Uint64([]byte(s.origin()))}, true
}

// WithOriginsOf adds those of the key's row before, if the same snapshot has read both.
func (s Source) WithOriginsOf(before Source) Source {
	own, _ := s.Snapshot()
	if other, ok := before.Snapshot(); !ok || other.Position != own.Position {
		return s
	}
	for origin := range before.origins {
		if !s.hasOrigin(origin) && len(s) < sourceSize+maxFurtherOrigins*originSize {
			s += origin
		}
	}
	return s
}

// IsOrdered reports whether s can precede or follow another.
func (s Source) IsOrdered() bool { return s.IsWhole() && s.position() != 0 }

// SharesTransaction is false if that is not known.
func (s Source) SharesTransaction(other Source) bool {
	return s.IsOrdered() && other.IsOrdered() && s.Time() == other.Time() && s.transaction() == other.transaction() && s.transaction() != 0
}

// snapshotSlack is how many milliseconds a snapshot's time, which Connect takes after its position, may lie beyond the first commits that it lacks.
const snapshotSlack = 10_000

// snapshotReach is how many bytes of the log those commits may lie beyond its position. A blocking snapshot has the first one's, which is soon further behind.
const snapshotReach = 64 << 20

// Earliest is for an ordered Source. It sorts before all those that s precedes.
func (s Source) Earliest() Source {
	if s[opAt] != 'r' {
		return s.Time()
	}
	return Source(binary.BigEndian.AppendUint64(nil, s.millis()-min(s.millis(), snapshotSlack)))
}

// Precedes reports whether an event certainly came before another of the same key. Time and position must agree,
// since a clock may be set back and a server may be replaced. See journal/r6-late-events-undid-later-ones.md.
func (s Source) Precedes(later Source) bool {
	switch {
	case !s.IsOrdered() || !later.IsOrdered() || s.position() >= later.position():
		return false
	case later[opAt] == 'r': // A snapshot has Connect's time, and lacks the transactions that were open at its position.
		return false
	case s[opAt] == 'r' && s.origin() != later.origin() && later.position()-s.position() < snapshotReach:
		// It may be a parent's twin, which its partition's events overtake.
		return s.millis() < later.millis()+snapshotSlack
	case s.Time() == later.Time(): // An insert is logged before it waits for the transaction that holds its key.
		return s[opAt] != 'c' || s.SharesTransaction(later)
	}
	return s.Time() < later.Time()
}

// contradicts reports whether time and position put a row on different sides of a truncation, since a clock was set back or a server replaced.
func (s Source) contradicts(truncation Source) bool {
	if !s.IsOrdered() || !truncation.IsOrdered() {
		return false
	} else if s.Time() > truncation.Time() {
		return s.position() < truncation.position() && s[opAt] != 'r' // A blocking snapshot has an old position.
	}
	return s.Time() < truncation.Time() && s.position() > truncation.position()
}

// IsBehind reports whether a row is from a snapshot that was read after an event. Only the time tells, since a blocking snapshot may have an old position.
func (s Source) IsBehind(row Source) bool {
	_, isSnapshot := row.Snapshot()
	return isSnapshot && s.IsOrdered() && s.Time() < row.Time()
}

// RecentVersions is how far back a key's removal is looked for, once it has been settled.
const RecentVersions = 20_000
