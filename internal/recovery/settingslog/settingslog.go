// Package settingslog keeps tokens, namespaces and the cluster's settings in the store, so that they outlive the catalog.
//
// It is the version log's counterpart for what belongs to no table. That log is deleted with the packs, since checkpoints take
// its place. This one has objects of its own in the main store, and a snapshot now and then takes the place of the earlier ones.
//
//  1. The transaction that makes a change also leaves a copy of it in the catalog.
//  2. Any node may store the waiting copies as one part, once their stamp counts. So no part has what the catalog may yet forget.
//  3. It then removes those copies. Only now is the change acknowledged.
//
// Each part says which revision it follows, so a restore notices one that is missing (for the last, see ends.go). Each object is signed with a key
// that comes from the cluster's secret, so whoever can write to the bucket can't make a token.
package settingslog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// flushWait is how long a change waits for the log, before its outcome is called unknown.
const flushWait = 10 * time.Second

// ErrOff means that the cluster's format has no settings log.
var ErrOff = errors.New("the cluster's format has no settings log")

// Config is what a Log needs.
type Config struct {
	Catalog *catalog.Client
	Store   store.Store
	Key     Key
	// AwaitStamp returns once no catalog will be accepted that lacks a change which has been made so far.
	AwaitStamp func(context.Context) error
	Log        *slog.Logger
}

// Log is one node's share in the log. It is safe for concurrent use.
type Log struct {
	config Config
	ctx    context.Context

	flushing, tending sync.Mutex
	flushed           atomic.Bool

	mu   sync.Mutex
	next *round // has not begun, so it serves all who ask now
}

type round struct {
	done chan struct{}
	err  error
}

// New returns a log that works until ctx ends. It does no I/O.
func New(ctx context.Context, c Config) *Log { return &Log{config: c, ctx: ctx} }

// Await must succeed before a change is acknowledged.
func (l *Log) Await(ctx context.Context) error {
	switch err := l.Flush(ctx); {
	case errors.Is(err, ErrOff):
		return l.config.AwaitStamp(ctx)
	case err != nil && !errors.Is(err, table.ErrOutcomeUnknown):
		return fmt.Errorf("%w: the change is made, but the store has no copy of it yet: %v", table.ErrOutcomeUnknown, err) //nolint:errorlint // the cause must not decide the status
	default:
		return err
	}
}

// Flush returns once the store has every change that was made before the call.
func (l *Log) Flush(ctx context.Context) error {
	l.mu.Lock()
	if l.next == nil {
		l.next = &round{done: make(chan struct{})}
		go l.run(l.next)
	}
	r := l.next
	l.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, flushWait)
	defer cancel()
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Flushed reports whether the log, if there is one, has every change from before this node started.
func (l *Log) Flushed() bool { return l.flushed.Load() }

func (l *Log) run(r *round) {
	l.flushing.Lock()
	defer l.flushing.Unlock()
	l.mu.Lock()
	l.next = nil
	l.mu.Unlock()
	ctx, cancel := context.WithTimeout(l.ctx, flushWait)
	defer cancel()
	if r.err = l.flush(ctx); r.err == nil || errors.Is(r.err, ErrOff) {
		l.flushed.Store(true)
	}
	close(r.done)
}

func (l *Log) flush(ctx context.Context) error {
	u, err := l.config.Catalog.Unlogged(ctx)
	if u.Off {
		return ErrOff
	}
	for began := u.Now; err == nil && u.First <= began; u, err = l.config.Catalog.Unlogged(ctx) {
		if err := l.storePart(ctx, u); err != nil {
			return err
		}
	}
	return err
}

func (l *Log) storePart(ctx context.Context, u catalog.Unlogged) error {
	if err := l.config.AwaitStamp(ctx); err != nil {
		return err
	}
	part := name{Position: Position{u.RestoredIn, u.Last}, after: u.After, signer: l.config.Key.id()}
	seal := l.config.Key.seal(u.Cluster, part)
	seal.add(u.Changes)
	body := seal.appendTo(u.Changes)
	if !l.Flushed() { // Epochs get no shorter until then, and garbage collection goes by them.
		ctx = store.WithPurpose(ctx, store.Freeing)
	}
	var puts errgroup.Group
	for _, key := range part.keys() {
		puts.Go(func() error { return l.config.Store.Put(ctx, key, body) })
	}
	if err := puts.Wait(); err != nil {
		return err
	}
	if err := l.config.Store.Put(ctx, endKey(part.Position), nil); err != nil {
		return err
	}
	// This also fails if the catalog has been restored meanwhile, from a log that lacked the part.
	_, err := l.config.Catalog.MarkLogged(ctx, u)
	return err
}
