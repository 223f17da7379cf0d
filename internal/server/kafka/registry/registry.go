// Package registry gets schemas from a registry with Confluent's API, and keeps them. An id never changes its meaning.
package registry

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/turntable-db/turntable/internal/format/framed"
	"github.com/turntable-db/turntable/internal/sys/lru"
	"github.com/turntable-db/turntable/internal/sys/metric"
)

const (
	cacheBytes = 64 << 20
	// maxLookups bounds those that are under way or waiting, and maxAtOnce those that are under way.
	maxLookups, maxAtOnce = 4 * framed.MaxSchemas, 8
	// batchWait is how long after its start a lookup holds up batches, whose connections are not read meanwhile.
	// The lookup goes on for up to lookupWait, so a slow registry costs only retries.
	batchWait, lookupWait = 3 * time.Second, time.Minute
	// failedFor is how long a failure answers for its id, so that retries do not flood a registry in trouble.
	failedFor = 250 * time.Millisecond
	// missingFor is how long the word that a schema is missing waits for the retry of a batch that has given up on it.
	missingFor = 10 * time.Second
	// A registry's follower may not have a new schema yet. So one that is missing is asked for again
	// every failedFor, until doubtFor after the first request. That is less than batchWait, so that a batch with acks=0 still leaves its rejects.
	doubtFor, maxDoubted = 2 * time.Second, 4096
)

// ErrUnavailable means that a batch must be sent again, since nothing is known about one of its schemas yet.
var ErrUnavailable = errors.New("the schema registry has not answered")

// Client is safe for concurrent use.
type Client struct {
	ctx     context.Context
	base    *url.URL
	http    *http.Client
	places  chan struct{}
	known   *lru.Cache[uint32, *framed.Schema]
	doubted *lru.Cache[uint32, time.Time] // when each that is missing was first asked for
	results *prometheus.CounterVec

	mu      sync.Mutex
	lookups map[uint32]*lookup
}

// lookup has its schema or its error once done is closed.
type lookup struct {
	began  time.Time
	done   chan struct{}
	schema *framed.Schema
	err    error
}

// ParseURL takes a registry's address, which may have a user and a password.
func ParseURL(address string) (*url.URL, error) {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, errors.New("it must be a URL such as https://USER:PASSWORD@registry.example.com") // The address may have a secret.
	}
	return u, nil
}

// New returns a client that works until ctx ends. It follows no redirect.
func New(ctx context.Context, base *url.URL, r prometheus.Registerer) *Client {
	return &Client{
		ctx: ctx, base: base, places: make(chan struct{}, maxAtOnce), lookups: map[uint32]*lookup{},
		http:    &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }},
		known:   lru.New[uint32, *framed.Schema](lru.Config{Bytes: cacheBytes}),
		doubted: lru.New[uint32, time.Time](lru.Config{Bytes: maxDoubted, MaxIdle: lookupWait}),
		results: metric.Counters(r, "turntable_schema_lookups_total", "Schemas that the registry was asked for, by whether they were found, missing, or it failed.", "result"),
	}
}

// Schemas returns those of a batch's records. It returns nil if none has a frame, or c is nil.
// Beside ErrUnavailable it returns those that it has, and framed.Unanswered for the others.
func (c *Client) Schemas(ctx context.Context, records iter.Seq[[]byte]) (schemas framed.Schemas, failure error) {
	if c == nil {
		return nil, nil
	}
	awaited := map[uint32]*lookup{}
	for record := range records {
		id, hasFrame := framed.ID(record)
		if _, seen := schemas[id]; !hasFrame || seen || len(schemas) == framed.MaxSchemas {
			continue
		} else if schemas == nil {
			schemas = framed.Schemas{}
		}
		if schemas[id], _ = c.known.Get(id); schemas[id] == nil {
			awaited[id] = c.lookUp(id)
		}
	}
	for id, l := range awaited {
		if err := l.await(ctx); err != nil {
			failure = fmt.Errorf("%w about schema %d: %v", ErrUnavailable, id, err) //nolint:errorlint // the cause must not decide the code
			schemas[id] = framed.Unanswered(failure)
		} else {
			schemas[id] = l.schema
		}
	}
	if failure != nil {
		return schemas, failure
	}
	for id, l := range awaited {
		c.forget(id, l) // A schema that was missing may be registered before the next batch.
	}
	return schemas, nil
}

// Schema is Schemas for one frame.
func (c *Client) Schema(ctx context.Context, frame []byte) (*framed.Schema, error) {
	id, _ := framed.ID(frame)
	schemas, err := c.Schemas(ctx, slices.Values([][]byte{frame}))
	if err != nil {
		return nil, err
	}
	return schemas[id], nil
}

func (l *lookup) await(ctx context.Context) error {
	if l == nil {
		return errors.New("too many schemas are being asked for")
	}
	ctx, cancel := context.WithDeadline(ctx, l.began.Add(batchWait))
	defer cancel()
	select {
	case <-l.done:
	case <-ctx.Done():
	}
	select {
	case <-l.done:
		return l.err
	default:
		return errors.New("the node is still waiting")
	}
}

// lookUp joins or begins the lookup of an id. It returns nil if there are too many.
func (c *Client) lookUp(id uint32) *lookup {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l := c.lookups[id]; l != nil || len(c.lookups) >= maxLookups {
		return l
	}
	l := &lookup{began: time.Now(), done: make(chan struct{})}
	c.lookups[id] = l
	go func() {
		result, kept := "found", time.Duration(0)
		switch l.schema, l.err = c.insist(id); {
		case errors.Is(l.err, errMissing):
			result, kept, l.schema, l.err = "missing", missingFor, framed.Unusable(l.err), nil
		case l.err != nil:
			result, kept = "failed", failedFor
		default:
			c.known.Add(id, l.schema, l.schema.Size)
		}
		c.results.WithLabelValues(result).Inc()
		close(l.done)
		time.AfterFunc(kept, func() { c.forget(id, l) })
	}()
	return l
}

// insist is fetch, but is slow to believe that a schema is missing.
func (c *Client) insist(id uint32) (*framed.Schema, error) {
	for began := time.Now(); ; time.Sleep(failedFor) {
		schema, err := c.fetch(id)
		if !errors.Is(err, errMissing) {
			return schema, err
		}
		since, known := c.doubted.Get(id)
		if !known {
			since = began
			c.doubted.Add(id, since, 1)
		}
		c.mu.Lock()
		isFlooded := len(c.lookups) > maxLookups/8 // as by records that only seem to have frames
		c.mu.Unlock()
		if isFlooded || time.Since(since) >= doubtFor {
			return nil, err
		}
	}
}

func (c *Client) forget(id uint32, l *lookup) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lookups[id] == l {
		delete(c.lookups, id)
	}
}
