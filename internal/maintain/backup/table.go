package backup

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// restored is what becomes of one id.
type restored struct {
	Outcome
	id      table.ID
	table   *table.Snapshot // nil if it is erased or left out
	leftOut string          // the reason, if it is
}

// restore brings one table back, and finds out what it has lost. Its arguments are those of roll.
func (r *roller) restore(ctx context.Context, id table.ID, saved *table.Snapshot, objects map[string]bool) (restored, error) {
	result := restored{id: id, Outcome: Outcome{Table: r.created[id], Erased: r.drops.erased[id]}}
	if saved != nil {
		result.Table, result.Saved = saved.Root.Name, &saved.Head.Version
	}
	if result.Erased {
		return result, nil
	}
	t, err := r.roll(ctx, id, saved, objects)
	if err != nil {
		return result, err
	}
	if t == nil {
		return result, r.leaveOut(ctx, &result, objects)
	}

	reached := r.reached(t)
	lost, err := r.changesAfter(ctx, reached, objects)
	if err != nil {
		return result, err
	}
	for _, c := range lost {
		result.LostChanges = append(result.LostChanges, undone(c))
	}
	if result.LostDeletes, err = r.lostDeletes(ctx, t, objects); err != nil {
		return result, err
	}
	manifest, err := r.archive.Manifest(ctx, t.Root)
	if err != nil {
		return result, err
	}
	result.LostIndexes, _ = missing(manifest, objects)
	result.Retention, result.Rescue = r.settleRetention(t, lost), t.Root.RescueColumn()
	result.table, result.Table, result.Version, result.Rows = t, t.Root.Name, t.Head.Version, t.Head.Rows
	result.Dropped = t.Root.Dropped != 0
	if !result.Dropped && r.drops.newest[id] > reached {
		result.DroppedIn = r.drops.newest[id]
	}
	return result, nil
}

// reached returns the last version of t that a node made. The restore's own takes the number of a lost one.
func (r *roller) reached(t *table.Snapshot) uint64 {
	if t.Head.Ticket.Incarnation == r.incarnation {
		return t.Head.Version - 1
	}
	return t.Head.Version
}

// settleRetention turns t's rule off, unless the operator has confirmed rules and no lost change is
// known to have ended this one. It does so by a version, so that a later restore finds it off too.
func (r *roller) settleRetention(t *table.Snapshot, lost []table.Change) *Rule {
	rule := t.Root.Retention
	i := t.Root.Schema.Field(rule.Field)
	if i < 0 {
		return nil
	}
	on := r.keepRetention && !slices.ContainsFunc(lost, func(c table.Change) bool {
		return slices.ContainsFunc(c.Steps(), func(c table.Change) bool {
			return c.Kind == table.SetRetention || c.Kind == table.DropColumn && c.Was.ID == rule.Field
		})
	})
	if !on {
		t.Root.Retention = table.Retention{}
		r.extend(t, table.Change{Kind: table.SetRetention, Generation: t.Root.Generation})
	}
	return &Rule{Column: t.Root.Schema[i].Name, Keep: rule.Keep.String(), On: on}
}

// leaveOut says why a table that the backup lacks can't be had from the store, and finds its last name.
func (r *roller) leaveOut(ctx context.Context, result *restored, objects map[string]bool) error {
	result.leftOut = "the store has no checkpoint of it"
	if result.Table == "" && len(objects) == 0 {
		result.leftOut = "the store has nothing of it, and its creation may have failed"
	}
	var through uint64
	err := r.eachManifest(ctx, objects, func(_ string, m *archive.Manifest) {
		if m.Through > through {
			lost, _ := missing(m, objects)
			through, result.Table, result.leftOut = m.Through, m.Name, "the store has lost "+strings.Join(lost[:min(len(lost), 3)], ", ")
		}
	})
	if err != nil {
		return err
	}
	changes, err := r.changesAfter(ctx, through, objects)
	for _, c := range changes {
		result.Table = cmp.Or(c.Name, result.Table)
	}
	return err
}
