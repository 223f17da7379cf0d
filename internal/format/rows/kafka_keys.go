package rows

import (
	"bytes"

	"github.com/turntable-db/turntable/internal/table"
)

// A record is miskeyed if its Kafka key names another row of a keyed table than its value does.
// A tombstone with such a key would remove the wrong row. This file finds those records.

// ErrMiskeyed is the table.ErrInvalid of such a record.
var ErrMiskeyed = table.Invalidf("a record's key names another row than its value. If the topic's keys are not the table's, say so with turntable topic set --keys none")

// heldKey is the row that the Kafka key of the present record names.
type heldKey struct {
	// named and own are from AppendKey. named is empty if the record's key names no row, and own is only a buffer.
	named, own []byte
	columns    []int // the positions of the table's key
	// isProbe says that the Builder makes no rows, and only sets named.
	isProbe           bool
	rejects, miskeyed bool
}

// HoldToKey has the rows of the record that has begun compared with the one that read makes of its key. If read fails, the key names no row.
// Fields beside the table's key don't count, since the table may have a place for them by the time that a tombstone comes.
func (r *Records) HoldToKey(read func(probe *Records) error) {
	if r.probe == nil {
		key := r.schema.Key()
		r.probe = NewRecords(key, WithIntake(r.options.intake), IgnoreUnknown)
		r.probe.keyed.held.isProbe = true
		for i, c := range key {
			r.keyed.held.columns = append(r.keyed.held.columns, r.schema.Field(c.ID))
			r.probe.keyed.held.columns = append(r.probe.keyed.held.columns, i)
		}
	}
	if held := &r.keyed.held; read(r.probe) == nil {
		held.named, held.rejects = append(held.named[:0], r.probe.keyed.held.named...), r.RejectsMiskeyed
	}
	r.probe.abandonRow()
}

func (r *Records) releaseProbe() {
	if r.probe != nil && r.probe.batch.held() <= smallWorkspace {
		r.probe.release()
	}
	r.probe = nil
}

// Miskeyed reports whether a record that was held to its key has become another row.
func (r *Records) Miskeyed() bool { return r.keyed != nil && r.keyed.held.miskeyed }

// appendOwnKey appends that of the row which is being made.
func (b *Builder) appendOwnKey(dst []byte) ([]byte, error) {
	for _, c := range b.keyed.held.columns {
		if err := b.Slot(c).fill(b.batch.Rows); err != nil {
			return dst, err
		}
		dst = AppendKey(dst, b.batch.Columns[c:c+1], b.batch.Rows)
	}
	return dst, nil
}

// checkHeldKey comes when the row has all its values.
func (b *Builder) checkHeldKey() (err error) {
	held := &b.keyed.held
	if len(held.named) == 0 {
		return nil
	} else if held.own, err = b.appendOwnKey(held.own[:0]); err != nil || bytes.Equal(held.own, held.named) {
		return err
	} else if held.rejects {
		return ErrMiskeyed
	}
	held.miskeyed = true
	return nil
}
