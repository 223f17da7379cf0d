// Package objectstest runs the bundled store inside a test.
package objectstest

import (
	"net/http/httptest"
	"testing"

	"github.com/turntable-db/turntable/internal/local/objects"
	"github.com/turntable-db/turntable/internal/store"
)

// The keys of every store that Start runs.
var (
	Keys         = objects.Keys{Access: "writer", Secret: "writer-secret"}
	ReadOnlyKeys = objects.Keys{Access: "reader", Secret: "reader-secret"}
	EngineKeys   = objects.Keys{Access: "engine", Secret: "engine-secret"}
)

// Start runs an empty store until the test ends, and returns its URL.
func Start(t testing.TB) string {
	t.Helper()
	s, err := objects.Open(objects.Config{Dir: t.TempDir(), Keys: Keys, ReadOnlyKeys: ReadOnlyKeys, EngineKeys: EngineKeys})
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(s)
	t.Cleanup(func() {
		server.Close()
		if err := s.Close(); err != nil {
			t.Error(err)
		}
	})
	return server.URL
}

// Client returns a client of the store at url.
func Client(t testing.TB, url string, keys objects.Keys) *store.S3 {
	t.Helper()
	s, err := store.Open(t.Context(), store.Config{URL: url, AccessKey: keys.Access, SecretKey: keys.Secret})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}
