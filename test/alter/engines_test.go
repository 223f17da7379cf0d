package alter_test

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/test/cluster"
)

// These tests speak Iceberg's REST protocol by hand, to send what no engine would. The engines are in test/readers.

const (
	rw       = "/iceberg/rw/v1/namespaces"
	rwTables = rw + "/default/tables"

	idField   = `{"id":1,"name":"id","type":"string","required":true}`
	nField    = `{"id":2,"name":"n","type":"int"}`
	noteField = `{"id":3,"name":"note","type":"string"}`
	fields    = idField + "," + nField + "," + noteField
)

type metadata struct {
	UUID       string `json:"table-uuid"`
	SchemaID   int    `json:"current-schema-id"`
	Properties map[string]string
	raw        string
}

func metadataIn(a cluster.Answer) metadata {
	var result struct{ Metadata metadata }
	must(0, json.Unmarshal([]byte(a.Body), &result))
	result.Metadata.raw = a.Body
	return result.Metadata
}

func (s *site) load(name string) metadata {
	s.t.Helper()
	return metadataIn(s.any.Expect(s.t, 200, "GET", rwTables+"/"+name, ""))
}

func (m metadata) commit(updates string) string {
	return fmt.Sprintf(`{"requirements":[{"type":"assert-table-uuid","uuid":%q},{"type":"assert-current-schema-id","current-schema-id":%d}],"updates":[%s]}`,
		m.UUID, m.SchemaID, updates)
}

func (m metadata) creation() string {
	return fmt.Sprintf(`{"requirements":[{"type":"assert-create"}],"updates":[{"action":"assign-uuid","uuid":%q},%s]}`, m.UUID, schema(fields))
}

func schema(fields string) string {
	return `{"action":"add-schema","schema":{"type":"struct","fields":[` + fields + `]}},{"action":"set-current-schema","schema-id":-1}`
}

func creation(name, more string) string {
	return fmt.Sprintf(`{"name":%q,"schema":{"type":"struct","fields":[%s]}%s}`, name, fields, more)
}

func (s *site) token(name, right string, tables ...string) []string {
	asked := map[string]any{"name": name, "right": right}
	if tables != nil {
		asked["tables"] = tables
	}
	body := must(json.Marshal(asked))
	var made struct{ Token string }
	must(0, json.Unmarshal([]byte(s.any.Expect(s.t, 201, "POST", "/v1/tokens", string(body)).Body), &made))
	return []string{"Authorization", "Bearer " + made.Token}
}

func (s *site) has(text string, parts ...string) {
	s.t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			s.t.Errorf("%s\nlacks %s", text, part)
		}
	}
}

// changes returns the versions of a table that are neither appends nor checkpoints.
func (s *site) changes(name string) (changes []client.Version) {
	for line := range strings.Lines(s.insist(s.any, "GET", name+"/versions", "")) {
		var v client.Version
		must(0, json.Unmarshal([]byte(line), &v))
		if v.Kind != "append" && v.Kind != "checkpoint" {
			changes = append(changes, v)
		}
	}
	return changes
}

func TestAnEnginesStatementIsOneVersionThatSurvivesCheckpointsAndRestores(t *testing.T) {
	s := start(t)
	s.expect(201, "PUT", "scans", `{"columns":[{"name":"id","type":"string","required":true},{"name":"n","type":"int"},{"name":"note","type":"string"},{"name":"raw","type":"json"}]}`)
	s.expect(200, "POST", "scans/rows", `{"id":"a","n":1,"note":"old","raw":{"k":1}}`)
	s.any.Expect(t, 200, "POST", rwTables+"/scans", s.load("scans").commit(`{"action":"set-properties","updates":{"owner":"ann"}},`+schema(idField+
		`,{"id":2,"name":"m","type":"long","doc":"a count"},{"id":4,"name":"raw","type":"string"},{"id":5,"name":"note","type":"date"},{"id":6,"name":"z","type":"int"}`)),
		s.token("ann", "admin")...)
	s.everywhere(200, "scans", `{"id":"b","n":5000000000,"note":"2026-01-02","raw":[2]}`)
	s.any.Expect(t, 200, "POST", rw, `{"namespace":["empty"],"properties":{"owner":"bo"}}`)
	s.any.Expect(t, 200, "POST", rwTables, creation("young", `,"properties":{"owner":"cy"}`))
	s.any.Expect(t, 200, "POST", rwTables, creation("never", `,"stage-create":true`))
	saved := filepath.Join(t.TempDir(), "backup")
	must(s.command("", "backup", saved))
	check := func() {
		s.rowsAre("scans/rows", `{"id":"a","m":1,"raw":{"k":1},"note":null,"z":null}`+"\n"+thrice(`{"id":"b","m":5000000000,"raw":[2],"note":"2026-01-02","z":null}`))
		s.rowsAre("scans/rows?version=1", `{"id":"a","n":1,"raw":{"k":1}}`+"\n")
		if c := s.changes("scans"); len(c) != 1 || c[0].Kind != "edit_table" || c[0].By != "ann" || len(c[0].Steps) != 5 {
			t.Errorf("the history has %+v", c)
		}
		s.has(s.load("scans").raw, `"owner":"ann"`, `"doc":"a count"`)
		s.has(s.load("young").raw, `"owner":"cy"`)
		s.has(s.any.Expect(t, 200, "GET", rw+"/empty", "").Body, `"owner":"bo"`)
		if all := s.any.Expect(t, 200, "GET", "/v1/tables", "").Body; strings.Contains(all, "never") {
			t.Errorf("an unfinished table is listed: %s", all)
		}
		must(s.command("", "verify"))
	}
	restore := func() {
		s.loseCatalog()
		must(s.command("", "restore", saved))
		s = startIn(t, s.dir)
		check()
	}
	check()
	restore() // from the backup's tail

	s.Stop()
	s = startIn(t, s.dir, shortEpochs...)
	c, _ := s.backends()
	s.awaitCheckpoint(c, "scans")
	restore() // from the manifest
	s.expect(200, "POST", "scans/rows", `{"id":"c","n":2}`)
}

