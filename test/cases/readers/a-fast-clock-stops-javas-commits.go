//go:build cases

// package: internal/server/iceberg
package iceberg

import (
	"testing"
	"time"
)

// Only retention may depend on clocks. Java's library refuses to commit after a snapshot that is over a minute ahead of its own clock,
// so one holder with a fast clock stops Spark on every node. long/one-wrong-clock-stops-spark.py shows that with Spark itself.
func TestCaseAHoldersFastClockPutsNoSnapshotIntoTheFuture(t *testing.T) {
	w := newWorld()
	w.snap.Head.Time = time.Now().Add(10 * time.Minute).UnixMicro()
	w.write()
	m := load(t, w.node()).Metadata
	if ahead := time.Until(time.UnixMilli(max(m.LastUpdated, m.SnapshotLog[len(m.SnapshotLog)-1].Time))); ahead > time.Minute {
		t.Errorf("a node with a right clock gives an engine a time that is %v ahead", ahead.Round(time.Second))
	}
}
