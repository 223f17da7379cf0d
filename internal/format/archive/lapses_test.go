package archive

import (
	"math/rand/v2"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// Checkpoints come at random times, and runs are merged at random.
func TestAKeyLapsesInOneEpochForGoodAndIsKeptAfterIt(t *testing.T) {
	const lead = 11
	f, random := newFixture(t), rand.New(rand.NewPCG(7, 7))
	var landedIn, lapsesIn []table.Epoch // by version, from 1
	for now := table.Epoch(1); now < 2000; now += table.Epoch(1 + random.IntN(1<<random.IntN(7))) {
		f.add([]table.Name{key(len(landedIn))})
		runs := f.m.Segments[Keys]
		runs[len(runs)-1].Epoch, landedIn, lapsesIn = now, append(landedIn, now), append(lapsesIn, 0)
		if from := random.IntN(2 * len(runs)); from+2 <= len(runs) {
			f.compact(Keys, from, from+2, false)
		}
		f.m.LapseKeys(now, now+lead)
		root := f.save().Root
		f.restart()
		names := must(f.Names(t.Context(), root))
		for i, noted := range lapsesIn {
			_, kept, err := names.Lookup(t.Context(), key(i))
			switch lapse := names.LapseOf(uint64(i + 1)); {
			case err != nil:
				t.Fatal(err)
			case !kept && (noted == 0 || now <= noted+table.LapsedKeptEpochs || lapse != 1):
				t.Fatalf("in epoch %d a key is gone that was to lapse in %d, and now does in %d", now, noted, lapse)
			case kept && noted != 0 && lapse != noted:
				t.Fatalf("a key that was to lapse in epoch %d now does in %d", noted, lapse)
			case kept && noted == 0 && lapse != 0:
				if lapsesIn[i] = lapse; lapse != now+lead || lapse <= landedIn[i]+table.KeyEpochs {
					t.Fatalf("in epoch %d, a key of %d is to lapse in %d", now, landedIn[i], lapse)
				}
			}
		}
	}
	if runs := f.m.Segments[Keys]; runs[0].First < uint64(len(landedIn)/2) || len(f.m.lapses) > len(landedIn)/4 {
		t.Errorf("of %d versions, the keys from %d on are kept, with %d lapses", len(landedIn), runs[0].First, len(f.m.lapses))
	}
}

func TestAKeyThatHasLandedAnewHidesItsLapsedLanding(t *testing.T) {
	f := newFixture(t)
	f.addKeys(0, 1)
	f.compact(Keys, 0, 1, false)
	f.m.LapseKeys(100, 111)
	f.addKeys(0, 1)
	f.compact(Keys, 1, 2, false)
	lookUp := func() (table.Landing, bool, error) {
		root := f.save().Root
		f.restart()
		return must(f.Names(t.Context(), root)).Lookup(t.Context(), key(0))
	}
	apart := f.m.Clone()
	for _, merged := range []bool{false, true} {
		if merged {
			f.compact(Keys, 0, 2, false)
		}
		if landing, _, err := lookUp(); err != nil || landing.Version != 2 {
			t.Errorf("with the runs merged %v, it is in version %d (%v)", merged, landing.Version, err)
		}
	}
	f.m = apart
	must(0, f.spy.Delete(t.Context(), []string{apart.Segments[Keys][1].Object}))
	if landing, _, err := lookUp(); err == nil {
		t.Errorf("with the newer run lost, it is said to be in version %d", landing.Version)
	}
}
