package kafka

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/turntable-db/turntable/internal/bench/producer"
	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/test/cluster"
)

func to(topic string, b producer.Batch) producer.Batch {
	b.Topic = topic
	return b
}

// insist sends a batch again after each error that producers retry.
func (c client) insist(b producer.Batch) {
	c.Helper()
	cluster.Eventually(c.T, patience, func() error {
		answer, err := producer.Answer(c.conn.Call(b.Request(patience)))
		c.must(err)
		if err = kerr.ErrorForCode(answer.ErrorCode); !kerr.IsRetriable(err) {
			c.must(err)
		}
		return err
	})
}

func (s site) expectText(path, want string) {
	s.Helper()
	if got := strings.Join(strings.Fields(string(s.call("GET", path, ""))), " "); got != want {
		s.Fatalf("%s gives %s, not %s", path, got, want)
	}
}

// The second topic has the name of the table that it leaves.
func TestABatchLandsOnceThoughItsTopicMoves(t *testing.T) {
	for _, topic := range []string{"depot.scans.v1", "t"} {
		t.Run(topic, func(t *testing.T) {
			s := start(t, 2)
			s.call("PUT", "/v1/tables/u", `{"columns": [{"name": "n", "type": "long"}]}`)
			if topic != "t" {
				s.call("PUT", "/v1/topics/"+topic, `{"table": "t"}`)
			}
			c := s.connect(1)
			id := c.newID()
			first, second := to(topic, batch(id, 0, 0, 1)), to(topic, batch(id, 0, 1, 2))
			c.send(first).expect(ok)
			s.call("PUT", "/v1/topics/"+topic, `{"table": "u"}`)
			c.send(to(topic, batch(-1, -1, -1, 7))).expect(ok)
			c = s.connect(1)
			c.insist(first)
			c.insist(second)
			s.call("PUT", "/v1/topics/"+topic, `{"table": "t"}`)
			c.insist(second)
			c.insist(to(topic, batch(id, 0, 2, 3)))
			s.expectRows(1, 3)
			s.expectText("/v1/tables/u/rows", `{"n":7} {"n":2}`)
		})
	}
}

func TestAnotherNodeFinishesAMove(t *testing.T) {
	s := start(t, 3)
	s.call("PUT", "/v1/tables/u", `{"columns": [{"name": "n", "type": "long"}]}`)
	c := s.connect(0)
	id := c.newID()
	first := batch(id, 0, 0, 1)
	c.send(first).expect(ok)
	// This is what a node leaves that dies after the first step.
	direct, err := catalog.Open(catalog.Config{Endpoints: s.Info().Catalog.Endpoints, TLS: s.Trust().ClientTLS()})
	s.must(err)
	defer direct.Close()
	stored, err := direct.SwapTopic(t.Context(), "t", catalog.Topic{Table: "u", Leaving: "t", Changed: time.Now()}, nil)
	if s.must(err); !stored {
		t.Fatal("the topic is not stored")
	}
	s.call("GET", "/v1/topics/t", "")
	c.send(first).expect([]*kerr.Error{kerr.NotLeaderForPartition})
	c.insist(first)
	c.insist(batch(id, 0, 1, 2))
	s.expectRows(1)
	s.expectText("/v1/tables/u/rows", `{"n":2}`)
}

func TestTopicsAreAnAdminsToDefine(t *testing.T) {
	s := start(t, 2)
	admin, c := s.Caller("node-1", patience), s.connect(1)
	const path, body = "/v1/topics/page-views", `{"table": "default.t"}`
	var limited struct{ Token string }
	s.must(json.Unmarshal(s.call("POST", "/v1/tokens", `{"name": "limited", "right": "admin", "tables": ["t"]}`), &limited))
	cluster.NewCaller(s.Info().NodeURLs(), limited.Token, patience).Expect(t, http.StatusForbidden, "PUT", path, body)
	admin.Expect(t, http.StatusNotFound, "PUT", path, `{"table": "misspelt"}`)
	admin.Expect(t, http.StatusBadRequest, "PUT", path, `{}`)
	admin.Expect(t, http.StatusBadRequest, "PUT", "/v1/topics/a%20b", body)
	before := admin.Expect(t, http.StatusOK, "GET", "/v1/cluster", "").Header.Get("Turntable-Revision")
	admin.Expect(t, http.StatusCreated, "PUT", path, body, "Turntable-Revision", before)
	admin.Expect(t, http.StatusOK, "PUT", path, body, "Turntable-Revision", before)
	s.expectText("/v1/topics", `{"topics":[{"name":"page-views","table":"t","evolve":false}]}`)

	// A token's tables count, and not the topic's name.
	s.call("PUT", "/v1/topics/t", `{"table": "other", "evolve": true}`)
	s.connectAs(1, limited.Token).send(to("page-views", batch(-1, -1, -1, 1))).expect(ok)
	s.connectAs(1, limited.Token).send(batch(-1, -1, -1, 2)).expect([]*kerr.Error{kerr.TopicAuthorizationFailed})

	admin.Expect(t, http.StatusOK, "DELETE", path, "")
	c.send(to("page-views", batch(-1, -1, -1, 3))).expect([]*kerr.Error{kerr.UnknownTopicOrPartition})
	admin.Expect(t, http.StatusConflict, "PUT", path, body, "Turntable-Revision", before) // a late copy
	admin.Expect(t, http.StatusNotFound, "DELETE", path, "")
	admin.Expect(t, http.StatusNotFound, "GET", "/v1/tables/other", "")
	s.expectRows(1)
}

func TestATopicThatEvolvesRescuesNewFieldsOfJSON(t *testing.T) {
	s := start(t, 2)
	c, b := s.connect(1), batch(-1, -1, -1, 1)
	c.send(b).expect(ok)
	b.Values = [][]byte{[]byte(`{"n":2,"colour":"red"}`)}
	for table, want := range map[string]string{
		"t":   `{"n":1,"_rescued":null} {"n":2,"_rescued":{"colour":"red"}}`,
		"new": `{"_rescued":{"n":2,"colour":"red"},"_turntable_error":null}`,
	} {
		s.call("PUT", "/v1/topics/"+table, `{"table": "`+table+`", "evolve": true}`)
		c.send(to(table, b)).expect(ok)
		s.expectText("/v1/tables/"+table+"/rows"+map[string]string{"new": "?columns=_rescued,_turntable_error"}[table], want)
	}
}

func TestARecordOfSeveralLinesTakesOneSequenceNumber(t *testing.T) {
	s := start(t, 2)
	c := s.connect(0)
	id := c.newID()
	lines := batch(id, 0, 0, 0)
	lines.Values = [][]byte{[]byte("{\"n\":1}\n{\"n\":\"heavy\"}\r\n\n{\"n\":2}\n")}
	c.send(lines).expect(ok)
	s.Kill("node-1", "node-2")
	s.Restart("node-1", "node-2")
	s.AwaitReady(patience, "node-1", "node-2")
	s.connect(1).insist(batch(id, 0, 1, 3))
	s.connect(0).insist(lines)
	s.expectRows(1, 2, 3)
}
