package client

import (
	"bytes"
	"encoding"
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// encoding/json changes four kinds of value in ways that no node can notice. It replaces invalid UTF-8. It fills a large
// float up with zeros: 2^60 becomes 1152921504606847000. It drops the seconds of a zone's offset, which old times have.
// And it spells bytes in base64, which a string column would take for the text.

// token matches a string or a number of valid JSON.
var token = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|[0-9][-+.0-9eE]*`)

// keepExact refuses or corrects the line that body has from start on, which is row's.
func keepExact(body *bytes.Buffer, start int, row any) error {
	line := body.Bytes()[start:]
	replaced := hasReplacement(line)
	found := findings{floats: map[string]*filledUp{}}
	found.walk(reflect.ValueOf(row), 0)
	if replaced && found.invalid != "" {
		return fmt.Errorf("the string %.40q is not valid UTF-8", found.invalid)
	}
	for _, t := range found.shifted {
		if bytes.Contains(line, []byte(t.Format("2006-01-02T15:04:05"))) { // A type that holds it may have spelt it in UTC.
			return fmt.Errorf("JSON would drop the seconds of the offset in %s: give the time in UTC", t.Format("2006-01-02T15:04:05Z07:00:00"))
		}
	}
	if len(found.floats) == 0 {
		return nil
	}
	var err error
	line = token.ReplaceAllFunc(line, func(text []byte) []byte {
		float := found.floats[string(text)]
		if float == nil {
			return text
		}
		// Counting also finds the numbers that the walk cannot see, such as those in a json.RawMessage.
		if float.count--; float.count < 0 {
			err = fmt.Errorf("JSON spells both the float %s and another of its numbers as %s: give the float as an integer", float.exact, text)
		}
		return []byte(float.exact)
	})
	body.Truncate(start)
	body.Write(line)
	return err
}

func hasReplacement(line []byte) bool { return bytes.Contains(line, []byte(`\ufffd`)) }

// findings are what a row holds. Numbers are without their signs, unless they are in quotes.
type findings struct {
	invalid string               // a string that is not UTF-8
	shifted []time.Time          // the times whose offsets have seconds
	floats  map[string]*filledUp // by how JSON spells them
}

// filledUp is a float that JSON fills up with zeros.
type filledUp struct {
	exact string // all its digits
	count int    // how often the row has it
}

// maxWalk ends a cycle among fields that encoding/json has left out, such as those that others hide.
const maxWalk = 1024

func (f *findings) walk(v reflect.Value, depth int) {
	if !v.IsValid() || depth > maxWalk {
		return
	}
	switch kind := v.Kind(); {
	case kind == reflect.Interface:
		f.walk(v.Elem(), depth+1)
	case spellsItself(v):
		f.shifted = append(f.shifted, shiftedTimes(v, 0)...)
		if text := ownText(v); !utf8.Valid(text) {
			f.invalid = string(text)
		}
	case kind == reflect.String && !utf8.ValidString(v.String()):
		f.invalid = v.String()
	case v.CanFloat():
		f.addFloat(math.Abs(v.Float()), v.Type().Bits(), "")
	case kind == reflect.Pointer:
		f.walk(v.Elem(), depth+1)
	case kind == reflect.Struct:
		for _, i := range encodedFields(v.Type()) {
			f.walkField(v.Field(i), v.Type().Field(i).Tag, depth+1)
		}
	case kind == reflect.Map:
		for key, value := range v.Seq2() {
			f.walk(key, depth+1)
			f.walk(value, depth+1)
		}
	case (kind == reflect.Slice || kind == reflect.Array) && v.Type().Elem().Kind() != reflect.Uint8:
		for _, item := range v.Seq2() {
			f.walk(item, depth+1)
		}
	}
}

func (f *findings) walkField(v reflect.Value, tag reflect.StructTag, depth int) {
	number := reflect.Indirect(v)
	if number.CanFloat() && !spellsItself(v) && slices.Contains(strings.Split(tag.Get("json"), ",")[1:], "string") {
		f.addFloat(number.Float(), number.Type().Bits(), `"`)
		return
	}
	f.walk(v, depth)
}

// maxWrapping is how deep a time is looked for within a type that spells itself.
const maxWrapping = 8

// shiftedTimes returns the times whose offsets have seconds, of a value that is a time or wraps some.
func shiftedTimes(v reflect.Value, depth int) (shifted []time.Time) {
	switch kind, timeType := v.Kind(), reflect.TypeFor[time.Time](); {
	case depth > maxWrapping:
	case kind == reflect.Pointer, kind == reflect.Interface:
		return shiftedTimes(v.Elem(), depth+1)
	case kind != reflect.Struct:
	case v.CanInterface() && v.Type() == timeType:
		t, _ := reflect.TypeAssert[time.Time](v)
		if _, offset := t.Zone(); offset%60 != 0 {
			return []time.Time{t}
		}
	case v.CanInterface() && v.CanConvert(timeType):
		return shiftedTimes(v.Convert(timeType), depth)
	default:
		for _, i := range encodedFields(v.Type()) {
			shifted = append(shifted, shiftedTimes(v.Field(i), depth+1)...)
		}
	}
	return shifted
}

// firstWithExponent is the least large float that encoding/json spells with an exponent.
const firstWithExponent = 1e21

func (f *findings) addFloat(x float64, bits int, quote string) {
	if x != math.Trunc(x) {
		return
	}
	short, exact := quote+strconv.FormatFloat(x, 'f', -1, bits)+quote, quote+strconv.FormatFloat(x, 'f', 0, 64)+quote
	if short != exact && math.Abs(x) >= firstWithExponent {
		short = quote + strconv.FormatFloat(x, 'e', -1, bits) + quote
	}
	if known := f.floats[short]; known == nil && short != exact {
		f.floats[short] = &filledUp{exact, 1}
	} else if known != nil && known.exact == exact {
		known.count++
	}
}

// ownText returns the text that encoding/json puts in quotes for v, if v has a method for that.
func ownText(v reflect.Value) []byte {
	if v.CanAddr() && v.Kind() != reflect.Pointer {
		v = v.Addr()
	}
	if !v.CanInterface() || v.Kind() == reflect.Pointer && v.IsNil() || v.Type().Implements(reflect.TypeFor[json.Marshaler]()) {
		return nil
	}
	own, _ := reflect.TypeAssert[encoding.TextMarshaler](v) // spellsItself has found one of the two methods.
	text, _ := own.MarshalText()                            // It has just worked for encoding/json.
	return text
}

func spellsItself(v reflect.Value) bool {
	t := v.Type()
	if v.CanAddr() && t.Kind() != reflect.Pointer {
		t = reflect.PointerTo(t)
	}
	return t.Implements(reflect.TypeFor[json.Marshaler]()) || t.Implements(reflect.TypeFor[encoding.TextMarshaler]())
}
