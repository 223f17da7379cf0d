package node

import (
	"net/http"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/turntable-db/turntable/internal/store"
)

// metrics is the node's registry, and the counts that belong to none of its parts.
type metrics struct {
	registry *prometheus.Registry

	peerMessages, catalogCalls, evictions prometheus.Counter
	requests, sent                        *prometheus.CounterVec
	// putPriced counts the requests that the store charges for as it does for a PUT.
	putPriced atomic.Uint64

	toPeers, toCatalog, fromCatalog func(bytes int)
}

func newMetrics(n *Node) *metrics {
	m := &metrics{registry: prometheus.NewRegistry()}
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	with := promauto.With(m.registry)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	meter := func(name, help string) func(int) {
		c := counter(name, help)
		return func(bytes int) { c.Add(float64(bytes)) }
	}
	gauge := func(name, help string, value func() float64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
	}

	gauge("turntable_writes_in_progress", "Writes admitted and not yet answered.", func() float64 { return float64(n.account.InProgress()) })
	m.peerMessages = counter("turntable_peer_messages_sent_total", "Messages to peers, heartbeats included.")
	m.catalogCalls = counter("turntable_catalog_calls_total", "Transactions sent to the catalog.")
	m.evictions = counter("turntable_evictions_total", "Members that this node voted out.")
	m.requests = with.NewCounterVec(prometheus.CounterOpts{
		Name: "turntable_store_requests_total", Help: "Requests to the store, hedges and retries included.",
	}, []string{"method", "store"})
	m.sent = with.NewCounterVec(prometheus.CounterOpts{
		Name: "turntable_store_sent_bytes_total", Help: "Bytes in the bodies of those requests.",
	}, []string{"store"})
	gauge("turntable_pack_stores_degraded", "Pack stores that are away, or may lack packs that are still needed.",
		func() float64 { return float64(n.packs.Degraded()) })
	m.toPeers = meter("turntable_peer_sent_bytes_total", "Bytes sent to peers, with the overhead of TLS.")
	m.toCatalog = meter("turntable_catalog_sent_bytes_total", "Bytes sent to the catalog, with the overhead of gRPC and TLS.")
	m.fromCatalog = meter("turntable_catalog_received_bytes_total", "Bytes received from the catalog, likewise.")
	gauge("turntable_members", "Members in this node's view.", func() float64 { return float64(len(n.writes.Status().View.Members)) })
	gauge("turntable_slow", "1 while this node's round trips are clearly slower than its peers', so that it leaves its roles to them.", func() float64 {
		if n.writes.Status().Slow {
			return 1
		}
		return 0
	})
	gauge("turntable_cluster_format", "The cluster's format version, in this node's view.",
		func() float64 { return float64(n.writes.Status().View.Format) })
	gauge("turntable_newest_format", "The highest format version that this node's release has.",
		func() float64 { return float64(n.me.NewestFormat) })
	gauge("turntable_catalog_room_used_ratio", "The catalog's size, as a share of that above which it takes no new tables, columns or tokens.",
		func() float64 { return n.catalog.RoomUsed() })
	gauge("turntable_peer_cache_bytes", "Memory that holds the newest rows of the tables that this node owns.",
		func() float64 { return float64(n.peerCache.Bytes()) })
	return m
}

func (m *metrics) handler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{})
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
