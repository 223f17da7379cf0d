package keyed

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

var (
	keyCount   = flag.Int("keys", 10_000_000, "how many keys BenchmarkKeys loads")
	plain      = flag.Bool("plain", false, "give its table no key, for comparison")
	changeRate = flag.Int("changes", 50_000, "its changed rows a second")
	lookupRate = flag.Int("lookups", 2000, "its lookups a second")
	phase      = flag.Duration("phase", 10*time.Second, "how long it times changes alone, and then with lookups")
	nodeMemory = flag.Int64("node-gib", 4, "the memory of each of its nodes")
)

// load is the state of BenchmarkKeys.
type load struct {
	*testing.B
	*cluster.Cluster
	client       *http.Client
	urls         []string
	token        string
	clock        atomic.Int64
	acknowledged []atomic.Int64 // each key's greatest newest_by
}

// BenchmarkKeys measures three nodes of four cores at S3's latency, and checks each answer. journal/r5-keyed-tables.md has its figures.
func BenchmarkKeys(b *testing.B) {
	c := cluster.Start(b, up.Config{NodeCores: 4, CatalogMembers: 3, Memory: *nodeMemory << 30, StoreProfile: "s3", CatalogLatency: 5 * time.Millisecond, PeerLatency: time.Millisecond})
	l := &load{B: b, Cluster: c, urls: c.Info().NodeURLs(), token: c.Info().Token, acknowledged: make([]atomic.Int64, *keyCount),
		client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4096, DisableCompression: true}}}
	key := `, "key": ["parcel"], "newest_by": "at"`
	if *plain {
		key = ""
	}
	l.must(c.KeepOffNodeCores())
	l.must(l.call(http.MethodPut, "/v1/tables/t", `{"columns": [{"name": "parcel", "type": "string", "required": true}, {"name": "at", "type": "long", "required": true},
		{"name": "depot", "type": "string"}, {"name": "status", "type": "string"}, {"name": "grams", "type": "int"}, {"name": "lat", "type": "double"}]`+key+"}", nil))
	const loadRows, writeRows = 10_000, 100
	var loading errgroup.Group
	loading.SetLimit(12)
	for first := 0; first < *keyCount; first += loadRows {
		loading.Go(func() error { return l.write(min(loadRows, *keyCount-first), func(i int) int { return first + i }) })
	}
	l.must(loading.Wait())
	fmt.Println("loaded after", b.Elapsed().Round(time.Second))
	l.each("scan, just loaded", 1, l.scan)

	changes := func(name string, length time.Duration) {
		l.atRate(name, *changeRate/writeRows, length, func() error { return l.write(writeRows, func(int) int { return drawKey() }) })
	}
	beside := func(name string, length time.Duration, other func()) {
		var both sync.WaitGroup
		both.Go(other)
		changes(name, length)
		both.Wait()
	}
	changes("warm-up", *phase/4)
	changes("writes", *phase)
	beside("writes while caches fill", *phase, func() { l.atRate("first lookups", *lookupRate/2, *phase, l.lookUp) })
	beside("writes beside lookups", *phase, func() {
		l.atRate("lookups", *lookupRate, *phase, l.lookUp)
	})
	beside("writes beside loads and a scan", 10*time.Second, func() {
		l.each("Iceberg load", 3, func() error { return l.call(http.MethodGet, "/iceberg/v1/namespaces/default/tables/t", "", nil) })
		l.each("scan", 1, l.scan)
	})
	fmt.Println("peak MiB", c.PeakMiB("node-1"), c.PeakMiB("node-2"), c.PeakMiB("node-3"))
}

// drawKey takes a hundredth of the keys a third of the time, and a tenth over half of it.
func drawKey() int { return int(math.Pow(rand.Float64(), 4) * float64(*keyCount)) }

func parcelOf(key int) string { return fmt.Sprintf("P%012d", key*2_654_435_761%1_000_000_000_000) }

func (l *load) must(err error) {
	if l.Helper(); err != nil {
		l.Fatal(err)
	}
}

