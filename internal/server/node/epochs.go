package node

import (
	"context"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// A node ends an epoch once it has watched it for an epoch's length (see tendCatalog), which none
// may live to do while all keep restarting. So a young node notes in the catalog how old the epoch
// is at least, and the next one counts on from there.
//
// That shortens no epoch. A note was true before it was written, and its reader adds only the time
// since it has read it, so no moment counts twice. No two clocks are compared. Time in which no
// node watches is not counted, and a note that is lost or overwritten only makes the epoch longer.

const (
	// youngEpochs is for how long a node does this. An older one has seen its epoch begin.
	youngEpochs   = 2
	notesPerEpoch = 30
	minNoteGap    = 100 * time.Millisecond
)

// epochCatalog is what relayEpochs needs of *catalog.Client.
type epochCatalog interface {
	EpochAge(ctx context.Context, e table.Epoch) (time.Duration, error)
	NoteEpochAge(ctx context.Context, e table.Epoch, age time.Duration) error
	AdvanceEpoch(ctx context.Context, from table.Epoch) error
}

// relaysEpochs spares the catalog the notes of all nodes but one, and of a cluster that no node has ever left.
func (n *Node) relaysEpochs() bool {
	view := &n.writes.Status().View
	return int(view.Issued) > len(view.Members) && n.ownsClusterJobs()
}

// relayEpochs returns once the node is no longer young. A call that fails is only a delay.
func relayEpochs(ctx context.Context, c epochCatalog, length time.Duration, current func() table.Epoch, onDuty func() bool) {
	var (
		epoch table.Epoch
		began time.Time // epoch began no later
	)
	for until := time.Now().Add(youngEpochs * length); time.Now().Before(until); {
		if now := current(); now != epoch {
			if age, err := c.EpochAge(ctx, now); err == nil {
				epoch, began = now, time.Now().Add(-age)
			}
		}
		if epoch != 0 && onDuty() {
			if age := time.Since(began); age >= length {
				_ = c.AdvanceEpoch(ctx, epoch)
			} else {
				_ = c.NoteEpochAge(ctx, epoch, age)
			}
		}
		select {
		case <-time.After(max(length/notesPerEpoch, minNoteGap)):
		case <-ctx.Done():
			return
		}
	}
}
