package iceberg

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

func (w *world) SwapSettingBefore(ctx context.Context, key string, old, value []byte, e table.Epoch) (bool, error) {
	if snap, _ := w.ReadID(ctx, scans, noTail); snap.Epoch >= e {
		return false, nil
	}
	return w.SwapSetting(ctx, key, old, value)
}

// publishing is a world whose table has a rule. Its epochs last a nanosecond, so the clock never keeps a snapshot.
type publishing struct {
	*world
	*testing.T
}

func (w publishing) node() *Server {
	s := w.world.node()
	s.cfg.EpochLength = time.Nanosecond
	s.cfg.MustErase = func(removed, now table.Epoch) bool { return now >= removed }
	return s
}

func newPublishing(t *testing.T, keep time.Duration) publishing {
	w := publishing{newWorld(), t}
	w.setRule(table.Publishing{Every: 2, Keep: keep})
	return w
}

func (w publishing) must(err error) {
	if w.Helper(); err != nil {
		w.Fatal(err)
	}
}

func (w publishing) setRule(rule table.Publishing) {
	w.must(w.node().PrepareRule(w.Context(), scans, table.Publishing{Every: 2}))
	w.land(table.EditTable, table.Write{})
	w.snap.Root.Annotations = w.snap.Root.Annotations.WithPublishing(rule)
	w.snap.Root.Generation++
}

func (w publishing) publish() { w.Helper(); w.must(w.node().Publish(w.Context(), scans)) }

// collect is world.pass, but it spares what Needs names.
func (w publishing) collect(epochs table.Epoch) {
	w.snap.Epoch += epochs
	needed, err := w.node().Needs(w.Context(), scans, w.snap.Epoch)
	w.must(err)
	var garbage []string
	for o := range w.store.List(w.Context(), "", "") {
		e, unreached := table.EpochOf(o.Key)
		if strings.Contains(o.Key, "/data/") {
			e, unreached = w.replaced[o.Key]
		}
		if unreached && w.snap.Epoch >= e+grace && !needed(o.Key) {
			garbage = append(garbage, o.Key)
		}
	}
	w.must(w.store.Delete(w.Context(), garbage))
}

// inBucket reads the table as an engine without a catalog does.
func (w publishing) inBucket() (found loadResult) {
	folder := w.node().PublishedLocation(scans) + "/metadata/"
	found.Location = folder + "v" + string(w.fetch(w.T, folder+"version-hint.text")) + ".metadata.json"
	w.must(json.Unmarshal(w.fetch(w.T, found.Location), &found.Metadata))
	return found
}

func lists(r loadResult, id int64) bool {
	return slices.ContainsFunc(r.chain(), func(s snapshotMetadata) bool { return s.ID == id })
}

func TestSnapshotsOfBothChainsLastForKeepAndThenGo(t *testing.T) {
	const keep = 3 * grace
	for seed := range uint64(3) {
		w, dice := publishing{newWorld(), t}, rand.New(rand.NewPCG(seed, 1))
		w.write()
		load(t, w.node())
		w.setRule(table.Publishing{Every: 2, Keep: time.Duration(keep)})
		shownIn := [2]map[int64]table.Epoch{{}, {}}
		for round := range 40 {
			for range dice.IntN(6) {
				if w.write(); dice.IntN(3) == 0 {
					w.checkpoint(dice.IntN(4))
				}
			}
			w.publish()
			w.collect(table.Epoch(dice.IntN(int(grace) / 2)))
			for i, shown := range []loadResult{w.inBucket(), load(t, w.node())} {
				if shownIn[i][*shown.Metadata.CurrentSnapshotID] = w.snap.Epoch; round%8 == 7 {
					w.check(t, shown)
				}
				for id, e := range shownIn[i] {
					if w.snap.Epoch <= e+keep && !lists(shown, id) {
						t.Fatalf("seed %d: chain %d has lost a snapshot after %d epochs", seed, i, w.snap.Epoch-e)
					}
				}
			}
		}
		w.checkpoint(0)
		for range 3 {
			w.publish()
			w.collect(2 * keep)
		}
		w.check(t, w.inBucket())
		var files []string
		for o := range w.store.List(t.Context(), "", "") {
			if strings.HasSuffix(o.Key, dataSuffix) {
				files = append(files, o.Key)
			}
		}
		if n := len(w.published(t)); len(files) != 1 || n > 2*keptMetadata+8 {
			t.Errorf("seed %d: a table at rest keeps %v, and %d objects of Iceberg's", seed, files, n)
		}
	}
}

