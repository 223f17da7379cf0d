package iceberg

import (
	"cmp"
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

// digests returns those with which the statement may have landed.
func (st *statement) digests() []uint64 {
	if name, isMicroBatch := st.microBatch(); isMicroBatch {
		return []uint64{st.microBatchDigest(name), uncountedDigest(name)}
	}
	return []uint64{st.name().digest}
}

// microBatchDigest has the number of rows. A repeat has other files, and its values are compared afterwards (exact.go).
func (st *statement) microBatchDigest(name table.Name) uint64 {
	return table.Digest(fmt.Append(nil, name.String(), " ", st.last().count("added-records")))
}

// uncountedDigest is that of the micro-batches which have landed before table.FormatChecked.
func uncountedDigest(name table.Name) uint64 { return table.Digest([]byte(name.String())) }

// inFormerTable returns where the statement has landed, if it is a micro-batch that another table took while it had t's name.
// Otherwise the Table is 0. A dropped or erased table counts as lacking it, since no one can read its rows.
func (y *try) inFormerTable(ctx context.Context, t *table.Snapshot) (write.Earlier, error) {
	if _, isMicroBatch := y.microBatch(); !isMicroBatch {
		return write.Earlier{}, nil
	}
	w := y.write(ctx, t)
	w.TableName = t.Root.Name
	for _, w.Digest = range y.digests() {
		found, err := y.cfg.Statements.InFormerTables(ctx, w, true)
		for _, earlier := range found {
			if repeats, err := y.repeatsLastBatch(ctx, earlier.Table, w.Name); repeats || err != nil {
				return earlier, err
			}
		}
		if err != nil && !errors.Is(err, write.ErrWhichTable) {
			return write.Earlier{}, err
		}
	}
	return write.Earlier{}, nil
}

// recallUncounted is for a statement whose name has landed with another digest. It finds a micro-batch that has its uncountedDigest.
func (y *try) recallUncounted(w write.Write, reused error) (table.Receipt, error) {
	if _, isMicroBatch := y.microBatch(); !isMicroBatch {
		return table.Receipt{}, reused
	}
	w.Digest = uncountedDigest(w.Name)
	version, err := y.cfg.Statements.Recall(w)
	if err != nil || version == 0 {
		return table.Receipt{}, cmp.Or(err, reused)
	}
	return table.Receipt{Version: version, Duplicate: true}, nil
}

// repeatsLastBatch judges a micro-batch that a former table has. A restart repeats only a query's last one.
// Any other is a replay, which may be meant to fill the present table, so it is refused.
func (s *Server) repeatsLastBatch(ctx context.Context, former table.ID, name table.Name) (bool, error) {
	t, err := s.cfg.Catalog.ReadID(ctx, former, 0)
	if err != nil || t.Root.Dropped != 0 {
		return false, err
	}
	last, err := s.cfg.Archive.LastSequence(ctx, t, name.Key)
	if err == nil && last > name.Sequence {
		err = errReplayedMicroBatch
	}
	return err == nil, err
}

var errReplayedMicroBatch = refusal(http.StatusBadRequest, "this query has already landed this micro-batch, and later ones, in another table that had this name. "+
	"Its checkpoint may have been put back from an older copy. Nothing has been changed. To write those rows to this table too, start a query with a new checkpoint")

var errOtherMicroBatch = refusal(http.StatusBadRequest, "this query has already landed a micro-batch with this number, which had other rows. "+
	"Its checkpoint may have been put back from an older copy. Nothing has been changed. Start a query with a new checkpoint, from where the table's rows end")

func (st *statement) checkSink() error {
	if _, isMicroBatch := st.microBatch(); !isMicroBatch && st.has((*snapshotMetadata).isFromSink) {
		return unsupported("streaming sinks, but for Spark's in the output mode append: send streams through Kafka's protocol or HTTP")
	}
	return nil
}
