package node

import (
	"context"
	"time"

	"github.com/turntable-db/turntable/internal/recovery/backup"
	"github.com/turntable-db/turntable/internal/recovery/settingslog"
	"github.com/turntable-db/turntable/internal/table"
)

// revocationWait is how long a revocation waits for the settings log, before it makes do with a note that even a full store takes.
const revocationWait = 2 * time.Second

// logSettings makes changes to the tokens wait until they would outlive the catalog.
func (n *Node) logSettings(notes backup.Notes) {
	n.settings = settingslog.New(n.ctx, settingslog.Config{
		Catalog: n.catalog, Store: notes.Store, Key: n.config.Trust.SettingsKey(), AwaitStamp: n.writes.AwaitStamp, Log: n.log,
	})
	n.keyring.AwaitLog, n.keyring.AwaitStamp = n.settings.Await, n.writes.AwaitStamp
	n.keyring.NoteRevocation = func(hash string) error {
		ctx, cancel := context.WithTimeout(n.ctx, revocationWait)
		defer cancel()
		if n.settings.Flush(ctx) == nil {
			return nil
		}
		return notes.Revoked(n.ctx, hash)
	}
}

// logNamespace has the store keep the namespace that a table has left, which may now be empty.
func (n *Node) logNamespace(ctx context.Context, name string) {
	if namespace, _ := table.SplitName(name); namespace != table.DefaultNamespace {
		n.flushSettings(ctx)
	}
}

// flushSettings is for changes that need not wait for the settings log. After a failure the next flush stores them.
func (n *Node) flushSettings(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, revocationWait)
	defer cancel()
	_ = n.settings.Flush(ctx)
}

// logEnd does not insist on the settings log, since an erasure must go on in a full store.
func (n *Node) logEnd(ctx context.Context, erased table.ID) error {
	if err := n.catalog.NoteEnd(ctx, erased); err != nil {
		return err
	}
	n.flushSettings(ctx)
	return nil
}

// epochLength keeps the epochs from getting shorter before the settings log says so. A restore would count them at their former length.
func (n *Node) epochLength() time.Duration {
	length := n.config.EpochLength
	if !n.settings.Flushed() {
		for _, era := range n.catalog.Calendar() {
			length = max(length, era.Length)
		}
	}
	return length
}
