// Package iceberg shows Turntable's tables to outside engines, as an Apache Iceberg REST catalog.
// Its base URI /iceberg is read-only. /iceberg/rw also takes commits, which start in commit.go, and new tables (create.go).
//
// Nothing Iceberg-shaped is written when a version lands. Instead a load *publishes* the
// head: it gives the rows since the last load Parquet objects of their own, writes Iceberg
// metadata that appends those, and swaps a small pointer in the catalog so that all nodes
// tell one story. Now and then a further snapshot replaces what has piled up with the
// table's data files. publication.go describes the snapshots, and timetravel.go their times.
//
// Everything here is derived, so it can simply die of age. A snapshot whose base was made in
// epoch e needs only objects that outlive epoch e+grace: maintenance keeps replaced files that
// long, and so it does this package's objects, to which no table refers. The snapshot is
// handed out for the first half of that time, which leaves the second half to whoever is reading it.
// The exception is a table whose snapshots are to last: see lasting.go.
package iceberg

import (
	"context"
	"iter"
	"log/slog"
	"maps"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/server/iceberg/outside"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/lru"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/admission"
	"github.com/turntable-db/turntable/internal/write/alter"
)

// Catalog is what this package needs of Turntable's catalog. Reads are linearizable.
type Catalog interface {
	Read(ctx context.Context, name string, after uint64) (table.Snapshot, error)
	ReadID(ctx context.Context, id table.ID, after uint64) (table.Snapshot, error)
	Names(ctx context.Context) ([]string, error)
	Releases(ctx context.Context, id table.ID) ([]catalog.Release, error)
	Namespaces(ctx context.Context) ([]string, error)
	Namespace(ctx context.Context, name string) (properties map[string]string, err error)
	ChangeNamespace(ctx context.Context, name string, change func(map[string]string) (map[string]string, error)) error
	CreateRoot(ctx context.Context, root table.Root) (table.ID, error)
	LastID(ctx context.Context) (table.ID, table.Epoch, error)
	Setting(ctx context.Context, key string) ([]byte, error)
	SwapSetting(ctx context.Context, key string, old, value []byte) (bool, error)
	SwapSettingBefore(ctx context.Context, key string, old, value []byte, e table.Epoch) (bool, error)
	Settings(ctx context.Context, prefix string) (map[string][]byte, error)
}

// Archive finds a table's data files, its history and how far its producers have got.
type Archive interface {
	Manifest(ctx context.Context, root table.Root) (*archive.Manifest, error)
	History(ctx context.Context, snap table.Snapshot, after uint64) iter.Seq2[table.Record, error]
	LastSequence(ctx context.Context, snap table.Snapshot, producer string) (uint64, error)
}

// Compactor writes one Parquet object with the rows of the given versions. It is in the store
// once uploaded has returned nil. ReadRange only reads such rows.
type Compactor interface {
	ReadRange(snap *table.Snapshot, m *archive.Manifest, selection *rows.Selection, r scan.Range) *scan.Result
	Copy(ctx context.Context, id table.ID, root table.Root, key func() string,
		tail []table.Record) (f table.DataFile, uploaded func() error, err error)
	CopyAfter(ctx context.Context, id table.ID, root table.Root, key func() string,
		compacted table.DataFile, after uint64) (f table.DataFile, uploaded func() error, err error)
}

// Removals finds the rows that have left a table but are still in its files.
type Removals interface {
	Removed(ctx context.Context, snap *table.Snapshot, m *archive.Manifest, version uint64) (table.RowSets, error)
	Dead(ctx context.Context, snap *table.Snapshot, m *archive.Manifest) (table.RowSet, error)
	RowIDs(ctx context.Context, f *table.DataFile) (table.RowSet, error)
}

// Bucket tells readers where the store is.
type Bucket struct {
	Location string // s3://bucket or s3://bucket/prefix
	Endpoint string // the server, without the bucket
	Region   string
	// Encryption has the properties that make an engine's uploads ask for it.
	Encryption map[string]string
}

func (b Bucket) settings() map[string]string {
	settings := map[string]string{"s3.endpoint": b.Endpoint, "s3.path-style-access": "true", "client.region": b.Region}
	maps.Copy(settings, b.Encryption)
	return settings
}

