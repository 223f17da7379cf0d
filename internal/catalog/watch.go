package catalog

import (
	"context"
	"time"

	"github.com/turntable-db/turntable/internal/table"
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
	select {
	case <-hurry:
	case <-time.After(time.Until(w.asked.Add(w.poll))):
	case <-ctx.Done():
		return nil, asOf, ctx.Err()
	}
	w.asked = time.Now()
	news, err := w.tails.News(ctx, tables)
	return news, w.asked, err
}
