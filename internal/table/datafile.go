package table

import (
	"cmp"
	"slices"
)

// DataFile is a Parquet object of its own that holds every row of the versions First
// to Last that has not been erased, in order, with each row's version and id beside the table's columns.
type DataFile struct {
	Object   string `json:"object"`
	Size     int64  `json:"size"`
	Checksum uint32 `json:"checksum"` // of the whole object
	Rows     int64  `json:"rows"`
	FirstRow RowID  `json:"first_row"` // the ids of its rows count up from here
	// Holes is how many ids between its first row's and its last row's are missing, because
	// those rows were erased. Its column of ids says which.
	Holes int64  `json:"holes,omitempty"`
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
	// Columns has an entry for each of the Schema.Leaves that the table had when the file was written.
	// Later columns are null throughout.
	Columns []ColumnStats `json:"columns"`
	// Footer is Parquet's, which has the checksums of the row groups. Just before it lies
	// an index for lookups, in Stripes parts of StripeSize bytes each: see package rows.
	Footer     Extent `json:"footer"`
	Stripes    int    `json:"stripes"`
	StripeSize int64  `json:"stripe_size"`

	// Filter rules the whole file out for most lookups. Only final files have one.
	Filter FilterPlace `json:"-"`
	// Live, if it is set, is a copy without the rows that had been deleted when it was made. Outside engines
	// read it instead, since they are slow to leave rows out. Earlier versions still need the file itself.
	Live *DataFile `json:"-"`
	// Sorted, if it is set, is a copy with the same rows in the table's SortOrder. Only outside engines read it, so for all of
	// our own reads a row's id still rises with its position. If there is a live copy, that has it instead.
	Sorted *DataFile `json:"-"`
	// SortedBy is set only in such a copy, to the SortOrder.String by which it was made.
	SortedBy string `json:"-"`
}

// LiveOrSelf returns f's live copy, or else f.
func (f *DataFile) LiveOrSelf() *DataFile { return cmp.Or(f.Live, f) }

// ForEngines returns the copy that outside engines read in place of f, or else f.
func (f *DataFile) ForEngines() *DataFile { return cmp.Or(f.LiveOrSelf().Sorted, f.LiveOrSelf()) }

// IsSortedBy reports whether f has a sorted copy in an order.
func (f *DataFile) IsSortedBy(order string) bool {
	return f.Sorted != nil && f.Sorted.SortedBy == order
}

// SetSorted sets that of LiveOrSelf, without changing a live copy that other manifests share.
func (f *DataFile) SetSorted(sorted *DataFile) {
	if f.Live != nil {
		f.Live = new(*f.Live)
	}
	f.LiveOrSelf().Sorted = sorted
}

// A footer describes every column in every row group, and is held whole while its file is written
// or read. Nulls, constants and repetitive text take next to no stored bytes, so those alone would not bound it.
// Whatever decides how much goes into one file therefore goes by these weights.

// Weight is the file's size, or more if much of that is footer.
func (f *DataFile) Weight() int64 { return max(f.Size, 32*f.Footer.Length) }

// Weight is the write's stored size, or more if it fills many row groups of a table of so many columns.
// That comes to about a kilobyte for each entry that it adds to a footer.
func (w *Write) Weight(columns int) int64 {
	return max(w.File.Length, (int64(columns)*(w.Rows+w.DataSize/3000)+int64(len(RejectSchema))*w.Rejects)/2)
}

// IsOutdated reports whether f's statistics show that it lacks one of these columns, or has a narrower number for one.
func (f *DataFile) IsOutdated(columns Schema) bool {
	rest := f.Columns
	for _, c := range columns.Leaves() {
		i := slices.IndexFunc(rest, func(s ColumnStats) bool { return s.Field == c.ID }) // Both are in the table's order.
		if i < 0 || len(rest[i].Lower) == 4 && (c.Type.Primitive == Long || c.Type.Primitive == Double) {
			return true
		}
		rest = rest[i+1:]
	}
	return false
}

// HidesWidth reports whether f may have a narrower number for one of these columns without its statistics showing it,
// as when the column has only nulls. Only its footer tells.
func (f *DataFile) HidesWidth(columns Schema) bool {
	columns = columns.Leaves()
	return slices.ContainsFunc(f.Columns, func(s ColumnStats) bool {
		if len(s.Lower) > 0 {
			return false
		}
		i := columns.Field(s.Field)
		return i >= 0 && (columns[i].Type.Primitive == Long || columns[i].Type.Primitive == Double)
	})
}

// EndRow returns the id after that of f's last row.
func (f *DataFile) EndRow() RowID { return f.FirstRow + RowID(f.Rows+f.Holes) }

// Extent is a range of an object's bytes, with their Checksum.
type Extent struct {
	Offset   int64  `json:"offset"`
	Length   int64  `json:"length"`
	Checksum uint32 `json:"checksum"`
}

// ColumnStats bounds one column's values in a file. Lower and Upper are in Iceberg's
// single-value binary form, and nil when unknown.
type ColumnStats struct {
	Field FieldID `json:"field"`
	Nulls int64   `json:"nulls,omitempty"`
	Lower []byte  `json:"lower,omitempty"`
	Upper []byte  `json:"upper,omitempty"`
}
