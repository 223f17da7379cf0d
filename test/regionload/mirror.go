package main

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/store"
)

// Amazon's list prices in dollars. A listing costs as much as a PUT.
const putPrice, getPrice, gbPrice = 5.0 / 1e6, 0.4 / 1e6, 0.02

const lagMetric, sentMetric = "turntable_mirror_lag_seconds", "turntable_mirror_sent_bytes_total"

type span struct{ from, to time.Time }

// watched is what the mirror has done under the load.
type watched struct {
	firstCopy     time.Duration // or 0 if it has not ended in its time
	firstBytes    float64
	steady        span
	lags          []float64
	before, after map[string]float64
	with, without []span
	caughtUp      []time.Duration // after each start
	log           []string
	kinds         map[string]float64 // the bytes of the steady span
}

func (r *run) watchMirror(cluster string) (*watched, error) {
	start := func() (*exec.Cmd, error) {
		return r.start("mirror", *mirrorCores, "mirror", "--dir", cluster, "--to", "http://"+address(farStorePort), "--metrics-listen", address(metricsPort))
	}
	w, began := new(watched), time.Now()
	mirror, err := start()
	if err != nil {
		return nil, err
	}
	// watch returns how long it took until the copy had everything from after the watch began.
	watch := func(length time.Duration, each func(map[string]float64)) (s span, caughtUp time.Duration) {
		for s.from = time.Now(); time.Since(began) < length; time.Sleep(200 * time.Millisecond) {
			metrics := scrape()
			if lag, ok := metrics[lagMetric]; ok && caughtUp == 0 && lag < time.Since(s.from).Seconds()-2 {
				caughtUp = time.Since(s.from)
			}
			each(metrics)
		}
		s.to, began = time.Now(), began.Add(length)
		return s, caughtUp
	}
	_, w.firstCopy = watch(*firstCopy, func(metrics map[string]float64) { w.before = metrics })
	w.firstBytes = w.before[sentMetric]
	w.steady, _ = watch(*steady, func(metrics map[string]float64) { w.lags, w.after = append(w.lags, metrics[lagMetric]), metrics })
	w.with = append(w.with, w.steady)
	var listing sync.WaitGroup
	defer listing.Wait()
	listing.Go(func() { w.kinds = r.bytesByKind(w.steady) })
	for range *pairs {
		_ = mirror.Process.Kill()
		without, _ := watch(*off, func(map[string]float64) {})
		if mirror, err = start(); err != nil {
			return nil, err
		}
		with, caughtUp := watch(2**off, func(map[string]float64) {})
		w.without, w.with, w.caughtUp = append(w.without, without), append(w.with, with), append(w.caughtUp, caughtUp.Round(time.Second))
	}
	_ = mirror.Process.Kill()
	logged, err := os.ReadFile(filepath.Join(r.dir, "mirror.log"))
	w.log = slices.DeleteFunc(strings.Split(string(logged), "\n"), func(line string) bool { return !strings.Contains(line, "WARN") })
	return w, err
}

// bytesByKind sums the objects that the mirror's store has got in a span, and has not deleted yet, by their keys' ends.
func (r *run) bytesByKind(s span) map[string]float64 {
	kinds, ctx := map[string]float64{}, context.Background()
	far, err := store.Open(ctx, store.Config{URL: "http://" + address(storePort), AccessKey: r.cluster.Store.AccessKey, SecretKey: r.cluster.Store.SecretKey})
	if err != nil {
		return nil
	}
	defer far.Close()
	for o, err := range far.List(ctx, "", "") {
		if err != nil {
			return nil
		}
		if made := time.Now().Add(-o.Age); made.After(s.from) && made.Before(s.to) {
			top, _, _ := strings.Cut(o.Key, "/")
			kinds[top+path.Ext(o.Key)] += float64(o.Size)
		}
	}
	return kinds
}

