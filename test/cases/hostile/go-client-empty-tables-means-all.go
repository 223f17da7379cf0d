//go:build cases

// package: client

// The API, the command line and the Python client refuse an empty list of tables, so that a script's
// empty result does not turn into a token for every table (docs/security.md). The Go client must not leave the list out.
package client_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/turntable-db/turntable/client"
)

func TestCaseAnEmptyListOfTablesIsNotAllTables(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var asked map[string]any
		if r.URL.Path == "/v1/tokens" && json.NewDecoder(r.Body).Decode(&asked) == nil && asked["tables"] == nil {
			t.Errorf("a token for no table was asked for as %v, which is one for all tables", asked)
		}
		_, _ = w.Write([]byte("{}"))
	}))
	defer node.Close()
	c, err := client.New(client.Config{URLs: []string{node.URL}, Token: "any"})
	if err != nil {
		t.Skip(err)
	}
	_, _ = c.CreateToken(t.Context(), client.Token{Name: "tenant", Right: "read", Tables: []string{}})
}
