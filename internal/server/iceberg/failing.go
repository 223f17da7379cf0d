package iceberg

import (
	"context"
	"encoding/json"
	"strings"

	"github.com/turntable-db/turntable/internal/table"
)

// Engines that read the bucket get no error when publishing fails: they just go on reading an old snapshot.
// So the table's owner notes why in the catalog, and every node shows that in the table's description.

// FormatPublishFailures lets a publishedPointer have a Failure.
const FormatPublishFailures = table.FormatContracts

const (
	// lastingFailures is how many rounds in a row must fail for that. One may be a passing fault.
	lastingFailures = 3
	maxFailureBytes = 400
)

// PublishFailure returns why a table's publishing keeps failing, or "".
func (s *Server) PublishFailure(ctx context.Context, id table.ID) (string, error) {
	p, err := s.readPointer(ctx, id)
	return p.Failure, err
}

func (s *Server) readPointer(ctx context.Context, id table.ID) (p published, err error) {
	p.id = id
	p.stored, err = s.cfg.Catalog.Setting(ctx, table.PublishedSetting(id))
	_ = json.Unmarshal(p.stored, &p.publishedPointer) // The hint makes up for a damaged one.
	return p, err
}

// noteFailure leaves what it can't do to the next round.
func (s *Server) noteFailure(ctx context.Context, id table.ID, cause error) {
	text := cause.Error()
	if p, err := s.readPointer(ctx, id); err == nil && json.Valid(p.stored) && s.allows(FormatPublishFailures) {
		_ = s.setFailure(ctx, &p, strings.ToValidUTF8(text[:min(len(text), maxFailureBytes)], ""))
	}
}

func (s *Server) setFailure(ctx context.Context, p *published, failure string) error {
	if p.Failure == failure {
		return nil
	}
	next := p.publishedPointer
	next.Failure = failure
	return s.point(ctx, p, next)
}
