package console

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/server/refusals"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/stage"
)

const (
	// However many are looking, the cluster is polled at most once in freshFor.
	freshFor = 900 * time.Millisecond
	// gatherWait bounds all that one status waits for, unless the list of tables is slow.
	gatherWait = time.Second
	// A list of 10,000 tables can take longer on a busy cluster. It gets listWait, unless the node knows of a problem,
	// which the status should then show soon. What depends on the list gets at least afterListWait.
	listWait, afterListWait = 2500 * time.Millisecond, 300 * time.Millisecond
	// Rates are between one status and the last, unless that is older than this.
	maxInterval = 10 * time.Second
	maxRefusals = 200
)

// Config is what a Monitor needs of its node.
type Config struct {
	Self     member.Member
	Groups   int
	View     func() member.View // as this node knows it, so that it works without the catalog
	Working  func() member.View // if set, the part of it that owns tables
	Report   func() Report
	Send     func(address string, message []byte) // to that peer's Receive; it may be lost
	Tables   func(context.Context) ([]table.Snapshot, error)
	Tail     func(ctx context.Context, id table.ID, after uint64) (table.Snapshot, error)
	Manifest func(context.Context, table.Root) (*archive.Manifest, error)
	Settings func(ctx context.Context, prefix string) (map[string][]byte, error) // optional
	Hot      func() placement.Hot
	// Evident, if set, waits briefly for the store to have evidence of the catalog's changes up to a revision, and returns how far it has.
	Evident func(revision int64) int64
}

// Status is the answer of GET /v1/status. Rates are per second, since the status before.
type Status struct {
	Node string    `json:"node"`
	Time time.Time `json:"time"`
	View uint64    `json:"view"`
	// Problems are what keeps this node from taking writes, or this status from being whole.
	Problems []string `json:"problems"`
	// Load is that of the members which answered both times. It is null in a first status.
	Load       *Load       `json:"load"`
	Members    []Member    `json:"members"`
	Departures []Departure `json:"departures"` // newest first
	// Missing names the members that were evicted, and have been neither restarted nor replaced.
	Missing  []string         `json:"missing"`
	Refusals []refusals.Entry `json:"refusals"`          // first those that have lately been the most frequent
	Tables   []Table          `json:"tables"`            // by name
	Dropped  []string         `json:"dropped,omitempty"` // the names of tables that can still be brought back
}

// Load is how many writes land, and how long they took inside their nodes.
type Load struct {
	Writes float64 `json:"writes_per_second"`
	P50    float64 `json:"p50_ms,omitempty"`
	P99    float64 `json:"p99_ms,omitempty"`
	// Stages is only in the whole cluster's, since a write's stages are timed by different nodes.
	Stages []Stage `json:"stages,omitempty"`
}

// Stage is what one part of the wait adds to a write on average.
type Stage struct {
	Name string  `json:"name"`
	Mean float64 `json:"mean_ms"`
}

// Member is one member of the view.
type Member struct {
	Name        string            `json:"name"`
	Incarnation table.Incarnation `json:"incarnation"`
	URL         string            `json:"url"`
	Zone        string            `json:"zone,omitempty"`
	Answered    bool              `json:"answered"`
	Problem     string            `json:"problem,omitempty"`
	Turns       int               `json:"turns"` // that it holds
	Load        *Load             `json:"load"`
}

// Departure is a member that left, and why.
type Departure struct {
	Name        string            `json:"name"`
	Incarnation table.Incarnation `json:"incarnation"`
	Evicted     bool              `json:"evicted"`
	Reason      member.Reason     `json:"reason"`
	By          string            `json:"by"`
	View        uint64            `json:"view"`
}

// Monitor gathers the cluster's status, and serves it as JSON.
type Monitor struct {
	poller
	config Config

	gathering sync.Mutex
	answer    []byte
	gathered  time.Time
	before    map[uint64]*Report // by process
	tables    tableWatch

	agreed, clocksPolled time.Time // see AgreedClock
	voters               int
}

// New returns a Monitor, which does nothing until it is asked.
func New(c Config) *Monitor {
	return &Monitor{config: c, poller: poller{report: c.Report, send: c.Send, answering: semaphore.NewWeighted(maxAnswering)}}
}

// ServeHTTP implements http.Handler. The caller has checked the token.
func (m *Monitor) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	answer, err := m.current(r.Context())
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_, _ = w.Write(answer)
}

func (m *Monitor) current(ctx context.Context) ([]byte, error) {
	asked := time.Now()
	m.gathering.Lock()
	defer m.gathering.Unlock()
	if m.answer != nil && asked.Sub(m.gathered) < freshFor {
		return m.answer, nil
	}
	// Others will be given this answer too, so it must not depend on this client staying.
	ctx = context.WithoutCancel(ctx)
	if time.Since(m.gathered) > maxInterval {
		m.before = nil
	}
	m.gathered = time.Now()
	var err error
	m.answer, err = json.Marshal(m.gather(ctx))
	time.AfterFunc(freshFor, m.dropStale)
	return m.answer, err
}

// SlowestClock asks the members for the time. If this node has peers and none answers, it returns the zero time.
func (m *Monitor) SlowestClock(ctx context.Context) time.Time {
	m.gathering.Lock()
	defer m.gathering.Unlock()
	members := m.config.View().Members
	reports := slices.Collect(maps.Values(m.poll(ctx, m.config.Self.Address, members)))
	if len(reports) == 1 && len(members) != 1 {
		return time.Time{}
	}
	return slices.MinFunc(reports, func(a, b *Report) int { return a.Clock.Compare(b.Clock) }).Clock
}

