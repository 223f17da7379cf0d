package upload

import (
	"slices"
	"testing"
	"time"
)

func TestWritesThatComeTogetherLeaveInOneRequest(t *testing.T) {
	for name, last := range map[string]Event{"a wake": Wake{}, "a write": Submit{ID: 3, Rows: []byte("rows")}} {
		m := New(Config{Self: "b"})
		m.Step(time.Second, MembersChanged{Addresses: []string{"a", "b"}})
		want := []uint64{1, 2}
		for _, id := range want {
			if effects := m.Step(time.Second, Submit{ID: id, Rows: []byte("rows"), Followed: true}); len(effects) > 0 || !m.Gathers() || m.Next() > time.Second {
				t.Fatalf("a write that is followed gives %v, and the next wake is at %v", effects, m.Next())
			}
		}
		if submit, ok := last.(Submit); ok {
			want = append(want, submit.ID)
		}
		if effects := m.Step(time.Second, last); len(effects) != 1 || !slices.Equal(effects[0].(Send).Message.Ids, want) || m.Gathers() {
			t.Errorf("%s gives %v", name, effects)
		}
	}
}
