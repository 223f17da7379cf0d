package bench

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/turntable-db/turntable/internal/sys/tuning"
)

const (
	sampleGap     = 5 * time.Second
	scrapeTimeout = 2 * time.Second
)

// counters maps the nodes' counters to their names in a report. Those of one name are added up.
// An older node may lack some.
var counters = map[string]string{
	landedWrites:                                      "writes",
	"turntable_swaps_total":                           "swaps",
	"turntable_swap_refusals_total":                   "swap_refusals",
	"turntable_evictions_total":                       "evictions",
	delegatedUploads:                                  "delegated_uploads",
	packsSent:                                         "packs",
	"turntable_checkpoints_total":                     "checkpoints",
	"turntable_peer_messages_sent_total":              "peer_messages",
	"turntable_catalog_calls_total":                   "catalog_calls",
	"turntable_store_sent_bytes_total":                "uploaded_bytes",
	`turntable_store_sent_bytes_total{store="packs"}`: "pack_bytes",
	"turntable_peer_cross_zone_bytes_total":           "cross_zone_bytes",
	"turntable_peer_sent_bytes_total":                 "peer_bytes",
	"turntable_catalog_sent_bytes_total":              "catalog_bytes",
	"turntable_catalog_received_bytes_total":          "catalog_bytes",
	"turntable_peer_cache_cross_zone_bytes_total":     "cross_zone_row_bytes",
	"turntable_peer_cache_misses_total":               "peer_cache_misses",
	"turntable_follow_catch_ups_total":                "follow_catch_ups",
	"go_cpu_classes_gc_total_cpu_seconds_total":       "collector_cpu_seconds",
	"go_cpu_classes_gc_mark_idle_cpu_seconds_total":   "collector_idle_cpu_seconds",
	"go_cpu_classes_gc_mark_assist_cpu_seconds_total": "collector_assist_cpu_seconds",
	"process_cpu_seconds_total":                       "node_cpu_seconds",
}

func init() {
	for method, name := range map[string]string{"PUT": "puts", "POST": "puts", "LIST": "puts", "GET": "gets", "HEAD": "gets"} {
		series := `turntable_store_requests_total{method="` + method + `"`
		counters[series+`}`], counters[series+`,store="main"}`], counters[series+`,store="packs"}`] = name, name, "pack_"+name
	}
}

const (
	landedWrites     = "turntable_writes_total"
	packsSent        = "turntable_packs_total"
	delegatedUploads = "turntable_delegated_uploads_total"
)

// Sample is the cluster's size at one moment.
type Sample struct {
	Second         float64 `json:"second"` // since the start of the warm-up
	NodeRSSMeanMiB float64 `json:"node_rss_mean_mib"`
	NodeRSSMaxMiB  float64 `json:"node_rss_max_mib"`
	CatalogMiB     float64 `json:"catalog_mib,omitempty"`
}

// metrics is one node's /metrics. Each series is there in full, and summed under its bare name.
type metrics map[string]float64

// scrape returns each node's metrics, or nil for a node that does not answer.
func (c *cluster) scrape(ctx context.Context) []metrics {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	all := make([]metrics, len(c.urls))
	var wg sync.WaitGroup
	for node := range all {
		wg.Go(func() {
			m := metrics{}
			if c.get(ctx, node, "/metrics", m.parse) == nil {
				all[node] = m
			}
		})
	}
	wg.Wait()
	return all
}

func (m metrics) parse(r *http.Response) error {
	lines := bufio.NewScanner(r.Body)
	for lines.Scan() {
		line := lines.Text()
		space := strings.LastIndexByte(line, ' ')
		if value, err := strconv.ParseFloat(line[space+1:], 64); err == nil && space > 0 && line[0] != '#' {
			m[line[:space]] = value
			if name, _, labelled := strings.Cut(line, "{"); labelled {
				m[name] += value
			}
		}
	}
	return lines.Err()
}

