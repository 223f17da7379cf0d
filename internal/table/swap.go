package table

// GroupHead is the version pointer of all the tables in a group: the one value that every
// swap compares and replaces. It is zero until the group's first swap.
type GroupHead struct {
	Ticket   Ticket // under which the last swap was made
	Sequence uint64 // counts the group's swaps
}

// Swap is the one catalog transaction that makes versions, for any tables of one group. A table
// may get several. It may be sent any number of times: at most one copy lands, and every condition that
// refuses one copy, once it has failed, fails for ever. So any definite answer settles all
// earlier copies too. The one exception is TooEarly, which settles nothing.
type Swap struct {
	Group Group
	// View is the view in which the holder had every peer's acknowledgment, and in which
	// it and the origin of every write were alive.
	View uint64
	// Parent is the group's head as of which the holder knew each of these tables: its head,
	// its root, and that none of these writes had landed in it. Tables change only by swaps,
	// so if the group's head is still Parent, all of that is still true.
	Parent   GroupHead
	Ticket   Ticket
	Versions []Version // each table's are together, and in order
	Oldest   Epoch     // of the objects that the versions bring in
	// StoreRestarts is how many restarts of the store those objects are known to have survived or followed.
	StoreRestarts int64
	// Lane is the revision at which the group's lane was last opened or ended, as the holder knew it.
	Lane int64
	// Reach, unless it is 0, is the revision from which a replay might not find the packs of its foreseen versions. See ReplayReach.
	Reach int64
	// Serial, unless it is 0, tells it from its holder's other swaps of the group, so that one may be sent behind it. The catalog keeps the last.
	Serial uint64
	// Behind, unless it is 0, is the Serial of the swap that is to make Parent, which had no answer yet when this one was drafted.
	// Should that be refused, the holder's next swap makes the same head with other versions. So the head alone is not enough.
	Behind uint64
}

// FormatPipelines has Swap.Serial and Swap.Behind.
const FormatPipelines = FormatContracts

// Version is one table's part in a swap.
type Version struct {
	Table  ID
	Record *Record
	Root   *Root // the new root, if the version changes it
	// AfterAppend, which is only a hint, says that the table's version before it is an append.
	AfterAppend bool
}

// RecordsOf returns copies of some versions' records.
func RecordsOf(versions []Version) (records []Record) {
	for _, v := range versions {
		records = append(records, *v.Record)
	}
	return records
}

// Head returns the group's head once s has landed.
func (s *Swap) Head() GroupHead { return GroupHead{Ticket: s.Ticket, Sequence: s.Parent.Sequence + 1} }

// Refusal is why the catalog turned a swap down.
type Refusal uint8

// The conditions of a swap.
const (
	NotRefused Refusal = iota
	ViewMoved
	HeadMoved
	TicketTooLow
	EpochClosed
	// NameTaken: a version gives its table a name that is taken, or may have been since Change.FreeAt, or that a request has since been told is free.
	// Check does not cover it. A swap has at most one version that changes where a name leads.
	NameTaken
	// StoreRestarted: the catalog has noted more than Swap.StoreRestarts. Check does not cover that either.
	StoreRestarted
	// LaneMoved: the group has another lane than Swap.Lane, or some group has had a swap at Swap.Reach or later. CheckLane covers that.
	LaneMoved
	// TooEarly: the swap that it is Behind has not landed, or not yet.
	TooEarly
)

func (r Refusal) String() string {
	return [...]string{"none", "view_moved", "head_moved", "ticket_too_low", "epoch_closed", "name_taken", "store_restarted", "lane_moved", "too_early"}[r]
}

// Check is the swap's condition. The catalog evaluates the same four comparisons
// atomically with the write.
func (s *Swap) Check(view uint64, head GroupHead, now Epoch) Refusal {
	switch {
	case view != s.View:
		return ViewMoved
	case s.Behind != 0 && head.Sequence < s.Parent.Sequence:
		return TooEarly
	case head != s.Parent:
		return HeadMoved
	case s.Ticket.Less(head.Ticket):
		return TicketTooLow
	case s.Oldest.ClosedAt(now):
		return EpochClosed
	}
	return NotRefused
}

// CheckLane is the rest of the swap's condition, given the revisions of its group's lane and of the last swap of any group.
func (s *Swap) CheckLane(lane, lastSwap int64) Refusal {
	switch {
	case s.HasCursors() && lane > s.Lane, s.Reach != 0 && lastSwap >= s.Reach:
		return LaneMoved
	}
	return NotRefused
}

// CheckBehind is the condition that Behind adds, given the last Serial that its holder has landed in the group.
func (s *Swap) CheckBehind(serial uint64) Refusal {
	if s.Behind != 0 && s.Behind != serial {
		return HeadMoved
	}
	return NotRefused
}

// Foreseen counts its foreseen versions.
func (s *Swap) Foreseen() (n int) {
	for _, v := range s.Versions {
		if v.Record.Anchor != 0 {
			n++
		}
	}
	return n
}

// HasCursors reports whether its records are of FormatLanes, and so depend on Lane.
func (s *Swap) HasCursors() bool { return len(s.Versions) > 0 && s.Versions[0].Record.MadeIn != 0 }

// TailAfter asks for a table with its records above a version.
type TailAfter struct {
	Table   ID
	Version uint64
}

// News is what has landed in a table above a version.
type News struct {
	Records []Record // oldest first, without gaps, ending at the table's head
	// Incomplete says that the table has moved, but that it takes a full read to say how.
	Incomplete bool
}

// GroupSnapshot is a group's head and some of its tables, as one atomic read found them.
// A table that was asked for and is in none of the lists could not be read.
type GroupSnapshot struct {
	Head   GroupHead
	Lane   int64 // as in Swap
	Groups int   // to how many they had been raised, or 0
	Tables []Snapshot
	// TooLong lists the tables whose tails were left out, so as not to hold up the others.
	TooLong []ID
	// Kept lists those of Tables whose head the store keeps by itself, since the version log may not.
	Kept []ID
}
