package backup

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/versionlog"
)

var beforeTheTable = &Backup{Cluster: "c", LastTable: scans - 1}

// running is a site whose versions also land in its catalog, and are logged by a node's own code.
type running struct {
	*site
	view  member.View
	head  table.GroupHead
	nodes [3]*versionlog.Log
	parts []string // the keys of the log
	stop  context.CancelFunc
}

func newRunning(t *testing.T, c *catalog.Client) *running {
	r := &running{site: newSite(t, c), stop: func() {}}
	must(t, c.Overwrite(t.Context(), catalog.Contents{Cluster: "c", View: member.View{ID: 1}, Epoch: 1, Tables: []table.Snapshot{r.snap}}))
	r.start()
	return r
}

// start goes on from what the catalog has.
func (r *running) start() {
	ctx, stop := context.WithCancel(r.t.Context())
	loaded, err := r.catalog.Load(ctx, scans.Group(table.DefaultGroups), []table.TailAfter{{Table: scans}}, true)
	must(r.t, err)
	r.view, err = r.catalog.View(ctx)
	must(r.t, err)
	r.head, r.snap, r.origin, r.stop = loaded.Head, loaded.Tables[0], r.view.Issued+1, stop
	r.snap.Changed = 0 // A restore starts the revisions anew.
	for i := range r.nodes {
		r.nodes[i] = versionlog.New(ctx, r.catalog, func(gap versionlog.Part) error {
			name := fmt.Sprint(table.StampPrefix, table.Position{Epoch: gap.Epoch}, "-", rand.Uint64())
			return r.store.Put(ctx, table.WithLog(name, 0), gap.Bytes)
		})
	}
}

// swap lands the site's last version.
func (r *running) swap() {
	record := &r.snap.Tail[len(r.snap.Tail)-1]
	record.Ticket.Counter = r.head.Ticket.Counter + 1
	r.snap.Head = record.Head()
	s := &table.Swap{
		Group: scans.Group(table.DefaultGroups), View: r.view.ID, Parent: r.head, Ticket: record.Ticket, Oldest: r.snap.Epoch,
		Versions: []table.Version{{Table: scans, Record: record}},
	}
	if record.Kind != table.Append && record.Change.Removal == nil {
		s.Versions[0].Root = &r.snap.Root
	}
	refusal, head, err := r.catalog.Swap(r.t.Context(), s)
	if r.head = head; err != nil || refusal != table.NotRefused {
		r.t.Fatal(refusal, err)
	}
}

// acknowledge has a node store the stamp of the last swap.
func (r *running) acknowledge(node int) {
	part, err := r.nodes[node].Part(r.t.Context(), r.catalog.SwapSeen())
	must(r.t, err)
	if part.Bytes != nil {
		name := fmt.Sprint(table.StampPrefix, table.Position{Epoch: part.Epoch, Revision: part.Stamp}, "-", node)
		r.parts = append(r.parts, table.Stamped(table.WithLog(name, 0), part.Stamp))
		must(r.t, r.store.Put(r.t.Context(), r.parts[len(r.parts)-1], part.Bytes))
	}
	if r.nodes[node].Stored(part); part.Gaps {
		must(r.t, r.nodes[node].AwaitTable(r.t.Context(), scans))
	}
}

func (r *running) append(node int) (pack string) {
	pack = r.write(2)[0]
	r.swap()
	r.acknowledge(node)
	return pack
}

func (r *running) crash() {
	r.stop()
	r.loseCatalog()
}

// The tail has a change of columns, so that its first root is not the one that the catalog has.
func TestALongTailThatWasNeverLoggedIsWholeOnceItsNextVersionIsAcknowledged(t *testing.T) {
	c := openCatalog(t)
	for _, begins := range []string{"at version 0", "at a checkpoint", "in the log"} {
		t.Run(begins, func(t *testing.T) {
			r := newRunning(t, c)
			switch r.write(1); begins {
			case "at a checkpoint":
				r.swap()
				r.checkpoint(0)
				r.swap()
			case "in the log":
				r.swap()
				r.acknowledge(1)
				must(t, c.NoteLogged(t.Context(), table.Position{Revision: c.SwapSeen()}))
			default:
				r.swap()
			}
			r.land(table.Change{Kind: table.AddColumn, Generation: r.snap.Root.Generation, Column: table.Column{Name: "c", Type: note.Type}})
			for r.swap(); r.snap.Head.Version < 140; r.swap() {
				r.write(1)
			}
			for range 2 { // A restore leaves the tail unlogged again.
				r.append(0)
				want, err := c.ReadID(t.Context(), scans, 0)
				must(t, err)
				r.crash()
				r.restore(beforeTheTable, false)
				r.start()
				if want.Epoch, want.Changed = r.snap.Epoch, 0; !reflect.DeepEqual(r.snap, want) {
					t.Fatalf("the table is at version %d, and was at %d", r.snap.Head.Version, want.Head.Version)
				}
			}
		})
	}
}

