package catalog

import (
	"time"

	"github.com/turntable-db/turntable/internal/sys/lru"
	"github.com/turntable-db/turntable/internal/table"
)

// A busy table's new record reaches a node's followers when its swap does, and again with the next check, and its lookups too.
// Each would decode thousands of writes, which was a seventh of all that a node allocated.

const (
	// Only a record of sharedFrom bytes is worth keeping. Those that are kept take up to decodedBytes.
	sharedFrom, decodedBytes = 2 << 10, 8 << 20
	decodedIdleLife          = time.Second
)

// decoded has the large records that readers have wanted last. It goes by the address of their bytes, which are never changed.
type decoded struct {
	*lru.Cache[*byte, table.Record]
}

func newDecoded() *decoded {
	return &decoded{lru.New[*byte, table.Record](lru.Config{Bytes: decodedBytes, MaxIdle: decodedIdleLife, Sweeps: true})}
}

// record returns one whose lists are shared, and must not be changed, unless d is nil.
func (d *decoded) record(stored []byte) (table.Record, error) {
	if d == nil || len(stored) < sharedFrom {
		return table.Unmarshal(stored, table.RecordFromProto)
	}
	if r, ok := d.Get(&stored[0]); ok {
		return r, nil
	}
	r, err := table.Unmarshal(stored, table.RecordFromProto)
	if err == nil {
		d.Add(&stored[0], r, int64(len(stored))+sizeOf([]table.Record{r}))
	}
	return r, err
}
