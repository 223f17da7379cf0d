package alter_test

import (
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestLoadsNotesFollowTheirTableUntilItIsErased(t *testing.T) {
	s := start(t, shortEpochs...)
	c, bucket := s.backends()
	must(s.client.CreateTable(t.Context(), "a", plainColumns))
	id := must(c.Read(t.Context(), "a", 0)).ID
	s.insist(s.nodes[0], "PUT", "a/load-notes/n", `{"note":[1]}`)
	s.insist(s.nodes[0], "PATCH", "a", `{"name":"b"}`)
	s.insist(s.nodes[0], "PUT", "a", columns)
	for name, want := range map[string]string{"a": `{"note":null}`, "b": `{"note":[1]}`} {
		if got := s.insist(s.nodes[1], "GET", name+"/load-notes/n", ""); got != want+"\n" {
			t.Errorf("%s has %s", name, got)
		}
	}
	s.insist(s.nodes[0], "DELETE", "b", "")
	s.awaitErased(c, bucket, id)
	for o, err := range bucket.List(t.Context(), table.LoadNotesPrefixOf(id), "") {
		t.Errorf("%s is left: %v", o.Key, err)
	}
}
