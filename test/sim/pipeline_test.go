//go:build !race

package sim

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/write/commit"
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
	// Where the other scripts allow a group's one swap in flight to be refused, here it may be all of them. No other may be.
	script = regexp.MustCompile(`expect refusals (= 0|<= (\d+); expect head-moved = 0)`).ReplaceAllStringFunc(script, func(expectation string) string {
		var groups int
		_, _ = fmt.Sscanf(expectation, "expect refusals <= %d", &groups) // It stays 0 if none may be refused.
		return fmt.Sprintf("expect view-moved <= %d; expect needless = 0", groups*commit.MaxFlights)
	})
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

// drawPipelinedOnASlowCatalog has the small swaps that drawPipelined spares such a catalog. It is empty for a seed whose catalog has no fault.
func drawPipelinedOnASlowCatalog(seed uint64) string {
	if script := drawPipelined(seed); strings.Contains(script, " catalog ") {
		return strings.Replace(script, "nodes ", "swaps 2000; nodes ", 1)
	}
	return ""
}

func TestSmallSwapsBehindEachOtherOnASlowCatalogAreExpectedToStall(t *testing.T) {
	t.Parallel()
	sweepKnownStalls(t, drawPipelinedOnASlowCatalog)
}
