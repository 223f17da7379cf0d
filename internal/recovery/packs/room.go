package packs

import "github.com/turntable-db/turntable/internal/store"

// Room is that of the main store. Its reserve grows only with its own packs, so what the pack stores' will need there is taken off.
func (r *routed) Room() int64 {
	var copies int64
	for _, z := range r.packs.view.Load().zones {
		if !z.away.Load() { // What it last said would otherwise count for as long as it is away.
			copies += z.PackBytes()
		}
	}
	owed := store.ReserveFor(copies/Copies) - store.LeastReserve
	return max(store.Room(r.Store)-owed, 0)
}
