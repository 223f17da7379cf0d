// Package contain keeps a panic within the job in which it happens.
//
// A panic on any goroutine ends the process. If a table's data has caused it, the table's next owner meets the same
// data and ends too, until no node is left. So maintenance, and all that reads do on other goroutines, run through
// this package. It logs and counts a panic, and returns it as an error. The caller treats that like a failure of the
// store: it fails the one request, or backs off and tries again.
//
// Such work must release locks and memory with defer. The state machines of membership, turns and commits must not
// be contained, since they could act wrongly after half a step.
package contain

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// ErrPanicked means that a job has met a bug.
var ErrPanicked = errors.New("a job panicked")

var panics atomic.Int64

// Panics returns how many this process has contained.
func Panics() int64 { return panics.Load() }

// Run calls job, and returns ErrPanicked if that panics.
func Run(job func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			panics.Add(1)
			slog.Error(ErrPanicked.Error(), "cause", cause, "stack", string(debug.Stack()))
			err = fmt.Errorf("%w: %v", ErrPanicked, cause)
		}
	}()
	return job()
}

// Value is Run for a job with a result.
func Value[T any](job func() (T, error)) (value T, err error) {
	err = Run(func() (err error) {
		value, err = job()
		return err
	})
	return value, err
}

// Func wraps a job whose failure no one needs to hear of, such as one that fills a cache.
func Func(job func()) func() {
	return func() {
		_ = Run(func() error { // Run has logged it.
			job()
			return nil
		})
	}
}

// Go starts such a job on a goroutine of its own.
func Go(job func()) { go Func(job)() }

// Group is an errgroup.Group in which a job that panics fails the group. The zero value is ready for use.
type Group struct {
	jobs   errgroup.Group
	linked *errgroup.Group // takes the place of jobs if the group has a context
}

// WithContext is that of errgroup.
func WithContext(ctx context.Context) (*Group, context.Context) {
	linked, ctx := errgroup.WithContext(ctx)
	return &Group{linked: linked}, ctx
}

func (g *Group) group() *errgroup.Group {
	if g.linked != nil {
		return g.linked
	}
	return &g.jobs
}

// Go starts job, as soon as the limit allows.
func (g *Group) Go(job func() error) { g.group().Go(func() error { return Run(job) }) }

// SetLimit bounds how many jobs run at once.
func (g *Group) SetLimit(n int) { g.group().SetLimit(n) }

// Wait returns the first error, once all jobs have ended.
func (g *Group) Wait() error { return g.group().Wait() }
