package iceberg

import (
	"bytes"
	"context"
	"fmt"

	spec "github.com/apache/iceberg-go"

	"github.com/turntable-db/turntable/internal/table"
)

// putList stores a manifest list that only one kind of engine is shown, and returns its URL. It is named after its manifests,
// so that loads share it, and after an epoch that is still to come, so that it outlasts the queries of a load in epoch now.
func (s *Server) putList(ctx context.Context, id table.ID, now table.Epoch, manifests []spec.ManifestFile) (string, error) {
	var names []byte
	var sequence int64
	for _, m := range manifests {
		names, sequence = fmt.Appendln(names, m.FilePath(), m.SnapshotID(), m.SequenceNum()), max(sequence, m.SequenceNum())
	}
	key := fmt.Sprintf("%s%d-shown-%x%s", table.IcebergPrefix(id), now-now%notePeriod+notePeriod, table.Digest(names), listSuffix)
	if _, put := s.noted.Get(key); put {
		return s.url(key), nil
	}
	var list bytes.Buffer
	if err := spec.WriteManifestList(formatVersion, &list, 0, nil, &sequence, 0, manifests); err != nil {
		return "", err
	}
	return s.url(key), s.putOnce(ctx, key, list.Bytes())
}

// listedManifest begins what a manifest list says of a manifest that a snapshot has added.
// The specification lets it lack the summaries of partitions, but Spark's table of manifests fails without them.
func listedManifest(url string, size, snapshot int64) *spec.ManifestBuilder {
	return spec.NewManifestFile(formatVersion, url, size, 0, snapshot).Partitions([]spec.FieldSummary{})
}

// missingManifest begins to describe a manifest that does not exist, as if a snapshot of that version had added it. The user finds its name in the engine's error.
func (s *Server) missingManifest(id table.ID, name string, snapshot int64, version uint64) *spec.ManifestBuilder {
	return listedManifest(s.url(table.IcebergPrefix(id)+name), 1, snapshot).SequenceNum(int64(version), int64(version))
}

// unscannable returns a missing manifest at which a scan fails. It is no snapshot's, so whoever reads only what some snapshots have changed passes over it.
func (s *Server) unscannable(id table.ID, name string) spec.ManifestFile {
	return s.missingManifest(id, name, 0, 0).AddedFiles(1).AddedRows(1).Build()
}
