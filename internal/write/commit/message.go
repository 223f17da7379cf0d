package commit

import (
	"cmp"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// Message is what one node's machine tells another's about a group. Kind says which of
// the other fields are in use. A message is never modified once sent. It is an effect of its
// sender and an event of its receiver, and in between may be lost, repeated or overtaken.
type Message struct {
	// Naming the incarnation keeps a message for an earlier one, at the same address, from being taken for current.
	From, To table.Incarnation

	Kind  MessageKind
	Group table.Group
	// LastSwap is the catalog's revision at the last swap that the sender knows of. Only package machine uses it.
	LastSwap int64
	History  table.History // that has LastSwap
	Groups   int           // as in the sender's member.View, and likewise

	Ticket table.Ticket // Claim, Ack

	// Ack: the newest swap that the sender knows of. The last holder is among those who
	// acknowledge, so a new holder knows whether it is up to date without asking the
	// catalog; and with Swap, the one that the sender has just made, it often is.
	Sequence uint64
	Swap     *table.Swap

	Entries []Entry // Forward
	// Forward: the sender takes the receiver for the successor of a holder that has gone.
	HolderGone bool
	Results    []Result   // Results
	Tables     []table.ID // Backlog, in order
	Relay      Relay      // Convoys
	Lane       table.Lane // LaneOver
	Void       table.Void // Voided
	Table      table.ID   // Coming
	Paces      []Pace     // Paces
}

// MessageKind is the type of a Message.
type MessageKind uint8

// The messages. A kind that a newer release has added arrives as 0, and is ignored.
const (
	Claim MessageKind = iota + 1
	Ack
	// Forward asks the node at the end of the line to commit the sender's entries.
	Forward
	// Results answers forwards. With no results, it says that the holder is working on them.
	Results
	// Backlog names all the group's tables whose tails are too long.
	Backlog
	// Convoys relays some of the sender's convoys to the holder.
	Convoys
	// LaneOver answers that, if their lane has ended.
	LaneOver
	// Voided answers it, if a table's last convoys are void.
	Voided
	// Coming tells the holder that a convoy of a quiet table is on its way to the store.
	Coming
	// Paces has the receiver's for all the group's tables whose tails are long.
	Paces
)

// Proto returns m's form on the wire.
func (m *Message) Proto() *pb.CommitMessage {
	p := &pb.CommitMessage{From: uint64(m.From), To: uint64(m.To), Group: uint32(m.Group), LastSwap: m.LastSwap, History: m.History.Proto()}
	p.Groups = uint32(m.Groups)
	switch m.Kind {
	case Claim:
		p.Kind = &pb.CommitMessage_Claim{Claim: m.Ticket.Proto()}
	case Ack:
		p.Kind = &pb.CommitMessage_Ack_{Ack: m.ackProto()}
	case Forward:
		p.Kind = &pb.CommitMessage_Forward_{Forward: m.forwardProto()}
	case Results:
		n := len(m.Results)
		results := &pb.CommitMessage_Results{Serials: make([]uint64, n), Outcomes: make([]uint32, n), Versions: make([]uint64, n)}
		for i, r := range m.Results {
			results.Serials[i], results.Outcomes[i], results.Versions[i] = r.Attempt.Serial, uint32(r.Outcome), r.Version
			if r.Anchor != 0 {
				results.Anchors = append(append(results.Anchors, make([]int64, i-len(results.Anchors))...), r.Anchor)
			}
			if r.End != 0 {
				results.Ends = append(append(results.Ends, make([]int64, i-len(results.Ends))...), r.End)
			}
		}
		p.Kind = &pb.CommitMessage_Results_{Results: results}
	case Backlog:
		backlog := &pb.CommitMessage_Backlog{}
		for _, id := range m.Tables {
			backlog.Tables = append(backlog.Tables, uint64(id))
		}
		p.Kind = &pb.CommitMessage_Backlog_{Backlog: backlog}
	case Convoys:
		p.Kind = &pb.CommitMessage_Relay_{Relay: m.Relay.proto()}
	case LaneOver:
		p.Kind = &pb.CommitMessage_LaneOver{LaneOver: table.Cursor{Lane: m.Lane}.Proto()}
	case Coming:
		p.Kind = &pb.CommitMessage_Coming{Coming: uint64(m.Table)}
	case Paces:
		p.Kind = &pb.CommitMessage_Paces_{Paces: pacesProto(m.Paces)}
	case Voided:
		p.Kind = &pb.CommitMessage_Void_{Void: &pb.CommitMessage_Void{Table: uint64(m.Void.Table), Last: m.Void.Last.Proto(), Count: m.Void.Count}}
	}
	return p
}

func (m *Message) ackProto() *pb.CommitMessage_Ack {
	p := &pb.CommitMessage_Ack{Ticket: m.Ticket.Proto(), Sequence: m.Sequence}
	if m.Swap != nil {
		p.Parent = m.Swap.Parent.Proto()
		for _, v := range m.Swap.Versions {
			p.Tables, p.Records = append(p.Tables, uint64(v.Table)), append(p.Records, v.Record.Proto())
		}
	}
	return p
}

func (m *Message) forwardProto() *pb.CommitMessage_Forward {
	p := &pb.CommitMessage_Forward{Entries: make([]*pb.CommitMessage_Entry, len(m.Entries)), HolderGone: m.HolderGone}
	parts := make([]struct {
		entry pb.CommitMessage_Entry
		write pb.Write
	}, len(m.Entries))
	for i := range m.Entries {
		e, entry := &m.Entries[i], &parts[i].entry
		entry.Write, p.Entries[i] = &parts[i].write, entry
		e.fillProto(entry, &p.Objects)
	}
	return p
}

// fillProto is table.Write.FillProto for an entry. p must have a Write.
func (e *Entry) fillProto(p *pb.CommitMessage_Entry, objects *[]string) {
	p.Table, p.Change, p.Epoch, p.Began, p.ResumesBefore = uint64(e.Table), e.Change.Proto(), uint64(e.Epoch), uint64(e.Began), e.ResumesBefore
	p.Generation, p.LastField, p.Fields, p.Inquiry, p.Relayed = e.Generation, int32(e.LastField), int32(e.Fields), e.Inquiry, e.Relayed
	p.ByConditions, p.SearchedBelow, p.Hold = e.ByConditions, int64(e.SearchedBelow), int64(e.Hold)
	e.Write.FillProto(p.Write, objects)
	for j := range e.Parts {
		p.Parts = append(p.Parts, new(pb.Write))
		e.Parts[j].FillProto(p.Parts[j], objects)
	}
}

func (r *Relay) proto() *pb.CommitMessage_Relay {
	p := &pb.CommitMessage_Relay{Convoys: make([]*pb.Convoy, len(r.Convoys)), Patience: int64(r.Patience), Durable: r.Durable}
	for i := range r.Convoys {
		p.Object, p.Convoys[i] = r.Convoys[i].Object, r.Convoys[i].Proto()
	}
	return p
}

// MessageFromProto is the inverse of Message.Proto.
func MessageFromProto(p *pb.CommitMessage) (m Message, err error) {
	if p.Group >= table.MaxGroups {
		return m, table.ErrMalformed
	}
	m = Message{From: table.Incarnation(p.From), To: table.Incarnation(p.To), Group: table.Group(p.Group), LastSwap: p.LastSwap, History: table.HistoryFromProto(p.History)}
	m.Groups = int(p.Groups)
	switch kind := p.Kind.(type) {
	case *pb.CommitMessage_Claim:
		m.Kind = Claim
		m.Ticket, err = table.TicketFromProto(kind.Claim)
	case *pb.CommitMessage_Ack_:
		m.Kind, err = Ack, m.readAck(kind.Ack)
	case *pb.CommitMessage_Forward_:
		m.Kind, err = Forward, m.readForward(kind.Forward)
	case *pb.CommitMessage_Results_:
		m.Kind, err = Results, m.readResults(kind.Results)
	case *pb.CommitMessage_Relay_:
		m.Kind, m.Relay.Patience, m.Relay.Durable = Convoys, time.Duration(kind.Relay.Patience), kind.Relay.Durable
		m.Relay.Convoys, err = table.ConvoysFromProto(kind.Relay.Convoys, kind.Relay.Object)
	case *pb.CommitMessage_LaneOver:
		m.Kind, m.Lane = LaneOver, table.CursorFromProto(kind.LaneOver).Lane
	case *pb.CommitMessage_Void_:
		m.Kind, m.Void = Voided, table.Void{Table: table.ID(kind.Void.Table), Last: table.CursorFromProto(kind.Void.Last), Count: kind.Void.Count}
	case *pb.CommitMessage_Coming:
		m.Kind, m.Table = Coming, table.ID(kind.Coming)
	case *pb.CommitMessage_Paces_:
		m.Kind, m.Paces = Paces, pacesFromProto(kind.Paces)
	case *pb.CommitMessage_Backlog_:
		m.Kind = Backlog
		for _, id := range kind.Backlog.Tables {
			m.Tables = append(m.Tables, table.ID(id))
		}
		if !slices.IsSorted(m.Tables) {
			err = table.ErrMalformed
		}
	}
	return m, err
}

func (m *Message) readAck(p *pb.CommitMessage_Ack) (err error) {
	m.Sequence = p.Sequence
	m.Ticket, err = table.TicketFromProto(p.Ticket)
	if err != nil || len(p.Records) == 0 {
		return err
	}
	if len(p.Records) != len(p.Tables) {
		return table.ErrMalformed
	}
	m.Swap = &table.Swap{Group: m.Group}
	for i, id := range p.Tables {
		r, err := table.RecordFromProto(p.Records[i])
		if err != nil {
			return err
		}
		m.Swap.Ticket, m.Swap.Versions = r.Ticket, append(m.Swap.Versions, table.Version{Table: table.ID(id), Record: &r})
	}
	m.Swap.Parent, err = table.GroupHeadFromProto(p.Parent)
	return err
}

func (m *Message) readForward(p *pb.CommitMessage_Forward) (err error) {
	m.Entries, m.HolderGone = make([]Entry, len(p.Entries)), p.HolderGone
	for i, entry := range p.Entries {
		if m.Entries[i], err = entryFromProto(entry, p.Objects); err != nil {
			return err
		}
	}
	return nil
}

func entryFromProto(p *pb.CommitMessage_Entry, objects []string) (e Entry, err error) {
	e.Table, e.Epoch, e.Began, e.ResumesBefore = table.ID(p.Table), table.Epoch(p.Epoch), table.Epoch(p.Began), p.ResumesBefore
	e.Generation, e.LastField, e.Fields, e.Inquiry, e.Relayed = p.Generation, table.FieldID(p.LastField), table.FieldID(p.Fields), p.Inquiry, p.Relayed
	e.ByConditions, e.SearchedBelow, e.Hold = p.ByConditions, table.RowID(p.SearchedBelow), time.Duration(p.Hold)
	var changeErr error
	e.Write, err = table.WriteFromProto(p.Write, objects)
	for _, stored := range p.Parts {
		part, partErr := table.WriteFromProto(stored, objects)
		e.Parts, err = append(e.Parts, part), cmp.Or(err, partErr)
	}
	e.Change, changeErr = table.ChangeFromProto(p.Change)
	return e, cmp.Or(err, changeErr)
}

func (m *Message) readResults(p *pb.CommitMessage_Results) error {
	if len(p.Outcomes) != len(p.Serials) || len(p.Versions) != len(p.Serials) {
		return table.ErrMalformed
	}
	m.Results = make([]Result, len(p.Serials))
	for i, serial := range p.Serials {
		m.Results[i] = Result{Attempt: table.Attempt{Origin: m.To, Serial: serial}, Outcome: Unknown, Version: p.Versions[i]}
		if o := p.Outcomes[i]; o > 0 && o < uint32(outcomes) {
			m.Results[i].Outcome = Outcome(o)
		}
		if i < len(p.Anchors) {
			m.Results[i].Anchor = p.Anchors[i]
		}
		if i < len(p.Ends) {
			m.Results[i].End = p.Ends[i]
		}
	}
	return nil
}
