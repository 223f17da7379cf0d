package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/server/door"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
	"github.com/turntable-db/turntable/internal/write/admission"
)

// fake is a node and a catalog in memory, under the real parser, scanner and archive.
type fake struct {
	*admission.Account
	store   store.Store
	url     string
	handler *handler
	schemas *write.Schemas

	mu           sync.Mutex
	tables       map[string]*table.Snapshot
	names        []table.Name
	catalogReads int
	unready      error
	budget       int64
	writeErr     error
	readErr      error
}

var testSchema = table.Schema{
	{Name: "parcel", Type: table.Type{Primitive: table.String}, Required: true},
	{Name: "grams", Type: table.Type{Primitive: table.Long}},
}

const (
	testToken   = "admin-token"
	testMaxBody = 1 << 20
)

// testTokens knows the admin token, and "reader", which may read only the table scans.
type testTokens struct{}

func (testTokens) Authorize(token string, right auth.Right, tbl string) error {
	switch {
	case token != "reader":
		return auth.AdminToken(testToken).Authorize(token, right, tbl)
	case right&^auth.OwnRows != auth.Read || tbl != "" && tbl != "scans":
		return auth.ErrForbidden
	}
	return nil
}

func (t testTokens) Identify(token string) (auth.Identity, error) {
	return auth.Identity{}, t.Authorize(token, auth.Read, "")
}

// newFake has one empty table, scans.
func newFake() (*fake, Config) {
	f := &fake{Account: admission.New(0, 0), store: new(store.Memory), tables: map[string]*table.Snapshot{}, budget: 64 << 20}
	f.tables["scans"] = &table.Snapshot{ID: 1, Root: table.NewRoot("scans", testSchema)}
	f.schemas = write.NewSchemas(context.Background(), f)
	history := archive.New(f.store)
	return f, Config{
		Notes: noNotes{},

		Writes: f, Account: f, Catalog: f, Watch: f, Archive: history, Auth: testTokens{}, MaxBody: testMaxBody, Log: slog.New(slog.DiscardHandler),
		Scanner:       scan.New(scan.Config{Catalog: f, Store: f.store, Archive: history, CacheBytes: 1}),
		View:          func(context.Context) (member.View, error) { return member.View{ID: 1}, nil },
		RaiseGroups:   func(context.Context, int) error { return nil },
		FinishUpgrade: func(context.Context) error { return nil },
		Iceberg:       http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, r.URL.Path) }),
	}
}

func serve(t *testing.T) *fake {
	t.Parallel()
	f, config := newFake()
	f.handler = newHandler(config)
	f.url = listen(t, newServer(f.handler.mux()))
	return f
}

// newServer has a door of its own.
func newServer(h http.Handler) *Server { return NewServer(h, door.New(door.Config{})) }

// listen serves until the test ends, and returns the server's URL.
func listen(t testing.TB, s *Server) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go s.Serve(l)
	t.Cleanup(s.Close)
	return "http://" + l.Addr().String()
}

