package history

import (
	"fmt"
	"slices"
	"testing"
)

func TestANameThatPassesOnIsCheckedForEachTable(t *testing.T) {
	type run struct {
		record Record
		lives  []Life
	}
	version := func(n uint64, kind string, keys ...string) Version {
		v := Version{Version: n, Parent: n - 1, Kind: kind, Ticket: "1.1"}
		for _, key := range keys {
			v.Writes = append(v.Writes, Entry{Key: key, Rows: 1})
		}
		return v
	}
	// Write 0 lands in both tables. Write 1 is lost track of in the first, and write 2 finds neither.
	correct := func() *run {
		return &run{Record{Nodes: []string{"n"}, Tables: []string{"t"}, Writes: []Write{{Rows: 1}, {Rows: 1}, {Rows: 1}}, Attempts: []Attempt{
			{Sent: 3, Answered: 4, Version: 1, Write: 0, Status: 200, Outcome: Landed},
			{Sent: 5, Answered: 6, Write: 1, Status: 504},
			{Sent: 12, Answered: 13, Write: 2, Status: 404, Outcome: Refused},
			{Sent: 23, Answered: 24, Version: 1, Write: 0, Status: 200, Outcome: Landed},
		}}, []Life{
			{From: 1, Created: 2, Leaving: 9, Until: 10, Chain: []Version{version(1, "append", "0"), version(2, "drop_table")}},
			{From: 21, Created: 22, Leaving: 29, Until: 30, Chain: []Version{version(1, "append", "0"), version(2, "rename_table")}},
		}}
	}
	for name, c := range map[string]struct {
		spoil func(*run)
		want  Broken
	}{
		"correct":                          {func(*run) {}, ""},
		"a write crosses to the new table": {func(r *run) { r.lives[1].Chain[0] = version(1, "append", "0", "1") }, WrongTable},
		"a write lands after the drop":     {func(r *run) { r.lives[0].Chain = append(r.lives[0].Chain, version(3, "append", "1")) }, WrongTable},
		"a dropped table takes a write":    {func(r *run) { r.record.Attempts[0].Sent, r.record.Attempts[0].Answered = 11, 12 }, Lost},
		"a name outlives its table":        {func(r *run) { r.record.Attempts[3].Outcome = Duplicate }, RefusedLands},
		"a table is not found":             {func(r *run) { r.record.Attempts[2].Sent, r.record.Attempts[2].Answered = 3, 4 }, WrongAnswer},
		"the drop is lost":                 {func(r *run) { r.lives[0].Chain = r.lives[0].Chain[:1] }, Lost},
		"rows are missing":                 {func(r *run) { r.lives[1].ReadBack = []Read{{Version: 2, Pinned: true}} }, Partial},
		"one attempt lands twice": {func(r *run) {
			r.record.Attempts[1].Status = 0
			r.lives[0].Chain[0], r.lives[1].Chain[0] = version(1, "append", "0", "1"), version(1, "append", "0", "1")
		}, Doubled},
	} {
		r, findings := correct(), new(Findings)
		c.spoil(r)
		NewChecker(&r.record, func(w int32) string { return fmt.Sprint(w) }, findings).CheckLives(0, r.lives)
		got := findings.List()
		if c.want == "" && got != nil || c.want != "" && !slices.ContainsFunc(got, func(v Violation) bool { return v.Broken == c.want }) {
			t.Errorf("%s: found %v, want %q", name, got, c.want)
		}
	}

	var findings Findings
	NewChecker(&Record{Tables: []string{"t"}}, nil, &findings).Check(0, 0, []Version{version(1, "drop_table")}, nil)
	if got := findings.List(); len(got) != 1 || got[0].Broken != Unasked {
		t.Errorf("a drop that no one sent gave %v", got)
	}
}
