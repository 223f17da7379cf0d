package removal

import (
	"errors"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

// A producer's numbers outlast both the history and the columns that its write had.
func TestARepeatIsADuplicateAfterItsVersionAndAColumnAreGone(t *testing.T) {
	s := start(t, up.Config{Nodes: 1}, 100*time.Millisecond, 120)
	ctx, old := t.Context(), new(time.Now().Add(-2*time.Hour))
	write := client.Write{Producer: "depot", Sequence: 1, Body: encode([]scan{{Parcel: "P1", At: old}})}
	must(s.client.SetRetention(ctx, scans, &client.Retention{Column: "at", Keep: "1h"}))
	first := must(s.client.Write(ctx, scans, write))
	cluster.Eventually(t, patience, func() error {
		if s.awaitArchived(s.append(scan{At: old}).Version); s.manifest().Trimmed < first.Version {
			return errors.New("the history still has the write")
		}
		return nil
	})
	s.expect(204, "DELETE", "/v1/tables/"+scans+"/columns/parcel", "", "")
	if again, err := s.client.Write(ctx, scans, write); err != nil || !again.Duplicate || again.Version != first.Version {
		t.Errorf("the repeat of %+v got %+v, %v", first, again, err)
	}
}