// with runs change under the lock.
func (f *fake) with(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

func (f *fake) Ready() (err error) {
	f.with(func() { err = f.unready })
	return err
}

// Admit is that of the real account, but for a lower bound on one body.
func (f *fake) Admit(w *admission.Write, bytes int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if bytes > f.budget {
		return table.ErrBusy
	}
	return f.Account.Admit(w, bytes)
}

func (f *fake) Prepare(ctx context.Context, name string, parse func(table.Root) (rows.File, error)) (write.Write, error) {
	return f.schemas.Prepare(ctx, name, parse)
}

func (f *fake) RootsAfter(context.Context, table.ID) ([]table.Snapshot, error) { return nil, nil }

func (f *fake) nameOf(id table.ID) string {
	for name, snap := range f.tables {
		if snap.ID == id {
			return name
		}
	}
	return ""
}

func (f *fake) Submit(w *write.Write) write.Outcome {
	receipt, err := f.Append(*w)
	return ended{receipt, err}
}

type ended struct {
	receipt table.Receipt
	err     error
}

func (e ended) Wait() bool                     { return e.err == nil && !e.receipt.Duplicate }
func (e ended) Result() (table.Receipt, error) { return e.receipt, e.err }

func (f *fake) Append(w write.Write) (table.Receipt, error) {
	name, file := w.Name, w.File
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.writeErr != nil {
		return table.Receipt{}, f.writeErr
	}
	f.names = append(f.names, name)
	object := fmt.Sprint(table.PackPrefixOf(1), len(f.names))
	write := table.Write{Name: name, Rows: file.Rows, File: table.File{
		Object: object, Length: int64(len(file.Bytes)), Checksum: table.Checksum(file.Bytes),
	}}
	version := f.land(f.nameOf(w.Table), table.Record{Kind: table.Append, Writes: []table.Write{write}})
	return table.Receipt{Version: version}, f.store.Put(context.Background(), object, file.Bytes)
}

func (f *fake) Change(_ context.Context, id table.ID, c table.Change, _ table.Epoch) (uint64, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	tbl := f.nameOf(id)
	root, err := f.tables[tbl].Root.Apply(c)
	if err != nil {
		return 0, err
	}
	f.tables[tbl].Root = root
	return f.land(tbl, table.Record{Kind: c.Kind, Change: c, Writes: []table.Write{{}}}), nil
}

func (f *fake) land(tbl string, r table.Record) uint64 {
	snap := f.tables[tbl]
	r.Follow(snap.Head)
	r.Node, r.Ticket = "node-7", table.Ticket{Counter: 9041, Incarnation: 77}
	snap.Head, snap.Tail = r.Head(), append(snap.Tail, r)
	return r.Version
}

func (f *fake) Ensure(_ context.Context, root table.Root) (bool, error) {
	name, s := root.Name, root.Schema
	f.mu.Lock()
	defer f.mu.Unlock()
	if snap := f.tables[name]; snap != nil {
		if !slices.EqualFunc(snap.Root.Schema, s, table.Column.Same) {
			return false, table.ErrExists
		}
		return false, nil
	}
	f.tables[name] = &table.Snapshot{ID: table.ID(len(f.tables) + 1), Root: root}
	return true, nil
}

func (f *fake) Read(_ context.Context, name string, after uint64) (table.Snapshot, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.catalogReads++
	if f.readErr != nil {
		return table.Snapshot{}, f.readErr
	}
	if f.tables[name] == nil {
		return table.Snapshot{}, table.ErrNotFound
	}
	snap := *f.tables[name]
	snap.Tail = snap.Tail[min(after, snap.Head.Version):]
	return snap, nil
}

func (f *fake) Next(_ context.Context, tables []table.TailAfter, _ <-chan struct{}) (news []table.News, asOf time.Time, _ error) {
	time.Sleep(20 * time.Millisecond)
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, t := range tables {
		news = append(news, table.News{Records: f.tables[f.nameOf(t.Table)].Tail[t.Version:]})
	}
	return news, time.Now(), f.readErr
}

func (f *fake) NamesAfter(context.Context, string, int) (all []catalog.Named, _ error) {
	f.with(func() {
		for name := range f.tables {
			all = append(all, catalog.Named{Name: name})
		}
	})
	return all, nil
}

func (f *fake) Describe(_ context.Context, named []catalog.Named) iter.Seq2[[]table.Snapshot, error] {
	var all []table.Snapshot
	f.with(func() {
		for _, t := range named {
			all = append(all, *f.tables[t.Name])
		}
	})
	return func(yield func([]table.Snapshot, error) bool) { yield(all, nil) }
}

type answer struct {
	*http.Response
	problem problem
	body    string
	err     error // from reading the body
}

// open sends "METHOD /path" with the admin token. headers are pairs, and may replace the token.
func (f *fake) open(t *testing.T, request string, body io.Reader, headers ...string) *http.Response {
	t.Helper()
	method, path, _ := strings.Cut(request, " ")
	r, err := http.NewRequestWithContext(t.Context(), method, f.url+path, body)
	if err != nil {
		t.Fatal(err)
	}
	r.Header.Set("Authorization", "Bearer "+testToken)
	for pair := range slices.Chunk(headers, 2) {
		r.Header.Set(pair[0], pair[1])
	}
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { response.Body.Close() })
	return response
}

func whole(t *testing.T, response *http.Response) answer {
	t.Helper()
	body, err := io.ReadAll(response.Body)
	a := answer{Response: response, body: string(body), err: err}
	if err == nil {
		holdToDescription(t, response, body)
	}
	if response.Header.Get("Content-Type") == "application/problem+json" {
		if err := json.Unmarshal(body, &a.problem); err != nil || a.problem.Status != a.StatusCode || a.problem.Detail == "" {
			t.Fatalf("malformed problem %s: %v", body, err)
		}
	}
	return a
}

