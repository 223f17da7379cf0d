package node

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/remove"
)

const parcels = "parcels"

func startKeyed(t *testing.T, epoch time.Duration) *editor {
	s := startEditor(t, epoch)
	must(s.client.CreateKeyed(t.Context(), parcels, []client.Column{{Name: "n", Type: "long"}, {Name: "id", Type: "string", Required: true}}, []string{"id"}, ""))
	s.table = s.parcels()
	return s
}

func (s *editor) parcels() table.Snapshot {
	return must(s.node.catalog.Read(s.t.Context(), parcels, 0))
}

func parcel(id string, n int) string { return fmt.Sprintf("{\"id\":%q,\"n\":%d}\n", id, n) }

func (s *editor) upsert(lines string) uint64 {
	return must(s.client.Write(s.t.Context(), parcels, client.Write{Body: []byte(lines)})).Version
}

// statement is an engine's, which has read a version. If it removes nothing, it is a MERGE.
func (s *editor) statement(key string, read uint64, ids table.RowSet, lines string) (table.Receipt, error) {
	edit := remove.Edit{Remove: ids, Key: s.table.Root.Schema.Key(), Read: read}
	if lines != "" {
		edit.Add = func(yield func(rows.File, error) bool) { yield(rows.FromNDJSON(s.table.Root.Schema, []byte(lines))) }
	}
	return s.send(key, edit)
}

// Each statement has read the row a=1. The write is acknowledged after its commit has first looked at the table.
func TestAStatementNeverLandsAfterAWriteToItsKeysThatItHasNotRead(t *testing.T) {
	s := startKeyed(t, table.EpochLength)
	removal := func(id string) string { return fmt.Sprintf("{\"id\":%q,\"_turntable_deleted\":true}\n", id) }
	for name, c := range map[string]struct {
		keepsA, lands bool
		adds, write   string
		want          []int64
	}{
		"update":                   {adds: parcel("a", 2), write: parcel("a", 9), want: []int64{9}},
		"update-of-a-removed-key":  {adds: parcel("a", 2), write: removal("a")},
		"update-of-the-key":        {adds: parcel("b", 1), write: parcel("a", 9), want: []int64{9}},
		"update-to-a-written-key":  {adds: parcel("b", 1), write: parcel("b", 9), want: []int64{1, 9}},
		"merge":                    {adds: parcel("a", 2) + parcel("b", 3), write: parcel("b", 9), want: []int64{1, 9}},
		"merge-that-only-inserts":  {keepsA: true, adds: parcel("b", 3), write: parcel("b", 9), want: []int64{1, 9}},
		"delete":                   {write: parcel("a", 9), want: []int64{9}},
		"update-beside-other-keys": {lands: true, adds: parcel("a", 2), write: parcel("b", 9), want: []int64{9, 2}},
		"merge-beside-other-keys":  {lands: true, keepsA: true, adds: parcel("b", 3), write: parcel("a", 9), want: []int64{9, 3}},
		"delete-beside-other-keys": {lands: true, write: parcel("b", 9), want: []int64{9}},
	} {
		first := s.parcels().Head.NextRow
		read, ids := s.upsert(parcel("a", 1)+removal("b")), table.RowRange(first, first+1)
		if c.keepsA {
			ids = table.RowSet{}
		}
		s.meanwhile <- func() { s.upsert(c.write) }
		for _, try := range []string{"first try", "repeat"} {
			if _, err := s.statement(name, read, ids, c.adds); (err == nil) != c.lands || errors.Is(err, table.ErrConflict) == c.lands {
				t.Errorf("%s: the %s gets %v", name, try, err)
			}
		}
		if got := numbers(s.client.Rows(t.Context(), parcels, client.Query{}), -1); !slices.Equal(got, c.want) {
			t.Errorf("%s leaves %v, want %v", name, got, c.want)
		}
		s.Caller("node-1", patience).Expect(t, 200, "GET", "/iceberg/v1/namespaces/default/tables/"+parcels, "")
	}
	s.command("verify")
}

// A depot counts up one key while an engine copies that key's row, and updates another that nobody writes.
func TestUpdatesOfAQuietKeyLandBesideBusyDepots(t *testing.T) {
	s := startKeyed(t, time.Second)
	s.upsert(parcel("busy", 0) + parcel("quiet", 0))
	var done atomic.Bool
	var depots sync.WaitGroup
	defer depots.Wait()
	defer done.Store(true)
	for _, id := range []string{"busy", "other-1", "other-2", "other-3"} {
		depots.Go(func() {
			for n := 1; !done.Load(); n++ {
				s.upsert(parcel(id, n))
			}
		})
	}
	const rounds = 15
	for round := range rounds {
		for id, step := range map[string]int{"busy": 0, "quiet": 1} {
			where := []string{"id.eq." + id}
			found := must(s.node.remover.Scanner.Find(t.Context(), parcels, "", table.OfRows, func(*table.Root) ([]string, error) { return where, nil }))
			n := numbers(s.client.Rows(t.Context(), parcels, client.Query{Version: &found.Version, Where: where}), -1)[0]
			_, err := s.statement(fmt.Sprint(id, round), found.Version, found.Rows, parcel(id, int(n)+step))
			if mayFail := id == "busy" && errors.Is(err, table.ErrConflict); err != nil && !mayFail {
				t.Fatalf("an update of %s gets %v", id, err)
			}
		}
	}
	s.expect(client.Query{Where: []string{"id.eq.quiet"}}, []int64{rounds})
	if counted := numbers(s.client.Rows(t.Context(), parcels, client.Query{Changes: true, Where: []string{"id.eq.busy"}}), -1); !slices.IsSorted(counted) {
		t.Errorf("the key has had the values %v", counted)
	}
}
