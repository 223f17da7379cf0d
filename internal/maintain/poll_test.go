package maintain

import (
	"testing"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/table"
)

// The owner may own the cluster's jobs too, and be cut off from the store.
func TestAStandbyStepsInForAnOwnerThatGetsNowhere(t *testing.T) {
	l := DefaultLimits
	for _, manifest := range []string{"", table.NewObjectKey(1, manifestFolder, 100+l.LeadEpochs, "manifest")} {
		for versions, want := range map[int]table.Epoch{2: 8, 5000: 2} {
			snap := table.Snapshot{Root: table.Root{Manifest: manifest}, Head: table.Head{Version: uint64(versions)}, Epoch: 100}
			for range versions {
				snap.Tail = append(snap.Tail, table.Record{Kind: table.Append, Epoch: 100, Writes: make([]table.Write, 1)})
			}
			for snap.Epoch < 120 && (!l.mayBeOverdue(&snap) || !l.overdue(&snap)) {
				snap.Epoch++
			}
			if waited := snap.Epoch - 100; waited != want {
				t.Errorf("a tail of %d versions after the manifest %q waited %d epochs", versions, manifest, waited)
			}
		}
	}
}

func TestAStandbyIsAnyoneButTheOwner(t *testing.T) {
	view := &member.View{Members: []member.Member{{Incarnation: 1}, {Incarnation: 2}, {Incarnation: 3}}}
	picked := map[table.Incarnation]int{}
	for epoch := range table.Epoch(100) {
		picked[standby(view, 7, epoch, placement.Hot{})]++
	}
	for inc, times := range picked {
		if inc == placement.Owner(view, 7).Incarnation || times < 25 || len(picked) != 2 {
			t.Fatalf("standbys: %v", picked)
		}
	}
}

// A member that cannot reach the store must not keep the garbage collection job to itself.
func TestTheClustersJobsGoRound(t *testing.T) {
	view := &member.View{Members: []member.Member{{Incarnation: 1}, {Incarnation: 2}, {Incarnation: 3}}}
	epochs := map[table.Incarnation]int{}
	for epoch := range table.Epoch(1000) {
		owners := 0
		for _, m := range view.Members {
			if OwnsClusterJobs(standingNode{view: view, self: m.Incarnation, epoch: epoch}) {
				owners++
				epochs[m.Incarnation]++
			}
		}
		if owners != 1 {
			t.Fatalf("epoch %d has %d owners", epoch, owners)
		}
	}
	if len(epochs) != len(view.Members) {
		t.Errorf("epochs by owner: %v", epochs)
	}
}

// standingNode knows only its place in a view, and the epoch.
type standingNode struct {
	Node
	view  *member.View
	self  table.Incarnation
	epoch table.Epoch
}

func (n standingNode) Standing() (*member.View, table.Incarnation, bool) { return n.view, n.self, true }
func (n standingNode) Epoch() table.Epoch                                { return n.epoch }
