package maintain

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// Packs can go only after checkpoints, and checkpoints need room. The bundled store keeps a reserve for them. In any other store
// that can fill up, the nodes keep that reserve themselves, as ballast: objects of random bytes that nothing refers to.
//
// When the store is full, the owner of the cluster's jobs stores a note and deletes the ballast. A node that sees the note refuses new rows
// and makes its checkpoints at once, so the room goes to those, and garbage collection can then delete the packs. The owner deletes the note
// once the ballast is back. All state is in the store, so any node can take over at any step, and none of it is needed for safety.

const (
	// leastBallast is the need below which there is none: a store that lacks so little is full of tables, and not of packs.
	leastBallast, mostBallast = 256 << 10, 1 << 30
	// The ballast grows by an eighth of what is needed at a time, within these bounds.
	leastPiece, mostPiece, piecesPerBallast = 64 << 10, 8 << 20, 8
	// checkpointOverhead allows for a table's manifest and its file's footer.
	checkpointOverhead = 16 << 10
	// releaseNote has the epoch in which the ballast was released, and its bytes. They are in the name since a full store takes only empty objects.
	releaseNote = table.BallastPrefix + "released-%d-%d"
)

// QuotaStore is what the ballast needs of the main *store.S3.
type QuotaStore interface {
	store.Store
	NeedsBallast() bool
	FullAnswers() uint64
	SetNoRoom(bool)
}

// ballast is one node's part in that.
type ballast struct {
	*Maintainer
	fullAnswers uint64 // as last seen
	// The node looks at the ballast once an epoch, and at every step until watchUntil, since a note may be about to come.
	nextLook, watchUntil time.Time
	// nextFill spaces out the owner's attempts to add to the ballast, or to put it back.
	nextFill time.Time
}

// stowed is what the store has under table.BallastPrefix.
type stowed struct {
	pieces, notes []string
	bytes         int64 // of the pieces
	// These two are from the notes.
	releasedIn    table.Epoch
	releasedBytes int64
}

func (m *Maintainer) tendBallast(ctx context.Context) {
	for b := (ballast{Maintainer: m}); sleep(ctx, max(m.EpochLength/haste, minTick)); {
		if m.Quota.NeedsBallast() && m.format().Allows(table.FormatBallast) {
			m.try("ballast", 0, func() error { return b.step(ctx) })
		} else {
			m.setMakingRoom(false)
		}
	}
}

func (b *ballast) step(ctx context.Context) error {
	now, answers := time.Now(), b.Quota.FullAnswers()
	refused := answers != b.fullAnswers
	if b.fullAnswers = answers; refused {
		b.watchUntil = now.Add(2 * b.EpochLength)
	}
	if !b.makingRoom.Load() && now.Before(b.nextLook) && now.After(b.watchUntil) {
		return nil
	}
	b.nextLook = now.Add(b.EpochLength)
	s, err := b.list(ctx)
	if err != nil {
		return err
	}
	released := len(s.notes) > 0
	// A note that no owner manages to delete must not stop the writes for good.
	making := released && b.sinceRelease(s) <= 2*b.releaseEpochs()
	if b.setMakingRoom(making); making && len(s.pieces) == 0 {
		b.hurryAll()
	}
	switch {
	case !OwnsClusterJobs(b.Node):
		return nil
	case released && len(s.pieces) > 0: // This is a step after the note, which has given the other nodes time to see it.
		return b.Quota.Delete(ctx, s.pieces)
	case released:
		return b.putBack(ctx, s)
	case refused && len(s.pieces) > 0:
		return b.releaseIfFull(ctx, s)
	}
	return b.grow(ctx, s.bytes)
}

func (b *ballast) list(ctx context.Context) (s stowed, _ error) {
	for o, err := range b.Quota.List(ctx, table.BallastPrefix, "") {
		if err != nil {
			return s, err
		}
		if _, err := fmt.Sscanf(o.Key, releaseNote, &s.releasedIn, &s.releasedBytes); err == nil {
			s.notes = append(s.notes, o.Key)
		} else if table.IsBallastKey(o.Key) { // What is not ours is left alone.
			s.pieces, s.bytes = append(s.pieces, o.Key), s.bytes+o.Size
		}
	}
	return s, nil
}

// sinceRelease returns the epochs since then. A note that is ahead of this node counts by its distance too: the catalog may have gone back.
func (b *ballast) sinceRelease(s stowed) table.Epoch {
	now := b.Node.Epoch()
	return max(now, s.releasedIn) - min(now, s.releasedIn)
}

// releaseEpochs is how long it may take until the tails have their checkpoints, and their packs are marked and deleted.
func (b *ballast) releaseEpochs() table.Epoch {
	return b.Limits.TailEpochs + table.OpenEpochs + 2*table.Epoch(b.Slowdown()) + b.Limits.PackGraceEpochs
}

// setMakingRoom says whether this node refuses new rows for the sake of checkpoints.
func (m *Maintainer) setMakingRoom(making bool) {
	m.Quota.SetNoRoom(making)
	if was := m.makingRoom.Swap(making); making && !was {
		m.Log.Warn("the store is full: new rows are refused while checkpoints use the ballast's room and old packs are deleted")
	} else if was && !making {
		m.Log.Info("new rows are sent to the store again")
	}
}

