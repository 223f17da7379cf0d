package write

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// A bare request is one that does not say which generation it is for. If it could be meant for a table that
// had the name before, it is refused, which changes nothing and so is right whichever table it was meant for.

// ErrWhichTable is that refusal.
var ErrWhichTable = errors.New("another table has had this name, and the request may be meant for that one")

// maxAsked bounds the former tables that one request asks at once.
const maxAsked = 8

// InFormerTables looks for a named write in the tables that had its table's name before. It returns the landings with
// the same digest, from when those tables had the name. Unless the write is bare, it returns only keys in renamed tables.
// After an error there may be more of them. A bare write that may be in a table which can't be asked is ErrWhichTable.
func (s *Service) InFormerTables(ctx context.Context, w Write, bare bool) ([]Earlier, error) {
	mayRepeat := w.Name.Kind == table.ByKey || bare && w.Name.Kind == table.ByProducer
	if !mayRepeat {
		return nil, nil
	}
	all, err := s.tenures(ctx, &w)
	if neverPassedOn := len(all.Tables) == 0 && all.Forgotten.At.IsZero(); err != nil || neverPassedOn {
		return nil, err
	}
	var since table.Epoch // Sequences are remembered for ever.
	if w.Name.Kind == table.ByKey {
		since = max(w.Began, table.KeyEpochs) - table.KeyEpochs
	}
	former := slices.DeleteFunc(newestFirst(all, w.Table), func(id table.ID) bool { return all.Tables[id].ClosedAt(since) })
	found, erased := make([]Earlier, len(former)), make([]bool, len(former))
	var group errgroup.Group
	group.SetLimit(maxAsked)
	for i, id := range former {
		w := w // Only this copy goes to the heap, and most writes do not get here.
		group.Go(func() (err error) {
			found[i], err = s.askFormer(ctx, w, id, bare)
			if erased[i] = errors.Is(err, ErrErased); erased[i] {
				return nil
			}
			return err
		})
	}
	err = group.Wait()
	if found = slices.DeleteFunc(found, func(e Earlier) bool { return e.Version == 0 }); len(found) > 0 || err != nil || !bare {
		return found, err
	}
	_, returned := all.Tables[w.Table]
	if i := slices.Index(erased, true); i >= 0 && mayBeInErased(&w, all.Tables[former[i]]) {
		return nil, s.checkGoneOn(ctx, w, loss{released: all.Tables[former[i]], returned: returned}, former[:i])
	}
	// A restore marks all names where it could not search a history to its start. It searches past the keys' life, so that mark concerns sequences.
	marked := all.Evicted || w.Name.Kind == table.ByProducer && !all.Forgotten.At.IsZero()
	if marked && !all.Forgotten.Epoch.ClosedAt(since) {
		var lost loss // A restore's mark has the restore's epoch, and every number that was used before that must still count.
		if all.Evicted || returned {
			lost = loss{released: all.Forgotten.Epoch, returned: true}
		}
		return nil, s.checkGoneOn(ctx, w, lost, former)
	}
	return nil, nil
}

// mayBeInErased is false for a key that was first seen after its table's keys had run out, which they have by its erasure.
func mayBeInErased(w *Write, released table.Epoch) bool {
	return w.Name.Kind == table.ByProducer || w.Began < released+table.NameEpochs
}

// producerIn is a producer that writes to one table.
type producerIn struct {
	tenure
	producer string
}

// loss is what is known of a former table that can't be asked.
type loss struct {
	released table.Epoch // in which it gave the name up
	returned bool        // the table in which a lower number is sought may have had the name before it, too
}

// checkGoneOn is for a bare write that a lost table may have. later are the former tables that had the name after that one.
// It passes a write that the present table knows, and one whose producer has used a lower number since the loss.
func (s *Service) checkGoneOn(ctx context.Context, w Write, lost loss, later []table.ID) error {
	key, numbered := producerIn{tenure{w.Table, w.Generation}, w.Name.Key}, w.Name.Kind == table.ByProducer
	if lowest, ok := s.goneOn.Get(key); ok && numbered && lowest <= w.Name.Sequence {
		return nil
	}
	if numbered {
		for _, id := range append([]table.ID{w.Table}, later[:min(len(later), maxAsked)]...) {
			if lower, err := s.lowerSequence(ctx, id, &w, lost); errors.Is(err, ErrErased) && id != w.Table {
				continue // A copy from before its erasure has shown that it lacks the write.
			} else if err != nil {
				return fmt.Errorf("%w: %v", table.ErrUnavailable, err) //nolint:errorlint // whatever it was, it is no fault of the write
			} else if lower != 0 {
				key.producer = strings.Clone(key.producer)
				s.goneOn.Add(key, lower, int64(2*formerBytes+len(key.producer)))
				return nil
			}
		}
	}
	if taken, err := s.Taken(&table.Snapshot{ID: w.Table, Root: table.Root{Generation: w.Generation}}, w.Name); taken || err != nil {
		return err
	}
	return ErrWhichTable
}

