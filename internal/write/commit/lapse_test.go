package commit

import (
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// agedNames is an archive of one version, which landed in epoch 1.
type agedNames struct{}

func (agedNames) MayHold(table.Name) bool { return true }

func (agedNames) ForgottenIn(e table.Epoch) uint64 {
	if e > 1+table.KeyEpochs {
		return 1
	}
	return 0
}

func TestAWriteIsNotRefusedForAKeyThatMayBeForgottenWhileItCanLand(t *testing.T) {
	first := table.Write{Name: table.Name{Kind: table.ByKey, Key: "used"}, Digest: 1}
	record := table.Record{Version: 1, Epoch: 1, Kind: table.Append, Writes: []table.Write{first}}
	inTail, inArchive := &tableCopy{root: scansRoot}, &tableCopy{root: archivedRoot(1)}
	inTail.index.remember(&record)
	inArchive.index.adoptOlder(inArchive.root, agedNames{})
	for _, c := range []struct {
		epoch  table.Epoch
		digest uint64
		want   Outcome
	}{
		{1 + table.NameEpochs, 2, NameReused},
		{table.KeyEpochs - table.OpenEpochs, 2, Forgotten},
		{10 * table.KeyEpochs, 2, Forgotten},
		{10 * table.KeyEpochs, 1, Duplicate},
	} {
		for _, held := range []*tableCopy{inTail, inArchive} {
			w := &waiting{Entry: Entry{Epoch: c.epoch, Change: table.Change{Kind: table.Append}}, own: archived{1, table.Landing{Version: 1, Digest: 1}}}
			w.Write = table.Write{Name: first.Name, Digest: c.digest, Attempt: table.Attempt{Origin: 1, Serial: 1}}
			if got := (&judge{env: new(env), tableCopy: held}).onRepeat(w).outcome; got != c.want {
				t.Errorf("%+v has the outcome %d, with %d versions archived", c, got, held.root.Through)
			}
		}
	}
}

// This shows an open bug, and is skipped for as long as it does. Only the holder knows that it has passed the repeat's convoy.
// If the next holder lands a checkpoint outside the lane, and that forgets the key, a replay finds nothing against the repeat.
func TestAVeryLateRepeatIsExpectedToBeReplayedAfterItWasCalledADuplicate(t *testing.T) {
	r := newRig(t, Shared)
	repeat := r.write(scans, func(e *Entry) { e.Write.Name = table.Name{Kind: table.ByKey, Key: "used"} })
	held := &tableCopy{root: archivedRoot(1)}
	held.index.adoptOlder(held.root, agedNames{})
	w := &waiting{Entry: repeat, own: archived{1, table.Landing{Version: 1, Digest: repeat.Write.Digest}}}
	w.Epoch = 10 * table.KeyEpochs
	answer := (&judge{env: new(env), tableCopy: held}).onRepeat(w).outcome

	r.store(scans, archivedRoot(1), appended(r.write(scans).Write))
	forgotten := func(table.Root) (table.OlderNames, LookupFunc, error) { return noNames{}, nil, nil }
	versions, err := Replay{Table: new(r.stored[scans]), Convoys: []table.Convoy{convoyOf(5, 1, repeat)}, Names: forgotten}.Versions()
	if err == nil && answer == Duplicate && len(versions) == 1 {
		t.Skip("it was called a duplicate, and a replay lands it")
	}
	t.Errorf("it has the outcome %d, and a replay makes %d versions (%v): if the bug is gone, take it off the known issues", answer, len(versions), err)
}

func TestARestoresReplayForgetsTheKeysThatAReplayedCheckpointHasForgotten(t *testing.T) {
	r := newRig(t, Shared)
	first := r.write(scans, func(e *Entry) { e.Write.Name = table.Name{Kind: table.ByKey, Key: "used"} })
	later := r.write(scans, func(e *Entry) { e.Write.Name = first.Write.Name })
	checkpoint := r.write(scans, changing(table.Change{Kind: table.Checkpoint, Manifest: "without the key", Through: 1}))
	pointer := convoyOf(5, 1, checkpoint)
	pointer.Pointer, pointer.Entries[0] = true, checkpoint.Point(1)
	r.store(scans, scansRoot, appended(first.Write))
	none := func(table.Root) (table.OlderNames, LookupFunc, error) { return noNames{}, nil, nil }
	for _, restoring := range []bool{false, true} {
		replay := Replay{Table: new(r.stored[scans]), Convoys: []table.Convoy{pointer, convoyOf(5, 2, later)}, Names: none, Restoring: restoring}
		if versions, err := replay.Versions(); err != nil || len(versions) != 2 {
			t.Errorf("with Restoring %v, it makes %d versions: %v", restoring, len(versions), err)
		}
	}
}

func TestAReplayDoesNotLandACheckpointWhoseNameIsArchived(t *testing.T) {
	r := newRig(t, Shared)
	checkpoint := r.write(scans, changing(table.Change{Kind: table.Checkpoint, Manifest: "landed before", Through: 1}))
	pointer := convoyOf(5, 1, checkpoint)
	pointer.Pointer, pointer.Entries[0] = true, checkpoint.Point(1)
	r.store(scans, archivedRoot(1), appended(r.write(scans).Write))
	archived := func(table.Root) (table.OlderNames, LookupFunc, error) {
		return agedNames{}, func(table.Name) (table.Landing, error) {
			return table.Landing{Version: 1, Attempt: checkpoint.Write.Attempt}, nil
		}, nil
	}
	for _, restoring := range []bool{false, true} {
		replay := Replay{Table: new(r.stored[scans]), Convoys: []table.Convoy{pointer}, Names: archived, Restoring: restoring}
		if versions, err := replay.Versions(); err != nil || len(versions) != 0 {
			t.Errorf("with Restoring %v, it makes %d versions: %v", restoring, len(versions), err)
		}
	}
}
