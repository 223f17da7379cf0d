package rollback

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// A cluster whose copy has been promoted must take no more writes. So its catalog is made to name a marker that no store has.
// That stops the nodes of every release, and only a restore takes it away. Its LastTable says why it is there.

const promotedMark table.ID = math.MaxUint32

// ErrPromoted means that this cluster's copy in a second region has taken its place. It is an ErrMismatch too.
var ErrPromoted error = promotedError{}

type promotedError struct{}

func (promotedError) Is(target error) bool { return target == ErrMismatch }

func (promotedError) Error() string {
	return "this cluster's mirror has been promoted, so use the new cluster. " +
		"To read what this one has, keep writers away, stop its nodes, and run `turntable restore --overwrite`"
}

func (m Marker) checkNotPromoted() error {
	if m.LastTable == promotedMark {
		return ErrPromoted
	}
	return nil
}

// StopForPromotion makes the nodes of a catalog refuse all reads and writes, with ErrPromoted.
// It fails with ErrMismatch unless the catalog goes with s. The promoted cluster has the same id, and its catalog may have the old one's address.
func StopForPromotion(ctx context.Context, c *catalog.Client, s store.Store) error {
	for {
		found, err := findRecorded(ctx, c, s)
		if errors.Is(err, ErrPromoted) {
			return nil
		} else if err != nil {
			return err
		}
		state, err := c.State(ctx)
		switch {
		case err != nil:
			return err
		case Unfinished(state):
			return fmt.Errorf("%w: a restore is filling the catalog, which does not name its store yet", table.ErrUnavailable)
		case recordedIn(state) != found:
			continue
		}
		m := nextMarker(state)
		m.LastTable = promotedMark
		if recorded, err := c.RecordMarker(ctx, state.Marker, m.Key()); recorded || err != nil {
			return err
		}
	}
}
