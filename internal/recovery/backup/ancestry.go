package backup

import (
	"encoding/json"
	"math"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// Between two restores a table has one history. But a restore may abandon its end, and give the same versions and row ids to
// other writes. So a manifest from before a restore can be trusted only up to the version from which that restore went on.
// Each restore records that version in the catalog, as the table's ancestry.

// maxLinks bounds an ancestry. A manifest from before its oldest link is not trusted.
const maxLinks = 16

// ancestry is the links of one table, oldest first.
type ancestry []link

// link says that the restore of the epoch Restore went on from Version, of the history that followed the restore of the epoch After.
type link struct {
	Restore table.Epoch `json:"restore"`
	After   table.Epoch `json:"after"`
	Version uint64      `json:"version"`
}

// parseAncestry returns none for a setting that is absent or damaged.
func parseAncestry(setting []byte) (a ancestry) {
	if json.Unmarshal(setting, &a) != nil {
		return nil
	}
	return a
}

// then returns the setting with one more restore, which goes on from head.
func (a ancestry) then(restore table.Epoch, head table.Head) []byte {
	a = append(slices.Clip(a), link{restore, restoredIn(head.Ticket.Incarnation), head.Version})
	setting, _ := json.Marshal(a[max(len(a)-maxLinks, 0):]) // Numbers can always be encoded.
	return setting
}

// leadsTo reports whether the earlier head is sure to be in the history of the later.
func (a ancestry) leadsTo(earlier, later table.Head) bool {
	history, kept := restoredIn(later.Ticket.Incarnation), uint64(math.MaxUint64)
	wanted := restoredIn(earlier.Ticket.Incarnation)
	for _, l := range slices.Backward(a) {
		if history != wanted && l.Restore == history {
			history, kept = l.After, min(kept, l.Version)
		}
	}
	return history == wanted && earlier.Version <= kept
}

// ancestryOf returns that of a table, which must be the very snapshot that one of the sources has.
func (s *sources) ancestryOf(saved *table.Snapshot) ancestry {
	for _, b := range s.all {
		for i := range b.Tables {
			if &b.Tables[i] == saved {
				return parseAncestry(b.Settings[table.AncestrySetting(saved.ID)])
			}
		}
	}
	return nil
}
