package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// A restore brings back the settings of its backup. If the epochs were shortened after that, and it counted them at the
// backup's length, tables would be erased early. If it did not count them at all, every restore would make erasure late.
// So the store is told before they are shortened.

// shorterEpochsPrefix holds an empty object for each such change, named EPOCH-LENGTH, and a spare of it.
const shorterEpochsPrefix = "shorter-epochs/"

// NoteShorterEpochs must succeed before the epochs are given a shorter length in the epoch now.
func NoteShorterEpochs(ctx context.Context, s store.Store, now table.Epoch, length time.Duration) error {
	for _, suffix := range []string{"", spareSuffix} {
		if err := s.Put(ctx, fmt.Sprintf("%s%d-%d%s", shorterEpochsPrefix, now, int64(length), suffix), nil); err != nil {
			return err
		}
	}
	return nil
}

// noShorterUntil returns the epoch before which none is shorter than length, of those since the newest source.
func (s *sources) noShorterUntil(ctx context.Context, objects store.Store, length time.Duration) (table.Epoch, error) {
	// The store may be an old copy, but it has the notes of all changes before its last marker.
	taken, until := s.newest().position().Epoch, s.lastMarker().Epoch
	for o, err := range objects.List(ctx, shorterEpochsPrefix, "") {
		if err != nil {
			return 0, err
		}
		var changed table.Epoch
		var to time.Duration
		if _, err := fmt.Sscanf(strings.TrimPrefix(o.Key, shorterEpochsPrefix), "%d-%d", &changed, &to); err == nil && changed >= taken && to < length {
			until = min(until, changed)
		}
	}
	for name := range s.restores {
		if !slices.Contains(s.newest().restores(), name) { // That restore may have brought back other settings, or none.
			_, seen, _ := parseRestore(name)
			until = min(until, seen.Epoch)
		}
	}
	return max(taken, until), nil
}
