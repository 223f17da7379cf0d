package client

import (
	"math"
	"reflect"
	"sync"
	"time"
)

// maxPlainDepth leaves deeper values, and cycles, to the full checks.
const maxPlainDepth = 64

// isPlain spares most rows from keepExact and noteBytes, which cost several times as much as encoding.
// It is true only if v has no bytes, no large float and no time whose offset has seconds. It does not look at strings.
func isPlain(v reflect.Value, depth int) bool {
	switch kind := v.Kind(); {
	case depth > maxPlainDepth:
		return false
	case kind == reflect.Interface, kind == reflect.Pointer:
		return isPlain(v.Elem(), depth+1)
	case kind == reflect.Float32:
		return math.Abs(v.Float()) < 1<<24
	case kind == reflect.Float64:
		return math.Abs(v.Float()) < 1<<53
	case kind == reflect.Struct:
		return isPlainStruct(v, depth+1)
	case kind != reflect.Map && kind != reflect.Slice && kind != reflect.Array:
		return true
	case v.Type().Name() != "" && spellsItself(v):
		return true
	case kind == reflect.Map:
		return isPlainMap(v, depth+1)
	case v.Type().Elem().Kind() == reflect.Uint8:
		return kind == reflect.Array || v.Len() == 0
	}
	for i := range v.Len() {
		if !isPlain(v.Index(i), depth+1) {
			return false
		}
	}
	return true
}

func isPlainStruct(v reflect.Value, depth int) bool {
	if v.Type() == reflect.TypeFor[time.Time]() || spellsItself(v) {
		return shiftedTimes(v, 0) == nil
	}
	for _, i := range encodedFields(v.Type()) {
		if !isPlain(v.Field(i), depth) {
			return false
		}
	}
	return true
}

func isPlainMap(v reflect.Value, depth int) bool {
	if v.Type() == reflect.TypeFor[map[string]any]() && v.CanInterface() { // Reflection would copy each entry.
		entries, _ := reflect.TypeAssert[map[string]any](v)
		for _, value := range entries {
			if !isPlain(reflect.ValueOf(value), depth) {
				return false
			}
		}
		return true
	}
	hasTextKeys := v.Type().Key().Kind() == reflect.String
	for entries := v.MapRange(); entries.Next(); {
		if !hasTextKeys && !isPlain(entries.Key(), depth) {
			return false
		}
		if !isPlain(entries.Value(), depth) {
			return false
		}
	}
	return true
}

// fieldsByType has the answers of encodedFields, for as many types as the program has.
var fieldsByType sync.Map

// encodedFields returns the indexes of a struct's fields that encoding/json may spell.
func encodedFields(t reflect.Type) []int {
	if known, ok := fieldsByType.Load(t); ok {
		indexes, _ := known.([]int)
		return indexes
	}
	var indexes []int
	for field := range t.Fields() {
		if isVisible := field.IsExported() || field.Anonymous; isVisible && field.Tag.Get("json") != "-" {
			indexes = append(indexes, field.Index[0])
		}
	}
	fieldsByType.Store(t, indexes)
	return indexes
}