func TestWhatAnEngineAsksForIsHonouredOrRefused(t *testing.T) {
	s := start(t)
	s.expect(201, "PUT", "scans", columns)
	m, more := s.load("scans"), func(field string) string { return schema(fields + `,{"id":4,"name":"x",` + field + `}`) }
	var many string
	for id := 4; id < 105; id++ {
		many += fmt.Sprintf(`,{"id":%d,"name":"c%[1]d","type":"int"}`, id)
	}
	const snapshot = `{"action":"add-snapshot","snapshot":{"snapshot-id":7}}`
	ref := func(rest string) string {
		return `{"action":"set-snapshot-ref","snapshot-id":7,"type":"branch",` + rest + `}`
	}
	for updates, words := range map[string]string{
		more(`"type":{"type":"list"}`):                 "unknown type",
		more(`"type":"time"`):                          "the type of column",
		more(`"type":"int","required":true`):           "must be optional",
		more(`"type":"int","write-default":0`):         "default values",
		schema(fields + many):                          "100 changes",
		schema(nField + "," + idField):                 "moving columns",
		schema(`{"id":1,"name":"id","type":"string"}`): "is required",
		// Each of these has a good part, which must not land without the rest.
		schema(idField + `,{"id":2,"name":"n","type":"double"}`):                            "can't go from int to double",
		schema(idField + `,{"id":2,"name":"_pos","type":"long"}`):                           "reserved",
		schema(idField + `,{"id":2,"name":"ID","type":"long"}`):                             "has this column already",
		schema(idField + `,{"id":9,"name":"x","type":"int"}`):                               "must have the field id 4",
		schema(idField) + "," + snapshot + "," + ref(`"ref-name":"main"`):                   "in one commit",
		schema(idField) + `,{"action":"set-properties","updates":{"gc.enabled":"true"}}`:    "always false",
		`{"action":"add-schema","schema":{"fields":[` + idField + `]}}`:                     "without making it the current one",
		`{"action":"set-properties","updates":{"write.data.path":"s3://other"}}`:            "the property write.data.path",
		`{"action":"set-properties","updates":{"a":"` + strings.Repeat("x", 17<<10) + `"}}`: "16384 bytes",
		`{"action":"remove-properties","removals":["gc.enabled"]}`:                          "always false",
		`{"action":"add-spec","spec":{"fields":[{}]}}`:                                      "partition specs",
		`{"action":"add-sort-order","sort-order":{"fields":[{}]}}`:                          "sort orders",
		`{"action":"set-default-spec","spec-id":1}`:                                         "does not have",
		`{"action":"upgrade-format-version","format-version":3}`:                            "format version 3",
		`{"action":"set-location","location":"s3://other"}`:                                 "location",
		`{"action":"assign-uuid","uuid":"other"}`:                                           "UUID",
		`{"action":"remove-snapshots","snapshot-ids":[1]}`:                                  "expiring",
		`{"action":"remove-snapshot-ref","ref-name":"main"}`:                                "replacing a table",
		`{"action":"set-statistics"}`:                                                       "set-statistics",
		snapshot:                                                                            "staged",
		snapshot + "," + ref(`"ref-name":"audit"`):                                          "branches",
		snapshot + "," + ref(`"ref-name":"main","max-ref-age-ms":1`):                        "own rules",
		ref(`"ref-name":"main"`):                                                            "earlier snapshot",
	} {
		s.has(s.any.Expect(t, 400, "POST", rwTables+"/scans", m.commit(updates)).Body, words, `"type":"BadRequestException"`)
	}
	for _, c := range []struct{ path, body, words string }{
		{rwTables + "/scans", `{"updates":[` + schema(idField) + `]}`, "assert-current-schema-id"},
		{rwTables, creation("a", `,"location":"s3://other"`), "location"},
		{rwTables, creation("a", `,"partition-spec":{"fields":[{}]}`), "partition specs"},
		{rwTables, creation("a", `,"write-order":{"fields":[{}]}`), "sort orders"},
		{rwTables, creation("a", `,"properties":{"format-version":"3"}`), "always 2"},
		{rwTables, creation("a.b", ""), "table name"},
		{rwTables, `{"name":"a","schema":{"identifier-field-ids":[1],"fields":[` + idField + `]}}`, "identifier fields"},
		{rw + "/default/views", `{}`, "no views"},
		{rw + "/default/register", `{}`, "made elsewhere"},
		{rw, `{"namespace":["a","b"]}`, "one level"},
		{rw, `{"namespace":["a/b"]}`, "lower-case"},
		{rw, `{"namespace":["a"],"properties":{"location":"s3://other"}}`, "location"},
		{rw, `{"namespace":["a"],"properties":{"a":"` + strings.Repeat("x", 17<<10) + `"}}`, "16384 bytes"},
		{rwTables + "/scans", `{"updates":[` + strings.Repeat("{},", 300_000) + `{}]}`, "30000 values"},
		{"/iceberg/rw/v1/transactions/commit", `{"table-changes":[{},{}]}`, "more than one table"},
	} {
		s.has(s.any.Expect(t, 400, "POST", c.path, c.body).Body, c.words)
	}
	s.has(s.any.Expect(t, 413, "POST", rwTables, strings.Repeat(" ", 1<<20+1)).Body, `"error":{`)
	s.has(s.any.Expect(t, 200, "GET", "/v1/tables", "").Body, `{"tables":[{"name":"scans"`, `"version":0,"rows":0}]}`)
	s.has(s.any.Expect(t, 200, "GET", rw, "").Body, `[["default"]]`)
}

