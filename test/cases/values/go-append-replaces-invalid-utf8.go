//go:build cases

// package: client
package client

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

// docs/reference/values.md: a string comes back as the same characters, and invalid UTF-8 is refused.
// Append gets a Latin-1 string. It must refuse it, or send it for the node to refuse, but not send another string.
func TestCaseAppendKeepsOrRefusesInvalidUTF8(t *testing.T) {
	var sent []byte
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		sent, _ = io.ReadAll(r.Body)
		_, _ = io.WriteString(w, `{"table":"people","version":1,"rows":1,"duplicate":false}`)
	}))
	defer node.Close()
	c, _ := New(Config{URLs: []string{node.URL}, Token: "token"})
	_, err := Append(t.Context(), c, "people", []map[string]string{{"name": "M\xfcller"}})
	if err == nil && (bytes.Contains(sent, []byte(`\ufffd`)) || bytes.Contains(sent, []byte("\ufffd"))) {
		t.Fatalf("the name %q was sent as %s, which a node takes", "M\xfcller", bytes.TrimSpace(sent))
	}
}
