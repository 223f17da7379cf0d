package table_test

import (
	"testing"

	"github.com/turntable-db/turntable/internal/format/pb/pbtest"
	"github.com/turntable-db/turntable/internal/table"
)

var price = table.Column{ID: 3, Name: "price", Type: table.Type{Primitive: table.Decimal, Precision: 9, Scale: 2}}

func FuzzRecord(f *testing.F) {
	write := table.Write{
		Name: table.Name{Kind: table.ByProducer, Key: "depot-9", Sequence: 41}, Digest: 7, Rows: 20,
		Attempt: table.Attempt{Origin: 3, Serial: 8},
		File:    table.File{Object: "packs/00000001/a", Offset: 900, Length: 1200, Checksum: 5},
	}
	other, none := write, []table.Write{{}}
	other.File.Object = "packs/00000001/b"
	pbtest.Fuzz(f, (*table.Record).Proto, table.RecordFromProto,
		table.Record{
			Version: 812, Kind: table.Append, Change: table.Change{Kind: table.Append}, FirstRow: 90, TableRows: 150,
			Ticket: table.Ticket{Counter: 9041, Incarnation: 77}, Node: "node-7", Writes: []table.Write{write, other, write},
		},
		table.Record{Kind: table.Delete, Writes: []table.Write{{First: table.FirstLanding{Restore: 40, Version: 811}}}, Change: table.Change{
			Kind: table.Delete, Removal: &table.Removal{GivenUp: &table.GivenUp{Version: 800, Writes: []uint32{0, 2}}},
		}},
		table.Record{Kind: table.AddColumn, Writes: none, Change: table.Change{Kind: table.AddColumn, Column: price}},
		table.Record{Kind: table.Checkpoint, Writes: none, Change: table.Change{Kind: table.Checkpoint, Base: "a", Manifest: "b", Through: 9}},
		table.Record{Kind: table.SetRetention, Writes: none, Change: table.Change{Kind: table.SetRetention, Rules: 3}},
		table.Record{Kind: table.RenameColumn, Writes: none, Change: table.Change{Kind: table.RenameColumn, Column: price, Alteration: table.Alteration{Was: price, KeepsKeyName: true}}},
	)
}

func FuzzHead(f *testing.F) {
	pbtest.Fuzz(f, (*table.GroupHead).Proto, table.GroupHeadFromProto,
		table.GroupHead{Sequence: 812, Ticket: table.Ticket{Counter: 9041, Incarnation: 77}})
}

func FuzzRoot(f *testing.F) {
	pbtest.Fuzz(f, (*table.Root).Proto, table.RootFromProto,
		table.Root{Name: "depots.scans", Schema: table.Schema{price}, LastField: 4, Manifest: "tables/17/a", Through: 800},
		table.Root{Name: "scans", Schema: table.Schema{price}, Rules: 3},
		table.Root{Name: "scans", Schema: table.Schema{price}, Intake: table.Intake{KeyNames: []table.EarlierName{{Name: "cost", Field: price.ID}}}})
}

func TestFieldsOfANewerReleaseAreNotDropped(t *testing.T) {
	pbtest.RefusesUnknownFields(t, table.RootFromProto, (&table.Root{Schema: table.Schema{price}}).Proto())
	for _, change := range []table.Change{{Kind: table.AddColumn, Column: price}, {Kind: table.Checkpoint}} {
		pbtest.RefusesUnknownFields(t, table.RecordFromProto, (&table.Record{Writes: []table.Write{{}}, Change: change}).Proto())
	}
}
