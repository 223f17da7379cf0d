package rows

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"unicode/utf8"
)

func FuzzMembersAgreeWithEncodingJSON(f *testing.F) {
	for _, text := range []string{
		`{}`, ` [ ] `, `{"a":`, `["\`, `[1 , "a\\" ,[{"b":"]"}],null]`,
		`{ "\u00e9\n" : "a long text, with \"quotes\" and } in it" , "":{"c":[1,2]}}` + "\r\n",
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		object, array := map[string]any{}, []any{}
		for name, value := range Members([]byte(text)) {
			var decoded any = string(Unquote(value))
			if value[0] != '"' {
				_ = json.Unmarshal(value, &decoded)
			}
			object[string(name)], array = decoded, append(array, decoded)
		}
		var want any
		replaced := !utf8.ValidString(text) || strings.Contains(strings.ToLower(text), `\ud`) // by encoding/json, with U+FFFD
		if json.Unmarshal([]byte(text), &want) != nil || replaced {
			return
		}
		for _, got := range []any{object, array} {
			if reflect.TypeOf(got) == reflect.TypeOf(want) && !reflect.DeepEqual(got, want) {
				t.Errorf("got %v, want %v", got, want)
			}
		}
	})
}
