package rollback

import (
	"context"
	"fmt"
	"time"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// CheckNotMirror fails with ErrMismatch if a store with these markers is a mirror that has not been promoted.
// Such a store has no marker but the cluster's id, so a cluster that is in use pays no request.
func CheckNotMirror(ctx context.Context, s store.Store, markers []Marker) error {
	if len(markers) > 1 {
		return nil
	}
	if isMirror, err := exists(ctx, s, table.MirrorHeadKey); !isMirror || err != nil {
		return err
	}
	return fmt.Errorf("%w: the store is a mirror that has not been promoted. Check --store. "+
		"If the first region is lost, run `turntable restore --promote`, which ends the mirror for good", ErrMismatch)
}

// ClusterAge returns how long a store has had its cluster's id, in whole seconds. That is its first marker, and is never deleted.
func ClusterAge(ctx context.Context, s store.Store) (time.Duration, error) {
	for o, err := range s.List(ctx, prefix, "") {
		return o.Age, err
	}
	return 0, store.ErrNotFound
}
