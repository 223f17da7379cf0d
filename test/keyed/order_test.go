package keyed

import (
	"net/http"
	"strings"
	"testing"
)

const secondEpochs = "TURNTABLE_EPOCH_LENGTH=1s"

func TestOneProducersEventsCountInTheOrderOfLanding(t *testing.T) {
	t.Parallel()
	for _, env := range [][]string{nil, {shortEpochs}} {
		s := startEvents(t, orders, env...)
		c := s.newConnect()
		send := func(events ...string) {
			if c.send(events...); env != nil {
				s.awaitSettled("checkpoint")
			}
		}
		send(update(1, "before"), update(2, "before"))
		s.write(order(5, "by hand"))
		send(update(3, "before"), truncation(), update(2, "after"), update(4, "old"), update(6, "goes"))
		send(update(4, "after"), deletion(6), deletion(2), update(2, "back"))
		s.expect("", order(4, "after"), order(2, "back"))
		s.expect("?where=id.in.[1,2,3,5]", order(2, "back"))
		s.expect("?after=0&where=id.eq.1", order(1, "before"))
		if changes := s.call(http.MethodGet, "/rows?after=0", ""); strings.Count(changes, `{"id":null,"note":null,"_turntable_deleted":true}`) != 1 {
			t.Errorf("the changes are %s", changes)
		}
	}
}

func TestALateEventUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	for _, env := range [][]string{nil, {secondEpochs}} {
		s := startEvents(t, orders, env...)
		check := func() {
			s.expect("", order(1, "new"), order(3, "back"))
			s.expect("?where=id.eq.1", order(1, "new"))
			s.expect("?where=id.eq.2")
			s.expect("?where=note.eq.late")
		}
		dead := s.newConnect()
		s.newConnect().send(update(1, "new"), deletion(2), update(3, "back"))
		for range 2 {
			if env != nil {
				s.awaitSettled("checkpoint")
			}
			check()
			dead.sendLate(update(1, "late"), update(2, "late"), update(3, "late"), deletion(3))
			check()
		}
		s.expectNoRejects()

		// Other writers have no source, and a deleted row is not remembered.
		s.write(order(2, "by hand"))
		s.call(http.MethodDelete, "/rows?where=id.eq.3", "")
		s.expect("?after=0&where=id.eq.3&where=note.eq.late")
		dead.sendLate(update(3, "copied again"))
		s.expect("", order(1, "new"), order(2, "by hand"), order(3, "copied again"))
	}
}

func TestATruncationTakesADeadProducersLateRowsAndLosesToALaterProducers(t *testing.T) {
	t.Parallel()
	for _, env := range [][]string{nil, {secondEpochs}} {
		s := startEvents(t, orders, env...)
		dead := s.newConnect()
		dead.send(update(1, "before"))
		s.newConnect().send(truncation(), update(2, "after"))
		for _, late := range []string{update(3, "late"), truncation()} {
			if env != nil {
				s.awaitSettled("checkpoint")
			}
			dead.sendLate(late)
			s.expect("", order(2, "after"))
			s.expect("?where=id.in.[1,2,3]", order(2, "after"))
		}
	}
}

func TestAProducerThatOutlivesALaterOneIsRefusedUntilItIsRestarted(t *testing.T) {
	t.Parallel()
	s := startEvents(t, orders)
	first := s.newConnect()
	first.send(update(1, "first"))
	s.expectRefusal(s.produce("events", 0, "", "["), "none of Debezium's")
	first.send(update(1, "a refused batch replaces no producer"))
	s.newConnect().send(update(1, "second"))
	s.expectRefusal(first.offer(update(1, "would lose")), "restart this one")
	s.caller.Expect(t, http.StatusOK, http.MethodDelete, "/v1/topics/events", "")
	s.caller.Expect(t, http.StatusCreated, http.MethodPut, "/v1/topics/events", `{"table": "t", "envelope": "debezium"}`)
	s.restore(func() {})
	s.AwaitReady(patience, "node-1")
	s.expectRefusal(first.offer(update(1, "would lose")), "restart this one")
	s.expect("", order(1, "second"))
	s.newConnect().send(update(1, "restarted"))
	s.expect("", order(1, "restarted"))
}

func TestAReplayFromAnyPlaceEndsInTheSameRows(t *testing.T) {
	t.Parallel()
	s := startEvents(t, orders)
	log := []string{update(9, "gone"), truncation(), update(1, "A"), deletion(1), update(2, "A"), update(1, "B"), deletion(2), update(3, "A"), update(1, "B")}
	for from := range log {
		dead := s.newConnect()
		s.newConnect().send(log[from:]...)
		s.expect("", order(3, "A"), order(1, "B"))
		dead.sendLate(log[from])
		s.expect("?where=id.in.[2,3,9]", order(3, "A"))
		s.expect("?where=id.eq.1", order(1, "B"))
	}
}

func TestProducersKeepTheirOrderAcrossARestoreARenameAndAMoveOfTheTopic(t *testing.T) {
	t.Parallel()
	s := startEvents(t, orders, secondEpochs)
	dead, second := s.newConnect(), s.newConnect()
	second.send(update(1, "second"), update(2, "second"))
	s.restore(func() {})
	s.AwaitReady(patience, "node-1")
	third := s.newConnect()
	third.send(update(2, "third"))
	dead.sendLate(update(1, "late"), update(2, "late"))
	second.sendLate(update(2, "late"))
	s.expect("", order(1, "second"), order(2, "third"))

	s.call(http.MethodPatch, "/columns/note", `{"name": "text"}`)
	third.takeNewTopic()
	third.send(truncation(), update(4, "after"))
	s.expect("", `{"id":4,"text":"after"}`)
}

func TestChangesLeaveOutALateEventWhoseEarlierWinnerIsDeleted(t *testing.T) {
	t.Parallel()
	s := startEvents(t, orders)
	dead := s.newConnect()
	s.newConnect().send(update(1, "new"))
	after := s.try(http.MethodGet, "/rows", "").Header.Get("Turntable-Version")
	s.write(order(2, "by hand"))
	dead.sendLate(update(1, "late"))
	s.call(http.MethodDelete, "/rows?where=id.eq.1", "")
	s.expect("?where=note.eq.late&after=" + after)
	if changes := s.call(http.MethodGet, "/rows?after="+after, ""); strings.Contains(changes, "late") || !strings.Contains(changes, "by hand") {
		t.Errorf("the changes are %s", changes)
	}
}
