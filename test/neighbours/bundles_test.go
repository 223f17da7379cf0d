package neighbours

import (
	"net/http"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/local/up"
)

func TestAFloodOfBundlesThatCostTheirSenderNothing(t *testing.T) {
	s := start(t, up.Config{})
	s.create("flooded", 2)
	var bodies []string
	for _, table := range []string{`"flooded"`, `"missing"`, "7"} {
		bodies = append(bodies, gzipped(strings.Repeat(`{"_turntable_write":{"table":`+table+"}}\n"+row+"\n", 5000)))
	}
	s.beside("200", func() {
		s.loops(300, func(n int) { s.send(http.MethodPost, "/v1/writes", bodies[n%len(bodies)], "Content-Encoding", "gzip") })
	})
}