// dropStale keeps the examples in an answer from lingering once no one is looking.
func (m *Monitor) dropStale() {
	m.gathering.Lock()
	defer m.gathering.Unlock()
	if time.Since(m.gathered) >= freshFor {
		m.answer = nil
	}
}

func (m *Monitor) gather(ctx context.Context) Status {
	self, view := m.config.Self, m.config.View()
	s := Status{Node: self.Name, Time: time.Now().UTC(), View: view.ID, Problems: []string{}, Members: []Member{}, Departures: []Departure{}, Missing: []string{}}
	var tablesErr error
	var reading sync.WaitGroup
	reading.Go(func() { s.Tables, tablesErr = m.tables.read(ctx, &m.config) })
	polling, cancel := context.WithTimeout(ctx, gatherWait)
	defer cancel()
	reports := m.poll(polling, self.Address, view.Members)
	reading.Wait()

	if problem := reports[self.Address].Problem; problem != "" {
		s.Problems = append(s.Problems, problem)
	}
	if tablesErr != nil {
		s.Problems = append(s.Problems, "the tables cannot be read: "+tablesErr.Error())
	}
	s.Refusals = takeRefusals(reports)
	for _, d := range view.Missing() {
		s.Missing = append(s.Missing, d.Name)
	}
	m.addMembers(&s, view, reports)
	s.Dropped = m.tables.dropped
	owners := view
	if m.config.Working != nil {
		owners = m.config.Working()
	}
	addTurns(s.Tables, owners, reports, m.config.Hot(), cmp.Or(view.Groups, m.config.Groups))
	for _, d := range slices.Backward(view.Departures) {
		s.Departures = append(s.Departures, Departure{d.Name, d.Incarnation, d.Reason != member.Drained, d.Reason, d.By, d.View})
	}
	return s
}

// takeRefusals leaves none in the reports, which are kept until the next status however late that is.
func takeRefusals(reports map[string]*Report) []refusals.Entry {
	var all []refusals.Entry
	for _, r := range reports {
		all, r.Refusals = append(all, r.Refusals...), nil
	}
	all = refusals.Merge(all)
	return append([]refusals.Entry{}, all[:min(len(all), maxRefusals)]...)
}

func (m *Monitor) addMembers(s *Status, view member.View, reports map[string]*Report) {
	var all tally
	latest := map[uint64]*Report{}
	for _, v := range view.Members {
		shown, before := Member{Name: v.Name, Incarnation: v.Incarnation, URL: v.URL, Zone: v.Zone}, m.before[v.Process]
		now := reports[v.Address]
		if now != nil {
			shown.Answered, shown.Problem = true, now.Problem
			for _, t := range now.Turns {
				if !t.Held.IsZero() {
					shown.Turns++
				}
			}
			var own tally
			own.add(before, now)
			all.add(before, now)
			shown.Load = own.load()
		}
		latest[v.Process] = cmp.Or(now, before)
		s.Members = append(s.Members, shown)
	}
	if s.Load, m.before = all.load(), latest; s.Load != nil {
		s.Load.Stages = all.meanStages()
	}
}

// tally sums what happened on some nodes between two reports of each.
type tally struct {
	writes float64            // a second
	waits  map[float64]uint64 // by limit
	count  uint64
	stages [stage.Count]stage.Total
}

func (t *tally) add(before, now *Report) {
	// Anything else is a new process at the old one's address.
	if before == nil || now.Uptime <= before.Uptime || now.Writes < before.Writes || len(now.Waits) != len(before.Waits) {
		return
	}
	if t.waits == nil {
		t.waits = map[float64]uint64{}
	}
	t.writes += float64(now.Writes-before.Writes) / (now.Uptime - before.Uptime).Seconds()
	for i, b := range now.Waits {
		n := b.Count - min(b.Count, before.Waits[i].Count)
		t.waits[b.Limit] += n
		t.count += n
	}
	for i, name := range stage.Names {
		if from, to := before.Stages[name], now.Stages[name]; to.Writes > from.Writes {
			t.stages[i].Writes += to.Writes - from.Writes
			t.stages[i].Seconds += to.Seconds - from.Seconds
		}
	}
}

// meanStages spreads each stage's time over all writes, also those that have skipped it, so that the stages add up to the mean wait.
func (t *tally) meanStages() (stages []Stage) {
	writes := slices.MaxFunc(t.stages[:], func(a, b stage.Total) int { return cmp.Compare(a.Writes, b.Writes) }).Writes
	if writes == 0 {
		return nil
	}
	for i, name := range stage.Names {
		stages = append(stages, Stage{name, 1000 * t.stages[i].Seconds / float64(writes)})
	}
	return stages
}

func (t *tally) load() *Load {
	if t.waits == nil {
		return nil
	}
	return &Load{Writes: t.writes, P50: 1000 * t.quantile(0.5), P99: 1000 * t.quantile(0.99)}
}

// quantile takes the waits to be spread evenly within a bucket, as Prometheus does.
func (t *tally) quantile(q float64) float64 {
	rank, lower := q*float64(t.count), 0.0
	for _, limit := range slices.Sorted(maps.Keys(t.waits)) {
		n := float64(t.waits[limit])
		if n > 0 && rank <= n {
			return lower + (limit-lower)*rank/n
		}
		rank, lower = rank-n, limit
	}
	return 0
}
