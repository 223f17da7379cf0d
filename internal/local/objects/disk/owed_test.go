package disk

import (
	"bytes"
	"errors"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestPutsLeaveRoomToCheckpointThePacks(t *testing.T) {
	const size, free = 144 << 20, reserve + 16<<20
	dir, env, pack := t.TempDir(), testEnvironment(), "cluster/"+table.PackPrefixOf(1)
	env.freeSpace = func(string) (int64, error) { return 1 << 30, nil }
	d, err := open(dir, env)
	check(err)
	_, err = d.Put(pack+"a", bytes.NewReader(make([]byte, size)), size, nil)
	check(errors.Join(err, d.Close()))

	env.freeSpace = func(string) (int64, error) { return free, nil }
	d = start(t, dir, env)
	for _, key := range []string{pack + "b", table.StagingPrefix + "b"} {
		if err := put(d, key, "x"); !errors.Is(err, ErrFull) || d.Room() != 0 {
			t.Errorf("%s got %v, with a room of %d", key, err, d.Room())
		}
	}
	_, err = d.PutForMaintenance("checkpoint", bytes.NewReader([]byte{0}), 1, nil)
	check(errors.Join(err, put(d, pack+"empty", ""), d.Delete(pack+"a")))
	if err := put(d, pack+"b", "x"); err != nil || d.Room() == 0 {
		t.Errorf("once the pack has gone a put gets %v, with a room of %d", err, d.Room())
	}
}
