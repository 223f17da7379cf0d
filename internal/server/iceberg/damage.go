package iceberg

import (
	"context"
	"encoding/json"
	"strings"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// All that this package stores can be made again. This file notices when it must be.

// sealed is a publication in its stored form. A store may keep no checksums, and one wrong bit can give an engine wrong rows.
type sealed struct {
	Publication json.RawMessage `json:"turntable"`
	// Earlier releases stored neither of these. Store is the URL with which the paths in its manifests begin.
	Checksum *uint32 `json:"turntable-checksum,omitempty"`
	Store    string  `json:"turntable-store,omitempty"`
}

func (s *Server) seal(p *publication) (sealed, error) {
	b, err := json.Marshal(p)
	return sealed{b, new(table.Checksum(b)), s.url("")}, err
}

// unseal returns nil if a metadata file is damaged, or is from before the store was moved.
func (s *Server) unseal(file []byte) (p *publication) {
	var stored sealed
	if json.Unmarshal(file, &stored) != nil || json.Unmarshal(stored.Publication, &p) != nil {
		return nil
	}
	if stored.Checksum != nil && (*stored.Checksum != table.Checksum(stored.Publication) || stored.Store != s.url("")) {
		return nil
	}
	if p != nil && p.Lasting != nil {
		p.Lasting.timeIsUp = s.cfg.MustErase
	}
	return p
}

// rememberedInspections counts tables. A node that publishes more looks at them in every round.
const rememberedInspections = 1 << 14

// condition is what a look at the objects of a published snapshot has found.
type condition uint8

const (
	readable   condition = iota
	incomplete           // A new base mends that.
	moved                // No snapshot so far can be read.
)

// inspect looks at the newest published snapshot, which no other follows while its table rests.
// It does so about as often as a base of the other chain is replaced.
func (s *Server) inspect(ctx context.Context, p *published, now table.Epoch) (condition, error) {
	if last, ok := s.inspected.Get(p.id); p.publication == nil || len(p.publication.Snapshots) == 0 || ok && young(now).admits(last) {
		return readable, nil
	}
	since := p.publication.sinceBase()
	files, err := s.filesOfBase(ctx, &since[0])
	if err != nil || int64(len(files)) != since[0].Added.Files {
		return incomplete, err
	}
	for _, f := range p.publication.Appended {
		files[f.Object] = true
	}
	newest := &since[len(since)-1]
	lengths := map[string]int64{newest.list(false): -1} // to ask for
	if len(p.publication.Appended) > 0 {
		lengths[newest.Stem+manifestSuffix] = -1
	}
	if p.hint == p.Number {
		lengths[metadataKey(p.id, p.Number)] = 0
	}
	for key := range files {
		if !strings.HasPrefix(key, table.Prefix(p.id)) {
			return moved, nil
		} else if strings.HasPrefix(key, table.IcebergPrefix(p.id)) { // The others are the table's own.
			lengths[key] = 0
		}
	}
	for key, length := range lengths {
		if _, err := s.cfg.Store.Get(ctx, key, 0, length); archive.IsDamage(err) {
			return incomplete, nil
		} else if err != nil {
			return readable, err
		}
	}
	s.inspected.Add(p.id, now, 1)
	return readable, nil
}
