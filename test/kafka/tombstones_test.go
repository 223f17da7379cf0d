package kafka

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/bench/producer"
	"github.com/turntable-db/turntable/test/cluster"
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

// spell states how the keys of a table's own topic are spelled.
func (s site) spell(name, keys string) {
	s.call("PUT", "/v1/topics/"+name, fmt.Sprintf(`{"table": %q, "keys": %q}`, name, keys))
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
	// Each key is tried in every spelling. It removes its own row in those that are listed, and in no other does it remove any.
	for i, x := range []struct {
		kind, key, own, other string // own and other are the keys of two rows, of which the first came with that Kafka key
		spellings             string // "-" stands for an unstated one
	}{
		{"string", "P1", `"P1"`, `"P2"`, "text"},
		{"string", "", `""`, `"P2"`, "text"},
		{"string", "42", `"42"`, `"P2"`, "text json"},
		{"string", "{P1", `"{P1"`, `"P2"`, "text"},
		{"string", `"Pü"`, `"Pü"`, `"P2"`, "json"},
		{"string", `"P1"`, `"\"P1\""`, `"P1"`, "text"},
		{"string", ` {"k": "P1"}`, `"P1"`, `"P2"`, "- object"},
		{"string", framed(1, "\x04P1"), `"P1"`, `"P2"`, "framed"},
		{"string", framed(4, `"P1"`), `"P1"`, `"P2"`, "framed"},
		{"string", framed(5, "\x00\x0a\x02P1"), `"P1"`, `"P2"`, "- object framed"},
		{"long", "-42", "-42", "1", "text json"},
		{"long", "12345678", "12345678", "1", "text json"},
		{"long", `"42"`, "42", "1", "json"},
		{"long", long(42), "42", "1", "binary"},
		{"long", long(-1), "-1", "1", "binary"},
		{"long", long(1 << 60), "1152921504606846976", "1", "binary"},
		{"long", framed(2, "\x54"), "42", "1", "framed"},
		{"long", framed(3, "\x54"), "42", "1", "- object framed"},
		{"long", framed(3, "\x80\x80\x01"), "8192", "1", "object framed"},
		{"long", framed(2, "\x80\x80\x01"), "41975809", "8192", "binary"},
		{"long", framed(3, "\x80\x80\x01"), "58753025", "8192", "binary"},
		{"int", "\x00\x00\x00\x2a", "42", "1", "binary"},
		{"int", "1234", "1234", "825373492", "text json"},
		{"int", "1234", "825373492", "1234", "binary"},
		{"int", "ABCD", "1094861636", "1", "binary"},
		{"long", "ABCDEFGH", "4702394921427289928", "1", "binary"},
		{"uuid", strings.Trim(uuid, `"`), uuid, otherUUID, "text"},
		{"uuid", "0123456789abcdef", uuid, otherUUID, "binary"},
		{"binary", "\x00\xff\x00\xff\x00\xff", `"AP8A/wD/"`, `"AA=="`, "binary"},
		{"boolean", "true", "true", "false", "text json"},
		{"date", "2027-01-05", `"2027-01-05"`, `"2027-01-06"`, "text"},
		{"decimal(5,2)", "1.5", `"1.50"`, `"2.00"`, "text json"},

		{"string", "parcel:P1", `"P1"`, `"P2"`, ""},
		{"string", "P2", `"P1"`, `"P2"`, ""},
		{"string", `{"k":"P2"}`, `"P1"`, `"P2"`, ""},
		{"string", long(42), `"42"`, `"P2"`, ""},
		{"string", "\xff", `"P1"`, `"P2"`, ""},
		{"string", `{"parcel":"P1"}`, `"P1"`, `"P2"`, ""},
		{"string", `{"schema":{"type":"string"},"payload":"P1"}`, `"P1"`, `"P2"`, ""},
		{"string", framed(2, "\x54"), `"42"`, `"P2"`, ""},
		{"long", "P1", "1", "2", ""},
		{"long", framed(3, "\x54"), "1", "42", ""},
		{"int", "P123", "123", "1345401395", ""},
		{"int", long(1 << 40), "1", "0", ""},
	} {
		own, other, c := `{"k":`+x.own+`}`, `{"k":`+x.other+`}`, s.connect(0)
		for j, spelling := range []string{"-", "object", "text", "json", "binary", "framed", "none"} {
			name := fmt.Sprintf("t%d_%d", i, j)
			if s.createKeyed(name, x.kind); spelling != "-" {
				s.spell(name, spelling)
			}
			s.call("POST", "/v1/tables/"+name+"/rows", other)
			t.Logf("%+q as %s", x.key, spelling)
			if slices.Contains(strings.Fields(x.spellings), spelling) {
				c.send(keyedBatch(name, x.key, own), keyedBatch(name, x.key, ""), keyedBatch(name, x.key, own, x.key, "")).expect(ok, ok, ok)
				s.expectText("/v1/tables/"+name+"/rows", other)
				s.expectText("/v1/tables/"+name+"/rejects", "")
				continue
			}
			// Only a stated spelling refuses a record with a value, and it never takes both that and its tombstone.
			c.send(keyedBatch(name, x.key, own, x.key, "")).expect(invalid)
			s.expectText("/v1/tables/"+name+"/rows", other)
			if spelling == "-" || spelling == "none" {
				c.send(keyedBatch(name, x.key, own)).expect(ok)
				c.send(keyedBatch(name, x.key, "")).expect(invalid)
				s.expectText("/v1/tables/"+name+"/rows", other+" "+own)
			}
			s.expectText("/v1/tables/"+name+"/rejects", "")
		}
	}
}

