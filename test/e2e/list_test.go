package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
)

func TestPagesOfTablesAddUpToTheWholeList(t *testing.T) {
	s := start(t, up.Config{Nodes: 1})
	var all []string
	var creations errgroup.Group
	creations.SetLimit(8)
	for i := range 600 { // more than a node describes at once
		name := fmt.Sprintf("t%03d", i*7%600)
		all = append(all, name)
		creations.Go(func() error {
			s.send(0, "PUT /v1/tables/"+name, `{"columns": [{"name": "n", "type": "long"}]}`)
			return nil
		})
	}
	_ = creations.Wait()
	slices.Sort(all)
	s.Caller("node-1", time.Minute).Expect(t, http.StatusNoContent, http.MethodDelete, "/v1/tables/t000", "")

	admin, some := s.client(), []string{"t001", "t300", "t301", "t598"}
	token, err := admin.CreateToken(t.Context(), client.Token{Name: "few", Right: "read", Tables: some})
	if err != nil {
		t.Fatal(err)
	}
	limited, _ := client.New(client.Config{URLs: s.Info().NodeURLs(), Token: token.Secret})
	defer limited.Close()
	for c, want := range map[*client.Client][]string{admin: all[1:], limited: some} {
		if whole, err := c.Tables(t.Context()); err != nil || !slices.Equal(namesOfTables(whole), want) {
			t.Errorf("the whole list: %v, %v", namesOfTables(whole), err)
		}
		for _, limit := range []int{2, 3, 599, 10_000} {
			after := ""
			for page := range slices.Chunk(want, limit) {
				got, next, err := c.TablesAfter(t.Context(), after, limit)
				if after = page[len(page)-1]; after == want[len(want)-1] {
					after = ""
				}
				if err != nil || !slices.Equal(namesOfTables(got), page) || next != after {
					t.Fatalf("got %v and then %q, %v; want %v", namesOfTables(got), next, err, page)
				}
			}
		}
	}
	if dropped, err := admin.DroppedTables(t.Context()); err != nil || !slices.Equal(namesOfTables(dropped), all[:1]) {
		t.Errorf("dropped: %v, %v", dropped, err)
	}
	for _, query := range []string{"limit=0", "limit=10001", "limit=-1", "dropped=true&limit=1"} {
		if a := s.send(0, "GET /v1/tables?"+query, ""); a.status != http.StatusBadRequest {
			t.Errorf("%s: %d", query, a.status)
		}
	}
}

func namesOfTables(tables []client.Table) (names []string) {
	for _, t := range tables {
		names = append(names, t.Name)
	}
	return names
}
