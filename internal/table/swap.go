package table

// Swap is the one catalog transaction that makes a version. It may be sent any number
// of times: at most one copy lands, and every condition that refuses one copy, once it
// has failed, fails for ever. So any definite answer settles all earlier copies too.
type Swap struct {
	Table string
	// View is the view in which the holder had every peer's acknowledgment, and in which
	// it and every uploader were alive.
	View uint64
	// Parent is the head up to which the holder checked that no write had landed before.
	Parent Head
	Record *Record
	Root   *Root // the new root, if the version changes it
	Oldest Epoch // of the objects that the version brings in
}

// Refusal is why the catalog turned a swap down.
type Refusal uint8

// The conditions of a swap.
const (
	NotRefused Refusal = iota
	ViewMoved
	HeadMoved
	TicketTooLow
	EpochClosed
)

func (r Refusal) String() string {
	return [...]string{"none", "view_moved", "head_moved", "ticket_too_low", "epoch_closed"}[r]
}

// Check is the swap's condition. The catalog evaluates the same four comparisons
// atomically with the write.
func (s *Swap) Check(view uint64, head Head, now Epoch) Refusal {
	switch {
	case view != s.View:
		return ViewMoved
	case head != s.Parent:
		return HeadMoved
	case s.Record.Ticket.Less(head.Ticket):
		return TicketTooLow
	case s.Oldest.ClosedAt(now):
		return EpochClosed
	}
	return NotRefused
}
