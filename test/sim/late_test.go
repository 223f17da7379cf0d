//go:build !race

package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// drawWithLateRequests is a drawn script in which requests take a while from their arrival until they are
// submitted. Before its faults, a node freezes with such requests, and their clients repeat them elsewhere.
// It wakes about when the tables may forget those names, or long after.
func drawWithLateRequests(seed uint64) string {
	d := &drawing{Rand: rand.New(rand.NewPCG(seed, 2))}
	before, faults, _ := strings.Cut(drawWithDeletes(seed), "within 15s\n")
	if strings.Contains(faults, "expect") { // It holds a healthy cluster to what is promised of one fault, so take another.
		return drawWithLateRequests(seed + 1<<32)
	}
	d.say("linger %v; wait %v; pause n1; wait 5s", d.time(500, 4000), d.time(0, 1000))
	d.say("epochs %d; wait 1s", []int{table.RequestEpochs, table.KeyEpochs, 150}[d.IntN(3)]+d.from(-4, 4))
	d.say("checkpoint n2; wait 500ms; resume n1; wait %v", d.time(0, 5000))
	return fmt.Sprint(before, "within 15s\n", d.String(), faults)
}

func TestSeedsWithLateRequests(t *testing.T) {
	t.Parallel()
	total, _ := sweep(t, drawWithLateRequests)
	t.Logf("%d attempts came too late", total[TooLate])
	if *seeds >= 200 && total[TooLate] == 0 {
		t.Error("the runs no longer reach that")
	}
}
