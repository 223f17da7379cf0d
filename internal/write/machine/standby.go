package machine

import "github.com/turntable-db/turntable/internal/table"

// StandsByFor returns the groups whose turn this node would take if their holder failed.
func (m *Machine) StandsByFor() []table.Group {
	if m.current == nil {
		return nil
	}
	return m.current.StandsByFor()
}