// Config is what a Server is made from.
type Config struct {
	Catalog    Catalog
	Alterer    alter.Alterer
	Store      store.Store
	Bucket     Bucket
	Vendor     Vendor // may be nil
	Compactor  Compactor
	Archive    Archive
	Removals   Removals
	Statements Statements
	// Replace is the method of *store.S3. It is needed once a table is published.
	Replace func(ctx context.Context, key string, body []byte, keeps func(old []byte) bool) error
	// SortedIDs is the method of *scan.Scanner. It is needed once a table has a sort order.
	SortedIDs func(ctx context.Context, key string, each func(position, id table.RowID)) error
	// HasColumns is the method of *scan.Scanner. If it is nil, outdated files are listed as they are.
	HasColumns func(context.Context, *table.DataFile, table.Schema) (bool, error)
	// Narrower is the method of *scan.Scanner. If it is nil, only statistics show which files of a large table are outdated.
	Narrower func(context.Context, *table.Root, []table.DataFile) (map[string]bool, error)
	// Renew is the method of *maintain.Maintainer. It may be nil.
	Renew func(table.ID)
	// MayHaveForgotten reports whether Statements.FormerTables may lack a table that has had a name. It may be nil.
	MayHaveForgotten func(ctx context.Context, name string) (bool, error)
	// AwaitSettings must succeed before a change to a namespace is acknowledged. It may be nil.
	AwaitSettings func(context.Context) error
	// StoreClock returns the time of the store's last answer by its own clock, or zero. It may be nil.
	StoreClock func() time.Time
	// Format returns the cluster's. It may be nil.
	Format func() table.Format
	// PutRate is how many PUTs a second this node's loads may make. If it is nil, there is no bound.
	PutRate func() float64
	// MustErase and EraseEpochs are those of *maintain.Maintainer.
	MustErase   func(removed, now table.Epoch) bool
	EraseEpochs table.Epoch
	EpochLength time.Duration
	Outside     *outside.Catalog // may be nil
	Log         *slog.Logger
}

const (
	// grace is for how many epochs a data file outlives the last read that could reach it.
	grace = archive.GraceEpochs
	// maxPublishing bounds the tables that one node publishes at once, and so the memory for compaction.
	maxPublishing = 4
	// savedPuts lets a few loads through at once, however low the rate of PUTs.
	savedPuts = 16
	// cachedPublications spares a load the fetch of a publication that this node has seen.
	cachedPublications = 64
)

// Server is the http.Handler for /iceberg. It expects its caller to have checked the token.
type Server struct {
	cfg        Config
	mux        *http.ServeMux
	seen       *lru.Cache[table.ID, *publication] // the newest of each table
	noted      *lru.Cache[string, struct{}]       // the keys of the notes that this node has made
	lines      sync.Map                           // table.ID → a semaphore: one publisher at a time
	publishing *limit.Limit
	puts       *rate.Limiter

	seenPublished *lru.Cache[table.ID, *publication] // like seen, for the published chains
	inspected     *lru.Cache[table.ID, table.Epoch]  // when each of those was last found readable

	commits, largeCommits, pins *limit.Limit
}

// New returns a Server. It does no I/O.
func New(cfg Config) *Server {
	s := &Server{cfg: cfg, publishing: limit.New(maxPublishing, 0, nil), puts: rate.NewLimiter(rate.Inf, savedPuts)}
	s.seen = lru.New[table.ID, *publication](lru.Config{Bytes: cachedPublications}) // each counts as one
	s.seenPublished = lru.New[table.ID, *publication](lru.Config{Bytes: cachedPublications})
	s.inspected = lru.New[table.ID, table.Epoch](lru.Config{Bytes: rememberedInspections})
	s.noted = lru.New[string, struct{}](lru.Config{Bytes: rememberedNotes})
	s.commits, s.largeCommits = admission.Places("commits", maxCommits), limit.New(1, 0, nil)
	s.pins = admission.Places("pinned loads", maxPinsAtOnce)
	s.mux = s.routes()
	return s
}

func (s *Server) url(key string) string { return s.cfg.Bucket.Location + "/" + key }

// allows reports whether the cluster has reached a format.
func (s *Server) allows(f table.Format) bool { return s.cfg.Format != nil && s.cfg.Format().Allows(f) }
