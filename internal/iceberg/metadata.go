package iceberg

import (
	"slices"
	"strings"
	"time"

	spec "github.com/apache/iceberg-go"
	"github.com/google/uuid"

	"github.com/turntable-db/turntable/internal/table"
)

// tableMetadata is Iceberg's metadata file, format 2. iceberg-go's own is in a package
// that would bring its whole query engine into the binary.
type tableMetadata struct {
	FormatVersion      int                  `json:"format-version"`
	UUID               uuid.UUID            `json:"table-uuid"`
	Location           string               `json:"location"`
	LastSequenceNumber uint64               `json:"last-sequence-number"`
	LastUpdated        int64                `json:"last-updated-ms"`
	LastColumnID       int                  `json:"last-column-id"`
	Schemas            []*spec.Schema       `json:"schemas"`
	CurrentSchemaID    int                  `json:"current-schema-id"`
	PartitionSpecs     []spec.PartitionSpec `json:"partition-specs"`
	DefaultSpecID      int                  `json:"default-spec-id"`
	LastPartitionID    int                  `json:"last-partition-id"`
	SortOrders         []sortOrder          `json:"sort-orders"`
	DefaultSortOrderID int                  `json:"default-sort-order-id"`
	Properties         map[string]string    `json:"properties"`
	CurrentSnapshotID  *int64               `json:"current-snapshot-id,omitempty"`
	Snapshots          []snapshotMetadata   `json:"snapshots"`
	SnapshotLog        []snapshotLogEntry   `json:"snapshot-log"`
	Refs               map[string]branch    `json:"refs"`
}

type sortOrder struct {
	ID     int         `json:"order-id"`
	Fields [0]struct{} `json:"fields"`
}

type snapshotLogEntry struct {
	ID   uint64 `json:"snapshot-id"`
	Time int64  `json:"timestamp-ms"`
}

type snapshotMetadata struct {
	snapshotLogEntry
	Parent         *int64            `json:"parent-snapshot-id,omitempty"`
	SequenceNumber uint64            `json:"sequence-number"`
	ManifestList   string            `json:"manifest-list"`
	Summary        map[string]string `json:"summary"`
	SchemaID       int               `json:"schema-id"`
}

type branch struct {
	SnapshotID uint64 `json:"snapshot-id"`
	Type       string `json:"type"`
}

// metadata returns p's metadata file. It depends on nothing but p and the store's
// location, so every node renders the same.
func (s *Server) metadata(p *publication) tableMetadata {
	location := s.url(strings.TrimSuffix(table.Prefix(p.Table), "/"))
	m := tableMetadata{
		FormatVersion:      formatVersion,
		UUID:               uuid.NewSHA1(uuid.NameSpaceURL, []byte(location)),
		Location:           location,
		LastSequenceNumber: p.Version,
		LastUpdated:        time.UnixMicro(p.Time).UnixMilli(),
		LastColumnID:       len(p.Schema),
		CurrentSchemaID:    len(p.Schema),
		PartitionSpecs:     []spec.PartitionSpec{*spec.UnpartitionedSpec},
		LastPartitionID:    spec.PartitionDataIDStart - 1,
		SortOrders:         []sortOrder{{}},
		// gc.enabled keeps an engine's own clean-up away from files that it cannot account for.
		Properties:  map[string]string{"gc.enabled": "false"},
		Snapshots:   []snapshotMetadata{},
		SnapshotLog: []snapshotLogEntry{},
		Refs:        map[string]branch{},
	}
	addSchema := func(columns int) {
		if n := len(m.Schemas); n == 0 || m.Schemas[n-1].ID != columns {
			m.Schemas = append(m.Schemas, schemaOf(p.Schema[:columns]))
		}
	}
	for _, v := range p.Snapshots {
		addSchema(v.Columns)
		entry := snapshotLogEntry{ID: v.Version, Time: time.UnixMicro(v.Time).UnixMilli()}
		m.SnapshotLog = append(m.SnapshotLog, entry)
		m.Snapshots = append(m.Snapshots, snapshotMetadata{
			snapshotLogEntry: entry, Parent: optionalID(v.Parent), SequenceNumber: v.Version,
			ManifestList: s.url(v.Stem + listSuffix), Summary: v.Summary, SchemaID: v.Columns,
		})
		m.CurrentSnapshotID, m.Refs["main"] = optionalID(v.Version), branch{SnapshotID: v.Version, Type: "branch"}
	}
	addSchema(len(p.Schema))
	return m
}

// duckDBLead is how long before a load a DuckDB query may have begun, clock skew included.
const duckDBLead = 10 * time.Second

// backdate makes m say that its newest snapshot was current by the given time.
//
// DuckDB reads a table as of its query's start, by these fields. On a busy table the head
// nearly always landed after that, and DuckDB would fall back to the snapshot before, which
// lacks every write since the last load. The price is that time travel to a moment after
// the given one shows the newest rows, which is why no other engine is told this.
func (m *tableMetadata) backdate(to time.Time) {
	latest := to.UnixMilli()
	m.LastUpdated = min(m.LastUpdated, latest)
	for i := range slices.Backward(m.SnapshotLog) {
		entry := &m.SnapshotLog[i]
		entry.Time = min(entry.Time, latest)
		latest = entry.Time - 1
	}
}
