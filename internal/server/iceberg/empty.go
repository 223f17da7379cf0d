package iceberg

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"

	spec "github.com/apache/iceberg-go"

	"github.com/turntable-db/turntable/internal/table"
)

// PyIceberg's overwrite is a delete and an append, and it leaves out a delete that finds no file. So two overwrites of an empty
// table would look like appends, and both stay. Its writers are therefore shown an empty table with a *placeholder*: a data
// file of no rows, which does not exist. A scan passes over it, and an append leaves it out, since the manifest list counts no
// file. But every delete drops it, in a snapshot of its own, and by that an overwrite is known.

// placeholderID is that of the snapshot with the placeholder, if the table has no other. No version reaches it, and none draws it.
const placeholderID = firstDrawnID - 1

func fromPyIceberg(r *http.Request) bool {
	return strings.HasPrefix(r.Header.Get("X-Client-Version"), "PyIceberg")
}

// addPlaceholder gives one to m, which shows p, if that has no rows.
func (s *Server) addPlaceholder(ctx context.Context, m *tableMetadata, p *publication, now table.Epoch) error {
	// An incremental read that goes on from the placeholder is one from the start.
	for i := range m.Snapshots {
		m.Snapshots[i].Parent = cmp.Or(m.Snapshots[i].Parent, new(int64(placeholderID)))
	}
	if p.total().Rows > 0 {
		return nil
	}
	// A job may keep a new table for long before it writes, so these last as long as the notes of a client.
	stem := fmt.Sprintf("%s%d-placeholder", table.IcebergPrefix(p.Table), now-now%clientPeriod+2*clientPeriod)
	if err := s.putPlaceholder(ctx, stem); err != nil {
		return err
	}
	if m.CurrentSnapshotID == nil {
		m.Snapshots = append(m.Snapshots, snapshotMetadata{
			snapshotLogEntry: snapshotLogEntry{ID: placeholderID, Time: m.LastUpdated}, SchemaID: m.CurrentSchemaID,
			Summary: summary(&snapshot{Version: p.Version}, true, count{}, count{}, count{}),
		})
		m.CurrentSnapshotID, m.Refs[mainBranch] = new(int64(placeholderID)), branch{SnapshotID: placeholderID, Type: "branch"}
	}
	for i := range m.Snapshots {
		if m.Snapshots[i].ID == *m.CurrentSnapshotID {
			m.Snapshots[i].ManifestList = s.url(stem + listSuffix)
		}
	}
	return nil
}

func (s *Server) putPlaceholder(ctx context.Context, stem string) error {
	if _, put := s.noted.Get(stem); put {
		return nil
	}
	data, err := s.dataFile(nil, table.DataFile{Object: stem + dataSuffix, Size: 1}, true)
	if err != nil {
		return err
	}
	var manifest, list bytes.Buffer
	var id, sequence int64 = placeholderID, 0
	if _, err := spec.WriteManifest(s.url(stem+manifestSuffix), &manifest, formatVersion, *spec.UnpartitionedSpec, schemaOf(0, nil), id,
		[]spec.ManifestEntry{spec.NewManifestEntry(spec.EntryStatusEXISTING, &id, &sequence, &sequence, data)}); err != nil {
		return err
	}
	listed := listedManifest(s.url(stem+manifestSuffix), int64(manifest.Len()), id).SequenceNum(sequence, sequence).Build()
	if err := spec.WriteManifestList(formatVersion, &list, id, nil, &sequence, 0, []spec.ManifestFile{listed}); err != nil {
		return err
	}
	for key, body := range map[string][]byte{stem + manifestSuffix: manifest.Bytes(), stem + listSuffix: list.Bytes()} {
		s.puts.Reserve()
		if err := s.cfg.Store.Put(ctx, key, body); err != nil {
			return err
		}
	}
	s.noted.Add(stem, struct{}{}, 1)
	return nil
}

// removePlaceholder makes st what it would have been without one, except for droppedPlaceholder.
func (st *statement) removePlaceholder() {
	if len(st.Snapshots) == 0 {
		return
	}
	first := &st.Snapshots[0]
	if st.parent() == placeholderID {
		first.Parent, st.ontoNothing = nil, true
	}
	if first.dropsPlaceholder() {
		if st.Snapshots, st.droppedPlaceholder = st.Snapshots[1:], true; len(st.Snapshots) > 0 {
			st.Snapshots[0].Parent = first.Parent
		}
	}
}

// dropsPlaceholder relies on there being rows in every other data file of ours.
func (v *snapshotMetadata) dropsPlaceholder() bool {
	return v.Summary["operation"] == "delete" && v.count("deleted-data-files") == 1 && v.Summary["deleted-records"] == ""
}
