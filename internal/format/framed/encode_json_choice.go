package framed

import (
	"slices"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

// A row does not say which branch of a JSON Schema's choice its record took. So a value is spelt in a way
// that suits the branches which it can be: a number is put in quotes if one of them has a string there, and none allows a number.

// branch returns the shape of one. Choices that hold each other have very many, so they count against a maxTyped of their own.
func (y *jsonTyper) branch(s *jsonschema.Schema, depth int) jsonShape {
	if y.ofChoices == nil {
		y.ofChoices = new(jsonTyper)
		y.ofChoices.ofChoices = y.ofChoices
	}
	y.ofChoices.inside = slices.Clip(y.inside)
	return y.ofChoices.shape(s, depth)
}

// chosen narrows a shape to the choices that a value can be.
func (e *Encoder) chosen(shape jsonShape, at int32) jsonShape {
	var fitting []jsonShape
	var isString, isNumber, allowsNumbers bool
	for i := range shape.choices {
		if e.canBe(&shape.choices[i], at) {
			choice := e.chosen(shape.choices[i], at)
			fitting, isString, isNumber = append(fitting, choice), isString || choice.isString, isNumber || choice.isNumber
			allowsNumbers = allowsNumbers || !choice.barsNumbers
		}
	}
	if shape.choices = fitting; !shape.isString && !shape.isNumber {
		shape.isString, shape.isNumber = isString && !allowsNumbers, isNumber && !isString
		shape.barsNumbers = shape.barsNumbers || shape.isString
	}
	return shape
}

// canBe looks only at an object's own members: which it has, and the words in them.
func (e *Encoder) canBe(shape *jsonShape, at int32) bool {
	if e.values[at].kind != object {
		return true
	}
	missing := len(shape.required)
	for i := at + 1; i < e.values[at].end; i = e.values[i].end {
		v := &e.values[i]
		switch member, known := shape.members[string(v.name)]; {
		case v.kind == null:
		case !known && shape.isClosed, v.kind == text && member.words != nil && !slices.Contains(member.words, string(v.text)):
			return false
		case slices.Contains(shape.required, string(v.name)):
			missing--
		}
	}
	return missing <= 0 && !shape.barsObjects
}

// wordsOf returns the strings of a const or a short enum.
func wordsOf(s *jsonschema.Schema) (words []string) {
	const most = 16
	var values []any
	if s.Const != nil {
		values = []any{*s.Const}
	} else if s.Enum != nil && len(s.Enum.Values) <= most {
		values = s.Enum.Values
	}
	for _, value := range values {
		if word, ok := value.(string); ok {
			words = append(words, word)
		}
	}
	return words
}
