package machine

import (
	"cmp"
	"slices"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/upload"
)

const maxEarlyMessages = 1 << 14

// Session is one incarnation's commit machine, and the attempts that wait for it.
type Session struct {
	*commit.Machine
	view      member.View
	serial    uint64
	firstSwap int64               // a revision after its join, or 0
	waiting   map[uint64]*Attempt // by serial number
	entries   []commit.Entry      // a buffer
}

func (s *Session) address(p table.Incarnation) string {
	peer, _ := s.view.Find(p)
	return peer.Address
}

// Session returns an incarnation's session, which others must only look at. It is nil once that has no more work.
func (m *Machine) Session(self table.Incarnation) *Session {
	if m.current != nil && m.current.Self == self {
		return m.current
	}
	if i := slices.IndexFunc(m.fenced, func(f *Session) bool { return f.Self == self }); i >= 0 {
		return m.fenced[i]
	}
	return nil
}

func (m *Machine) onStatus(status member.Status) {
	if status.View.Groups != m.status.View.Groups {
		m.endLanes()
		m.uploads.Groups = cmp.Or(status.View.Groups, m.config.Commit.Groups, table.DefaultGroups)
		for _, s := range m.fenced {
			m.stepSession(s, commit.ViewChanged{Groups: status.View.Groups})
		}
	}
	if m.status = status; status.View.Format.Allows(upload.FormatRoom) {
		m.uploads.SetMemory(status.View.LeastMemory())
	}
	m.uploads.Forget(func(origin table.Incarnation) bool {
		_, isMember := status.View.Find(origin)
		return !isMember && origin <= status.View.Issued
	})
	view := commit.ViewChanged{ID: status.View.ID, Members: status.View.Incarnations(), Zones: placement.ZonesOf(&status.View), Format: status.View.Format}
	view.Memory, view.Groups = status.View.LeastMemory(), status.View.Groups
	if old := m.current; old != nil && old.Self != status.Self {
		m.current, m.fenced = nil, append(m.fenced, old)
		if m.endLanes(); len(m.uploading) > 0 { // They may have been numbered in its name.
			m.refusal = errNoMember
			m.stepUploads(upload.Abandon{})
		}
		m.stepSession(old, view)
	}
	if status.Self == 0 {
		return
	}
	if m.current == nil {
		config := m.config.Commit
		config.Self = status.Self
		m.current, m.roles = &Session{Machine: commit.New(config), waiting: map[uint64]*Attempt{}}, commit.FitnessChanged{}
	}
	s := m.current
	s.view = status.View
	m.stepSession(s, view)
	m.stepSession(s, commit.QuorumChanged{HasQuorum: status.HasQuorum()})
	m.receiveEarly()
}

func (m *Machine) receiveEarly() {
	early := m.early
	m.early = nil
	for _, e := range early {
		m.receive(e)
	}
}

func (m *Machine) receive(e commit.Message) {
	switch s := m.current; {
	case m.evidence.lineage.Forgot(e.History, e.LastSwap): // Its results may be of versions that have since gone to others.
	case e.Kind == commit.Forward && e.History.Before(m.History()): // See commit.HistoryBegan.
	case max(e.From, e.To) <= m.status.View.Issued && e.Groups <= m.status.View.Groups && !m.History().Before(e.History):
		if s != nil && e.To == s.Self {
			m.evidence.swap = max(m.evidence.swap, e.LastSwap)
			m.stepSession(s, e)
		}
	case len(m.early) < maxEarlyMessages:
		m.early = append(m.early, e)
	}
}

// enterHistory tells the sessions of a new history. The last one may have landed their attempts in swaps that the catalog has forgotten.
// Until the store has a stamp of the new one, a restore can bring those back, just as a replay can land a write from a lane.
func (m *Machine) enterHistory() {
	for _, s := range append(slices.Clip(m.fenced), m.current) {
		if s == nil {
			continue
		}
		for _, a := range s.waiting {
			a.InLane = true
		}
	}
	m.stepSessions(commit.HistoryBegan{})
}

