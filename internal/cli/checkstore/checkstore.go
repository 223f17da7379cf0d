// Package checkstore tests whether an object store has the properties that Turntable relies on. It is `turntable check-store`.
//
// Where it can, it calls the methods that nodes call. A property that nodes can do without gives a warning, and not a failure.
package checkstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/store"
)

const (
	// checkTimeout bounds each check. A thousand PUTs on a store that takes a second for each fit into it.
	checkTimeout = 3 * time.Minute
	atOnce       = 16
)

// Check is the outcome for one property.
type Check struct {
	Name    string `json:"name"`
	OK      bool   `json:"ok"`
	Warning bool   `json:"warning,omitempty"` // it is OK, but Detail needs the operator's attention
	Detail  string `json:"detail"`
}

// warning is an error that does not fail its check.
type warning struct{ error }

func warnf(format string, args ...any) error { return warning{fmt.Errorf(format, args...)} }

// A property's test returns what it has seen, or why the property does not hold.
type property struct {
	name string
	test func(*trial, context.Context) (string, error)
}

// The listings and the deletes use the objects of "many writes", and latencies come first, while the store is at rest.
var properties = []property{
	{"read after write", (*trial).readAfterWrite},
	{"missing objects", (*trial).missingObjects},
	{"overwrites", (*trial).overwrites},
	{"ranges", (*trial).ranges},
	{"checksums", (*trial).checksums},
	{"conditional writes", (*trial).conditions},
	{"list after write", (*trial).listAfterWrite},
	{"odd keys", (*trial).oddKeys},
	{"many writes", (*trial).manyWrites},
	{"listing order and pages", (*trial).pages},
	{"listing with start-after", (*trial).startAfter},
	{"bulk deletes", (*trial).bulkDeletes},
	{"multipart uploads", (*trial).multipart},
	{"unfinished uploads", (*trial).unfinishedUploads},
	{"clock", (*trial).clock},
	{"versioning", (*trial).versioning},
	{"object lock", (*trial).objectLock},
	{"lifecycle rules", (*trial).lifecycle},
	{"soft delete", (*trial).softDelete},
	{"consistency across regions", (*trial).regions},
}

// trial is one run.
type trial struct {
	s         *store.S3
	scratch   string      // the folder that has all its objects
	answer    http.Header // to its first PUT
	throttled atomic.Int64
	latencies map[string][]time.Duration

	mu   sync.Mutex
	keys map[string]bool // that it may have written
}

// Run checks the store, and removes what it has put there, even if ctx ends. It gives each outcome to seen as soon as it has it.
func Run(ctx context.Context, config store.Config, seen func(Check)) (*Report, error) {
	t := &trial{scratch: "turntable-check-" + strings.ToLower(rand.Text()) + "/", keys: map[string]bool{}, latencies: map[string][]time.Duration{}}
	config.ShortLived, config.OnThrottled = []string{t.scratch}, func() { t.throttled.Add(1) }
	var err error
	if t.s, err = store.Open(ctx, config); err != nil {
		return nil, err
	}
	defer t.s.Close()
	r := &Report{OK: true}
	check := func(ctx context.Context, p property) bool {
		limited, cancel := context.WithTimeout(ctx, checkTimeout)
		defer cancel()
		detail, err := p.test(t, limited)
		if ctx.Err() != nil { // An interruption says nothing of the store.
			return true
		}
		_, warns := errors.AsType[warning](err)
		if err != nil {
			detail = err.Error()
		}
		c := Check{Name: p.name, OK: err == nil || warns, Warning: warns, Detail: detail}
		r.Checks, r.OK = append(r.Checks, c), r.OK && c.OK
		seen(c)
		return c.OK
	}
	if !check(ctx, property{"write", (*trial).firstWrite}) { // Every other check would fail for the same reason.
		return r, nil
	}
	for _, p := range properties {
		if ctx.Err() == nil {
			check(ctx, p)
		}
	}
	check(context.WithoutCancel(ctx), property{"clean-up", (*trial).cleanUp})
	if ctx.Err() != nil {
		return nil, fmt.Errorf("the check was interrupted: %w", ctx.Err())
	}
	r.estimate(t)
	return r, nil
}

// key returns that of an object in the scratch folder, and notes it for the clean-up.
func (t *trial) key(name ...any) string {
	key := t.scratch + fmt.Sprint(name...)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.keys[key] = true
	return key
}

// each calls f for several keys at once, and returns the first error.
func each(ctx context.Context, keys []string, f func(ctx context.Context, key string) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, key := range keys {
		group.Go(func() error { return f(ctx, key) })
	}
	return group.Wait()
}

func (t *trial) cleanUp(ctx context.Context) (string, error) {
	err := t.s.Delete(ctx, slices.Sorted(maps.Keys(t.keys)))
	left, listing := t.list(ctx, t.scratch, "")
	if err != nil { // Only bulk deletes may be missing.
		left = slices.Collect(maps.Keys(t.keys))
	}
	if len(left) > 0 {
		err = each(ctx, left, func(ctx context.Context, key string) error {
			if !strings.HasPrefix(key, t.scratch) { // A broken listing must not lead to anyone's data.
				return nil
			}
			_, _, err := t.s.Send(ctx, store.Probe{Method: http.MethodDelete, Key: key})
			return err
		})
		if left, listing = t.list(ctx, t.scratch, ""); err == nil && len(left) > 0 {
			err = fmt.Errorf("%d objects are still listed", len(left))
		}
	}
	if err = errors.Join(err, listing); err != nil {
		return "", fmt.Errorf("remove %s/%s by hand: %w", t.s.Location(), t.scratch, err)
	}
	if err := t.s.DeleteVersions(ctx, t.scratch); err != nil {
		return "", warnf("the bucket keeps old versions under %s: %w", t.scratch, err)
	}
	return t.scratch + " has been removed", nil
}
