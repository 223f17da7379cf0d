package kafka

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/bench/producer"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestAStrangerCanDoNothingAndHoldsLittle(t *testing.T) {
	s := start(t, 1)
	idle := s.dial(0)
	if err := s.dial(0).conn.SignIn("wrong"); err != kerr.SaslAuthenticationFailed { //nolint:errorlint // it is that very value
		t.Errorf("a wrong token got %v", err)
	}
	s.dial(0).send(batch(-1, -1, -1, 1)).expectClosed(5 * time.Second)
	large := s.dial(0)
	large.conn.Write(binary.BigEndian.AppendUint32(nil, 1<<20))
	large.expectClosed(5 * time.Second)
	chatty, asked := s.dial(0), 0
	for err := error(nil); err == nil; asked++ {
		if _, err = chatty.conn.Call(&kmsg.ApiVersionsRequest{}); asked > 2000 {
			t.Fatal("a stranger may ask for ever")
		}
	}
	idle.expectClosed(15 * time.Second)
	s.connectAs(0, s.newToken("reader", "read")).send(batch(-1, -1, -1, 1)).expect([]*kerr.Error{kerr.TopicAuthorizationFailed})
	s.expectRows()
}

func TestRevocationClosesOpenConnections(t *testing.T) {
	s := start(t, 2)
	token := s.newToken("depot", "append")
	idle, slow := s.connectAs(1, token), s.connectAs(1, token)
	idle.send(batch(-1, -1, -1, 1)).expect(ok)
	request := new(kmsg.RequestFormatter).AppendRequest(nil, batch(-1, -1, -1, 2).Request(patience), 3)
	slow.conn.Write(request[:len(request)-1])
	s.call("DELETE", "/v1/tokens/depot", "")
	idle.expectClosed(5 * time.Second)
	slow.conn.Write(request[len(request)-1:])
	slow.expectClosed(5 * time.Second)
	s.expectRows(1)
}

func TestABatchIsBoundedBeforeAndAfterDecompression(t *testing.T) {
	s := start(t, 1, "TURNTABLE_MAX_BODY=1000000")
	c, tooLarge := s.connect(0), []*kerr.Error{kerr.RecordListTooLarge}
	b := batch(-1, -1, -1, 1)
	b.Values[0] = append(b.Values[0], bytes.Repeat([]byte(" "), 1_000_000)...)
	c.send(b).expect(tooLarge)
	encoder, _ := zstd.NewWriter(nil)
	b.Compress = func(records []byte) ([]byte, int16) { return encoder.EncodeAll(records, nil), 4 }
	c.send(b).expect(tooLarge)
	b.Values[0] = b.Values[0][:999_000]
	c.send(b).expect(ok)
	c.conn.Write(binary.BigEndian.AppendUint32(nil, 3_000_000))
	c.expectClosed(5 * time.Second)
	s.expectRows(1)
}

// Java's producer may make the same batch again when it splits one.
func TestAProducerIsAskedOnceToSplitABatchThatHoldsTooMuch(t *testing.T) {
	s := start(t, 1, "TURNTABLE_MAX_BODY=1000000")
	c, split := s.connect(0), []*kerr.Error{kerr.MessageTooLarge}
	encoder, _ := zstd.NewWriter(nil)
	id := c.newID()
	padded := func(sequence int32, values ...int) producer.Batch {
		b := batch(id, 0, sequence, values...)
		for i := range b.Values {
			b.Values[i] = append(b.Values[i], bytes.Repeat([]byte(" "), 600_000)...)
		}
		b.Compress = func(records []byte) ([]byte, int16) { return encoder.EncodeAll(records, nil), 4 }
		return b
	}
	first, second := padded(0, 1, 2), padded(2, 3, 4)
	c.send(first, second).expect(split, sendAgain)
	c.send(padded(0, 1), padded(1, 2), second).expect(ok, ok, split)
	c.send(second).expect(sendAgain)
	c.send(second).expect([]*kerr.Error{kerr.RecordListTooLarge})
	s.expectRows(1, 2)
}

func TestMetadataSpreadsPartitionsOverTheLiveNodes(t *testing.T) {
	s := start(t, 3)
	c := s.connect(0)
	leaders := func(want int) func() error {
		return func() error {
			response, err := c.conn.Call(&kmsg.MetadataRequest{Version: 8, Topics: []kmsg.MetadataRequestTopic{{Topic: new("t")}, {Topic: new("u")}}})
			s.must(err)
			m := response.(*kmsg.MetadataResponse)
			if m.Topics[1].ErrorCode != kerr.UnknownTopicOrPartition.Code {
				t.Fatalf("a missing table has code %d", m.Topics[1].ErrorCode)
			}
			leading := map[int32]bool{}
			for _, p := range m.Topics[0].Partitions {
				if leading[p.Leader] = true; !slices.ContainsFunc(m.Brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == p.Leader }) {
					t.Fatalf("leader %d is no broker", p.Leader)
				}
			}
			if len(m.Brokers) != want || len(leading) != want {
				return fmt.Errorf("%d of %d brokers lead", len(leading), len(m.Brokers))
			}
			return nil
		}
	}
	cluster.Eventually(t, patience, leaders(3))
	s.Kill("node-3")
	cluster.Eventually(t, patience, leaders(2))

	store := s.restartBehindAStoreProxy("node-3")
	cluster.Eventually(t, patience, leaders(3))
	s.connect(2)
	store.Close()
	cluster.Eventually(t, patience, leaders(2))
	if members := bytes.Count(s.call("GET", "/v1/cluster", ""), []byte(`"kafka"`)); members != 3 {
		t.Errorf("there are %d members, which proves nothing", members)
	}
}

