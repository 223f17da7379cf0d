package keyed

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
)

// logged is an event of a transaction that has committed at a second.
func logged(op string, second, lsn int, row string) string {
	rows := map[string]string{"d": `"before":` + row, "u": `"before":` + row + `,"after":` + row, "t": `"after":null`}[op]
	if rows == "" {
		rows = `"after":` + row
	}
	return fmt.Sprintf(`{"op":%q,"source":{"connector":"postgresql","ts_ms":%d,"txId":%d,"lsn":%d},%s}`, op, 1_700_000_000_000+1000*second, second, lsn, rows)
}

// offerInBatches stops at the first that is refused.
func (c *connect) offerInBatches(size int, events []string) (err error) {
	for ; len(events) > 0 && err == nil; events = events[min(size, len(events)):] {
		err = c.offer(events[:min(size, len(events))]...)
	}
	return err
}

func TestADeleteOfAKeysSecondRowIsRefusedButNoRepeatIs(t *testing.T) {
	t.Parallel()
	s, id := startEvents(t, `{"key": ["note", "id"], "columns": [{"name": "id", "type": "long", "required": true}, {"name": "note", "type": "string", "required": true}, {"name": "n", "type": "int"}]}`), 0
	// A step is an op, its second and its position. A bar restarts Connect. A row has the second in which it was written, or 0 after an equals sign.
	for history, isRefused := range map[string]bool{
		"r1:10 c2:20 d2:21":                               true,
		"r1:10 c2:10 d2:21":                               true,
		"c1:10 u2:20 | c3:30 u3:31 u3:32 d3:33":           true,
		"r1:10= c2:20= d2:21=":                            false, // The source's table has been dropped and filled again.
		"r1:10= x2:20= c2:20= d2:21=":                     true,  // x is the delete of another key, so the creation is half of an update.
		"c1:10 d1:11 c2:20 d2:21":                         false,
		"r1:10 d2:20 c2:21 d2:22 c2:23":                   false,
		"r1:10 t2:20 c2:21 d2:22":                         false,
		"c1:10 d2:22 c3:21 d3:23":                         false, // The creation has waited for the delete.
		"c1:10 | c1:10 d1:11":                             false,
		"c1:10 u1:11 c1:10 u1:11 d1:12":                   false,
		"c1:10 d1:11 c2:20 | c1:10 d1:11 c2:20":           false,
		"c1:10 d2:20 c3:30 | c1:10 d2:20 c3:30 d3:31":     false,
		"r5:50 c1:10 d1:11 c2:20":                         false,
		"c1:10 d2:20 r5:5 c3:30 d3:31 c4:40 u4:41 d5:51 ": false,
	} {
		for _, size := range []int{1, 2, 9} {
			id++
			var err error
			for run := range strings.SplitSeq(history, "|") {
				var events []string
				for step := range strings.FieldsSeq(run) {
					var second, lsn int
					_, _ = fmt.Sscanf(step[1:], "%d:%d", &second, &lsn)
					op, key, n := step[:1], id, second
					if op == "x" {
						op, key = "d", -id
					}
					if strings.HasSuffix(step, "=") {
						n = 0
					}
					events = append(events, logged(op, 10*id+second, 100*id+lsn, fmt.Sprintf(`{"id":%d,"note":"a,\"]","n":%d}`, key, n)))
				}
				err = s.newConnect().offerInBatches(size, events)
			}
			if isRefused {
				s.expectRefusal(err, "NOT DEFERRABLE")
			} else if err != nil {
				t.Errorf("%s in batches of %d: %v", history, size, err)
			}
		}
	}
}

func TestADeleteWhoseBeforeLacksItsRowsLargeValueIsRefused(t *testing.T) {
	t.Parallel()
	const large = `[1.5,2.5,3.5,4.5,5.5,6.5,7.5,8.5]`
	for _, column := range []string{`"name": "xs", "type": "json"`, `"name": "xs", "type": "list<double>"`, `"name": "rest", "type": "json"`} {
		s := startEvents(t, `{"key": ["id"], "columns": [{"name": "id", "type": "long", "required": true}, {"name": "at", "type": "string"}, {`+column+`}]}`)
		s.caller.Expect(t, http.StatusOK, http.MethodPut, "/v1/topics/events", `{"table": "t", "envelope": "debezium", "evolve": true}`)
		row := func(id int, xs string) string {
			return fmt.Sprintf(`{"id":%d,"at":"an unknown stand-in","xs":%s}`, id, xs)
		}
		sound := []string{logged("c", 2, 20, row(2, large)), logged("u", 3, 30, row(2, "null")), logged("d", 4, 40, row(2, "null")), logged("c", 5, 50, row(2, large))}
		s.must(s.newConnect().offerInBatches(1, append([]string{logged("r", 1, 10, row(1, large))}, sound...)))
		s.must(s.newConnect().offerInBatches(1, sound[2:]))
		s.expectRefusal(s.newConnect().offer(logged("d", 6, 60, row(1, "null"))), "REPLICA IDENTITY FULL")
		if got := s.call(http.MethodGet, "/rows", ""); strings.Count(got, large) != 2 {
			t.Errorf("the rows are %s", got)
		}
	}
}

