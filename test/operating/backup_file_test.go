package operating

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestBackupDestroysNoOtherFile(t *testing.T) {
	t.Parallel()
	dir, file := cluster.Start(t, up.Config{Nodes: 1}).Config().Dir, filepath.Join(t.TempDir(), "backup")
	other := file + ".new" // the name under which a backup used to be written at first
	must(t, os.WriteFile(other, []byte("a secret"), 0o600))
	for range 2 {
		succeeds(t, nil, "backup", file, "--dir", dir)
	}
	fails(t, "is left as it is", nil, "backup", other, "--dir", dir)
	if content, err := os.ReadFile(other); string(content) != "a secret" {
		t.Errorf("the other file has %q, %v", content, err)
	}
}