func TestOnlyAnAdminOfEveryNameInvolvedChangesDefinitions(t *testing.T) {
	s := start(t)
	s.expect(201, "PUT", "scans", columns)
	s.expect(201, "PUT", "other", columns)
	staged := metadataIn(s.any.Expect(t, 200, "POST", rwTables, creation("fresh", `,"stage-create":true`)))
	rename := func(from, to string) string {
		return fmt.Sprintf(`{"source":{"namespace":["default"],"name":%q},"destination":{"namespace":["default"],"name":%q}}`, from, to)
	}
	drop := s.load("scans").commit(schema(idField))
	for _, token := range [][]string{s.token("writer", "write"), s.token("limited", "admin", "other", "free")} {
		for _, c := range [][3]string{
			{"POST", rwTables, creation("fresh", "")},
			{"POST", rwTables + "/fresh", staged.creation()},
			{"POST", rwTables + "/scans", drop},
			{"POST", "/iceberg/rw/v1/transactions/commit", `{"table-changes":[{"identifier":{"namespace":["default"],"name":"scans"},` + drop[1:] + `]}`},
			{"DELETE", rwTables + "/scans"},
			{"POST", "/iceberg/rw/v1/tables/rename", rename("scans", "free")},
			{"POST", "/iceberg/rw/v1/tables/rename", rename("other", "fresh")},
			{"POST", rw, `{"namespace":["north"]}`},
			{"POST", rw + "/default/properties", `{"updates":{"a":"b"}}`},
			{"DELETE", rw + "/north"},
		} {
			s.has(s.any.Expect(t, 403, c[0], c[1], c[2], token...).Body, "ForbiddenException")
			s.has(s.any.Expect(t, 403, c[0], strings.Replace(c[1], "/rw", "", 1), c[2]).Body, "read-only")
		}
	}
	// Neither another name's staged table nor a dropped one can be had by its UUID.
	limited, dropped := s.token("free", "admin", "free"), s.load("scans")
	s.expect(204, "DELETE", "scans", "")
	s.any.Expect(t, 400, "POST", rwTables+"/free", staged.creation(), limited...)
	s.any.Expect(t, 400, "POST", rwTables+"/free", dropped.creation(), limited...)
	s.any.Expect(t, 400, "POST", rwTables+"/scans", dropped.creation())
}

