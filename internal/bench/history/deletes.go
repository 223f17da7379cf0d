package history

// Selection is the rows that a delete asks for: in the writes from First to End-1, the row
// with this number, or with a Row of -1 all of them.
type Selection struct {
	First int32 `json:"first"`
	End   int32 `json:"end"`
	Row   int32 `json:"row"`
}

// liveWrite is a write in the history, and which of its rows have been deleted.
type liveWrite struct {
	*landing
	deleted map[int32]bool
}

// checkDelete replays a version of kind delete. It must remove every matching row of the versions before its own.
func (t *tableCheck) checkDelete(v Version, total *Tally) {
	l := t.writes.find(v.Key)
	if l == nil || t.record.Writes[l.write].Deletes == nil {
		if v.Removed > 0 {
			t.report(Unasked, "version %d removes %d rows under the key %q, which no one sent", v.Version, v.Removed, v.Key)
		}
		return
	}
	if l.version != 0 {
		t.report(Doubled, "delete %s is in versions %d and %d", v.Key, l.version, v.Version)
	}
	l.version = v.Version
	for _, attempt := range t.writes.appendAttempts(nil, l) {
		if attempt.Outcome.Acknowledged() && attempt.Rows != v.Removed {
			t.report(Miscounted, "delete %s was told %d rows, but version %d removes %d", v.Key, attempt.Rows, v.Version, v.Removed)
		}
	}

	s, left := t.record.Writes[l.write].Deletes, v.Removed
	for _, w := range t.live {
		if w.write < s.First || w.write >= s.End {
			continue
		}
		for row := range t.record.Writes[w.write].Rows {
			switch {
			case w.deleted[row] || s.Row >= 0 && row != s.Row:
			case left > 0:
				var one Tally
				one.Add(w.write, row)
				total.Count, total.Sum = total.Count-1, total.Sum-one.Sum
				w.deleted[row], left = true, left-1
			default:
				t.report(Miscounted, "delete %s removes %d rows in version %d, which leaves one of write %s", v.Key, v.Removed, v.Version, t.key(w.write))
				return
			}
		}
	}
	if left > 0 {
		t.report(Miscounted, "delete %s removes %d rows in version %d, but only %d matched", v.Key, v.Removed, v.Version, v.Removed-left)
	}
}
