package iceberg

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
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

// microBatchDigest has the number of rows. A true repeat has other files, and may have other values, such as those of uuid().
func (st *statement) microBatchDigest(name table.Name) uint64 {
	return table.Digest(fmt.Append(nil, name.String(), " ", st.last().count("added-records")))
}

// uncountedDigest is that of the micro-batches which have landed before table.FormatChecked.
func uncountedDigest(name table.Name) uint64 { return table.Digest([]byte(name.String())) }

// hasOtherRows reports whether the statement is a micro-batch whose name has landed in a version with another number of rows.
// An uncountedDigest does not show that, but the history does, while it has that version.
func (y *try) hasOtherRows(ctx context.Context, t *table.Snapshot, version uint64) (bool, error) {
	landed, err := y.landedRows(ctx, t, version)
	return err == nil && !landed.IsEmpty() && landed.Len() != y.last().count("added-records"), err
}

// landedRows returns the rows that a version has under the statement's name, if that is a micro-batch's and the history has the version.
func (y *try) landedRows(ctx context.Context, t *table.Snapshot, version uint64) (landed table.RowSet, _ error) {
	name, isMicroBatch := y.microBatch()
	if !isMicroBatch {
		return landed, nil
	}
	_, err := y.findWrite(ctx, t, version-1, version, anyRow, func(_ table.Kind, w *table.Write, first table.RowID) bool {
		if w.Name == name.Part(int(w.Name.Sequence)) {
			landed = landed.Or(table.RowRange(first, first+table.RowID(w.Rows)))
		}
		return false
	})
	return landed, err
}

// checkRepeat is for a statement whose name has landed in a version. It fails with table.ErrNameReused if that is a micro-batch with other rows.
func (y *try) checkRepeat(ctx context.Context, t *table.Snapshot, version uint64, added iter.Seq2[rows.File, error]) error {
	ids, err := y.landedRows(ctx, t, version)
	if err != nil || ids.IsEmpty() {
		return err
	} else if ids.Len() != y.last().count("added-records") {
		return table.ErrNameReused
	}
	landed, err := y.likenessOf(ctx, t, version, ids)
	if isErased := errors.Is(err, table.ErrExpired) || err == nil && landed.rows < ids.Len(); isErased {
		return nil
	} else if err != nil {
		return err
	}
	sent := newLikeness(t.Root.Schema)
	for file, err := range added {
		if err != nil {
			return err
		}
		batch, err := rows.Decode(t.Root.Schema, file.Bytes)
		if err != nil {
			return err
		}
		sent.add(ctx, batch, func(int) bool { return true })
	}
	if !sent.repeats(landed) {
		return table.ErrNameReused
	} else if sent.differs(landed) {
		return y.checkInexactRepeat(ctx, t, version, sent, landed)
	}
	return nil
}

// checkInexactRepeat judges a micro-batch that has the landed one's values in only some columns. That passes for a restart's repeat
// only if it is of the query's last batch, and those columns tell it from the batch before.
func (y *try) checkInexactRepeat(ctx context.Context, t *table.Snapshot, version uint64, sent, landed *likeness) error {
	name, _ := y.microBatch()
	snap, err := y.cfg.Catalog.ReadID(ctx, t.ID, 0)
	if err != nil {
		return err
	}
	if last, err := y.cfg.Archive.LastSequence(ctx, snap, name.Key); err != nil {
		return err
	} else if last > name.Sequence {
		return table.ErrNameReused
	}
	earlier, ids, err := y.batchBefore(ctx, snap, name, version)
	if err != nil || ids.IsEmpty() {
		return err
	}
	before, err := y.likenessOf(ctx, t, earlier, ids)
	if errors.Is(err, table.ErrExpired) {
		return nil
	} else if err == nil && before.rows > 0 && !sent.isCloserTo(landed, before) {
		return table.ErrNameReused
	}
	return err
}

// batchBefore returns the version and the rows of a query's last micro-batch with rows before the one that has landed in a version.
// There are no rows if that is too far back.
func (s *Server) batchBefore(ctx context.Context, snap table.Snapshot, name table.Name, version uint64) (found uint64, ids table.RowSet, _ error) {
	manifest, err := s.cfg.Archive.Manifest(ctx, snap.Root)
	if err != nil {
		return 0, ids, err
	}
	query := strings.TrimRight(name.Part(0).Key, "0123456789")
	for r, err := range s.cfg.Archive.History(ctx, snap, max(version-min(version, maxSearchedVersions), manifest.Trimmed)) {
		if err != nil || r.Version >= version {
			return found, ids, err
		}
		first := r.FirstRow
		for _, w := range r.Writes {
			end := first + table.RowID(w.Rows)
			if w.Rows > 0 && w.Name.Kind == table.ByPart && !w.HasTombstones() && strings.HasPrefix(w.Name.Key, query) {
				if r.Version != found {
					found, ids = r.Version, table.RowSet{}
				}
				ids = ids.Or(table.RowRange(first, end))
			}
			first = end
		}
	}
	return found, ids, nil
}

// likenessOf reads some of a version's rows in t's columns, whether or not they have been removed since.
func (s *Server) likenessOf(ctx context.Context, t *table.Snapshot, version uint64, ids table.RowSet) (*likeness, error) {
	snap, err := s.cfg.Catalog.ReadID(ctx, t.ID, version-1)
	if err != nil {
		return nil, err
	} else if snap.Root.Generation != t.Root.Generation {
		return nil, table.ErrStale
	}
	manifest, err := s.cfg.Archive.Manifest(ctx, snap.Root)
	if err != nil {
		return nil, err
	}
	selection, err := rows.NewSelection(t.Root.Schema, nil, nil)
	if err != nil {
		return nil, err
	}
	if selection = selection.WithRowID(); t.Root.Keyed {
		selection = selection.OfChanges()
	}
	l := newLikeness(t.Root.Schema)
	for batch, err := range s.cfg.Compactor.ReadRange(&snap, manifest, selection, scan.Range{After: version - 1, Through: version}).Batches(ctx) {
		if err != nil {
			return nil, err
		}
		l.add(ctx, batch, func(row int) bool { return ids.Has(table.RowID(batch.Columns[len(t.Root.Schema)].Int(row))) })
	}
	return l, nil
}

// isInFormerTable reports whether the statement is a micro-batch that landed in another table while that had t's name.
// A dropped or erased table counts as lacking it, since no one can read its rows.
func (y *try) isInFormerTable(ctx context.Context, t *table.Snapshot) (bool, error) {
	if _, isMicroBatch := y.microBatch(); !isMicroBatch {
		return false, nil
	}
	w := y.write(ctx, t)
	w.TableName = t.Root.Name
	for _, w.Digest = range y.digests() {
		found, err := y.cfg.Statements.InFormerTables(ctx, w, true)
		for _, earlier := range found {
			if repeats, err := y.repeatsLastBatch(ctx, earlier.Table, w.Name); repeats || err != nil {
				return repeats, err
			}
		}
		if err != nil && !errors.Is(err, write.ErrWhichTable) {
			return false, err
		}
	}
	return false, nil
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
