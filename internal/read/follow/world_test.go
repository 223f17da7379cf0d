package follow

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

var (
	names  = []string{"a", "b"} // a table's id is its place here
	schema = table.Schema{{Name: "n", Type: table.Type{Primitive: table.Long}}, {Name: "text", Type: table.Type{Primitive: table.String}}}
	all    = scan.Query{Limit: -1}
)

// world is a catalog and a store under the real scanner, with a clock that only sleeping moves.
type world struct {
	store.Memory
	*Hub
	t           *testing.T
	ctx         context.Context
	clients     sync.WaitGroup
	calls, gets atomic.Int64
	pushed      chan struct{} // nil unless holders tell of their swaps
	asked       time.Time

	lock       sync.Mutex
	snaps      []table.Snapshot
	texts      [][]string // of each table's versions, from 1
	catalogErr error
	onGet      func(ctx context.Context, key string) error
}

// inWorld runs a test with a Watch that only polls, and with one that is also told of each version.
func inWorld(t *testing.T, test func(w *world)) {
	t.Run("polled", func(t *testing.T) { inOneWorld(t, false, test) })
	t.Run("pushed", func(t *testing.T) { inOneWorld(t, true, test) })
}

func inOneWorld(t *testing.T, pushes bool, test func(w *world)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := &world{t: t, ctx: ctx, texts: make([][]string, len(names)), asked: time.Now()}
		if pushes {
			w.pushed = make(chan struct{}, 1)
		}
		for id, name := range names {
			w.snaps = append(w.snaps, table.Snapshot{ID: table.ID(id), Root: table.NewRoot(name, schema)})
		}
		w.Hub = New(Config{Watch: w, Scanner: scan.New(scan.Config{Catalog: w, Store: w}), Reads: limit.New(2, time.Minute, table.ErrBusy)})
		defer func() {
			cancel()
			w.clients.Wait()
			time.Sleep(2 * time.Minute)
			w.mu.Lock()
			defer w.mu.Unlock()
			if w.bytes != 0 || len(w.tables) > 0 || w.watching || w.feedMemory.Held() != 0 {
				t.Errorf("%d bytes and %d tables are left, and watching is %v", w.bytes, len(w.tables), w.watching)
			}
		}()
		test(w)
	})
}

func (w *world) with(change func()) {
	w.lock.Lock()
	defer w.lock.Unlock()
	change()
}

func (w *world) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	w.gets.Add(1)
	var onGet func(context.Context, string) error
	if w.with(func() { onGet = w.onGet }); onGet != nil {
		if err := onGet(ctx, key); err != nil {
			return nil, err
		}
	}
	return w.Memory.Get(ctx, key, offset, length)
}

func (w *world) Read(_ context.Context, name string, after uint64) (snap table.Snapshot, err error) {
	w.calls.Add(1)
	w.with(func() { snap, err = w.snaps[name[0]-'a'], w.catalogErr })
	snap.Tail = snap.Tail[min(after, snap.Head.Version):]
	return snap, err
}

func (w *world) Next(ctx context.Context, tables []table.TailAfter, _ <-chan struct{}) ([]table.News, time.Time, error) {
	for {
		if news, err := w.news(tables); w.pushed != nil && err == nil && slices.ContainsFunc(news, func(n table.News) bool { return len(n.Records) > 0 }) {
			return news, time.Time{}, nil
		}
		select {
		case <-ctx.Done():
			return nil, time.Time{}, ctx.Err()
		case <-w.pushed:
		case <-time.After(time.Until(w.asked.Add(PollEvery))):
			w.calls.Add(1)
			w.asked = time.Now()
			news, err := w.news(tables)
			return news, w.asked, err
		}
	}
}

func (w *world) news(tables []table.TailAfter) (news []table.News, err error) {
	w.with(func() {
		for _, t := range tables {
			news = append(news, table.News{Records: w.snaps[t.Table].Tail[t.Version:]})
		}
		err = w.catalogErr
	})
	return news, err
}

