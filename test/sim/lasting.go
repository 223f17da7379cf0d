package sim

import (
	"math/rand/v2"
	"time"
)

// DrawLasting returns a script in which a few faults come one after another and then stay, for the
// check in majority.go. It has the faults that Draw lacks, and clusters of two.
func DrawLasting(seed uint64) string {
	d := demanding(seed, 2, 2)
	for range d.from(1, 6) {
		d.lastingFault()
		d.say("wait %v", d.time(0, []int{300, 3000, 8000}[d.IntN(3)]))
	}
	d.say("wait 17s")
	return d.String()
}

// DrawLockout returns a script in which a majority is evicted or down, the rest meet other faults, and it then comes back.
func DrawLockout(seed uint64) string {
	d := demanding(seed, 4, 2)
	away := d.pick("pause", "kill", "cut")
	d.say("let away %s", d.some(d.from(1, d.nodes-1)))
	if away == "cut" {
		d.say("cut away all; wait %v; heal; pause away", d.time(1000, 8000))
	} else {
		d.say("%s away; wait %v", away, d.time(0, 8000))
	}
	for range d.from(1, 4) {
		victims := d.pick(d.node(), "all,-away,:1", "all,-away")
		if d.IntN(4) == 0 {
			d.say("move %s %v peers", victims, d.time(300, 2500))
		} else {
			d.say("cut %s %s", victims, d.pick("all", "all", "-> all", "away", "away", d.node(), "store", "catalog"))
		}
		d.say("wait %v", d.time(0, []int{0, 300, 4000}[d.IntN(3)]))
	}
	if away == "kill" {
		d.say("restart away; wait 20s")
	} else {
		d.say("resume away; wait 20s")
	}
	return d.String()
}

// DrawFlapping returns a script in which fewer than half the nodes keep failing and coming back.
func DrawFlapping(seed uint64) string {
	d := demanding(seed, 3, 3)
	sick := d.from(1, (d.nodes-1)/2)
	down, up := d.time(300, 3000), d.time(200, 2500)
	fault := d.pick("pause", "pause", "pause", "kill", "cut")
	d.say("let sick %s", d.some(sick))
	if fault != "cut" && d.IntN(4) == 0 { // a healthy node has to get back in among them
		d.say("let out all,-sick,:1; cut out others; wait 4s; heal")
	}
	d.say("flap sick %s %v in %v; wait 35s", fault, down, down+up)
	return d.String()
}

func demanding(seed, stream uint64, fewest int) *drawing {
	d := &drawing{Rand: rand.New(rand.NewPCG(seed, 100+stream))}
	d.nodes, d.tables = d.from(fewest, 7), d.from(1, 3)
	d.say("nodes %d; tables %d; write a n1; expect a landed within 5s; checkpoint n1; wait 500ms; demand", d.nodes, d.tables)
	if d.IntN(3) == 0 {
		d.slowCatalog()
	}
	return d
}

func (d *drawing) lastingFault() {
	few := d.some(d.from(1, (d.nodes+1)/2))
	switch d.IntN(16) {
	case 0, 1:
		d.say("%s %s", d.pick("pause", "pause", "kill", "destroy"), d.some(d.from(1, d.nodes-1)))
	case 2, 3:
		d.say("%s", d.pick("resume all", "resume all", "restart "+few))
	case 4, 5, 6:
		d.say("cut %s %s others", few, d.pick("", "", "->"))
	case 7, 8:
		d.say("cut %s %s %s", d.node(), d.pick("", "", "->"), d.pick(d.node(), few, "all"))
	case 9, 10:
		d.say("cut %s %s", few, d.pick("store", "store", "reads", "large-reads"))
	case 11:
		d.say(d.pick("cut %s catalog", "hang %s", "hang %s swaps", "hang %s full swaps"), few)
	case 12:
		d.say("move %s %v %s", d.node(), d.time(50, 2500), d.pick("", "peers", "peers", "catalog"))
	case 13:
		d.say("%s %s %v", d.pick("lag", "starve", "slow"), d.node(), d.time(20, 1000))
	case 14:
		d.say("drop %s %d%%", d.node(), d.from(5, 70))
	default:
		d.say("heal")
	}
}

// flap has some hosts fail for a part of every period, each at another time, until the next heal.
func (a *words) flap() {
	hosts, fault, down := a.hosts(), a.word(), a.duration()
	a.need("in")
	period, heals := a.duration(), a.stage.heals
	for i, h := range hosts {
		var turn func(fail bool)
		turn = func(fail bool) {
			if a.stage.heals != heals {
				return
			}
			a.setFailing(h, fault, fail)
			a.watch.onDisturbance()
			wait := period - down
			if fail {
				wait = down
			}
			a.after(wait, func() { turn(!fail) })
		}
		a.after(period*time.Duration(i)/time.Duration(len(hosts)), func() { turn(true) })
	}
}

func (w *world) setFailing(h *host, fault string, fail bool) {
	switch p := h.process; {
	case fault == "cut":
		for _, other := range w.hosts {
			if w.network.cut(h, other); fail {
				w.network.cut(other, h)
			} else {
				delete(w.network.cuts, link{h, other})
				delete(w.network.cuts, link{other, h})
			}
		}
	case fault != "kill" && fault != "pause":
		w.reject("no such fault")
	case p == nil && !fail:
		w.start(h, h.name)
	case p == nil:
	case fault == "kill":
		p.kill()
	case fail:
		p.paused = true
	default:
		p.resume()
	}
}
