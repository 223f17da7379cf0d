package member

import (
	"testing"
	"time"
)

// On a busy machine a heartbeat waits long enough to outlast the cut, and so does not fail.
func TestAShortCutFromTheCatalogIsNotTakenForHungCommits(t *testing.T) {
	me, other := Member{Name: "a", Address: "a", Process: 1}, Member{Name: "b", Address: "b", Process: 2}
	view := View{ID: 1}
	view.admit(me)
	view.admit(other)
	without := view.without(verdicts{1: LostCatalog}, other.Name)
	for name, news := range map[string]Event{"a heartbeat": HeartbeatDone{View: &without}, "the watch": ViewSeen{View: without}} {
		m, now := New(me, 0), time.Duration(0)
		m.Step(now, ViewSeen{View: view})
		for ; now < 2400*time.Millisecond; now += TickInterval {
			m.Step(now, Tick{CatalogWait: now})
		}
		var status Status
		for _, effect := range m.Step(now, news) {
			if changed, ok := effect.(Changed); ok {
				status = changed.Status
			}
		}
		if status.View.ID != without.ID || status.MayHang {
			t.Errorf("told of its eviction by %s, it has the status %+v", name, status)
		}
	}
}
