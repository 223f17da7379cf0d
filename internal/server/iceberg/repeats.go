package iceberg

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/table"
)

// A change of columns has no name, so once it has landed its repeat looks like one that has come too late. If no other alteration has
// followed, the table shows that it has landed. Otherwise only the history does, so each try first notes what to look for there.

// alterationNote has the version that a try found, and the alterationDigest of what it was about to commit.
const alterationNote = "%d~%x"

// errAlteredAgain is for what may be a repeat, which has landed, or a new request from an engine that has kept an old schema, which has not.
var errAlteredAgain = fmt.Errorf("%w: an alteration just like this has landed, and a later one has changed it again. Load the table anew, and look at its columns",
	table.ErrOutcomeUnknown)

func (c *commitRequest) changesColumns() bool {
	return slices.ContainsFunc(c.Updates, func(u update) bool { return u.Action == "add-schema" })
}

// notesPrefix returns where the notes of c's tries are, for the period of an epoch.
func (c *commitRequest) notesPrefix(id table.ID, e table.Epoch) string {
	body, _ := json.Marshal(c) // It has been decoded from JSON.
	return fmt.Sprintf("%salteration~%x~", notesPrefix(id, e), table.Digest(body))
}

// alterationDigest is the same for a change that is planned for a generation, and for its record.
func alterationDigest(c *table.Change, generation uint64) uint64 {
	text := fmt.Append(nil, generation)
	for _, step := range c.Steps() {
		text = fmt.Appendf(text, " %d %d %q %v", step.Kind, step.Was.ID, step.Column.Name, step.Column.Type)
	}
	if c.Edit != nil {
		text = fmt.Appendf(text, " %v", c.Edit.Annotations)
	}
	return table.Digest(text)
}

// noteAlteration is called before a try at c commits change to t. If it fails, the worst that follows is the refusal of a repeat.
func (s *Server) noteAlteration(ctx context.Context, t *table.Snapshot, c *commitRequest, change *table.Change) {
	if c.changesColumns() {
		_ = s.note(ctx, c.notesPrefix(t.ID, t.Epoch)+fmt.Sprintf(alterationNote, t.Head.Version, alterationDigest(change, t.Root.Generation)))
	}
}

// hasAltered reports whether what c asks for has been done to t, by another try or by anyone else. This try has met a conflict.
func (s *Server) hasAltered(r *http.Request, t *table.Snapshot, c *commitRequest, conflict error) (bool, error) {
	if !c.changesColumns() {
		return false, nil
	}
	if change, err := s.plan(r, t, c.forAnyColumns()); err == nil && change.Kind == 0 {
		return true, nil
	}
	since := table.Epoch(horizonAt(t.Epoch, table.NameEpochs))
	earliest, plans := t.Head.Version, map[uint64]bool{}
	for e := since - since%notePeriod; e <= t.Epoch; e += notePeriod {
		prefix := c.notesPrefix(t.ID, e)
		for o, err := range s.cfg.Store.List(r.Context(), prefix, "") {
			var found, digest uint64
			if err == nil {
				_, err = fmt.Sscanf(o.Key[len(prefix):], alterationNote, &found, &digest)
			}
			if err != nil {
				return false, err
			}
			earliest, plans[digest] = min(earliest, found), true
		}
	}
	landed, err := s.findAlteration(r.Context(), t, earliest, plans)
	if mayYetLand := len(plans) > 0 && errors.Is(conflict, errLoadedLongAgo); mayYetLand && !landed && err == nil {
		err = fmt.Errorf("%w: another try at this alteration may yet land. Load the table anew, and look at its columns", table.ErrOutcomeUnknown)
	}
	return landed, err
}

// findAlteration reports whether a version after one has the alterationDigest of one of the plans.
func (s *Server) findAlteration(ctx context.Context, t *table.Snapshot, after uint64, plans map[uint64]bool) (bool, error) {
	if after >= t.Head.Version {
		return false, nil
	}
	snap, err := s.cfg.Catalog.ReadID(ctx, t.ID, after)
	if err != nil {
		return false, err
	}
	for r, err := range s.cfg.Archive.History(ctx, snap, after) {
		if errors.Is(err, table.ErrExpired) {
			break
		} else if err != nil {
			return false, err
		}
		if r.Kind != table.Append && plans[alterationDigest(&r.Change, r.Change.Generation)] {
			if !stillHolds(&r.Change, &t.Root) {
				return false, errAlteredAgain
			}
			return true, nil
		}
	}
	return false, nil
}

// stillHolds reports whether root has the columns and annotations that a change gave, and no later column under a name that it freed.
func stillHolds(c *table.Change, root *table.Root) bool {
	steps := c.Steps()
	for _, step := range steps {
		if at := root.Schema.Index(step.Column.Name); step.Kind != table.DropColumn && (at < 0 || root.Schema[at].ID != step.Column.ID) {
			return false
		}
		at := slices.IndexFunc(root.Schema, func(c table.Column) bool { return strings.EqualFold(c.Name, step.Was.Name) }) // as DuckDB and Spark do
		if at >= 0 && !slices.ContainsFunc(steps, func(s table.Change) bool { return s.Column.ID == root.Schema[at].ID }) {
			return false
		}
	}
	return c.Edit == nil || c.Edit.Annotations.Equal(c.Edit.Former) || c.Edit.Annotations.Equal(root.Annotations)
}
