package iceberg

import (
	"cmp"
	"encoding/binary"
	"math"

	"github.com/turntable-db/turntable/internal/table"
)

// maxEarlier bounds the earlier generations whose columns a metadata file lists. After more
// alterations than that within a few minutes, the oldest snapshots leave the list.
const maxEarlier, maxLastingEarlier = 8, 64

// schemaID rises with every change of the columns.
func schemaID(last table.FieldID, generation uint64) int { return int(last) + int(generation) }

func (p *publication) schemaID() int { return schemaID(p.LastField, p.Generation) }

// schemaID allows for a publication that was stored before tables could be altered.
func (s *snapshot) schemaID() int { return cmp.Or(s.SchemaID, s.Columns) }

func (p *publication) columnsAt(s *snapshot) []column {
	if s.Generation == p.Generation {
		return p.Schema[:s.Columns]
	}
	return p.Earlier[s.Generation][:s.Columns]
}

// inherit takes over those of parent's snapshots that can still be listed, with their columns.
func (p *publication) inherit(parent *publication, now table.Epoch) {
	snapshots, most := parent.Snapshots, maxEarlier
	if p.Lasting != nil {
		most = maxLastingEarlier
	}
	if since := parent.sinceBase(); p.Lasting != nil && parent.Lasting == nil { // Those before have not noted their files.
		if snapshots = parent.listable(since, now); snapshots != nil && len(since) < len(parent.Snapshots) {
			snapshots[0].GapFrom = beginningOfTime
		}
		if snapshots != nil && snapshots[0].Base.Made == 0 { // An earlier release has not noted which removed values it holds, so they may be of any age.
			overdue := *snapshots[0].Base
			overdue.Holds, snapshots[0].Base = 1, &overdue
		}
	}
	for p.Snapshots = p.listable(snapshots, now); ; {
		p.Earlier = map[uint64][]column{}
		for i := range p.Snapshots {
			if s := &p.Snapshots[i]; s.Generation != p.Generation {
				p.Earlier[s.Generation] = parent.columnsAt(s)
			}
		}
		if len(p.Earlier) <= most {
			return
		}
		// Only the oldest go, since a statement that is under way needs the snapshot that it has read.
		if p.Snapshots = p.listable(p.Snapshots[1:], now); p.Snapshots != nil {
			p.Snapshots[0].GapFrom = beginningOfTime
		}
	}
}

// boundAs returns a file's bound in the form of its column's type, which may have been widened since.
func boundAs(t table.Type, bound []byte) []byte {
	switch {
	case len(bound) == 4 && t.Primitive == table.Long:
		return binary.LittleEndian.AppendUint64(nil, uint64(int32(binary.LittleEndian.Uint32(bound))))
	case len(bound) == 4 && t.Primitive == table.Double:
		return binary.LittleEndian.AppendUint64(nil, math.Float64bits(float64(math.Float32frombits(binary.LittleEndian.Uint32(bound)))))
	}
	return bound
}