// Each seed has several nodes acknowledge versions, or die before they do, while garbage collection takes all that it may.
// A restore must then bring back the very same table without a word of loss, and do so again after more of the same.
func TestALostCatalogCostsNoAcknowledgedVersion(t *testing.T) {
	c := openCatalog(t)
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, random := newRunning(t, c), rand.New(rand.NewPCG(seed, 1))
			b := beforeTheTable
			for round := range 2 {
				for range 1 + random.IntN(10) {
					switch rows := slices.Sorted(maps.Keys(r.holder)); {
					case random.IntN(6) == 0 && len(rows) > 1:
						r.delete(rows[random.IntN(len(rows))])
					case random.IntN(6) == 0:
						name := fmt.Sprint("c", r.snap.Head.Version)
						r.land(table.Change{Kind: table.AddColumn, Generation: r.snap.Root.Generation, Column: table.Column{Name: name, Type: note.Type}})
					default:
						r.write(1 + random.IntN(3))
					}
					if r.swap(); random.IntN(4) > 0 {
						r.acknowledge(random.IntN(len(r.nodes)))
					}
					if random.IntN(4) == 0 && r.snap.Tail[len(r.snap.Tail)-1].Kind == table.Append {
						r.checkpoint(random.IntN(2))
						r.swap()
						must(t, c.Trim(t.Context(), scans, r.snap.Root.Through))
						r.acknowledge(random.IntN(len(r.nodes)))
						if random.IntN(2) == 0 {
							must(t, c.NoteLogged(t.Context(), table.Position{Revision: c.SwapSeen()}))
						}
						r.lose(append(r.keys(table.PackPrefix), r.parts...)...)
					}
					if random.IntN(5) == 0 {
						r.stop()
						r.start()
					}
					if random.IntN(10) == 0 {
						var err error
						b, err = Take(t.Context(), c)
						must(t, err)
					}
				}
				r.append(random.IntN(len(r.nodes)))
				want, err := c.ReadID(t.Context(), scans, 0)
				must(t, err)
				r.crash()
				r.restore(b, false)
				r.hasAllBut()
				r.start()
				if want.Epoch, want.Changed = r.snap.Epoch, 0; !reflect.DeepEqual(r.snap, want) {
					t.Fatalf("after round %d the table is\n%+v, and was\n%+v", round, r.snap, want)
				}
			}
		})
	}
}

func TestAGapInTheLogIsNamed(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		r := newRunning(t, openCatalog(t))
		r.append(0)
		lost := []string{r.append(0), r.append(0)}
		r.crash()
		if r.lose(append(lost, r.parts[1])...); damaged {
			must(t, r.store.Put(t.Context(), r.parts[1], []byte("rotten")))
		}
		r.refuses(nil, "the version log goes up to version 3")
		r.restore(nil, true)
		r.hasAllBut(lost...)
		r.restore(nil, false) // The loss is accepted once.
	}
}

// A node that slept through a restore stores a checkpoint of the abandoned versions 2 and 3. Those that
// have replaced them have as many rows, so the new version 4 would seem to follow either.
func TestTheLogDoesNotContinueAnAbandonedHistory(t *testing.T) {
	r := newRunning(t, openCatalog(t))
	r.append(0)
	sleeper := *r.site
	sleeper.holder, sleeper.revision = map[table.RowID]string{}, 100
	r.crash()
	r.restore(beforeTheTable, false)
	r.start()
	r.append(0)
	r.append(0)
	gap := r.parts[len(r.parts)-1]
	r.append(0)
	sleeper.write(2)
	sleeper.write(2)
	sleeper.checkpoint(0)
	r.crash()
	r.lose(gap)
	r.refuses(beforeTheTable, "the version log goes up to version 4")
}

