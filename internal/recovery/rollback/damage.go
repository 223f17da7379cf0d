package rollback

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// Damage can keep a replay from making a version that a client may have been told of. Going on would give its number to another write.
// So the replay withholds that table, which then fails all requests until a restore has mended it or named the loss. The other tables go on.
// The name of a pack of many tables only narrows them down, so a few others may be withheld with them. journal/r5-replay-and-damage.md has the reasons.

const damageRemedy = "stop the nodes, and run `turntable restore --overwrite`"

// doubts is what a replay knows of the convoys that it may be unable to land.
type doubts struct {
	// ended is a revision up to which all lanes have ended, and have been replayed. Their convoys can't have been foreseen since.
	ended int64
	// damaged has the damaged packs that may have a convoy of a table, in a later lane.
	damaged map[table.ID][]inPack
}

type inPack struct {
	cursor table.Cursor // the table's last convoy there, or anyConvoy
	key    string
}

var anyConvoy = table.Cursor{Lane: table.Lane{RestoredIn: math.MaxUint32, Revision: math.MaxInt64}}

// doubtsAbout takes the keys of the damaged packs.
func (g *Guard) doubtsAbout(ctx context.Context, packs []string, before catalog.Standing, last catalog.LastSwap) (doubts, error) {
	d := doubts{damaged: map[table.ID][]inPack{}}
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
	allTables := sync.OnceValues(func() ([]table.ID, error) { return g.Catalog.TableIDs(ctx) })
	for _, key := range packs {
		tagged := table.ParseTag(key)
		for _, t := range tagged {
			if t.Last.Lane.RestoredIn = last.RestoredIn; t.Last.Lane.Revision > d.ended {
				d.damaged[t.Table] = append(d.damaged[t.Table], inPack{t.Last, key})
			}
		}
		if named, _ := table.ParsePosition(strings.TrimPrefix(key, table.PackPrefix)); tagged != nil || named.Revision <= d.ended {
			continue
		}
		ids, err := allTables()
		if err != nil {
			return d, err
		}
		for _, id := range ids {
			if table.MayHave(key, id) {
				d.damaged[id] = append(d.damaged[id], inPack{anyConvoy, key})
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
	var needed neededPacks
	for _, pack := range d.damaged[id] {
		if d.mayBeTold(pack.cursor, reached) {
			needed = append(needed, pack.key)
		}
	}
	if needed == nil {
		return nil
	}
	for _, c := range all {
		if d.mayBeTold(c.Cursor, head.Cursor) {
			needed = append(needed, c.Object)
		}
	}
	return needed
}

// neededPacks is the cause for a table that lacks nothing but sound packs. It has all that a replay needs, the damaged ones first.
type neededPacks []string

func (n neededPacks) Error() string { return n[0] + " is damaged" }

// unreplayed is the first version that a replay could not make.
type unreplayed struct {
	version uint64
	epoch   table.Epoch // the catalog's
	cause   error
}

// withhold also tells the store, so that a restore names the loss even if the catalog is lost first. The note lists any neededPacks,
// with which that restore loses nothing. A full store must not stop the other tables.
func (g *Guard) withhold(ctx context.Context, claim catalog.ReplayClaim, tables map[table.ID]unreplayed) error {
	for id, u := range tables {
		key := table.TailSpareKey(table.NewTailKey(id, u.epoch, u.version))
		needed, _ := errors.AsType[neededPacks](u.cause)
		err := g.Store.Put(ctx, key, []byte(strings.Join(needed, "\n")))
		if errors.Is(err, store.ErrFull) {
			err = g.Store.Put(ctx, key, nil)
		}
		if err != nil && !errors.Is(err, store.ErrFull) {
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
