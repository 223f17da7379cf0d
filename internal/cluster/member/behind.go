package member

import "time"

// A node is behind while its clients' writes wait to be read, although most of its peers take about as many and keep none waiting.
// Its clients can then do better elsewhere, whatever the cause is. So it diverts them: it refuses at once each write that has waited.
// A node that gets more writes than its peers is not behind, since its clients may know no other. Nor is one in a cluster that is overloaded as a whole.
//
// If it stays behind without filling its cores, the cause is its machine and no role of its own. Its host then counts as bad (host.go).

const (
	// The writes of a node that is behind wait so long on average, and those of a peer with room less than a quarter of that.
	// If they wait longer still, so may the peer's, up to mostWithRoom.
	unreadBehind, mostWithRoom = 40 * time.Millisecond, 30 * time.Millisecond
	// With fewer writes a second, an average says little.
	leastWrites = 100
	// It begins to divert once it has been behind for divertAfter longer than it has not, and needs no new proof for divertFor.
	divertAfter, divertFor = time.Second, time.Minute
)

type queueing struct {
	behindFor   time.Duration // rises at each tick at which the node is behind, and falls at every other
	divertUntil time.Duration
	// diverting ends as soon as the peers have no room, since a write that they refuse too only costs more.
	diverting bool
}

// judgeQueue reports whether the node is behind at this tick.
func (m *Machine) judgeQueue() (behind bool) {
	if !m.view.Format.Allows(formatHosts) {
		return false
	}
	q, own := &m.queueing, &m.pace
	own.Unread += (min(m.tick.Unread, time.Minute) - own.Unread) / 2
	own.Writes = uint32((3*uint64(own.Writes) + uint64(m.tick.Writes)) / 4)
	waits := own.Unread >= unreadBehind && own.Writes >= leastWrites
	peersHaveRoom := (waits || m.now < q.divertUntil) && m.peersHaveRoom()
	if behind = waits && peersHaveRoom; sustained(&q.behindFor, behind, divertAfter) {
		q.divertUntil = m.now + divertFor
	}
	q.diverting = peersHaveRoom && m.now < q.divertUntil
	return behind
}

func (m *Machine) peersHaveRoom() bool {
	with, without, most := 0, 0, min(max(m.pace.Unread, unreadBehind)/4, mostWithRoom)
	for p := range m.sample {
		switch p.watchUntil = max(p.watchUntil, m.now+probeAfter); {
		case !m.hears(p):
		case p.pace.Unread < most && p.pace.Writes > m.pace.Writes/2:
			with++
		default:
			without++
		}
	}
	return with > without
}
