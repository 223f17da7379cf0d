package client

import (
	"cmp"
	"context"
	"encoding"
	"fmt"
	"reflect"
	"regexp"
	"strconv"
	"strings"
)

// JSON spells bytes in base64, which a string column or field would take for the text. Drivers of database/sql give text as bytes.

// pathSeparator joins the names that lead to a value. It is in no name, since it is not UTF-8.
const pathSeparator = "\xff"

// noteBytes adds to paths those of the values in v that JSON spells in base64. path leads to v.
func noteBytes(paths map[string]bool, path []string, v reflect.Value, depth int) {
	within := func(name string, value reflect.Value) {
		if value = held(value); value.IsValid() {
			noteBytes(paths, append(path, name), value, depth+1)
		}
	}
	switch v = held(v); {
	case depth > maxWalk || !v.IsValid():
	case v.Kind() == reflect.Map:
		for key, value := range v.Seq2() {
			within(keyName(key), value)
		}
	case v.Kind() == reflect.Struct:
		for field, value := range v.Fields() {
			if !held(value).IsValid() || field.Tag.Get("json") == "-" {
				continue
			}
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); field.Anonymous && name == "" && held(value).Kind() == reflect.Struct {
				noteBytes(paths, path, value, depth+1)
			} else if field.IsExported() {
				within(cmp.Or(name, field.Name), value)
			}
		}
	case v.Type().Elem().Kind() != reflect.Uint8:
		for _, item := range v.Seq2() {
			within("element", item)
		}
	case v.Kind() == reflect.Slice && v.Len() > 0:
		paths[strings.Join(path, pathSeparator)] = true
	}
}

// keyName spells a map's key as encoding/json does.
func keyName(key reflect.Value) string {
	if key.Kind() != reflect.String && key.CanInterface() && reflect.Indirect(key).IsValid() {
		if own, ok := reflect.TypeAssert[encoding.TextMarshaler](key); ok {
			text, _ := own.MarshalText() // It has just worked for encoding/json.
			return string(text)
		}
	}
	switch {
	case key.CanInt():
		return strconv.FormatInt(key.Int(), 10)
	case key.CanUint():
		return strconv.FormatUint(key.Uint(), 10)
	}
	return key.String()
}

// held returns what is behind pointers and interfaces, or no value if that is nil, holds no others or spells itself.
func held(v reflect.Value) reflect.Value {
	for range maxWalk {
		switch kind := v.Kind(); {
		case kind == reflect.Interface, kind == reflect.Pointer && !spellsItself(v):
			v = v.Elem()
		case (kind == reflect.Slice || kind == reflect.Array || kind == reflect.Map || kind == reflect.Struct) && !spellsItself(v):
			return v
		default:
			return reflect.Value{}
		}
	}
	return reflect.Value{}
}

// checkBytes refuses bytes for a string.
func (c *Client) checkBytes(ctx context.Context, table string, paths map[string]bool) error {
	if len(paths) == 0 {
		return nil
	}
	t, err := c.Columns(ctx, table)
	if err != nil && !unsupported(err) {
		return err
	}
	for joined := range paths {
		path := strings.Split(joined, pathSeparator)
		path[0] = cmp.Or(t.EarlierNames[path[0]], path[0])
		for _, column := range t.Columns {
			if column.Name == path[0] && typeAt(column.Type, path[1:]) == "string" {
				return fmt.Errorf("column %q is a string, and was given bytes: convert them to a string first", strings.Join(path, "."))
			}
		}
	}
	return nil
}

var typeToken = regexp.MustCompile("(?:`[^`]*`)+|decimal\\(\\d+,\\d+\\)|[^`<>,:]+|.")

// typeAt returns the type that a path leads to within one that a node has spelt, or "".
func typeAt(spelt string, path []string) string {
	for _, name := range path {
		spelt = fieldType(spelt, name)
	}
	return strings.TrimSuffix(spelt, " not null")
}

// fieldType returns the type of a struct's field, or of a list's or a map's values whatever the name.
func fieldType(spelt, name string) (found string) {
	depth, field, start := 0, "", 0
	for _, at := range typeToken.FindAllStringIndex(spelt, -1) {
		token, before := spelt[at[0]:at[1]], spelt[start:at[0]]
		if token == "<" {
			depth++
		}
		if depth == 1 && strings.Contains("<:,>", token) {
			if start = at[1]; token == ":" {
				field = before
			} else if field == name || field == "`"+strings.ReplaceAll(name, "`", "``")+"`" || !strings.HasPrefix(spelt, "struct") {
				found = before
			}
		}
		if token == ">" {
			depth--
		}
	}
	return found
}
