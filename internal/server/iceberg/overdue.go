package iceberg

import (
	"cmp"
	"context"
	"errors"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// isOverdue reports whether the newest lasting publication of a chain has values whose time is up. That happens only if publishing has kept
// failing since their removal. Garbage collection then spares nothing of it, and the chain begins anew once publishing works again.
func (s *Server) isOverdue(ctx context.Context, p *publication, now table.Epoch) (bool, error) {
	if len(p.Snapshots) == 0 {
		return false, nil
	}
	made, _ := table.EpochOf(p.Stem)
	held := p.sinceBase()[0].Base.Holds
	isOld, holdsTooLong := p.Lasting.mustErase(made, now), p.Lasting.mustErase(held, now)
	if !isOld && !holdsTooLong {
		return false, nil
	}
	snap, err := s.cfg.Catalog.ReadID(ctx, p.Table, 0)
	if errors.Is(err, table.ErrNotFound) {
		return false, nil // All its objects go with it.
	} else if err != nil {
		return false, err
	}
	mayHaveLostValues := int64(snap.Head.NextRow)-snap.Head.Rows > p.Removed || snap.Root.Generation != p.Generation
	if !mayHaveLostValues && !holdsTooLong {
		return false, nil
	}
	for r, err := range s.cfg.Archive.History(ctx, snap, p.Version) {
		erasesHeld := r.Kind == table.Checkpoint && held < cmp.Or(r.Change.Unerased, held+1)
		switch {
		case errors.Is(err, table.ErrExpired): // An expiry has come since.
			return isOld, nil
		case archive.IsDamage(err):
			return false, nil // That must not keep the table's other garbage.
		case err != nil || r.Epoch > now:
			return false, err
		case holdsTooLong && erasesHeld, removesValues(&r) && p.Lasting.mustErase(r.Epoch+1, now):
			return true, nil
		}
	}
	return false, nil
}
