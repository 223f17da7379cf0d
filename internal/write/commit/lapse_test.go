package commit

import (
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// agedNames is an archive of one version, which landed in epoch 1.
type agedNames struct{ lapse table.Epoch }

func (n agedNames) LapseOf(uint64) table.Epoch { return n.lapse }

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
			w := &waiting{terms: terms{Epoch: c.epoch, rareTerms: plainAppend}, own: archived{1, table.Landing{Version: 1, Digest: 1}}}
			w.Write = table.Write{Name: first.Name, Digest: c.digest, Attempt: table.Attempt{Origin: 1, Serial: 1}}
			if got := (&judge{env: new(env), tableCopy: held}).onRepeat(w).outcome; got != c.want {
				t.Errorf("%+v has the outcome %d, with %d versions archived", c, got, held.root.Through)
			}
		}
	}
}

// A holder judges a late repeat, and a replay judges it again after each checkpoint that could follow while its pack counts.
func TestAVeryLateRepeatThatWasCalledADuplicateIsNotReplayed(t *testing.T) {
	const lapse = 10 * table.KeyEpochs
	r := newRig(t, Shared)
	r.store(scans, archivedRoot(1), appended(r.write(scans).Write))
	for _, c := range []struct {
		began, epoch table.Epoch
		known        table.OlderNames // to the holder
		unseen       bool             // it has yet to load the names of the last checkpoint
		want         Outcome          // or 0 if it is admitted
	}{
		{lapse - 1, lapse - 1, agedNames{}, false, Duplicate},
		{lapse - 1, lapse + 1, agedNames{lapse}, false, Duplicate},
		{lapse - 1, lapse + table.LapsedKeptEpochs, agedNames{lapse}, false, Forgotten},
		{lapse, lapse, agedNames{}, true, Forgotten},
		{lapse, lapse, agedNames{lapse}, false, 0},
	} {
		repeat := r.write(scans, func(e *Entry) { e.Write.Name, e.Began = table.Name{Kind: table.ByKey, Key: "used"}, c.began })
		first := table.Landing{Version: 1, Digest: repeat.Write.Digest}
		held := &tableCopy{root: archivedRoot(1)}
		if held.index.adoptOlder(held.root, c.known); c.unseen {
			held.root.Manifest = "newer"
		}
		w := &waiting{terms: repeat.terms(), own: archived{1, first}}
		w.Epoch = c.epoch
		if got := (&judge{env: new(env), tableCopy: held}).onRepeat(w); got.outcome != c.want || (got.action == admit) != (c.want == 0) {
			t.Errorf("%+v has the ruling %+v", c, got)
		}

		later := func(table.Root) (table.OlderNames, LookupFunc, error) {
			return agedNames{lapse}, func(table.Name) (table.Landing, error) { return first, nil }, nil
		}
		versions, err := Replay{Table: new(r.stored[scans]), Convoys: []table.Convoy{convoyOf(5, 1, repeat)}, Names: later}.Versions()
		if landed := len(versions) == 1; err != nil || c.want != Forgotten && landed != (c.want == 0) {
			t.Errorf("of %+v, a replay makes %d versions (%v)", c, len(versions), err)
		}
	}
}

func TestALapsedKeyIsLookedUpAgainInNewerNames(t *testing.T) {
	held := &tableCopy{root: archivedRoot(3)}
	held.index.adoptOlder(held.root, agedNames{100})
	w := &waiting{terms: terms{Began: 100, Epoch: 100, rareTerms: plainAppend}, own: archived{1, table.Landing{Version: 1}}}
	w.Write.Name = table.Name{Kind: table.ByKey, Key: "used"}
	if got := (&judge{env: new(env), tableCopy: held}).onRepeat(w); got.action != lookUp {
		t.Errorf("another attempt may have landed in version 2, and the ruling is %+v", got)
	}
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
