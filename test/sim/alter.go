package sim

import (
	"slices"
	"strconv"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// This file is what `load N altered` adds: tables are renamed, dropped, brought back, erased and
// created again, with few names to go round, and some tries were parsed under an older root.

const sharedNames = 4

// names is the catalog's, with what package catalog compares for them.
type names struct {
	revision int64
	released map[string]int64
	former   map[string][]*history // the tables that have given each name up
}

func (c *catalog) named(name string) *history {
	if i := slices.IndexFunc(c.tables, func(t *history) bool { return t.root.Name == name && t.root.Dropped == 0 }); i >= 0 {
		return c.tables[i]
	}
	return nil
}

// nameTaken is the swap's last condition.
func (c *catalog) nameTaken(s *table.Swap) bool {
	return slices.ContainsFunc(s.Versions, func(v table.Version) bool {
		change := &v.Record.Change
		return change.Name != "" && (c.named(change.Name) != nil || c.Bug != FreeAgain && c.released[change.Name] > change.FreeAt)
	})
}

func (c *catalog) onAltered(t *history, change *table.Change) {
	if name := change.Releases(); name != "" {
		c.revision++
		c.released[name] = c.revision
		if !slices.Contains(c.former[name], t) {
			c.former[name] = append(c.former[name], t)
		}
	}
}

func (c *clients) sharedName() string { return "shared" + strconv.Itoa(c.rand.IntN(sharedNames)) }

func (c *clients) alter(t *history, p *process) {
	name := c.sharedName()
	switch dice := c.rand.IntN(10); {
	case t.root.Dropped != 0 || c.stage.over:
	case dice < 2:
		c.alteration(t, p, table.Change{Kind: table.DropTable, Alteration: table.Alteration{Epoch: c.catalog.epoch}})
	case dice < 4:
		was := t.root.Schema[len(t.root.Schema)-1]
		c.alteration(t, p, table.Change{Kind: table.DropColumn, Alteration: table.Alteration{Was: was}})
	case c.catalog.named(name) != nil:
	case dice < 5 && len(c.catalog.tables) < 8:
		c.catalog.addTable(table.Group(c.rand.IntN(c.groupCount)))
		created := c.catalog.tables[len(c.catalog.tables)-1]
		created.root.Name, created.first.Name, c.catalog.created = name, name, c.stamps.revision
	default:
		// Two tables often want the same name at once.
		for _, t := range []*history{t, c.catalog.tables[c.rand.IntN(len(c.catalog.tables))]} {
			c.alteration(t, c.anyProcess(), table.Change{Kind: table.RenameTable, Alteration: table.Alteration{Name: name}})
		}
	}
}

func (c *clients) alteration(t *history, p *process, change table.Change) {
	change.Generation, change.OldName = t.root.Generation, t.root.Name
	if change.Name != "" {
		change.FreeAt = c.catalog.revision
	}
	if _, err := t.root.Apply(change); err == nil && (change.Name == "" || c.catalog.named(change.Name) == nil) {
		c.change(t, p, change)
	}
}

// tendDropped brings dropped tables back, so that their writes can land, and races that with their erasure.
func (c *clients) tendDropped() {
	c.after(c.around(300*time.Millisecond), c.tendDropped)
	for _, t := range c.catalog.tables {
		if t.root.Dropped == 0 || t.changing != nil && t.changing.pending > 0 && c.chance(0.9) {
			continue
		}
		c.alteration(t, c.anyProcess(), table.Change{Kind: table.EraseTable, Alteration: table.Alteration{Epoch: c.catalog.epoch}})
		if c.stage.over || t.id%3 != 0 { // The others stay dropped, and may get old enough.
			c.alteration(t, c.anyProcess(), table.Change{Kind: table.UndropTable, Alteration: table.Alteration{Name: t.name, Epoch: t.root.Dropped}})
		}
	}
}

// generationFor returns what an attempt's origin has in its cache. No origin has a dropped table's.
func (c *clients) generationFor(t *history) uint64 {
	generation := t.root.Generation
	if t.root.Erased {
		generation--
	}
	if t.root.Dropped != 0 || generation > 0 && !c.stage.over && c.chance(0.1) {
		generation--
	}
	return generation
}

// isStale reports whether an attempt can be turned down for good.
func (w *watch) isStale(t *attempt) bool {
	root, change := &t.write.table.root, &t.write.change
	if change.Kind == table.Delete || t.write.parts > 0 {
		return t.generation < root.Generation
	}
	if change.Kind == 0 {
		return t.generation < root.Generation || t.lastField != 0 && t.lastField < root.LastField
	}
	return root.Erased || change.Generation < root.Generation ||
		change.Name != "" && (w.catalog.named(change.Name) != nil || w.catalog.released[change.Name] > change.FreeAt)
}
