package commit

import (
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

type overflowing struct{ anyName }

func (overflowing) Overflows() bool { return true }

func TestNamesAreSiftedTogetherAndARepeatAmongThemIsStillFound(t *testing.T) {
	r := newRig(t, Shared)
	r.names = overflowing{}
	r.store(scans, archivedRoot(1))
	r.submit(r.write(scans))
	first := take[Sift](r)
	var entries []Entry
	for range 10 * maxLookups {
		entries = append(entries, r.write(scans))
		r.submit(entries[len(entries)-1])
	}
	r.check(len(first) == 1 && len(take[Sift](r))+len(take[Lookup](r))+len(take[Swap](r)) == 0, "names do not wait for the next pass")

	r.do(Sifted{first[0].(Sift), make([]table.OlderNames, 1)})
	second, found := take[Sift](r), make([]table.OlderNames, len(entries))
	r.land()
	found[7] = anyName{}
	r.do(Sifted{second[0].(Sift), found})
	lookups := take[Lookup](r)
	r.check(len(lookups) == 1 && lookups[0].(Lookup).Name == entries[7].Write.Name, "the wrong names are looked up")
	r.check(len(r.land().Versions[0].Record.Writes) == len(entries)-1, "the new names do not land together")
	r.do(LookedUp{Lookup: lookups[0].(Lookup), Landing: table.Landing{Version: 1, Digest: entries[7].Write.Digest}})
	r.check(r.results[entries[7].Write.Attempt.Serial].Version == 1, "the repeat is not told of its first landing")
	r.check(len(r.groups[0].lookups.tables) == 0, "the table is remembered for ever")
}
