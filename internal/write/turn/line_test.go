package turn

import (
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// network holds each message until a script delivers it. Nodes are called a, b and c.
type network struct {
	lines   map[table.Incarnation]*Line
	members []table.Incarnation
	flying  []message
	seen    []message
}

type message struct {
	from table.Incarnation
	Send
}

func node(name string) table.Incarnation { return table.Incarnation(name[0] - 'a' + 1) }

func (n *network) post(from table.Incarnation, sends []Send) {
	for _, s := range sends {
		n.flying = append(n.flying, message{from, s})
	}
}

func (n *network) deliver() {
	for len(n.flying) > 0 {
		m := n.flying[0]
		n.flying, n.seen = n.flying[1:], append(n.seen, m)
		switch to := n.lines[m.To]; {
		case to == nil || n.lines[m.from] == nil:
		case m.Ack:
			n.post(m.To, to.OnAck(m.from, m.Ticket))
		default:
			n.post(m.To, to.OnClaim(m.Ticket))
		}
	}
}

func (n *network) changeView(joined, fenced []table.Incarnation) {
	for _, p := range n.members {
		n.post(p, n.lines[p].OnView(joined, fenced))
	}
}

func (n *network) others(self table.Incarnation) []table.Incarnation {
	return slices.DeleteFunc(slices.Clone(n.members), func(p table.Incarnation) bool { return p == self })
}

func (n *network) holders() (held string) {
	for _, p := range n.members {
		if ticket := n.lines[p].Held(); !ticket.IsZero() {
			held += ticket.String()
		}
	}
	return held
}

func (n *network) play(t *testing.T, step string) {
	verb, object, _ := strings.Cut(step, " ")
	switch verb {
	case "deliver":
		n.deliver()
	case "lose":
		n.flying = nil
	case "replay":
		n.flying = append(n.flying, n.seen...)
		slices.Reverse(n.flying)
	case "held":
		if got := n.holders(); got != object {
			t.Fatalf("at %q the turn is held under %q", step, got)
		}
	case "join":
		p := node(object)
		line := NewLine(p)
		n.changeView([]table.Incarnation{p}, nil)
		n.lines[p], n.members = &line, append(n.members, p)
	case "fence":
		p := node(object)
		n.members = n.others(p)
		delete(n.lines, p)
		n.changeView(nil, []table.Incarnation{p})
	default:
		p := node(object)
		line := n.lines[p]
		n.post(p, map[string]func() []Send{
			"claim":   func() []Send { return line.Claim(n.others(p)) },
			"begin":   func() []Send { line.BeginSwap(); return nil },
			"end":     line.EndSwap,
			"release": line.Release,
			"resend":  line.Resend,
		}[verb]())
	}
}

func TestRaces(t *testing.T) {
	for name, script := range map[string]string{
		"claims at once are served in ticket order": "claim b · claim a · deliver · held 1.1 · release a · deliver · held 1.2",
		"a lost claim is sent again":                "claim a · lose · held · resend a · deliver · held 1.1",
		"a lost acknowledgment is given again": "claim a · deliver · claim b · deliver · release a · lose · held · " +
			"resend b · deliver · held 2.2",
		"old messages grant nothing": "claim a · deliver · release a · claim b · deliver · claim a · replay · deliver · held 2.2",
		"only a fence excuses a holder": "claim a · deliver · claim b · deliver · resend b · deliver · held 1.1 · " +
			"fence a · held 2.2",
		"a holder keeps the turn while it renews": "claim a · deliver · claim a · held 1.1 · deliver · held 2.1",
		"a renewal does not jump the line": "claim a · deliver · claim b · deliver · claim a · deliver · held 1.1 · " +
			"release a · deliver · held 2.2 · release b · deliver · held 3.1",
		"a joiner must acknowledge a turn already held": "claim a · deliver · join c · held · deliver · held 1.1",
		"a joiner's low ticket waits only for the swap in flight": "claim a · deliver · claim a · deliver · begin a · " +
			"join c · claim c · deliver · held · end a · deliver · held 1.3 · release c · deliver · held 2.1",
	} {
		t.Run(name, func(t *testing.T) {
			n := &network{lines: map[table.Incarnation]*Line{}}
			for step := range strings.SplitSeq("join a · join b · "+script, " · ") {
				n.play(t, step)
			}
		})
	}
}

func TestAClaimThatComesAgainChangesNothing(t *testing.T) {
	l := NewLine(1)
	l.Claim(nil)
	older, newer := table.Ticket{Counter: 2, Incarnation: 2}, table.Ticket{Counter: 3, Incarnation: 3}
	for _, ticket := range []table.Ticket{older, newer, older} {
		l.OnClaim(ticket)
	}
	if l.Last() != newer || len(l.Deferred()) != 2 {
		t.Errorf("the line ends at %v, and %v wait", l.Last(), l.Deferred())
	}
}