func TestASnapshotThatIsOlderThanAnotherProducersEventIsRefused(t *testing.T) {
	t.Parallel()
	s := startEvents(t, orders)
	offerFirst := func(events ...string) error { return s.connectWithoutID().offer(events...) }
	s.must(offerFirst(logged("r", 1, 10, order(1, "new")), logged("u", 3, 30, order(1, "paid"))))
	s.expectRefusal(offerFirst(logged("r", 2, 20, order(1, "new"))), "two Connects")
	s.expect("", order(1, "paid"))
	s.must(offerFirst(logged("r", 4, 10, order(1, "a blocking snapshot has an old position"))))
	s.must(offerFirst(logged("u", 5, 50, order(1, "sent"))))
	s.must(offerFirst(logged("r", 1, 60, order(1, "a clock has been set back"))))
}

// described is a creation whose schema has these fields in this order. Each has the value of its place.
func described(lsn int, fields ...string) string {
	schema, row := `{"field":"id","type":"int64"}`, fmt.Sprintf(`"id":%d`, lsn)
	for i, name := range fields {
		schema, row = schema+fmt.Sprintf(`,{"field":%q,"type":"int64"}`, name), row+fmt.Sprintf(`,%q:%d`, name, i+1)
	}
	return fmt.Sprintf(`{"schema":{"fields":[{"field":"after","type":"struct","fields":[%s]}]},"payload":%s}`, schema, logged("c", lsn, lsn, "{"+row+"}"))
}

const twoLongs = `{"key": ["id"], "columns": [{"name": "id", "type": "long", "required": true}, {"name": "a", "type": "long"}, {"name": "b", "type": "long"}]}`

func TestEventsOnBothSidesOfAMigrationGetTheirOwnColumnsInOneBatch(t *testing.T) {
	t.Parallel()
	s := startEvents(t, twoLongs)
	c, batch := s.newConnect(), []string{described(1, "a", "b"), described(2, "old", "b", "a")}
	s.expectWait(c.offer(batch...), `"a" to another column`)
	s.call(http.MethodPatch, "/columns/a", `{"name": "old"}`)
	s.expectWait(c.offer(batch...), `no column "a"`)
	s.call(http.MethodPost, "/columns", `{"name": "a", "type": "long"}`)
	c.send(batch...)
	s.expect("", `{"id":1,"old":1,"b":2,"a":null}`, `{"id":2,"old":1,"b":2,"a":3}`)
}

func TestEventsWaitWhenTheSourceSwapsTwoNamesButNotWhenTheyAreRepeated(t *testing.T) {
	t.Parallel()
	s := startEvents(t, twoLongs)
	c := s.newConnect()
	c.send(described(1, "a", "b"))
	for _, rename := range [][2]string{{"a", "x"}, {"b", "a"}, {"x", "b"}} {
		s.expectWait(c.offer(described(2, "b", "a")), "events wait")
		s.call(http.MethodPatch, "/columns/"+rename[0], fmt.Sprintf(`{"name": %q}`, rename[1]))
	}
	c.send(described(2, "b", "a"), described(3, "a"))
	c.send(described(2, "b", "a"), described(3, "a"))
	s.expect("", `{"id":1,"b":1,"a":2}`, `{"id":2,"b":1,"a":2}`, `{"id":3,"b":null,"a":1}`)
}

func TestAWaitingBatchKeepsItsEarlierColumnsIfItIsTriedDuringAlterations(t *testing.T) {
	t.Parallel()
	s := startEvents(t, twoLongs)
	c, batch := s.newConnect(), []string{described(1, "a", "b"), described(2, "old", "b", "a", "last")}
	s.expectWait(c.offer(batch...), `"a" to another column`)
	s.call(http.MethodPatch, "/columns/a", `{"name": "old"}`)
	s.call(http.MethodPost, "/columns", `{"name": "a", "type": "long"}`)
	s.call(http.MethodPost, "/columns", `{"name": "x0", "type": "long"}`)
	const renames = 60
	var tries sync.WaitGroup
	renamed := make(chan struct{})
	tries.Go(func() {
		for {
			select {
			case <-renamed:
				return
			default:
				s.expectWait(c.offer(batch...), "")
			}
		}
	})
	for n := range renames {
		s.call(http.MethodPatch, fmt.Sprint("/columns/x", n), fmt.Sprintf(`{"name": "x%d"}`, n+1))
	}
	close(renamed)
	tries.Wait()
	s.call(http.MethodPost, "/columns", `{"name": "last", "type": "long"}`)
	c.send(batch...)
	s.expect("?columns=id,old,a", `{"id":1,"old":1,"a":null}`, `{"id":2,"old":1,"a":3}`)
}
