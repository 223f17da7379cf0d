package removal

import (
	"bytes"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

// planted is a table with a value that no other has, and the requests that remove it. In those, T stands for the table and V for the value.
type planted struct {
	name     string
	key      string // the column, if the table is keyed
	noKafka  bool   // A record's key and headers belong to no column that could be dropped.
	requests []string
}

const (
	deleteRows    = "DELETE /v1/tables/T/rows?where=n.eq.2&keep_copies=true"
	deleteRejects = "DELETE /v1/tables/T/rejects?where=version.gt.0"
)

var waysToRemove = []planted{
	{name: "deleted", requests: []string{"DELETE /v1/tables/T/rows?where=parcel.eq.V&keep_copies=true", deleteRows, deleteRejects}},
	{name: "renamed", requests: []string{deleteRows, deleteRejects, `PATCH /v1/tables/T {"name":"other"}`, `PATCH /v1/tables/other {"name":"T"}`}},
	{name: "undropped", requests: []string{deleteRows, deleteRejects, "DELETE /v1/tables/T", "POST /v1/tables/T/undrop {}"}},
	{name: "dropped", requests: []string{"DELETE /v1/tables/T"}},
	{name: "expired", requests: []string{`PATCH /v1/tables/T {"retention":{"column":"at","keep":"1s"}}`, "DELETE /v1/tables/T/rows?where=at.is.null&keep_copies=true"}},
	{name: "narrowed", noKafka: true, requests: []string{
		"DELETE /v1/tables/T/columns/parcel?keep_copies=true", "DELETE /v1/tables/T/columns/tags?keep_copies=true", "DELETE /v1/tables/T/columns/extra?keep_copies=true", deleteRejects,
	}},
	{name: "replaced", key: "n", requests: []string{`POST /v1/tables/T/rows {"n":2,"parcel":"b"}`, deleteRejects}},
	{name: "key_deleted", key: "n", requests: []string{deleteRows, deleteRejects}},
	{name: "key_removed", key: "parcel", requests: []string{`POST /v1/tables/T/rows {"parcel":"V","_turntable_deleted":true}`, deleteRejects}},
}

// value is its column's upper bound, and short enough for a manifest to have all of it.
func (p planted) value() string { return fmt.Sprintf("zQ%010x", table.Digest([]byte(p.name))>>24) }

// ask sends a request until it is not refused, and returns the answer.
func (s *site) ask(p planted, request string) (answer []byte) {
	words := append(strings.SplitN(request, " ", 3), "")
	fill := strings.NewReplacer("/T", "/"+p.name, `"T"`, `"`+p.name+`"`, "V", p.value()).Replace
	var status int
	cluster.Eventually(s.t, patience, func() (err error) {
		status, _, answer, err = s.send(s.t.Context(), s.Info().NodeURLs()[0], words[0], fill(words[1]), "", []byte(fill(words[2])))
		if status == 429 || status == 503 {
			return fmt.Errorf("%s", answer)
		}
		return err
	})
	if status >= 300 {
		s.t.Fatalf("%s: %s: %d %s", p.name, request, status, answer)
	}
	return answer
}

// define makes p's table, with every setting for which nodes make a copy of its rows, and stages a file for it.
func (s *site) define(p planted) {
	columns := `"columns":[{"name":"n","type":"long"},{"name":"parcel","type":"string"},{"name":"batch","type":"long"},` +
		`{"name":"at","type":"timestamptz"},{"name":"tags","type":"list<string>"},{"name":"extra","type":"json"}]`
	if p.key == "" {
		s.ask(p, "PUT /v1/tables/T {"+columns+"}")
		s.ask(p, `PATCH /v1/tables/T {"sort_by":["batch"]}`)
	} else {
		columns = strings.Replace(columns, `"`+p.key+`",`, `"`+p.key+`","required":true,`, 1)
		s.ask(p, `PUT /v1/tables/T {"key":["`+p.key+`"],`+columns+"}")
	}
	s.ask(p, `PATCH /v1/tables/T {"rescue":"extra"}`)
	s.ask(p, `PATCH /v1/tables/T {"publish":{"every":"2s","keep":"24h"}}`)
	id := must(s.catalog.Read(s.t.Context(), p.name, 0)).ID
	must(0, s.store.Put(s.t.Context(), table.StagingPrefixOf(id, strings.Repeat("a", 24))+"staged/a.parquet", []byte(p.value())))
}

// plant puts p's value wherever a client can: in a column, a list, a rescued field, a reject and its error, and a record's key and headers.
func (s *site) plant(p planted) {
	if !p.noKafka {
		s.produceTo(p.name, keyedBy(2, p.value()))
	}
	s.ask(p, `POST /v1/tables/T/rows?bad_rows=divert {"n":1,"parcel":"kept","batch":2,"at":"2999-01-01 00:00:00Z"}
{"n":2,"parcel":"V","batch":1,"at":"2001-01-01 00:00:00Z","tags":["V"],"unknown":"V"}
{"n":"V","parcel":"V"}`)
	s.ask(p, "GET /iceberg/v1/namespaces/default/tables/T")
	s.ask(p, "GET /v1/tables/T/rows?where=parcel.eq.V")
}

// awaitCopies is the control. It waits until p's value is found in each kind of object that nodes make for its table.
func (s *site) awaitCopies(p planted) {
	ctx, lacking := s.t.Context(), []string{"data/*.parquet", "manifests/*", "iceberg/*.manifest.avro"}
	if p.key == "" {
		lacking = append(lacking, "data/*"+table.SortedExtension)
	}
	prefix := table.Prefix(must(s.catalog.Read(ctx, p.name, 0)).ID)
	cluster.Eventually(s.t, patience, func() error {
		for o, err := range s.store.List(ctx, prefix, "") {
			lacking = slices.DeleteFunc(lacking, func(kind string) bool {
				if !must(path.Match(prefix+kind, must(o, err).Key)) {
					return false
				}
				object, _ := s.store.Get(ctx, o.Key, 0, -1) // It may have gone since.
				return object != nil && bytes.Contains(cluster.Unpack(o.Key, object), []byte(p.value()))
			})
		}
		if len(lacking) > 0 {
			return fmt.Errorf("before its removal, the value of %s is not in %v", p.name, lacking)
		}
		return nil
	})
}

func TestAValueThatIsEverywhereLeavesEveryDiskHoweverItIsRemoved(t *testing.T) {
	const epoch, within = 400 * time.Millisecond, 120
	s := start(t, up.Config{Nodes: 1, NodeEnv: []string{"TURNTABLE_FILE_BYTES=65536"}}, epoch, within) // so that small files are sorted
	holders := func() (found []string) {
		s.filesWith("", func(name string, contents []byte) []byte {
			contents = decoded(name, contents)
			for _, p := range waysToRemove {
				if bytes.Contains(contents, []byte(p.value())) {
					found = append(found, p.name+" in "+name[len(s.dir):])
				}
			}
			return nil
		})
		return found
	}
	for _, p := range waysToRemove {
		s.define(p)
		s.plant(p)
	}
	for _, p := range waysToRemove {
		s.awaitCopies(p)
	}
	before := holders()
	for i, p := range waysToRemove {
		if !slices.ContainsFunc(before, func(place string) bool { return strings.HasPrefix(place, p.name+" ") }) {
			t.Fatalf("the search does not find the value of %s even before its removal", p.name)
		}
		s.plant(p)                                                              // into the tail, and its copy for engines
		for _, leftover := range []string{"orphans/%016x", "damaged-%016x-0"} { // as after a crash, and after damage
			must(0, os.WriteFile(filepath.Join(s.dir, "store", fmt.Sprintf(leftover, i+1)), []byte(p.value()), 0o600))
		}
		for _, request := range p.requests {
			s.ask(p, request)
		}
	}

	// TestErasedValuesLeaveTheDisk holds erasure to the very deadline. With so many tables, a round may take longer than a period.
	time.Sleep(within * epoch * 3 / 4)
	cluster.Eventually(t, patience, func() error {
		if left := holders(); len(left) > 0 {
			time.Sleep(5 * epoch)
			return fmt.Errorf("these values are left: %v", left)
		}
		return nil
	})
	for _, p := range waysToRemove {
		if p.name != "dropped" && !bytes.Contains(s.ask(p, "GET /v1/tables/T/rows"), []byte(`"n":1`)) {
			t.Errorf("%s has lost its other rows", p.name)
		}
	}
	s.verify()
}
