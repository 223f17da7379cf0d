package catalog

import (
	"context"

	"github.com/turntable-db/turntable/internal/table"
)

// serialKey counts by being written, as idCounterKey does.
const serialKey = Prefix + "serial"

// NextSerial returns a number that no other call gets in the same epoch, and that epoch. The
// numbers rise, but for a restore, which starts them anew in a higher epoch.
func (c *Client) NextSerial(ctx context.Context) (uint64, table.Epoch, error) {
	resp, err := c.do(ctx, put(serialKey, nil), get(serialKey), get(epochKey), putChange())
	if err != nil {
		return 0, 0, err
	}
	return uint64(found(resp, 1)[0].Version), table.Epoch(numberAtEnd(valueOf(resp, 2))), nil
}
