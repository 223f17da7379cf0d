package load

import (
	"errors"
	"os"
	"testing"
	"time"
)

func TestOldNotesGo(t *testing.T) {
	root := t.TempDir()
	n, idle := openNotes(root, "table"), openNotes(root, "idle")
	n.put("old", 1)
	n.put("young", 1)
	for _, path := range []string{n.file("old"), n.file("pruned"), idle.dir} {
		if err := os.Chtimes(path, time.Time{}, time.Now().Add(-noteLife-time.Hour)); err != nil {
			t.Fatal(err)
		}
	}
	n = openNotes(root, "table")
	if _, err := os.Stat(idle.dir); !errors.Is(err, os.ErrNotExist) || n.get("old", new(int)) || !n.get("young", new(int)) || n.err != nil {
		t.Errorf("the wrong notes are left: %v, %v", err, n.err)
	}
}
