package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// The server stands for a proxy that ends its answer properly, wherever the node's broke off.
func TestNoPartOfAnEnvelopePassesForTheWhole(t *testing.T) {
	const whole = "\x00\x00\x00\x03n\n1" + "\x00\x00\x00\x03\n2\n" + "\x00\x00\x00\x00"
	for length := range len(whole) + 1 {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if accepted := strings.Join(r.Header["Accept"], ","); accepted != "text/csv,"+envelopeType {
				t.Errorf("the client accepts %s", accepted)
			}
			w.Header().Set("Content-Type", envelopeType+"; charset=utf-8") // as nginx's charset_types makes it
			w.Header().Set("Turntable-Version", "1")
			io.WriteString(w, whole[:length])
		}))
		defer proxy.Close()
		db, _ := New(Config{URLs: []string{proxy.URL}})
		stream, err := db.Read(t.Context(), "scans", Query{}, CSV)
		if err != nil {
			t.Fatal(err)
		}
		content, err := io.ReadAll(stream)
		stream.Close()
		if isWhole := length == len(whole); (err == nil) != isWhole || isWhole && string(content) != "n\n1\n2\n" {
			t.Errorf("the first %d bytes gave %q and %v", length, content, err)
		}
	}
}
