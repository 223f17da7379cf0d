package commit

// An uploader answers a write's origin and relays its convoy to the holder at the same moment. If the answer is held up, the holder's
// result reaches the origin first, before the write has been submitted here. A busy origin does not forward such a write
// (leaveToRelays), so without that result it would wait until it is overdue.

// maxOvertaken is more results than one origin has writes under way at the peak day's load.
const maxOvertaken = 1 << 13

// overtaken keeps the last maxOvertaken or more results for which no attempt was waiting, by serial number.
// They are all of the catalog's current history. Losing one only costs time.
type overtaken struct{ newer, older map[uint64]Result }

func (o *overtaken) keep(r Result) {
	if o.newer == nil || len(o.newer) >= maxOvertaken {
		o.newer, o.older = map[uint64]Result{}, o.newer
	}
	o.newer[r.Attempt.Serial] = r
}

func (o *overtaken) find(e *Entry) (r Result, found bool) {
	if r, found = o.newer[e.Write.Attempt.Serial]; !found {
		r, found = o.older[e.Write.Attempt.Serial]
	}
	return r, found && e.InLane
}

// landed returns the result that says in which version an entry's rows are, if that has come already.
// Any other result may be of an earlier upload of the same attempt, so the holder is asked again.
func (o *overtaken) landed(e *Entry) (Result, bool) {
	r, found := o.find(e)
	return r, found && (r.Outcome == Landed || r.Outcome == Duplicate)
}
