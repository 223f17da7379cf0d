package upload

import (
	"slices"
	"testing"
)

// newOrigin's members never answer unless the test does it for them.
func newOrigin(t *testing.T, fates ...fate) *solo {
	s := newSolo(t, 0, fates...)
	s.step(MembersChanged{Addresses: []string{"a", "b", "c", "self"}})
	return s
}

func (s *solo) wantAsked(uploaders ...string) {
	s.t.Helper()
	var got []string
	for _, send := range s.sends {
		got = append(got, send.To)
	}
	if s.sends = nil; !slices.Equal(got, uploaders) {
		s.t.Errorf("asked %v, want %v", got, uploaders)
	}
}

func (s *solo) answer(from string, ids ...uint64) {
	s.step(Received{From: from, Message: &Message{Ids: ids, Object: from, Offsets: make([]int64, len(ids))}})
}

func TestALateWriteGoesToTheNextMemberAndAtLastIsUploadedHere(t *testing.T) {
	s := newOrigin(t)
	s.write(1, 1000)
	s.run(2 * sec)
	s.wantAsked("a", "b", "c")
	s.want(1, true, 3*defaultMinLate+lastResort+25*ms)
	s.run(defaultMinLate)
	s.write(2, 1000)
	s.write(3, 1000)
	s.write(4, 1000)
	// Their trials are due, and each gets one write.
	s.wantAsked("a", "b", "c")
}

func TestASidelinedMemberStaysABackupThoughItHasOvertakenTheOthers(t *testing.T) {
	s := newSolo(t, 0, slices.Repeat([]fate{{takes: sec}}, 20)...)
	s.step(MembersChanged{Addresses: []string{"a", "self", "slow"}, Sidelined: 1})
	s.write(1, 1000)
	s.run(2*defaultMinLate + 10*ms)
	s.wantAsked("a", "slow")
	s.answer("slow", 1)
	s.write(2, 1000)
	s.wantAsked()
	s.run(defaultMinLate)
	s.wantAsked("slow")
}

func TestARefusedWriteGoesOnAtOnce(t *testing.T) {
	s := newOrigin(t)
	s.write(1, 1000)
	s.step(Received{From: "a", Message: &Message{Ids: []uint64{1}, Refused: true}})
	s.write(2, 1000)
	s.wantAsked("a", "b", "b")
	// With fewer than three uploaders at work, the next is not a last resort.
	s.run(sec)
	s.want(1, true, 5*ms+2*defaultMinLate+25*ms)
}

func TestAWriteGoesOnWhenItsUploaderLeavesTheView(t *testing.T) {
	s := newOrigin(t)
	s.write(1, 1000)
	s.step(MembersChanged{Addresses: []string{"b", "c", "self"}})
	s.wantAsked("a", "b")
	s.answer("b", 1)
	if s.step(MembersChanged{Addresses: []string{"self"}}); len(s.origin.peers) > 0 {
		t.Errorf("it remembers %v", s.origin.peers)
	}
}

func TestALostWriteDoesNotWaitForEverBehindOthers(t *testing.T) {
	s := newOrigin(t)
	s.write(0, 1000)
	for id := range uint64(1000) {
		s.write(1+id, 1000)
		s.answer("a", 1+id)
	}
	s.want(0, true, defaultMinLate+lostAfter+lastResort+25*ms)
}

// The first uploader's last answer comes after write 2 has left, so being overtaken on that one is not held against it.
func TestAWriteDoesNotWaitForTwoSilentUploadersWhileAThirdStoresOthers(t *testing.T) {
	s := newOrigin(t)
	s.write(1, 1000)
	s.write(2, 1000)
	s.answer("a", 1)
	s.run(20 * ms)
	s.write(3, 1000)
	s.run(2*defaultMinLate - 20*ms)
	s.wantAsked("a", "a", "a", "b", "b", "c")
	s.answer("c", 2)
	s.run(20 * ms)
	s.wantAsked("c")
}

func TestTrialsOfADeadUploaderGetRarerUpToALimit(t *testing.T) {
	s := newOrigin(t)
	for id := range uint64(200) {
		s.write(id, 1000)
		s.answer("b", id)
		s.run(defaultMinLate)
		s.answer("b", id) // if it was a trial
		s.run(200*ms - 5*ms - defaultMinLate)
	}
	// The first write, then after about 1, 3, 7, 15, 23, 31 and 39 seconds.
	s.sends = slices.DeleteFunc(s.sends, func(s Send) bool { return s.To == "b" })
	s.wantAsked(slices.Repeat([]string{"a"}, 8)...)
}

func TestOnlyTheUploadersAnswerToThisVeryWriteCounts(t *testing.T) {
	s := newOrigin(t)
	s.write(7, 1000)
	s.answer("b", 7)
	s.answer("a", 6, 8)
	if len(s.results) > 0 {
		t.Errorf("got %+v", s.results)
	}
	s.answer("a", 7)
	s.answer("a", 7)
	s.want(7, true, 5*ms)
}

func TestAbandonFailsEachWriteOnceAndUnsentOnesStayUnsent(t *testing.T) {
	s := newOrigin(t)
	s.step(Submit{ID: 1, Rows: allRows[:10]})
	s.step(Submit{ID: 2, Rows: allRows[:10]}) // which waits for sendGap
	s.step(Abandon{})
	s.answer("a", 1)
	s.run(5 * sec)
	s.want(1, false, 0)
	s.want(2, false, 0)
	s.wantAsked("a")
	s.wantPacks()
	checkIdle(t, s.Machine)
}

func TestRequestsAreBatchedAndBounded(t *testing.T) {
	s := newOrigin(t)
	for id := range uint64(20) {
		s.step(Submit{ID: id, Rows: allRows[:batchBytes/8]})
	}
	s.write(20, batchBytes+1)
	s.run(defaultMinLate) // Their backups fall due together.
	var batches []int
	for _, send := range s.sends {
		batches = append(batches, len(send.Message.Ids))
	}
	if want := []int{1, 8, 8, 3, 1, 8, 8, 3}; !slices.Equal(batches, want) {
		t.Errorf("requests with %v writes, want %v", batches, want)
	}
	s.wantPacks(batchBytes + 1)
}

func TestSplitsStopAtOneUploaderForEachMember(t *testing.T) {
	s := newOrigin(t)
	s.write(1, 1000)
	s.step(Received{From: "a", Message: &Message{Ids: []uint64{1}, Object: "a", Offsets: []int64{0}, Load: 1 << 60}})
	if s.origin.splits != 2 || s.origin.choose(&write{}) != "self" {
		t.Errorf("%d splits", s.origin.splits)
	}
}

func TestAFailedWriteWaitsToHearThatItRodeInNoLane(t *testing.T) {
	s := newSolo(t, 0, slices.Repeat([]fate{{takes: ms, fails: true}}, 100)...)
	s.step(MembersChanged{Addresses: []string{"a", "self"}})
	for id := range uint64(2) {
		s.step(Submit{ID: id, Rows: allRows[:1000], Table: 1, Description: []byte{1}})
	}
	s.run(sec)
	s.step(Received{From: "a", Message: &Message{Ids: []uint64{1}, Refused: true, LeftOut: []bool{true}}})
	s.run(4 * sec)
	s.want(0, false, certaintyWait)
	s.want(1, false, sec)
	if !s.results[0].Described || s.results[1].Described {
		t.Errorf("only the write without an answer may have ridden: %+v", s.results)
	}
}
