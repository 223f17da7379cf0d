package refusals

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

var (
	depot  = limit.Client{Token: "depot", Table: "scans"}
	schema = table.Schema{{ID: 1, Name: "n", Type: table.Type{Primitive: table.Long}}}
)

func newLog(eraseWithin time.Duration) *Log {
	return New(eraseWithin, func(token string) string { return token })
}

func TestRowsThatAreBadAlikeCountTogether(t *testing.T) {
	a, b := newLog(time.Hour), newLog(time.Hour)
	for i, l := range []*Log{a, a, b} {
		_, err := rows.FromNDJSON(schema, fmt.Appendf(nil, "%s{\"n\": \"x%d\"}", strings.Repeat("{}\n", i), i))
		l.Refused(depot, "invalid_request", err)
	}
	body := `{"n": 1}` + "\n"
	for i := range 100 {
		body += fmt.Sprintf("{\"n\": \"y%d\"}\n{\"n\": \"z\"}\n{\"f%[1]d\": 1}\n", i)
	}
	file, err := rows.FromNDJSON(schema, []byte(body), rows.Divert("depot", time.Now()))
	if err != nil {
		t.Fatal(err)
	}
	a.Diverted(depot, file.Bad)
	all := Merge(append(a.Entries(), b.Entries()...))
	if len(all) != 6 {
		t.Fatalf("got %+v", all)
	}
	if e := all[0]; !e.Diverted || e.Count != 200 || e.Record != `{"n": "y0"}` || !strings.HasPrefix(e.Reason, `column "n"`) {
		t.Errorf("the most were %+v", e)
	}
	if e := all[1]; e.Count != 97 || e.Reason != rows.OtherReasons {
		t.Errorf("the rest were %+v", e)
	}
	if e := all[2]; e.Key != (Key{"depot", "scans", all[0].Reason, false}) || e.Count != 3 || e.Record != `{"n": "x2"}` {
		t.Errorf("the refused were %+v", e)
	}
}

func TestAFloodOfReasonsIsBoundedAndHidesNoOtherToken(t *testing.T) {
	l := newLog(time.Hour)
	for i := range 1000 {
		l.Refused(limit.Client{Token: "flooder", Table: fmt.Sprint("t", i)}, "invalid_request", table.Invalidf("%d%100000s", i, ""))
	}
	l.Refused(depot, "overloaded", table.ErrBusy)
	for i := range 1000 {
		l.Refused(limit.Client{Token: fmt.Sprint(i), Table: "scans"}, "overloaded", table.ErrBusy)
	}
	for i := range 1000 {
		l.Refused(limit.Client{Token: fmt.Sprint("more", i), Table: fmt.Sprint("t", i)}, "overloaded", table.ErrBusy)
	}
	counts, total := map[Key]int64{}, int64(0)
	for _, e := range l.Entries() {
		counts[e.Key], total = e.Count, total+e.Count
		if len(e.Reason)+len(e.Error) > 3*maxText {
			t.Errorf("%s has %d bytes", e.Table, len(e.Reason)+len(e.Error))
		}
	}
	if len(counts) > maxShared+2 || total != 3001 || counts[Key{"depot", "scans", "overloaded", false}] != 1 || counts[Key{Others, "scans", "overloaded", false}] < 900 {
		t.Errorf("%d in all: %v", total, counts)
	}
}

func TestNoExampleOutlivesTheDeadlineForErasure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLog(12 * time.Second)
		for i := range 10 {
			_, err := rows.FromNDJSON(schema, fmt.Appendf(nil, `{"n": "customer-%d"}`, i))
			l.Refused(depot, "invalid_request", err)
			time.Sleep(5 * time.Second)
			if held := fmt.Sprint(l.Entries()); strings.Contains(held, fmt.Sprint("customer-", i-1)) || l.Entries()[0].Count != int64(i+1) {
				t.Fatalf("after %d it has %s", i+1, held)
			}
		}
		time.Sleep(3 * time.Second)
		if len(l.Entries()) != 0 {
			t.Errorf("it still has %v", l.Entries())
		}
	})
}

func TestTroubleThatIsOverGivesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLog(time.Hour)
		for i := range 100 {
			l.Refused(limit.Client{Token: fmt.Sprint(i), Table: "scans"}, "unavailable", table.ErrUnavailable)
		}
		if len(l.Entries()) != 1 {
			t.Errorf("a node's own trouble takes %d entries", len(l.Entries()))
		}
		for i := range 100 {
			l.Refused(limit.Client{Token: fmt.Sprint(i), Table: "scans"}, "overloaded", table.ErrBusy)
		}
		time.Sleep(2 * givesWayAfter)
		l.Refused(depot, "overloaded", table.ErrBusy)
		if all := l.Entries(); len(all) != 1 || all[0].Token != depot.Token {
			t.Errorf("it has %v", all)
		}
	})
}

func TestALiveFloodTakesTheLineOfOlderRefusals(t *testing.T) {
	oneToken := func(int) string { return depot.Token }
	manyTokens := func(i int) string { return fmt.Sprint("depot-", i) }
	for name, c := range map[string]struct {
		old, each  int
		ago        time.Duration
		of, floods func(int) string
		wantToken  string
	}{
		"of its token, just before":  {maxPerToken, 1, 0, oneToken, oneToken, depot.Token},
		"of its token, and frequent": {maxPerToken, 5000, 2 * givesWayAfter, oneToken, oneToken, depot.Token},
		"of others, just before":     {2 * maxShared, 1, time.Second, manyTokens, oneToken, depot.Token},
		"when many tokens flood":     {2 * maxShared, 3, time.Second, manyTokens, manyTokens, Others},
	} {
		synctest.Test(t, func(t *testing.T) {
			l, flood := newLog(time.Hour), int64(1000)
			for i := range c.old * c.each {
				l.Refused(limit.Client{Token: c.of(i % c.old), Table: fmt.Sprint("old", i%c.old)}, "overloaded", table.ErrBusy)
			}
			time.Sleep(c.ago)
			for i := range int(flood) {
				l.Refused(limit.Client{Token: c.floods(i), Table: "scans"}, "overloaded", table.ErrBusy)
			}
			all, total := Merge(l.Entries()), int64(0)
			for _, e := range all {
				total += e.Count
			}
			if e := all[0]; e.Token != c.wantToken || e.Table != "scans" || e.Count < flood*9/10 || total != flood+int64(c.old*c.each) || len(all) > maxShared+1 {
				t.Errorf("%s: %d lines have %d in all, and the first is %+v", name, len(all), total, e)
			}
		})
	}
}
