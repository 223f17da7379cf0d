//go:build debezium

package keyed

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

var valueSeed = flag.Float64("value-seed", 0.61, "for Postgres's random values, from -1 to 1")

// copiedType has a table of its own, so that its refusal hides no other type's values.
type copiedType struct {
	name, there, here string
	// value is SQL that draws the value of row i, and read spells a value v as a read does.
	value, read string
}

const (
	anyTime   = `case i when 1 then '9999-12-31 23:59:59' when 2 then '1971-01-01' else '1800-01-01'::timestamp + random() * interval '500 years' end`
	anyAmount = `case i when 1 then 1200 else round((random() * 2e6 - 1e6)::numeric, 2) end`
	anyBytes  = `decode(repeat(md5(random()::text), i * 20), 'hex')`
	asTime    = `to_char(v, 'YYYY-MM-DD"T"HH24:MI:SS.US')`
)

// many is so long in most rows that Postgres leaves it out of an update's log.
func many(value string) string { return "array(select " + value + " from generate_series(1, i * 100))" }

var copiedTypes = []copiedType{
	{"flag", "bool", "boolean", "random() < 0.5", "v"},
	{"small", "smallint", "int", "random() * 30000", "v"},
	{"big", "bigint", "long", "(random() - 0.5) * 1e19", "v"},
	{"defaulted", "int default 7", "int", "i", "v"},
	{"ratio", "float8", "double", "1 + random()", "v"},
	{"price", "numeric(12,2)", "decimal(18,4)", anyAmount, "v::numeric(18,4)::text"},
	{"weight", "numeric", "decimal(18,4)", anyAmount, "v::numeric(18,4)::text"},
	{"day", "date", "date", anyTime, "v"},
	{"milli", "timestamp(3)", "timestamp", anyTime, asTime},
	{"micro", "timestamp", "timestamp", "date_trunc('millisecond', " + anyTime + ")", asTime},
	{"zoned", "timestamptz", "timestamptz", anyTime, asTime + " || 'Z'"},
	{"opens", "time", "string", "make_time(i, (random() * 59)::int, 1.25)", "v"},
	{"code", "uuid", "uuid", "md5(random()::text)::uuid", "v"},
	{"essay", "text", "string", "repeat(md5(random()::text), i * 20)", "v"},
	{"scan", "bytea", "binary", anyBytes, `replace(encode(v, 'base64'), E'\n', '')`},
	{"doc", "jsonb", "json", "jsonb_build_array(repeat(md5(random()::text), i * 20))", "v"},
	{"tags", "text[]", "list<string>", many("md5(random()::text)"), "v"},
	{"counts", "bigint[]", "list<long>", many("random() * 1e12"), "v"},
	{"days", "date[]", "list<date>", many("'1960-01-01'::date + (random() * 30000)::int"), "v"},
	{"codes", "uuid[]", "list<uuid>", many("md5(random()::text)::uuid"), "v"},
	{"grams", "numeric(9,0)[]", "list<decimal(9,0)>", many("random() * 9999"), "v::text[]"},
	{"ratios", "float8[]", "list<double>", many("1 + random()"), "v"},
}

