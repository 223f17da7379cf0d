package coordinator

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/sys/metric"
)

// Offsets have gaps, so a tool that subtracts them shows too large a lag. This file exports the true one.
// Only a group's coordinator does, so the work is shared, and a sum over all nodes counts each group once.

const (
	// A scrape waits lagWait for a new count, and otherwise gets the last one, unless that is older than lagLife.
	lagWait, lagLife = 2 * time.Second, 5 * time.Minute
	// Scrapes may come at any rate. So after a count there is a rest of lagRests times as long as it took, but of lagLife/2 at most.
	lagRests, leastLagRest = 10, 500 * time.Millisecond
)

type lags struct {
	ctx       context.Context
	service   *Service
	directory *Directory

	mu             sync.Mutex
	counting       chan struct{} // is closed when the count that is under way ends, or else is nil
	groups         []Description
	began, mayNext time.Time // of the last count that succeeded, and of the next
}

// ExportLags registers that metric. It costs nothing but while it is scraped, and until ctx ends.
func (s *Service) ExportLags(ctx context.Context, d *Directory, r prometheus.Registerer) {
	l := &lags{ctx: ctx, service: s, directory: d}
	metric.Gauges(r, "turntable_consumer_lag_records",
		"Records that a consumer group has yet to commit, as `turntable consumers` shows them. Only the group's coordinator has it, and only for a token that may read all tables.", l.collect, "group", "topic")
}

func (l *lags) collect(sample func(value float64, labels ...string)) {
	if !slices.ContainsFunc(l.service.shards[:], func(s *shard) bool { return s.count.Load() > 0 }) {
		return
	}
	for _, g := range l.newest() {
		if !l.isOwn(g.Name) {
			continue
		}
		byTopic := map[string]int64{}
		for _, p := range g.Positions {
			if p.LagRows != nil {
				byTopic[p.Topic] += *p.LagRows
			}
		}
		for topic, lag := range byTopic {
			sample(float64(lag), g.Name, topic)
		}
	}
}

func (l *lags) isOwn(group string) bool { return l.service.Find(group).Address == l.service.Address }

func (l *lags) newest() []Description {
	l.mu.Lock()
	if l.counting == nil && time.Now().After(l.mayNext) {
		l.counting = make(chan struct{})
		go l.renew()
	}
	counting := l.counting
	l.mu.Unlock()
	if counting != nil {
		select {
		case <-counting:
		case <-time.After(lagWait):
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.began) > lagLife {
		return nil
	}
	return l.groups
}

func (l *lags) renew() {
	began := time.Now()
	groups, err := contain.Value(l.count)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err == nil {
		l.groups, l.began = groups, began
	}
	close(l.counting)
	l.counting, l.mayNext = nil, time.Now().Add(min(max(lagRests*time.Since(began), leastLagRest), lagLife/2))
}

// count leaves out a group whose lag can't be told, so that it hides no other's.
func (l *lags) count() ([]Description, error) {
	ctx, cancel := context.WithTimeout(l.ctx, describeWait)
	defer cancel()
	d := l.directory
	if err := d.Access.refresh(ctx, time.Now()); err != nil {
		return nil, err
	}
	all, err := d.all(ctx)
	all = slices.DeleteFunc(slices.Clone(all), func(g Named) bool { return !l.isOwn(g.Name) })
	groups := make([]Description, len(all))
	var describing errgroup.Group
	describing.SetLimit(describedAtOnce)
	for i, g := range all {
		describing.Go(func() error {
			if shown, err := contain.Value(func() (Description, error) { return d.describe(ctx, g) }); err == nil {
				groups[i] = shown
			}
			return nil
		})
	}
	_ = describing.Wait() // None fails.
	return groups, err
}
