package consume

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// pollEvery is most of what a record's way to its consumer takes after its swap.
	// Each table makes the wait longer by pollPerTable at least, which bounds what one node costs the catalog.
	pollEvery, pollPerTable = 10 * time.Millisecond, 500 * time.Microsecond
	// hurriedPoll takes the place of pollEvery while a fetch has records, and waits only to learn where their partition ends.
	hurriedPoll = 2 * time.Millisecond
	// A table that has not moved for quietAfter is in only one of quietPolls.
	quietAfter, quietPolls = 10 * time.Second, 5
	// lookAgainAfter is less than it takes to drop and erase a table. An erased table never has any news.
	lookAgainAfter = 3 * time.Second
	// A log is polled for so long after its last fetch, and then kept for so long.
	polledFor, logLife = time.Second, 30 * time.Second
	// catalogWait leaves time to answer within the 5 s that a cut-off node has.
	catalogWait = 4 * time.Second
)

// poll runs for as long as there are logs.
func (all *Logs) poll() {
	for round := 0; all.ctx.Err() == nil; round++ {
		logs, views, more := all.due(round%quietPolls == 0)
		if !more {
			return
		}
		asked := make([]table.TailAfter, len(logs))
		for i, v := range views {
			asked[i] = table.TailAfter{Table: v.ID, Version: v.Head.Version}
		}
		began := time.Now()
		news, err := all.config.News(all.ctx, asked) // The catalog's client bounds the call.
		stamped := sync.OnceValue(func() error { return all.config.AwaitStamp(all.ctx) })
		all.mu.Lock()
		for i, l := range logs {
			if err != nil {
				l.fail(err) // This node may be cut off, and its consumers must go to another.
			} else if !l.updating {
				l.onNews(views[i], news[i], began, stamped)
			}
		}
		all.mu.Unlock()
		time.Sleep(time.Until(began.Add(max(hurriedPoll, time.Duration(len(logs))*pollPerTable))))
		select {
		case <-all.hurry:
		case <-time.After(time.Until(began.Add(pollEvery))):
		}
	}
}

// due returns the logs to poll, and drops all that has grown old.
func (all *Logs) due(quietToo bool) (logs []*log, views []*view, more bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	now := time.Now()
	for name, l := range all.byName {
		if len(l.waiting) > 0 {
			l.used = now
		}
		switch idle := now.Sub(l.used); {
		case idle > logLife, l.view == nil && l.err != nil && len(l.waiting) == 0: // Any name can be asked for.
			l.drop(func(*chunk) bool { return true })
			delete(all.byName, name)
		case idle > polledFor, l.updating, l.view == nil, l.err != nil:
		case quietToo || l.awaited || now.Sub(l.moved) < quietAfter:
			logs, views = append(logs, l), append(views, l.view)
		}
	}
	all.evict(now)
	return logs, views, len(all.byName) > 0
}

func (l *log) onNews(asked *view, news table.News, began time.Time, stamped func() error) {
	records := news.Records
	changesRoot := slices.ContainsFunc(records, func(r table.Record) bool { return r.Kind.Alters() || r.Kind == table.AddColumn })
	switch {
	case news.Incomplete || changesRoot || asked.mayEndMix(records) || time.Since(l.checked) > lookAgainAfter:
		l.update(l.refresh)
	case len(records) == 0 || l.outlivesCatalog(&records[len(records)-1]):
		l.advance(asked.ID, &asked.Root, records, began)
	default:
		l.update(func(context.Context) error {
			if stamped() != nil {
				return fmt.Errorf("%w: the table's last change cannot be noted in the store", table.ErrUnavailable)
			}
			l.mu.Lock()
			defer l.mu.Unlock()
			l.advance(asked.ID, &asked.Root, records, began)
			return nil
		})
	}
}

func (all *Logs) outlivesCatalog(r *table.Record) bool {
	return r.Anchor != 0 && r.Anchor <= all.config.Stamped()
}

// update has work bring the view up to date, without the lock.
func (l *log) update(work func(context.Context) error) {
	if l.updating {
		return
	}
	l.updating = true
	go func() {
		ctx, cancel := context.WithTimeout(l.ctx, catalogWait)
		defer cancel()
		err := contain.Run(func() error { return work(ctx) })
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.updating = false; err != nil {
			l.fail(err)
		}
		l.wake(table.AllPartitions)
	}()
}

// refresh reads the table by its name. It needs the manifest only if the view is too far behind.
func (l *log) refresh(ctx context.Context) error {
	l.mu.Lock()
	v, began := l.view, time.Now()
	l.mu.Unlock()
	if v != nil {
		snap, err := l.config.Catalog.Read(catalog.Showing(ctx), l.name, v.Head.Version)
		if err != nil {
			return err
		}
		l.mu.Lock()
		continues := snap.ID == v.ID && l.advance(snap.ID, &snap.Root, snap.Tail, began)
		l.mu.Unlock()
		if continues {
			return nil
		}
	}
	_, err := l.look(ctx)
	return err
}
