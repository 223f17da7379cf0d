package objects_test

import (
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/turntable-db/turntable/internal/local/objects"
	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/store"
)

func TestDamageOnTheDiskReachesTheClientAsDamage(t *testing.T) {
	const size = 3 << 20
	flip := func(at int) func(string) error {
		return func(path string) error {
			b, err := os.ReadFile(path)
			b[at] ^= 1
			return errors.Join(err, os.WriteFile(path, b, 0o600))
		}
	}
	for name, damage := range map[string]func(path string) error{
		"a bit at the start":               flip(0),
		"a bit after the answer has begun": flip(size - 1),
		"a file cut short":                 func(path string) error { return os.Truncate(path, size/2) },
		"a missing file":                   os.Remove,
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			s, err := objects.Open(objects.Config{Dir: dir, Keys: objectstest.Keys})
			if err != nil {
				t.Fatal(err)
			}
			server := httptest.NewServer(s)
			t.Cleanup(func() { server.Close(); s.Close() })
			client := objectstest.Client(t, server.URL, objectstest.Keys)
			if err := client.Put(t.Context(), "key", make([]byte, size)); err != nil {
				t.Fatal(err)
			}
			files, _ := filepath.Glob(filepath.Join(dir, "large", "*"))
			if err := damage(files[0]); err != nil {
				t.Fatal(err)
			}
			if _, err := client.Get(t.Context(), "key", 0, -1); !errors.Is(err, store.ErrDamaged) {
				t.Errorf("a read gave %v", err)
			}
			if _, err := client.GetAtMost(t.Context(), "key", size); !errors.Is(err, store.ErrDamaged) {
				t.Errorf("a read of its start gave %v", err)
			}
		})
	}
}
