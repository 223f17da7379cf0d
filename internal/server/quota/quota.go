// Package quota holds each token to its bytes a second in the whole cluster, and keeps a nearly full store's room from the heaviest.
//
// No write waits for another node. Each node has a bucket for each token that is in use, and takes from it both the writes
// that come here and those that peers report. journal/r5-quotas.md has the reasons.
package quota

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/table"
)

// Bytes count as the time in which their token's quota would allow them.
const (
	// burst is how far a token may be ahead of its quota.
	burst = 5 * time.Second
	// All nodes together may leave untold out of their reports in each window. So a token that uses little of its quota causes no message.
	untold, window = 2 * time.Second, 10 * time.Second
	// reportPause bounds the number of messages.
	reportPause = 20 * time.Millisecond
	// maxCost bounds what one write can count as.
	maxCost = time.Hour
)

// ErrExceeded means that a token must wait before it writes again, on any node.
var ErrExceeded = fmt.Errorf("the token has written more than its quota%.0w", table.ErrBusy)

// Exceeded is ErrExceeded with the length of that wait.
type Exceeded struct{ Wait time.Duration }

func (Exceeded) Error() string { return ErrExceeded.Error() }
func (Exceeded) Unwrap() error { return ErrExceeded }

// Config is what a Meter needs.
type Config struct {
	Auth auth.Authorizer
	// Nodes returns how many the cluster has. Tell takes a report to the others' Receive, or loses it.
	Nodes func() int
	Tell  func(*pb.QuotaReport)
	// Room returns how many more bytes the store takes, as far as that is known.
	Room func() int64
}

// Meter is safe for concurrent use. A nil one allows everything.
type Meter struct {
	config Config
	due    chan struct{}
	heavy  heavy

	mu      sync.Mutex
	buckets map[uint64]bucket // by idOf their tokens
	report  map[uint64]int64
}

type bucket struct {
	// paid is when the quota will have caught up with the token's writes.
	paid time.Time
	// untold is what the token has written here since untoldSince.
	untold      time.Duration
	untoldSince time.Time
}

func (b *bucket) add(now time.Time, cost time.Duration) {
	b.paid = now.Add(b.ahead(now) + min(cost, maxCost))
}

func (b *bucket) ahead(now time.Time) time.Duration { return max(b.paid.Sub(now), 0) }

func (b *bucket) wait(now time.Time) time.Duration { return max(b.ahead(now)-burst, 0) }

func idOf(token string) uint64 {
	sum := sha256.Sum256([]byte(token))
	return binary.BigEndian.Uint64(sum[:])
}

// New does no I/O.
func New(c Config) *Meter {
	return &Meter{config: c, due: make(chan struct{}, 1), buckets: map[uint64]bucket{}, report: map[uint64]int64{}}
}

// holder has no quota and no name if the token is not valid, which the caller finds out by itself.
func (m *Meter) holder(token string) (holder auth.Identity) {
	if m != nil {
		holder, _ = m.config.Auth.Identify(token)
	}
	return holder
}

// Take counts a write, unless the token has to wait first: then it returns how long. A write of any size passes once there is no wait.
// With no bytes it only asks.
func (m *Meter) Take(token string, bytes int) time.Duration { return m.take(token, bytes, false) }

// TakeAside is Take for a request that has no rows. It counts against the token's writes, but waits only for others of its kind.
// So a job can note a write, however long the next one has to wait.
func (m *Meter) TakeAside(token string, bytes int) time.Duration {
	rate := m.holder(token).BytesPerSecond
	if rate == 0 {
		return 0
	}
	wait := m.takeFrom(idOf("aside "+token), rate, bytes, false)
	if wait == 0 {
		m.takeFrom(idOf(token), rate, bytes, true)
	}
	return wait
}

// Overdraw counts a write that could wait no longer.
func (m *Meter) Overdraw(token string, bytes int) { m.take(token, bytes, true) }

func (m *Meter) take(token string, bytes int, anyway bool) time.Duration {
	rate := m.holder(token).BytesPerSecond
	if rate == 0 {
		return 0
	}
	return m.takeFrom(idOf(token), rate, bytes, anyway)
}

func (m *Meter) takeFrom(id uint64, rate int64, bytes int, anyway bool) time.Duration {
	now, nodes := time.Now(), time.Duration(max(m.config.Nodes(), 1))
	m.mu.Lock()
	defer m.mu.Unlock()
	b := m.buckets[id]
	if refused := b.wait(now) > 0 && !anyway; refused || bytes == 0 {
		return b.wait(now)
	}
	if now.Sub(b.untoldSince) > window {
		b.untold, b.untoldSince = 0, now
	}
	cost := time.Duration(bytes) * time.Second / time.Duration(rate)
	b.add(now, cost)
	if b.untold += cost; b.untold >= untold/nodes {
		m.report[id] += int64(b.untold)
		b.untold, b.untoldSince = 0, now
		select {
		case m.due <- struct{}{}:
		default:
		}
	}
	m.buckets[id] = b
	return 0
}

// Receive takes a peer's report.
func (m *Meter) Receive(_ string, report *pb.QuotaReport) error {
	now := time.Now()
	m.mu.Lock()
	defer m.mu.Unlock()
	for id, cost := range report.Nanoseconds {
		b := m.buckets[id]
		b.add(now, time.Duration(cost))
		m.buckets[id] = b
	}
	return nil
}

// Run sends reports, and forgets idle tokens, until ctx ends.
func (m *Meter) Run(ctx context.Context) {
	for sweeps, halvings := time.Tick(window), time.Tick(halfLife); ; {
		select {
		case <-ctx.Done():
			return
		case <-halvings:
			m.heavy.halve()
		case now := <-sweeps:
			m.mu.Lock()
			maps.DeleteFunc(m.buckets, func(_ uint64, b bucket) bool { return now.After(b.paid) && now.Sub(b.untoldSince) > window })
			m.mu.Unlock()
		case <-m.due:
			m.mu.Lock()
			report := m.report
			m.report = map[uint64]int64{}
			m.mu.Unlock()
			m.config.Tell(&pb.QuotaReport{Nanoseconds: report})
			time.Sleep(reportPause)
		}
	}
}
