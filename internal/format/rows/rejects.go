package rows

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// Option changes how a body is parsed.
type Option struct {
	intake        table.Intake
	ignoreUnknown bool
	onlyRemovals  bool
	where         *table.Where

	divert, stamps bool
	token          string
	receivedAt     int64
}

// WithIntake applies a table's earlier names and its rescue column. See File.OtherNames.
func WithIntake(in table.Intake) Option { return Option{intake: in} }

// add merges another option into o.
func (o *Option) add(other *Option) {
	switch {
	case other.ignoreUnknown:
		o.ignoreUnknown = true
	case other.onlyRemovals:
		o.onlyRemovals = true
	case other.where != nil:
		o.where = other.where
	case other.stamps:
		o.divert, o.stamps, o.token, o.receivedAt = o.divert || other.divert, true, other.token, other.receivedAt
	default:
		o.intake = other.intake
	}
}

// IgnoreUnknown drops the fields that are no column, instead of refusing or rescuing them. See File.OtherNames.
var IgnoreUnknown = Option{ignoreUnknown: true}

// Divert keeps each bad row as a reject, instead of refusing the write. It is a Stamp too.
func Divert(token string, receivedAt time.Time) Option {
	o := Stamp(token, receivedAt)
	o.divert = true
	return o
}

// overLimit is an error of a whole write, which no row is to blame for.
type overLimit struct{ error }

func (e overLimit) Unwrap() error { return e.error }

// IsOverLimit reports whether err refuses a write for how much it holds.
func IsOverLimit(err error) bool {
	return errors.As(err, new(overLimit)) && !errors.Is(err, table.ErrTooManyKeys) && !errors.Is(err, table.ErrOutsideWhere)
}

// Diverts reports whether b was made with Divert.
func (b *Builder) Diverts() bool { return b.options.divert }

func (b *Builder) abandonRow() {
	b.batch.truncate(b.batch.Rows)
	b.innerValues, b.rowValues = b.innerValues+int64(b.rowValues), 0
	b.rescued = b.rescued[:0]
}

// Reject gives up the row that is being built, because of cause. If b diverts, it keeps the row's
// bytes as a reject, or as an unfit row if it KeepsValues, and can go on. Otherwise it returns cause as a *BadRow.
// A nil record is kept as a null.
func (b *Builder) Reject(record []byte, cause error) error {
	return b.RejectWithNote(record, cause, "")
}

// RejectWithNote is Reject, and adds a note to the error that is stored.
func (b *Builder) RejectWithNote(record []byte, cause error, note string) error {
	if !b.Diverts() || errors.As(cause, new(overLimit)) {
		return badRow(record, cause)
	}
	if b.confined != nil { // No one can tell whose it is.
		return b.confined.refuse("may leave no rejects, but row %d of this write is bad: %v", b.rows+1, cause)
	}
	b.unknownNames = b.unknownNames || errors.Is(cause, ErrUnknownColumn)
	if b.abandonRow(); b.KeepsValues() {
		return b.addUnfit(cause)
	}
	b.countBad(record, cause)
	if b.rejects == nil {
		if b.rejects = NewBuilder(table.RejectSchema); b.kafka != nil {
			b.rejects.keepKafka(b.kafka)
		}
	}
	columns := b.rejects.batch.Columns
	columns[table.RejectToken].addBytes([]byte(b.options.token))
	columns[table.RejectReceivedAt].addInt(b.options.receivedAt)
	columns[table.RejectError].addBytes([]byte(strings.ToValidUTF8(cause.Error()+note, "\uFFFD")))
	if record != nil {
		columns[table.RejectRecord].addBytes(record)
	}
	return cmp.Or(b.rejects.EndRow(), b.checkCount())
}

// isOf reports whether a block has rows of s. A write's rejects are in blocks of their own.
func (b *block) isOf(s table.Schema) bool {
	hasRejects := len(b.columns) > 0 && b.columns[0].id >= table.FirstRejectField
	wantsRejects := len(s) > 0 && s[0].ID == table.FirstRejectField
	return hasRejects == wantsRejects
}
