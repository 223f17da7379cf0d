package iceberg

import (
	"regexp"
	"strconv"
)

// harmlessKey matches what engines put into a snapshot's summary by themselves, and never look for again. Summaries are not
// kept, so a loader that notes its progress under any other key would miss the note after a restart, and load its batch twice.
var harmlessKey = regexp.MustCompile(`^(operation|replace-partitions|changed-partition-count|entries-processed|partition-summaries-included` +
	`|(added|removed|deleted|total)-(records|files-size|dvs|(data|delete|position-delete|equality-delete)-files|(position|equality)-deletes)` +
	`|manifests-(created|kept|replaced)|partitions\..*|deleted-duplicate-files` +
	`|iceberg-version|engine-(name|version)|app-(id|name)|spark\.app\.id|spark\.(merge-into|update|delete)\..*|trino_(query_id|user)` +
	`|` + regexp.QuoteMeta(sparkQueryKey) + `|` + regexp.QuoteMeta(sparkBatchKey) + // See sinks.go.
	`|` + regexp.QuoteMeta(writeKey) + `)$`)

// mergeKey starts the keys under which Spark counts what a MERGE did.
const mergeKey = "spark.merge-into.num-target-rows-"

// isJavas reports whether Java's library made the snapshot. It names itself.
func (v *snapshotMetadata) isJavas() bool { return v.Summary["iceberg-version"] != "" }

// isSparks reports whether a statement of Spark's made the snapshot, and not a program that uses Java's library, even inside Spark.
func (v *snapshotMetadata) isSparks() bool { return v.Summary["spark.app.id"] != "" }

// count returns a number from the summary, or 0 if it is not there.
func (v *snapshotMetadata) count(key string) int64 {
	n, _ := strconv.ParseInt(v.Summary[key], 10, 64)
	return n
}

// overwrites reports whether Java's library brings rows to take the place of whole files, however many there were.
func (v *snapshotMetadata) overwrites() bool {
	return v.isJavas() && v.Summary["operation"] == "overwrite" && v.count("added-records") > 0 &&
		v.count("added-position-deletes") == 0 && !v.isMerge()
}

// insertsUnmatched reports whether a MERGE from Java's library adds rows because its target lacked them.
func (v *snapshotMetadata) insertsUnmatched() bool {
	deletes := v.count("added-position-deletes")
	return v.isJavas() && (v.count(mergeKey+"inserted") != 0 || deletes > 0 && v.count("added-records") > deletes)
}

// isMerge reports whether Spark's MERGE made the snapshot.
func (v *snapshotMetadata) isMerge() bool { return v.Summary[mergeKey+"inserted"] != "" }

// changesUnmatched reports whether a MERGE changes rows because its source lacked them.
func (v *snapshotMetadata) changesUnmatched() bool {
	return v.count(mergeKey+"not-matched-by-source-deleted") != 0 || v.count(mergeKey+"not-matched-by-source-updated") != 0
}
