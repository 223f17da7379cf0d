package disk

import (
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// A pack can go only once checkpoints have stored all of its rows a second time. If packs took the room for that, the store would
// stay full for good. So the reserve grows with them. The store can't tell which packs are checkpointed already, and counts them all.

// PackBytes returns the size of all packs.
func (d *Disk) PackBytes() int64 { return d.packs.Load() }

// packBytes returns size if key names a pack, and otherwise 0.
func packBytes(key string, size int64) int64 {
	if table.IsPackOfAnyCluster(key) {
		return size
	}
	return 0
}

// reserveWith returns the space that Put leaves free once there are so many more bytes in packs.
func (d *Disk) reserveWith(more int64) int64 {
	return maintenanceReserve + store.ReserveFor(d.packs.Load()+more)
}
