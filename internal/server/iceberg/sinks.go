package iceberg

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strconv"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
)

// After a restart, a streaming sink looks for its last commit in the snapshots' summaries. Those are not kept, so it makes that commit again.
// Spark numbers each query's micro-batches, and keeps the query's id in its checkpoint. So the two name the write as a producer and
// a sequence do, which a table remembers for ever. Flink's commits are refused.

const (
	sparkQueryKey, sparkBatchKey = "spark.sql.streaming.queryId", "spark.sql.streaming.epochId"
	flinkCheckpointKey           = "flink.max-committed-checkpoint-id"

	microBatchPrefix = commitPrefix + "/spark-stream/"
)

var sparkQueryID = regexp.MustCompile(`^[0-9a-f-]{36}$`)

func (v *snapshotMetadata) isFromSink() bool {
	return v.Summary[sparkQueryKey]+v.Summary[sparkBatchKey]+v.Summary[flinkCheckpointKey] != ""
}

// microBatch returns the name of an append by Spark's sink, or false for any other commit.
func (st *statement) microBatch() (table.Name, bool) {
	summary := st.last().Summary
	number, err := strconv.ParseUint(summary[sparkBatchKey], 10, 63)
	if err != nil || len(st.Snapshots) != 1 || summary["operation"] != "append" || !sparkQueryID.MatchString(summary[sparkQueryKey]) {
		return table.Name{}, false
	}
	name := table.ProducerKey("", microBatchPrefix+summary[sparkQueryKey])
	name.Kind, name.Sequence = table.ByProducer, number
	return name, true
}

// FormatCountedBatches lets a micro-batch land with its microBatchDigest. An earlier release would take its repeat for another write.
const FormatCountedBatches = table.FormatChecked

// digests returns those with which the statement may have landed.
func (st *statement) digests() []uint64 {
	if name, isMicroBatch := st.microBatch(); isMicroBatch {
		return []uint64{st.microBatchDigest(name), uncountedDigest(name)}
	}
	return []uint64{st.name().digest}
}

// microBatchDigest has the number of rows. A true repeat has other files, and may have other values, such as those of uuid().
func (st *statement) microBatchDigest(name table.Name) uint64 {
	return table.Digest(fmt.Append(nil, name.String(), " ", st.last().count("added-records")))
}

// uncountedDigest is that of the micro-batches which have landed before FormatCountedBatches.
func uncountedDigest(name table.Name) uint64 { return table.Digest([]byte(name.String())) }

// hasOtherRows reports whether the statement is a micro-batch whose name has landed in a version with another number of rows.
// An uncountedDigest does not show that, but the history does, while it has that version.
func (y *try) hasOtherRows(ctx context.Context, t *table.Snapshot, version uint64) (bool, error) {
	name, isMicroBatch := y.microBatch()
	if !isMicroBatch {
		return false, nil
	}
	var landed int64
	_, err := y.findWrite(ctx, t, version-1, version, anyRow, func(_ table.Kind, w *table.Write, _ table.RowID) bool {
		if w.Name == name.Part(int(w.Name.Sequence)) {
			landed += w.Rows
		}
		return false
	})
	return err == nil && landed != 0 && landed != y.last().count("added-records"), err
}

// isInFormerTable reports whether the statement is a micro-batch that landed in another table while that had t's name.
// An erased table counts as lacking it. Its rows are gone, and a refusal would stop every new stream into that name.
func (y *try) isInFormerTable(ctx context.Context, t *table.Snapshot) (bool, error) {
	if _, isMicroBatch := y.microBatch(); !isMicroBatch {
		return false, nil
	}
	w := y.write(ctx, t)
	w.TableName = t.Root.Name
	for _, w.Digest = range y.digests() {
		switch found, err := y.cfg.Statements.InFormerTables(ctx, w, true); {
		case len(found) > 0:
			return true, nil
		case err != nil && !errors.Is(err, write.ErrWhichTable):
			return false, err
		}
	}
	return false, nil
}

var errOtherMicroBatch = refusal(http.StatusBadRequest, "this query has already landed a micro-batch with this number, which had other rows. "+
	"Its checkpoint may have been put back from an older copy. Nothing has been changed. Start a query with a new checkpoint, from where the table's rows end")

func (st *statement) checkSink() error {
	if _, isMicroBatch := st.microBatch(); !isMicroBatch && st.has((*snapshotMetadata).isFromSink) {
		return unsupported("streaming sinks, but for Spark's in the output mode append: send streams through Kafka's protocol or HTTP")
	}
	return nil
}
