package commit

import (
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestAfterACheckpointOnlyWaitingWritesThatMayBeInItAreLookedUp(t *testing.T) {
	keyed := func(key string) func(*Entry) {
		return func(e *Entry) { ofPeer(e); e.Write.Name = table.Name{Kind: table.ByKey, Key: key} }
	}
	for name, c := range map[string]struct {
		key    string
		before table.OlderNames
		looks  bool
	}{
		"a new name":                    {"new", noNames{}, false},
		"a name that it has archived":   {"landed", noNames{}, true},
		"a name that was never settled": {"new", anyName{}, true},
	} {
		r := inLane(t)
		r.forward(r.write(scans, keyed("landed")))
		r.versions()
		r.submit(r.write(scans)) // Its swap stays in flight.
		r.do(NamesLoaded{Table: scans, Root: table.Root{Through: 1}, Names: c.before})
		r.relay(convoyOf(5, 1, r.write(scans, keyed(c.key))))
		r.do(NamesLoaded{Table: scans, Root: table.Root{Through: 2}, Names: anyName{}})
		r.versions()
		if looks := len(take[Lookup](r)) > 0; looks != c.looks || looks == (r.groups[0].inFlight()) {
			t.Errorf("%s: looked up: %v; in a swap: %v", name, looks, r.groups[0].inFlight())
		}
	}
}
