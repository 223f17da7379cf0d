package rows

// Clone returns a batch with the same rows, which shares no memory with b.
func (b *Batch) Clone() *Batch {
	own := NewBatch(b.Schema)
	own.Rows = b.Rows
	for i := range b.Columns {
		own.Columns[i].reserve(b.Rows, b.Columns[i].dataSize())
		own.Columns[i].addRange(&b.Columns[i], 0, b.Rows)
	}
	return own
}

// TextFits reports whether b's NDJSON is sure to have at most so many bytes. It is false if a column is nested.
func (b *Batch) TextFits(bytes int) bool {
	const longestScalar, longestEscape = 48, len(`\u0000`)
	for i := range b.Columns {
		v := &b.Columns[i]
		if bytes -= b.Rows*(len(b.Schema[i].Name)+longestScalar) + longestEscape*v.dataSize(); v.Type.IsNested() || v.Len() < b.Rows {
			return false
		}
	}
	return bytes >= 0
}
