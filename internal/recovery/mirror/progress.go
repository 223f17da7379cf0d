package mirror

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/turntable-db/turntable/internal/sys/metric"
)

// firstAnswerWait is how long a scrape of a mirror that has just started waits, rather than tell of no lag.
const firstAnswerWait = 3 * time.Second

// progress has what a mirror's metrics tell.
type progress struct {
	requests *prometheus.CounterVec
	sent     prometheus.Counter
	started  time.Time
	known    chan struct{} // is closed once whole is

	mu sync.Mutex
	// whole is a time before which every acknowledged write is in the copy, or zero if none is known.
	whole time.Time
	// idle, unless it is zero, is when the catalog last had nothing that the copy lacks. A look that finds more clears it.
	idle time.Time
	// skew is how far this machine's clock is ahead of the first region's store's. It is taken off every time that the head gets.
	skew time.Duration
	// These are the last head's.
	sweepDue time.Time
	behind   int
}

func newProgress(r prometheus.Registerer) *progress {
	p := &progress{
		started:  time.Now(),
		known:    make(chan struct{}),
		requests: metric.Counters(r, "turntable_mirror_store_requests_total", "Requests that a mirror has sent to the stores of the cluster and of the copy.", "store", "method"),
		sent:     metric.Counter(r, "turntable_mirror_sent_bytes_total", "Bytes that a mirror has sent to the store of the copy."),
	}
	metric.Gauge(r, "turntable_mirror_lag_seconds", "The age of the oldest acknowledged write that a mirror's copy may lack.", p.lag)
	metric.Flag(r, "turntable_mirror_erasure_overdue", "1 if a mirror's copy may keep erased values beyond the deadline.", p.isErasureOverdue)
	metric.Gauge(r, "turntable_mirror_tables_behind", "Tables that a mirror's last cut has only in an earlier state.", func() int {
		p.mu.Lock()
		defer p.mu.Unlock()
		return p.behind
	})
	return p
}

func (p *progress) countToCluster(method string, _ int) {
	p.requests.WithLabelValues("cluster", method).Inc()
}

func (p *progress) countToCopy(method string, bodyBytes int) {
	p.requests.WithLabelValues("copy", method).Inc()
	p.sent.Add(float64(bodyBytes))
}

// lag errs on the high side. Only if neither store has answered yet is it how long this mirror has run.
func (p *progress) lag() float64 {
	select {
	case <-p.known:
	case <-time.After(firstAnswerWait - time.Since(p.started)):
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case time.Since(p.idle) < 2*tick:
		return 0
	case p.whole.IsZero():
		return time.Since(p.started).Seconds()
	}
	return max(time.Since(p.whole)-p.skew, 0).Seconds()
}

// now returns the earlier of this machine's time and the store's.
func (p *progress) now() time.Time { return p.adjust(time.Now()) }

// adjust is now for an earlier reading of this machine's clock.
func (p *progress) adjust(t time.Time) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return t.Add(-p.skew).Round(0).UTC().Truncate(time.Microsecond)
}

// compareClocks takes the store's time, which is in whole seconds.
func (p *progress) compareClocks(theirs time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.skew = max(time.Since(theirs)-2*time.Second, 0)
}

func (p *progress) hasAllBefore(t time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if t.After(p.whole) {
		if p.whole.IsZero() {
			close(p.known)
		}
		p.whole = t
	}
}

func (p *progress) noteIdle(idle bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.idle = (time.Time{}); idle {
		p.idle = time.Now()
	}
}

func (p *progress) noteHead(h *head) {
	p.hasAllBefore(h.WholeBefore)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.behind, p.sweepDue = h.Behind, h.SweepDue
}

func (p *progress) isErasureOverdue() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.sweepDue.IsZero() && time.Since(p.sweepDue) > p.skew
}
