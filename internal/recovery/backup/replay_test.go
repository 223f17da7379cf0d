package backup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// newWithLanes returns a cluster at the newest format, whose table has one logged version.
func newWithLanes(t *testing.T, c *catalog.Client) *running {
	r := &running{site: newSite(t, c)}
	view := member.View{ID: 1, Issued: incarnationsPerEpoch, Format: table.NewestFormat()}
	must(t, c.Overwrite(t.Context(), catalog.Contents{Cluster: "c", View: view, Epoch: 1, Tables: []table.Snapshot{r.snap}}))
	must(t, r.store.Put(t.Context(), restoresPrefix+table.Position{Epoch: 1}.String(), nil)) // which that counts as
	must(t, r.settings(settingsKey).Tend(t.Context()))
	r.start()
	r.append(0)
	return r
}

// convoys lands one version with so many convoys of one write each. No stamp follows.
func (r *running) convoys(after uint64, n int) (packs []string) {
	packs = r.write(slices.Repeat([]int{2}, n)...)
	record := &r.snap.Tail[len(r.snap.Tail)-1]
	for i := range record.Writes {
		w := &record.Writes[i]
		record.Cursor = table.Cursor{Lane: table.Lane{RestoredIn: 1, Revision: 1}, Convoy: after + uint64(i) + 1}
		w.Name, w.Attempt = table.Name{Kind: table.ByKey, Key: fmt.Sprint(record.Cursor)}, table.Attempt{Origin: 1, Serial: record.Cursor.Convoy}
		entry := commit.Entry{Write: *w, Change: table.Change{Kind: table.Append}, Generation: r.snap.Root.Generation, Fields: r.snap.Root.LastField}
		index := table.MarshalIndex([]table.Convoy{{Table: scans, Cursor: record.Cursor, Time: record.Time, Entries: [][]byte{entry.Describe(1)}, Offsets: []int64{0}}})
		body, err := r.store.Get(r.t.Context(), w.File.Object, 0, -1)
		must(r.t, err)
		must(r.t, r.store.Put(r.t.Context(), w.File.Object, slices.Concat(index, body)))
		w.File.Offset = int64(len(index))
	}
	r.swap()
	return packs
}

func TestARestoreMakesForeseenVersionsAgain(t *testing.T) {
	c := openCatalog(t)
	for name, before := range map[string]func(*running){
		"after the log's end":                     func(r *running) { r.convoys(0, 1); r.convoys(1, 1); r.convoys(2, 1) },
		"after an anchor that has merged convoys": func(r *running) { r.convoys(0, 3); r.acknowledge(0) },
		"after a manifest that is beyond the log": func(r *running) {
			for i := range uint64(3) {
				r.convoys(i, 1)
			}
			unlanded := r.snap
			r.checkpoint(0)
			r.snap = unlanded
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newWithLanes(t, c)
			b := r.take()
			before(r)
			r.convoys(3, 1)
			told := r.snap
			r.crash()
			for range 2 {
				r.restore(b, false)
				r.hasAllBut()
				got, err := c.ReadID(t.Context(), scans, 0)
				must(t, err)
				if got.Root.Generation != told.Root.Generation || !slices.ContainsFunc(got.Tail, func(v table.Record) bool { return sameVersion(v.Head(), told.Head) }) {
					t.Errorf("a client was told of %+v, and the table has %+v", told.Head, got)
				}
			}
		})
	}
}

func TestAConsumerPassesOverNoRecordThatAReplayHasMovedAfterAHole(t *testing.T) {
	c := openCatalog(t)
	r := newWithLanes(t, c)
	kept := r.snap.Head.Position()
	r.append(0)
	r.lose(r.parts[1])
	reached := r.snap.Head.Position() // by a consumer
	r.goOn(1)
	r.convoys(0, 1)
	r.crash()
	r.refuses(nil, "new Kafka offsets")
	r.restore(nil, true)
	got, err := c.ReadID(t.Context(), scans, 0)
	must(t, err)
	if jumps := got.Root.Jumps; got.Head.Position() != kept+2 || jumps.Position(reached) != kept || jumps.Offset(kept-1) != kept-1 {
		t.Errorf("the replayed records are from %d to %d, and the jumps are %v", kept, got.Head.Position(), jumps)
	}
}

