package rollback

import (
	"context"
	"fmt"
	"strings"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// Garbage collection takes what it finds in a cluster's folders for that cluster's. So a new cluster
// may neither lie inside another's folders, nor begin with someone else's objects in its own.

// CheckNotNested fails with ErrMismatch if s lies inside a folder that another cluster cleans.
func CheckNotNested(ctx context.Context, s *store.S3) error {
	outer, inside, err := s.Inside(ctx, []string{table.PackPrefix, table.StampPrefix, table.TablesPrefix, table.StagingPrefix}, prefix)
	if inside {
		return fmt.Errorf("%w: %s lies inside a folder of the cluster at the prefix %q, whose garbage collection would reach it; choose another prefix",
			ErrMismatch, s.Location(), outer)
	}
	return err
}

// CheckVacant fails with ErrMismatch if s has no markers, and yet has objects that garbage collection might take.
func CheckVacant(ctx context.Context, s store.Store) error {
	for _, folder := range []string{table.PackPrefix, table.TablesPrefix} {
		for o, err := range s.List(ctx, folder, "") {
			if err != nil {
				return err
			}
			// Objects of epoch zero are the scratch of a first node that was vetting its stores.
			if e, ok := table.EpochOf(o.Key); !ok || e == 0 && strings.HasPrefix(o.Key, table.PackPrefixOf(0)) {
				continue
			}
			// A cluster leaves markers before anything else, so one that has only just been made has them by now.
			if markers, err := List(ctx, s); err != nil || len(markers) > 0 {
				return err
			}
			return fmt.Errorf("%w: the catalog is new, but the store already holds %s, which garbage collection might delete; "+
				"give each cluster a bucket or a prefix of its own", ErrMismatch, o.Key)
		}
	}
	return nil
}
