package table

import (
	"errors"
	"math/rand/v2"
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

func TestAListTagHasJustThePacksTables(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for tables, most := range map[int]int{5: 5, 130: 130, 400: 400, 10_000: 70} {
		for n := maxTagged + 1; n <= most; n += 1 + n/20 {
			var convoys []Convoy
			in := dice.Perm(tables)[:n]
			for _, i := range append(in, in[0]) {
				convoys = append(convoys, Convoy{Table: ID(i + 1), Entries: [][]byte{{1}}, Offsets: []int64{0}})
			}
			key := Stamped(WithLog(PackPrefix+"a-1"+ListTagOf(convoys), 77), 999)
			if _, err := ParseIndex(key, MarshalIndex(convoys)); err != nil || !HasTag(key) || ParseTag(key) != nil {
				t.Fatalf("%d of %d tables give %s: %v", n, tables, key, err)
			}
			if _, err := ParseIndex(key, MarshalIndex(convoys[1:n])); !errors.Is(err, ErrMalformed) {
				t.Errorf("another pack passes for %s", key)
			}
			for i := range tables + 10 {
				if MayHave(key, ID(i+1)) != slices.Contains(in, i) {
					t.Fatalf("%s is wrong about table %d", key, i+1)
				}
			}
		}
	}
}

func TestAListThatIsTooLongIsNotUsed(t *testing.T) {
	var convoys []Convoy
	for id := range ID(200) {
		convoys = append(convoys, Convoy{Table: 1 + 50*id})
	}
	if tag := ListTagOf(convoys); tag != "" {
		t.Errorf("it is %s", tag)
	}
}
