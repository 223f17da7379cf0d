package verify

import (
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

func TestOnlyAnObjectThatIsStillNeededCountsAsLost(t *testing.T) {
	ctx := t.Context()
	for file, want := range map[string]string{"compacted": "", "merged": "merged: no such object"} {
		s := newSample(ctx, nil)
		began, a := s.snap, archive.New(s)
		// The check begins with a manifest whose history and names are in an older object.
		segments := began.Root.Manifest
		began.Root.Manifest = must(a.Save(ctx, s.manifest.Clone(), func() string { return "checked.manifest" }))
		var archived []table.Record
		for r, err := range a.History(ctx, began, 0) {
			archived = append(archived, must(r, err))
		}
		began.Tail[0].Change.Manifest = began.Root.Manifest

		unarchived, data := table.Snapshot{ID: s.snap.ID, Head: s.snap.Head, Tail: archived}, s.manifest.Files[0]
		data.Object = file
		var newest archive.Manifest
		newest.Extend(&unarchived, 3, []table.DataFile{data}, archive.NewAddition(archived[:3]))
		s.snap.Root.Manifest = must(a.Save(ctx, &newest, func() string { return "newest.manifest" }))
		s.append(ctx)
		must(0, s.Delete(ctx, []string{segments, "merged"}))

		report := must(check(ctx, s, s, "t", began))
		if got := strings.Join(report.Problems, "\n"); !strings.Contains(got, want) || (got == "") != (want == "") || report.Writes != 4 {
			t.Errorf("with %s in the newest manifest: %+v", file, report)
		}
	}
}