// lowerSequence returns a number below w's that its producer has used in a table since the loss, or 0.
func (s *Service) lowerSequence(ctx context.Context, id table.ID, w *Write, lost loss) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	snap, err := s.tails.Get(ctx, id, func() (table.Snapshot, error) { return s.readID(s.ctx, id, 0) })
	if err != nil {
		return 0, err
	}
	lower, version, err := s.landingBefore(ctx, &snap, w.Name)
	if err != nil || version == 0 {
		return 0, err
	}
	// The catalog keeps only a table's last hold on a name, so any former table may have had an earlier one.
	if id != w.Table && lost != (loss{}) {
		lost.returned = true
	}
	if since, err := s.isSinceLoss(ctx, &snap, version, w.TableName, lost); err != nil || !since {
		return 0, err
	}
	return lower, nil
}

// landingBefore returns a number below name's that its producer has used in a table, and its version, or zeros.
// That is the latest in the tail, or else the nearest.
func (s *Service) landingBefore(ctx context.Context, snap *table.Snapshot, name table.Name) (sequence, version uint64, _ error) {
	for _, record := range slices.Backward(snap.Tail) {
		for _, w := range record.Writes {
			if w.Name.Kind == name.Kind && w.Name.Key == name.Key && w.Name.Sequence < name.Sequence {
				return w.Name.Sequence, record.Version, nil
			}
		}
	}
	last, err := s.config.Archive.LastSequenceUpTo(ctx, *snap, name.Key, max(name.Sequence, 1)-1)
	if err != nil || last == 0 {
		return 0, 0, err
	}
	names, err := s.config.Archive.Names(ctx, snap.Root)
	if err != nil {
		return 0, 0, err
	}
	name.Sequence = last
	landing, _, err := names.Lookup(ctx, name)
	return last, landing.Version, err
}

// maxVersionsSearched bounds a search of a table's history for the version that gave it its name.
const maxVersionsSearched = 1 << 14

// isSinceLoss reports whether one of a table's versions came after a lost table had given a name up. One from before the table
// last got that name may not have, as when a rotation was undone. The epochs tell, unless the two are close.
func (s *Service) isSinceLoss(ctx context.Context, snap *table.Snapshot, version uint64, name string, lost loss) (bool, error) {
	if neverRenamed := snap.Root.Generation == 0; neverRenamed || lost == (loss{}) {
		return true, nil
	}
	for record, err := range s.config.Archive.History(ctx, *snap, version-1) {
		switch getsName := record.Kind == table.RenameTable || record.Kind == table.UndropTable; {
		case errors.Is(err, table.ErrExpired), archive.IsDamage(err), record.Version > version+maxVersionsSearched:
			return !lost.returned, nil
		case err != nil:
			return false, err
		case record.Version == version && lost.released.ClosedAt(record.Epoch):
			return true, nil
		case getsName && record.Change.Name == name:
			return false, nil
		}
	}
	return true, nil
}

// Refusal is the answer to a request of which InFormerTables has found e. That may be its first attempt, or another request with the
// same bytes: producers start again from 1 in a new table, and a job loads the same rows under the same key. So neither success would be true.
func (e Earlier) Refusal(bare bool) error {
	reason := table.ErrNameReused
	if bare {
		reason = ErrWhichTable
	}
	return formerLanding{reason, e}
}

type formerLanding struct {
	reason error
	Earlier
}

func (f formerLanding) Unwrap() error { return f.reason }

func (f formerLanding) Error() string {
	return fmt.Sprintf("the same request has landed in version %d of a table that had this name before, so a repeat has nothing left to do", f.Version)
}

