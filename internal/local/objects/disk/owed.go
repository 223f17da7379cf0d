package disk

import (
	"path"
	"sync"
	"sync/atomic"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// A pack can go only once checkpoints have stored all of its rows a second time. If packs took the room for that, the store would
// stay full for good. So the reserve grows with them. The store can't tell which packs are checkpointed already, and counts them all.

// packSizes counts the bytes in the packs that the index has.
type packSizes struct {
	all       atomic.Int64
	mu        sync.Mutex
	byCluster map[string]int64 // by the folder of a cluster's prefix, which is "." if it has none
}

func (p *packSizes) add(key string, size int64) {
	if size = packBytes(key, size); size == 0 {
		return
	}
	p.all.Add(size)
	cluster := path.Dir(path.Dir(path.Dir(key)))
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byCluster == nil {
		p.byCluster = map[string]int64{}
	}
	if p.byCluster[cluster] += size; p.byCluster[cluster] == 0 {
		delete(p.byCluster, cluster)
	}
}

// PackBytes returns the size of the packs of the cluster that a key belongs to.
func (d *Disk) PackBytes(key string) int64 {
	d.packs.mu.Lock()
	defer d.packs.mu.Unlock()
	for folder := path.Dir(key); folder != key; key, folder = folder, path.Dir(folder) {
		if size, found := d.packs.byCluster[folder]; found {
			return size
		}
	}
	return 0
}

// packBytes returns size if key names a pack, and otherwise 0.
func packBytes(key string, size int64) int64 {
	if table.IsPackOfAnyCluster(key) {
		return size
	}
	return 0
}

// reserveWith returns the space that Put leaves free once there are so many more bytes in packs.
func (d *Disk) reserveWith(more int64) int64 {
	return maintenanceReserve + store.ReserveFor(d.packs.all.Load()+more)
}
