package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/sys/delay"
)

const (
	giveUp        = 30 * time.Second // a write that is never acknowledged counts as having waited this long
	probeGap      = 100 * time.Millisecond
	retryGap      = 50 * time.Millisecond
	quickAttempts = 3
)

// request is one line of stdin: a load to send, or a file of rows to check.
type request struct {
	Rate, Seconds float64
	// Backlog is how many seconds' writes may be unanswered before the rest of the load is abandoned.
	Backlog float64
	Check   string
}

// trial is one load, and what became of each of its writes.
type trial struct {
	*load.Plan
	sent  int
	acked []bool
}

// probe is a row that compare.py looks for with an outside engine.
type probe struct {
	Due       float64   `json:"due"` // Unix seconds
	Parcel    string    `json:"parcel"`
	ScannedAt time.Time `json:"scanned_at"`
}

// drive answers a load with two lines, its probes at once and its waits at the end, and a check with one.
func drive(protocol string, addresses []string) error {
	send, err := connect(protocol, addresses)
	if err != nil {
		return err
	}
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	var trials []*trial
	for {
		var r request
		if err := in.Decode(&r); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var answer any
		if r.Check != "" {
			answer, err = checkFile(r.Check, trials)
		} else {
			t := new(trial)
			trials = append(trials, t)
			answer, err = t.run(r, len(addresses), send, out)
		}
		if err != nil {
			return err
		}
		if err := out.Encode(answer); err != nil {
			return err
		}
	}
}

// run sends each write when it is due, whether or not earlier ones were answered, and times it from then.
func (t *trial) run(r request, nodes int, send sender, out *json.Encoder) (_ map[string]float64, err error) {
	shape := load.Shape{Rate: r.Rate, Tables: 1, Names: load.ByKey, Seed: 1, Shard: 1, Shards: 1}
	t.Plan, err = load.NewPlan(shape, nodes, time.Duration(r.Seconds*float64(time.Second)))
	if err != nil {
		return nil, err
	}
	t.acked = make([]bool, len(t.Writes))
	waits, lateness := slices.Repeat([]time.Duration{giveUp}, len(t.Writes)), make([]time.Duration, len(t.Writes))
	start := time.Now().Add(100 * time.Millisecond)
	if err := out.Encode(t.probes(start)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var (
		writers          sync.WaitGroup
		unanswered, rows atomic.Int64
	)
	for ; t.sent < len(t.Writes) && float64(unanswered.Load()) < r.Rate*r.Backlog; t.sent++ {
		i, due := int32(t.sent), start.Add(t.Writes[t.sent].Due)
		delay.Sleep(time.Until(due))
		unanswered.Add(1)
		writers.Go(func() {
			defer unanswered.Add(-1)
			w := write{Write: t.Writes[i], key: t.Key(i), body: t.AppendBody(make([]byte, 0, 180*t.Writes[i].Rows), i)}
			lateness[i] = time.Since(due)
			if deliver(ctx, send, w) {
				waits[i], t.acked[i] = time.Since(due), true
				rows.Add(int64(w.Rows))
			}
		})
	}
	defer time.AfterFunc(giveUp, cancel).Stop()
	writers.Wait()
	lateness = lateness[:t.sent]
	slices.Sort(waits)
	slices.Sort(lateness)
	ms := func(sorted []time.Duration, share float64) float64 {
		return sorted[int(share*float64(len(sorted)-1))].Seconds() * 1000
	}
	return map[string]float64{
		"p50": ms(waits, 0.5), "p99": ms(waits, 0.99), "max": ms(waits, 1), "late": ms(lateness, 0.99), "rows": float64(rows.Load()),
	}, nil
}

var complain sync.Once

// deliver repeats a write until it is acknowledged, as a depot would.
func deliver(ctx context.Context, send sender, w write) bool {
	for ; ctx.Err() == nil; w.attempt++ {
		err := send(ctx, w)
		if err == nil {
			return true
		}
		complain.Do(func() { log.Print("the first failed attempt: ", err) })
		if w.attempt+1 >= quickAttempts {
			time.Sleep(retryGap)
		}
	}
	return false
}

// probes picks ten writes a second, and the latest scan of each, so that an engine can skip older files.
func (t *trial) probes(start time.Time) (probes []probe) {
	for i, w := range t.Writes {
		if w.Due < time.Duration(len(probes))*probeGap {
			continue
		}
		var latest, next probe
		for rows := json.NewDecoder(bytes.NewReader(t.AppendBody(nil, int32(i)))); rows.Decode(&next) == nil; {
			if next.ScannedAt.After(latest.ScannedAt) {
				latest = next
			}
		}
		latest.Due = float64(start.Add(w.Due).UnixMicro()) / 1e6
		probes = append(probes, latest)
	}
	return probes
}
