package commit

import "testing"

// relayedWrites returns so many that a busy origin leaves all but the first to their relay.
func (r *rig) relayedWrites() []Entry {
	return r.writes(manyAttempts, func(e *Entry) { e.InLane, e.Relayed = true, true })
}

func (r *rig) forwarded() (n int) {
	for _, m := range r.sent(Forward) {
		n += len(m.Entries)
	}
	return n
}

func TestAResultThatOvertakesTheUploadersAnswerCounts(t *testing.T) {
	for _, outcome := range []Outcome{Landed, Duplicate} {
		r := newOrigin(t)
		writes := r.relayedWrites()
		for _, e := range writes {
			r.hear(3, e, outcome)
		}
		r.submit(writes...)
		for _, e := range writes {
			r.check(r.outcome(e) == outcome, "a write waits for a result that has come")
		}
		r.check(r.forwarded() == 0, "the holder is asked again")
	}
}

func TestAnEarlyRefusalHasItsWriteForwardedAtOnce(t *testing.T) {
	r := newOrigin(t)
	writes := r.relayedWrites()
	r.hear(3, writes[3], NotWritten)
	r.submit(writes...)
	r.check(r.outcome(writes[3]) == 0, "a refusal that may be of an earlier upload is believed")
	r.check(r.forwarded() == 2, "it is left to a relay that has been answered")
}

func TestAnEarlyResultCountsOnlyInItsHistoryAndForAWriteInALane(t *testing.T) {
	r := newOrigin(t)
	forgotten, unexposed := r.relayedWrites()[0], r.write(scans)
	r.hear(3, forgotten, Landed)
	r.do(HistoryBegan{})
	r.hear(3, unexposed, Landed)
	r.submit(forgotten, unexposed)
	r.check(len(r.results) == 0, "it is believed")
}

func TestEarlyResultsAreBounded(t *testing.T) {
	r := newOrigin(t)
	var writes []Entry
	for range 3*maxOvertaken + 1 {
		writes = append(writes, r.write(scans, func(e *Entry) { e.InLane = true }))
		r.hear(3, writes[len(writes)-1], Landed)
	}
	r.check(len(r.overtaken.newer)+len(r.overtaken.older) <= 2*maxOvertaken, "they have no bound")
	r.submit(writes[len(writes)-maxOvertaken:]...)
	r.check(len(r.results) == maxOvertaken, "recent ones are lost")
}
