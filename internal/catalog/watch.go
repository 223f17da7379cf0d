package catalog

import (
	"context"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

const (
	// checkEvery is how often a watch asks the catalog while swaps come by themselves. That shows a new holder, and that the node is not cut off.
	checkEvery = 100 * time.Millisecond
	// soonestCheck is the least time from one check to another that a new table or a missed swap calls for.
	soonestCheck = 10 * time.Millisecond
)

// Watch waits for tables to move. It is for one goroutine, which calls Next in a loop.
type Watch struct {
	tails *Tails
	poll  time.Duration
	asked time.Time // when it last asked the catalog
}

// Watch returns one that asks the catalog once in poll, while holders can't tell it of their swaps.
func (t *Tails) Watch(poll time.Duration) *Watch { return &Watch{tails: t, poll: poll} }

// Next waits until one of some tables has records above its version, or the catalog has been asked, or hurry receives.
// It returns the news of each table, in order, which may all be empty. Their records are shared, and must not be changed.
//
// Unless asOf is zero, the news has every version that had landed by then. Otherwise it has versions that have landed, but perhaps not the last.
// hurry, which may be nil, makes it ask the catalog at once. An error means that this node can't tell what is new.
func (w *Watch) Next(ctx context.Context, tables []table.TailAfter, hurry <-chan struct{}) (news []table.News, asOf time.Time, _ error) {
	for check := false; !check; {
		pushed, every, grown := w.look(tables)
		due := time.Until(w.asked.Add(every))
		if due <= 0 || len(hurry) > 0 && pushed != nil {
			select {
			case <-hurry:
			default:
			}
			break
		}
		if pushed != nil {
			news = make([]table.News, len(tables))
			for i, landings := range pushed {
				news[i] = decodeNews(landings, tables[i].Version)
			}
			return news, asOf, w.tails.client.Barred()
		}
		select {
		case <-grown:
		case <-hurry:
			check = true
		case <-time.After(due):
		case <-ctx.Done():
			return nil, asOf, ctx.Err()
		}
	}
	w.asked = time.Now()
	news, err := w.tails.News(context.WithoutCancel(ctx), tables)
	return news, w.asked, err
}

// look returns the next records that the window has of some tables, by their places, and has it follow their groups.
// It also says how long after the last check the next is due, and tells when the window has more.
func (w *Watch) look(tables []table.TailAfter) (pushed map[int][]Landing, every time.Duration, grown <-chan struct{}) {
	c, u := w.tails.client, &w.tails.client.unfolded
	u.mu.Lock()
	defer u.mu.Unlock()
	if c.config.Peers == nil || !c.listsSwaps.Load() || u.groups == 0 {
		return nil, w.poll, nil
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
