package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

// FreeOffset returns an offset above all that Kafka's clients have been given under a free name, by other tables than the one that is to get it.
// A new table's id is 0 here. The answer holds until another table has had the name.
func (c *Client) FreeOffset(ctx context.Context, name string, id table.ID, now table.Epoch) (free int64, _ error) {
	all, err := c.Tenures(ctx, name)
	if err != nil || len(all.Tables) == 0 && all.Forgotten.At.IsZero() {
		return 0, err
	}
	if err := c.passOverWholeRestores(ctx, all.Tables); err != nil {
		return 0, err
	}
	// Each table began above those that had the name before it, so only the last ones matter.
	var last table.Epoch
	for former, released := range all.Tables {
		if former != 0 {
			last = max(last, released)
		}
	}
	hiddenUntil := all.Tables[0] // the offsets of lost versions and forgotten tables were given out before this epoch
	if !all.Forgotten.At.IsZero() {
		hiddenUntil = max(hiddenUntil, all.Forgotten.Epoch+table.OpenEpochs)
		all.Tables[0] = max(all.Tables[0], all.Forgotten.Epoch)
	}
	for former, released := range all.Tables {
		switch {
		case released.ClosedAt(last):
		case former == 0:
			free = max(free, table.OffsetAfter(min(hiddenUntil, now)))
		case former != id:
			end, known, err := c.endOffset(ctx, former)
			if err != nil {
				return 0, err
			} else if !known {
				end = table.OffsetAfter(now)
			}
			free = max(free, end)
		}
	}
	return free, nil
}

// endOffset returns the offset after a table's last record. That is known even of most tables that have been erased.
// Otherwise the next table of its name must jump by billions, which a stream with a rate limit never gets across.
func (c *Client) endOffset(ctx context.Context, id table.ID) (end int64, known bool, _ error) {
	snap, err := c.ReadID(NotShowing(ctx), id, NoTail)
	if errors.Is(err, table.ErrUnavailable) || errors.Is(err, table.ErrBusy) {
		return 0, false, err
	} else if err == nil && !snap.Root.Erased {
		return snap.EndOffset(), true, nil
	}
	hasItsHead := err == nil
	resp, err := c.do(ctx, get(erasedEndKey(id)))
	if err != nil {
		return 0, false, err
	} else if noted := valueOf(resp, 0); bytes.HasPrefix(noted, number(uint64(id))) {
		return max(int64(numberAtEnd(noted)), snap.EndOffset()), true, nil // A restore may have undone the erasure that noted it.
	}
	return snap.EndOffset(), hasItsHead, nil
}

const erasedEndPrefix = settingPrefix + "erased-end/"

// erasedEndKey has the id and the end of an erased table. A later one may take its place, so there are few.
func erasedEndKey(id table.ID) string {
	return fmt.Sprint(erasedEndPrefix, uint64(id%maxFormer))
}

// NoteEnd comes after a table's EraseTable version. Nothing else in the store will say where it ended, so the settings log does.
func (c *Client) NoteEnd(ctx context.Context, id table.ID) error {
	end, known, err := c.endOffset(ctx, id)
	if !known {
		return err
	}
	key, note := erasedEndKey(id), append(number(uint64(id)), number(uint64(end))...)
	if resp, err := c.do(ctx, get(key)); err != nil || bytes.Equal(valueOf(resp, 0), note) {
		return err
	}
	if _, err = c.do(ctx, andLog(put(key, note))...); IsFull(err) { // To forget the table makes room. It must not keep an outdated end.
		_, err = c.do(ctx, remove(key, ""))
	}
	return err
}

// lastLossSetting has two epochs: that of the last restore, and that of the last one which may have lost anything, or 0.
// A restore by an earlier release carries it over as it is, and the first epoch then shows it to be out of date.
const lastLossSetting = "last-loss"

// SetLastLoss records the epoch of the last restore that may have lost anything, which may be this one, or else 0. It needs all.Epoch.
func (all *Contents) SetLastLoss(restore table.Epoch) {
	all.Settings[lastLossSetting] = append(number(uint64(all.Epoch)), number(uint64(restore))...)
}

// passOverWholeRestores dates the former table 0 by the last restore that may have lost anything. One that lost nothing has hidden no offsets.
func (c *Client) passOverWholeRestores(ctx context.Context, former map[table.ID]table.Epoch) error {
	restored, ok := former[0]
	if !ok {
		return nil
	}
	noted, err := c.Setting(ctx, lastLossSetting)
	if err != nil || !bytes.HasPrefix(noted, number(uint64(restored))) {
		return err
	}
	if former[0] = table.Epoch(numberAtEnd(noted)); former[0] == 0 {
		delete(former, 0)
	}
	return nil
}

// notReleasedSince returns the condition that no table has begun to give up a name after a revision.
func notReleasedSince(name string, revision int64) *pb.Compare {
	notes := getAll(formerPrefix + name + "/").GetRequestRange()
	return &pb.Compare{
		Key: notes.Key, RangeEnd: notes.RangeEnd, Target: pb.Compare_MOD, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision + 1},
	}
}
