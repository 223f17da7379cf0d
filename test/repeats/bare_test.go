package repeats

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"net/http"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/client"
)

func TestABareWriteThatAFormerTableKnowsIsRefused(t *testing.T) {
	s := start(t)
	for name, c := range map[string]struct {
		passOn  func(name string)
		headers []string
	}{
		"dropped":          {s.replace, keyed},
		"dropped_later":    {func(n string) { s.rotate(n); s.drop(n + "_old") }, keyed},
		"dropped_twice":    {func(n string) { s.replace(n); s.replace(n) }, numbered},
		"producer_renamed": {s.rotate, numbered},
		"producer_dropped": {s.replace, numbered},
	} {
		s.create(name)
		s.post(name, row, c.headers)
		c.passOn(name)
		if got := s.post(name, row, c.headers); got.Status != http.StatusConflict || s.rows(name) != 0 {
			t.Errorf("%s: got %+v", name, got)
		}
		meant := append([]string{"Turntable-Generation", must(s.admin.Table(t.Context(), name)).Generation}, c.headers...)
		if got := s.post(name, row, meant); got.Status != http.StatusOK || got.Duplicate || s.rows(name) != 1 {
			t.Errorf("%s, with its generation: got %+v", name, got)
		}
	}
}

func count[T any](all iter.Seq2[T, error]) (n int, _ error) {
	for _, err := range all {
		if err != nil {
			return n, err
		}
		n++
	}
	return n, nil
}

func TestAfterNeedsAGenerationOnceAnotherTableHasHadTheName(t *testing.T) {
	s, ctx := start(t), t.Context()
	for name, passOn := range map[string]func(string){"dropped": s.replace, "renamed": s.rotate} {
		s.create(name)
		passOn(name)
		first := must(s.admin.Write(ctx, name, client.Write{Body: []byte(row)})).Version
		must(s.admin.Write(ctx, name, client.Write{Body: []byte(row + "\nbad"), Divert: true}))
		generation := must(s.admin.Table(ctx, name)).Generation
		for door, read := range map[string]func(client.Query) (int, error){
			"rows":    func(q client.Query) (int, error) { return count(s.admin.Rows(ctx, name, q)) },
			"follow":  func(q client.Query) (int, error) { return count(s.admin.Follow(ctx, name, q)) },
			"rejects": func(q client.Query) (int, error) { return count(s.admin.Rejects(ctx, name, q)) },
			"history": func(q client.Query) (int, error) { return count(s.admin.HistoryIn(ctx, name, q.Generation, q.After)) },
		} {
			if n, err := read(client.Query{After: first, Limit: 1}); n != 0 || client.Code(err) != "table_altered" {
				t.Errorf("%s, %s: got %d and %v", name, door, n, err)
			}
			if n, err := read(client.Query{After: first, Limit: 1, Generation: generation}); n == 0 || err != nil {
				t.Errorf("%s, %s, with its generation: got %d and %v", name, door, n, err)
			}
		}
		for _, command := range []string{"read", "history", "rejects"} {
			words := []string{command, name, "--after", fmt.Sprint(first)}
			if out, err := s.command(words...); err == nil || !strings.Contains(string(out), "--generation") {
				t.Errorf("%v gave %v: %s", words, err, out)
			}
			must(s.command(append(words, "--generation", generation)...))
		}
		must(s.command("history", name, "--limit", "1"))
	}
}

func TestTheClientTellsACommaInANameFromOneBetweenNames(t *testing.T) {
	s, ctx := start(t), context.Background()
	must(s.admin.CreateTable(ctx, "odd", []client.Column{{Name: "a", Type: "long"}, {Name: "b", Type: "long"}, {Name: "a,b", Type: "long"}}))
	must(s.admin.Write(ctx, "odd", client.Write{Body: []byte(`{"a":1,"b":2,"a,b":3}`)}))
	for want, columns := range map[string][]string{`{"a":1,"b":2}`: {"a", "b"}, `{"a,b":3,"a":1}`: {"a,b", "a"}} {
		var got json.RawMessage
		for row, err := range s.admin.Rows(ctx, "odd", client.Query{Columns: columns, Where: []string{"a,b.eq.3"}}) {
			got = must(row, err)
		}
		if string(got) != want {
			t.Errorf("%q gave %s", columns, got)
		}
	}
}
