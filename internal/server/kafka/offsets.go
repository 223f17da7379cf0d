package kafka

import (
	"context"
	"errors"
	"fmt"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/read/consume"
	"github.com/turntable-db/turntable/internal/server/kafka/breach"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
)

// unknownOffset is what a repeat is told if the history no longer has its first try.
// Clients count a batch's records up from it, so -1 would give them other records' offsets.
const unknownOffset = -1 << 40

// prepared is a batch's write, and how its topic's offsets follow from its table's positions. Both hold for the write's generation.
type prepared struct {
	write.Write
	topic string
	jumps table.Jumps
	shift int64
	// These are for Debezium's events.
	source  table.Source
	doubted *breach.Batch
}

// offsetOf returns that of a batch's first record. The holder says where a new write has landed. A repeat's first try is looked up
// in the history of its table, or of the former ones, and it is told what that was told. If that fails for now, the producer is made to ask again.
func (c *conn) offsetOf(w *prepared, receipt table.Receipt, former []table.ID) (int64, error) {
	if receipt.End != 0 {
		return w.shift + w.jumps.Offset(receipt.End-(w.Rows+w.Rejects-w.ExtraLines)), nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(c.on(w.TableName)), catalogWait) // A retry on another connection may get this answer.
	defer cancel()
	for _, id := range append([]table.ID{w.Table}, former...) {
		switch offset, err := c.offsetIn(ctx, id, w, receipt.Version); {
		case errors.Is(err, table.ErrNotFound), archive.IsDamage(err):
		case err != nil:
			return 0, fmt.Errorf("%w: the batch has landed, but its offset can't be read: %v", table.ErrOutcomeUnknown, err) //nolint:errorlint // the cause must not decide the code
		case offset != consume.Unknown:
			route, _ := c.Topics.Route(w.topic) // It has the shifts even while the topic moves.
			if shift, known := route.ShiftAt(id, receipt.Version, w.Table); known {
				return shift + offset, nil
			}
		}
	}
	return unknownOffset, nil
}

// offsetIn goes by the table's name if it can, since many repeats then share one call.
func (c *conn) offsetIn(ctx context.Context, id table.ID, w *prepared, version uint64) (int64, error) {
	snap, err := c.Logs.Read(catalog.Showing(ctx), w.TableName, version-1)
	if errors.Is(err, table.ErrNotFound) || err == nil && snap.ID != id {
		snap, err = c.Catalog.ReadID(ctx, id, version-1)
	}
	if err != nil || snap.Root.Erased {
		return consume.Unknown, err
	}
	return c.Logs.OffsetOf(ctx, &snap, version, w.Name)
}
