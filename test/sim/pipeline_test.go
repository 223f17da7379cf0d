//go:build !race

package sim

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// drawPipelined gives one of the other drawn scripts more load, a far catalog, and a swap for every relay.
func drawPipelined(seed uint64) string {
	dice := rand.New(rand.NewPCG(seed, 72))
	draws := []func(uint64) string{
		Draw, drawWithRepeats, drawAltered, drawWithDeletes, drawWithEdits, drawWithProducers, drawWithRollbacks, drawWithMoreGroups, drawUnnamed,
		func(seed uint64) string { return withRepeats(drawWithRollbacks(seed)) },
		func(seed uint64) string { return withRepeats(drawWithProducers(seed)) },
	}
	script := regexp.MustCompile(`load \d+`).ReplaceAllStringFunc(draws[dice.IntN(len(draws))](seed), func(load string) string {
		n, _ := strconv.Atoi(strings.TrimPrefix(load, "load "))
		return fmt.Sprint("load ", max(n, min(4*n, 100)))
	})
	// A swap that is refused for its lane, which needs no fault, has the one behind it refused for its head.
	script = strings.NewReplacer("expect refusals = 0", "expect view-moved = 0", "expect refusals <=", "expect view-moved <=", "expect head-moved = 0;", "").Replace(script)
	if dice.IntN(3) == 0 && !strings.Contains(script, " catalog ") { // A slow catalog could not carry the load in such swaps.
		script = strings.Replace(script, "nodes ", "swaps 2000; nodes ", 1)
	}
	return strings.Replace(script, "nodes ", fmt.Sprintf("turns shared %ds; pipeline 1; budget 0; latency 1ms %dms 10ms; nodes ", 1+dice.IntN(10), 10+dice.IntN(50)), 1)
}

func TestSeedsWithSwapsBehindEachOther(t *testing.T) {
	t.Parallel()
	total, _ := sweep(t, drawPipelined)
	t.Logf("%d swaps landed behind another, and %d came too early", total[Pipelined], total[TooEarly])
	if *seeds >= 200 && min(total[Pipelined], total[TooEarly]) == 0 {
		t.Error("the runs no longer reach all of those")
	}
}
