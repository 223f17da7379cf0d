package cluster

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
)

// VersionsByOffset returns the version of each of a table's writes, by its first Kafka offset. It counts the rows and rejects
// in the history itself, so that must be whole, and the offsets must never have jumped.
func (c *Caller) VersionsByOffset(t testing.TB, table string) map[int64]uint64 {
	t.Helper()
	versions, offset := map[int64]uint64{}, int64(0)
	for line := range strings.Lines(c.Expect(t, http.StatusOK, "GET", "/v1/tables/"+table+"/versions", "").Body) {
		var v struct {
			Version uint64
			Writes  []struct{ Rows, Rejected int64 }
		}
		if err := json.Unmarshal([]byte(line), &v); err != nil {
			t.Fatal(err)
		}
		for _, w := range v.Writes {
			versions[offset] = v.Version
			offset += w.Rows + w.Rejected
		}
	}
	return versions
}
