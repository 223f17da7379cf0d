package rows

import (
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// This file gives rows their filled columns: see table/filled.go. That is the last step of each row, so nothing that a writer sends is left in them.

// Stamp says who has sent a write, by the name of the token, and when it came. Without it, the filled columns for those stay null.
func Stamp(token string, receivedAt time.Time) Option {
	return Option{stamps: true, token: token, receivedAt: receivedAt.UnixMicro()}
}

// filledColumns has their positions, or -1 for one that the table lacks.
type filledColumns struct{ writer, arrived, value, cause int }

// findFilled returns nil if there are none.
func findFilled(s table.Schema) *filledColumns {
	if !s.HasFilled() {
		return nil
	}
	return &filledColumns{s.Index(table.WriterColumn), s.Index(table.ArrivedColumn), s.Index(table.ValueColumn), s.Index(table.ErrorColumn)}
}

func (f *filledColumns) has(column int) bool {
	return f != nil && (column == f.writer || column == f.arrived || column == f.value || column == f.cause)
}

// KeepsValues reports whether each Kafka record is to be one row, which has its value in table.ValueColumn.
func (b *Builder) KeepsValues() bool { return b.kafka != nil && b.filled != nil && b.filled.value >= 0 }

// addFilled fills the next so many rows. The caller adds the nulls.
func (b *Builder) addFilled(rows int) {
	f, columns := b.filled, b.batch.Columns
	for _, column := range [...]int{f.writer, f.arrived, f.value, f.cause} {
		if column >= 0 {
			columns[column].truncate(b.batch.Rows)
		}
	}
	for i := 0; i < rows && b.options.stamps; i++ {
		if f.writer >= 0 {
			columns[f.writer].addBytes([]byte(b.options.token))
		}
		if f.arrived >= 0 {
			columns[f.arrived].addInt(b.options.receivedAt)
		}
	}
	if !b.KeepsValues() {
		return
	}
	if b.kafka.Value != nil {
		columns[f.value].addBytes(b.kafka.Value)
	}
	if f.cause >= 0 && b.kafka.unfit != "" {
		columns[f.cause].addBytes([]byte(b.kafka.unfit))
	}
}

// addUnfit makes a row of a record that can't fill the ordinary columns.
func (b *Builder) addUnfit(cause error) error {
	r := b.kafka
	r.frame, r.unfit = nil, strings.ToValidUTF8(cause.Error(), "\uFFFD")
	if r.Value == nil {
		r.unfit = table.TombstoneError
		b.Note(TombstoneNote, 0)
	} else {
		b.unfit++
	}
	return b.EndRow()
}

// AsSent makes a row of a managed topic's record, which fills no ordinary column but a compacted topic's key.
func (b *Builder) AsSent() error {
	r := b.kafka
	if r.Value == nil {
		r.unfit = table.TombstoneError
		b.Note(TombstoneNote, 0)
	}
	if b.IsKeyed() {
		b.batch.Columns[table.ManagedPartition].addInt(int64(r.partition.Number()))
		if b.batch.Columns[table.ManagedKey].addBytes(r.Key); r.Value == nil {
			b.Remove(table.LacksNewestBy)
		}
	}
	return b.EndRow()
}

// IsTombstone reports whether a row's notes say that its record had no value. A null in table.ValueColumn does not,
// since rows from other doors have one too, and so do those from before that column.
func IsTombstone(notes []byte) bool {
	for id := range Notes(notes) {
		if id == TombstoneNote {
			return true
		}
	}
	return false
}
