package iceberg

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	spec "github.com/apache/iceberg-go"

	"github.com/turntable-db/turntable/internal/store"
)

// travel returns how many rows an engine finds at a time, or false if it fails. Before the
// log's first entry it finds none, as DuckDB does.
func (w *world) travel(t *testing.T, m tableMetadata, to time.Time) (rows int, ok bool) {
	i := sort.Search(len(m.SnapshotLog), func(i int) bool { return m.SnapshotLog[i].Time > to.UnixMilli() })
	if i == 0 {
		return 0, true
	}
	at := slices.IndexFunc(m.Snapshots, func(s snapshotMetadata) bool { return s.ID == m.SnapshotLog[i-1].ID })
	if at < 0 {
		return 0, false
	}
	s := m.Snapshots[at]
	if _, err := w.store.Get(t.Context(), strings.TrimPrefix(s.ManifestList, bucket+"/"), 0, -1); errors.Is(err, store.ErrNotFound) {
		return 0, false
	}
	all, _ := w.rows(t, s)
	return len(all), true
}

func (w *world) rowsAt(at time.Time) int {
	return sort.Search(len(w.appends), func(i int) bool { return w.history[w.appends[i]-1].Time > at.UnixMicro() })
}

func TestTimeTravelShowsAMomentCloseByOrFails(t *testing.T) {
	for seed := range uint64(20) {
		random, w := rand.New(rand.NewPCG(seed, 0)), newWorld()
		node, began := w.node(), time.UnixMicro(w.snap.Head.Time)
		for range 60 {
			w.snap.Head.Time += (time.Duration(random.IntN(3)*random.IntN(40)) * time.Second).Microseconds()
			switch n := random.IntN(10); {
			case n < 5:
				w.write()
			case n < 6:
				w.checkpoint(1)
			case n < 7:
				w.pass(t, 9)
			default:
				load(t, node)
			}
		}
		w.write()
		now, m := time.UnixMicro(w.snap.Head.Time), load(t, node).Metadata
		for at := began; at.Before(now); at = at.Add(4 * time.Second) {
			if rows, ok := w.travel(t, m, at); ok && rows != w.rowsAt(at) {
				t.Fatalf("seed %d: %v into the table's life an engine finds %d rows, want %d", seed, at.Sub(began), rows, w.rowsAt(at))
			}
		}
		w.checkDuckDB(t, began, now)
	}
}

func TestAnIdleStretchIsNoGap(t *testing.T) {
	w := newWorld()
	node := w.node()
	w.write()
	load(t, node)
	w.checkpoint(0)
	w.snap.Head.Time += time.Hour.Microseconds()
	w.write()
	if rows, ok := w.travel(t, load(t, node).Metadata, time.UnixMicro(w.snap.Head.Time).Add(-time.Minute)); !ok || rows != 1 {
		t.Errorf("an engine finds %d rows, and succeeds: %v", rows, ok)
	}
}

const historyPath = historyBase + "/v1/namespaces/default/tables/scans"

// checkDuckDB looks times up as DuckDB does. A plain read must find the rows of that time or later ones, and
// time travel, which needs the snapshot's schema, exactly those. Except through the base URI for history, it must find the newest.
func (w *world) checkDuckDB(t *testing.T, began, now time.Time) {
	for _, path := range []string{tablePath, writersPath, historyPath} {
		r, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil), httptest.NewRecorder()
		r.Header.Set("User-Agent", "duckdb/v1.5.5")
		w.node().ServeHTTP(response, r)
		var loaded loadResult
		if err := json.Unmarshal(response.Body.Bytes(), &loaded); err != nil {
			t.Fatal(err)
		}
		m := loaded.Metadata
		for at := began; !at.After(now); at = at.Add(4 * time.Second) {
			i := sort.Search(len(m.SnapshotLog), func(i int) bool { return m.SnapshotLog[i].Time > at.UnixMilli() })
			s := m.Snapshots[slices.IndexFunc(m.Snapshots, func(s snapshotMetadata) bool { return s.ID == m.SnapshotLog[i-1].ID })]
			travels := slices.ContainsFunc(m.Schemas, func(schema *spec.Schema) bool { return schema.ID == s.SchemaID })
			var rows int
			for _, e := range w.entries(t, s) {
				rows += int(e.DataFile().Count())
			}
			if want := w.rowsAt(at); rows < want || travels && rows != want || path != historyPath && rows != len(w.appends) {
				t.Fatalf("%s: %v into the table's life it had %d rows, and DuckDB finds %d (by time travel too: %t)", path, at.Sub(began), want, rows, travels)
			}
		}
	}
}

func TestNoTravelToATimeAtWhichAFastHoldersVersionMayHaveLanded(t *testing.T) {
	w := newWorld()
	node := w.node()
	w.write()
	load(t, node)
	w.snap.Head.Time = time.Now().Add(time.Hour).UnixMicro()
	w.write()
	if rows, ok := w.travel(t, load(t, node).Metadata, time.Now()); ok {
		t.Errorf("an engine finds %d of 2 rows", rows)
	}
}

func TestANodeWithAFastClockShowsWritersNoTimeAheadOfTheStores(t *testing.T) {
	w, stores := newWorld(), time.Now().Add(-time.Hour)
	w.snap.Head.Time = time.Now().UnixMicro()
	w.write()
	node := w.node()
	node.cfg.StoreClock = func() time.Time { return stores }
	var loaded loadResult
	if err := json.Unmarshal(request(t.Context(), node, http.MethodGet, writersPath).Body.Bytes(), &loaded); err != nil {
		t.Fatal(err)
	}
	m := loaded.Metadata
	if ahead := time.UnixMilli(max(m.LastUpdated, m.SnapshotLog[len(m.SnapshotLog)-1].Time)).Sub(stores); ahead > time.Minute {
		t.Errorf("a writer is shown a time that is %v ahead", ahead)
	}
	if _, ok := w.travel(t, load(t, node).Metadata, time.Now().Add(time.Second)); !ok {
		t.Error("a store's slow clock has cost readers their time travel")
	}
}