// number numbers an attempt, and names it if it has no name.
func (s *Session) number(a *Attempt) {
	s.serial++
	if a.Write.Attempt, a.numbered = (table.Attempt{Origin: s.Self, Serial: s.serial}), true; a.Write.Name == (table.Name{}) {
		a.Write.Name = a.Write.Attempt.Name()
	}
}

// commit submits attempts whose objects are durable.
func (m *Machine) commit(attempts []*Attempt) {
	if err := m.noQuorum(); err != nil || len(attempts) == 0 {
		for _, a := range attempts {
			m.fail(a, err)
		}
		return
	}
	s := m.current
	s.entries = s.entries[:0]
	for _, a := range attempts {
		if !a.numbered {
			s.number(a)
		}
		a.Uploaded, a.numbered = m.now.Monotonic, false
		if len(a.Parts) > 0 {
			ofParts, _ := table.EpochOf(a.Parts[0].File.Object)
			a.Epoch = min(a.Epoch, ofParts)
		}
		s.waiting[a.Write.Attempt.Serial], s.entries = a, append(s.entries, a.Entry)
	}
	m.emit(Committing{attempts})
	m.stepSession(s, commit.Submit{Entries: s.entries})
}

func (m *Machine) onReturned(e Returned) {
	switch answer := e.Event.(type) {
	case commit.Swapped:
		m.evidence.swap = max(m.evidence.swap, answer.LastSwap)
		m.onOwnSwap(answer)
	case commit.NamesLoaded:
		m.store.onRead(answer.Names != nil)
		m.reads.ended(read{session: e.Session, table: answer.Table}, answer.Undelivered)
	case commit.LookedUp:
		m.store.onRead(!answer.Failed)
		m.reads.ended(read{e.Session, answer.Lookup.Table, answer.Lookup.Attempt}, answer.Undelivered)
	case commit.Loaded:
		m.evidence.swap = max(m.evidence.swap, answer.LastSwap)
		if len(answer.Tables) > 0 { // It may be the first news that a write needs a new pack.
			m.epoch = max(m.epoch, answer.Tables[0].Epoch)
		}
		if answer.Load.Whole && answer.Failed {
			// It fails with the first request that does, which the catalog's client gives as long as the store's.
			m.reads.findWanting(flight{waited: stalledAfter})
		} else if answer.Load.Whole {
			m.reads.deliveredAfterAll()
		}
	}
	if s := m.Session(e.Session); s != nil {
		m.stepSession(s, e.Event)
	}
}

func (m *Machine) stepSessions(event commit.Event) {
	m.fenced = slices.DeleteFunc(m.fenced, func(s *Session) bool {
		m.stepSession(s, event)
		return len(s.waiting) == 0
	})
	if s := m.current; s != nil {
		m.stepSession(s, event)
	}
}

func (m *Machine) stepSession(s *Session, event commit.Event) {
	for _, effect := range s.Step(m.now, event) {
		switch e := effect.(type) {
		case commit.Message:
			e.LastSwap, e.History, e.Groups = m.evidence.swap, m.History(), s.view.Groups
			m.emit(Send{s.address(e.To), e})
		case commit.Answer:
			for _, r := range e.Results {
				a := s.waiting[r.Attempt.Serial]
				delete(s.waiting, r.Attempt.Serial)
				a.Result, a.Waited, a.concluded = r, a.Waited+m.now.Monotonic-a.Uploaded, m.now.Monotonic
				if r.Outcome == commit.Landed {
					s.firstSwap = cmp.Or(s.firstSwap, m.evidence.swap)
				}
				if m.outlastedItsPack(a) {
					m.outlasted = append(m.outlasted, a)
				} else {
					m.answer(a)
				}
			}
		case commit.LaneEnded:
			if m.uploads.Lane(e.Group) == e.Lane {
				m.uploads.SetLane(e.Group, table.Lane{})
			}
		case commit.PlaceWanted:
			m.holdPlace(e)
		case commit.FoundVoid:
			m.uploads.NoteVoid(e.Void)
		case commit.LoadNames, commit.Lookup:
			m.store.reads.began()
			m.reads.began(readOf(s.Self, e))
			m.emit(Call{s.Self, e})
		default:
			m.emit(Call{s.Self, e})
		}
	}
}
