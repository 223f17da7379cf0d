//go:build !race

package sim

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

// drawWithProducers is Draw with Kafka producers from the start. For every other seed, their topics pass from table to table.
func drawWithProducers(seed uint64) string {
	script := strings.Replace(Draw(seed), " mixed;", " mixed; producer 20; producer 5;", 1)
	if seed%2 == 0 {
		script = strings.ReplaceAll(script, " mixed", " altered")
	}
	return script
}

func TestSeedsWithKafkaProducers(t *testing.T) {
	t.Parallel()
	total, _ := sweep(t, drawWithProducers)
	t.Logf("%d batches landed, beside %d renumberings and %d inquiries", total[Batches], total[Renumberings], total[Inquiries])
	if *seeds >= 200 && min(total[Batches], total[Renumberings], total[Inquiries]) == 0 {
		t.Error("the runs no longer reach all of those")
	}
}

// In this run, reads of two nodes fail 2 s after the faults have ended, and a client keeps choosing those nodes.
func TestAClassicNodeTakesWritesInTimeAfterALateFailure(t *testing.T) {
	const seed = 72005491
	if _, err := Run(drawWithProducers(seed), options(seed)); err != nil {
		t.Error(err)
	}
}

// drawWithProducersAndRollbacks has a catalog that goes back under the producers. For two seeds in three the holders are behind:
// their swaps have room for a few writes, and their nodes' other events stand in line.
func drawWithProducersAndRollbacks(seed uint64) string {
	dice := rand.New(rand.NewPCG(seed, 28))
	script := withRollbacks(drawWithProducers(seed), seed)
	if dice.IntN(3) > 0 {
		script = fmt.Sprintf("swaps %d; line %dms; %s", 600<<dice.IntN(2), dice.IntN(40), script)
	}
	return script
}

// slowCatalog finds the fault under which swaps of a few writes carry less than the load.
var slowCatalog = regexp.MustCompile(`slow catalog \w+`)

func isBehindASlowCatalog(script string) bool {
	return strings.HasPrefix(script, "swaps ") && slowCatalog.MatchString(script)
}

func TestKafkaProducersBehindASlowCatalogAreExpectedToStall(t *testing.T) {
	t.Parallel()
	sweepKnownStalls(t, func(seed uint64) string {
		if script := drawWithProducersAndRollbacks(seed); isBehindASlowCatalog(script) {
			return script
		}
		return ""
	})
}

func TestSeedsWithKafkaProducersAndRollbacks(t *testing.T) {
	t.Parallel()
	total, _ := sweep(t, func(seed uint64) string {
		script := drawWithProducersAndRollbacks(seed)
		if isBehindASlowCatalog(script) {
			return slowCatalog.ReplaceAllString(script, "slow catalog 60ms")
		}
		return script
	})
	t.Logf("%d batches landed. The catalog forgot %d of those, and %d alterations", total[Batches], total[ForgottenBatches], total[ForgottenAlterations])
	if *seeds >= 200 && total[ForgottenBatches] == 0 || *seeds >= 2000 && total[ForgottenAlterations] == 0 {
		t.Error("the runs no longer reach that")
	}
}