func TestRequestsThatNeverLandedAreNoLoss(t *testing.T) {
	r := newWithLanes(t, openCatalog(t))
	b, told := r.take(), r.snap
	r.write(1)
	r.delete(0)
	_, err := Notes{Store: r.store}.Changing(t.Context(), &told, table.Change{Kind: table.AddColumn, Column: note})
	must(t, err)
	r.crash()
	if got := r.restore(b, false).Tables[0]; got.Version != told.Head.Version || got.Rows != told.Head.Rows {
		t.Errorf("restored %+v", got)
	}
}

func TestALostPartOfTheLogIsNoticed(t *testing.T) {
	c := openCatalog(t)
	for name, witness := range map[string]func(lost table.Position) (key string, body []byte){
		"by a part with nothing of its table": func(lost table.Position) (string, []byte) {
			next := table.Log{RestoredIn: 1, After: lost, Through: lost.Revision + 5}
			name := fmt.Sprint(table.StampPrefix, table.Position{Epoch: 1, Revision: next.Through}, "-0")
			return table.Stamped(table.WithLog(name, 0), next.Through), next.Marshal()
		},
		"by a marker": func(lost table.Position) (string, []byte) {
			return rollback.Marker{Cluster: "c", Position: lost, Count: 1, Logged: lost}.Key(), nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newWithLanes(t, c)
			early := r.take()
			early.Quiet = false // The nodes here are no members.
			pack, late := r.append(0), r.take()
			var state catalog.State
			for began := time.Now(); state.Logged.Revision != table.StampOf(r.parts[1]) && time.Since(began) < time.Minute; time.Sleep(20 * time.Millisecond) {
				state, _ = c.State(t.Context())
			}
			key, body := witness(state.Logged)
			must(t, r.store.Put(t.Context(), key, body))
			r.lose(r.parts[1])
			r.crash()
			r.refuses(early, "a part of the version log is lost")
			r.restore(late, false)
			r.hasAllBut()
			r.loseCatalog()
			if report := r.restore(early, true); !slices.Contains(r.keys(report.SetAside), report.SetAside+pack) {
				t.Errorf("its rows are not set aside: %+v", report)
			}
		})
	}
}

func TestARestoreTakesTheCopyOfAConvoyWhoseRowsAreSound(t *testing.T) {
	r := newWithLanes(t, openCatalog(t))
	b, pack := r.take(), r.convoys(0, 1)[0]
	body, err := r.store.Get(t.Context(), pack, 0, -1)
	must(t, err)
	body = slices.Clone(body)
	body[len(body)-1] ^= 1
	must(t, r.store.Put(t.Context(), pack+"-hedged", body))
	r.crash()
	r.restore(b, false)
	r.hasAllBut()
}

// A holder has made anchors, and sleeps before it has logged them. A restore replays a convoy in their place, which nodes then show.
func TestVersionsThatAreLoggedAfterARestoreDoNotOutrankItsReplay(t *testing.T) {
	for _, anchors := range []int{1, 2} {
		c := openCatalog(t)
		r := newWithLanes(t, c)
		b, before := r.take(), r.snap
		before.Tail = slices.Clip(before.Tail)
		r.convoys(0, 1)
		r.crash()
		r.restore(b, false)
		shown, err := Take(t.Context(), c)
		must(t, err)
		told := shown.Tables[0]

		r.snap = before
		for range anchors {
			r.write(3)
		}
		for restore, records := range map[table.Epoch][]table.Record{1: r.snap.Tail, shown.RestoredIn: told.Tail} {
			log := table.Log{RestoredIn: restore}
			for _, record := range records {
				log.Entries = append(log.Entries, table.LogEntry{Table: scans, Record: table.Marshal(record.Proto())})
			}
			must(t, r.store.Put(t.Context(), table.WithLog(fmt.Sprint(table.StampPrefix, table.Position{Epoch: restore}, "-late"), 0), log.Marshal()))
		}
		r.loseCatalog()
		r.restore(b, false)
		got, err := c.ReadID(t.Context(), scans, 0)
		must(t, err)
		if got.Head.Rows != told.Head.Rows || !slices.ContainsFunc(got.Tail, func(v table.Record) bool { return sameVersion(v.Head(), told.Head) }) {
			t.Errorf("after %d late anchors the table is at %+v, and readers have seen %+v", anchors, got.Head, told.Head)
		}
	}
}
