package kafka

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/server/refusals"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestTheStatusShowsWhatBothDoorsRefuseAndDivert(t *testing.T) {
	s := start(t, 2)
	token := s.newToken("depot", "append")
	c := s.connectAs(1, token)
	mixed := batch(c.newID(), 0, 0, 1, 2, 3)
	mixed.Values[0], mixed.Values[2] = []byte(`{"n":"heavy"}`), []byte(`{"n":"light"}`)
	c.send(mixed).expect(ok)
	c.send(mixed).expect(ok) // A repeat diverts nothing.
	c.send(batch(-1, -1, -1, bad)).expect(invalid)
	s.dial(1).conn.SignIn("wrong")
	depot := cluster.NewCaller(s.Info().NodeURLs(), token, patience)
	for range 2 {
		depot.Expect(t, 200, "POST", "/v1/tables/t/rows?bad_rows=divert", `{"n":"odd"}`, "Idempotency-Key", "k")
		depot.Expect(t, 404, "POST", "/v1/tables/u/rows", `{}`)
	}
	depot.Expect(t, 403, "GET", "/v1/status", "")
	var made struct{ Token string }
	s.must(json.Unmarshal(s.call("POST", "/v1/tokens", `{"name": "other", "right": "admin", "tables": ["u"]}`), &made))
	cluster.NewCaller(s.Info().NodeURLs(), made.Token, patience).Expect(t, 403, "GET", "/v1/status", "")

	cluster.Eventually(t, patience, func() error {
		var status struct{ Refusals []refusals.Entry }
		s.must(json.Unmarshal(s.call("GET", "/v1/status", ""), &status))
		var got []string
		for _, e := range status.Refusals {
			got = append(got, fmt.Sprintf("%d %s/%s %v %s", e.Count, e.Token, e.Table, e.Diverted, e.Record))
		}
		if want := []string{`3 depot/t true {"n":"odd"}`, "2 depot/u false ", "1 / false ", "1 depot/t false "}; !slices.Equal(got, want) {
			return fmt.Errorf("it shows %+v", status.Refusals)
		}
		return nil
	})
}
