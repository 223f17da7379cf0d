package catalog

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

// timingSetting holds a Timing. As a setting it is in every backup, and older releases pass over it.
const timingSetting = "timing"

// Timing is the settings on which promises depend. Any one node acts on them for all, by advancing the
// epoch or erasing a table. So they belong to the cluster, and a node that has others is refused.
type Timing struct{ EpochLength, EraseWithin time.Duration }

func (t Timing) String() string {
	return fmt.Sprintf("--epoch-length %s and --erase-within %s", t.EpochLength, t.EraseWithin)
}

func (t Timing) encode() []byte {
	if t == (Timing{}) {
		return nil
	}
	return binary.BigEndian.AppendUint64(number(uint64(t.EpochLength)), uint64(t.EraseWithin))
}

// Timing returns the cluster's, which is zero until a node of this release has started.
func (c *Client) Timing(ctx context.Context) (Timing, error) {
	b, err := c.Setting(ctx, timingSetting)
	if err != nil || b == nil {
		return Timing{}, err
	}
	if len(b) != 16 {
		return Timing{}, damaged("the cluster's settings", table.ErrMalformed)
	}
	return Timing{time.Duration(numberAtEnd(b[:8])), time.Duration(numberAtEnd(b))}, nil
}

// SwapTiming replaces the cluster's Timing if it is still old. After an error the outcome is unknown.
func (c *Client) SwapTiming(ctx context.Context, old, next Timing) (bool, error) {
	return c.SwapSetting(ctx, timingSetting, old.encode(), next.encode())
}

// sameTiming is the condition on which a node changes the view or the epoch. The settings may have
// been changed while it was frozen or cut off.
func (c *Client) sameTiming() []*pb.Compare {
	if c.config.Timing == (Timing{}) {
		return nil
	}
	return []*pb.Compare{is(settingPrefix+timingSetting, c.config.Timing.encode())}
}
