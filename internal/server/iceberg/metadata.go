package iceberg

import (
	"encoding/binary"
	"maps"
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

type snapshotLogEntry struct {
	ID   int64 `json:"snapshot-id"`
	Time int64 `json:"timestamp-ms"`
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
	SnapshotID int64  `json:"snapshot-id"`
	Type       string `json:"type"`
}

func (s *Server) location(id table.ID) string {
	return s.url(strings.TrimSuffix(table.Prefix(id), "/"))
}

// idBytes is how many bytes at the end of a table's UUID are its id.
const idBytes = 6

// uuidOf depends on the table's id, so a new table under an old name gets another UUID.
func (s *Server) uuidOf(id table.ID) uuid.UUID {
	u := uuid.NewSHA1(uuid.NameSpaceURL, []byte(s.location(id)))
	copy(u[len(u)-idBytes:], binary.BigEndian.AppendUint64(nil, uint64(id))[8-idBytes:])
	return u
}

// idIn is the inverse of uuidOf. For any other text it returns an arbitrary id.
func idIn(text string) table.ID {
	u, _ := uuid.Parse(text)
	return table.ID(binary.BigEndian.Uint64(u[8:]) % (1 << (8 * idBytes)))
}

// metadata returns p's metadata file. It depends on nothing but p and the store's
// location, so every node renders the same.
func (s *Server) metadata(p *publication) tableMetadata { return s.metadataFor(p, false) }

func (s *Server) metadataFor(p *publication, writers bool) tableMetadata {
	m := tableMetadata{
		FormatVersion:      formatVersion,
		UUID:               s.uuidOf(p.Table),
		Location:           s.location(p.Table),
		LastSequenceNumber: p.Version,
		LastUpdated:        time.UnixMicro(p.Time).UnixMilli(),
		LastColumnID:       int(p.LastField),
		CurrentSchemaID:    p.schemaID(),
		PartitionSpecs:     []spec.PartitionSpec{*spec.UnpartitionedSpec},
		LastPartitionID:    spec.PartitionDataIDStart - 1,
		Properties:         maps.Clone(ownProperties),
		Snapshots:          []snapshotMetadata{},
		SnapshotLog:        []snapshotLogEntry{},
		Refs:               map[string]branch{},
	}
	m.setSortOrder(p.SortOrder, writers)
	maps.Copy(m.Properties, p.Properties)
	maps.DeleteFunc(m.Properties, func(key, _ string) bool { return table.IsPublishProperty(key) || key == table.SortProperty })
	addSchema := func(id int, columns []column) {
		if n := len(m.Schemas); n == 0 || m.Schemas[n-1].ID != id {
			m.Schemas = append(m.Schemas, schemaOf(id, columns))
		}
	}
	var total, deletes count
	var stamp int64
	deadEnd := m.addDeadEnd(p)
	for i, v := range p.Snapshots {
		addSchema(v.schemaID(), p.columnsAt(&v))
		if from := p.gapBefore(i); from != 0 {
			m.addGap(from, &v, from == beginningOfTime || p.isPublished())
		}
		var dropped count
		if v.Base != nil {
			total, dropped, deletes = count{}, total, v.Base.Deletes
		}
		total = total.plus(v.Added)
		parent := m.CurrentSnapshotID
		if v.Detached {
			parent = deadEnd
		} else if p.followsDetached(i) {
			parent, dropped = nil, count{}
		}
		landed := time.UnixMicro(v.Time).UnixMilli()
		m.log(snapshotLogEntry{ID: v.ID, Time: landed})
		// A stream that starts from a timestamp would pass over all but the last of equal ones.
		stamp = max(landed, stamp+1)
		next := snapshotMetadata{
			snapshotLogEntry: snapshotLogEntry{ID: v.ID, Time: stamp}, Parent: parent, SequenceNumber: v.Version,
			ManifestList: s.url(v.list(writers)), Summary: summary(&v, parent == nil, total, dropped, deletes), SchemaID: v.schemaID(),
		}
		if next.Parent == nil && deletes.Files > 0 {
			next.Parent = m.addBarrier(next)
		}
		m.Snapshots = append(m.Snapshots, next)
		m.CurrentSnapshotID, m.Refs[mainBranch] = &v.ID, branch{SnapshotID: v.ID, Type: "branch"}
	}
	addSchema(p.schemaID(), p.Schema)
	return m
}

// addBarrier adds ancestors for an oldest snapshot that has position deletes, and returns the id of its parent. That snapshot
// is no append, so whoever reads appends from the start would pass over all its rows. They fail instead at an append that
// cannot be read. The overwrites before it make a Spark stream stop with a better message. It looks at the second one first.
func (m *tableMetadata) addBarrier(oldest snapshotMetadata) (parent *int64) {
	operations := []string{"overwrite", "overwrite", "append"}
	for i, operation := range operations {
		s, before := oldest, int64(len(operations)-i)
		s.ID, s.Time, s.Parent = oldest.ID+drawnIDs>>before, oldest.Time-before, parent
		s.Summary = map[string]string{"operation": operation, gapKey: "true"}
		if operation == "append" {
			s.ManifestList = m.Location + "/" + gapList
		}
		m.Snapshots, parent = append(m.Snapshots, s), &s.ID
	}
	return parent
}
