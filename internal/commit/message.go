package commit

import (
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/wire"
)

// Message is what one node's machine tells another's about a table. Kind says which of
// the other fields are in use. A message is never modified once sent.
type Message struct {
	Kind  MessageKind
	Table string

	Ticket table.Ticket // Claim, Ack

	// Ack: the newest version that the sender knows of. The last holder is among those who
	// acknowledge, so a new holder knows whether it is up to date without asking the
	// catalog; and with Record, the one that the sender has just made, it usually is.
	Version uint64
	Record  *table.Record
}

// MessageKind is the type of a Message.
type MessageKind uint8

// The messages.
const (
	Claim MessageKind = iota + 1
	Ack
)

// Encode appends m.
func (m *Message) Encode(w *wire.Writer) {
	w.Byte(byte(m.Kind))
	w.Text(m.Table)
	switch m.Kind {
	case Claim:
		m.Ticket.Encode(w)
	case Ack:
		m.Ticket.Encode(w)
		w.Uint(m.Version)
		if m.Record != nil {
			m.Record.Encode(w)
		}
	}
}

// Decode reads what Encode wrote, to the end of the input.
func (m *Message) Decode(r *wire.Reader) {
	m.Kind, m.Table = MessageKind(r.Byte()), r.Text()
	switch m.Kind {
	case Claim:
		m.Ticket.Decode(r)
	case Ack:
		m.Ticket.Decode(r)
		m.Version = r.Uint()
		if r.More() {
			m.Record = new(table.Record)
			m.Record.Decode(r)
		}
	default:
		r.Fail(wire.ErrMalformed)
	}
}