// scrape returns no metrics if the mirror does not answer.
func scrape() map[string]float64 {
	metrics := map[string]float64{}
	answer, err := http.Get("http://" + address(metricsPort) + "/metrics")
	if err != nil {
		return metrics
	}
	defer answer.Body.Close()
	for lines := bufio.NewScanner(answer.Body); lines.Scan(); {
		if name, value, _ := strings.Cut(lines.Text(), " "); name != "#" {
			metrics[name], _ = strconv.ParseFloat(value, 64)
		}
	}
	return metrics
}

// of returns the writes that were acknowledged in a span, and the median and the mean of its seconds' p99.
func (s span) of(report *bench.Report) (writes, median, mean float64) {
	var p99s []float64
	for i, second := range report.Seconds {
		if at := report.Start.Add(time.Duration(i) * time.Second); !at.Before(s.from) && at.Before(s.to) {
			writes, p99s = writes+float64(second.Acknowledged), append(p99s, second.Waits.Percentile(99))
			mean += p99s[len(p99s)-1]
		}
	}
	if slices.Sort(p99s); len(p99s) == 0 {
		return 0, 0, 0
	}
	return writes, p99s[len(p99s)/2], mean / float64(len(p99s))
}

func (w *watched) print(report *bench.Report) {
	if len(w.log) > 0 {
		fmt.Printf("%d warnings, the last: %.300s\n", len(w.log), w.log[len(w.log)-1])
	}
	fmt.Printf("first copy: whole after %v; %.1f GB in its time\n", w.firstCopy.Round(time.Second), w.firstBytes/1e9)
	slices.Sort(w.lags)
	fmt.Printf("lag: p50 %.1f s, p99 %.1f s, most %.1f s; caught up %v after each start\n", w.lags[len(w.lags)/2], w.lags[len(w.lags)*99/100], w.lags[len(w.lags)-1], w.caughtUp)

	seconds := w.steady.to.Sub(w.steady.from).Seconds()
	writes, _, _ := w.steady.of(report)
	during := func(name string) float64 { return w.after[name] - w.before[name] }
	var puts, gets float64
	for name := range w.after {
		if strings.Contains(name, `"GET"`) || strings.Contains(name, `"HEAD"`) {
			gets += during(name)
		} else if strings.Contains(name, "method=") {
			puts += during(name)
		}
	}
	costs := [...]float64{puts * putPrice / writes * 1e6, gets * getPrice / writes * 1e6, during(sentMetric) / 1e9 * gbPrice / writes * 1e6}
	fmt.Printf("at %.0f writes/s: %.1f PUTs and listings/s, %.0f GETs/s, %.0f bytes a write, %.2f cores, %.0f MiB\n", writes/seconds, puts/seconds, gets/seconds,
		during(sentMetric)/writes, during("process_cpu_seconds_total")/seconds, w.after["process_resident_memory_bytes"]/(1<<20))
	fmt.Printf("bill for a million writes: $%.4f = %.4f PUTs + %.4f GETs + %.4f traffic\n", costs[0]+costs[1]+costs[2], costs[0], costs[1], costs[2])
	for kind, bytes := range w.kinds {
		if bytes >= writes {
			fmt.Printf("%s %.0f; ", kind, bytes/writes)
		}
	}
	// A bucket's replication makes each PUT again, and sends its bytes.
	ownPuts, ownBytes := report.Counters["puts"]/report.Duration, report.Counters["uploaded_bytes"]/report.Duration
	fmt.Printf("\nreplicating the bucket instead: %.0f PUTs/s, %.0f bytes a write, $%.4f\n", ownPuts, ownBytes/writes*seconds, (ownPuts*putPrice+ownBytes/1e9*gbPrice)/writes*seconds*1e6)
	for name, spans := range map[string][]span{"with": w.with, "without": w.without} {
		fmt.Printf("writers' p99 of each second in ms, median/mean, %s the mirror:", name)
		for _, s := range spans {
			_, median, mean := s.of(report)
			fmt.Printf(" %.0f/%.0f", median, mean)
		}
		fmt.Println()
	}
}
