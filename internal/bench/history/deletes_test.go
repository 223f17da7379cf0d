package history

import (
	"fmt"
	"testing"
)

func TestDeletesAreReplayed(t *testing.T) {
	// Two writes of three rows, a delete of the first row of each, and then one of all of write 0.
	type run struct {
		record Record
		chain  []Version
		read   Read
	}
	correct := func() *run {
		r := &run{record: Record{Nodes: []string{"n"}, Tables: []string{"t"}, Writes: []Write{
			{Rows: 3}, {Rows: 3}, {Deletes: &Selection{0, 2, 0}}, {Deletes: &Selection{0, 1, -1}},
		}, Attempts: []Attempt{
			{Sent: 1, Answered: 2, Version: 1, Write: 0, Outcome: Landed},
			{Sent: 3, Answered: 4, Version: 2, Write: 1, Outcome: Landed},
			{Sent: 5, Answered: 8, Version: 3, Write: 2, Outcome: Landed, Rows: 2},
			{Sent: 6, Answered: 9, Version: 4, Write: 3, Outcome: Landed, Rows: 2},
		}}, chain: []Version{
			{Version: 1, Kind: "append", Ticket: "1.1", Writes: []Entry{{Key: "0", Rows: 3}}},
			{Version: 2, Parent: 1, Kind: "append", Ticket: "1.1", Writes: []Entry{{Key: "1", Rows: 3}}},
			{Version: 3, Parent: 2, Kind: "delete", Ticket: "1.1", Key: "2", Removed: 2},
			{Version: 4, Parent: 3, Kind: "delete", Ticket: "1.1", Key: "3", Removed: 2},
		}, read: Read{Sent: 10, Answered: 11, Version: 4}}
		r.read.Rows.Add(1, 1)
		r.read.Rows.Add(1, 2)
		return r
	}
	for name, c := range map[string]struct {
		spoil func(*run)
		want  Broken
	}{
		"correct":                   {func(*run) {}, ""},
		"a row is counted twice":    {func(r *run) { r.chain[3].Removed, r.record.Attempts[3].Rows = 3, 3 }, Miscounted},
		"an acknowledged row stays": {func(r *run) { r.chain[2].Removed, r.record.Attempts[2].Rows = 1, 1 }, Miscounted},
		"an overlapping row stays": {func(r *run) {
			r.record.Attempts[1].Answered, r.chain[2].Removed, r.record.Attempts[2].Rows = 6, 1, 1
		}, Miscounted},
		"the answer has a wrong sum": {func(r *run) { r.record.Attempts[2].Rows = 1 }, Miscounted},
		"no one asked":               {func(r *run) { r.chain[3].Key = "other" }, Unasked},
		"a deleted row is read":      {func(r *run) { r.read.Rows.Add(0, 0) }, Doubled},
		"the delete is lost":         {func(r *run) { r.chain, r.read = r.chain[:3], Read{Pinned: true} }, Lost},
	} {
		r, findings := correct(), new(Findings)
		c.spoil(r)
		NewChecker(&r.record, func(w int32) string { return fmt.Sprint(w) }, findings).Check(0, 0, r.chain, []Read{r.read})
		if got := findings.List(); c.want == "" && got != nil || c.want != "" && (got == nil || got[0].Broken != c.want) {
			t.Errorf("%s: found %v, want %q", name, got, c.want)
		}
	}
}