// call repeats a request that a node has no room for, unless it is a lookup.
func (l *load) call(method, path, body string, read func(io.Reader) error) error {
	for key := fmt.Sprint(rand.Uint64()); ; time.Sleep(100 * time.Millisecond) {
		req, _ := http.NewRequestWithContext(l.Context(), method, l.urls[rand.IntN(len(l.urls))]+path, strings.NewReader(body))
		req.Header = http.Header{"Authorization": {"Bearer " + l.token}, "Idempotency-Key": {key}}
		resp, err := cluster.Do(l.client, req)
		if err != nil {
			return err
		}
		if resp.StatusCode < 300 && read != nil {
			err = read(resp.Body)
		} else if text, _ := io.ReadAll(resp.Body); resp.StatusCode >= 300 {
			err = fmt.Errorf("%.100s", text)
		}
		if resp.Body.Close(); resp.StatusCode != http.StatusTooManyRequests || strings.Contains(path, "where") {
			return err
		}
	}
}

func (l *load) write(rows int, keyOf func(int) int) error {
	var body []byte
	at, keys := l.clock.Add(1), make([]int, rows)
	for i := range keys {
		keys[i] = keyOf(i)
		body = fmt.Appendf(body, `{"parcel":"%s","at":%d,"depot":"depot-%d","status":"s%d","grams":%d,"lat":51.%d}`+"\n",
			parcelOf(keys[i]), at, rand.IntN(3000), rand.IntN(8), rand.IntN(30_000), rand.IntN(100_000))
	}
	err := l.call(http.MethodPost, "/v1/tables/t/rows", string(body), nil)
	for i := 0; i < rows && err == nil; i++ {
		if known := &l.acknowledged[keys[i]]; known.Load() < at {
			known.Store(at)
		}
	}
	return err
}

func (l *load) lookUp() error {
	key := drawKey()
	if *plain { // A busy key has thousands of rows there.
		key = max(key, *keyCount/100+key%1000)
	}
	least := l.acknowledged[key].Load()
	return l.call(http.MethodGet, "/v1/tables/t/rows?where=parcel.eq."+parcelOf(key), "", func(in io.Reader) error {
		var row struct{ At int64 }
		text, err := io.ReadAll(in)
		if err == nil && !*plain && (json.Unmarshal(text, &row) != nil || row.At < least) {
			l.Errorf("key %d, acknowledged at %d, has %.300s", key, least, text)
		}
		return err
	})
}

// scan reads as many rows from a plain table as a keyed one has.
func (l *load) scan() error {
	path := "/v1/tables/t/rows"
	if *plain {
		path += fmt.Sprint("?limit=", *keyCount)
	}
	return l.call(http.MethodGet, path, "", func(in io.Reader) error {
		rows, lines := 0, bufio.NewScanner(bufio.NewReaderSize(in, 1<<20))
		for ; lines.Scan(); rows++ {
		}
		if lines.Err() == nil && rows != *keyCount {
			return fmt.Errorf("a scan has %d rows", rows)
		}
		return lines.Err()
	})
}

func (l *load) each(name string, times int, do func() error) {
	var took []time.Duration
	for range times {
		began := time.Now()
		if err := do(); err != nil {
			l.Error(name, err)
		}
		took = append(took, time.Since(began).Round(10*time.Millisecond))
	}
	fmt.Println(name, took)
}

// total adds up one series of all nodes.
func (l *load) total(series string) (sum float64) {
	for i := range l.urls {
		sum += l.Metric(fmt.Sprint("node-", i+1), series)
	}
	return sum
}

const cpuSeries, getSeries = "process_cpu_seconds_total", `turntable_store_requests_total{method="GET",store="main"}`

// atRate is an open loop, which times each request from when it was due.
func (l *load) atRate(name string, rate int, length time.Duration, do func() error) {
	waits, cpu, gets := make([]time.Duration, int(length.Seconds()*float64(rate))), l.total(cpuSeries), l.total(getSeries)
	var all sync.WaitGroup
	var failed atomic.Int64
	began := time.Now()
	for i := range waits {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(due))
		all.Go(func() {
			if err := do(); err != nil && failed.Add(1) == 1 {
				fmt.Println(name, err)
			}
			waits[i] = time.Since(due).Round(100 * time.Microsecond)
		})
	}
	if all.Wait(); len(waits) > 0 {
		slices.Sort(waits)
		seconds := time.Since(began).Seconds()
		fmt.Printf("%s: p50 %v, p99 %v, %d failed, %.1f cores, %.0f GETs/s\n", name, waits[len(waits)/2], waits[len(waits)*99/100], failed.Load(),
			(l.total(cpuSeries)-cpu)/seconds, (l.total(getSeries)-gets)/seconds)
	}
}
