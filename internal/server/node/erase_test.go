package node

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/maintain"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

// replace updates the row with an id to one of some age.
func (s *editor) replace(id table.RowID, n int, note string, age time.Duration) error {
	line := fmt.Appendf(nil, `{"n":%d,"note":%q,"at":%q}`, n, note, time.Now().Add(-age).Format(time.RFC3339))
	_, err := s.edit(fmt.Sprint(n), table.RowRange(id, id+1), func(yield func(rows.File, error) bool) {
		yield(rows.FromNDJSON(s.table.Root.Schema, line))
	})
	return err
}

// holding returns the objects that have a value. Those in known have been looked at before.
func (s *editor) holding(value string, known map[string]bool) (keys []string) {
	for o, err := range s.node.remover.Store.List(s.t.Context(), "", "") {
		if _, ok := known[must(o, err).Key]; !ok {
			object, err := s.node.remover.Store.Get(s.t.Context(), o.Key, 0, -1)
			known[o.Key] = !errors.Is(err, store.ErrNotFound) && bytes.Contains(cluster.Unpack(o.Key, must(object, err)), []byte(value))
		}
		if known[o.Key] {
			keys = append(keys, o.Key)
		}
	}
	return keys
}

func TestWhatUpdatesReplaceOrBringTooOldIsErased(t *testing.T) {
	const secret, old = "Qx7-Kw9-Zp3", 48 * time.Hour
	s, known := startErasing(t, 200*time.Millisecond, maintain.MinEraseEpochs), map[string]bool{}
	s.append(0, 4)
	// Each row's n is its id. The first two are old before there is a rule, and one of those is mended.
	must(0, errors.Join(s.replace(0, 4, secret, old), s.replace(1, 5, secret, old), s.replace(5, 6, "mended", 0), s.replace(2, 7, secret, 0)))
	s.publish()
	s.awaitArchived(s.snapshot().Head.Version - 1)
	must(s.client.SetRetention(t.Context(), scans, &client.Retention{Column: "at", Keep: "24h"}))
	s.table = s.snapshot()
	must(0, errors.Join(s.replace(7, 8, "replaced", 0), s.replace(3, 9, secret, old)))
	if err := s.replace(3, -1, secret, 0); !errors.Is(err, table.ErrConflict) {
		t.Fatal("an update whose part is never used gets", err)
	}
	if found := s.holding(secret, known); !slices.ContainsFunc(found, table.IsPartKey) {
		t.Fatal("the search misses the parts, and finds", found)
	}

	cluster.Eventually(t, patience, func() error {
		s.publish() // Loads must not keep the value alive.
		waited, left := s.snapshot().Epoch-s.table.Epoch, s.holding(secret, known)
		if len(left) == 0 {
			t.Logf("erased in %d epochs", waited)
			return nil
		}
		if waited > maintain.MinEraseEpochs {
			t.Fatalf("after %d epochs the value is still in %v", waited, left)
		}
		return fmt.Errorf("the value is in %v", left)
	})
	s.expect(client.Query{}, []int64{6, 8})
	s.expect(client.Query{Version: &s.table.Head.Version, Partial: true}, []int64{6})
	s.command("verify")
}
