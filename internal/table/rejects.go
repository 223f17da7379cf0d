package table

// A reject is a record that was acknowledged but could not be a row. A table's rejects are kept
// like a second table with fixed columns, which shares the first one's versions and writes. The
// methods named Of show that second table in the usual types, so the code that reads, compacts,
// deletes and erases rows does the same for rejects without knowing of them.

// Content is one of the two things that a table holds.
type Content uint8

// The kinds of content.
const (
	OfRows Content = iota
	OfRejects
)

// Contents lists them.
var Contents = [...]Content{OfRows, OfRejects}

// rejectIDs is the id of a table's first reject. No row's id gets that far, so two removals of
// different content never overlap.
const rejectIDs RowID = 1 << 62

// Earlier returns the ids that its table gave out for the same content before id.
func (id RowID) Earlier() RowSet { return RowRange(id&rejectIDs, id) }

// Content tells the id of a row from that of a reject.
func (id RowID) Content() Content {
	if id >= rejectIDs {
		return OfRejects
	}
	return OfRows
}

// FirstRejectField is above any field id that a table gives out.
const FirstRejectField FieldID = 2_147_483_490

// The positions in RejectSchema.
const (
	RejectToken = iota
	RejectReceivedAt
	RejectError
	RejectRecord
)

// RejectSchema is the columns of every table's rejects.
var RejectSchema = Schema{
	{ID: FirstRejectField + RejectToken, Name: "token", Type: Type{Primitive: String}, Required: true},
	{ID: FirstRejectField + RejectReceivedAt, Name: "received_at", Type: Type{Primitive: Timestamptz}, Required: true},
	{ID: FirstRejectField + RejectError, Name: "error", Type: Type{Primitive: String}, Required: true},
	{ID: FirstRejectField + RejectRecord, Name: "record", Type: Type{Primitive: Binary}},
}

// Of returns h with c in the place of its rows.
func (h Head) Of(c Content) Head {
	if c == OfRejects {
		h.Rows, h.NextRow = h.Rejects.Held, rejectIDs+RowID(h.Rejects.Received)
		h.Rejects = RejectCounts{}
	}
	return h
}

// RejectCounts says how many rejects a table has ever received, and how many of them it still holds.
type RejectCounts struct{ Received, Held int64 }

// rejected returns how many rejects r adds.
func (r *Record) rejected() (n int64) {
	for i := range r.Writes {
		n += r.Writes[i].Rejects
	}
	return n
}

// Of returns r with c in the place of its rows.
func (r Record) Of(c Content) Record {
	if c == OfRows {
		return r
	}
	head, writes := r.Head().Of(c), r.Writes
	r.FirstRow, r.TableRows, r.Rejects = head.NextRow-RowID(r.rejected()), head.Rows, RejectCounts{}
	r.Writes = nil
	for _, w := range writes {
		if w.Rejects > 0 || w.Rows == 0 { // One without rows may hold the ids of a removal.
			w.Rows, w.Rejects = w.Rejects, 0
			r.Writes = append(r.Writes, w)
		}
	}
	if d := r.Change.Removal; d != nil {
		r.Change.Removal = nil
		if d.Content == c {
			r.Change.Removal = new(*d)
			r.Change.Removal.Content = OfRows
		}
	}
	return r
}

// Of returns s with c in the place of its rows. Its retention rule stays the table's own.
func (s Snapshot) Of(c Content) Snapshot {
	if c == OfRows {
		return s
	}
	s.Head, s.Root.Schema, s.Root.LastField = s.Head.Of(c), RejectSchema, RejectSchema[RejectRecord].ID
	tail := make([]Record, len(s.Tail))
	for i := range tail {
		tail[i] = s.Tail[i].Of(c)
	}
	s.Tail = tail
	return s
}
