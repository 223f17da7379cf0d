package load

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/format/rows"
)

// RejectedCSV looks at rejects that share a header, before they are sent again. A column may have got
// its type since they were diverted, so no load has asked what its values mean.
type RejectedCSV struct {
	file  csvFile
	kinds []string
	exact exactTypes
	code  error
}

// NewRejectedCSV takes the header as the rejects have kept it. decimalPoint is the user's word that 1.200 is 1.2.
func NewRejectedCSV(t client.Table, header string, decimalPoint bool) *RejectedCSV {
	r := &RejectedCSV{file: csvFile{Dialect: Dialect{table: t, DecimalPoint: decimalPoint}, syntax: standard}, exact: new(Loader).exactIn(t)}
	fields, _ := standard.split(nil, []byte(header)) // A node has read it.
	for _, field := range fields {
		name := string(valueOf(field))
		kind := typeIn(t, name)
		r.kinds = append(r.kinds, kind)
		// In a column of whole numbers, a node refuses 1.200 by itself.
		evidence := markEvidence{isNumeric: isNumeric(kind), isText: isInteger(kind) || !isNumeric(kind)}
		r.file.names, r.file.marks = append(r.file.names, name), append(r.file.marks, evidence)
	}
	return r
}

// Add takes a reject's record.
func (r *RejectedCSV) Add(record []byte) {
	fields, err := standard.split(nil, record)
	if err != nil || len(fields) != len(r.file.names) {
		return // It will be a reject again.
	}
	for i, field := range fields {
		value, evidence := bytes.TrimSpace(withinQuotes(field)), &r.file.marks[i]
		if evidence.add(value, 0); evidence.isNumeric && r.code == nil && changes("long", value) != "" {
			r.code = fmt.Errorf("column %q has numbers, and would drop the start of %.40s", r.file.names[i], value)
		}
		if r.code == nil && lacksDigits(r.kinds[i], value) {
			r.code = fmt.Errorf("column %q has numbers, and would make up the last digits of %.40s", r.file.names[i], value)
		}
		r.code = cmp.Or(r.code, r.exact[r.file.names[i]].each(bytes.TrimSpace(valueOf(field)), keepsWholeNumber))
	}
}

// Doubt names a value that may be stored as another than was meant, or returns nil.
// Only its own column can show what 1.200 is, since load may have respelt the others.
func (r *RejectedCSV) Doubt() error {
	for i, e := range r.file.marks {
		if e.either != "" && e.point == "" && !r.file.DecimalPoint {
			return fmt.Errorf("%w (give --decimal-point if it is decimal)", errEitherPoint(r.file.names[i], e.either))
		}
	}
	return r.code
}

// RejectedJSON is like RejectedCSV, for records of JSON.
type RejectedJSON struct {
	exact exactTypes
	doubt error
}

// NewRejectedJSON takes the table that the records are to be sent to.
func NewRejectedJSON(t client.Table) *RejectedJSON {
	return &RejectedJSON{exact: new(Loader).exactIn(t)}
}

// Add takes a reject's record.
func (r *RejectedJSON) Add(record []byte) {
	for name, value := range rows.Members(rows.TrimByteOrderMark(bytes.TrimSpace(record))) {
		r.doubt = cmp.Or(r.doubt, r.exact[string(name)].each(rows.Unquote(value), keepsWholeNumber))
	}
}

// Doubt names a value that would be stored as another, or returns nil.
func (r *RejectedJSON) Doubt() error { return r.doubt }

// keepsWholeNumber refuses what both load and Kafka's door refuse, and a plain write would round.
func keepsWholeNumber(e *exactType, text []byte) error {
	if len(text) > 0 && isWhole(text) && changes(e.kind, text) == rounds {
		return fmt.Errorf("column %q is a %s, which would round %.40s", e.name, e.kind, text)
	}
	return nil
}
