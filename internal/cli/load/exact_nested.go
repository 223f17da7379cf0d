package load

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"sync"

	"github.com/turntable-db/turntable/internal/table"
)

func isNested(kind string) bool { return strings.HasSuffix(kind, ">") }

// parsedTypes has a table.Type for each nested column that this load checks.
var parsedTypes sync.Map

// checkNestedKept is checkKept for each value within some JSON. It passes over what a node will refuse.
func checkNestedKept(name, kind string, text []byte) error {
	parsed, known := parsedTypes.Load(kind)
	if !known {
		parsed, _ = table.ParseType(kind) // A node has spelt it.
		parsedTypes.Store(kind, parsed)
	}
	var v any
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	_ = decoder.Decode(&v)
	t, _ := parsed.(table.Type)
	return checkWithin(name, t, v)
}

func checkWithin(name string, t table.Type, v any) (err error) {
	check := func(field int, inner any) {
		if field >= 0 {
			err = cmp.Or(err, checkWithin(name+"."+t.Fields()[field].Name, t.Fields()[field].Type, inner))
		}
	}
	switch v := v.(type) {
	case []any:
		for _, element := range v {
			check(len(t.Fields())-1, element)
		}
	case map[string]any:
		for key, inner := range v {
			if t.Primitive == table.Map {
				key = "value"
			}
			check(t.Fields().Index(key), inner)
		}
	case string, json.Number:
		if !t.IsNested() && mayRound(t.String()) {
			return checkKept(name, t.String(), fmt.Append(nil, v))
		}
	}
	return err
}
