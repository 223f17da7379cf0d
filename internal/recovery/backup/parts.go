package backup

import (
	"context"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// findLostParts is lostPacks for the rows of outside engines' commits, which are under their table's prefix and
// are counted by the object. A commit that was refused leaves some too, and then looks like one that is lost.
func (r *roller) findLostParts(ctx context.Context, t *rolled) error {
	if r.sources.settled && !r.sources.wentOn() {
		return nil
	}
	placed, stored := table.Files{}, countsByEpoch{}
	placed.Add(t.Tail)
	var suspect []table.Epoch
	for key := range t.objects {
		named, ours := table.EpochOf(key)
		if !ours || !table.IsPartKey(key) || table.IsTombstonesKey(key) || placed[key] != nil {
			continue
		}
		began := named - min(named, table.PartLeadEpochs)
		if stored[began]++; began >= r.lastRestore(t) && !named.ClosedAt(r.sources.newest().position().Epoch) {
			suspect = append(suspect, began)
		}
	}
	if len(suspect) == 0 {
		return nil
	}
	landed := countsByEpoch{}
	for record, err := range r.archivedSince(ctx, t, slices.Min(suspect), 0) {
		if err != nil {
			return err
		}
		for _, w := range record.Writes {
			if w.Name.Kind == table.ByPart && !w.HasTombstones() {
				landed[record.Epoch]++
			}
		}
	}
	if slices.ContainsFunc(suspect, func(e table.Epoch) bool { return stored.since(e) > landed.since(e) }) {
		t.loseEnd("an outside engine has stored rows that no version has. Its commit may have landed after version %d", t.reached)
	}
	return nil
}
