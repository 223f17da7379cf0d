package keyed

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

// send produces events without Kafka keys, in one batch.
func (s *site) send(partition int32, events ...string) {
	s.t.Helper()
	var records []string
	for _, e := range events {
		records = append(records, "", e)
	}
	s.must(s.produce("events", partition, records...))
}

func (s *site) expectNoRejects() {
	s.t.Helper()
	if rejects := s.call(http.MethodGet, "/rejects", ""); rejects != "" {
		s.t.Errorf("the rejects are %s", rejects)
	}
}

// withSource adds fields to an event's source.
func withSource(fields, event string) string {
	return strings.Replace(event, `"source":{`, `"source":{`+fields+",", 1)
}

func inTransaction(id int, event string) string { return withSource(fmt.Sprint(`"txId":`, id), event) }

func TestATruncationLeavesTheRowsOfTheSourcesOtherTables(t *testing.T) {
	t.Parallel()
	s := startEvents(t, orders, "TURNTABLE_EPOCH_LENGTH=1s")
	of := func(table int, event string) string { return withSource(fmt.Sprintf(`"table":"part%d"`, table), event) }
	truncate := event(1000, "t", `"after":null`)
	var rows, truncates []string
	for n := 1; n <= 100; n++ {
		rows, truncates = append(rows, of(n, update(n, n, "old"))), append(truncates, of(n, truncate))
	}
	s.send(0, rows...)
	s.send(1, truncates[1:50]...)
	s.send(1, truncates[50:]...)
	s.send(2, of(1, update(101, 1, unavailable)), of(100, update(102, 102, "behind")))
	s.expect("", order(1, "old"))

	// MySQL's events have no place.
	s.send(0, `{"op":"c","source":{"db":"a"},"after":{"id":2}}`, `{"op":"c","source":{"db":"b"},"after":`+order(3, "kept")+"}", `{"op":"t","source":{"db":"a"}}`)
	s.awaitSettled("checkpoint")
	s.expect("", order(1, "old"), order(3, "kept"))
	s.expectNoRejects()
}

func TestALateEventUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	for _, env := range [][]string{nil, {"TURNTABLE_EPOCH_LENGTH=1s"}} {
		s := startEvents(t, orders, env...)
		check := func() {
			s.expect("", order(1, "new"), order(3, "back"))
			s.expect("?where=id.eq.1", order(1, "new"))
			s.expect("?where=id.eq.2")
			s.expect("?where=note.eq.late")
		}
		s.send(0, update(11, 1, "new"), leaves(12, 2), update(13, 3, "back"))
		for range 2 {
			if env != nil {
				s.awaitSettled("checkpoint")
			}
			check()
			s.send(1, update(1, 1, "late"), update(2, 2, "late"), update(2, 3, "late"), leaves(3, 3))
			s.send(1, update(4, 1, unavailable), update(5, 2, unavailable))
			check()
		}
		s.expectNoRejects()

		// Other writers have no place in the log, and a deleted row is not remembered.
		s.write(order(2, "by hand"))
		s.call(http.MethodDelete, "/rows?where=id.eq.3", "")
		s.expect("?after=0&where=id.eq.3&where=note.eq.late")
		s.send(1, update(6, 3, "copied again"))
		s.expect("", order(1, "new"), order(2, "by hand"), order(3, "copied again"))
	}
}

func TestAReplayFromAnyPlaceLeavesEachLargeValueWithItsRow(t *testing.T) {
	t.Parallel()
	s := startEvents(t, orders)
	log := []string{
		update(1, 1, "first"), update(2, 1, unavailable), update(3, 1, "A"), leaves(4, 1), arrives(4, 2), update(5, 1, "B"),
		leaves(6, 2), arrives(6, 3), update(7, 1, unavailable),
	}
	for i := range log {
		log[i] = inTransaction(1, log[i])
	}
	for from := range log {
		s.send(0, log[from:]...)
		s.expect("", order(3, "A"), order(1, "B"))
		s.send(0, log[from])
		s.expect("?where=id.in.[2,3]", order(3, "A"))
		s.expect("?where=id.eq.1", order(1, "B"))
	}
	s.expectNoRejects()
}

func TestAMoveTakesNoValueFromALaterRowOfItsOldKey(t *testing.T) {
	t.Parallel()
	s := startEvents(t, orders)
	// The first deletes are out of reach, as if they had been erased. Only key 2's creation has landed before.
	s.send(0, event(5, "c", `"after":`+order(2, "A")), update(8, 1, "B"), update(9, 11, "B"), update(10, 21, "B"))
	s.send(0, leaves(5, 1), leaves(6, 11))
	s.send(1, arrives(5, 2), arrives(6, 12), leaves(7, 21), arrives(7, 22))
	s.expect("", order(1, "B"), order(11, "B"), order(21, "B"), order(2, "A"))
	if rejects := s.call(http.MethodGet, "/rejects", ""); strings.Count(rejects, "REPLICA IDENTITY FULL") != 2 {
		t.Errorf("the rejects are %s", rejects)
	}
}

func TestOneBatchTruncatesThousandsOfPartitions(t *testing.T) {
	t.Parallel()
	s := startEvents(t, orders, "TURNTABLE_EPOCH_LENGTH=1s")
	var truncates []string
	for n := range 4096 {
		truncates = append(truncates, withSource(fmt.Sprintf(`"table":"day%d"`, n), event(1000, "t", `"after":null`)))
	}
	s.send(0, withSource(`"table":"day4095"`, update(1, 1, "old")), update(2, 2, "of another table"))
	s.send(1, truncates...)
	s.awaitSettled("checkpoint")
	s.send(1, truncates[100])
	s.send(0, withSource(`"table":"day0"`, update(3, 3, "late")))
	s.expect("", order(2, "of another table"))
	s.expect("?where=id.eq.3")
	s.expectNoRejects()
}

func TestChangesLeaveOutALateEventWhoseEarlierWinnerIsDeleted(t *testing.T) {
	t.Parallel()
	s := startEvents(t, orders)
	s.send(0, update(11, 1, "new"))
	after := s.try(http.MethodGet, "/rows", "").Header.Get("Turntable-Version")
	s.write(order(2, "by hand"))
	s.send(1, update(1, 1, "late"))
	s.call(http.MethodDelete, "/rows?where=id.eq.1", "")
	s.expect("?where=note.eq.late&after=" + after)
	if changes := s.call(http.MethodGet, "/rows?after="+after, ""); strings.Contains(changes, "late") || !strings.Contains(changes, "by hand") {
		t.Errorf("the changes are %s", changes)
	}
}
