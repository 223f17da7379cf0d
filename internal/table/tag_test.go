package table

import (
	"errors"
	"slices"
	"testing"
)

func TestAPacksNameTellsWhatItHeld(t *testing.T) {
	convoy := func(id ID, number uint64) Convoy {
		return Convoy{Table: id, Cursor: Cursor{Lane{Revision: 1000}, number}, Entries: [][]byte{{1}}, Offsets: []int64{0}}
	}
	keyOf := func(convoys []Convoy) string {
		return Stamped(WithGaps(WithLog(PackPrefix+Position{1, 1000}.String()+"-a-1"+TagOf(convoys), 77)), 999)
	}
	few := []Convoy{convoy(40, 2), convoy(7, 9), convoy(40, 1)}
	many := append(slices.Clone(few), convoy(1, 1), convoy(2, 1))
	if got := ParseTag(keyOf(few)); TagOf(few) != "~14-rs-2~7-rs-9" || !slices.Equal(got, []Tagged{{40, few[0].Cursor}, {7, few[1].Cursor}}) {
		t.Errorf("%s names %v", keyOf(few), got)
	}
	if key := keyOf(many); !HasTag(key) || ParseTag(key) != nil || HasTag(keyOf(nil)) {
		t.Errorf("%s names %v", key, ParseTag(key))
	}
	for id := range ID(setBits) {
		if has := slices.ContainsFunc(many, func(c Convoy) bool { return c.Table == id }); MayHave(keyOf(many), id) != has {
			t.Errorf("%s may have table %d: %v", keyOf(many), id, !has)
		}
	}
	for _, convoys := range [][]Convoy{few, many} {
		key, index := keyOf(convoys), MarshalIndex(convoys)
		if offset, _ := LogOffset(key); offset != 77 || StampOf(key) != 999 || !HasGaps(key) {
			t.Errorf("the tag hides the rest of %s", key)
		}
		if got, err := ParseIndex(key, index); err != nil || len(got) != len(convoys) {
			t.Errorf("%s has %v: %v", key, got, err)
		}
		for _, body := range [][]byte{nil, make([]byte, len(index)), MarshalIndex(few[:1])} {
			if _, err := ParseIndex(key, body); !errors.Is(err, ErrMalformed) {
				t.Errorf("%q passes for %s", body, key)
			}
		}
	}
}
