package quota

import "time"

// What a token's consumer groups store counts against its quota like its rows. But a producer that uses all of the quota must not
// stop the token's consumers. So the groups have a second bucket, which only they fill, and wait only for that one.

// groupsGrace is the wait up to which consumers are only slowed, and not refused.
const groupsGrace = 3 * time.Second

func idOfGroups(token string) uint64 { return ^idOf(token) }

// GroupsWait returns how long a token should wait before its consumer groups store more.
func (m *Meter) GroupsWait(token string) time.Duration {
	rate := m.holder(token).BytesPerSecond
	if rate == 0 {
		return 0
	}
	return m.takeFrom(idOfGroups(token), rate, 0, false)
}

// GroupsMayStore reports whether both the quota and the store's room allow that now.
func (m *Meter) GroupsMayStore(token string) bool {
	return m.GroupsWait(token) <= groupsGrace && m.TakeRoom(token, 0) == nil
}

// GroupsStored counts what a token's request has made a consumer group store.
func (m *Meter) GroupsStored(token string, bytes int) {
	_ = m.TakeRoom(token, bytes) // A token that is refused here is refused at its next request too.
	if rate := m.holder(token).BytesPerSecond; rate != 0 {
		m.takeFrom(idOfGroups(token), rate, bytes, true)
		m.takeFrom(idOf(token), rate, bytes, true)
	}
}
