package member

import (
	"slices"
	"testing"
)

func TestASponsor(t *testing.T) {
	apply := func(r *rig, address string, view, sponsor uint64) {
		r.step(Received{address, Probe{View: view, Application: &Application{Member{Process: 99, Address: address}, sponsor}}})
	}
	rules{
		"admits-all-in-one-view": func(r *rig) {
			for _, address := range []string{"n4", "n5", "n4", "n2"} {
				apply(r, address, r.view.ID, 1)
			}
			r.proposes(3 * TickInterval)
			r.expect(len(r.proposals[0].Next.Members) == 5, "each address is in the view once")
		},
		"admits-no-one-who-applied-elsewhere": func(r *rig) {
			apply(r, "n4", r.view.ID, 1)
			r.evict(verdicts{}, "n2")
			apply(r, "n5", r.view.ID-1, 1)
			apply(r, "n6", r.view.ID, 2)
			r.proposesNothing(2 * sec)
		},
	}.run(t, 3)
}

func TestAnApplicant(t *testing.T) {
	loseRace := func(r *rig) {
		r.evict(verdicts{1: Silent}, "n2")
		r.proposes(2 * sec)
		r.view, r.proposals = r.view.without(nil, "n2"), nil
		r.step(Proposed{View: new(r.view)})
	}
	applied := func(r *rig) bool {
		return slices.ContainsFunc(r.sent, func(s Send) bool { return s.Address == "n2" && s.Probe.Application != nil })
	}
	rules{
		"joins-by-itself-if-ignored": func(r *rig) {
			loseRace(r)
			r.proposesNothing(400 * ms)
			r.expect(applied(r), "it applies to the oldest member")
			r.proposes(sec)
		},
		"is-vetted-first": func(r *rig) {
			loseRace(r)
			r.catalog = 0
			r.run(500 * ms)
			r.expect(!applied(r), "it does not apply")
		},
	}.run(t, 3)
}
