package sim

import (
	"cmp"
	"slices"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

func (w *world) groupsIn(v member.View) int { return cmp.Or(v.Groups, w.groupCount) }

// raiseGroups is catalog.Client.RaiseGroups.
func (c *catalog) raiseGroups(by int) {
	next, err := c.view.WithGroups(c.groupsIn(c.view)+by, c.groupCount)
	if err != nil {
		return
	}
	c.install(next) // Its moment comes first, so that no catalog has the revision without the view.
	c.stamps.revision++
	c.raises = append(c.raises, snapshot{revision: c.stamps.revision, view: next})
	for g := range next.Groups {
		c.groups[g].lane = c.stamps.revision
	}
}

// groupsAfter returns the number of groups after the raises that had happened.
func (c *catalog) groupsAfter(happened func(snapshot) bool) int {
	for _, r := range slices.Backward(c.raises) {
		if happened(r) {
			return r.view.Groups
		}
	}
	return c.groupCount
}

func (c *catalog) groupsAt(revision int64) int {
	return c.groupsAfter(func(r snapshot) bool { return r.revision <= revision })
}

func (c *catalog) groupsOfView(id uint64) int {
	return c.groupsAfter(func(r snapshot) bool { return r.view.ID <= id })
}

func (c *catalog) hasBeenIn(id table.ID, g table.Group) bool {
	return id.Group(c.groupCount) == g || slices.ContainsFunc(c.raises, func(r snapshot) bool { return id.Group(r.view.Groups) == g })
}
