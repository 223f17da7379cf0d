package framed

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"strconv"
	"unicode"

	"github.com/turntable-db/turntable/internal/table"
)

// This file reads the values of events in JSON. Those that Connect has encoded get their types back, and go on to debezium_types.go.
// The others are left to package rows, unless they have two readings.

var errWhichDecimal = errors.New("it may be a decimal in base64, and the record has no schema with its scale: " +
	"set the converter's schemas.enable=true or decimal.format=NUMERIC")

// spell is [tape.spell] for JSON that s describes.
func (s *connectSchema) spell(dst []byte, sent json.RawMessage, to table.Type, unit table.Unit) ([]byte, error) {
	s = cmp.Or(s, &connectSchema{})
	isObject := to.Primitive == table.Struct || to.Primitive == table.Map
	switch {
	case sent[0] == '[' && to.Primitive == table.List:
		return s.spellList(dst, sent, to, unit)
	case sent[0] == '{' && isObject:
		return s.spellObject(dst, sent, to, unit)
	}
	v, err := s.decode(sent, to)
	if err != nil {
		return nil, err
	}
	return v.spell(dst, to, unit)
}

// decode returns rawJSON for what is to be left as it is.
func (s *connectSchema) decode(sent json.RawMessage, to table.Type) (value, error) {
	asSent, is := value{kind: rawJSON, text: sent}, cmp.Or(s.is, connectTypeOf(s.Type, s.Name))
	isNumber := to.Primitive == table.Decimal || isWhole(to.Primitive) || isFloat(to.Primitive)
	switch mayHaveScale := isNumber || is == variableDecimal; {
	case to.Primitive == table.JSON:
		if content := ""; sent[0] == '"' && json.Unmarshal(sent, &content) == nil && s.Type != "bytes" {
			if v := (value{kind: text, text: []byte(content), is: is}); v.holdsJSON() {
				return v, nil
			}
		}
		asSent.text = s.legible(sent, 0)
	case sent[0] == '{' && mayHaveScale:
		var parts struct {
			Scale *int
			Value []byte
		}
		if json.Unmarshal(sent, &parts) != nil || parts.Scale == nil {
			return asSent, errNoDecimal
		}
		return decimalOf(parts.Value, *parts.Scale)
	case sent[0] == '"':
		return s.decodeString(sent, is, to.Primitive)
	case sent[0] != '-' && !unicode.IsDigit(rune(sent[0])):
	case is == fixedDecimal, s.Type == "double" && to.Primitive == table.Float: // The first comes of decimal.format=NUMERIC. Neither may be rounded.
		return value{kind: decimal, text: sent}, nil
	case to.IsTime(), to.Primitive == table.String:
		if n, err := strconv.ParseInt(string(sent), 10, 64); err == nil {
			return value{kind: integer, n: n, is: is}, nil
		}
	}
	return asSent, nil
}

func (s *connectSchema) decodeString(sent json.RawMessage, is connectType, to table.Primitive) (value, error) {
	v := value{kind: blob}
	if s.Type == "bytes" || is == fixedDecimal {
		if json.Unmarshal(sent, &v.text) != nil {
			return v, errors.New("its schema says bytes, but it is not in base64")
		} else if is != fixedDecimal {
			return v, nil
		}
		scale, err := strconv.Atoi(s.Parameters["scale"])
		if err != nil {
			return v, errNoDecimal
		}
		return decimalOf(v.text, scale)
	}
	switch takesDigits := to == table.Decimal || isWhole(to); {
	case s.Type == "" && takesDigits && json.Unmarshal(sent, &v.text) == nil:
		return v, errWhichDecimal
	case s.Type == "" && to == table.Binary:
		return v, errNoBytes
	case to == table.Binary && isHex(sent[1:len(sent)-1]): // By default the schema would say bytes.
		return v, errWhichBytes
	}
	return value{kind: rawJSON, text: sent}, nil
}

func decimalOf(unscaled []byte, scale int) (value, error) {
	t := tape{batchLeft: maxRecordCost, recordLeft: maxRecordCost}
	if len(unscaled) == 0 {
		return value{}, errNoDecimal
	} else if err := t.addDecimal(nil, unscaled, scale); err != nil {
		return value{}, err
	}
	return t.values[0], nil
}

// isHex reports whether binary.handling.mode=hex can have made a text.
func isHex(text []byte) bool {
	return len(text) > 0 && len(text)%2 == 0 && len(bytes.TrimLeft(text, "0123456789abcdef")) == 0
}

// mayBeEncoded reports whether any binary.handling.mode can have.
func mayBeEncoded(text []byte) bool {
	_, standard := base64.StdEncoding.AppendDecode(nil, text)
	_, urlSafe := base64.URLEncoding.AppendDecode(nil, text)
	isBase64 := standard == nil || urlSafe == nil
	return isHex(text) || isBase64 && len(text) > 0
}

func (s *connectSchema) spellList(dst []byte, sent json.RawMessage, to table.Type, unit table.Unit) ([]byte, error) {
	var items []json.RawMessage
	err := json.Unmarshal(sent, &items)
	dst = append(dst, '[')
	for i := 0; i < len(items) && err == nil; i++ {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst, err = s.Items.spell(dst, items[i], memberType(to, nil), unit)
	}
	return append(dst, ']'), err
}

func (s *connectSchema) spellObject(dst []byte, sent json.RawMessage, to table.Type, unit table.Unit) ([]byte, error) {
	var object members
	err := json.Unmarshal(sent, &object)
	for name, member := range object {
		if err == nil {
			object[name], err = cmp.Or(s.field(name), s.Values).spell(nil, member, memberType(to, []byte(name)), unit)
		}
	}
	return append(dst, object.text()...), err
}
