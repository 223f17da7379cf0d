//go:build !race

package sim

import (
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
