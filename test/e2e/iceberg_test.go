package e2e

import (
	"fmt"
	"strings"
	"testing"
)

// testIceberg checks the wiring only. The real engines are in test/readers.
func testIceberg(t *testing.T, s site) {
	const load = "GET /iceberg/v1/namespaces/default/tables/published"
	rows := s.numbered("published")
	for i := range 3 {
		s.expect(200, i, "POST "+rows, numberedRows(2*i, 2*i+2))
		if a := s.expect(200, i+1, load, ""); !strings.Contains(a.body, fmt.Sprintf(`"total-records":"%d"`, 2*i+2)) {
			t.Errorf("after write %d: %s", i+1, a.body)
		}
	}
	if a := s.expect(401, 0, load, "", "Authorization", "Bearer wrong"); !strings.Contains(a.body, "NotAuthorizedException") {
		t.Error(a.body)
	}
}