func TestDebeziumCopiesEachTypeRightOrIsRefused(t *testing.T) {
	const schemaless = "value.converter.schemas.enable=false"
	for _, test := range []struct{ name, identity, settings, refused string }{
		{"the manual's example", "full", "", ""},
		{"placeholders", "default", "", ""},
		{"no schemas", "full", schemaless, "price milli micro opens scan grams"},
		{"no schemas but numbers", "full", schemaless + " value.converter.decimal.format=NUMERIC", "milli micro opens scan"},
		{"other modes", "full", "decimal.handling.mode=string time.precision.mode=connect binary.handling.mode=hex", "scan"},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := start(t, up.Config{Nodes: 1}, orders)
			port, sql := startPostgres(t)
			refused, connectors := strings.Fields(test.refused), [][]string{nil} // A refusal can hold up its connector.
			for _, c := range copiedTypes {
				if slices.Contains(refused, c.name) {
					connectors = append(connectors, []string{c.name})
				} else {
					connectors[0] = append(connectors[0], c.name)
				}
			}
			create, change := publication+fmt.Sprintf("alter database postgres set timezone = 'UTC'; set timezone = 'UTC'; select setseed(%g);", *valueSeed), ""
			for _, c := range copiedTypes {
				s.caller.Expect(t, http.StatusCreated, http.MethodPut, "/v1/tables/"+c.name, `{"key": ["id"], "columns": [
					{"name": "id", "type": "long", "required": true}, {"name": "n", "type": "int"}, {"name": "v", "type": "`+c.here+`"}]}`)
				s.caller.Expect(t, http.StatusCreated, http.MethodPut, "/v1/topics/shop.public."+c.name, `{"table": "`+c.name+`", "envelope": "debezium"}`)
				create += fmt.Sprintf(`create table %s (id bigint primary key, n int, v %s); alter table %[1]s replica identity %[3]s;
					update pg_attribute set attstorage = 'e' where attrelid = '%[1]s'::regclass and attstorage = 'x';
					insert into %[1]s select i, 0, %[4]s from generate_series(1, 20) i; insert into %[1]s values (0, 0, null);`, c.name, c.there, test.identity, c.value)
				change += "update " + c.name + " set n = 1;"
			}
			cluster.Eventually(t, patience, func() error { _, err := sql(create); return err })
			s.startConnect(port, connectors, strings.Fields(test.settings)...)
			source := map[string][]string{}
			for _, statement := range []string{"select", change} {
				_, err := sql(statement)
				s.must(err)
				stops := statement == change && test.identity != "full" // The table must stay as it was.
				if stops {
					s.awaitRefusal(copiedTypes[0].name)
				}
				for _, c := range copiedTypes {
					if !stops {
						lines, err := sql(fmt.Sprintf("select row_to_json(r) from (select id, n, %s as v from %s) r", c.read, c.name))
						s.must(err)
						source[c.name] = slices.Sorted(strings.Lines(lines))
					}
					if slices.Contains(refused, c.name) {
						s.expectRefusedCopy(c.name, source[c.name])
					} else {
						s.awaitCopy(c.name, source[c.name])
					}
				}
			}
		})
	}
}

func (s *site) linesOf(path string) []string {
	return slices.Collect(strings.Lines(s.caller.Expect(s.t, http.StatusOK, http.MethodGet, "/v1/tables/"+path, "").Body))
}

func (s *site) awaitCopy(name string, source []string) {
	cluster.Eventually(s.t, patience, func() error {
		if copied := slices.Sorted(slices.Values(s.linesOf(name + "/rows"))); !slices.Equal(copied, source) {
			time.Sleep(100 * time.Millisecond)
			return fmt.Errorf("%s has %.300s, and its source %.300s", name, copied, source)
		}
		return nil
	})
}

// awaitRefusal waits until the status page shows that a batch for a table has been refused for one of its values.
func (s *site) awaitRefusal(name string) {
	type refusal struct{ Table, Error string }
	cluster.Eventually(s.t, patience, func() error {
		var status struct{ Refusals []refusal }
		s.must(json.Unmarshal([]byte(s.caller.Expect(s.t, http.StatusOK, http.MethodGet, "/v1/status", "").Body), &status))
		if !slices.ContainsFunc(status.Refusals, func(r refusal) bool {
			return r.Table == name && (strings.Contains(r.Error, `column "v"`) || strings.Contains(r.Error, "REPLICA IDENTITY"))
		}) {
			time.Sleep(100 * time.Millisecond)
			return fmt.Errorf("%s is not among the refusals %v", name, status.Refusals)
		}
		return nil
	})
}

// expectRefusedCopy is for a type of which the snapshot's first value is refused, so that not even its null may land.
func (s *site) expectRefusedCopy(name string, source []string) {
	s.awaitRefusal(name)
	if copied := slices.Concat(s.linesOf(name+"/rows"), s.linesOf(name+"/rejects")); len(copied) > 0 {
		s.t.Errorf("%s has %.300s, and its source %.300s", name, copied, source)
	}
}
