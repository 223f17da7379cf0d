package upload

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"
)

var printFigures = flag.Bool("figures", false, "print the modelled figures of journal/r2-3-uploads.md")

func checkIdle(t testing.TB, m *Machine) {
	t.Helper()
	for _, u := range []*uploader{&m.shared, &m.bulk} {
		if o := &m.origin; m.Busy() || m.Next() != Never || len(o.all)+len(o.unsent)+o.weight != 0 || len(u.blocks)+len(u.packs)+u.flyingBytes+u.waitingBytes != 0 {
			t.Errorf("node %s is not idle: %+v, %+v", m.Self, *o, *u)
		}
	}
}

var stores = map[string]store{
	"cloud": cloud, "s3": s3, "1ms": logNormal(ms), "5ms": logNormal(5 * ms),
	"75ms": logNormal(75 * ms), "150ms": logNormal(150 * ms), "500ms": logNormal(500 * ms),
}

// faults each strike a cluster that is under load.
var faults = map[string]func(c *cluster){
	"killed":    func(c *cluster) { c.kill(c.nodes[0]); c.after(4*sec, c.announce) },
	"paused":    func(c *cluster) { c.nodes[0].pausedUntil = c.now + sec },
	"lag40":     func(c *cluster) { c.nodes[0].lag = 20 * ms },
	"lag400":    func(c *cluster) { c.nodes[0].lag = 200 * ms },
	"storeless": func(c *cluster) { c.nodes[0].storeless = true },
	"draining":  func(c *cluster) { c.nodes[0].draining = true },
	"two-dead":  func(c *cluster) { c.kill(c.nodes[0]); c.kill(c.nodes[1]); c.after(4*sec, c.announce) },
	"hiccup":    func(c *cluster) { c.store = hungUntil(c.now + 300*ms) },
	"hang":      func(c *cluster) { c.store = hungUntil(c.now + 5*sec) },
	"throttle":  func(c *cluster) { c.store = throttled(100) },
	"narrow":    func(c *cluster) { c.store = narrow(20 * ms) },
}

// TestFigures checks nothing. Try: go test ./internal/write/upload -run Figures/steady -figures | sort -V
func TestFigures(t *testing.T) {
	if !*printFigures {
		t.Skip("needs -figures")
	}
	run := func(kind, store string, nodes int, budget float64, l load, f func(*cluster) string) {
		name := fmt.Sprintf("%s/%s,b%v,%vx,n%d", kind, store, budget, l.times, nodes)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, nodes, budget, stores[store])
			c.measure(l, time.Duration(max(5, 1/l.times)*float64(sec)))
			fmt.Printf("%-36s %s\n", name, f(c))
		})
	}
	level := func(kind, store string, nodes int, budget float64, l load) {
		run(kind, store, nodes, budget, l, func(c *cluster) string {
			if budget > 0 {
				return fmt.Sprintf("%v, worst minute %.1f", c.measure(l, 130*sec), c.worstMinute())
			}
			return c.measure(l, time.Duration(min(max(10, 60/l.times), 300))*sec).String()
		})
	}
	for store := range stores {
		for _, times := range []float64{0.01, 0.1, 1, 10} {
			level("latency", store, 48, 0, load{times: times})
		}
	}
	for _, store := range []string{"cloud", "s3"} {
		for _, nodes := range []int{3, 12, 48, 192} {
			for _, times := range []float64{1, 3, 6, 10, 22, 30} {
				level("steady", store, nodes, 0, load{times: times})
			}
		}
		for _, nodes := range []int{3, 48} {
			for _, times := range []float64{1, 5} {
				level("uneven", store, nodes, 0, load{times: times, uneven: true})
				level("sticky", store, nodes, 0, load{times: 2 * times, sticky: true})
			}
			for _, budget := range []float64{1, 10, 60, 1000} {
				level("budget", store, nodes, budget, load{times: 1, maintenance: 15})
			}
			level("budget", store, nodes, 60, load{times: 0.01, maintenance: 15})
			level("budget-bare", store, nodes, 1, load{times: 0.1})
			level("budget-bare", store, nodes, 10, load{times: 1})
			level("budget-unfit", store, nodes, 60, load{times: 1, maintenance: 80})
			level("budget-uneven", store, nodes, 60, load{times: 1, maintenance: 15, uneven: true})
		}
		level("budget", store, 192, 60, load{times: 1, maintenance: 15})
		level("budget", store, 48, 60, load{times: 10, maintenance: 15})
		for name, strike := range faults {
			for _, v := range []struct {
				nodes         int
				budget, times float64
			}{{3, 0, 1}, {48, 0, 1}, {48, 60, 1}, {48, 0, 10}} {
				l := load{times: v.times, maintenance: v.budget / 4}
				run("fault-"+name, store, v.nodes, v.budget, l, func(c *cluster) string {
					strike(c)
					var lines []string
					for _, length := range []time.Duration{sec, 5 * sec, sec, 13 * sec} {
						lines = append(lines, fmt.Sprintf("\n   %v: %v", length, c.measure(l, length)))
					}
					return strings.Join(lines, "")
				})
			}
		}
	}
}
