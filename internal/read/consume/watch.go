package consume

import (
	"context"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// The holders tell the watch of new records. But an answer must also have every write and delete that was acknowledged before its
// fetch came, which only the catalog can show. So each fetch has the catalog asked once, while it waits for records.

const (
	// PollEvery is the least time between two such calls. It is also how often the Watch should ask
	// the catalog while holders don't tell of their swaps, as at format 6.
	PollEvery = 10 * time.Millisecond
	// hurriedCheck takes its place while a fetch has records, and waits only to learn where their partition ends.
	hurriedCheck = 2 * time.Millisecond
	// The time between calls is at least checkPerTable for each table, which bounds what one node's fetches cost the catalog.
	checkPerTable = 500 * time.Microsecond
	// Each round lists all logs. So it takes at least shortestRound, and roundPerTable for each of those.
	shortestRound, roundPerTable = time.Millisecond, 10 * time.Microsecond
	// lookAgainAfter is less than it takes to drop and erase a table. An erased table never has any news.
	lookAgainAfter = 3 * time.Second
	// A log is watched for so long after its last fetch, and then kept for so long.
	watchedFor, logLife = time.Second, 30 * time.Second
	// catalogWait leaves time to answer within the 5 s that a cut-off node has.
	catalogWait = 4 * time.Second
)

// checks paces the calls to the catalog that fetches ask for. Logs.mu guards it.
type checks struct {
	hurry     chan struct{} // has the Watch make a call
	tables    int           // that a call is for
	last, due time.Time     // due is zero unless a call has been asked for since the last
	timer     *time.Timer
}

// askAfter has a call made, no sooner than gap after the last.
func (c *checks) askAfter(gap time.Duration) {
	due := c.last.Add(max(gap, time.Duration(c.tables)*checkPerTable))
	if !c.due.IsZero() && !due.Before(c.due) {
		return
	}
	c.made(c.last)
	c.due, c.timer = due, time.AfterFunc(time.Until(due), func() { signal(c.hurry) })
}

// made is told when a call began. The fetches for which that was too early ask again.
func (c *checks) made(began time.Time) {
	if c.last, c.due = began, (time.Time{}); c.timer != nil {
		c.timer.Stop()
	}
}

// watch runs for as long as there are logs.
func (all *Logs) watch() {
	for more := true; more && all.ctx.Err() == nil; {
		ctx, relist := context.WithCancel(all.ctx)
		var logs []*log
		var views []*view
		if logs, views, more = all.due(relist); more {
			all.round(ctx, logs, views)
		}
		relist()
	}
}

// round waits for news of some logs. ctx ends if others should be waited for too.
func (all *Logs) round(ctx context.Context, logs []*log, views []*view) {
	asked := make([]table.TailAfter, len(logs))
	for i, v := range views {
		asked[i] = table.TailAfter{Table: v.ID, Version: v.Head.Version}
	}
	next := time.Now().Add(max(shortestRound, time.Duration(len(logs))*roundPerTable))
	defer func() { time.Sleep(time.Until(next)) }()
	news, asOf, err := all.config.Watch.Next(ctx, asked, all.checks.hurry) // The catalog's client bounds its calls.
	if err != nil && ctx.Err() != nil {
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if err != nil {
		all.checks.made(time.Now())
	} else if !asOf.IsZero() {
		all.checks.made(asOf)
	}
	for i, l := range logs {
		if err != nil {
			l.fail(err) // This node may be cut off, and its consumers must go to another.
		} else if hasNews := !asOf.IsZero() || news[i].Incomplete || len(news[i].Records) > 0; hasNews && !l.updating {
			l.onNews(views[i], news[i], asOf)
		}
	}
}

// due returns the logs to watch, and drops all that has grown old. It has relist called once its list is out of date.
func (all *Logs) due(relist func()) (logs []*log, views []*view, more bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	now, awaited := time.Now(), false
	for name, l := range all.byName {
		if l.watched = false; len(l.waiting) > 0 {
			l.used = now
		}
		switch idle := now.Sub(l.used); {
		case idle > logLife, l.view == nil && l.err != nil && len(l.waiting) == 0: // Any name can be asked for.
			l.drop(func(*chunk) bool { return true })
			delete(all.byName, name)
		case idle > watchedFor, l.updating, l.view == nil, l.err != nil:
		default:
			logs, views, l.watched, awaited = append(logs, l), append(views, l.view), true, awaited || l.awaited
		}
	}
	if all.checks.tables, all.relist = len(logs), relist; awaited {
		all.checks.askAfter(PollEvery)
	}
	all.evict(now)
	return logs, views, len(all.byName) > 0
}

func (l *log) onNews(asked *view, news table.News, asOf time.Time) {
	records := news.Records
	changesRoot := slices.ContainsFunc(records, func(r table.Record) bool { return r.Kind.Alters() || r.Kind == table.AddColumn })
	switch {
	case news.Incomplete || changesRoot || asked.mayEndMix(records) || time.Since(l.checked) > lookAgainAfter:
		l.update(l.refresh)
	case l.stamps.Cover(records):
		l.advance(asked.ID, &asked.Root, records, asOf)
	default:
		l.update(func(ctx context.Context) error {
			if err := l.stamps.Await(ctx); err != nil {
				return err
			}
			l.mu.Lock()
			defer l.mu.Unlock()
			l.advance(asked.ID, &asked.Root, records, asOf)
			return nil
		})
	}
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
		l.relist()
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