func TestOneValueIsNoKeyOfTwoColumns(t *testing.T) {
	s := start(t, 1)
	s.createKeyed("pairs", "string", "long")
	s.spell("pairs", "text")
	const row = `{"k":"P1","l":1}`
	c := s.connect(0)
	c.send(keyedBatch("pairs", "P1", row)).expect(ok)
	c.send(keyedBatch("pairs", "P1", "")).expect(invalid)
	s.expectText("/v1/tables/pairs/rows", row)
	s.spell("pairs", "object")
	c.send(keyedBatch("pairs", row, "")).expect(ok)
	s.expectText("/v1/tables/pairs/rows", "")
}

func TestWithoutAnswersABadTombstoneIsARejectAndItsBatchLands(t *testing.T) {
	s := start(t, 1)
	s.createKeyed("k", "string")
	s.spell("k", "json")
	c := s.connect(0)
	for _, b := range []producer.Batch{
		keyedBatch("k", `"P0"`, `{"k":"P0"}`, `"P0"`, ""),
		keyedBatch("k", "P2", `{"k":"P1"}`, "other", `{"k":"P2"}`, "P2", ""),
		keyedBatch("k", `"P3"`, `{"k":"P4"}`, `"P5"`, `{"k":"P5"}`),
	} {
		silent := b.Request(patience)
		silent.Acks = 0
		s.must(c.conn.Send(silent))
	}
	s.awaitBody("/v1/tables/k/rejects", func(body string) bool { return strings.Count(body, "\n") == 2 })
	s.expectText("/v1/tables/k/rows", `{"k":"P1"} {"k":"P2"} {"k":"P5"}`)
}

// Orders that are keyed by their customers land. From the first on, no node takes a tombstone of that topic until an admin says so.
func TestATombstoneForSomethingElseRemovesNoRow(t *testing.T) {
	s := start(t, 2)
	const order, otherOrder, rows = `{"k":42}`, `{"k":43}`, "/v1/tables/orders/rows"
	s.createKeyed("orders", "long")
	s.call("PUT", "/v1/topics/sound", `{"table": "orders"}`)
	s.call("POST", rows, order)
	first, second := s.connect(0), s.connect(1)
	second.conn.SetClientID("second")
	second.send(keyedBatch("orders", "42", "")).expect(invalid)
	second.send(keyedBatch("orders", `{"k":1}`, "")).expect(ok) // That node has now read the topics.

	first.send(keyedBatch("orders", `{"k":7}`, otherOrder)).expect(ok)
	second.send(keyedBatch("orders", order, "")).expect(invalid)
	s.expectText(rows, order+" "+otherOrder)
	second.send(keyedBatch("sound", otherOrder, "")).expect(ok)

	s.call("PUT", "/v1/topics/orders", `{"table": "orders"}`)
	s.call("DELETE", "/v1/topics/orders", "")
	first.send(keyedBatch("orders", order, "")).expect(invalid)
	s.expectText(rows, order)

	s.spell("orders", "object")
	first.send(keyedBatch("orders", `{"k":7}`, otherOrder)).expect(invalid)
	first.send(keyedBatch("orders", order, otherOrder+"\n"+order)).expect(invalid)
	second.send(keyedBatch("orders", order, "")).expect(ok)
	s.expectText(rows, "")
	cluster.NewCaller(s.Info().NodeURLs(), s.Info().Token, patience).Expect(t, http.StatusBadRequest, "PUT", "/v1/topics/orders", `{"table": "orders", "keys": "guess"}`)
}
