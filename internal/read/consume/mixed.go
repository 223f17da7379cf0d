package consume

import (
	"errors"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// A Kafka record stays in the partition that its producer chose, and any other row of a keyed table goes by its key. So once a table
// has both, a key's changes may be in two partitions, and a consumer that applies them as they come may end with the older one.
// Offsets still tell the order, since all partitions share one count. Only a consumer that says that it goes by those is served.

// ErrMixed refuses any other.
var ErrMixed = errors.New("this keyed table has both Kafka records and other rows, so a key's changes may be in two partitions")

// placements says by which rules the stored rows of a keyed table have got their partitions.
type placements struct{ byProducer, byKey bool }

func (p placements) mixed() bool { return p.byProducer && p.byKey }

func placementsIn(files []table.DataFile) (p placements) {
	isPartition := func(c table.ColumnStats) bool { return c.Field == table.KafkaSchema[table.KafkaPartition].ID }
	for i := range files {
		f := &files[i]
		others := f.Rows
		if f.HasKafka() {
			others = f.Columns[slices.IndexFunc(f.Columns, isPartition)].Nulls
		}
		p.byProducer, p.byKey = p.byProducer || others < f.Rows, p.byKey || others > 0
	}
	return p
}

func (p *placements) add(r *table.Record) {
	for i := range r.Writes {
		if w := &r.Writes[i]; w.Rows > 0 && w.Partition.FromKafka() {
			p.byProducer = true
		} else if w.Rows > 0 {
			p.byKey = true
		}
	}
}

// mayEndMix reports whether some records may have erased the last rows of one kind. Only the new manifest can tell.
func (v *view) mayEndMix(records []table.Record) bool {
	return v.placements.mixed() && slices.ContainsFunc(records, func(r table.Record) bool { return r.Kind == table.Checkpoint })
}
