package finders

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	reportEvery = 250 * time.Millisecond
	// A finder gets no lookups once its last report is so old. A node that starts listens for as long before it becomes one.
	staleAfter = 4 * reportEvery
	// A table's rate is an average over about rateSpan reports.
	// The number of its finders goes by one over about lastingSpan. A backlog after a stall must not have more nodes copy gigabytes.
	rateSpan, lastingSpan = 8, 80
	// A table keeps its finders for so long after its lookups have become few.
	quietAfter = time.Minute
	// A finder that has fetched the table's new rows for so long has those that most lookups want.
	recentAfter = 45 * time.Second
	maxTables   = 256
	maxFields   = 16
	prepareWait = 30 * time.Second
)

// busyTable is what a node knows of a large table that has had lookups lately. Service.mu guards it.
type busyTable struct {
	id      table.ID  // 0 until this node has run a lookup
	own     demand    // the lookups that this node has run since its last report
	others  demand    // those that it has heard of since then
	rate    float64   // of all nodes' lookups, a second
	lasting float64   // likewise
	used    time.Time // when any was last run
	wasBusy time.Time // when the rate was last leastRate or more

	offers map[string]offer // by the address of each other finder

	// The rest is only set in a finder.
	since           time.Time
	indexed         int64
	unspent         demand // the others' lookups, which pay for its index too
	preparing, slow bool
}

type demand struct {
	lookups int64
	byField map[table.FieldID]int64
}

func (d *demand) add(field table.FieldID, lookups int64) {
	if d.byField == nil {
		d.byField = map[table.FieldID]int64{}
	}
	if len(d.byField) < maxFields || d.byField[field] > 0 {
		d.byField[field] += lookups
	}
}

// offer is how well a finder can run a table's lookups.
type offer struct {
	heard   time.Time
	indexed int64
	quick   bool // it has the recent rows, and is not slow
}

func (t *busyTable) finds() bool { return !t.since.IsZero() }

func (t *busyTable) ownOffer(now time.Time) offer {
	return offer{heard: now, indexed: t.indexed, quick: now.Sub(t.since) >= recentAfter && !t.slow}
}

// tableNamed needs s.mu. It is nil if there are too many.
func (s *Service) tableNamed(name string) *busyTable {
	if s.tables[name] == nil && len(s.tables) < maxTables {
		s.tables[name] = &busyTable{offers: map[string]offer{}, used: time.Now()}
	}
	return s.tables[name]
}

// Count is told of each read that this node runs.
func (s *Service) Count(name string, r *scan.Result) {
	fields, tableRows := r.LookupFields()
	if len(fields) == 0 || tableRows < s.config.LargeRows {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if t := s.tableNamed(name); t != nil {
		t.id = r.Generation.Table
		t.own.lookups++
		for _, field := range fields {
			t.own.add(field, 1)
		}
	}
}

func (s *Service) hear(from string, report *pb.LookupMessage_Report) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range s.tables {
		delete(t.offers, from)
	}
	for _, told := range report.Tables {
		t := s.tableNamed(told.Name)
		if t == nil {
			continue
		}
		t.others.lookups += told.Lookups
		for field, lookups := range told.ByField {
			t.unspent.add(table.FieldID(field), lookups)
		}
		if told.Finds {
			t.offers[from] = offer{heard: time.Now(), indexed: told.IndexedRows, quick: told.Quick}
		}
	}
}

func (s *Service) report(hasListened bool) {
	view, me, active := s.standing()
	hot := sync.OnceValue(s.config.Hot)
	report, now, slow := new(pb.LookupMessage_Report), time.Now(), s.config.Slow()
	burdens := sync.OnceValue(func() map[table.Incarnation]int { return burdensOf(view, hot()) })
	s.mu.Lock()
	for name, t := range s.tables {
		t.age(now)
		if now.Sub(t.used) > quietAfter && len(t.offers) == 0 {
			delete(s.tables, name)
			continue
		}
		told := &pb.LookupMessage_Table{Name: name, Lookups: t.own.lookups, ByField: map[int32]int64{}}
		for field, lookups := range t.own.byField {
			told.ByField[int32(field)] = lookups
			t.unspent.add(field, 0) // They have paid already.
		}
		if wanted := active && hasListened && now.Sub(t.wasBusy) < quietAfter; wanted && t.shouldFind(name, view, me, burdens(), now) {
			s.prepare(name, t, now)
			t.slow = slow || slices.Contains(hot().Tables, t.id) && hot().Roles.Holds(t.id, me.Incarnation)
			told.Finds, told.IndexedRows, told.Quick = true, t.indexed, t.ownOffer(now).quick
		} else {
			t.since, t.unspent = time.Time{}, demand{}
		}
		if t.own, t.others = (demand{}), (demand{}); told.Lookups > 0 || told.Finds {
			report.Tables = append(report.Tables, told)
		}
	}
	isNews := s.reported || len(report.Tables) > 0
	s.reported = len(report.Tables) > 0
	s.mu.Unlock()
	for i := 0; isNews && view != nil && i < len(view.Members); i++ {
		if peer := &view.Members[i]; peer.Address != me.Address {
			s.config.Send(peer.Address, &pb.LookupMessage{Kind: &pb.LookupMessage_Report_{Report: report}})
		}
	}
}

// age takes one report's time into account.
func (t *busyTable) age(now time.Time) {
	lookups := t.own.lookups + t.others.lookups
	latest := float64(lookups) / reportEvery.Seconds()
	t.lasting += (latest - t.lasting) / lastingSpan
	if t.rate += (latest - t.rate) / rateSpan; t.rate >= leastRate {
		t.wasBusy = now
	}
	if lookups > 0 {
		t.used = now
	}
	maps.DeleteFunc(t.offers, func(_ string, o offer) bool { return now.Sub(o.heard) > forgetAfter })
}

// prepare has a finder keep up with a table, even while others get all of its lookups. It needs s.mu.
func (s *Service) prepare(name string, t *busyTable, now time.Time) {
	if !t.finds() {
		t.since = now
	}
	byField := t.unspent.byField
	if t.preparing || len(byField) == 0 {
		return
	}
	t.preparing, t.unspent = true, demand{}
	contain.Go(func() {
		ctx, cancel := context.WithTimeout(s.config.Showing(s.ctx), prepareWait)
		defer cancel()
		indexed, err := contain.Value(func() (int64, error) { return s.config.Scanner.PrepareLookups(ctx, name, byField) })
		s.mu.Lock()
		defer s.mu.Unlock()
		if t.preparing = false; err == nil && t.finds() {
			t.indexed = indexed
		}
	})
}

func (s *Service) found() (tables int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range s.tables {
		if t.finds() {
			tables++
		}
	}
	return tables
}
