package age

import (
	"context"
	"fmt"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/maintain"
	"github.com/turntable-db/turntable/internal/store"
)

// State is what grows in a cluster with its age, however it has come by that.
type State struct {
	// These are of the hottest table's archive.
	Rows          int64 `json:"rows"`
	Files         int   `json:"files"`
	FinalFiles    int   `json:"final_files"`
	FileMiB       int64 `json:"file_mib"`
	LookupIndexes int   `json:"lookup_indexes"`
	Keys          int64 `json:"keys"`
	KeyRuns       int   `json:"key_runs"`
	ProducerRuns  int   `json:"producer_runs"`
	Histories     int   `json:"history_segments"`
	// These are of all tables. Each version in a tail is a key in the catalog.
	Archived     int    `json:"tables_with_archives"`
	TailVersions uint64 `json:"versions_in_tails"`
}

// Survey finds a cluster's State.
func Survey(ctx context.Context, c *catalog.Client, objects store.Store, hottest string) (s State, _ error) {
	tables, err := c.Tables(ctx)
	if err != nil {
		return s, err
	}
	for i := range tables {
		t := &tables[i]
		if s.TailVersions += t.Head.Version - t.Root.Through; t.Root.Manifest != "" {
			s.Archived++
		}
	}
	hot, err := c.Read(ctx, hottest, catalog.NoTail)
	if err != nil {
		return s, err
	}
	m, err := archive.New(objects).Manifest(ctx, hot.Root)
	if err != nil {
		return s, err
	}
	var bytes int64
	for i := range m.Files {
		bytes += m.Files[i].Size
	}
	for _, run := range m.Segments[archive.Keys] {
		s.Keys += run.Count
	}
	s.Rows, s.Files, s.FinalFiles, s.FileMiB = m.Head.Rows, len(m.Files), maintain.DefaultLimits.FinalFiles(m), bytes>>20
	s.LookupIndexes = len(archive.LookupIndexes(m.Files))
	s.KeyRuns, s.ProducerRuns, s.Histories = len(m.Segments[archive.Keys]), len(m.Segments[archive.Producers]), len(m.Segments[archive.History])
	return s, nil
}

// Hottest describes that table in a line.
func (s State) Hottest() string {
	return fmt.Sprintf("%d rows in %d files of %d MiB, %d of them final; %d lookup indexes; %d keys in %d runs; %d runs of producers; %d segments of history",
		s.Rows, s.Files, s.FileMiB, s.FinalFiles, s.LookupIndexes, s.Keys, s.KeyRuns, s.ProducerRuns, s.Histories)
}
