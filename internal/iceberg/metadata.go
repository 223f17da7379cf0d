package iceberg

import (
	"strings"
	"time"

	spec "github.com/apache/iceberg-go"
	"github.com/google/uuid"

	"github.com/turntable-db/turntable/internal/table"
)

// backdate is how far before its newest version a metadata file says it was updated.
//
// DuckDB reads a table as of its query's start, and falls back to an older snapshot if the
// metadata was updated after that. On a busy table the head nearly always was, and the
// older snapshot lacks acknowledged writes. Java, for its part, rejects metadata that was
// updated more than a minute before its newest snapshot. What is left over here is the
// clock skew that DuckDB's users are safe from.
const backdate = 50 * time.Second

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
		LastUpdated:        max(0, time.UnixMicro(p.Time).Add(-backdate).UnixMilli()),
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
