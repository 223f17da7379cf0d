// Package backup saves the catalog to a file, and brings a lost catalog back.
//
// A backup cannot simply be put back: within minutes garbage collection deletes the packs that it
// refers to, and later its data files. But it deletes only what a newer manifest has replaced,
// and a manifest describes a table completely. So Restore rolls each table forward to its newest
// manifest, and takes from the backup only what that lacks. A backup never goes stale.
// The version log has the versions that came after both (log.go), and the settings log has the tokens (settings.go). A backup or a catalog that comes from
// a restore on another copy of the store is passed over (lineage.go).
//
// A restore first only reads. It chooses each table's newest state (roll.go), and looks in the store for all
// that this would leave out (table.go, notes.go, deletes.go, packs.go), and asks how new the store is (evidence.go).
// If anything is missing, it stops there
// unless the operator accepts the loss. Then it sets aside what it leaves out (aside.go), gives up just the lost
// rows (repair.go), and fills the catalog.
package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// Backup is what a catalog held. Each table is as one atomic read found it; nothing ties
// one table to another, so they need not be of the same instant.
type Backup struct {
	Cluster string
	Time    time.Time
	Format  table.Format // the cluster's
	Tables  []table.Snapshot
	// LastTable is the highest id that the catalog had given to a table.
	LastTable table.ID
	Settings  map[string][]byte

	// A backup of an earlier release has none of the fields below.

	// Position is the catalog's when the reading began.
	Position table.Position
	// Quiet says that no node was a member, so that no write was under way.
	Quiet bool
	// RestoredIn is the epoch of the catalog's last restore, or 0.
	RestoredIn table.Epoch
	Groups     int
	Traces     []string // see catalog.Client.Traces
	// Unreadable is the tables that are missing here because the catalog's copy of them is damaged.
	Unreadable []table.ID
	// Packs, unless it is nil, has the table.Digest of the key of each recent pack that was stored before the backup. See ListPacks.
	Packs map[uint64]bool
	// History had made all that the backup holds by its swap at the revision LastSwap.
	History  table.History
	LastSwap int64
	// SettingsRevision says how far Settings goes in the settings log. It is 0 before the first change since format 5 or the last restore.
	SettingsRevision int64
}

// maxTakes is how often a backup begins again because nodes have begun a new history.
const maxTakes = 5

// Take reads a backup. Nodes may be writing meanwhile. It is all of one restore and one history, since a restore
// goes by those to decide what the store can add.
func Take(ctx context.Context, c *catalog.Client) (*Backup, error) {
	for range maxTakes {
		restore, history, err := c.Life(ctx)
		if err != nil {
			return nil, err
		}
		b, failure := take(ctx, c)
		switch restoreNow, historyNow, err := c.Life(ctx); {
		case err != nil:
			return nil, cmp.Or(failure, err)
		case restoreNow != restore:
			return nil, errors.New("the catalog has been restored while it was being read, so nothing was saved: run this again")
		case historyNow == history:
			return b, failure
		}
	}
	return nil, errors.New("nodes keep starting while the catalog is being read, so nothing was saved: run this again")
}

func take(ctx context.Context, c *catalog.Client) (*Backup, error) {
	state, err := c.State(ctx)
	if err != nil {
		return nil, err
	}
	if state.Cluster == "" {
		return nil, errors.New("the catalog is empty: no node has ever started on it")
	}
	b := &Backup{Cluster: state.Cluster, Time: time.Now(), Position: state.Position, LastTable: state.LastTable}
	ids, err := c.TableIDs(ctx)
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		switch t, err := c.ReadID(ctx, id, 0); {
		case err == nil:
			b.Tables = append(b.Tables, t)
		case errors.Is(err, catalog.ErrUnreadable):
			b.Unreadable = append(b.Unreadable, id)
		case !errors.Is(err, table.ErrNotFound): // or else it has just been erased
			return nil, err
		}
		b.LastTable = max(b.LastTable, id)
	}
	if b.Settings, b.SettingsRevision, err = c.SettingsAndRevision(ctx, ""); err != nil {
		return nil, err
	}
	view, err := b.takeTheRest(ctx, c)
	if err != nil {
		return nil, err
	}
	last, err := c.LastSwap(ctx)
	if err != nil {
		return nil, err
	}
	b.History, b.LastSwap = last.Lineage.Current(), last.Revision
	after, err := c.State(ctx)
	if err == nil && after.Cluster != state.Cluster {
		return nil, errors.New("the catalog has been emptied while it was being read, so nothing was saved")
	}
	b.Quiet = len(view.Members) == 0 && after.Position == state.Position
	return b, err
}

// TakeSettings reads a backup of a cluster without its tables and tokens, and without anything that says when it was taken.
// It has only what a cluster in another store can use, and what that store may hold.
func TakeSettings(ctx context.Context, c *catalog.Client, cluster string) (b *Backup, err error) {
	b = &Backup{Cluster: cluster, Time: time.UnixMicro(0)}
	if b.Settings, err = c.SettingsButTokens(ctx); err != nil {
		return nil, err
	}
	maps.DeleteFunc(b.Settings, func(key string, _ []byte) bool {
		return key == catalog.GraveKeySetting || key == table.PackStoresSetting || isOfOneStore(key)
	})
	_, err = b.takeTheRest(ctx, c)
	return b, err
}

// isOfOneStore reports whether no restore keeps a setting, because it tells of the store as it was before.
func isOfOneStore(setting string) bool {
	return strings.HasPrefix(setting, publicationSettings) || strings.HasPrefix(setting, table.MainStoreSettings)
}

// takeTheRest follows the tables and the settings.
func (b *Backup) takeTheRest(ctx context.Context, c *catalog.Client) (view member.View, err error) {
	if b.Traces, err = c.Traces(ctx); err != nil {
		return view, err
	}
	if err := c.AddNameSets(ctx, b.Settings); err != nil {
		return view, err
	}
	if b.Groups, err = c.Groups(ctx); err != nil {
		return view, err
	}
	// Read last, so that nothing in the backup is newer.
	view, err = c.View(ctx)
	b.Format, b.RestoredIn = view.Format, restoredIn(view.Issued)
	return view, err
}

// position is Position, or for a backup of an earlier release the start of the epoch in which it was taken.
func (b *Backup) position() table.Position {
	if b.Position == (table.Position{}) && len(b.Tables) > 0 {
		return table.Position{Epoch: b.Tables[0].Epoch}
	}
	return b.Position
}
