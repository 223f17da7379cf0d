//go:build !race

package sim

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
)

func drawWithRollbacks(seed uint64) string { return withRollbacks(Draw(seed), seed) }

// withRollbacks ends a third of a script's waits with a rollback. Its expectations, of who stays a member and for how long writes wait, then do not hold.
func withRollbacks(script string, seed uint64) string {
	dice, script := rand.New(rand.NewPCG(seed, 25)), regexp.MustCompile(`expect [^;\n]*`).ReplaceAllString(script, "")
	return regexp.MustCompile(`wait [^;\n]*`).ReplaceAllStringFunc(script, func(wait string) string {
		if dice.IntN(3) == 0 {
			return wait + "; go-back; wait 1s"
		}
		return wait
	})
}

func TestSeedsWithACatalogThatGoesBack(t *testing.T) {
	t.Parallel()
	var forgotten atomic.Int64
	onEveryCore(max(*seeds/2, 1), func(n uint64) {
		o := options(*firstSeed + n)
		result, err := Run(drawWithRollbacks(o.Seed), o)
		if forgotten.Add(int64(result.Counts[Forgotten])); err != nil {
			t.Errorf("seed %d, %s: %v", o.Seed, o.Mode, err)
		}
	})
	if t.Logf("%d versions were forgotten", forgotten.Load()); *seeds >= 200 && forgotten.Load() < 50 {
		t.Error("the runs no longer reach that")
	}
}

// drawWithForgottenChanges has a node join, or the epoch move on, just before each of those rollbacks.
func drawWithForgottenChanges(seed uint64) string {
	dice := rand.New(rand.NewPCG(seed, 26))
	changes := []string{"join", "epochs 1", "epochs 2", "epochs 3", "join; epochs 3"}
	return regexp.MustCompile(`go-back`).ReplaceAllStringFunc(drawWithRollbacks(seed), func(string) string {
		return fmt.Sprintf("%s; wait %dms; go-back", changes[dice.IntN(len(changes))], 1+dice.IntN(1<<dice.IntN(11)))
	})
}

func TestSeedsWithAViewAndAnEpochThatGoBack(t *testing.T) {
	t.Parallel()
	var joins, epochs atomic.Int64
	onEveryCore(max(*seeds/4, 1), func(n uint64) {
		o := options(*firstSeed + n)
		if _, err := Run(drawWithForgottenChanges(o.Seed), o); err != nil {
			t.Errorf("seed %d, %s, with packs that follow the load: %v", o.Seed, o.Mode, err)
		}
		result, err := Run("budget 0; "+drawWithForgottenChanges(o.Seed), o) // That forgets more.
		joins.Add(int64(result.Counts[ForgottenJoins]))
		if epochs.Add(int64(result.Counts[ForgottenEpochs])); err != nil {
			t.Errorf("seed %d, %s: %v", o.Seed, o.Mode, err)
		}
	})
	if t.Logf("%d joins and %d epochs were forgotten", joins.Load(), epochs.Load()); *seeds >= 200 && min(joins.Load(), epochs.Load()) < 10 {
		t.Error("the runs no longer reach that")
	}
}

// drawUnnamed has writes that no repeat can hide, and follows each of those rollbacks with up to three more, while the nodes recover.
func drawUnnamed(seed uint64) string {
	dice := rand.New(rand.NewPCG(seed, 27))
	script := strings.ReplaceAll([]func(uint64) string{drawWithRollbacks, drawWithForgottenChanges}[dice.IntN(2)](seed), " mixed", " unnamed mixed")
	return regexp.MustCompile(`go-back`).ReplaceAllStringFunc(script, func(again string) string {
		for range dice.IntN(4) {
			again += fmt.Sprintf("; wait %dms; go-back", 1+dice.IntN(1500))
		}
		return again
	})
}

func TestSeedsWithUnnamedWritesAndRollbacksInARow(t *testing.T) {
	t.Parallel()
	var refused, forgotten atomic.Int64
	onEveryCore(max(*seeds/10, 1), func(n uint64) {
		o := options(*firstSeed + n)
		result, err := Run(drawUnnamed(o.Seed), o)
		refused.Add(int64(result.Counts[NotWritten] + result.Counts[Stale] + result.Counts[Backlogged]))
		if forgotten.Add(int64(result.Counts[Forgotten])); err != nil {
			t.Errorf("seed %d, %s: %v", o.Seed, o.Mode, err)
		}
	})
	if t.Logf("%d attempts were refused, and %d versions forgotten", refused.Load(), forgotten.Load()); *seeds >= 1000 && min(refused.Load(), forgotten.Load()) < 20 {
		t.Error("the runs no longer reach that")
	}
}
