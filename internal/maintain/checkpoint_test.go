package maintain

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

// hungCompactor counts the bytes of the writes that it has been given, and never finishes.
type hungCompactor struct{ bytes atomic.Int64 }

func (h *hungCompactor) Compact(ctx context.Context, _ table.ID, _ table.Root, _ func() string, _ []table.DataFile, tail []table.Record,
) (table.DataFile, error) {
	for _, r := range tail {
		h.bytes.Add(r.Writes[0].File.Length)
	}
	<-ctx.Done()
	return table.DataFile{}, ctx.Err()
}

// A compaction takes about five times its input, and a node must stay under 1 GiB on any machine.
func TestMoreCoresDoNotMakeCheckpointsTakeMoreMemory(t *testing.T) {
	defer func(cores int) { tuning.Cores = cores }(tuning.Cores)
	tuning.Cores = 64
	synctest.Test(t, func(t *testing.T) {
		compactor, snap := new(hungCompactor), table.Snapshot{ID: 1}
		m := New(Config{Node: new(distant), Compactor: compactor, Registerer: prometheus.NewRegistry()})
		for version := range uint64(32) {
			write := table.Write{Rows: 1, File: table.File{Length: m.Limits.PartBytes}}
			snap.Tail = append(snap.Tail, table.Record{Version: version + 1, Kind: table.Append, Writes: []table.Write{write}})
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() {
			parts, taken := m.Limits.parts(snap.Tail, 1)
			if err := m.archiveTail(ctx, &snap, 0, parts, taken, nil); !errors.Is(err, context.Canceled) {
				t.Error(err)
			}
		}()
		if synctest.Wait(); compactor.bytes.Load() == 0 || compactor.bytes.Load() > 48<<20 {
			t.Errorf("%d MiB are being compacted at once", compactor.bytes.Load()>>20)
		}
	})
}

func TestAVeryLargeVersionLeavesRoomForOtherTablesCheckpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		compactor := new(hungCompactor)
		m := New(Config{Node: new(distant), Compactor: compactor, Registerer: prometheus.NewRegistry()})
		for _, size := range []int64{1 << 30, 1} {
			snap := table.Snapshot{Tail: []table.Record{{Version: 1, Writes: []table.Write{{Rows: 1, File: table.File{Length: size}}}}}}
			parts, taken := m.Limits.parts(snap.Tail, 1)
			go func() { _ = m.archiveTail(t.Context(), &snap, 0, parts, taken, nil) }()
			synctest.Wait()
		}
		if compactor.bytes.Load() != 1<<30+1 {
			t.Error("the small one waits for the large one")
		}
	})
}
