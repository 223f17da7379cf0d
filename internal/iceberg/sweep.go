package iceberg

import (
	"context"

	"github.com/turntable-db/turntable/internal/table"
)

// sweepBatch is the most keys that S3 deletes in one request.
const sweepBatch = 1000

// Sweep deletes what was published grace epochs or more before now. It needs to ask no
// one, since nothing that old is handed out or built on, and any number of nodes may run it.
func (s *Server) Sweep(ctx context.Context, now table.Epoch) error {
	alive := horizonAt(now, grace)
	var batch []string
	for object, err := range s.cfg.Store.List(ctx, prefix, "") {
		if err != nil {
			return err
		}
		e, ours := table.EpochOf(object.Key)
		if !ours {
			continue
		}
		if alive.admits(e) {
			break
		}
		if batch = append(batch, object.Key); len(batch) == sweepBatch {
			if err := s.cfg.Store.Delete(ctx, batch); err != nil {
				return err
			}
			batch = batch[:0]
		}
	}
	if len(batch) == 0 {
		return nil
	}
	return s.cfg.Store.Delete(ctx, batch)
}
