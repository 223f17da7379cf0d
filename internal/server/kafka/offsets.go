package kafka

import (
	"context"
	"errors"
	"fmt"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
)

// unknownOffset is what a repeat is told if the history no longer has its first try.
const unknownOffset = -1

// prepared is a batch's write, and how its topic's offsets follow from its table's positions. Both hold for the write's generation.
type prepared struct {
	write.Write
	jumps table.Jumps
	shift int64
	// isAhead says that values were taken from the table before the earlier batches of the stream were in it. See keyed.go.
	isAhead bool
}

// offsetOf returns that of a batch's first record. The holder says where a new write has landed. A repeat's first try is looked up
// in the history of its table, or of the former ones. If that fails for now, the producer is made to ask again.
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
		case offset == unknownOffset:
		case id == w.Table:
			return w.shift + offset, nil
		case w.shift == 0 && offset < w.jumps.Offset(0): // Otherwise the topic or that table has been renumbered since.
			return offset, nil
		case len(w.Former.Tables) == 1 && w.Former.Tables[id] != 0 && offset < w.shift:
			return offset, nil // The topic has moved only once.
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
		return unknownOffset, err
	}
	return c.Logs.OffsetOf(ctx, &snap, version, w.Name)
}
