package rollback

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// Damage can keep a replay from making a version that a client may have been told of. Going on would give its number to another write.
// So the replay withholds that table, which then fails all requests until a restore has named the loss. The other tables go on.
// If it can't tell which tables a damaged pack had, it refuses the catalog and changes nothing. journal/r5-replay-and-damage.md has the reasons.

const damageRemedy = "stop the nodes, and run `turntable restore --overwrite`"

// doubts is what a replay knows of the convoys that it may be unable to land.
type doubts struct {
	// ended is a revision up to which all lanes have ended, and have been replayed. Their convoys can't have been foreseen since.
	ended int64
	// damaged has each table's last convoy in a damaged pack, if that is of a later lane.
	damaged map[table.ID]inPack
}

type inPack struct {
	cursor table.Cursor
	key    string
}

// doubtsAbout takes the keys of the damaged packs.
func (g *Guard) doubtsAbout(ctx context.Context, packs []string, before catalog.Standing, last catalog.LastSwap) (doubts, error) {
	d := doubts{damaged: map[table.ID]inPack{}}
	if before.Claim.By == 0 { // Otherwise the last history has begun with a replay that is still to be finished.
		view, err := g.Catalog.View(ctx)
		if err != nil {
			return d, err
		}
		// A foreseen write's origin is a member whose join is stamped. So none can have followed a clean stop.
		if d.ended = last.Lineage.Last().Revision; len(view.Members) == 0 {
			d.ended = math.MaxInt64
		}
	}
	for _, key := range packs {
		tagged := table.ParseTag(key)
		if named, _ := table.ParsePosition(strings.TrimPrefix(key, table.PackPrefix)); tagged == nil && named.Revision > d.ended {
			return d, fmt.Errorf("%w, or may be: %s is damaged, and may have acknowledged writes that the catalog lacks; put that pack back, or %s",
				catalog.ErrRewound, key, damageRemedy)
		}
		for _, t := range tagged {
			if t.Last.Lane.RestoredIn = last.RestoredIn; d.mayBeTold(t.Last, d.damaged[t.Table].cursor) {
				d.damaged[t.Table] = inPack{t.Last, key}
			}
		}
	}
	return d, nil
}

// mayBeTold reports whether a convoy comes after a cursor, and may have been foreseen in a swap that the catalog has forgotten.
func (d doubts) mayBeTold(convoy, after table.Cursor) bool {
	return convoy.Lane.Revision > d.ended && convoy.Compare(after) > 0
}

// cause returns why a table must be withheld, or nil. next is those of its convoys that follow its head, and failure is why not all were judged.
func (d doubts) cause(id table.ID, head *table.Record, next, all []table.Convoy, failure error) error {
	if failure != nil && slices.ContainsFunc(all, func(c table.Convoy) bool { return d.mayBeTold(c.Cursor, head.Cursor) }) {
		return failure
	}
	reached := head.Cursor
	if n := len(next); n > 0 {
		reached = next[n-1].Cursor
	}
	if pack := d.damaged[id]; d.mayBeTold(pack.cursor, reached) {
		return fmt.Errorf("%s is damaged", pack.key)
	}
	return nil
}

// unreplayed is the first version that a replay could not make.
type unreplayed struct {
	version uint64
	epoch   table.Epoch // the catalog's
	cause   error
}

// withhold also tells the store, so that a restore names the loss even if the catalog is lost first. A full store must not stop the other tables.
func (g *Guard) withhold(ctx context.Context, claim catalog.ReplayClaim, tables map[table.ID]unreplayed) error {
	for id, u := range tables {
		if err := g.Store.Put(ctx, table.TailSpareKey(table.NewTailKey(id, u.epoch, u.version)), nil); err != nil && !errors.Is(err, store.ErrFull) {
			return err
		}
		reason := fmt.Sprintf("it may lack acknowledged writes, since its last packs could not be replayed (%v); %s", u.cause, damageRemedy)
		if done, err := g.Catalog.Withhold(ctx, claim, id, reason); !done {
			return cmp.Or(err, errOvertaken)
		}
		g.Log.Error("refusing all requests for a table", "id", id, "reason", reason)
	}
	return nil
}
