package iceberg

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// A job whose commit has timed out checks the table, and runs its statement again if the rows are not there. The first request
// may still be on its way. Other catalogs refuse it then, as they do any commit that another has overtaken. Here those land.
//
// Nothing but its rows ties a statement to its *rerun*. So each try notes a digest of its rows in its token's staging folder, and
// gives way if the same rows have been staged well after its own. The times decide only between landing and a refusal that changes nothing.

// rerunAfter is how much later a rerun is staged, at least. Statements that add the same rows at about the same time all land.
const rerunAfter = 3 * time.Second

var errRunAgainSince = errors.New("this commit was held up on its way, and its token has since sent the same rows again")

// digesting returns added, and has it set the try's rowsDigest.
func (y *try) digesting(columns table.Schema, added iter.Seq2[rows.File, error]) iter.Seq2[rows.File, error] {
	if _, isMicroBatch := y.microBatch(); added == nil || isMicroBatch { // Its rerun has the same name.
		return added
	}
	return func(yield func(rows.File, error) bool) {
		y.rowsDigest = 0
		for batch, err := range added {
			if batch.Rows > 0 && err == nil {
				var digest uint64
				digest, err = batch.DigestOfSent(columns)
				y.rowsDigest += digest
			}
			if !yield(batch, err) {
				return
			}
		}
	}
}

// checkNotRerun is for a try that is about to be sent, and whose manifest list was staged so long ago. A note ends with that time, in seconds.
func (y *try) checkNotRerun(ctx context.Context, age time.Duration) error {
	if y.rowsDigest == 0 {
		return nil
	}
	prefix, seen := fmt.Sprintf("%srows/%x~", y.stagingPrefix(ctx, y.table), y.rowsDigest), 0
	if age >= rerunAfter {
		for o, err := range y.cfg.Store.List(ctx, prefix, "") {
			if err != nil {
				return err
			} else if seen++; seen > maxMarks {
				break
			}
			seconds, err := strconv.ParseUint(strings.TrimPrefix(o.Key, prefix), 10, 31)
			if staged := o.Age + time.Duration(seconds)*time.Second; err == nil && age-staged >= rerunAfter {
				return errRunAgainSince
			}
		}
	}
	return y.cfg.Store.Put(ctx, fmt.Sprint(prefix, int64(max(age, 0)/time.Second)), nil)
}