func TestTheLogContinuesAHistoryThatARestoreHasKept(t *testing.T) {
	r := newRunning(t, openCatalog(t))
	r.append(0)
	r.crash()
	r.restore(beforeTheTable, false)
	r.start()
	r.acknowledge(0)
	b, err := Take(t.Context(), r.catalog)
	must(t, err)
	r.lose(r.parts...) // which a restore need not read, since they are older than the backup
	r.append(0)
	r.crash()
	r.restore(b, false)
	r.hasAllBut()
}

func TestATableWithoutVersionsComesBackFromItsNote(t *testing.T) {
	r := newRunning(t, openCatalog(t))
	must(t, Notes{Catalog: r.catalog, Store: r.store, Log: slog.Default()}.Created(t.Context(), "scans"))
	want := r.snap.Root
	r.crash()
	r.refuses(nil, "only its creation is known") // It looks just like one that has lost all its objects.
	r.restore(nil, true)
	if r.start(); !reflect.DeepEqual(r.snap.Root.Schema, want.Schema) || r.snap.Head.Rows != 0 {
		t.Errorf("restored %+v", r.snap)
	}
}

func TestASavedTailStandsInForTheLogInPacks(t *testing.T) {
	r := newRunning(t, openCatalog(t))
	r.append(0)
	saved, err := r.store.Get(t.Context(), r.parts[0], 0, -1)
	must(t, err)
	must(t, r.store.Put(t.Context(), table.NewTailKey(scans, 1, 1), saved))
	r.lose(r.parts[0])
	r.append(0)
	r.crash()
	r.restore(nil, false)
	r.hasAllBut()
}

// A node that slept through a restore logs a table of which that restore knew nothing, and whose id has gone to another.
func TestAFirstRootFromBeforeARestoreGivesWayToALaterOne(t *testing.T) {
	part := func(restoredIn table.Epoch, name string) table.Log {
		s := table.Snapshot{ID: scans, Root: table.NewRoot(name, table.Schema{id})}
		return table.Log{RestoredIn: restoredIn, Entries: []table.LogEntry{s.FirstRootEntry()}}
	}
	abandoned, kept := part(0, "abandoned"), part(4, "kept")
	for _, parts := range [][]table.Log{{abandoned, kept}, {kept, abandoned}} {
		all := newLogReader()
		for _, each := range parts {
			all.add(each)
		}
		if name := all.byTable()[scans].first.Name; name != "kept" {
			t.Errorf("the table starts from the root of %q", name)
		}
	}
}

// A restore gives the older of two tables with one name another, and no version tells of that.
func TestTheLogMayRenameOrDropATableThatARestoreHasRenamed(t *testing.T) {
	const given = "restored.table_7"
	for _, change := range []table.Change{
		{Kind: table.RenameTable, Alteration: table.Alteration{OldName: given, Name: "default.kept"}},
		{Kind: table.DropTable, Alteration: table.Alteration{OldName: given, Epoch: 1}},
	} {
		r := newRunning(t, openCatalog(t))
		r.append(0)
		r.checkpoint(0)
		r.swap()
		r.snap.Root.Name = given
		r.land(change)
		r.swap()
		r.acknowledge(0)
		r.crash()
		if got := r.restore(nil, false).Tables[0]; got.Table != r.snap.Root.Name || got.Dropped != (change.Kind == table.DropTable) || got.Rows != 2 {
			t.Errorf("after a %s it restored %+v", change.Kind, got)
		}
	}
}

// No stamp follows a checkpoint for its own sake, so a restore often has to make that version anew.
func TestTheLogContinuesAManifestThatARestoreHasLanded(t *testing.T) {
	r := newRunning(t, openCatalog(t))
	r.append(0)
	r.checkpoint(0)
	r.swap()
	r.lose(append(r.keys(table.PackPrefix), r.parts...)...)
	r.crash()
	r.restore(beforeTheTable, false)
	r.start()
	r.append(0)
	r.crash()
	r.restore(beforeTheTable, false)
	r.hasAllBut()
}
