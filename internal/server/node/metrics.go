package node

import (
	"net/http"
	"regexp"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/sys/metric"
	"github.com/turntable-db/turntable/internal/sys/tuning"
)

// metrics is the node's registry, and the counts that belong to none of its parts.
type metrics struct {
	registry *prometheus.Registry
	// naming has the metrics whose labels have users' names, which not everyone may see.
	naming *prometheus.Registry

	peerMessages, catalogCalls, evictions prometheus.Counter
	requests, sent                        *prometheus.CounterVec
	// putPriced counts the requests that the store charges for as it does for a PUT.
	putPriced atomic.Uint64

	toPeers, toOtherZones, toCatalog, fromCatalog func(bytes int)
}

func newMetrics(n *Node) *metrics {
	m := &metrics{registry: prometheus.NewRegistry(), naming: prometheus.NewRegistry()}
	ofCollector := collectors.WithGoCollectorRuntimeMetrics(collectors.GoRuntimeMetricsRule{Matcher: regexp.MustCompile(`^/cpu/classes/gc/`)})
	m.registry.MustRegister(collectors.NewGoCollector(ofCollector), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	r := m.registry
	meter := func(c prometheus.Counter) func(int) {
		return func(bytes int) { c.Add(float64(bytes)) }
	}

	metric.Gauge(r, "turntable_writes_in_progress", "Writes admitted and not yet answered.", n.account.InProgress)
	metric.Total(r, "turntable_contained_panics_total", "Panics in maintenance, or in the background of a read, that failed only that job. Each is a bug, and is logged.", contain.Panics)
	m.peerMessages = metric.Counter(r, "turntable_peer_messages_sent_total", "Messages to peers, heartbeats included.")
	m.catalogCalls = metric.Counter(r, "turntable_catalog_calls_total", "Transactions sent to the catalog.")
	m.evictions = metric.Counter(r, "turntable_evictions_total", "Members that this node voted out.")
	m.requests = metric.Counters(r, "turntable_store_requests_total", "Requests to the main store and the pack stores, hedges and retries included. A bulk delete is one POST.", "method", "store")
	m.sent = metric.Counters(r, "turntable_store_sent_bytes_total", "Bytes in the bodies of requests to the store.", "store")
	metric.Gauge(r, "turntable_pack_stores_degraded", "Pack stores that are away, or may lack packs that are still needed.",
		func() float64 { return float64(n.packs.Degraded()) })
	m.toPeers = meter(metric.Counter(r, "turntable_peer_sent_bytes_total", "Bytes sent to peers, with the overhead of TLS."))
	m.toOtherZones = meter(metric.Counter(r, "turntable_peer_cross_zone_bytes_total", "Those of the bytes sent to peers that went to other zones."))
	m.toCatalog = meter(metric.Counter(r, "turntable_catalog_sent_bytes_total", "Bytes sent to the catalog, with the overhead of gRPC and TLS."))
	m.fromCatalog = meter(metric.Counter(r, "turntable_catalog_received_bytes_total", "Bytes received from the catalog, with the overhead of gRPC and TLS."))
	metric.Gauge(r, "turntable_members", "Members in this node's view.", func() int { return len(n.writes.Status().View.Members) })
	metric.Flag(r, "turntable_slow", "1 while this node's round trips are clearly slower than its peers', so that it leaves its roles to them.",
		func() bool { return n.writes.Status().Slow })
	metric.Flag(r, "turntable_catalog_slow", "1 while the catalog takes 100 ms or more to answer this node's heartbeats.",
		func() bool { return n.writes.Status().SlowCatalog })
	metric.Gauge(r, "turntable_cluster_format", "The cluster's format version, in this node's view.",
		func() float64 { return float64(n.writes.Status().View.Format) })
	metric.Gauge(r, "turntable_newest_format", "The highest format version that this node's release has.",
		func() float64 { return float64(n.me.NewestFormat) })
	metric.Gauge(r, "turntable_catalog_room_used_ratio", "The catalog's least size in the last minute or two, with its recent writes, as a share of its room for tables, columns and tokens.",
		func() float64 { return n.catalog.RoomKept() })
	metric.Gauge(r, "turntable_unfolded_swaps", "Swaps whose records are not yet under their tables' keys, as this node last found. Usually those of the last 8 s at most.",
		func() uint64 { return n.catalog.Unfolded().Swaps })
	metric.Gauge(r, "turntable_unfolded_bytes", "Memory that holds the unfolded swaps which this node has made or fetched.",
		func() int { return n.catalog.Unfolded().Bytes })
	metric.Total(r, "turntable_unfolded_from_catalog_total", "Swaps that this node has fetched from the catalog, since their holder did not give them.",
		func() int64 { return n.catalog.Unfolded().FromCatalog })
	metric.Gauge(r, "turntable_peer_cache_bytes", "Memory that holds the newest rows of the tables that this node owns.",
		func() float64 { return float64(n.peerCache.Bytes()) })
	metric.Gauge(r, "turntable_peer_cache_recent_bytes", "Memory that holds the newest rows which this node reads, or relays to its zone.",
		func() int64 { return n.peerCache.RecentBytes() })
	ofMachine := func(part func(tuning.MachineCPU) float64) func() int64 {
		return func() int64 { return int64(part(tuning.ReadMachineCPU())) }
	}
	metric.Total(r, "turntable_machine_busy_cpu_seconds_total", "Time in which the cores of this node's machine have run any process (Linux).",
		ofMachine(func(c tuning.MachineCPU) float64 { return c.Busy }))
	metric.Total(r, "turntable_machine_idle_cpu_seconds_total", "Time in which they have had nothing to run.",
		ofMachine(func(c tuning.MachineCPU) float64 { return c.Idle }))
	metric.Total(r, "turntable_machine_withheld_cpu_seconds_total", "Time in which they have had work, but their host ran something else. A tenth of all the time can double the slowest waits.",
		ofMachine(func(c tuning.MachineCPU) float64 { return c.Withheld }))
	return m
}

// storeRequests returns what counts the requests to the stores with that label.
func (m *metrics) storeRequests(label string) func(method string, bodyBytes int) {
	requests, sent := map[string]prometheus.Counter{}, m.sent.WithLabelValues(label)
	for _, method := range store.Methods {
		requests[method] = m.requests.WithLabelValues(method, label)
	}
	return func(method string, bodyBytes int) {
		requests[method].Inc()
		sent.Add(float64(bodyBytes))
		if method != http.MethodGet && method != http.MethodHead && method != http.MethodDelete {
			m.putPriced.Add(1)
		}
	}
}

// countSent counts bytes that have gone to the peer at an address.
func (n *Node) countSent(to string, bytes int) {
	n.metrics.toPeers(bytes)
	if slices.ContainsFunc(n.writes.Status().View.Members, func(m member.Member) bool { return m.Zone != n.me.Zone && m.Address == to }) {
		n.metrics.toOtherZones(bytes)
	}
}
