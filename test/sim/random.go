package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// Draw returns the script for a seed. There are four kinds:
//
//   - calm: no fault at all, so no eviction and no refused swap is allowed;
//   - one fault in a healthy cluster, with all that is promised about that fault;
//   - a sluggish catalog or many hung nodes, or both, under which the 15 s must hold;
//   - a storm of overlapping faults, under which only the standing checks apply.
func Draw(seed uint64) string {
	d := &drawing{Rand: rand.New(rand.NewPCG(seed, 1))}
	// Cost grows with the square of the size, and most races need only a few nodes.
	switch dice := d.IntN(2000); {
	case dice < 1:
		d.nodes = d.from(100, 200)
	case dice < 10:
		d.nodes = d.from(25, 64)
	case dice < 150:
		d.nodes = d.from(8, 16)
	default:
		d.nodes = d.from(3, 7)
	}
	kind := d.IntN(200)
	if kind == 11 {
		d.nodes = 24
	}
	if d.tables = d.from(1, 6); d.IntN(100) == 0 {
		d.tables = d.from(70, 300) // more than one load, or one swap, can take
	}
	if kind == 0 || d.IntN(4) == 0 {
		d.say("budget %d", d.from(20, 100))
	}
	if kind >= 80 && d.IntN(4) == 0 {
		d.say("tail %d %d", d.from(8, 60), d.from(8, 60))
	}
	d.say("nodes %d%s; tables %d%s", d.nodes, d.pick("", "", "", " cold"), d.tables, d.pick("", "", " together", " apart"))
	d.say("load %d mixed; wait %v; expect acknowledged >= 1 within 15s", d.from(5, 25), d.time(200, 1000))
	switch {
	case kind == 0:
		d.say("load %d; wait 65s; expect evictions = 0; expect all stall <= 5s", d.from(100, 200)) // a budget is for a minute
	case kind < 11:
		d.calm()
	case kind < 25:
		d.sluggish()
	case kind < 80:
		d.oneFault()
	default:
		d.storm()
	}
	return d.String()
}

type drawing struct {
	*rand.Rand
	strings.Builder
	nodes, tables int
}

func (d *drawing) say(format string, args ...any) { _, _ = fmt.Fprintf(d, format+"\n", args...) }
func (d *drawing) from(least, most int) int       { return least + d.IntN(most-least+1) }
func (d *drawing) pick(options ...string) string  { return options[d.IntN(len(options))] }
func (d *drawing) node() string                   { return fmt.Sprint("n", d.from(1, d.nodes)) }

func (d *drawing) time(least, most int) time.Duration {
	return time.Duration(d.from(least, most)) * time.Millisecond
}

// some names n different nodes: neighbours in the ring, or scattered.
func (d *drawing) some(n int) string {
	order := d.Perm(d.nodes)
	if first := d.from(1, d.nodes-n+1); d.IntN(2) == 0 {
		return fmt.Sprintf("n%d..n%d", first, first+n-1)
	}
	names := make([]string, n)
	for i := range names {
		names[i] = fmt.Sprint("n", order[i]+1)
	}
	return strings.Join(names, ",")
}

// victim names one node: as often as not a holder or an uploader, at an awkward moment.
func (d *drawing) victim() string {
	if d.IntN(2) == 0 {
		return d.node()
	}
	d.say("until %s maybe", d.pick("swap", "swap", "landing", "reply", "proposal", "put", "load"))
	return "holder"
}

func (d *drawing) calm() {
	d.say("load %d mixed; wait %v", d.from(20, 200), d.time(1000, 3000))
	d.say("load 1; wait %v", d.time(0, 8000))
	d.say("expect evictions = 0; expect refusals = 0; expect not-written = 0; expect unknown = 0; expect all ready")
}