func TestAnAlterationLandsBesideAppendsButOnlyOnTheTableThatItWasMadeFor(t *testing.T) {
	s := start(t)
	s.expect(201, "PUT", "scans", columns)
	for round := range 5 {
		m := s.load("scans")
		s.everywhere(200, "scans", `{"id":"a"}`)
		// All choose the same field id for their column, so only one may land.
		var all sync.WaitGroup
		answers := make([]int, 6)
		for i := range answers {
			all.Go(func() {
				added := fmt.Sprintf(`,{"id":%d,"name":"c%d_%d","type":"int"}`, 4+round, round, i)
				answers[i] = s.any.Call("POST", rwTables+"/scans", m.commit(schema(fields+added))).Status
			})
		}
		all.Wait()
		changes := s.changes("scans")
		if got := fmt.Sprint(answers); strings.Count(got, "200") != 1 || strings.Count(got, "409") != 5 || len(changes) != 2*round+1 {
			t.Fatalf("round %d: %s, and the history has %+v", round, got, changes)
		}
		s.expect(204, "DELETE", "scans/columns/"+changes[2*round].Column.Name, "")
	}

	s.expect(201, "PUT", "again", columns)
	m := s.load("again")
	s.expect(204, "DELETE", "again", "")
	s.expect(201, "PUT", "again", columns)
	s.has(s.any.Expect(t, 409, "POST", rwTables+"/again", m.commit(schema(idField))).Body, "CommitFailedException", "replaced")
}

func TestAStagedTableHasNoNameUntilItIsCommitted(t *testing.T) {
	s := start(t)
	stage := func() metadata {
		return metadataIn(s.any.Expect(t, 200, "POST", rwTables, creation("scans", `,"stage-create":true`)))
	}
	s.expect(201, "PUT", "scans", columns)
	s.expect(200, "POST", "scans/rows", `{"id":"mistake"}`)
	s.expect(204, "DELETE", "scans", "")
	first, second := stage(), stage()
	s.expect(404, "GET", "scans", "")
	s.expect(404, "POST", "scans/rows", `{"id":"a"}`)
	s.has(s.expect(200, "POST", "scans/undrop", `{"name":"back"}`), `"rows":1`)

	s.any.Expect(t, 200, "POST", rwTables+"/scans", first.creation())
	s.everywhere(200, "scans", `{"id":"a"}`)
	s.any.Expect(t, 200, "POST", rwTables+"/scans", first.creation()) // as after a lost answer
	s.has(s.any.Expect(t, 409, "POST", rwTables+"/scans", second.creation()).Body, "already exists")
	s.has(s.any.Expect(t, 409, "POST", rwTables, creation("scans", `,"stage-create":true`)).Body, "AlreadyExistsException")
	s.rowsAre("scans/rows?columns=id", thrice(`{"id":"a"}`))
	must(s.command("", "verify"))
}

func TestAnAbandonedStagedTableIsErased(t *testing.T) {
	s := start(t, shortEpochs...)
	c, bucket := s.backends()
	var staged cluster.Answer
	cluster.Eventually(t, patience, func() error {
		if staged = s.any.Call("POST", rwTables, creation("scans", `,"stage-create":true`)); staged.Status != 200 {
			return fmt.Errorf("%v", staged)
		}
		return nil
	})
	last, _, err := c.LastID(t.Context())
	s.awaitErased(c, bucket, must(last, err))
	s.has(s.any.Expect(t, 400, "POST", rwTables+"/scans", metadataIn(staged).creation()).Body, "too long ago")
}

func TestANamespaceWithATableIsNeverDropped(t *testing.T) {
	s := start(t)
	for i := range 20 {
		name := fmt.Sprint("n", i)
		s.any.Expect(t, 200, "POST", rw, `{"namespace":["`+name+`"]}`)
		var both sync.WaitGroup
		both.Go(func() { s.any.Call("DELETE", rw+"/"+name, "") })
		s.expect(201, "PUT", name+".scans", columns)
		both.Wait()
		s.has(s.any.Expect(t, 409, "DELETE", rw+"/"+name, "").Body, "NamespaceNotEmptyException")
		s.expect(204, "DELETE", name+".scans", "")
		s.any.Expect(t, 204, "DELETE", rw+"/"+name, "")
	}
	s.has(s.any.Expect(t, 200, "GET", rw, "").Body, `[["default"]]`)
}
