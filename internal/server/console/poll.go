package console

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/server/refusals"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/stage"
)

const (
	// pollWait is how long a member has to answer before it is shown as silent.
	pollWait = 500 * time.Millisecond
	// maxAnswering bounds the polls of others that a node works on at once.
	maxAnswering = 8
)

// Report is what one node says about itself. Its counts are since its process started.
type Report struct {
	Clock    time.Time
	Uptime   time.Duration
	Problem  string // why it refuses writes, if it does
	Writes   uint64
	Waits    []Bucket               // of answered writes, by rising limit
	Stages   map[string]stage.Total // by stage.Names
	Turns    []commit.Turn
	Refusals []refusals.Entry
}

// Bucket counts the waits of up to Limit seconds that are in no bucket before it.
type Bucket struct {
	Limit float64 `json:"l"`
	Count uint64  `json:"n"`
}

// message is a poll, or with a Report its answer. It is JSON so that nodes of different
// versions can still be watched together.
type message struct {
	Poll   uint64
	Report *Report `json:",omitempty"`
}

// poller asks the members for their reports, and answers them in turn.
type poller struct {
	report    func() Report
	send      func(address string, message []byte)
	answering *semaphore.Weighted

	mu      sync.Mutex
	serial  uint64
	awaited map[string]bool // by address
	reports map[string]*Report
	done    chan struct{}
}

// Receive takes a message that Config.Send sent on another node. It does not block.
func (p *poller) Receive(from string, data []byte) error {
	var m message
	if err := json.Unmarshal(data, &m); err != nil {
		return err
	}
	if m.Report != nil {
		p.take(from, m)
		return nil
	}
	if p.answering.TryAcquire(1) {
		go func() {
			defer p.answering.Release(1)
			p.sendJSON(from, message{m.Poll, p.ownReport()})
		}()
	}
	return nil
}

func (p *poller) ownReport() *Report {
	r := p.report()
	return &r
}

func (p *poller) sendJSON(to string, m message) {
	if data, err := json.Marshal(m); err == nil {
		p.send(to, data)
	}
}

func (p *poller) take(from string, m message) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if m.Poll != p.serial || !p.awaited[from] {
		return
	}
	p.reports[from] = m.Report
	if delete(p.awaited, from); len(p.awaited) == 0 {
		close(p.done)
	}
}

// poll returns, by address, the reports that came in time. Only one may run at once.
func (p *poller) poll(ctx context.Context, self string, members []member.Member) map[string]*Report {
	reports, awaited, done := map[string]*Report{self: p.ownReport()}, map[string]bool{}, make(chan struct{})
	var peers []string
	for _, m := range members {
		if m.Address != self {
			peers, awaited[m.Address] = append(peers, m.Address), true
		}
	}
	if len(peers) == 0 {
		return reports
	}
	p.mu.Lock()
	p.serial++
	p.reports, p.awaited, p.done = reports, awaited, done
	ask := message{Poll: p.serial}
	p.mu.Unlock()
	for _, address := range peers {
		p.sendJSON(address, ask)
	}
	select {
	case <-done:
	case <-time.After(pollWait):
	case <-ctx.Done():
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.awaited, p.reports = nil, nil
	return reports
}
