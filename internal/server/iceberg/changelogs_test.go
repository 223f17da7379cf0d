package iceberg

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"

	spec "github.com/apache/iceberg-go"
)

// changelog plans one as Java's library does, from the snapshots after one time and up to another. It returns their rows' number, or false if it would fail.
func changelog(ancestors []snapshotMetadata, lists map[string][]spec.ManifestFile, start, end int64) (rows int64, ok bool) {
	within := slices.DeleteFunc(slices.Clone(ancestors), func(s snapshotMetadata) bool {
		return s.Time <= start || s.Time > end || s.Summary["operation"] == "replace"
	})
	ids, described := map[int64]bool{}, map[string]bool{}
	for _, s := range within {
		ids[s.ID], rows = true, rows+s.count("added-records")
	}
	for _, s := range within {
		for _, m := range lists[s.ManifestList] {
			if !ids[m.SnapshotID()] || described[m.FilePath()] {
				continue
			}
			if described[m.FilePath()] = true; strings.HasSuffix(m.FilePath(), noBoundFile) && m.AddedDataFiles()+m.DeletedDataFiles() > 0 {
				return 0, false
			}
		}
	}
	return rows, true
}

func TestAChangelogFailsJustAtABoundInsideAGap(t *testing.T) {
	const gaps = 3 * gapsPerList
	w := newWorld()
	node := w.node()
	var after []int64 // a time after each write
	for i := range 2 * gaps {
		w.snap.Head.Time += 10_000
		if w.write(); i%2 == 1 {
			load(t, node)
		}
		after = append(after, w.snap.Head.Time/1000+5)
	}
	ancestors, lists := loadForChangelog(t, w, node)
	for i, bound := range after {
		until, untilOK := changelog(ancestors, lists, 0, bound)
		since, sinceOK := changelog(ancestors, lists, bound, math.MaxInt64)
		if exact := i%2 == 1; untilOK != exact || sinceOK != exact {
			t.Errorf("after write %d, a changelog can end: %v, and start: %v", i, untilOK, sinceOK)
		} else if exact && (until != int64(i+1) || until+since != 2*gaps) {
			t.Errorf("%d rows come up to write %d, and %d after it", until, i, since)
		}
	}
	puts := w.puts.Load()
	if loadAs(t, node, "Apache Iceberg"); w.puts.Load() != puts {
		t.Error("a second load stored the lists again")
	}
}

func TestAChangelogInsideAGapFailsIfItIsRecentOrLong(t *testing.T) {
	const writes = tickedVersions + 100
	w := newWorld()
	node := w.node()
	var after []int64 // a time after each write
	for range writes {
		w.snap.Head.Time += 10_000
		w.write()
		after = append(after, w.snap.Head.Time/1000+5)
	}
	if err := node.note(t.Context(), changelogNote(t.Context(), w.snap.ID, w.snap.Epoch)); err != nil {
		t.Fatal(err)
	}
	ancestors, lists := loadForChangelog(t, w, node)
	for end := 1; end < writes-1; end++ {
		start, age := end-1, writes-end
		if age > tickedVersions {
			start -= age / ticksPerAge
		}
		if start < 0 {
			continue
		}
		if _, ok := changelog(ancestors, lists, after[start], after[end]); ok {
			t.Errorf("the changelog from write %d to write %d does not fail", start, end)
		}
	}
	if rows, ok := changelog(ancestors, lists, 0, math.MaxInt64); !ok || rows != writes {
		t.Errorf("the whole changelog has %d rows, and succeeds: %v", rows, ok)
	}
}

// loadForChangelog returns what changelog needs.
func loadForChangelog(t *testing.T, w *world, node *Server) ([]snapshotMetadata, map[string][]spec.ManifestFile) {
	t.Helper()
	ancestors, lists := loadAs(t, node, "Apache Iceberg").Metadata.Snapshots, map[string][]spec.ManifestFile{}
	for _, s := range ancestors {
		if s.Summary["operation"] == "append" && s.Summary[gapKey] != "" && lists[s.ManifestList] == nil {
			lists[s.ManifestList], _ = spec.ReadManifestList(bytes.NewReader(w.fetch(t, s.ManifestList)))
		}
	}
	return ancestors, lists
}