// since returns how far each counter has risen since an earlier scrape of the same node, which may have restarted.
func (m metrics) since(last metrics) metrics {
	restarted := m["process_cpu_seconds_total"] < last["process_cpu_seconds_total"]
	risen := make(metrics, len(m))
	for series, value := range m {
		if risen[series] = value; !restarted && value >= last[series] {
			risen[series] -= last[series]
		}
	}
	return risen
}

// monitor adds up how far the cluster's counters rise. It samples often, so that a node
// which is killed takes only a few seconds' counts with it.
type monitor struct {
	run     *run
	last    []metrics
	cpu     map[int]float64 // by process id
	totals  map[string]float64
	samples []Sample
	minutes []Minute
	machine tuning.MachineCPU // this one, at the last sample
	// missed has the nodes that did not answer the first sample or the last.
	missed map[int]bool
	// watched has the nodes' processes whose peak memory was set back at the start.
	watched []int
}

// startMonitor takes the first sample. Nothing that happened before it is counted.
func startMonitor(ctx context.Context, r *run) *monitor {
	m := &monitor{run: r, last: make([]metrics, len(r.Nodes)), cpu: map[int]float64{}, totals: map[string]float64{}, missed: map[int]bool{}}
	for _, pid := range r.NodePIDs {
		const resetPeak = "5" // see proc_pid_clear_refs(5)
		if os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", pid), []byte(resetPeak), 0) == nil {
			m.watched = append(m.watched, pid)
		}
	}
	for _, node := range m.sample(ctx) {
		m.missed[node] = true
	}
	return m
}

// finish takes the last sample, and returns the most memory that a watched node has had.
func (m *monitor) finish(ctx context.Context) (peakMiB float64) {
	for _, node := range m.sample(ctx) {
		m.missed[node] = true
	}
	for _, pid := range m.watched {
		if process, err := procfs.NewProc(pid); err == nil {
			status, _ := process.NewStatus() // of a node that was killed, only the samples tell
			peakMiB = max(peakMiB, float64(status.VmHWM)/(1<<20))
		}
	}
	return peakMiB
}

// sample returns the nodes that did not answer.
func (m *monitor) sample(ctx context.Context) (silent []int) {
	s := Sample{Second: m.run.now().Round(time.Millisecond).Seconds()}
	minute := m.minuteAt(m.run.now())
	m.sampleMachine(minute)
	m.sampleProcess("bench", os.Getpid())
	for role, pids := range m.run.Processes {
		for _, pid := range pids {
			m.sampleProcess(role, pid)
		}
	}
	answered := 0.0
	for node, now := range m.run.cluster.scrape(ctx) {
		if now == nil {
			silent = append(silent, node)
			continue
		}
		if last := m.last[node]; last != nil {
			risen := now.since(last)
			for series, name := range counters {
				if rise, ok := risen[series]; ok {
					m.totals[name] += rise
					minute.Counters[name] += rise
				}
			}
			minute.Stages.addMetrics(risen)
			minute.addMachine(m.run.Nodes[node].Name, now.machine(), last.machine())
		}
		m.last[node] = now
		resident := now["process_resident_memory_bytes"] / (1 << 20)
		answered++
		s.NodeRSSMeanMiB += (resident - s.NodeRSSMeanMiB) / answered
		s.NodeRSSMaxMiB = max(s.NodeRSSMaxMiB, resident)
	}
	if m.run.Plain != nil {
		s.CatalogMiB = m.run.Plain.catalogMiB(ctx)
	}
	m.samples = append(m.samples, s)
	return silent
}

// sampleProcess counts the CPU time of a process on this machine, where there is a /proc.
func (m *monitor) sampleProcess(role string, pid int) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return
	}
	if stat, err := process.Stat(); err == nil {
		if last, ok := m.cpu[pid]; ok {
			m.totals[role+"_cpu_seconds"] += stat.CPUTime() - last
		}
		m.cpu[pid] = stat.CPUTime()
	}
}