// restartBehindAStoreProxy brings a node back with a way to the store that can be closed. It stays a
// member then, but refuses writes.
func (s site) restartBehindAStoreProxy(name string) *httptest.Server {
	endpoint, _ := url.Parse(s.Info().Store.Endpoint)
	store := httptest.NewServer(httputil.NewSingleHostReverseProxy(endpoint))
	s.Cleanup(store.Close)
	part := s.Part(name)
	node := exec.Command(part.Argv[0], append(part.Argv[1:], "--store", store.URL)...)
	node.Env = part.Env
	s.must(node.Start())
	s.Cleanup(func() { node.Process.Kill(); node.Wait() })
	return store
}

func TestBehindALoadBalancerThereIsOneBrokerAndANodeThatRefusesHangsUp(t *testing.T) {
	s := start(t, 3, "TURNTABLE_KAFKA_ADVERTISE=kafka.example.com:9092")
	response, err := s.connect(0).conn.Call(&kmsg.MetadataRequest{Version: 8, Topics: []kmsg.MetadataRequestTopic{{Topic: new("t")}}})
	s.must(err)
	if brokers := response.(*kmsg.MetadataResponse).Brokers; len(brokers) != 1 || brokers[0].Host != "kafka.example.com" || brokers[0].Port != 9092 {
		t.Errorf("the brokers are %v", brokers)
	}
	s.Kill("node-3")
	store := s.restartBehindAStoreProxy("node-3")
	awaitReadyz := func(want int) {
		cluster.Eventually(t, patience, func() error {
			if a := s.Caller("node-3", patience).Call("GET", "/readyz", ""); a.Status != want {
				return errors.New(a.String())
			}
			return nil
		})
	}
	awaitReadyz(200)
	c := s.connect(2)
	c.send(batch(-1, -1, -1, 1)).expect(ok)
	c.send(batch(-1, -1, -1, bad)).expect(invalid)
	store.Close()
	awaitReadyz(503)
	c.send(batch(-1, -1, -1, 2)).expect([]*kerr.Error{kerr.NotLeaderForPartition})
	c.expectClosed(patience)
}

// kafka-go asks for all topics, and never for one by name.
func TestATokenIsShownTheTopicsThatItMayWriteTo(t *testing.T) {
	s := start(t, 1)
	var made struct{ Token string }
	s.must(json.Unmarshal(s.call("POST", "/v1/tokens", `{"name": "depot", "right": "append", "tables": ["u", "v"]}`), &made))
	c := s.connectAs(0, made.Token)
	for i, name := range []string{"u", "v"} {
		s.call("PUT", "/v1/tables/"+name, columns)
		response, err := c.conn.Call(&kmsg.MetadataRequest{Version: 8})
		s.must(err)
		if topics := response.(*kmsg.MetadataResponse).Topics; len(topics) != i+1 || *topics[i].Topic != name {
			t.Errorf("after %s was made, the token is shown %d topics", name, len(topics))
		}
	}
}

func TestExpiryClosesOpenConnections(t *testing.T) {
	s := start(t, 1)
	expires := time.Now().Add(10 * time.Second)
	var made struct{ Token string }
	s.must(json.Unmarshal(s.call("POST", "/v1/tokens", `{"name": "depot", "right": "append", "expires_at": "`+expires.Format(time.RFC3339Nano)+`"}`), &made))
	c := s.connectAs(0, made.Token)
	c.send(batch(-1, -1, -1, 1)).expect(ok)
	c.expectClosed(patience)
	if err := s.dial(0).conn.SignIn(made.Token); err == nil || time.Now().Before(expires) {
		t.Errorf("%v after its expiry, signing in gave %v", time.Since(expires), err)
	}
}

func TestKafkajsIsGivenOneLeaderForAllTopics(t *testing.T) {
	s := start(t, 3)
	s.call("PUT", "/v1/tables/u", `{"columns":[{"name":"n","type":"long"}]}`)
	leading := map[int32]int{}
	for node := range 3 {
		c := s.connect(node)
		var m *kmsg.MetadataResponse
		cluster.Eventually(t, patience, func() error {
			response, err := c.conn.Call(&kmsg.MetadataRequest{Version: 6, Topics: []kmsg.MetadataRequestTopic{{Topic: new("t")}, {Topic: new("u")}}})
			s.must(err)
			if m = response.(*kmsg.MetadataResponse); len(m.Brokers) != 3 {
				return fmt.Errorf("there are %d brokers", len(m.Brokers))
			}
			return nil
		})
		for _, topic := range m.Topics {
			for _, p := range topic.Partitions {
				leading[p.Leader]++
			}
		}
	}
	if len(leading) != 1 {
		t.Errorf("the partitions are led by %v", leading)
	}
}
