package kafka

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// confinedToSeven signs in with an admin's token that has only the rows whose n is 7.
func (s site) confinedToSeven() client {
	var made struct{ Token string }
	s.must(json.Unmarshal(s.call("POST", "/v1/tokens", `{"name": "seven", "right": "admin", "where": {"column": "n", "value": "7"}}`), &made))
	return s.connectAs(0, made.Token)
}

func TestAConfinedTokenProducesOnlyItsOwnRows(t *testing.T) {
	s := start(t, 1)
	s.call("POST", "/v1/tables/t/rows", `{"n":1}`)
	c := s.confinedToSeven()
	id := c.newID()
	for range 2 {
		if answer := c.send(batch(id, 0, 0, 7, 7)).expect(ok); answer.BaseOffset != -1 {
			t.Errorf("the offset %d counts the others' rows", answer.BaseOffset)
		}
	}
	c.send(batch(id, 0, 2, 7, 8)).expect(invalid)
	c.send(batch(id, 0, 2, 7)).expect(ok) // as Java's producer goes on

	s.call("PUT", "/v1/tables/bytes", `{"columns": [{"name": "n", "type": "long"}, {"name": "_turntable_value", "type": "binary"}]}`)
	s.call("PUT", "/v1/tables/keyed", `{"columns": [{"name": "n", "type": "long", "required": true}], "key": ["n"]}`)
	s.call("PUT", "/v1/topics/grows", `{"table": "t", "evolve": true}`)
	s.call("PUT", "/v1/topics/events", `{"table": "keyed", "envelope": "debezium"}`)
	for _, topic := range []string{"t", "bytes", "keyed", "grows", "events"} {
		for _, value := range [][]byte{[]byte(`{"n":8}`), []byte(`{}`), []byte(`no row`), []byte(`{"n":7,"new":1}`), []byte("{\"n\":7}\n{\"n\":8}"), nil} {
			b := batch(-1, -1, -1)
			b.Topic, b.Values = topic, [][]byte{value}
			c.send(b).expect(invalid)
		}
	}
	s.expectRows(1, 7, 7, 7)
	for _, path := range []string{"t/rejects", "bytes/rows", "keyed/rejects"} {
		if left := s.call("GET", "/v1/tables/"+path, ""); len(left) > 0 {
			t.Errorf("%s has %s", path, left)
		}
	}
	if description := s.call("GET", "/v1/tables/t", ""); strings.Contains(string(description), "rescue") {
		t.Errorf("the table has evolved: %s", description)
	}
}

func TestEveryOtherRequestRefusesAConfinedToken(t *testing.T) {
	s := start(t, 1)
	s.call("POST", "/v1/tables/t/rows", `{"n":1}`)
	admin, c := s.connect(0), s.confinedToSeven()
	admin.must(admin.commit(outsider("t"), 0))
	for _, offered := range ask[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{}).ApiKeys {
		switch key := kmsg.Key(offered.ApiKey); key {
		case kmsg.Produce, kmsg.Metadata, kmsg.InitProducerID, kmsg.ApiVersions, kmsg.SASLHandshake, kmsg.SASLAuthenticate:
		default:
			q := key.Request()
			q.SetVersion(offered.MaxVersion)
			aboutT(reflect.ValueOf(q).Elem())
			answer, _ := json.Marshal(ask[kmsg.Response](c, q))
			refusedWith := func(code *kerr.Error) bool {
				return strings.Contains(string(answer), fmt.Sprintf(`"ErrorCode":%d,`, code.Code))
			}
			if !refusedWith(kerr.TopicAuthorizationFailed) && !refusedWith(kerr.GroupAuthorizationFailed) {
				t.Errorf("%s is answered with %s", key.Name(), answer)
			}
		}
	}
	s.expectRows(1)
}

// aboutT gives each list in a request one item, and has every name be "t".
func aboutT(v reflect.Value) {
	switch v.Kind() {
	case reflect.String:
		v.SetString("t")
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		aboutT(v.Index(0))
	case reflect.Struct:
		for field, value := range v.Fields() {
			switch {
			case field.Name == "ResourceType":
				value.SetInt(int64(kmsg.ConfigResourceTypeTopic))
			case strings.HasSuffix(field.Name, "TimeoutMillis"):
				value.SetInt(10_000)
			case field.IsExported():
				aboutT(value)
			}
		}
	default:
	}
}
