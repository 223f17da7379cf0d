package formats

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/test/cluster"
)

// recordFixture gives two tables the same writes. Those of "archived" are checkpointed, and those of "recent" stay in the tail.
func recordFixture(t *testing.T) {
	s := &site{t: t, dir: t.TempDir()}
	must(t, os.WriteFile(filepath.Join(s.dir, "scans.csv"), []byte("id\n7\n"), 0o600))
	s.start()
	token := func(request string) string {
		var made struct{ Token string }
		must(t, json.Unmarshal([]byte(s.admin("POST", "/v1/tokens", request)), &made))
		return made.Token
	}
	s.Depot = token(`{"name":"depot","right":"append","tables":["archived","recent"],"producer":"depot"}`)
	s.Revoked = token(`{"name":"revoked","right":"read"}`)
	s.admin("DELETE", "/v1/tokens/revoked", "")
	fill := func(table string) {
		s.run("create", table, "id:long", "at:timestamptz", "day:date", "cost:decimal(9,2)", "weight:float", "note:string", "extra:json", "old:int")
		s.admin("PATCH", "/v1/tables/"+table+"/columns/old", `{"name":"renamed"}`)
		s.write(table)
	}
	fill("archived")
	cluster.Eventually(t, 3*time.Minute, func() error {
		if !strings.Contains(s.admin("GET", "/v1/tables/archived/versions", ""), `"checkpoint"`) {
			return errors.New("there is no checkpoint")
		}
		return nil
	})
	fill("recent")
	s.run("create", "dropped", "id:long")
	s.admin("POST", "/v1/tables/dropped/rows", `{"id":9}`)
	s.admin("DELETE", "/v1/tables/dropped", "")
	s.Answers = map[string]string{}
	for _, table := range []string{"archived", "recent"} {
		for _, path := range []string{"rows", "rows?version=2", "rows?where=id.eq.3", "rejects", "versions?limit=7", "producers/depot"} {
			path = "/v1/tables/" + table + "/" + path
			s.Answers[path] = s.admin("GET", path, "")
		}
	}
	s.run("backup", "backup")
	s.Stop()
	known, err := json.MarshalIndent(s.memory, "", " ")
	must(t, err)
	must(t, os.WriteFile(filepath.Join(s.dir, "memory.json"), known, 0o600))
	file, err := filepath.Abs(*record)
	must(t, err)
	s.command("tar", "-czf", file, "--exclude=logs", "--exclude=cluster.json", ".")
}
