package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/sys/duration"
	"github.com/turntable-db/turntable/internal/table"
)

// retention is a table.Retention as the API spells it.
type retention struct {
	Column string `json:"column"`
	Keep   string `json:"keep"`
}

const retentionExample = `{"retention": {"column": "scanned_at", "keep": "90d"}}`

func retentionOf(root *table.Root) *retention {
	i := root.Schema.Field(root.Retention.Field)
	if i < 0 {
		return nil
	}
	return &retention{root.Schema[i].Name, spell(root.Retention.Keep)}
}

func spell(d time.Duration) string {
	text := d.String()
	if strings.HasSuffix(text, "m0s") {
		text = strings.TrimSuffix(text, "0s")
	}
	if strings.HasSuffix(text, "h0m") {
		text = strings.TrimSuffix(text, "0m")
	}
	return text
}

// expiryIsHeld reports whether a table's rule waits to be set again. See table.ExpiryClock.
func (h *handler) expiryIsHeld(ctx context.Context, snap *table.Snapshot) (bool, error) {
	if h.Setting == nil || snap.Root.Retention.IsZero() {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	setting, err := h.Setting(ctx, table.ExpiryClockSetting(snap.ID))
	clock, _ := table.ParseExpiryClock(setting, &snap.Root)
	return clock.Held, err
}

// planRetention takes a rule, or null for none. Unless seen is empty, it must be the table's state, so that a late request
// cannot undo a later one. A request with that state makes a version even if the table has its rule already, since that is what
// turns away an earlier one that is still on its way. Any other request for the present rule, such as a repeat, gets the zero Change,
// unless expiry is held: a new version is what ends that.
func planRetention(text json.RawMessage, snap *table.Snapshot, seen string, held bool) (table.Change, error) {
	root, change := &snap.Root, table.Change{Kind: table.SetRetention, Rules: snap.Root.Rules + 1}
	var rule *retention
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&rule); err != nil {
		return change, table.Invalidf("the body must be JSON such as %s: %v", retentionExample, err)
	}
	if rule != nil {
		i := root.Schema.Index(rule.Column)
		if i < 0 {
			return change, rows.UnknownColumn(rule.Column)
		}
		keep, err := duration.Parse(rule.Keep)
		if err != nil || keep <= 0 {
			return change, table.Invalidf("keep must be a time above zero such as 90d, in d (days), h, m (minutes) or s, not %q", rule.Keep)
		}
		change.Retention = table.Retention{Field: root.Schema[i].ID, Keep: keep}
	}
	if confirms := held && seen == ""; confirms || seen == scan.StateOf(snap) {
		return change, nil
	}
	if change.Retention.Field == root.Retention.Field && change.Retention.Keep == root.Retention.Keep {
		return table.Change{}, nil
	}
	if seen != "" {
		return change, fmt.Errorf("%w: its retention rule has been changed", scan.ErrAltered)
	}
	return change, nil
}
