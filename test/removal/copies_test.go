package removal

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestARemovalAsksBeforeItLeavesCopiesBehind(t *testing.T) {
	s := start(t, up.Config{Nodes: 2}, 250*time.Millisecond, 0)
	ctx := t.Context()
	for n := range 6 {
		s.append(scan{N: int32(n)})
	}
	earlier := client.Delete{Where: []string{"n.eq.0"}, Key: "earlier"}
	first := must(s.client.Delete(ctx, scans, earlier))
	diverted := s.receipt("POST", divertPath, "", `{"n":6}`+"\nnonsense")

	if again := must(s.client.Delete(ctx, scans, earlier)); !again.Duplicate || again.Version != first.Version {
		t.Errorf("the repeat of %+v, from before the reject, got %+v", first, again)
	}
	for _, where := range []string{"n.eq.1", "n.eq.100"} { // The second may match only what is in the reject.
		if _, err := s.client.Delete(ctx, scans, client.Delete{Where: []string{where}}); client.Code(err) != "copies_remain" {
			t.Errorf("a delete of %s got %v", where, err)
		}
	}
	for _, words := range [][]string{{"delete", scans, "--where", "n=1", "--yes"}, {"drop-column", scans, "parcel", "--yes"}} {
		before := s.snapshot()
		out, err := s.command("", words...)
		if now := s.snapshot(); err == nil || !strings.Contains(out, "--keep-copies") || now.Head.Rows != before.Head.Rows || now.Root.Generation != before.Root.Generation {
			t.Errorf("%v printed %s (%v), and left %+v", words, out, err, now.Head)
		}
		if out, err := s.command("", append(words, "--keep-copies")...); err != nil {
			t.Errorf("%v with the flag printed %s", words, out)
		}
	}
	undo := s.receipt("DELETE", rowsPath+"?where=_turntable_version.eq."+strconv.FormatUint(diverted.Version, 10), "", "")
	if left := s.snapshot().Head; undo.Rows != 1 || left.Rows != 4 || left.Rejects.Held != 1 {
		t.Errorf("undoing a version got %+v, and left %+v", undo, left)
	}

	must(s.client.Write(ctx, scans, client.Write{Body: []byte(`{"n":7,"at":"2001-01-01T00:00:00Z"}`)}))
	must(s.client.SetRetention(ctx, scans, &client.Retention{Column: "at", Keep: "1h"}))
	cluster.Eventually(t, patience, func() error {
		if old := s.read(client.Query{Where: []string{"n.eq.7"}}); len(old) > 0 {
			return fmt.Errorf("%v has not expired beside a reject", old)
		}
		return nil
	})
}
