package table

import "encoding/binary"

// Before FormatProducerSources, a Source said where in the other database's log an event came from:
//
//	8 bytes  the time of its commit, in milliseconds
//	8        its position in Postgres's log, or 0 if it has none
//	8        its origin, which is a digest of the name of the source's table
//	4        the id of its transaction, or 0
//	1        Debezium's "op"
//	8 each   further origins, if one snapshot has read the row under several names
//
// The first two are its place. In format 5 a Source ends after its place, and is empty if it has none.
//
// The rules in this file are part of those formats. They decide which of the stored rows a version shows, so they can't change.

const (
	positionAt, originAt, transactionAt, opAt = 8, 16, 24, 28
	sourceSize                                = opAt + 1
	originSize                                = transactionAt - originAt
)

// LoggedSource returns a Source of format 6.
func LoggedSource(millis, position, origin uint64, transaction uint32, op byte) Source {
	order := binary.BigEndian
	place := order.AppendUint64(order.AppendUint64(make([]byte, 0, sourceSize), millis), position)
	return Source(append(order.AppendUint32(order.AppendUint64(place, origin), transaction), op))
}

func (s Source) hasOrigins() bool  { return len(s) >= sourceSize }
func (s Source) hasPosition() bool { return s.hasOrigins() && s.position() != 0 }

// place is empty if s has none. Places sort as bytes.
func (s Source) place() Source {
	if len(s) < originAt || s.position() == 0 {
		return ""
	}
	return s[:originAt]
}

func (s Source) millis() uint64      { return binary.BigEndian.Uint64([]byte(s)) }
func (s Source) position() uint64    { return binary.BigEndian.Uint64([]byte(s[positionAt:])) }
func (s Source) origin() Source      { return s[originAt:transactionAt] }
func (s Source) transaction() uint32 { return binary.BigEndian.Uint32([]byte(s[transactionAt:])) }

func (s Source) origins(yield func(Source) bool) {
	for more, rest := yield(s.origin()), s[sourceSize:]; more && len(rest) >= originSize; rest = rest[originSize:] {
		more = yield(rest[:originSize])
	}
}

// mayShareOrigin is false if s is known to be from other tables than a truncation.
func (s Source) mayShareOrigin(truncation Source) bool {
	if !s.hasOrigins() || !truncation.hasOrigins() {
		return true
	}
	for origin := range s.origins {
		if origin == truncation.origin() {
			return true
		}
	}
	return false
}

// A snapshot's row loses to another origin's event that is up to so many milliseconds older, and so many bytes further on in the log.
const snapshotSlack, snapshotReach = 10_000, 64 << 20

func (s Source) earliestInLog() Source {
	if s[opAt] != 'r' {
		return s[:positionAt]
	}
	return Source(binary.BigEndian.AppendUint64(nil, s.millis()-min(s.millis(), snapshotSlack)))
}

// precedesInLog needs time and position to agree. See journal/r6-late-events-undid-later-ones.md.
func (s Source) precedesInLog(later Source) bool {
	switch {
	case !s.hasPosition() || !later.hasPosition() || s.position() >= later.position() || later[opAt] == 'r':
		return false
	case s[opAt] == 'r' && s.origin() != later.origin() && later.position()-s.position() < snapshotReach:
		return s.millis() < later.millis()+snapshotSlack
	case s.millis() == later.millis():
		sharesTransaction := s.transaction() == later.transaction() && s.transaction() != 0
		return s[opAt] != 'c' || sharesTransaction
	}
	return s.millis() < later.millis()
}

// coversInLog leaves the rows of other origins. It goes by places, unless time and position disagree.
func (t *Truncation) coversInLog(row RowID, source Source) bool {
	switch place, own := source.place(), t.Source.place(); {
	case !source.mayShareOrigin(t.Source):
		return false
	case place == "" || own == "" || place == own, source.contradicts(t.Source):
		return row < t.Row
	default:
		return place < own
	}
}

func (s Source) contradicts(truncation Source) bool {
	if !s.hasPosition() || !truncation.hasPosition() {
		return false
	} else if s.millis() > truncation.millis() {
		return s.position() < truncation.position() && s[opAt] != 'r'
	}
	return s.millis() < truncation.millis() && s.position() > truncation.position()
}