func TestShortEpochsEndNoSnapshotBeforeItsTime(t *testing.T) {
	w := newPublishing(t, time.Hour)
	s := w.node()
	s.cfg.EpochLength = time.Hour
	w.write()
	w.must(s.Publish(t.Context(), scans))
	first := *w.inBucket().Metadata.CurrentSnapshotID
	for range 3 {
		w.checkpoint(0)
		w.must(s.Publish(t.Context(), scans))
		w.collect(2 * grace)
	}
	if w.check(t, w.inBucket()); !lists(w.inBucket(), first) {
		t.Error("they do")
	}
}

func TestAPublishedTableAtRestCostsNoPut(t *testing.T) {
	w := newPublishing(t, time.Hour)
	w.write()
	w.publish()
	puts := w.puts.Load()
	w.collect(2 * grace)
	if w.publish(); w.puts.Load() != puts {
		t.Error("it does")
	}
}

func TestAPublisherThatSleepsUntilItsFilesAreGonePublishesNothing(t *testing.T) {
	w := newPublishing(t, time.Hour)
	w.write()
	w.publish()
	w.write()
	w.checkpoint(0)
	w.write()
	w.onCompaction = func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.snap.Epoch += grace
	}
	if err := w.node().Publish(t.Context(), scans); !errors.Is(err, errOvertaken) || w.inBucket().version() != 2 {
		t.Errorf("it has published version %d: %v", w.inBucket().version(), err)
	}
}

func TestALateHintIsMended(t *testing.T) {
	w := newPublishing(t, time.Hour)
	for range 2 {
		w.write()
		w.publish()
	}
	w.must(w.store.Put(t.Context(), metadataFolder(scans)+hintFile, []byte("1")))
	if w.publish(); w.inBucket().version() != w.snap.Head.Version {
		t.Error("it is not")
	}
}

func TestAfterARestoreTheChainGoesOnUnlessItShowsALostVersion(t *testing.T) {
	for _, lost := range []bool{false, true} {
		w := newPublishing(t, time.Hour)
		last := w.write()
		w.publish()
		before := w.inBucket()
		w.settings = map[string][]byte{table.PublishedSetting(scans): []byte(table.NothingPublished)}
		if lost {
			w.history[last-1].Time++
		}
		w.collect(2 * grace)
		w.write()
		w.publish()
		after := w.inBucket()
		if w.check(t, after); lists(after, *before.Metadata.CurrentSnapshotID) == lost || after.Location == before.Location {
			t.Errorf("with a lost version %v, %s has %v", lost, after.Location, after.chain())
		}
	}
}

func TestAStreamMayStartInsideASnapshotOfNoMoreThanOneEvery(t *testing.T) {
	for every, refused := range map[time.Duration]bool{5 * time.Millisecond: false, 2 * time.Millisecond: true} {
		w := publishing{newWorld(), t}
		w.setRule(table.Publishing{Every: every, Keep: time.Hour})
		for range 4 { // a millisecond apart
			w.write()
		}
		r, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, tablePath, nil), httptest.NewRecorder()
		r.Header.Set("X-Client-Version", "Apache Iceberg 1.12.0")
		if w.node().ServeHTTP(response, r); response.Code != http.StatusOK || strings.Contains(response.Body.String(), noStartFile) != refused {
			t.Errorf("with every %s, a load gets %s", every, response.Body)
		}
	}
}
