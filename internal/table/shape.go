package table

// Shape names one table with one list of columns. Rows that were decoded or encoded for one shape are
// wrong for any other, so a cache of them must have it in its key. The generation alone is not enough: an added column keeps it.
type Shape struct {
	Table      ID
	Generation uint64
	LastField  FieldID
}

// Shape returns the snapshot's.
func (s *Snapshot) Shape() Shape { return Shape{s.ID, s.Root.Generation, s.Root.LastField} }
