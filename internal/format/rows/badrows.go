package rows

import (
	"slices"
	"strings"
)

const (
	// maxReasons bounds the reasons that one write's rejects are counted by.
	maxReasons = 4
	// OtherReasons stands for all further ones.
	OtherReasons = "other reasons"
	// exampleSize is how much of a bad row is kept to show.
	exampleSize = 256
)

// BadRow is the error of one row, with the start of that row as it was sent.
type BadRow struct {
	error
	Record string
}

func (e *BadRow) Unwrap() error { return e.error }

func badRow(record []byte, cause error) *BadRow {
	return &BadRow{cause, string(record[:min(len(record), exampleSize)])}
}

// BadRows counts a write's rejects of one reason.
type BadRows struct {
	Reason string
	Count  int64
	First  *BadRow
}

// Reason cuts the value off the text of a row's error, so that rows which are bad alike have the same.
func Reason(text string) string {
	text, _, _ = strings.Cut(text, ", not ")
	text, _, _ = strings.Cut(text, ", but found ")
	return text
}

func (b *Builder) countBad(record []byte, cause error) {
	reason := Reason(cause.Error())
	i := slices.IndexFunc(b.bad, func(bad BadRows) bool { return bad.Reason == reason })
	if i < 0 && len(b.bad) >= maxReasons {
		i, reason = maxReasons, OtherReasons
	} else if i < 0 {
		i = len(b.bad)
	}
	if i == len(b.bad) {
		b.bad = append(b.bad, BadRows{Reason: reason, First: badRow(record, cause)})
	}
	b.bad[i].Count++
}
