package commit

import (
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/cluster/mesh"
	"github.com/turntable-db/turntable/internal/table"
)

// truncatingAll gives a write as many bytes as the truncates of 4,096 partitions take.
func truncatingAll(e *Entry) { e.Write.Truncation = strings.Repeat("x", 4096*33) }

func TestWritesWithManyTruncationsAreForwardedInMessagesThatTheMeshTakes(t *testing.T) {
	r, forwarded := newOrigin(t), 0
	r.submit(r.writes(64, truncatingAll)...)
	for _, m := range r.sent(Forward) {
		forwarded += len(m.Entries)
		r.check(len(table.Marshal(m.Proto())) < mesh.MaxMessage, "a forward is too large")
	}
	r.check(forwarded == 64, "some are not forwarded")
}

func TestWritesWithManyTruncationsLandInSwapsThatTheCatalogTakes(t *testing.T) {
	const etcdRequestBytes = 3 << 19 // its default
	r := newHolder(t)
	r.submit(r.write(scans))
	r.submit(r.writes(16, truncatingAll)...)
	r.land()
	for landed := 0; landed < 16; {
		bytes := 0
		for _, v := range r.land().Versions {
			landed, bytes = landed+1, bytes+len(v.Record.Writes[0].Truncation)
		}
		r.check(bytes < etcdRequestBytes, "a swap is too large")
	}
}
