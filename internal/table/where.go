package table

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// FormatWhere lets a token have a Where. An earlier release would ignore it, and give that token every row.
const FormatWhere = FormatContracts

// MaxWhereValue bounds a Where's value, in bytes.
const MaxWhereValue = 256

// Where confines a token to the rows that have one value in one column, such as those of one depot. The zero value confines nothing.
// It goes by the column's present name, so a table that lacks such a column has no rows for the token.
type Where struct {
	Column string `json:"column"`
	// Value is spelt as in a read's filter.
	Value string `json:"value"`
}

// ErrOutsideWhere means that a request could touch or show rows that its token's Where leaves out.
var ErrOutsideWhere = errors.New("the token does not allow this")

// ErrRowOutside is the ErrOutsideWhere for which a write's rows are to blame. The token may write others.
var ErrRowOutside = fmt.Errorf("%w", ErrOutsideWhere)

// IsZero reports whether w confines nothing.
func (w Where) IsZero() bool { return w.Column == "" }

// Check refuses a Where that no token may have.
func (w Where) Check() error {
	if !IsOneLine(w.Column, MaxColumnNameSize) || !IsOneLine(w.Value, MaxWhereValue) {
		return Invalidf("where needs a column, and a value of 1 to %d bytes without control characters", MaxWhereValue)
	}
	return nil
}

// IsOneLine reports whether text is 1 to most bytes of UTF-8 without control characters.
func IsOneLine(text string, most int) bool {
	return text != "" && len(text) <= most && utf8.ValidString(text) && !strings.ContainsFunc(text, unicode.IsControl)
}

// Filter returns the read's condition that picks w's rows.
func (w Where) Filter() string { return w.Column + ".eq." + w.Value }

// Refuse returns ErrOutsideWhere with a reason. It is ErrInvalid too, since newer columns may cure it, and a repeat alone never does.
func (w Where) Refuse(format string, args ...any) error {
	return fmt.Errorf("%w: it is only for rows whose %s is %q, and %s%.0w", ErrOutsideWhere, w.Column, w.Value, fmt.Sprintf(format, args...), ErrInvalid)
}

// RefuseRow is Refuse with ErrRowOutside.
func (w Where) RefuseRow(format string, args ...any) error {
	return fmt.Errorf("%w%.0w", w.Refuse(format, args...), ErrRowOutside)
}
