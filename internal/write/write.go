// Package write is the one service that every door calls to change a table.
//
// A write goes down through it and never back up: admission control (package admission), then
// Prepare, which turns a body into rows, and Append, which has them uploaded (uploads.go and
// package upload) and then committed (session.go and package commit, which uses package turn).
//
// Packages upload and commit are pure state machines. This one gives them their clock, their
// sockets, the store and the catalog. Whoever has an event takes a machine's lock and runs it,
// which saves a hop between goroutines for each message; nothing done under a lock blocks.
package write

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/mesh"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/lru"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/admission"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/upload"
)

// Config is what a Service stands on.
type Config struct {
	Name, Address string // the node's, and where its peers dial it
	Turns         commit.Mode
	TurnLength    time.Duration
	PutBudget     float64 // see upload.Config

	Catalog *catalog.Client
	Store   store.Store
	Archive *archive.Archive
	Mesh    *mesh.Mesh

	// Requests returns how many PUT-priced requests the process has made, for any purpose.
	Requests func() uint64
	// Unread returns how long clients are queueing before the node even reads their requests.
	Unread func() time.Duration
	// Share is told of writes as they become durable. It must not block.
	Share func([]table.Copy)

	Registerer prometheus.Registerer
	Log        *slog.Logger
}

// Service is safe for concurrent use. Its errors are those of package table.
type Service struct {
	config  Config
	ctx     context.Context
	started time.Time
	metrics *metrics

	reportRejects func(w *Write, version uint64)

	limiter    admission.Limiter
	formers    *lru.Cache[tenure, map[table.ID]table.Epoch]
	schemas    *Schemas
	notices    notices
	uploads    *uploads
	lookups    lookups
	prefetched prefetched
	epoch      atomic.Uint64
	draining   atomic.Bool

	standing atomic.Pointer[standing]
	// mu orders the changes of standing. It is taken before any machine's lock.
	mu sync.Mutex
	// sessions has the current one, and fenced ones that are still settling their writes.
	sessions []*session
	// early holds messages for an incarnation that peers know to be ours before we do.
	early []commit.Envelope
}

// New returns a service that works until ctx ends. It refuses writes until SetStatus has made
// the node a member, and Run has reached the store.
func New(ctx context.Context, c Config) *Service {
	s := &Service{config: c, ctx: ctx, started: time.Now()}
	s.standing.Store(&standing{})
	s.schemas = NewSchemas(ctx, c.Catalog)
	s.limiter.Slack = upload.SlowestGap(c.PutBudget)
	s.formers = lru.New[tenure, map[table.ID]table.Epoch](lru.Config{Bytes: formerCacheBytes})
	s.uploads = newUploads(s)
	s.metrics = newMetrics(s)
	s.reportRejects = newRejectsReport(&s.config)
	mesh.Handle(c.Mesh, mesh.Uploads, s.uploads.receive)
	mesh.Handle(c.Mesh, mesh.Commits, s.receive)
	mesh.Handle(c.Mesh, mesh.Schemas, s.onNotice)
	return s
}

var (
	errDraining  = fmt.Errorf("%w: it is shutting down", table.ErrUnavailable)
	errNotStored = fmt.Errorf("%w: neither it nor its peers could upload the rows to the store", table.ErrUnavailable)
	errThrottled = fmt.Errorf("%w: the store is telling it to slow down", table.ErrBusy)
	errBacklog   = fmt.Errorf("%w: this table's checkpoints are not keeping up with its writes, or its dedup index is being repaired", table.ErrBusy)
)

// Ready is nil while the node takes writes, and otherwise says why it does not.
func (s *Service) Ready() error {
	if s.draining.Load() {
		return errDraining
	}
	if err := s.config.Catalog.Barred(); err != nil {
		return err
	}
	if err := s.config.Catalog.Full(); err != nil {
		return err
	}
	if err := s.standing.Load().refusal(); err != nil {
		return err
	}
	return s.uploads.storeTrouble()
}

// Screen says whether to take on a client's next write. A door calls it once for each, as soon as it
// knows the client, since that is when refusing is cheapest. client is its token, or any other identity.
func (s *Service) Screen(client string) error {
	if err := s.Ready(); err != nil {
		return err
	}
	return s.limiter.Screen(time.Now(), s.config.Unread(), client)
}

// Admit reserves room for a client's write with a body of this size, until release is called.
func (s *Service) Admit(client string, bytes int64) (release func(), err error) {
	if err := s.Ready(); err != nil {
		return nil, err
	}
	if err := s.limiter.Admit(client, bytes); err != nil {
		return nil, err
	}
	return func() { s.limiter.Release(client, bytes) }, nil
}

// Write is one write that a door has parsed.
type Write struct {
	Table table.ID
	// TableName led to Table, and the rows were parsed under that Generation of its root.
	TableName  string
	Generation uint64
	LastField  table.FieldID // see commit.Entry
	rows.File
	// Name is made up by the node if it is zero. Digest is the table.Digest of the body.
	Name   table.Name
	Digest uint64
	// ResumesBefore is commit.Entry's. The door must know that the write is in no table, and that at
	// some time after the version before this one, it was the oldest that its sender still waited for.
	ResumesBefore uint64
}

// Prepare finds the table with a canonical name, and has parse make rows for its columns.
// It may call parse again with newer columns, if that has made rejects or failed with table.ErrInvalid. If
// parse fails, the Write still says which table it was for.
func (s *Service) Prepare(ctx context.Context, name string, parse func(table.Schema) (rows.File, error)) (Write, error) {
	return s.schemas.Prepare(ctx, name, func(id table.ID, schema table.Schema) (rows.File, error) {
		if session := s.standing.Load().session; session != nil && session.backlogged(id) {
			return rows.File{}, errBacklog
		}
		began := time.Now()
		file, err := parse(schema)
		s.metrics.parse.Observe(time.Since(began).Seconds())
		return file, err
	})
}

