package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestABackupReplacesOnlyWhatItSupersedes(t *testing.T) {
	at := func(cluster string, e table.Epoch, id table.ID) []byte {
		root := table.NewRoot("t", table.Schema{{Name: "id", Type: table.Type{Primitive: table.Long}}})
		return (&Backup{Cluster: cluster, Position: table.Position{Epoch: e}, Tables: []table.Snapshot{{ID: id, Root: root}}}).Marshal()
	}
	b := &Backup{Cluster: "ours", Position: table.Position{Epoch: 5}, Unreadable: []table.ID{2}}
	for what, c := range map[string]struct {
		content  []byte
		replaced bool
	}{
		"an empty file":                {nil, true},
		"an earlier backup":            {at("ours", 4, 1), true},
		"a backup of the same state":   {at("ours", 5, 1), true},
		"a damaged backup":             {at("ours", 4, 1)[:30], true},
		"a secret":                     {[]byte("secret"), false},
		"a newer release's backup":     {[]byte("turntable backup 3\n and more"), false},
		"another cluster's backup":     {at("theirs", 4, 1), false},
		"a backup of a later state":    {at("ours", 6, 1), false},
		"a backup of a table it lacks": {at("ours", 4, 2), false},
	} {
		path := filepath.Join(t.TempDir(), "file")
		must(t, b.CheckReplaces(path))
		must(t, os.WriteFile(path, c.content, 0o600))
		if err := b.CheckReplaces(path); (err == nil) != c.replaced {
			t.Errorf("in the place of %s: %v", what, err)
		}
	}
	if b.CheckReplaces(os.DevNull) == nil {
		t.Error("it would replace a device")
	}
}