// write lands a version of so many rows, each with so much text.
func (w *world) write(id table.ID, count, size int) {
	w.together(func() { w.writeLocked(id, count, size) })
}

// together has the hub learn of some writes at once.
func (w *world) together(writes func()) {
	w.with(writes)
	select {
	case w.pushed <- struct{}{}:
	default:
	}
}

func (w *world) writeLocked(id table.ID, count, size int) {
	snap := &w.snaps[id]
	var text strings.Builder
	for i := range int64(count) {
		fmt.Fprintf(&text, `{"n":%d,"text":"%s"}`+"\n", snap.Head.Rows+i, strings.Repeat("x", size))
	}
	file, err := rows.FromNDJSON(snap.Root.Schema, []byte(text.String()))
	key := fmt.Sprint(names[id], snap.Head.Version+1)
	if err != nil || w.Put(w.ctx, key, file.Bytes) != nil {
		w.t.Fatal(err)
	}
	r := table.Record{Kind: table.Append, Writes: []table.Write{{
		Rows: file.Rows, File: table.File{Object: key, Length: int64(len(file.Bytes)), Checksum: table.Checksum(file.Bytes)},
	}}}
	r.Follow(snap.Head)
	snap.Head, snap.Tail, w.texts[id] = r.Head(), append(snap.Tail, r), append(w.texts[id], text.String())
}

// client is a follower's other end.
type client struct {
	ctx   context.Context
	table table.ID
	after uint64

	mu      sync.Mutex
	text    strings.Builder
	flushed int
	version uint64
	stallAt int // if not 0, it stops reading once it has so many bytes, until resume
	resumed chan struct{}
	ended   bool
	err     error
}

func (w *world) follow(id table.ID, q scan.Query, stallAt int) *client {
	return w.request(id, Request{Query: q}, stallAt)
}

func (w *world) request(id table.ID, r Request, stallAt int) *client {
	r.Table, r.Marks = names[id], true
	c := &client{ctx: w.ctx, table: id, after: r.Query.After, stallAt: stallAt, resumed: make(chan struct{})}
	w.clients.Go(func() {
		err := w.Follow(w.ctx, r, c)
		_ = c.Flush()
		c.mu.Lock()
		defer c.mu.Unlock()
		c.ended, c.err = true, err
	})
	synctest.Wait()
	return c
}

func (c *client) Start(version uint64, _ scan.Generation) error { c.version = version; return nil }

func (c *client) Write(p []byte) (int, error) {
	if c.stallAt > 0 && c.text.Len() >= c.stallAt {
		select {
		case <-c.resumed:
		case <-c.ctx.Done():
			return 0, c.ctx.Err()
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.text.Write(p)
}

func (c *client) Flush() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flushed = c.text.Len()
	return nil
}

func (c *client) got() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.text.String()[:c.flushed]
}

// expectAll checks that a client of all rows has the whole table, and at each mark had exactly the rows up to it.
func (w *world) expectAll(c *client) {
	w.t.Helper()
	at, rest := c.after, c.got()
	for rest != "" {
		text, mark, _ := strings.Cut(rest, `{"`+table.MarkName)
		var next uint64
		if _, err := fmt.Sscanf(mark[:min(len(mark), 30)], `":%d}`, &next); err != nil || next < max(at, c.version) {
			w.t.Fatalf("after version %d comes the mark %.30q", at, mark)
		}
		if next > at && text != strings.Join(w.texts[c.table][at:next], "") || next == at && text != "" {
			w.t.Fatalf("between the marks %d and %d are the wrong %d bytes: %.200s", at, next, len(text), text)
		}
		_, rest, _ = strings.Cut(mark, "\n")
		at = next
	}
	if head := uint64(len(w.texts[c.table])); at != head {
		w.t.Fatalf("a follower is at version %d of %d", at, head)
	}
}

// settle waits as long as new rows may take.
func settle() { time.Sleep(250 * time.Millisecond); synctest.Wait() }
