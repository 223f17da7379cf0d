package catalog

import (
	"cmp"
	"context"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

const (
	// checkEvery is how often a watch asks the catalog while swaps come by themselves. That shows a new holder, and that the node is not cut off.
	checkEvery = 100 * time.Millisecond
	// soonestCheck takes its place if the window has missed a swap.
	soonestCheck = 10 * time.Millisecond
	// While swaps don't come by themselves, each table puts the next check off by pollPerTable, up to checkEvery.
	pollPerTable = 500 * time.Microsecond
	// A check is also for the tables that were asked about within askedFor, since they may be back when it is answered.
	askedFor = time.Second
)

// Watch waits for tables to move. It is for one goroutine, which calls Next in a loop.
type Watch struct {
	tails *Tails
	poll  time.Duration

	recent map[table.ID]askedAbout
	// check is the call to the catalog that is under way or has not been delivered, or nil. began is when the last was made.
	check *check
	began time.Time
	// hurried says that another is due as soon as that has ended, and lacked that the last one lacked a table.
	hurried, lacked bool
}

type askedAbout struct {
	version uint64
	at      time.Time
}

// check is one call of News. news and err are set once done is closed.
type check struct {
	places map[table.ID]int // in asked and news
	asked  []table.TailAfter
	done   chan struct{}
	news   []table.News
	err    error
}

// Watch returns one that asks the catalog once in poll, while holders can't tell it of their swaps.
func (t *Tails) Watch(poll time.Duration) *Watch {
	return &Watch{tails: t, poll: poll, recent: map[table.ID]askedAbout{}}
}

// Next waits until one of some tables has records above its version, or the catalog has been asked.
// It returns the news of each table, in order, which may all be empty. Their records are shared, and must not be changed.
//
// Unless asOf is zero, the news has every version that had landed by then. Otherwise it has versions that have landed, but perhaps not the last.
// hurry, which may be nil, makes it ask the catalog at once. An error means that this node can't tell what is new, or else that ctx has ended.
// Nothing is lost then: a later Next delivers what the catalog has answered.
func (w *Watch) Next(ctx context.Context, tables []table.TailAfter, hurry <-chan struct{}) (news []table.News, asOf time.Time, _ error) {
	now := time.Now()
	for _, t := range tables {
		w.recent[t.Table] = askedAbout{t.Version, now}
	}
	for {
		select {
		case <-hurry:
			w.hurried = true
		default:
		}
		pushed, every, grown := w.look(tables)
		var due <-chan time.Time
		if wait := time.Until(w.began.Add(every)); w.check == nil && (wait <= 0 || w.hurried) {
			if w.begin(tables); w.lacked { // Tables that keep coming must not put asOf off for ever.
				<-w.check.done
			}
		} else if w.check == nil {
			due = time.After(wait)
		}
		var done chan struct{}
		if w.check != nil {
			done = w.check.done
		}
		select {
		case <-done:
			return w.deliver(tables)
		default:
		}
		if pushed != nil {
			news = make([]table.News, len(tables))
			for i, landings := range pushed {
				news[i] = w.tails.client.decoded.pushedNews(landings, tables[i].Version)
			}
			return news, asOf, w.tails.client.Barred()
		}
		select {
		case <-grown:
		case <-due:
		case <-done:
		case <-hurry:
			w.hurried = true
		case <-ctx.Done():
			return nil, asOf, ctx.Err()
		}
	}
}

// pushedNews makes each version that is not foreseen its own anchor, so that the caller can tell whether a stamp covers it.
func (d *decoded) pushedNews(landings []Landing, after uint64) table.News {
	news := d.news(landings, after)
	for i := range news.Records {
		news.Records[i].Anchor = cmp.Or(news.Records[i].Anchor, landings[i].Revision)
	}
	return news
}

func (w *Watch) begin(tables []table.TailAfter) {
	c := &check{places: make(map[table.ID]int, len(w.recent)), done: make(chan struct{})}
	add := func(t table.TailAfter) {
		if at, has := c.places[t.Table]; has {
			c.asked[at].Version = min(c.asked[at].Version, t.Version)
		} else {
			c.places[t.Table], c.asked = len(c.asked), append(c.asked, t)
		}
	}
	w.check, w.began, w.hurried = c, time.Now(), false
	for _, t := range tables {
		add(t)
	}
	for id, last := range w.recent {
		if w.began.Sub(last.at) > askedFor {
			delete(w.recent, id)
		} else {
			add(table.TailAfter{Table: id, Version: last.version})
		}
	}
	go func() {
		defer close(c.done)
		c.news, c.err = w.tails.News(w.tails.client.open, c.asked) // The client bounds the call.
	}()
}

// deliver returns what the check has found, for tables that may have come or moved on since it began.
func (w *Watch) deliver(tables []table.TailAfter) (news []table.News, asOf time.Time, _ error) {
	c := w.check
	if w.check, w.lacked = nil, false; c.err != nil {
		return nil, asOf, c.err
	}
	news = make([]table.News, len(tables))
	for i, t := range tables {
		switch at, has := c.places[t.Table]; {
		case has && t.Version == c.asked[at].Version:
			news[i] = c.news[at]
		case has && t.Version > c.asked[at].Version && !c.news[at].Incomplete:
			news[i].Records = recordsAfter(c.news[at].Records, t.Version)
		default:
			w.lacked, w.hurried = true, true
		}
	}
	if w.lacked {
		return news, asOf, nil
	}
	return news, w.began, nil
}

// look returns the next records that the window has of some tables, by their places, and has it follow their groups.
// It also says how long after the last check the next is due, and tells when the window has more.
func (w *Watch) look(tables []table.TailAfter) (pushed map[int][]Landing, every time.Duration, grown <-chan struct{}) {
	c, u := w.tails.client, &w.tails.client.unfolded
	u.mu.Lock()
	defer u.mu.Unlock()
	if c.config.Peers == nil || !c.listsSwaps.Load() || u.groups == 0 {
		return nil, max(w.poll, min(time.Duration(len(tables))*pollPerTable, checkEvery)), nil
	}
	every = checkEvery
	var wanted [table.MaxGroups]bool
	for i, t := range tables {
		wanted[t.Table.Group(u.groups)] = true
		landings, more := u.window.After(t.Table, t.Version, newsRecords)
		if len(landings) > 0 && pushed == nil {
			pushed = map[int][]Landing{}
		}
		if len(landings) > 0 {
			pushed[i] = landings
		} else if more {
			every = soonestCheck
		}
	}
	for g, is := range wanted {
		if is {
			c.followLocked(table.Group(g))
		}
	}
	return pushed, every, u.grown
}