// attempt is one request on its way through this node.
type attempt struct {
	entry commit.Entry
	rows  []byte

	// These are set before done is closed.
	uploaded time.Time
	result   commit.Result
	err      error
	done     chan struct{}
}

func (a *attempt) fail(err error) {
	a.err = err
	close(a.done)
}

// Append is the main job: it returns once the rows are durable and in a version. A client that
// goes away does not stop it, so that a write holds its room until it has ended.
//
// After table.ErrStale the door may prepare the write again, but must not append it to another table.
// With table.ErrSuperseded, the receipt has the version in which the write's stream ends.
func (s *Service) Append(w Write) (table.Receipt, error) {
	a := &attempt{rows: w.Bytes, done: make(chan struct{}), entry: commit.Entry{
		Table: w.Table, Change: table.Change{Kind: table.Append}, Generation: w.Generation, LastField: w.LastField,
		ResumesBefore: w.ResumesBefore,
		Write: table.Write{
			Name: w.Name, Digest: w.Digest, Rows: w.Rows, Rejects: w.Rejects, DataSize: w.DataSize,
			File: table.File{Length: int64(len(w.Bytes)), Checksum: table.Checksum(w.Bytes)},
		},
	}}
	began := time.Now()
	s.uploads.submit(a) // which goes on with s.commit
	receipt, err := s.confirm(&w, a)
	if err == nil {
		s.limiter.Finished(time.Since(began))
		s.metrics.wrote(receipt, w.Rows, began, a.uploaded)
		if w.Rejects > 0 && !receipt.Duplicate {
			s.reportRejects(&w, receipt.Version)
		}
	}
	return receipt, err
}

// Change commits a version that is no append, and returns it. oldest is the epoch of the oldest
// object that it brings in, or 0 if there is none.
func (s *Service) Change(ctx context.Context, id table.ID, c table.Change, oldest table.Epoch) (uint64, error) {
	if oldest == 0 {
		oldest = s.Epoch()
	}
	if name := c.Releases(); name != "" {
		if err := s.config.Catalog.NoteFormerTable(ctx, name, id, oldest); err != nil {
			return 0, err
		}
	}
	a := &attempt{entry: commit.Entry{Table: id, Change: c, Epoch: oldest}, done: make(chan struct{})}
	s.commit([]*attempt{a})
	receipt, err := s.wait(a)
	if err == nil && c.Kind.Alters() {
		s.announce(id, &c, receipt.Version)
	}
	return receipt.Version, err
}

// ErrOutdated means that a removal must be brought up to date and sent again under the same name.
// It may yet land as it was.
var ErrOutdated = errors.New("the holder cannot tell which of the rows are still in the table")

// removalDigest is the same for all removals, since a digest of a predicate could be guessed.
var removalDigest = table.Digest([]byte("a removal"))

// Remove commits a delete or an expiry, given a removal with its Rows and Seen.
func (s *Service) Remove(id table.ID, generation uint64, name table.Name, kind table.Kind, removal table.Removal) (table.Receipt, error) {
	ids := removal.Rows.Bytes()
	removal.Count, removal.Large = removal.Rows.Len(), len(ids) > table.MaxInlineRows
	a := &attempt{done: make(chan struct{}), entry: commit.Entry{
		Table: id, Change: table.Change{Kind: kind, Removal: &removal, Generation: generation}, Epoch: s.Epoch(),
		Write: table.Write{Name: name, Digest: removalDigest},
	}}
	if removal.Large {
		a.rows, a.entry.Write.File = ids, table.File{Length: int64(len(ids)), Checksum: table.Checksum(ids)}
		s.uploads.submit(a)
	} else {
		s.commit([]*attempt{a})
	}
	return s.wait(a)
}

// commit starts to commit attempts whose objects are durable.
func (s *Service) commit(attempts []*attempt) {
	standing := s.standing.Load()
	if err := standing.refusal(); err != nil {
		for _, a := range attempts {
			a.fail(err)
		}
		return
	}
	if copies := standing.session.submit(attempts); len(copies) > 0 {
		s.config.Share(copies)
	}
}

// wait also ends with the service. The ticks stop then, and with them every deadline.
func (s *Service) wait(a *attempt) (table.Receipt, error) {
	select {
	case <-a.done:
	case <-s.ctx.Done():
		return table.Receipt{}, fmt.Errorf("%w: the node has stopped: %w", table.ErrOutcomeUnknown, s.ctx.Err())
	}
	if a.err != nil {
		return table.Receipt{}, a.err
	}
	return table.Receipt{Version: a.result.Version, Duplicate: a.result.Outcome == commit.Duplicate}, errorOf(a.result.Outcome)
}

func errorOf(o commit.Outcome) error {
	switch o {
	case commit.Landed, commit.Duplicate:
		return nil
	case commit.NameReused:
		return table.ErrNameReused
	case commit.NotWritten:
		return fmt.Errorf("%w: it could not get the table's turn in time", table.ErrUnavailable)
	case commit.Backlogged:
		return errBacklog
	case commit.Stale:
		return table.ErrStale
	case commit.Outdated:
		return ErrOutdated
	case commit.Superseded:
		return table.ErrSuperseded
	case commit.ColumnExists:
		return fmt.Errorf("the column %w", table.ErrExists)
	case commit.Invalid:
		return table.Invalidf("the table cannot take this change: an added column must be optional, and among the first %d", table.MaxColumns)
	default:
		return fmt.Errorf("%w: the node heard no answer after the write had left it", table.ErrOutcomeUnknown)
	}
}

func (s *Service) now() time.Duration { return time.Since(s.started) }
