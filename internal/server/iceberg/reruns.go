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
//
// A rerun may have other rows, such as those of now(). So where a client answers a 409 with a retry (retries.go), its append gives way
// to any rows of its token. That costs a client which still waits one more request, and one which has given up sends none.

// rerunAfter is how much later a rerun is staged, at least. Statements that add the same rows at about the same time all land.
const rerunAfter = 3 * time.Second

var errRunAgainSince = errors.New("this commit was held up on its way, and its token has since sent rows that may be meant to take its place")

// digesting returns added, and has it set the try's rowsDigest.
func (y *try) digesting(added iter.Seq2[rows.File, error]) iter.Seq2[rows.File, error] {
	if _, isMicroBatch := y.microBatch(); added == nil || isMicroBatch { // Its rerun has the same name.
		return added
	}
	return func(yield func(rows.File, error) bool) {
		y.rowsDigest = 0
		for batch, err := range added {
			if batch.Rows > 0 {
				y.rowsDigest += table.Digest(batch.Bytes)
			}
			if !yield(batch, err) {
				return
			}
		}
	}
}

// willRetry reports whether the statement only appends, and its client would send a first retry after a 409.
// Later retries do not count, so that an append cannot use them all up. Java's library numbers its manifest lists by them.
func (y *try) willRetry(t *table.Snapshot) bool {
	isFirst := !y.isRetry() && (!fromJava(y.request) || strings.Contains(y.list, fmt.Sprintf("/snap-%d-1-", y.last().ID)))
	removes := y.has(func(v *snapshotMetadata) bool { return v.Summary["operation"] != "append" })
	return isFirst && !removes && t.Root.Dropped == 0 && y.retries(y.request, t.Root.Annotations.Properties)
}

// checkNotRerun is for a try that is about to be sent, and whose manifest list was staged so long ago. A note ends with that time, in seconds.
func (y *try) checkNotRerun(ctx context.Context, age time.Duration) error {
	if y.rowsDigest == 0 {
		return nil
	}
	folder, seen := y.stagingPrefix(ctx, y.table)+"rows/", 0
	prefix := fmt.Sprintf("%s%x~", folder, y.rowsDigest)
	rivals := prefix
	if y.yieldsToAny {
		rivals = folder
	}
	if age >= rerunAfter {
		for o, err := range y.cfg.Store.List(ctx, rivals, "") {
			if err != nil {
				return err
			} else if seen++; seen > maxMarks && y.yieldsToAny {
				return errRunAgainSince
			} else if seen > maxMarks {
				break
			}
			_, suffix, _ := strings.Cut(o.Key[len(folder):], "~")
			seconds, err := strconv.ParseUint(suffix, 10, 31)
			if staged := o.Age + time.Duration(seconds)*time.Second; err == nil && age-staged >= rerunAfter {
				return errRunAgainSince
			}
		}
	}
	return y.cfg.Store.Put(ctx, fmt.Sprint(prefix, int64(max(age, 0)/time.Second)), nil)
}
