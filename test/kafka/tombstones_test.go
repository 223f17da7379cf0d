package kafka

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/bench/producer"
)

// keyedBatch takes pairs of a key and a value. An empty value makes a tombstone.
func keyedBatch(topic string, pairs ...string) producer.Batch {
	b := producer.Batch{Topic: topic, ID: -1, Time: time.Now(), Rest: func(i int, r *kmsg.Record) { r.Key = []byte(pairs[2*i]) }}
	for i := 1; i < len(pairs); i += 2 {
		if b.Values = append(b.Values, nil); pairs[i] != "" {
			b.Values[i/2] = []byte(pairs[i])
		}
	}
	return b
}

func (s site) createKeyed(name string, kinds ...string) {
	var columns, key []string
	for i, kind := range kinds {
		columns, key = append(columns, fmt.Sprintf(`{"name": "%c", "type": %q, "required": true}`, 'k'+i, kind)), append(key, fmt.Sprintf(`"%c"`, 'k'+i))
	}
	s.call("PUT", "/v1/tables/"+name, fmt.Sprintf(`{"columns": [%s], "key": [%s]}`, strings.Join(columns, ","), strings.Join(key, ",")))
}

func TestATombstoneRemovesItsRowOrIsRefused(t *testing.T) {
	s := start(t, 1, mockRegistry(t, func(id int) (string, string) {
		schemas := map[int][2]string{
			1: {"AVRO", `"string"`}, 2: {"AVRO", `"long"`}, 3: {"AVRO", `{"type":"record","name":"K","fields":[{"name":"k","type":"long"}]}`},
			4: {"JSON", `{"type":"string"}`}, 5: {"PROTOBUF", `syntax = "proto3"; message K { string k = 1; }`},
		}
		if schema, known := schemas[id]; known {
			return schema[0], schema[1]
		}
		return "AVRO", `{"type":"fixed","name":"F","size":99}`
	}))
	framed := func(id int, body string) string { return string(frame(id)) + body }
	long := func(n int64) string { return string(binary.BigEndian.AppendUint64(nil, uint64(n))) }
	const uuid, otherUUID = `"30313233-3435-3637-3839-616263646566"`, `"00000000-0000-0000-0000-000000000000"`
	for i, x := range []struct {
		kind, key, own, other string // own and other are the keys of two rows, of which the first came with that Kafka key
		removes               bool
	}{
		{"string", "P1", `"P1"`, `"P2"`, true},
		{"string", "", `""`, `"P2"`, true},
		{"string", "42", `"42"`, `"P2"`, true},
		{"string", "{P1", `"{P1"`, `"P2"`, true},
		{"string", `"Pü"`, `"Pü"`, `"P2"`, true},
		{"string", ` {"k": "P1"}`, `"P1"`, `"P2"`, true},
		{"string", framed(1, "\x04P1"), `"P1"`, `"P2"`, true},
		{"string", framed(4, `"P1"`), `"P1"`, `"P2"`, true},
		{"string", framed(5, "\x00\x0a\x02P1"), `"P1"`, `"P2"`, true},
		{"long", "-42", "-42", "1", true},
		{"long", "12345678", "12345678", "1", true},
		{"long", `"42"`, "42", "1", true},
		{"long", long(42), "42", "1", true},
		{"long", long(-1), "-1", "1", true},
		{"long", long(1 << 60), "1152921504606846976", "1", true},
		{"long", framed(2, "\x54"), "42", "1", true},
		{"long", framed(3, "\x80\x80\x01"), "8192", "1", true},
		{"int", "\x00\x00\x00\x2a", "42", "1", true},
		{"int", "1234", "1234", "825373492", true},
		{"int", "ABCD", "1094861636", "1", true},
		{"long", "ABCDEFGH", "4702394921427289928", "1", true},
		{"uuid", strings.Trim(uuid, `"`), uuid, otherUUID, true},
		{"uuid", "0123456789abcdef", uuid, otherUUID, true},
		{"binary", "\x00\xff\x00\xff\x00\xff", `"AP8A/wD/"`, `"AA=="`, true},
		{"boolean", "true", "true", "false", true},
		{"date", "2027-01-05", `"2027-01-05"`, `"2027-01-06"`, true},
		{"decimal(5,2)", "1.5", `"1.50"`, `"2.00"`, true},

		{"string", "parcel:P1", `"P1"`, `"P2"`, false},
		{"string", "P2", `"P1"`, `"P2"`, false},
		{"string", `"P1"`, `"\"P1\""`, `"P1"`, false},
		{"string", long(42), `"42"`, `"P2"`, false},
		{"string", "\xff", `"P1"`, `"P2"`, false},
		{"string", `{"parcel":"P1"}`, `"P1"`, `"P2"`, false},
		{"string", `{"schema":{"type":"string"},"payload":"P1"}`, `"P1"`, `"P2"`, false},
		{"string", framed(2, "\x54"), `"42"`, `"P2"`, false},
		{"long", "P1", "1", "2", false},
		{"long", framed(2, "\x80\x80\x01"), "41975809", "8192", false},
		{"long", framed(3, "\x80\x80\x01"), "58753025", "8192", false},
		{"int", "1234", "825373492", "1234", false},
		{"int", "P123", "123", "1345401395", false},
		{"int", long(1 << 40), "1", "0", false},
	} {
		own, other := `{"k":`+x.own+`}`, `{"k":`+x.other+`}`
		answer, left := ok, other
		if !x.removes {
			answer, left = invalid, other+" "+own
		}
		apart, together, c := fmt.Sprint("apart", i), fmt.Sprint("together", i), s.connect(0)
		t.Logf("%+q", x.key)
		s.createKeyed(apart, x.kind)
		c.send(keyedBatch(apart, other, other, x.key, own), keyedBatch(apart, x.key, "")).expect(ok, answer)
		s.expectText("/v1/tables/"+apart+"/rows", left)
		s.expectText("/v1/tables/"+apart+"/rejects", "")

		s.createKeyed(together, x.kind)
		if c.send(keyedBatch(together, other, other, x.key, own, x.key, "")).expect(answer); !x.removes {
			left = ""
		}
		s.expectText("/v1/tables/"+together+"/rows", left)
	}
}

