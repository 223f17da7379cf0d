package catalog

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

// These hold a Timing and a table.Calendar. As settings they are in every backup, and older releases pass over them.
const (
	timingSetting   = "timing"
	calendarSetting = "calendar"
)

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

func parseTiming(b []byte) (Timing, error) {
	if b == nil {
		return Timing{}, nil
	}
	if len(b) != 16 {
		return Timing{}, damaged("the cluster's settings", table.ErrMalformed)
	}
	return Timing{time.Duration(numberAtEnd(b[:8])), time.Duration(numberAtEnd(b))}, nil
}

func encodeCalendar(c table.Calendar) (b []byte) {
	for _, era := range c {
		b = slices.Concat(b, number(uint64(era.Until)), number(uint64(era.Length)))
	}
	return b
}

func parseCalendar(b []byte) (c table.Calendar, _ error) {
	if len(b)%16 != 0 {
		return nil, damaged("the lengths of past epochs", table.ErrMalformed)
	}
	for era := range slices.Chunk(b, 16) {
		c = append(c, table.Era{Until: table.Epoch(numberAtEnd(era[:8])), Length: time.Duration(numberAtEnd(era))})
	}
	return c, nil
}

// Timing returns the cluster's, which is zero until a node of this release has started. It also brings Calendar up to date.
func (c *Client) Timing(ctx context.Context) (Timing, error) {
	resp, err := c.do(ctx, get(settingPrefix+timingSetting), get(settingPrefix+calendarSetting))
	if err != nil {
		return Timing{}, err
	}
	calendar, err := parseCalendar(valueOf(resp, 1))
	if err != nil {
		return Timing{}, err
	}
	c.calendar.Store(&calendar)
	return parseTiming(valueOf(resp, 0))
}

// Calendar returns the cluster's as Timing last read it. That is the present one while this node is a member: see sameTiming.
func (c *Client) Calendar() table.Calendar {
	if known := c.calendar.Load(); known != nil {
		return *known
	}
	return nil
}

// SwapTiming replaces the cluster's Timing if it is still old, and ends that one's era. After an error the outcome is unknown.
func (c *Client) SwapTiming(ctx context.Context, old, next Timing) (bool, error) {
	if old != (Timing{}) {
		return c.ChangeTiming(ctx, old, next)
	}
	req := swapOf(settingPrefix+timingSetting, nil, next.encode())
	req.Success = andLog(req.Success...)
	resp, err := c.txn(ctx, callTimeout, req)
	return err == nil && resp.Succeeded, err
}

// ChangeTiming is SwapTiming, but also ends an era if old is zero. The length of its epochs is then unknown.
func (c *Client) ChangeTiming(ctx context.Context, old, next Timing) (bool, error) {
	const calendarKey = settingPrefix + calendarSetting
	was, err := c.do(ctx, get(epochKey), get(calendarKey))
	if err != nil {
		return false, err
	}
	calendar, err := parseCalendar(valueOf(was, 1))
	if err != nil {
		return false, err
	}
	now := table.Epoch(numberAtEnd(valueOf(was, 0)))
	if old != (Timing{}) || now > 1 { // A new cluster has no past.
		calendar = calendar.Then(table.Era{Until: now, Length: old.EpochLength})
	}
	req := swapOf(settingPrefix+timingSetting, old.encode(), next.encode())
	req.Compare = append(req.Compare, is(epochKey, valueOf(was, 0)), is(calendarKey, valueOf(was, 1)))
	req.Success = andLog(append(req.Success, putOrRemove(calendarKey, encodeCalendar(calendar)))...)
	resp, err := c.txn(ctx, callTimeout, req)
	return err == nil && resp.Succeeded, err
}

// EpochLength returns the one that the settings have, or 0.
func (all *Contents) EpochLength() time.Duration {
	timing, _ := parseTiming(all.Settings[timingSetting])
	return timing.EpochLength
}

// EndEras is for a restore, which knows that the epochs before known were no shorter than its settings say.
// The length of those from then until the restore is unknown. So is whatever the settings don't say.
func (all *Contents) EndEras(known table.Epoch) {
	calendar, err := parseCalendar(all.Settings[calendarSetting])
	if err == nil {
		calendar = calendar.Then(table.Era{Until: known, Length: all.EpochLength()})
	}
	all.Settings[calendarSetting] = encodeCalendar(calendar.Then(table.Era{Until: all.Epoch}))
}

// sameTiming is the condition on which a node changes the view or the epoch. The settings may have
// been changed while it was frozen or cut off, and even changed back.
func (c *Client) sameTiming() []*pb.Compare {
	if c.config.Timing == (Timing{}) {
		return nil
	}
	return []*pb.Compare{is(settingPrefix+timingSetting, c.config.Timing.encode()), is(settingPrefix+calendarSetting, encodeCalendar(c.Calendar()))}
}
