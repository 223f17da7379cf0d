package archive

import (
	"sort"

	"github.com/turntable-db/turntable/internal/table"
)

// A manifest says where each Kafka partition ends, so that nobody has to search the history for a quiet partition's last record.
// It says the same as of each segment of the history, and of the history that has been trimmed. By those a search
// for a partition's records passes over the segments that have none.

// KnownEnds returns those of the archived versions.
func (m *Manifest) KnownEnds() table.Ends {
	ends := m.ends
	if ends.Through != m.Through {
		ends.Skip(m.Through, m.Head.Position())
	}
	return ends
}

func (m *Manifest) extendEnds(records []table.Record, keyed bool) {
	if records[len(records)-1].MadeIn == 0 && m.ends.Through == 0 {
		return // The cluster is not yet at table.FormatConsumers.
	}
	for i := range records {
		m.ends.Add(&records[i], keyed)
		m.LastExpiry = m.LastExpiry.After(&records[i])
	}
}

// ExpiredEnd returns the id after the highest that any expiry has taken, whether it is archived or among some later removals.
func (m *Manifest) ExpiredEnd(later []Removal) table.RowID {
	end := m.expiredEnd
	if end == 0 && m.Removed.ExpiredAt != 0 { // It was not kept before table.FormatConsumers.
		end = m.Head.NextRow
	}
	for i := range later {
		if _, own := later[i].Rows.Bounds(); later[i].Kind == table.Expire {
			end = max(end, own)
		}
	}
	return end
}

// EndsAround takes a version that has not been trimmed. through is the last one before its segment, or before the tail.
// before is the ends as of that, and after those as of the segment's last version. Either is nil if it is not known.
func (m *Manifest) EndsAround(version uint64) (through uint64, before, after *table.Ends) {
	segments := m.Segments[History]
	i := sort.Search(len(segments), func(i int) bool { return segments[i].Last >= version })
	if i < len(segments) {
		after = segments[i].Ends
	}
	if i > 0 {
		return segments[i-1].Last, segments[i-1].Ends, after
	} else if m.trimmedEnds.Through == m.Trimmed {
		return m.Trimmed, &m.trimmedEnds, after
	}
	return m.Trimmed, nil, after
}
