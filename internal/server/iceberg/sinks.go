package iceberg

import (
	"fmt"
	"net/http"
	"regexp"
	"strconv"

	"github.com/turntable-db/turntable/internal/table"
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

// microBatchDigest has the number of rows. A true repeat has other files, and may have other values, such as those of uuid().
func (st *statement) microBatchDigest(name table.Name) uint64 {
	return table.Digest(fmt.Append(nil, name.String(), " ", st.last().count("added-records")))
}

// uncountedDigest is that of the micro-batches which earlier releases have landed.
func uncountedDigest(name table.Name) uint64 { return table.Digest([]byte(name.String())) }

var errOtherMicroBatch = refusal(http.StatusBadRequest, "this query has already landed a micro-batch with this number, which had other rows. "+
	"Its checkpoint may have been put back from an older copy. Nothing has been changed. Start a query with a new checkpoint, from where the table's rows end")

func (st *statement) checkSink() error {
	if _, isMicroBatch := st.microBatch(); !isMicroBatch && st.has((*snapshotMetadata).isFromSink) {
		return unsupported("streaming sinks, but for Spark's in the output mode append: send streams through Kafka's protocol or HTTP")
	}
	return nil
}