func (f *fake) send(t *testing.T, request, body string, headers ...string) answer {
	t.Helper()
	return whole(t, f.open(t, request, strings.NewReader(body), headers...))
}

// expect checks a status, and that the body holds each of parts.
func (a answer) expect(t *testing.T, status int, parts ...string) answer {
	t.Helper()
	if a.StatusCode != status || a.err != nil {
		t.Errorf("%s: got %d %.300s (%v), want %d", a.Request.URL, a.StatusCode, a.body, a.err, status)
	}
	for _, part := range parts {
		if !strings.Contains(a.body, part) {
			t.Errorf("%s: %.300s lacks %s", a.Request.URL, a.body, part)
		}
	}
	return a
}

const (
	postRows = "POST /v1/tables/scans/rows"
	getRows  = "GET /v1/tables/scans/rows"
	oneRow   = `{"parcel":"p1","grams":5}` + "\n"
)

func (f *fake) Recall(write.Write) (uint64, error) { return 0, nil }

func (f *fake) Taken(*table.Snapshot, table.Name) (bool, error) { return false, nil }

func (f *fake) DroppedAs(ctx context.Context, _ string) ([]table.Snapshot, error) {
	return f.DroppedTables(ctx)
}

func (f *fake) DroppedTables(context.Context) ([]table.Snapshot, error) { return nil, nil }

func (f *fake) PadLog(context.Context, *table.Root) error { return nil }

func (f *fake) CheckColumns(context.Context, table.Schema) error { return nil }

func (f *fake) CheckRoom(context.Context) error { return nil }

func (f *fake) FreeOffset(context.Context, string, table.ID, table.Epoch) (int64, error) {
	return 0, nil
}

func (*fake) Supersede(context.Context, catalog.Subject) (catalog.Precedence, error) {
	return catalog.Precedence{Latest: true}, nil
}

func (*fake) Intend(context.Context, *table.Snapshot, catalog.Precedence) (catalog.Precedence, error) {
	return catalog.Precedence{Latest: true}, nil
}

func (*fake) EarlierIntents(context.Context, *table.Snapshot, catalog.Precedence) (int, error) {
	return 0, nil
}

func (*fake) IsLatest(context.Context, catalog.Subject) (bool, error)  { return true, nil }
func (*fake) WithdrawIntent(context.Context, *table.Snapshot) error    { return nil }
func (*fake) Claim(context.Context, catalog.Subject) error             { return nil }
func (*fake) DropClaim(context.Context, catalog.Subject) error         { return nil }
func (*fake) IsClaimed(context.Context, catalog.Subject) (bool, error) { return false, nil }

func (f *fake) FreeAt(context.Context, string) (int64, error) { return 1, nil }

func (*fake) AwaitStamp(context.Context) error { return nil }

func (*fake) AwaitLog(table.ID) error { return nil }

type noNotes struct{}

func (noNotes) Created(context.Context, string) error { return nil }
func (noNotes) Changing(context.Context, *table.Snapshot, table.Change) (func(), error) {
	return func() {}, nil
}

func (*fake) CheckOnlyTable(context.Context, string, table.ID, uint64) error { return nil }

func (*fake) InFormerTables(context.Context, write.Write, bool) ([]write.Earlier, error) {
	return nil, nil
}

func (*fake) Settle(context.Context, write.Write, table.ID) (write.Earlier, error) {
	return write.Earlier{}, nil
}

func (*fake) StartRevision() int64 { return 1 }

func (*fake) RequireFormat(context.Context, table.Format, string) error { return nil }

func (*fake) Topics(_ context.Context, known *catalog.Topics) (*catalog.Topics, error) {
	return known, nil
}

func (*fake) LastReleased(context.Context, string) (map[table.ID]int64, error) { return nil, nil }

func (f *fake) Generation(ctx context.Context, name string) (table.ID, uint64, error) {
	s, err := f.Read(ctx, name, noTail)
	return s.ID, s.Root.Generation, err
}

func (f *fake) ReadID(ctx context.Context, id table.ID, after uint64) (table.Snapshot, error) {
	f.mu.Lock()
	name := f.nameOf(id)
	f.mu.Unlock()
	return f.Read(ctx, name, after)
}
