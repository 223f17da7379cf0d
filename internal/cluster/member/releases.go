package member

import (
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// AllKnow reports whether every member's release has a format, whether or not the cluster has reached it.
func (v View) AllKnow(f table.Format) bool {
	return !slices.ContainsFunc(v.Members, func(m Member) bool { return !m.NewestFormat.Allows(f) })
}
