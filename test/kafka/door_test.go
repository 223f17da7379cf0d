// Package kafka tests the Kafka door on real processes. The tests in Go send single requests, to
// make each race happen for certain. Those in Python use real producers: see mk/kafka.mk.
package kafka

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/bench/producer"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

const patience = 30 * time.Second

// site is a cluster with the table "t".
type site struct {
	*testing.T
	*cluster.Cluster
}

func start(t *testing.T, nodes int, env ...string) site {
	t.Parallel()
	s := site{t, cluster.Start(t, up.Config{Nodes: nodes, Env: env})}
	s.call("PUT", "/v1/tables/t", `{"columns": [{"name": "n", "type": "long"}]}`)
	return s
}

func (s site) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s site) call(method, path, body string, header ...string) []byte {
	s.Helper()
	request, _ := http.NewRequest(method, s.Info().NodeURLs()[0]+path, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+s.Info().Token)
	if len(header) > 0 {
		request.Header.Set(header[0], header[1])
	}
	response, err := cluster.Do(http.DefaultClient, request)
	s.must(err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if s.must(err); response.StatusCode >= 300 {
		s.Fatalf("%s %s: %s", method, path, answer)
	}
	return answer
}

func (s site) newToken(name, right string) string {
	var made struct{ Token string }
	s.must(json.Unmarshal(s.call("POST", "/v1/tokens", fmt.Sprintf(`{"name": %q, "right": %q}`, name, right)), &made))
	return made.Token
}

// expectRows demands that the table has exactly these values, in this order.
func (s site) expectRows(want ...int) {
	s.Helper()
	var got []int
	for line := range bytes.Lines(s.call("GET", "/v1/tables/t/rows?where=n.ge.0", "")) {
		var row struct{ N int }
		s.must(json.Unmarshal(line, &row))
		got = append(got, row.N)
	}
	if !slices.Equal(got, want) {
		s.Fatalf("the table has %v, not %v", got, want)
	}
}

// awaitForgetting returns once a keyed write, made now, is no longer known as a duplicate. Its rows are
// then filtered out by expectRows.
func (s site) awaitForgetting() {
	landed := 0
	cluster.Eventually(s.T, 2*patience, func() error {
		time.Sleep(200 * time.Millisecond)
		s.call("POST", "/v1/tables/t/rows", "{}") // names are dropped by checkpoints, which need writes
		if bytes.Contains(s.call("POST", "/v1/tables/t/rows", "{}", "Idempotency-Key", "canary"), []byte(`"duplicate":false`)) {
			landed++
		}
		if landed < 2 {
			return errors.New("the key is remembered")
		}
		return nil
	})
}

func (s site) checkpointed() error {
	history := bytes.TrimSpace(s.call("GET", "/v1/tables/t/versions", ""))
	if !bytes.Contains(history[bytes.LastIndexByte(history, '\n')+1:], []byte("checkpoint")) {
		return errors.New("the newest version is no checkpoint")
	}
	return nil
}

func (s site) versionAt(offset int64) uint64 {
	s.Helper()
	version := s.Caller("node-1", patience).VersionsByOffset(s, "t")[offset]
	if version == 0 {
		s.Fatalf("no write begins at the offset %d", offset)
	}
	return version
}

type client struct {
	site
	conn *producer.Conn
}

func (s site) dial(node int) client {
	conn, err := net.Dial("tcp", s.Info().Role(up.RoleNode)[node].Kafka)
	s.must(err)
	s.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(2 * patience))
	return client{s, producer.New(conn)}
}

func (s site) connectAs(node int, token string) client {
	s.Helper()
	c := s.dial(node)
	s.must(c.conn.SignIn(token))
	return c
}

func (s site) connect(node int) client { return s.connectAs(node, s.Info().Token) }

func (c client) newID() int64 {
	c.Helper()
	id, err := c.conn.NewID()
	c.must(err)
	return id
}

// bad, as the last value, is cut short. That fails its batch, which no record that is whole does.
const bad = -1

func batch(id int64, epoch int16, sequence int32, values ...int) producer.Batch {
	b := producer.Batch{Topic: "t", ID: id, Epoch: epoch, Sequence: sequence, Time: time.Now()}
	for _, n := range values {
		if b.Values = append(b.Values, fmt.Appendf(nil, `{"n":%d}`, n)); n == bad {
			b.Compress = func(records []byte) ([]byte, int16) { return records[:len(records)-1], 0 }
		}
	}
	return b
}

// send sends each batch as a request, without waiting.
func (c client) send(batches ...producer.Batch) client {
	c.Helper()
	for _, b := range batches {
		c.must(c.conn.Send(b.Request(patience)))
	}
	return c
}

// Answers that a test may expect.
var (
	ok        []*kerr.Error
	invalid   = []*kerr.Error{kerr.InvalidRecord}
	sendAgain = []*kerr.Error{kerr.KafkaStorageError}
	retry     = []*kerr.Error{kerr.KafkaStorageError, kerr.RequestTimedOut}
	// With short epochs, a batch that waits for a missing one may be refused when its epoch closes.
	afterGap = []*kerr.Error{kerr.RequestTimedOut, kerr.NotLeaderForPartition}
)

// expect reads one answer for each of its arguments, and returns the last.
func (c client) expect(answers ...[]*kerr.Error) (last kmsg.ProduceResponseTopicPartition) {
	c.Helper()
	for i, want := range answers {
		var err error
		last, err = producer.Answer(c.conn.Receive(&kmsg.ProduceRequest{Version: 8}))
		c.must(err)
		if got := kerr.TypedErrorForCode(last.ErrorCode); (got != nil || want != nil) && !slices.Contains(want, got) {
			c.Fatalf("answer %d is %v, not %v", i+1, got, want)
		}
	}
	return last
}

func (c client) expectClosed(within time.Duration) {
	c.Helper()
	began := time.Now()
	if _, _ = io.Copy(io.Discard, c.conn); time.Since(began) > within {
		c.Fatalf("the connection was open for %v", time.Since(began))
	}
}
