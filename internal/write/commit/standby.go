package commit

import "github.com/turntable-db/turntable/internal/table"

// StandsByFor returns the groups whose turn this node would take if their holder failed.
func (m *Machine) StandsByFor() (groups []table.Group) {
	for g := range table.Group(m.Groups) {
		if holder := m.roles.holder(g); m.Mode == Shared && holder != 0 && holder != m.Self && m.roles.succeeds(g, holder) {
			groups = append(groups, g)
		}
	}
	return groups
}
