package table

import (
	"errors"
	"reflect"
	"testing"
)

func TestAnEditIsStoredAndUndoneWhole(t *testing.T) {
	long := Type{Primitive: Long}
	before := NewRoot("scans", Schema{{Name: "a", Type: Type{Primitive: Int}}, {Name: "b", Type: long}})
	before.Annotations = Annotations{Comments: map[FieldID]string{2: "old"}}
	a, b := before.Schema[0], before.Schema[1]
	renamed, widened := Column{ID: 1, Name: "b", Type: a.Type}, Column{ID: 1, Name: "b", Type: long}
	change := Change{Kind: EditTable, By: "ann", Alteration: Alteration{OldName: "scans"}, Edit: &Edit{
		Former: before.Annotations, Annotations: Annotations{Properties: map[string]string{"k": "v"}},
		Steps: []Change{
			{Kind: DropColumn, Alteration: Alteration{Was: b}},
			{Kind: RenameColumn, Column: renamed, Alteration: Alteration{Was: a}},
			{Kind: WidenColumn, Column: widened, Alteration: Alteration{Was: renamed}},
			{Kind: AddColumn, Column: Column{ID: 3, Name: "c", Type: long}},
		},
	}}
	if stored, err := Unmarshal(Marshal(change.Proto()), ChangeFromProto); err != nil || !reflect.DeepEqual(stored, change) {
		t.Errorf("read back %+v, %v", stored, err)
	}
	after, err := before.Apply(change)
	if err != nil || after.Generation != 1 || !reflect.DeepEqual(after.Schema, Schema{widened, change.Edit.Steps[3].Column}) {
		t.Fatalf("applied: %+v, %v", after, err)
	}
	after.Intake = Intake{} // which Before leaves alone
	if undone := after.Before([]Record{{Kind: EditTable, Change: change}}); !reflect.DeepEqual(undone, before) {
		t.Errorf("undone: %+v", undone)
	}

	// An added column raises no generation, so only the id shows that the edit is out of date.
	overtaken, _ := before.Apply(Change{Kind: AddColumn, Column: Column{Name: "other", Type: long}})
	if _, err := overtaken.Apply(change); !errors.Is(err, ErrStale) {
		t.Errorf("after another column has taken its id: %v", err)
	}
}
