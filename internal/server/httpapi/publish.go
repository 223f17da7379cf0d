package httpapi

import (
	"bytes"
	"context"
	"encoding/json"

	"github.com/turntable-db/turntable/internal/sys/duration"
	"github.com/turntable-db/turntable/internal/table"
)

// Publisher is what this package needs of *iceberg.Server.
type Publisher interface {
	PrepareRule(context.Context, table.ID, table.Publishing) error
	PublishedLocation(table.ID) string
	PublishFailure(context.Context, table.ID) (string, error)
}

// publishRule is a table.Publishing as the API spells it.
type publishRule struct {
	Every string `json:"every"`
	Keep  string `json:"keep"`
}

type publishing struct {
	publishRule
	Location string `json:"location"`
	// Failure is only for a GET of one table.
	Failure string `json:"failure,omitempty"`
}

const publishExample = `{"publish": {"every": "1m", "keep": "7d"}}`

func (h *handler) publishingOf(snap *table.Snapshot) *publishing {
	rule := snap.Root.Annotations.Publishing()
	if rule == (table.Publishing{}) {
		return nil
	}
	return &publishing{publishRule: publishRule{spell(rule.Every), spell(rule.Keep)}, Location: h.Publisher.PublishedLocation(snap.ID)}
}

func parsePublishing(text json.RawMessage) (rule table.Publishing, _ error) {
	var given *publishRule
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&given); err != nil {
		return rule, table.Invalidf("the body must be JSON such as %s: %v", publishExample, err)
	} else if given == nil {
		return rule, nil
	}
	rule.Every, _ = duration.Parse(given.Every)
	if rule.Keep, _ = duration.Parse(given.Keep); min(rule.Every, rule.Keep) <= 0 {
		return rule, table.Invalidf("every and keep must be times above zero, in d (days), h, m (minutes) or s, as in %s", publishExample)
	}
	return rule, nil
}

// planPublishing takes a rule, or null for none. It returns the zero Change if the table has that already.
func (h *handler) planPublishing(ctx context.Context, text json.RawMessage, snap *table.Snapshot) (table.Change, error) {
	was := snap.Root.Annotations
	rule, err := parsePublishing(text)
	if err == nil && rule != (table.Publishing{}) {
		err = h.prepareRule(ctx, snap.ID, rule)
	}
	if err != nil || rule == was.Publishing() {
		return table.Change{}, err
	}
	return table.Change{Kind: table.EditTable, Edit: &table.Edit{Former: was, Annotations: was.WithPublishing(rule)}}, nil
}

func (h *handler) prepareRule(ctx context.Context, id table.ID, rule table.Publishing) error {
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	return h.Publisher.PrepareRule(ctx, id, rule)
}
