package member

import (
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestWhoIsMissing(t *testing.T) {
	// After a, b, c and d have joined: + joins, - drains, and ! is evicted.
	for story, want := range map[string]string{
		"":                  "",
		"!a !b":             "ab",
		"-a -d":             "",
		"!a !b +b":          "a",
		"!a +a !a":          "a",
		"!a +a -a":          "",
		"!a !b +e":          "b",
		"+e !a":             "a",
		"!a +e !e":          "e",
		"!a -b +b -c +c":    "a",
		"+a !a":             "",
		"!a !b +b !b +b -c": "a",
	} {
		var v View
		for _, step := range strings.Fields("+a +b +c +d " + story) {
			if step[0] == '+' {
				v = v.without(nil, "")
				v.admit(Member{Name: step[1:]})
				continue
			}
			m := v.Members[slices.IndexFunc(v.Members, func(m Member) bool { return m.Name == step[1:] })]
			v = v.without(map[table.Incarnation]Reason{m.Incarnation: map[byte]Reason{'-': Drained, '!': Silent}[step[0]]}, "")
		}
		stored, err := ViewFromProto(v.Proto())
		got := ""
		for _, d := range stored.Missing() {
			got += d.Name
		}
		if got != want || err != nil {
			t.Errorf("after %q: %q, %v, want %q", story, got, err, want)
		}
	}
}
