package rollback

import (
	"context"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/store"
)

// Nodes take 40 s to record copiedMarkers, and 30 s for an epoch. A store that got both within copiedWithin got them from a copy.
const copiedMarkers, copiedWithin = 20, 5 * time.Second

// LastTrace tells when the store took its last marker, except for those with some keys. It is zero for
// a copy whose last marker holds no time, as those of earlier releases and of a full store don't.
func LastTrace(ctx context.Context, s *store.S3, except []string) (store.Trace, error) {
	var all []store.Object
	for o, err := range s.List(ctx, prefix, "") {
		if err != nil {
			return store.Trace{}, err
		} else if !slices.Contains(except, o.Key) {
			all = append(all, o)
		}
	}
	if n := len(all); n > 0 && all[n-1].Size == 0 && slices.ContainsFunc(all, func(o store.Object) bool { return cameTogether(o, all[n-1]) }) {
		return store.Trace{}, nil
	}
	return s.LastTrace(ctx, prefix, except...)
}

// cameTogether reports whether the store took two markers in less time than nodes can have left them.
func cameTogether(first, last store.Object) bool {
	from, _ := parseMarker(first.Key)
	to, _ := parseMarker(last.Key)
	farApart := from.Count > 0 && to.Count >= from.Count+copiedMarkers && to.Epoch > from.Epoch+1
	return farApart && (first.Age-last.Age).Abs() <= copiedWithin
}
