package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// DrawLasting returns a script in which a few faults come one after another and then stay, for the
// check in majority.go. It has the faults that Draw lacks, and clusters of two.
func DrawLasting(seed uint64) string {
	d := demanding(seed, 2, 2, 7)
	for range d.from(1, 6) {
		d.lastingFault()
		d.say("wait %v", d.time(0, []int{300, 3000, 8000}[d.IntN(3)]))
	}
	d.say("wait 17s")
	return d.String()
}

// DrawLockout returns a script in which a majority is evicted or down, the rest meet other faults, and it then comes back.
func DrawLockout(seed uint64) string {
	d := demanding(seed, 4, 2, 7)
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
	d := demanding(seed, 3, 3, 7)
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

// DrawTangle returns a script in which many single links break, and some nodes lose the store. The view must then come to rest.
func DrawTangle(seed uint64) string {
	d := demanding(seed, 5, 3, 10)
	for range d.from(1, 2*d.nodes) {
		if d.IntN(6) == 0 {
			d.say("cut %s store", d.node())
		} else {
			d.say("cut %s %s %s", d.node(), d.pick("", "", "->"), d.some(d.from(1, 2)))
		}
		d.say("wait %v", d.time(0, []int{0, 0, 300, 4000}[d.IntN(4)]))
	}
	d.say("wait 30s; reset; wait 15s; expect evictions <= 2") // A broken link that nothing used may be found late.
	return d.String()
}

// DrawPoorLinks returns a script in which a few nodes have links that are slow or flap, to some of their peers only.
func DrawPoorLinks(seed uint64) string {
	d := demanding(seed, 6, 3, 7)
	for range d.from(1, (d.nodes-1)/2) {
		ends := d.node() + " " + d.some(d.from(1, d.nodes-1))
		if down := d.time(300, 3500); d.IntN(2) == 0 {
			d.say("links %s slow %v", ends, d.time(500, 4000))
		} else {
			d.say("links %s flap %v in %v", ends, down, down+d.time(200, 2500))
		}
		d.say("wait %v", d.time(0, 3000))
	}
	d.say("wait 35s")
	return d.String()
}

// DrawFlappingLockout returns a script of DrawLockout's in which one more node flaps all the while.
func DrawFlappingLockout(seed uint64) string {
	d := &drawing{Rand: rand.New(rand.NewPCG(seed, 107))}
	down := d.time(300, 3000)
	flap := fmt.Sprintf("demand; join as extra; let extra all,-founders; wait 1s; flap extra %s %v in %v", d.pick("pause", "kill"), down, down+d.time(200, 2500))
	return strings.Replace(DrawLockout(seed), "demand", "let founders all; "+flap, 1) + "wait 5s\n"
}

func demanding(seed, stream uint64, fewest, most int) *drawing {
	d := &drawing{Rand: rand.New(rand.NewPCG(seed, 100+stream))}
	d.nodes, d.tables = d.from(fewest, most), d.from(1, 3)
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
	period := a.duration()
	for i, h := range hosts {
		a.alternate(period*time.Duration(i)/time.Duration(len(hosts)), down, period, func(fail bool) { a.setFailing(h, fault, fail) })
	}
}

// alternate starts a fault after first, and again in every period until the next heal. It lasts for down each time.
func (w *world) alternate(first, down, period time.Duration, set func(fail bool)) {
	heals := w.stage.heals
	var turn func(fail bool)
	turn = func(fail bool) {
		if w.stage.heals != heals {
			return
		}
		set(fail)
		w.watch.onDisturbance()
		wait := period - down
		if fail {
			wait = down
		}
		w.after(wait, func() { turn(!fail) })
	}
	w.after(first, func() { turn(true) })
}

// spoilLinks makes the links between two sets of hosts slow, or has them flap.
func (a *words) spoilLinks() {
	n, these, those := &a.network, a.hosts(), a.hosts()
	var links []link
	for _, this := range these {
		for _, that := range without(those, []*host{this}) {
			links = append(links, link{this, that}, link{that, this})
		}
	}
	var delay time.Duration
	if a.accept("slow") {
		delay = a.duration() / 2
	} else {
		a.need("flap")
		down := a.duration()
		a.need("in")
		a.alternate(0, down, a.duration(), func(fail bool) {
			for _, l := range links {
				if n.cut(l.from, l.to); !fail {
					delete(n.cuts, l)
				}
			}
		})
	}
	if n.poor == nil {
		n.poor = map[link]time.Duration{}
	}
	for _, l := range links {
		n.poor[l] = delay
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
