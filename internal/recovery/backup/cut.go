package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/table"
)

// Cut says that the backup is the last cut of a mirror, which package mirror has unpacked into the store.
//
// The store then has exactly what the backup refers to, and every write's bytes have just been checked. But the cluster
// has gone on elsewhere for an unknown time, so readers of any table may have seen versions that are lost.
type Cut struct {
	// Each table has all that was acknowledged before WholeBefore, and none has anything from after Until.
	WholeBefore, Until time.Time
	// Losses describes what the mirror's store has lost of the cut.
	Losses []string
}

// ErrPromotedAlready means that a promotion would take the new cluster back to the cut.
var ErrPromotedAlready = errors.New("this mirror has been promoted already")

// CheckUnused fails with ErrPromotedAlready if a store's markers show that a node has run on it. c may be nil.
// A promotion may pause at any time, so it passes every listing of markers that it goes by.
func (c *Cut) CheckUnused(markers []rollback.Marker) error {
	if c == nil || !slices.ContainsFunc(markers, func(m rollback.Marker) bool { return m.Revision != 0 }) {
		return nil
	}
	return fmt.Errorf("%w, with all writes from before %s, and nodes have run on it since. Use their catalog. "+
		"If that is lost, or they refuse it, restore into an empty one without --promote", ErrPromotedAlready, c.WholeBefore.Format(time.RFC3339))
}

// cutSlackEpochs keeps the allowance for clocks well within the time for which keys are remembered, even if epochs are short.
const cutSlackEpochs = 8

// hasAllRecords reports whether the backup is a cut that lacks no table's records, so that the packs can add nothing.
func (s *sources) hasAllRecords() bool { return s.cut != nil && s.given.Unreadable == nil }

// hasChecked reports whether a write's bytes are known to be sound.
func (s *sources) hasChecked(f table.File) bool { return s.cut != nil && table.IsPack(f.Object) }

// adviseResendingAfterCut is adviseResending for a cut. Its time holds even if some tables are far ahead of it, so it is always given.
func adviseResendingAfterCut(report *Report, cut *Cut, all []restored, epochLength time.Duration) {
	from := cut.WholeBefore
	for _, result := range all {
		if t := result.table; t != nil {
			if from = earliest(from, t.lacksFrom); t.endsEarly {
				from = earliest(from, time.UnixMicro(t.Head.Time))
			}
		} else if result.leftOut != "" {
			from = time.UnixMicro(unknownTime)
		}
	}
	evidence := Evidence{Store: "the mirror", Until: cut.Until.UTC().Truncate(time.Second), ResendUnknown: from.UnixMicro() == unknownTime}
	if !evidence.ResendUnknown {
		evidence.ResendFrom = from.Add(-min(evidenceSlack, cutSlackEpochs*epochLength)).UTC().Truncate(time.Second)
		report.KeysForgotten = cut.Until.Sub(evidence.ResendFrom) > table.NameEpochs*epochLength
	}
	report.Evidence, report.ResendFrom = []Evidence{evidence}, evidence.ResendFrom
}

// lastKeptOffsets returns Report.Topics. No node can recognize a record that is produced anew, but its sender was told its offset.
func (r *roller) lastKeptOffsets(all []restored, topics map[string]catalog.Topic) map[string]int64 {
	ofTables, kept := map[string]int64{}, map[string]int64{}
	inCut := map[table.ID]*table.Snapshot{}
	for i, t := range r.sources.given.Tables {
		inCut[t.ID] = &r.sources.given.Tables[i]
	}
	for _, t := range all {
		if t.table != nil && !t.Dropped {
			// An earlier run of the promotion has made the offsets jump at the table's end.
			end := r.firstUnsurePosition(t.table)
			if ofTables[t.Table] = t.table.Root.Jumps.Offset(end - 1); inCut[t.id] != nil && inCut[t.id].Head.Position() == end {
				ofTables[t.Table] = inCut[t.id].EndOffset() - 1
			}
			if _, isDefined := topics[t.Table]; !isDefined && !table.IsManaged(t.Table) {
				kept[t.Table] = ofTables[t.Table]
			}
		}
	}
	for name, topic := range topics {
		if offset, ok := ofTables[cmp.Or(topic.Table, table.CanonicalName(name))]; ok {
			kept[name] = offset + topic.Shift
		}
	}
	return kept
}