func (d *drawing) oneFault() {
	switch d.IntN(8) {
	case 0:
		d.say("join; wait %v; drain %s; wait 3s", d.time(0, 300), d.victim())
		d.say("expect evictions = 0; expect unknown = 0; expect all stall <= 5s")
		return
	case 1:
		first := d.victim()
		d.say("cut %s %s all,-%s,:1", first, d.pick("", "->"), first)
		d.say("wait %v; expect evictions <= 1; expect all stall <= 15s", d.time(4000, 20000))
		return
	case 2:
		d.say("let victims %s; cut victims %s others", d.some(d.from(1, (d.nodes-1)/2)), d.pick("", "->"))
		d.say("expect victims refusing within 5s")
	case 3:
		d.say("let victims %s; %s victims", d.some(d.from(1, d.nodes-1)), d.pick("kill", "destroy", "pause"))
	case 4:
		d.say("stall catalog; wait %v; release", d.time(500, 12000))
		d.say("wait 6s; expect evictions = 0")
		return
	case 5:
		d.say("let victims %s; %s", d.victim(), d.pick("cut victims catalog", "hang victims", "hang victims swaps", "cut victims store"))
	default:
		d.say("let victims %s; %s victims", d.victim(), d.pick("kill", "destroy", "pause", "restart"))
	}
	d.say("wait %v", d.time(2000, 17000))
	d.say("expect all,-victims kept; expect all,-victims stall <= 15s; expect all,-victims ready within 15s")
}

func (d *drawing) slowCatalog() {
	if d.IntN(2) == 0 {
		d.say("slow catalog %v", d.time(100, 600))
	} else {
		d.say("stutter catalog %v in %v", d.time(400, 1200), d.time(3000, 5000))
	}
}

func (d *drawing) sluggish() {
	hung := d.nodes == 24 || d.IntN(3) == 0
	if !hung || d.IntN(2) == 0 {
		d.slowCatalog()
		d.say("wait %v; expect evictions = 0", d.time(0, 6000))
	}
	if hung {
		d.say("let victims %s; hang victims %s", d.some(d.nodes/2), d.pick("", "swaps"))
	} else {
		d.say("let victims %s", d.victim())
		d.say("%s", d.pick("cut victims catalog", "cut victims catalog", "cut victims others", "pause victims", "kill victims"))
	}
	d.say("wait %v", d.time(16000, 30000))
	d.say("expect all,-victims kept; expect all,-victims stall <= 15s; expect all,-victims ready within 15s")
}

func (d *drawing) storm() {
	if d.IntN(3) == 0 {
		d.say("lose %d%% views", d.from(20, 100))
	}
	for range d.from(3, 14) {
		d.fault()
		if d.IntN(4) > 0 {
			d.say("wait %v", d.time(0, []int{20, 300, 1500, 5000}[d.IntN(4)]))
		}
	}
	if d.IntN(8) == 0 {
		d.say("load 3 mixed; wait 17s") // long enough to miss the 15 s
	}
}

func (d *drawing) fault() {
	switch d.IntN(24) {
	case 0, 1:
		d.say("%s %s", d.pick("kill", "destroy", "restart", "restart", "drain"), d.victim())
	case 2, 3:
		d.say("pause %s", d.victim())
	case 4:
		d.say("%s %s", d.pick("resume", "restart", "pause", "kill"), d.some(d.from(1, d.nodes)))
	case 5:
		d.say("join")
	case 6:
		d.say("cut %s %s %s", d.victim(), d.pick("", "->"), d.node())
	case 7:
		d.say("cut %s %s others", d.some(d.from(1, d.nodes-1)), d.pick("", "->"))
	case 8:
		d.say(d.pick("cut %s catalog", "cut %s store", "hang %s", "hang %s swaps"), d.victim())
	case 9:
		d.say("stall catalog; wait %v; release", d.time(100, 4000))
	case 10:
		d.say("until swap maybe; hold swap")
	case 11, 12:
		d.say("%s %d%% messages", d.pick("lose", "repeat", "delay"), d.from(1, 30))
	case 13:
		d.say(d.pick("lose %d%% replies", "delay %d%% requests", "fail %d%% objects", "delay %d%% objects"), d.from(5, 40))
	case 14, 15:
		d.say("epochs %d; gc", []int{1, 1, 2, 3, 4, 20, 40}[d.IntN(7)])
	case 18:
		d.say("break t%d %s", d.from(1, min(d.tables, 3)), d.pick("loads", "names", "checkpoints"))
	case 19:
		d.say("slow %s %v", d.victim(), d.time(50, 2500))
	case 20:
		d.say("delay %d%% replies", d.from(5, 60))
	case 21:
		d.say("load %d mixed; wait %v; load %d mixed", d.from(100, 600), d.time(50, 400), d.from(5, 25))
	case 22:
		d.say("until %s maybe; epochs %d; gc", d.pick("put", "load", "swap", "landing"), d.from(2, 4))
	case 23:
		d.slowCatalog()
	case 16:
		d.say("step-clock %s %s", d.node(), d.pick("-10m", "10m"))
	default:
		d.say("%s", d.pick("heal", "heal", "release"))
	}
}
