package maintain

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// The catalog has no table at all, as after a CREATE TABLE AS SELECT that failed.
func TestStagedFilesOutliveAStatementButNotTheShortestErasureDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newInstant(0)
		gc, grace := newCollector(c.maintainer()), int(DefaultLimits.GraceEpochs)
		var staged []string
		for now := range 2 * MinEraseEpochs {
			staged = append(staged, table.StagingPrefixOf(table.ID(now), "ann")+"data/any name")
			_ = c.Put(t.Context(), staged[now], nil)
			if err := gc.step(t.Context()); err != nil {
				t.Fatal(err)
			}
			time.Sleep(table.EpochLength)
			for then, key := range staged {
				// A statement may go on staging what it has read for a grace period after a delete.
				_, err := c.Get(t.Context(), key, 0, 0)
				if age := now - then; age <= grace && err != nil || age >= MinEraseEpochs-grace && err == nil {
					t.Fatalf("reading a file that was staged %d epochs ago gives %v", age, err)
				}
			}
		}
		if lists := c.lists.Load(); lists > 2*MinEraseEpochs/10 {
			t.Errorf("that took %d listings", lists)
		}
	})
}

func TestStagedFilesGetTheirEpochsHoweverLongThoseTake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newInstant(0)
		m := c.maintainer()
		m.EpochLength = table.EpochLength / 2 // so each takes twice as long as it should
		gc, grace := newCollector(m), int(DefaultLimits.GraceEpochs)
		key := table.StagingPrefixOf(1, "ann") + "metadata/snap.avro"
		_ = c.Put(t.Context(), key, nil)
		for age := range MinEraseEpochs - grace {
			if err := gc.step(t.Context()); err != nil {
				t.Fatal(err)
			}
			time.Sleep(table.EpochLength)
			if _, err := c.Get(t.Context(), key, 0, 0); err != nil && age <= grace {
				t.Fatalf("it is gone after %d epochs", age)
			}
		}
		if _, err := c.Get(t.Context(), key, 0, 0); err == nil {
			t.Error("it is still there")
		}
	})
}

// Its name starts like that of an object from the first epoch, or from one that will never come.
func TestDuckDBsDeleteFilesGoByAgeAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newInstant(1)
		gc := newCollector(c.maintainer())
		for _, start := range []string{"00000001", "ffffffff"} {
			key := table.EnginePrefixes(1)[0] + start + "-c461-4c57-b000-36ba3f044bb1" + table.StrayDeletesSuffix
			_ = c.Put(t.Context(), key, nil)
			for age := range MinEraseEpochs - int(DefaultLimits.GraceEpochs) {
				if _, err := c.Get(t.Context(), key, 0, 0); err != nil && age <= int(DefaultLimits.GraceEpochs) {
					t.Fatalf("%s is gone after %d epochs", key, age)
				}
				if err := gc.step(t.Context()); err != nil {
					t.Fatal(err)
				}
				time.Sleep(table.EpochLength)
			}
			if _, err := c.Get(t.Context(), key, 0, 0); err == nil {
				t.Errorf("%s is still there", key)
			}
		}
	})
}

// Another cluster may have been given the prefix "staging" or "tables" before that was refused.
func TestWhatOthersKeepUnderStagingIsLeftAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newInstant(1)
		gc := newCollector(c.maintainer())
		theirs := []string{"staging/packs/00000001/x", "staging/2027/report.csv", "tables/tables/1/data/x" + table.StrayDeletesSuffix}
		for _, key := range theirs {
			_ = c.Put(t.Context(), key, nil)
		}
		for range MinEraseEpochs {
			if err := gc.step(t.Context()); err != nil {
				t.Fatal(err)
			}
			time.Sleep(table.EpochLength)
		}
		for _, key := range theirs {
			if _, err := c.Get(t.Context(), key, 0, 0); err != nil {
				t.Error(err)
			}
		}
	})
}
