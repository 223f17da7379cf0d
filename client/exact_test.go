package client

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

type town struct{ name string }

func (t town) MarshalText() ([]byte, error) { return []byte(t.name), nil }

func TestAppendSendsEachValueAsItIsOrRefuses(t *testing.T) {
	sent := make(chan string, 1)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); r.Method == http.MethodPost {
			sent <- strings.TrimSpace(string(body))
		}
		_, _ = io.WriteString(w, `{}`)
	}))
	defer node.Close()
	c, _ := New(Config{URLs: []string{node.URL}, Token: "token"})
	type row = map[string]any
	for want, r := range map[string]row{
		"row 1: the string \"M\\xfcller\" is not valid UTF-8":  {"a": []struct{ Name string }{{"M\xfcller"}}},
		"row 1: the string \"\\xfc\" is not valid UTF-8":       {"\xfc": 1},
		`{"a":"\ufffd","b":"\\ufffd"}`:                         {"a": json.RawMessage(`"\ufffd"`), "b": `\ufffd`},
		`{"a":-1152921504606846976,"b":"1152921504606847000"}`: {"a": -float64(1 << 60), "b": "1152921504606847000"},
		`{"a":1073741952,"b":0.1,"c":100000000}`:               {"a": float32(1073741952), "b": float32(0.1), "c": 1e8},
		"row 1: JSON spells both":                              {"a": float32(1073741952), "b": 1073742000},
		"row 1: JSON spells both the float 123456792":          {"a": float32(123456790), "b": json.RawMessage(`{"n":123456790}`)},
		"row 1: JSON spells both the float 123456832":          {"a": float32(123456830), "b": json.Number("123456830")},
		`{"a":1073741952,"b":[-1073741952]}`:                   {"a": float32(1073741952), "b": []float32{-1073741952}},
		"row 1: the string \"K\\xf6ln\" is not valid UTF-8":    {"a": town{"K\xf6ln"}},
	} {
		var got string
		if _, err := Append(t.Context(), c, "t", []row{r}); err != nil {
			got = err.Error()
		} else {
			got = <-sent
		}
		if !strings.HasPrefix(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestAppendRefusesBytesForAStringAndAnOffsetWithSeconds(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"columns":[{"name":"s","type":"string"},{"name":"b","type":"binary"}],"earlier_names":{"Old":"s"}}`)
	}))
	defer node.Close()
	c, _ := New(Config{URLs: []string{node.URL}, Token: "token"})
	type row = map[string]any
	type tagged struct {
		Text *[]byte `json:"s,omitempty"`
	}
	text, monrovia := []byte("York"), time.Date(1970, 1, 1, 0, 0, 0, 0, time.FixedZone("MMT", -2670))
	for want, rows := range map[string][]any{
		"was given bytes": {row{"s": text}, tagged{&text}, &struct{ *tagged }{&tagged{&text}}, struct{ Old any }{text}},
		"-00:44:30":       {row{"at": monrovia}, struct{ At *time.Time }{&monrovia}},
		"<nil>": {
			row{"b": text, "at": monrovia.UTC(), "none": (*time.Time)(nil)}, row{"s": json.RawMessage(`"York"`)}, row{"s": []byte(nil)},
			row{"nested": row{"s": text}}, struct{ *tagged }{}, struct{ s []byte }{text},
		},
	} {
		for _, r := range rows {
			if _, err := Append(t.Context(), c, "t", []any{r}); !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("%v gave %v, want %s", r, err, want)
			}
		}
	}
}

func TestInListsEachValueAsItIsOrRefuses(t *testing.T) {
	for want, values := range map[string][]any{
		"c.in.[1152921504606846976,1073741952,0.1]": {float64(1 << 60), float32(1073741952), float32(0.1)},
		"not valid UTF-8": {"York", "M\xfcller"},
		"-00:44:30":       {time.Date(1970, 1, 1, 0, 0, 0, 0, time.FixedZone("MMT", -2670))},
		"c.in.[]<nil>":    nil,
	} {
		if filter, err := In("c", values...); !strings.Contains(fmt.Sprintf("%s%v", filter, err), want) {
			t.Errorf("%q gave %q and %v, want %s", values, filter, err, want)
		}
	}
}
