//go:build !race

package sim

import (
	"math/rand/v2"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// drawWithLapses repeats keys so old that the next checkpoint lets them lapse. Each repeat begins before that lapse, so none may land,
// though it is judged again after checkpoints, after more epochs, and by a replay.
func drawWithLapses(seed uint64) string {
	d := &drawing{Rand: rand.New(rand.NewPCG(seed, 26))}
	d.say("lapses; nodes 3; write a n1; write b n2; wait 2s; expect a landed; expect b landed; load 10; wait 1s")
	for range d.from(0, 3) {
		d.say("checkpoint n3; wait 500ms")
	}
	d.say("load 0; wait 1s; epochs %d; wait 3s; load %d; wait 2s; load 0; wait 1s", table.KeyEpochs+d.from(-4, 8), d.from(5, 20))
	d.say("linger %v; write a n%d; wait %v; write b n%d; wait %v", d.time(0, 300), d.from(1, 3), d.time(0, 100), d.from(1, 3), d.time(0, 400))
	for range d.from(1, 4) {
		d.say("checkpoint n%d; wait %v", d.from(1, 3), d.time(0, 600))
		d.say("%s", d.pick("go-back; wait 3s", "epochs 1", "epochs 3", "epochs 14", "kill n1; wait 1s; restart n1; wait 3s"))
	}
	d.say("go-back; wait 3s")
	return d.String()
}

func TestSeedsWithLapses(t *testing.T) {
	t.Parallel()
	sweep(t, drawWithLapses)
}