// hurryAll makes every tail's checkpoint due, however often it has failed for lack of room.
func (m *Maintainer) hurryAll() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for id, t := range m.tables {
		if !t.backlog.since.IsZero() {
			t.backlog.urgent, t.backoff, m.stirred[id] = true, backoff{}, t
		}
	}
}

// grow adds what the ballast lacks. It never shrinks it, since a load that has come once may come again.
func (b *ballast) grow(ctx context.Context, has int64) error {
	if has >= mostBallast || time.Now().Before(b.nextFill) {
		return nil
	}
	b.nextFill = time.Now().Add(time.Duration(float64(b.EpochLength) * (b.Slowdown() - 1.0/haste)))
	need, err := b.need(ctx)
	if err != nil || need < leastBallast {
		return err
	}
	if _, err = b.fill(ctx, need-has, pieceOf(need)); errors.Is(err, store.ErrFull) {
		return nil // The next step sees that refusal.
	}
	return err
}

// need estimates the room for a checkpoint of every tail, from the packs that are young enough to be in one.
func (b *ballast) need(ctx context.Context) (need int64, _ error) {
	now, tables := b.Node.Epoch(), b.lastID.Load()
	for o, err := range b.Quota.List(ctx, table.PackPrefix, table.PackPrefixOf(now-min(now, b.tailEpochs()))) {
		if err != nil {
			return 0, err
		}
		if need += store.WithSlack(o.Size); o.Size > 0 && tables > 0 {
			need, tables = need+checkpointOverhead, tables-1
		}
		if need >= mostBallast {
			return mostBallast, nil
		}
	}
	return need, nil
}

func pieceOf(ballast int64) int64 { return min(max(ballast/piecesPerBallast, leastPiece), mostPiece) }

// fill stores pieces until they have so many bytes, and returns those that it has stored.
func (b *ballast) fill(ctx context.Context, bytes, piece int64) (keys []string, _ error) {
	for ; bytes > 0; bytes -= piece {
		key, body := table.NewBallastKey(), make([]byte, piece)
		_, _ = rand.Read(body) // A store may compress its objects. Read never fails.
		if err := b.Quota.Put(ctx, key, body); err != nil {
			return keys, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// releaseIfFull tries one more piece first, since a refusal that has passed is no reason to stop the writes.
func (b *ballast) releaseIfFull(ctx context.Context, s stowed) error {
	if probe, err := b.fill(ctx, 1, pieceOf(s.bytes)); err == nil {
		return b.Quota.Delete(ctx, probe)
	} else if !errors.Is(err, store.ErrFull) {
		return err
	}
	b.nextFill = time.Time{}
	note := fmt.Sprintf(releaseNote, b.Node.Epoch(), s.bytes)
	err := b.Quota.Put(ctx, note, nil)
	// Some stores take not even an empty object. They get their room piece by piece, since packs may take it too.
	for i := 0; errors.Is(err, store.ErrFull) && i < len(s.pieces); i++ {
		if err = b.Quota.Delete(ctx, s.pieces[i:i+1]); err == nil {
			err = b.Quota.Put(ctx, note, nil)
		}
	}
	if err == nil {
		b.setMakingRoom(true)
	}
	return err
}

// putBack ends a release once the store has room for the ballast and for as much again in new packs. Only trying can tell that.
// If it still lacks that room when the old packs have gone, or should have, the ballast and the writes get half each of what there is.
func (b *ballast) putBack(ctx context.Context, s stowed) error {
	if time.Now().Before(b.nextFill) {
		return nil
	}
	waited := b.sinceRelease(s)
	// Trying would take the checkpoints' room. But one table that gets none must not stop the others for long.
	if waited < b.Limits.TailEpochs {
		heads, err := b.allHeads(ctx)
		if err != nil || slices.ContainsFunc(heads, func(head table.Snapshot) bool { return !settled(&head) }) {
			return err
		}
	}
	moreRoomComes := waited <= b.releaseEpochs() && b.mayHavePacks(ctx)
	bytes := min(s.releasedBytes, mostBallast)
	pieces, err := b.fill(ctx, 2*bytes, pieceOf(bytes))
	b.nextFill = time.Now().Add(b.EpochLength)
	if err != nil && moreRoomComes {
		if errors.Is(err, store.ErrFull) {
			err = nil
		}
		return errors.Join(err, b.Quota.Delete(ctx, pieces))
	}
	if err := b.Quota.Delete(ctx, append(pieces[len(pieces)/2:], s.notes...)); err != nil {
		return err
	}
	b.setMakingRoom(false)
	return nil
}

// mayHavePacks passes over the empty ones, which are probes.
func (b *ballast) mayHavePacks(ctx context.Context) bool {
	for o, err := range b.Quota.List(ctx, table.PackPrefix, "") {
		if err != nil || o.Size > 0 {
			return true
		}
	}
	return false
}
