package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

// WriterConfig says how a Writer gathers writes. All of it is optional.
type WriterConfig struct {
	// Linger is how long a write waits for others to share its request. The default is 5 ms.
	Linger time.Duration
	// MaxBytes bounds the writes that have not ended yet. Beyond it, Write waits. The default is 32 MiB.
	MaxBytes int
	// Keep is for how long acknowledged writes are kept for Resend. Pauses count for a second at most, so an outage ends none.
	// With it a lost region costs no write, a gain that was not measured. It is off because it holds each body in memory. Set it
	// to some minutes if the cluster has a mirror (journal/r7-a-second-region.md).
	Keep time.Duration
	// KeepBytes bounds those writes. Beyond it, the oldest are dropped. The default is 256 MiB.
	KeepBytes int
}

// Each write counts as writeCost besides its body, and a request is sent once it has bundleBytes.
const writeCost, bundleBytes = 1 << 10, 512 << 10

// While bundlesAtOnce requests are under way, as in an outage, the next one goes on gathering.
const bundlesAtOnce = 64

// ErrWriterClosed refuses a write that comes after Writer.Close.
var ErrWriterClosed = errors.New("the writer is closed")

// Writer sends many small writes, to any tables, in few requests. Each write has its own name, retries and receipt,
// as with Client.Write, and they may land in any order. A Writer is safe for concurrent use.
type Writer struct {
	client *Client
	config WriterConfig
	places chan struct{}

	mu      sync.Mutex
	filling *bundle
	open    map[*Pending]struct{}
	bytes   int           // of those
	freed   chan struct{} // is closed when one of them ends; nil if no one waits for that
	closed  bool
	// Flushes divide the writes into periods. A period is unreported until a Flush that covers it has returned its result.
	period     *failures // nil until the first write after a Flush has begun
	unreported []*failures
	ever       failures
	untold     untold

	kept      kept
	resending int // calls of Resend, for which new writes wait
}

// failures counts the failed ones among some writes.
type failures struct {
	count int
	first error
}

func (f *failures) add(more failures) {
	f.count, f.first = f.count+more.count, cmp.Or(f.first, more.first)
}

func (f *failures) err() error {
	if f.count == 0 {
		return nil
	}
	return fmt.Errorf("%d of the writes failed, the first with: %w", f.count, f.first)
}

// Pending is a write that a Writer has taken. It is not durable until Wait has returned its receipt.
type Pending struct {
	outgoing
	writer  *Writer
	period  *failures
	maker   goroutineID
	taken   time.Time
	epoch   uint64 // see Client.freshEpoch
	ended   chan struct{}
	mayLand bool
	receipt Receipt
	err     error
}

// NewWriter returns an empty Writer.
func (c *Client) NewWriter(config WriterConfig) *Writer {
	config.Linger, config.MaxBytes = cmp.Or(config.Linger, 5*time.Millisecond), cmp.Or(config.MaxBytes, 32<<20)
	config.KeepBytes = cmp.Or(config.KeepBytes, 256<<20)
	return &Writer{client: c, config: config, places: make(chan struct{}, bundlesAtOnce), open: map[*Pending]struct{}{}}
}

// AppendTo is Append through a Writer.
func AppendTo[Row any](ctx context.Context, w *Writer, table string, rows []Row) (*Pending, error) {
	body, err := encodeRows(ctx, w.client, table, rows)
	if err != nil {
		return nil, err
	}
	return w.Write(ctx, table, Write{Body: body})
}

// Write takes a copy of a write, and sends it soon. ctx bounds only the wait for room. After an error, nothing is sent.
func (w *Writer) Write(ctx context.Context, table string, write Write) (*Pending, error) {
	write.Body, write.Resendable = bytes.Clone(write.Body), write.Resendable || w.config.Keep > 0
	out, err := named(table, write)
	if err != nil {
		return nil, err
	}
	return w.take(ctx, out)
}

