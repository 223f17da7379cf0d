package client

import (
	"bytes"
	"encoding"
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"strconv"
	"time"
	"unicode/utf8"
)

// encoding/json changes four kinds of value in ways that no node can notice. It replaces invalid UTF-8. It fills a large
// float up with zeros: 2^60 becomes 1152921504606847000. It drops the seconds of a zone's offset, which old times have.
// And it spells bytes in base64, which a string column would take for the text.

// token matches a string or a number of valid JSON.
var token = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|[0-9][-+.0-9eE]*`)

// oldTime matches the start of a time from before 2000. No zone's offset has had seconds since 1972.
var oldTime = regexp.MustCompile(`"[01]\d{3}-\d\d-\d\dT`)

// keepExact refuses or corrects the line that body has from start on, which is row's.
func keepExact(body *bytes.Buffer, start int, row any) error {
	line := body.Bytes()[start:]
	replaced := hasReplacement(line)
	if !replaced && !mayBeFilledUp(line) && !oldTime.Match(line) {
		return nil
	}
	found := findings{floats: map[string]*filledUp{}}
	found.walk(reflect.ValueOf(row), 0)
	if replaced && found.invalid != "" {
		return fmt.Errorf("the string %.40q is not valid UTF-8", found.invalid)
	}
	if found.shifted != nil {
		return fmt.Errorf("JSON would drop the seconds of the offset in %s: give the time in UTC", found.shifted.Format("2006-01-02T15:04:05Z07:00:00"))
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

// mayBeFilledUp looks for a number that is above 2^24 and ends in a zero.
func mayBeFilledUp(line []byte) bool {
	digits := 0
	for i, c := range line {
		if '0' <= c && c <= '9' {
			digits++
		} else if digits >= len("16777216") && line[i-1] == '0' {
			return true
		} else {
			digits = 0
		}
	}
	return false
}

// findings are what a row holds. Numbers are without their signs.
type findings struct {
	invalid string               // a string that is not UTF-8
	shifted *time.Time           // a time whose offset has seconds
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
	case v.CanInterface() && (v.Type() == reflect.TypeFor[time.Time]() || v.Type() == reflect.TypeFor[*time.Time]() && !v.IsNil()):
		t, _ := reflect.TypeAssert[time.Time](reflect.Indirect(v))
		if _, offset := t.Zone(); offset%60 != 0 {
			f.shifted = &t
		}
	case spellsItself(v):
		if text := ownText(v); !utf8.Valid(text) {
			f.invalid = string(text)
		}
	case kind == reflect.String && !utf8.ValidString(v.String()):
		f.invalid = v.String()
	case v.CanFloat():
		f.addFloat(math.Abs(v.Float()), v.Type().Bits())
	case kind == reflect.Pointer:
		f.walk(v.Elem(), depth+1)
	case kind == reflect.Struct:
		for _, i := range encodedFields(v.Type()) {
			f.walk(v.Field(i), depth+1)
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

func (f *findings) addFloat(x float64, bits int) {
	if x != math.Trunc(x) {
		return
	}
	short, exact := strconv.FormatFloat(x, 'f', -1, bits), strconv.FormatFloat(x, 'f', 0, 64)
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
