package table

import (
	"github.com/turntable-db/turntable/internal/format/pb"
)

func (c *Change) alterationProto() *pb.Change {
	a := &pb.Change_Alteration{Name: c.Name, OldName: c.OldName, FreeAt: c.FreeAt, Epoch: uint64(c.Epoch), KeepsKeyName: c.KeepsKeyName}
	if c.Column != (Column{}) {
		a.Column = c.Column.proto()
	}
	if c.Was != (Column{}) {
		a.Was = c.Was.proto()
	}
	p := &pb.Change{Generation: c.Generation}
	switch c.Kind {
	case RenameColumn:
		p.Kind = &pb.Change_RenameColumn{RenameColumn: a}
	case WidenColumn:
		p.Kind = &pb.Change_WidenColumn{WidenColumn: a}
	case DropColumn:
		p.Kind = &pb.Change_DropColumn{DropColumn: a}
	case RenameTable:
		p.Kind = &pb.Change_RenameTable{RenameTable: a}
	case DropTable:
		p.Kind = &pb.Change_DropTable{DropTable: a}
	case UndropTable:
		p.Kind = &pb.Change_UndropTable{UndropTable: a}
	case SetRescue:
		p.Kind = &pb.Change_SetRescue{SetRescue: a}
	default:
		p.Kind = &pb.Change_EraseTable{EraseTable: a}
	}
	return p
}

func alterationFromProto(kind Kind, generation uint64, p *pb.Change_Alteration) (c Change, err error) {
	c = Change{Kind: kind, Generation: generation, Alteration: Alteration{
		Name: p.GetName(), OldName: p.GetOldName(), FreeAt: p.GetFreeAt(), Epoch: Epoch(p.GetEpoch()), KeepsKeyName: p.GetKeepsKeyName(),
	}}
	if p.GetColumn() != nil {
		if c.Column, err = columnFromProto(p.GetColumn()); err != nil {
			return c, err
		}
	}
	if p.GetWas() != nil {
		if c.Was, err = columnFromProto(p.GetWas()); err != nil {
			return c, err
		}
	}
	return c, CheckKnown(p)
}
