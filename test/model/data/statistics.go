package data

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"unicode/utf8"

	"github.com/apache/arrow-go/v18/arrow/decimal128"
)

// Statistics are what a file claims about one column, and engines skip it by. Nil is no claim.
type Statistics struct {
	Nulls        *int64
	Lower, Upper []byte
	// Parquet means that the bounds are in Parquet's plain encoding, and not in Iceberg's
	// "binary single-value serialization". They differ only for decimals.
	Parquet bool
}

// Check returns an error unless the claims are true of column c of rows, and in the specification's form.
func (s Statistics) Check(column Column, c int, rows []Row) error {
	lower, lowerErr := s.bound(column, s.Lower)
	upper, upperErr := s.bound(column, s.Upper)
	if err := errors.Join(lowerErr, upperErr); err != nil {
		return err
	}
	// Parquet asks for this. Engines need it, because they take the zeros for equal in a
	// query, but put -0 before +0 when they hold its constant against the bounds.
	if exact(lower) == exact(0.0) || exact(upper) == exact(math.Copysign(0, -1)) {
		return fmt.Errorf("the bounds are %v to %v, but a lower zero must be -0 and an upper one +0", lower, upper)
	}
	var nulls int64
	for _, row := range rows {
		if v := row[c]; v == nil {
			nulls++
		} else if lower != nil && Compare(v, lower) < 0 || upper != nil && Compare(v, upper) > 0 {
			return fmt.Errorf("%s is outside the bounds %s to %s", column.show(v), column.show(lower), column.show(upper))
		}
	}
	if s.Nulls != nil && *s.Nulls != nulls {
		return fmt.Errorf("it has %d nulls, but claims %d", nulls, *s.Nulls)
	}
	if nulls == int64(len(rows)) && (lower != nil || upper != nil) {
		return fmt.Errorf("it has only nulls, but the bounds %s to %s", column.show(lower), column.show(upper))
	}
	return nil
}

func (s Statistics) bound(c Column, b []byte) (Value, error) {
	if b == nil {
		return nil, nil
	}
	switch kind, size := c.Kind(), len(b); {
	case kind == "binary", (kind == "string" || kind == "json") && utf8.Valid(b):
		return string(b), nil
	case kind == "uuid":
		return nil, errors.New("a uuid has bounds, which Iceberg's Java library compares in another order than Parquet")
	case kind == "boolean" && size == 1 && b[0] <= 1:
		return b[0] == 1, nil
	case (kind == "int" || kind == "date") && size == 4:
		return int64(int32(binary.LittleEndian.Uint32(b))), nil
	case (kind == "long" || kind == "timestamp" || kind == "timestamptz") && size == 8:
		return int64(binary.LittleEndian.Uint64(b)), nil
	case kind == "float" && size == 4:
		return notNaN(float64(math.Float32frombits(binary.LittleEndian.Uint32(b))))
	case kind == "double" && size == 8:
		return notNaN(math.Float64frombits(binary.LittleEndian.Uint64(b)))
	case kind == "decimal" && size > 0 && size <= 16:
		if precision, _ := c.digits(); s.Parquet && precision <= 18 {
			b = slices.Clone(b)
			slices.Reverse(b)
		} else if !s.Parquet && size > 1 && (b[0] == 0 && b[1] < 0x80 || b[0] == 0xff && b[1] >= 0x80) {
			return nil, fmt.Errorf("the bound %x is not in the fewest bytes", b)
		}
		n := new(big.Int).SetBytes(b)
		if b[0] >= 0x80 {
			n.Sub(n, new(big.Int).Lsh(big.NewInt(1), uint(8*size)))
		}
		return decimal128.FromBigInt(n), nil
	}
	return nil, fmt.Errorf("%x is no bound of a %s", b, c.Type)
}

func notNaN(f float64) (Value, error) {
	if math.IsNaN(f) {
		return nil, errors.New("a bound is NaN")
	}
	return f, nil
}
