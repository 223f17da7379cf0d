package objects

import (
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/store"
)

func TestNodesHaveOldLeftoversDropped(t *testing.T) {
	dir, node := t.TempDir(), Keys{"node", "node-secret"}
	s, err := Open(Config{Dir: dir, Keys: node})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	server := httptest.NewServer(s)
	defer server.Close()
	files := []struct {
		name  string
		age   time.Duration
		stays bool
	}{
		{"orphans/0000000000000001", 2 * time.Hour, false},
		{"orphans/0000000000000003", 0, true},
		{"damaged-0000000000000001-64", 2 * time.Hour, false},
		{"damaged-0000000000000001-99", 0, true},
		{"damaged-disk-notes.txt", 2 * time.Hour, true},
	}
	for _, f := range files {
		path, at := filepath.Join(dir, f.name), time.Now().Add(-f.age)
		if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Chtimes(path, at, at)); err != nil {
			t.Fatal(err)
		}
	}
	if err := s.dropLeftovers(&call{policy: new(store.Policy)}); !errors.Is(err, errDenied) {
		t.Errorf("an engine gets %v", err)
	}
	client, err := store.Open(t.Context(), store.Config{URL: server.URL, AccessKey: node.Access, SecretKey: node.Secret})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if err := errors.Join(client.Put(t.Context(), "a", nil), client.DropLeftovers(t.Context(), store.Leftovers{SetAside: time.Hour})); err != nil {
		t.Fatal(err)
	}
	for _, f := range files {
		if _, err := os.Stat(filepath.Join(dir, f.name)); (err == nil) != f.stays {
			t.Errorf("%+v: %v", f, err)
		}
	}
}
