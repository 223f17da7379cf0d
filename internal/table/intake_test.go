package table

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
)

// altered applies a change, and checks that the root is stored whole and within its Size.
func altered(t *testing.T, r Root, c Change) (Root, error) {
	t.Helper()
	c.Generation = r.Generation
	after, err := r.Apply(c)
	if err != nil {
		return r, err
	}
	b := Marshal(after.Proto())
	if stored, err := Unmarshal(b, RootFromProto); err != nil || !reflect.DeepEqual(stored, after) || len(b) > after.Size() {
		t.Fatalf("%+v was stored as %+v, in %d bytes: %v", after, stored, len(b), err)
	}
	return after, nil
}

func renaming(c Column, name string) Change {
	change := Change{Kind: RenameColumn, Column: c, Alteration: Alteration{Was: c}}
	change.Column.Name = name
	return change
}

func TestNoEarlierNameIsForgottenWhileItsColumnLives(t *testing.T) {
	name := func(i int) string { return fmt.Sprintf("%0240d", i) }
	long := Type{Primitive: Long}
	r := NewRoot("t", Schema{{Name: name(0), Type: long}, {Name: "other", Type: long}})
	const room = maxNameBytes / (240 + bytesPerName)
	var err error
	for i := 1; err == nil && i <= 2*room; i++ {
		r, err = altered(t, r, renaming(r.Schema[0], name(i)))
	}
	if !errors.Is(err, ErrInvalid) || len(r.Intake.Renamed) != room || r.Intake.Renamed[0].Name != name(0) {
		t.Fatalf("with %d earlier names, a rename got %v", len(r.Intake.Renamed), err)
	}
	// The error's advice makes room, and a drop is never refused.
	retired := Column{ID: 3, Name: name(0), Type: long}
	last := renaming(r.Schema[0], name(room+1))
	for _, c := range []Change{
		{Kind: AddColumn, Column: retired}, {Kind: DropColumn, Alteration: Alteration{Was: retired}},
		last, {Kind: DropColumn, Alteration: Alteration{Was: last.Column}},
	} {
		if r, err = altered(t, r, c); err != nil {
			t.Fatalf("%s: %v", c.Kind, err)
		}
	}
	if in := r.Intake; len(in.Renamed) > 0 || len(in.Dropped) != room || !slices.Contains(in.Dropped, name(room+1)) {
		t.Errorf("the drop left %d earlier names, and %d dropped ones", len(in.Renamed), len(in.Dropped))
	}
}