// newestFirst returns the tables other than present that are known to have had a name.
func newestFirst(all catalog.Tenures, present table.ID) []table.ID {
	ids := slices.SortedFunc(maps.Keys(all.Tables), func(a, b table.ID) int {
		return cmp.Or(cmp.Compare(all.Tables[b], all.Tables[a]), cmp.Compare(b, a))
	})
	return slices.DeleteFunc(ids, func(id table.ID) bool { return id == 0 || id == present })
}

func (s *Service) askFormer(ctx context.Context, w Write, id table.ID, bare bool) (Earlier, error) {
	if w.Name.Kind == table.ByProducer {
		if lacks, err := s.surelyLacks(ctx, &w, id); lacks || err != nil {
			return Earlier{}, err
		}
	}
	snap, err := s.readID(ctx, id, catalog.NoTail)
	// A client that has started again asks for the present generation, and may then repeat a key with it.
	renamedKey := w.Name.Kind == table.ByKey && snap.Root.Dropped == 0
	if err != nil || !(renamedKey || bare) {
		return Earlier{}, err
	}
	earlier, err := s.ask(w, &snap)
	if errors.Is(err, table.ErrUnavailable) && snap.Root.Dropped != 0 {
		return Earlier{}, fmt.Errorf("%w. The write may be a repeat, and was being looked for in the dropped table with id %d, which had this name. "+
			"If this goes on, run `turntable verify`", err, id)
	} else if err != nil || earlier.Version == 0 {
		return Earlier{}, err
	}
	name, err := s.nameAt(ctx, id, earlier.Version)
	if errors.Is(err, table.ErrNameReused) {
		return earlier, nil // It may have had the name, which is enough for a refusal.
	}
	if err != nil || name != w.TableName {
		return Earlier{}, err
	}
	return earlier, nil
}

// succession is a former table, and the one that has its name now.
type succession struct {
	former  table.ID
	present tenure
}

// pastTable is a former table as it was at some time after it gave the name up. So it has all that landed under that name.
type pastTable struct {
	erased bool
	root   table.Root
	tail   map[table.Name]table.Landing // the digests of the numbered writes that root's dedup index lacks
}

// A pastTable takes about pastTableBytes, and formerBytes for each column and each write besides their names.
const pastCacheBytes, pastTableBytes = 32 << 20, 512

func (s *Service) past(ctx context.Context, key succession) (*pastTable, error) {
	if past, ok := s.pasts.Get(key); ok {
		return past, nil
	}
	snap, err := s.readID(ctx, key.former, 0)
	if err != nil && !errors.Is(err, ErrErased) {
		return nil, err
	}
	past := &pastTable{erased: err != nil, root: snap.Root, tail: map[table.Name]table.Landing{}}
	size := pastTableBytes + snap.Root.Schema.Width()*formerBytes
	for _, record := range snap.Tail {
		for _, w := range record.Writes {
			if w.Name.Kind == table.ByProducer {
				past.tail[w.Name] = table.Landing{Digest: w.Digest, Attempt: w.Attempt}
				size += formerBytes + len(w.Name.Key)
			}
		}
	}
	s.pasts.Add(key, past, int64(size))
	return past, nil
}

// surelyLacks spares the catalog and the holder most questions about sequences, which go on for as long as the former table exists.
func (s *Service) surelyLacks(ctx context.Context, w *Write, id table.ID) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	key := succession{id, tenure{w.Table, w.Generation}}
	past, err := s.past(ctx, key)
	if err != nil || past.erased {
		return false, cmp.Or(err, ErrErased)
	}
	if landing, has := past.tail[w.Name]; has {
		return s.surelyDiffers(w, landing), nil
	}
	if names, err := s.config.Archive.Names(ctx, past.root); err == nil {
		if landing, has, err := names.Lookup(ctx, w.Name); err == nil {
			return !has || s.surelyDiffers(w, landing), nil
		}
	}
	s.pasts.Remove(key) // Its files may have been replaced and collected.
	return false, nil
}

// CheckOnlyTable returns ErrWhichTable if a table other than this one may have had a canonical name.
// A version's number in a bare request could then be that table's.
func (s *Service) CheckOnlyTable(ctx context.Context, name string, id table.ID, generation uint64) error {
	all, err := s.tenures(ctx, &Write{Table: id, TableName: name, Generation: generation})
	if forgotten := !all.Forgotten.At.IsZero(); forgotten || len(newestFirst(all, id)) > 0 {
		return ErrWhichTable
	}
	return err
}
