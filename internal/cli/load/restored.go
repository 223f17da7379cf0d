package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/turntable-db/turntable/internal/table"
)

// A file that grows is loaded in several series, each of which passes over the rows of those before. The notes that say so
// outlive the writes. So after a restore that may have lost some, each of those writes is looked for, once.

// piecesEnd is the last write of a series.
type piecesEnd struct {
	Series   string `json:"series"`
	Sequence uint64 `json:"sequence"`
}

// lossEpoch returns the epoch of the last restore that may have lost something of a table, or 0.
func lossEpoch(generation string) uint64 {
	_, number, _ := strings.Cut(generation, ".")
	n, _ := strconv.ParseUint(number, 10, 64) // Without a generation there is no sign of a restore.
	return n / table.RestoredGenerations
}

const lostAdvice = "Nothing was loaded now. Look for the file's rows in the table, put those that are missing and the new ones into a file of another name, and load that"

// checkSkippedAreKept fails if a restore since the last load has lost any of the rows that this one would pass over.
func (w *watch) checkSkippedAreKept(ctx context.Context, last visit) error {
	if last.LossEpoch == w.now.LossEpoch {
		return nil
	}
	for later := w.now; later.Skipped > 0; {
		var earlier visit
		if later.After == nil || w.notes.get(ctx, originKey(later.After.Series), &earlier) == nil || earlier.Damaged || earlier.Skipped >= later.Skipped {
			return cmp.Or(w.notes.err, errors.New("the table has been restored, and the notes of earlier loads can't show that it still has their rows. "+lostAdvice))
		}
		for sequence := uint64(1); sequence <= later.After.Sequence; sequence++ {
			if kept, err := w.Client.IsKept(ctx, w.Table, later.After.Series, sequence); err != nil {
				return err
			} else if !kept {
				return fmt.Errorf("a restore has lost some or all of its rows %d to %d, which an earlier load had. %s", earlier.Skipped+1, later.Skipped, lostAdvice)
			}
		}
		later = earlier
	}
	return nil
}