func TestOneValueIsNoKeyOfTwoColumns(t *testing.T) {
	s := start(t, 1)
	s.createKeyed("pairs", "string", "long")
	const row = `{"k":"P1","l":1}`
	c := s.connect(0)
	c.send(keyedBatch("pairs", "P1", row)).expect(ok)
	c.send(keyedBatch("pairs", "P1", "")).expect(invalid)
	s.expectText("/v1/tables/pairs/rows", row)
	c.send(keyedBatch("pairs", row, "")).expect(ok)
	s.expectText("/v1/tables/pairs/rows", "")
}

func TestWithoutAnswersABadTombstoneIsARejectAndItsBatchLands(t *testing.T) {
	s := start(t, 1)
	s.createKeyed("k", "string")
	c := s.connect(0)
	for _, b := range []producer.Batch{keyedBatch("k", "P0", `{"k":"P0"}`, "P0", ""), keyedBatch("k", "P2", `{"k":"P1"}`, "other", `{"k":"P2"}`, "P2", "")} {
		silent := b.Request(patience)
		silent.Acks = 0
		s.must(c.conn.Send(silent))
	}
	s.awaitBody("/v1/tables/k/rejects", func(body string) bool { return strings.Count(body, "\n") == 1 })
	s.expectText("/v1/tables/k/rows", `{"k":"P1"} {"k":"P2"}`)
}

// A topic of orders that is keyed by customers' numbers. No row has come with the key 42, so none shows what that one means.
func TestATombstoneForSomethingElseRemovesNoRow(t *testing.T) {
	s := start(t, 1)
	const order, otherOrder = `{"k":42}`, `{"k":43}`
	var wellKeyed []string
	for k := 1000; k < 1500; k++ {
		wellKeyed = append(wellKeyed, fmt.Sprint(k), fmt.Sprintf(`{"k":%d}`, k))
	}
	for i, x := range []struct {
		overHTTP      bool     // That is how order 42 comes.
		before, along []string // the records of an earlier batch, and of the tombstone's own
		removes       bool
	}{
		{false, []string{"7", order}, nil, false},
		{false, append(wellKeyed, "7", order), nil, false},
		{true, []string{"7", otherOrder}, nil, false},
		{true, nil, []string{"7", otherOrder}, false},

		{true, nil, nil, true},
		{true, wellKeyed, []string{"", otherOrder}, true},
		{false, []string{order, order, "no number", otherOrder}, nil, true},
		{false, []string{"7", otherOrder, "42", order}, nil, true},
	} {
		name, c := fmt.Sprint("orders", i), s.connect(0)
		t.Log(name)
		if s.createKeyed(name, "long"); x.overHTTP {
			s.call("POST", "/v1/tables/"+name+"/rows", order)
		}
		if x.before != nil {
			c.send(keyedBatch(name, x.before...)).expect(ok)
		}
		answer, left := ok, ""
		if !x.removes {
			answer, left = invalid, order
		}
		c.send(keyedBatch(name, append(x.along, "42", "")...)).expect(answer)
		s.expectText("/v1/tables/"+name+"/rows?where=k.eq.42", left)
	}
}
