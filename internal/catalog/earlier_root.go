package catalog

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// A reader may use a checkpoint's root only once the store has that checkpoint's stamp, and must then fetch its manifest.
// A busy table has a checkpoint every second, and those two waits would be most of its slowest reads.
//
// But a checkpoint changes no row, and on a busy table it is foreseen. So until the new root is ready, readers get the root before it,
// with a tail that goes on to the head. That shows them only what a replay or a restore makes again from the packs: the same
// versions with the same rows, whatever becomes of the checkpoint. See journal/r7-readers-and-checkpoints.md.

// earlierRootLife bounds how long that goes on. The table's owner soon drops its copies of the writes that it has archived.
const earlierRootLife = time.Second

// earlierRoot is a table as if its last checkpoints had done nothing. Readers share it, so it is replaced and never changed.
type earlierRoot struct {
	table.Snapshot
	bytes     int64
	until     time.Time
	successor *newRoot
}

// newRoot says whether the newest root is being waited for, and whether it can be used without a wait.
type newRoot struct{ awaited, ready atomic.Bool }

func (e *earlierRoot) isInUse() bool {
	return e != nil && !e.successor.ready.Load() && time.Now().Before(e.until)
}

// earlierRootAt returns the earlier root once k has been given s, or nil if readers must use s itself.
func (k *keptTail) earlierRootAt(s *table.Snapshot) *earlierRoot {
	checkpointed := s.Root.Manifest != k.Root.Manifest
	var e earlierRoot
	switch {
	case k.earlier.isInUse():
		e = *k.earlier
	case checkpointed:
		e = earlierRoot{Snapshot: k.Snapshot, bytes: k.bytes, until: time.Now().Add(earlierRootLife)}
		e.Tail = slices.Clip(e.Tail)
	default:
		return nil
	}
	continues := s.ID == e.ID && s.Head.Version-uint64(len(s.Tail)) == e.Head.Version
	if !continues || slices.ContainsFunc(s.Tail, needsItsRoot) || !differOnlyInArchive(e.Root, s.Root) {
		return nil
	}
	if checkpointed {
		if !slices.ContainsFunc(s.Tail, func(r table.Record) bool { return r.Change.Manifest == s.Root.Manifest }) {
			return nil
		}
		e.successor = new(newRoot)
	}
	e.Tail, e.Head, e.Epoch, e.bytes = append(e.Tail, s.Tail...), s.Head, s.Epoch, e.bytes+sizeOf(s.Tail)
	if n := len(s.Tail); n > 0 {
		e.Changed = max(e.Changed, min(s.Tail[n-1].Anchor, s.Changed))
	}
	return &e
}

func needsItsRoot(r table.Record) bool {
	foreseen := r.Anchor != 0
	return !foreseen || r.Kind != table.Append && r.Kind != table.Checkpoint
}

func differOnlyInArchive(a, b table.Root) bool {
	a.Manifest, a.Through, a.Unerased = b.Manifest, b.Through, b.Unerased
	return reflect.DeepEqual(a, b)
}

// ReadPromptly is Read for a reader of the newest rows, who has no interest in which files hold them. For a moment after
// a checkpoint it may return the root before that. If that root's objects are missing, the caller must use Read.
func (t *Tails) ReadPromptly(ctx context.Context, name string, after uint64) (table.Snapshot, error) {
	return t.read(ctx, name, after, true)
}

// EarlierRootReads returns how often ReadPromptly has spared a reader the wait for a checkpoint.
func (t *Tails) EarlierRootReads() int64 { return t.earlierReads.Load() }

// promptSnapshot returns the snapshot that a reader of the versions above after can use soonest.
func (t *Tails) promptSnapshot(k *keptTail, after uint64) table.Snapshot {
	if e := k.earlier; e.isInUse() && (&keptTail{Snapshot: e.Snapshot}).serves(after) {
		t.earlierReads.Add(1)
		return e.Snapshot
	}
	return k.Snapshot
}

// prepareRoot starts to fetch a new root's manifest, if a reader of the versions above after needs it.
// It also does the waiting that the readers of an earlier root are spared.
func (t *Tails) prepareRoot(k *keptTail, after uint64) {
	var waits sync.WaitGroup
	if root := k.Root; after < root.Through && root.Manifest != k.manifest {
		k.manifest = root.Manifest
		waits.Go(func() { t.prefetch(root) })
	}
	if e, revision := k.earlier, k.Changed; e != nil && !e.successor.awaited.Swap(true) {
		go func() {
			_ = t.show(Showing(context.Background()), revision) // The readers meet any error themselves.
			waits.Wait()
			e.successor.ready.Store(true)
		}()
	}
}

// heldBytes is the size of the records. An earlier root has all of them, and more.
func (k *keptTail) heldBytes() int64 {
	if k.earlier != nil {
		return k.earlier.bytes
	}
	return k.bytes
}
