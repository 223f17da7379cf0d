package table

import (
	"encoding/json"
	"fmt"
)

// Renewal is a restore's note that a table's new generation has the name and the columns of some former ones, and every write's
// name that they were known to have. Readers of those must start again, since versions may be lost. Writers need not.
type Renewal struct {
	Generation uint64 `json:"generation"`
	// Former is true for those whose deletes may go on too. They may not if rows may have been
	// lost, since a client may be deleting what it believes to have replaced.
	Former map[uint64]bool `json:"former"`
}

// RenewalSetting is the catalog's setting that has a table's last Renewal.
func RenewalSetting(id ID) string { return fmt.Sprint("renewal/", id) }

// AncestrySetting is the catalog's setting that says from which of a table's versions each restore went on. Only a restore reads it.
func AncestrySetting(id ID) string { return fmt.Sprint("ancestry/", id) }

// ParseRenewal returns the zero Renewal for a setting that is absent or damaged.
func ParseRenewal(setting []byte) (r Renewal) {
	if json.Unmarshal(setting, &r) != nil {
		return Renewal{}
	}
	return r
}

// Setting returns its stored form.
func (r Renewal) Setting() []byte {
	b, _ := json.Marshal(r) // Its types cannot fail.
	return b
}

// Then returns what follows r when a restore takes the table from one generation to another.
func (r Renewal) Then(from, to uint64, deletes bool) Renewal {
	next := Renewal{to, map[uint64]bool{from: deletes}}
	if r.Generation == from {
		for former, allowed := range r.Former {
			next.Former[former] = allowed && deletes
		}
	}
	return next
}

// For returns the generation in which a write or a delete may land that was meant for some generation.
func (r Renewal) For(meant uint64, isDelete bool) uint64 {
	if deletes, ok := r.Former[meant]; ok && (deletes || !isDelete) {
		return r.Generation
	}
	return meant
}