func (w *Writer) take(ctx context.Context, out outgoing) (*Pending, error) {
	p := &Pending{outgoing: out, writer: w, maker: thisGoroutine(), ended: make(chan struct{})}
	alone := !canShare(&out)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := w.awaitRoom(ctx, p.cost()); err != nil {
		return nil, err
	}
	if w.period == nil {
		w.period = &failures{}
		w.unreported = append(w.unreported, w.period)
	}
	if p.period = w.period; w.config.Keep > 0 {
		p.taken, p.epoch = time.Now(), w.client.freshEpoch()
	}
	w.open[p], w.bytes = struct{}{}, w.bytes+p.cost()
	if alone {
		go func() { p.end(w.client.send(context.WithoutCancel(ctx), &p.outgoing)) }()
		return p, nil
	}
	if w.filling == nil {
		b := &bundle{client: w.client}
		w.filling = b
		time.AfterFunc(w.config.Linger, func() { w.sendLingering(b) })
	}
	w.filling.writes, w.filling.bytes = append(w.filling.writes, p), w.filling.bytes+p.cost()
	if w.filling.bytes >= bundleBytes {
		w.dispatch()
	}
	return p, nil
}

// awaitRoom needs mu, and lets go of it while it waits.
func (w *Writer) awaitRoom(ctx context.Context, bytes int) error {
	mustWait := func() bool {
		isFull := w.bytes > 0 && w.bytes+bytes > w.config.MaxBytes
		return isFull || w.resending > 0
	}
	for ctx.Err() == nil && !w.closed && mustWait() {
		w.dispatch()
		if w.freed == nil {
			w.freed = make(chan struct{})
		}
		freed := w.freed
		w.mu.Unlock()
		select {
		case <-freed:
		case <-ctx.Done():
		}
		w.mu.Lock()
	}
	if w.closed {
		return ErrWriterClosed
	}
	return ctx.Err()
}

// wake has those in awaitRoom look again. It needs mu.
func (w *Writer) wake() {
	if w.freed != nil {
		close(w.freed)
		w.freed = nil
	}
}

// sendLingering waits for a place. Meanwhile b may be sent without one, since it is full or flushed.
func (w *Writer) sendLingering(b *bundle) {
	w.places <- struct{}{}
	defer func() { <-w.places }()
	w.mu.Lock()
	lingers := w.filling == b
	if lingers {
		w.filling = nil
	}
	w.mu.Unlock()
	if lingers {
		b.send(context.Background())
	}
}

// dispatch needs mu.
func (w *Writer) dispatch() {
	if w.filling != nil {
		go w.filling.send(context.Background())
		w.filling = nil
	}
}

// Flush sends what has been gathered, and waits until every write so far has ended. It fails if ctx ends,
// or if any of those has failed, unless another Flush had reported that before this one began.
// The goroutine that made a failed write is told by its next Flush in any case.
func (w *Writer) Flush(ctx context.Context) error {
	caller := thisGoroutine()
	w.mu.Lock()
	w.dispatch()
	open, periods := slices.Collect(maps.Keys(w.open)), slices.Clone(w.unreported)
	w.period = nil
	w.mu.Unlock()
	for _, p := range open {
		select {
		case <-p.ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unreported = slices.DeleteFunc(w.unreported, func(period *failures) bool { return slices.Contains(periods, period) })
	var all failures
	for _, period := range periods {
		all.add(*period)
	}
	own := w.untold.take(caller)
	return cmp.Or(all.err(), own.err())
}

// Close is Flush, and refuses further writes. It fails if any write has ever failed, even one that a Flush has reported.
func (w *Writer) Close(ctx context.Context) error {
	w.mu.Lock()
	w.closed = true
	w.mu.Unlock()
	if err := w.Flush(ctx); err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.ever.err()
}

// Wait returns what Client.Write would have. It may be called any number of times.
func (p *Pending) Wait() (Receipt, error) {
	<-p.ended
	return p.receipt, p.err
}

// Done is closed once Wait will not block.
func (p *Pending) Done() <-chan struct{} { return p.ended }

func (p *Pending) cost() int { return len(p.write.Body) + writeCost }

func (p *Pending) end(receipt Receipt, err error) {
	w := p.writer
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.open, p)
	w.bytes -= p.cost()
	if w.wake(); err == nil {
		w.keep(p, receipt)
	} else {
		p.period.add(failures{1, err})
		w.ever.add(failures{1, err})
		w.untold.add(p.maker, failures{1, err})
	}
	p.receipt, p.err, p.write.Body = receipt, err, nil
	close(p.ended)
}
