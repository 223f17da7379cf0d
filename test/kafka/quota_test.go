package kafka

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/test/cluster"
)

func TestAQuotaHoldsOnEveryNodeAndAtEveryDoor(t *testing.T) {
	s := start(t, 2)
	urls := s.Info().NodeURLs()
	for _, quota := range []string{`{}`, `{"bytes_per_second": 0}`, `{"bytes_per_second": -1}`, `{"bytes_per_second": 1, "rows": 1}`} {
		s.Caller("node-1", patience).Expect(t, 400, "POST", "/v1/tokens", `{"name": "slip", "right": "append", "quota": `+quota+`}`)
	}
	var single struct{ Token string }
	var array [1]struct{ Token string }
	s.must(json.Unmarshal(s.call("POST", "/v1/tokens", `{"name": "http", "right": "append", "quota": {"bytes_per_second": 1000}}`), &single))
	s.must(json.Unmarshal(s.call("POST", "/v1/tokens", `[{"name": "kafka", "right": "append", "quota": {"bytes_per_second": 1000}}]`), &array))
	if list := string(s.call("GET", "/v1/tokens?limit=2", "")); strings.Count(list, `"quota":{"bytes_per_second":1000}`) != 2 {
		t.Errorf("the list is %s", list)
	}

	depot := cluster.NewCaller(urls, single.Token, patience)
	depot.At(urls[0]).Expect(t, 200, "POST", "/v1/tables/t/rows", `{"n":0}`+strings.Repeat(" ", 600_000))
	cluster.Eventually(t, patience, func() error {
		a := depot.At(urls[1]).Call("POST", "/v1/tables/t/rows", `{}`)
		if wait, _ := strconv.Atoi(a.Header.Get("Retry-After")); a.Status != 429 || wait < 300 || wait > 600 {
			return fmt.Errorf("the other node says %v, with Retry-After %d", a, wait)
		}
		return nil
	})
	for range urls {
		depot.Expect(t, 429, "POST", "/v1/tables/t/rows", `{"n":98}`)
	}
	if a := depot.Expect(t, 200, "POST", "/v1/writes", `{"_turntable_write": {"table": "t"}}`+"\n"+`{"n":99}`); !strings.Contains(a.Body, `"status":429,"code":"quota_exceeded"`) {
		t.Errorf("one of many writes got %v", a)
	}

	c, began := s.connectAs(1, array[0].Token), time.Now()
	id := c.newID()
	for i := range 4 {
		b := batch(id, 0, int32(i), i+1)
		b.Values[0] = append(b.Values[0], strings.Repeat(" ", 3000)...)
		c.send(b)
	}
	c.expect(ok, ok, ok)
	last, err := c.conn.Receive(&kmsg.ProduceRequest{Version: 8})
	if s.must(err); time.Since(began) < 4*time.Second || last.(*kmsg.ProduceResponse).ThrottleMillis == 0 {
		t.Errorf("12 s of the quota took %v, and ended with %+v", time.Since(began), last)
	}
	s.expectRows(0, 1, 2, 3, 4)
}
