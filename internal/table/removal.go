package table

import (
	"fmt"
	"time"

	"github.com/turntable-db/turntable/internal/format/pb"
)

const (
	// MaxInlineRows is the most bytes of row ids that a record holds. Every read fetches the
	// tail's records, so more than that go into a pack, as the File of the version's first write.
	MaxInlineRows = 8 << 10
	// MaxRemovalBytes is the most bytes of row ids that are sent to the holder. See Removal.Coarse.
	MaxRemovalBytes = 2 << 20
)

// Removal is what a Delete, an Expire or an Update takes out of a table. It names rows by their ids, so it
// cannot conflict with an append or a compaction, and says nothing about their values.
//
// No row is in two landed removals of a table. The holder sees to that, and so the counts are exact.
type Removal struct {
	Content Content
	// Rows are the ids. If Large is set, a record has them in its write's File instead, together
	// with those in Except, which other removals took first. An entry on its way to the holder
	// always has Rows.
	Rows, Except RowSet
	Large        bool
	// Coarse marks an entry with too many ids for a message. Its Rows are a range that covers them, so
	// the holder cannot leave any out, and lands it only if no other removal has touched that range.
	Coarse bool
	Count  int64
	// Seen is a version at which all of Rows were still in the table.
	Seen uint64

	// Delete: Marker is an object with a random key, and Predicate a digest of the request's
	// conditions under that key. It tells a repeat from another request under the same name,
	// and says nothing once garbage collection has deleted the marker.
	Marker    string
	Predicate uint64
	// GivenUp is nil unless the delete gives up writes that are lost, or its own tombstones. In the latter case it may be empty.
	GivenUp *GivenUp

	// Expire: under Rule, these rows are too old from the time Due on, in Unix microseconds.
	Rule Retention
	Due  int64
	// Recoverable says that earlier versions show them until they are erased, since the rule or the clock may be wrong.
	// Only the expiries of earlier releases lack it.
	Recoverable bool
	// Expired is nil before FormatExpired, and for rejects.
	Expired *Expired

	// SettledBelow and SettledThrough are zero unless it settles a keyed table. See Settlement.
	SettledBelow   RowID
	SettledThrough uint64
	// Graves is set only at the origin. They are the last GravesSize bytes of the write's File.
	Graves     string
	GravesSize int64
}

// Retention makes rows leave a table once their time in a column is older than Keep. The zero
// value keeps them for ever.
// A rule keeps a table's size level: in a test at steady load, three successive peaks were 891, 1,097 and 982 KB. What it saves a real table
// was not measured. Off because it removes rows for good. Set one if rows may or must go at some age (journal/r2-6-deletes.md).
type Retention struct {
	Field FieldID
	Keep  time.Duration
	// NextRow is, for each content, the table's next id when the rule was set.
	// Earlier releases make an expiry Recoverable only for the rows below it.
	NextRow [len(Contents)]RowID
}

// OlderThan returns the value that a column's times must be below to be too old at the time now. A date
// is too old only once all of that day is. Dates, and timestamps without a zone, are taken to be in UTC.
func (r Retention) OlderThan(p Primitive, now time.Time) string {
	layout := "2006-01-02T15:04:05.000000Z"
	if p == Date {
		layout = time.DateOnly
	}
	return now.Add(-r.Keep).UTC().Format(layout)
}

// IsZero reports whether there is no rule.
func (r Retention) IsZero() bool { return r == Retention{} }

// check reports why a table with these columns cannot have the rule.
func (r Retention) check(s Schema) error {
	if r.IsZero() {
		return nil
	}
	i := s.Field(r.Field)
	if i < 0 || r.Keep <= 0 {
		return Invalidf("retention needs one of the table's columns, and a time to keep that is above zero")
	}
	if p := s[i].Type.Primitive; p != Timestamptz && p != Timestamp && p != Date {
		return Invalidf("retention needs a timestamptz, timestamp or date column, and %q is a %s", s[i].Name, s[i].Type)
	}
	return nil
}

// Removed returns how many rows r takes out of its table.
func (r *Record) Removed() int64 { return r.RemovedOf(OfRows) }

// Deletes reports whether r is a user's delete or an update that takes any rows, or an expiry that has tombstones.
// A keyed table's consumers do not get what those have taken. Without tombstones, only a partition's start could tell them of an expiry.
func (r *Record) Deletes() bool {
	return r.Removed() > 0 && !r.Settles() && (r.Kind != Expire || r.Tombstones() > 0)
}

// RemovedOf is Removed for any content.
func (r *Record) RemovedOf(c Content) int64 {
	if r.Change.Removal == nil || r.Change.Removal.Content != c {
		return 0
	}
	return r.Change.Removal.Count
}

func (r Retention) proto() *pb.Retention {
	if r.IsZero() {
		return nil
	}
	return &pb.Retention{Field: int32(r.Field), Keep: int64(r.Keep), NextRow: int64(r.NextRow[OfRows]), NextReject: int64(r.NextRow[OfRejects])}
}

func retentionFromProto(p *pb.Retention) Retention {
	return Retention{
		Field: FieldID(p.GetField()), Keep: time.Duration(p.GetKeep()),
		NextRow: [...]RowID{OfRows: RowID(p.GetNextRow()), OfRejects: RowID(p.GetNextReject())},
	}
}

func (r *Removal) proto() *pb.Removal {
	return &pb.Removal{
		Rows: r.Rows.Bytes(), Except: r.Except.Bytes(), Large: r.Large, Count: r.Count, Seen: r.Seen,
		Marker: r.Marker, Predicate: r.Predicate, Rule: r.Rule.proto(), Due: r.Due, OfRejects: r.Content == OfRejects,
		Recoverable: r.Recoverable, Coarse: r.Coarse, SettledBelow: int64(r.SettledBelow), SettledThrough: r.SettledThrough, GravesSize: r.GravesSize,
		Expired: r.Expired.Proto(), GivenUp: r.GivenUp.proto(),
	}
}

func removalFromProto(p *pb.Removal) (r *Removal, err error) {
	if err := CheckKnown(p, p.GetRule(), p.GetGivenUp()); err != nil {
		return nil, err
	}
	r = &Removal{
		Large: p.GetLarge(), Count: p.GetCount(), Seen: p.GetSeen(),
		Marker: p.GetMarker(), Predicate: p.GetPredicate(), Rule: retentionFromProto(p.GetRule()), Due: p.GetDue(),
		Recoverable: p.GetRecoverable(), Coarse: p.GetCoarse(), GivenUp: givenUpFromProto(p.GetGivenUp()),
		SettledBelow: RowID(p.GetSettledBelow()), SettledThrough: p.GetSettledThrough(), GravesSize: p.GetGravesSize(),
	}
	if p.GetOfRejects() {
		r.Content = OfRejects
	}
	if r.Expired, err = ExpiredFromProto(p.GetExpired()); err != nil {
		return nil, err
	}
	if r.Rows, err = ParseRowSet(p.GetRows()); err != nil {
		return nil, err
	}
	if r.Count < 0 || !r.Large && (r.Coarse || r.Count != r.Rows.Len()) {
		return nil, fmt.Errorf("%w: a removal of %d rows names %d", ErrMalformed, r.Count, r.Rows.Len())
	}
	r.Except, err = ParseRowSet(p.GetExcept())
	return r, err
}
