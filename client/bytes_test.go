package client

import (
	"reflect"
	"strings"
	"testing"
)

func TestBytesAreFoundInNestedValuesWithTheirFieldsTypes(t *testing.T) {
	const spelt = "struct<v:map<decimal(9,2),list<struct<`a:b`:string not null,blob:binary>>>,tags:list<string>>"
	type item struct {
		Text []byte `json:"a:b"`
		Blob []byte `json:"blob"`
	}
	paths, got := map[string]bool{}, map[string]string{}
	noteBytes(paths, nil, reflect.ValueOf(map[string]any{"v": map[string][]item{"1.50": {{[]byte("x"), []byte("y")}}}, "tags": [1]any{[]byte("z")}}), 0)
	for joined := range paths {
		path := strings.Split(joined, pathSeparator)
		got[strings.Join(path, "/")] = typeAt(spelt, path)
	}
	if want := map[string]string{"v/1.50/element/a:b": "string", "v/1.50/element/blob": "binary", "tags/element": "string"}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %q", got)
	}
}
