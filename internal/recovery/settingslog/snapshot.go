package settingslog

import (
	"cmp"
	"context"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// A change whose own node could not log it waits about flushEvery. A lost object is made up for within tendEvery.
	flushEvery, tendEvery, pollEvery = 5 * time.Second, time.Minute, 200 * time.Millisecond
	tendWait                         = 10 * time.Minute
	// A snapshot is due when the parts after it outweigh both it and leastSnapshot. A part weighs at least leastPart, for the sake of its request.
	leastSnapshot, leastPart = 32 << 20, 64 << 10
	// oldestSnapshot bounds how long rot can go unnoticed.
	oldestSnapshot = 24 * time.Hour
)

// Run keeps the log whole and short until ctx ends, whenever that is this node's job.
func (l *Log) Run(ctx context.Context, isMyJob func() bool) {
	var tried, tended time.Time
	for ticks := time.Tick(pollEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if !isMyJob() || time.Since(tried) < flushEvery {
			continue
		}
		if tried = time.Now(); l.Flush(ctx) != nil || time.Since(tended) < tendEvery {
			continue
		}
		if err := l.Tend(ctx); err == nil {
			tended = time.Now()
		} else if ctx.Err() == nil {
			l.config.Log.Warn("could not bring the store's copy of the tokens and settings up to date", "error", err)
		}
	}
}

// Tend stores a snapshot unless the log is whole, short and signed with this node's key. It deletes what a snapshot has replaced.
func (l *Log) Tend(ctx context.Context) error {
	l.tending.Lock()
	defer l.tending.Unlock()
	ctx, cancel := context.WithTimeout(ctx, tendWait)
	defer cancel()
	u, err := l.config.Catalog.Unlogged(ctx)
	if err != nil || u.Off {
		return err
	}
	all, err := list(ctx, l.config.Store)
	if err != nil {
		return err
	}
	signed := slices.DeleteFunc(slices.Clone(all), func(o object) bool { return o.signer != l.config.Key.id() })
	start, sound := soundFrom(signed, Position{u.RestoredIn, u.After})
	if !sound {
		if start, err = l.snapshot(ctx); err != nil {
			return err
		}
		if all, err = list(ctx, l.config.Store); err != nil {
			return err
		}
	}
	replaced, err := l.tendEnds(ctx, slices.MaxFunc([]Position{start, {u.RestoredIn, u.After}}, Position.compare))
	if err != nil {
		return err
	}
	for _, o := range all {
		if o.Before(start) || o.Position == start && !o.isSnapshot() {
			replaced = append(replaced, o.Key)
		}
	}
	return l.config.Store.Delete(ctx, replaced)
}

// soundFrom returns the position of the last snapshot, and whether the log from there to its end can stay as it is.
func soundFrom(all []object, end Position) (_ Position, sound bool) {
	var snapshot object
	var reached Position
	var weight int64
	for i, o := range all {
		switch twice := i > 0 && all[i-1].name == o.name; {
		case !twice || o.RestoredIn != end.RestoredIn:
		case o.isSnapshot():
			if !end.Before(o.Position) {
				snapshot, reached, weight = o, o.Position, 0
			}
		case o.follows(reached):
			reached, weight = o.Position, weight+max(o.Size, leastPart)
		}
	}
	return snapshot.Position, snapshot.Key != "" && !reached.Before(end) && weight < max(snapshot.Size, leastSnapshot) && snapshot.Age < oldestSnapshot
}

// snapshot reads the catalog while it changes, since etcd soon forgets old revisions. The parts after the snapshot's position put that right.
func (l *Log) snapshot(ctx context.Context) (Position, error) {
	// With a position of its own, it is either before or after each backup.
	if err := l.config.Catalog.TouchSettings(ctx); err != nil {
		return Position{}, err
	}
	if err := l.Flush(ctx); err != nil {
		return Position{}, err
	}
	u, err := l.config.Catalog.Unlogged(ctx)
	if err != nil {
		return Position{}, err
	}
	n := name{Position: Position{u.RestoredIn, u.After}, after: u.After, signer: l.config.Key.id()}
	var uploads errgroup.Group
	var copies [2]*io.PipeWriter
	for i, key := range n.keys() {
		var body *io.PipeReader
		body, copies[i] = io.Pipe()
		uploads.Go(func() error {
			err := l.config.Store.Upload(ctx, key, body)
			body.CloseWithError(err)
			return err
		})
	}
	err = l.writeSnapshot(ctx, io.MultiWriter(copies[0], copies[1]), l.config.Key.seal(u.Cluster, n))
	for _, w := range copies {
		w.CloseWithError(err)
	}
	return n.Position, cmp.Or(err, uploads.Wait())
}

func (l *Log) writeSnapshot(ctx context.Context, w io.Writer, s seal) error {
	for page, err := range l.config.Catalog.AllLogged(ctx) {
		if err == nil {
			s.add(page)
			_, err = w.Write(page)
		}
		if err != nil {
			return err
		}
	}
	// It may not appear before the log has every change that it has seen.
	if err := l.Flush(ctx); err != nil {
		return err
	}
	_, err := w.Write(s.appendTo(nil))
	return err
}
