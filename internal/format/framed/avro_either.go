package framed

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"github.com/turntable-db/turntable/internal/table"
)

var errWhichVersion = errors.New("the record's schema refers to two versions of one type, which serializers choose differently, " +
	"and it has other values by each: have its references agree on one version")

// byOtherReferences is noted for a record that only its schema's other references fit. No union has its place.
var byOtherReferences = branch{index: 1}

// CompileEither is Compile for an Avro schema whose serializer may have taken either of two sets of references.
// The set that it has taken always fits its record. So a record is read if only one fits, or if both give the same values.
func CompileEither(text string, usual, other []Reference) *Schema {
	a, b := Compile("AVRO", text, usual), Compile("AVRO", text, other)
	var both either
	var err error
	if both.other, _, err = b.open(nil); err != nil {
		return a
	} else if both.usual, _, err = a.open(nil); err != nil {
		return b
	}
	s := (&recordType{
		decode: both.decode, encode: both.encode,
		names:   sortedOnce(func() []string { return slices.Concat(both.usual.names().sorted, both.other.names().sorted) }),
		columns: sync.OnceValue(func() table.Schema { return slices.Concat(both.usual.columns(), both.other.columns()) }),
	}).schema()
	s.Size = a.Size + b.Size
	return s
}

type either struct{ usual, other *recordType }

func (e either) decode(t *tape, body []byte) error {
	isOverLimit := func() bool { return t.recordLeft < 0 || t.batchLeft < 0 } // That says nothing of the fit.
	var byOther []byte
	if err := e.other.decode(t, body); err == nil {
		byOther = t.appendJSON(nil, 0)
	} else if isOverLimit() {
		return err
	}
	t.reset()
	switch err := e.usual.decode(t, body); {
	case byOther == nil, isOverLimit():
		return err
	case err == nil && bytes.Equal(t.json(0), byOther):
		return nil
	case err == nil:
		return errWhichVersion
	}
	t.reset()
	err := e.other.decode(t, body)
	t.branches = append(t.branches, byOtherReferences)
	return err
}

func (e either) encode(from *Encoder, dst []byte) ([]byte, error) {
	if b, _ := from.takeBranch(byOtherReferences.union); b == byOtherReferences {
		return e.other.encode(from, dst)
	}
	return e.usual.encode(from, dst)
}
