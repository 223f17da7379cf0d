package storefaults

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/test/cluster"
)

// lengthenTail adds versions whose writes all have the rows of the table's first.
func (b *backstage) lengthenTail(name string, versions, writesEach int) {
	snap := b.read(name, 0)
	first, head := snap.Tail[0], snap.Head
	var batch []table.Version
	for v := range versions {
		r := first
		r.Ticket, r.Writes = head.Ticket, slices.Repeat(first.Writes[:1], writesEach)
		for i := range r.Writes {
			r.Writes[i].Name = table.Name{Kind: table.ByKey, Key: fmt.Sprintf("planted-%d-%d", v, i)}
		}
		r.Follow(head)
		head, batch = r.Head(), append(batch, table.Version{Table: snap.ID, Record: &r})
		if len(batch) == 120 || len(batch)*writesEach >= 4000 || v == versions-1 {
			b.swap(batch)
			batch = nil
		}
	}
}

func TestAStuckTableIsBoundedAndTakesNoOtherDown(t *testing.T) {
	bound := commit.DefaultMaxTail
	for shape, tail := range map[string]struct{ versions, writesEach int }{
		"many versions": {bound.Versions - 50, 7},
		"many writes":   {bound.Writes/256 - 1, 256},
	} {
		t.Run(shape, func(t *testing.T) {
			b := start(t, "TURNTABLE_EPOCH_LENGTH=3s").backstage()
			id := b.read("notes", catalog.NoTail).ID
			other := b.neighbour(id)
			b.proxy.set(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
				if r.Method == http.MethodPut && strings.Contains(r.URL.Path, table.Prefix(id)) {
					w.WriteHeader(http.StatusForbidden)
					return
				}
				next.ServeHTTP(w, r)
			})
			b.expect(http.StatusOK, "node-1", "POST", rowsPath, "first", row("first"))
			b.Terminate(nodes...)
			b.lengthenTail("notes", tail.versions, tail.writesEach)
			planted := b.read("notes", catalog.NoTail).Head
			b.startNodes(nodes...)

			landed := 0
			phase := func(name string, through []string, event func()) tally {
				stopOthers, stopStuck := b.keepWriting(other, 2, through...), b.keepWriting("notes", 8, through...)
				event()
				others, stuck := stopOthers(), stopStuck()
				t.Logf("%s: the stuck table's writers saw %v, the other's %v", name, stuck, others)
				if len(others.statuses) != 1 || others.statuses[http.StatusOK] == 0 || others.longest > history.StallLimit {
					t.Errorf("%s: the other table's writers saw %v", name, others)
				}
				for status := range stuck.statuses {
					if status != http.StatusOK && status != http.StatusTooManyRequests {
						t.Errorf("%s: the stuck table's writers saw %v", name, stuck)
					}
				}
				landed += stuck.statuses[http.StatusOK]
				return stuck
			}
			sameMembers := func(name string, event func()) tally {
				before := b.members()
				stuck := phase(name, nodes, event)
				if after := b.members(); after != before {
					t.Errorf("%s: the members changed from %s to %s", name, before, after)
				}
				return stuck
			}

			sameMembers("filling", func() {
				cluster.Eventually(t, patience, func() error {
					if got := b.write(b.Part("node-1").URL, "notes", table.Name{}, row("load")); got.status == http.StatusOK {
						landed++
					} else if got.status == http.StatusTooManyRequests {
						return nil
					}
					return fmt.Errorf("no write is refused")
				})
			})
			if stuck := sameMembers("full", func() { time.Sleep(4 * time.Second) }); stuck.statuses[http.StatusOK] > 0 {
				t.Errorf("a full table took %d writes", stuck.statuses[http.StatusOK])
			}
			for range 2 {
				head := b.read(other, catalog.NoTail).Head.Version
				holder := b.read(other, head-1).Tail[0].Node
				survivors := slices.DeleteFunc(slices.Clone(nodes), func(n string) bool { return n == holder })
				stuck := phase("after killing "+holder, survivors, func() {
					time.Sleep(time.Second)
					b.Kill(holder)
					time.Sleep(5 * time.Second)
				})
				if stuck.statuses[http.StatusOK] > 0 {
					t.Errorf("a change of holder let %d writes into a full table", stuck.statuses[http.StatusOK])
				}
				b.startNodes(holder)
			}

			sameMembers("recovering", func() {
				b.proxy.set(honest)
				cluster.Eventually(t, patience, func() error {
					if through := b.read("notes", catalog.NoTail).Root.Through; through < planted.Version {
						return fmt.Errorf("archived through version %d of %d", through, planted.Version)
					}
					return nil
				})
			})
			if stuck := sameMembers("recovered", func() { time.Sleep(time.Second) }); stuck.statuses[http.StatusTooManyRequests] > 0 {
				t.Errorf("writes are still refused: %v", stuck)
			}
			if rows := b.read("notes", catalog.NoTail).Head.Rows; rows != planted.Rows+int64(landed) {
				t.Errorf("%d writes were acknowledged, and %d landed", landed, rows-planted.Rows)
			}
		})
	}
}
