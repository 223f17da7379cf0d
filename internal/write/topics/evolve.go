package topics

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/alter"
)

// A topic with Evolve changes its table to fit the records. It only ever adds and widens, so producers with different
// schemas can't undo each other's changes. A field that can't be a column is left for the rescue column.

// RescueColumn is the name of the one that is made for unknown fields.
const RescueColumn = "_rescued"

// Needs is what a batch asks of its table.
type Needs struct {
	// Schemas has the columns of each of its records' schemas.
	Schemas []table.Schema
	// Rescue says that a record has a field which the table has no place for.
	Rescue bool
}

// MetBy reports whether there is nothing more to do for a table.
func (n *Needs) MetBy(root *table.Root) bool { return n.next(root).Kind == 0 }

// Evolve makes a table meet some needs, and creates it if it is not there.
func (s *Service) Evolve(ctx context.Context, by, name string, needs *Needs) error {
	snap, err := s.readTable(ctx, name)
	if errors.Is(err, table.ErrNotFound) {
		if err = s.create(ctx, name, needs); err == nil {
			snap, err = s.readTable(ctx, name)
		}
	}
	for attempt := 0; err == nil && attempt < maxAttempts && !needs.MetBy(&snap.Root); attempt++ {
		snap, err = s.alter(ctx, by, name, func(now *table.Snapshot) (table.Change, error) { return needs.next(&now.Root), nil })
	}
	return err
}

func (s *Service) create(ctx context.Context, name string, needs *Needs) error {
	creating, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	columns, filled := table.Schema(nil), table.TopicColumns
	if err := s.config.Alterer.Catalog.CheckColumns(creating, filled); errors.Is(err, table.ErrInvalid) {
		filled = nil // The cluster's upgrade is not finished.
	} else if err != nil {
		return err
	}
	for _, step := range stepsTo(table.NewRoot(name, filled), needs.Schemas, table.MaxColumns) {
		if step.Kind == table.AddColumn {
			columns = append(columns, step.Column)
		}
	}
	if len(columns) == 0 {
		columns = table.Schema{{Name: RescueColumn, Type: table.Type{Primitive: table.JSON}}}
	}
	if _, err := s.config.Catalog.CreateRoot(creating, table.NewRoot(name, append(columns, filled...))); err != nil && !errors.Is(err, table.ErrExists) {
		return err
	}
	return s.config.Alterer.Created(ctx, name)
}

// next returns the zero Change if there is none to make.
func (n *Needs) next(root *table.Root) table.Change {
	steps := stepsTo(*root, n.Schemas, table.MaxEditSteps)
	// An added column by itself leaves the generation as it is, so it disturbs no write that is under way.
	const fewColumns = 8
	if len(steps) > fewColumns {
		return alter.Edit(root, steps)
	} else if len(steps) > 0 {
		return steps[0]
	}
	if !n.Rescue || root.Intake.Rescue != 0 {
		return table.Change{}
	}
	column := table.Column{Name: RescueColumn, Type: table.Type{Primitive: table.JSON}}
	for number := 2; number < maxAttempts; number++ {
		if i := slices.IndexFunc(root.Schema, column.Same); i >= 0 {
			return table.Change{Kind: table.SetRescue, Column: root.Schema[i]}
		}
		if add := (table.Change{Kind: table.AddColumn, Column: column}); apply(new(*root), add, table.MaxColumns) {
			return add
		}
		column.Name = RescueColumn + strconv.Itoa(number)
	}
	return table.Change{}
}

// stepsTo returns up to most of the changes that give a table the wanted columns, as far as it can have them.
// A column that was dropped stays dropped, and one that was renamed counts under its earlier name, unless a schema has that beside a later one.
func stepsTo(root table.Root, wanted []table.Schema, most int) (steps []table.Change) {
	const dropped = -1
	positions := make(map[string]int, len(root.Schema))
	for _, name := range root.Intake.Dropped {
		positions[name] = dropped
	}
	for _, earlier := range root.Intake.Renamed {
		positions[earlier.Name] = root.Schema.Field(earlier.Field)
	}
	for i, c := range root.Schema {
		positions[c.Name] = i
	}
	for _, schema := range wanted {
		for _, name := range root.Intake.Reused(root.Schema, func(name string) bool { return schema.Index(name) >= 0 }) {
			delete(positions, name)
		}
	}
	for _, c := range slices.Concat(wanted...) {
		step := table.Change{Kind: table.AddColumn, Column: c}
		i, known := positions[c.Name]
		if i == dropped {
			continue
		} else if known {
			step.Kind, step.Was, step.Column = table.WidenColumn, root.Schema[i], root.Schema[i]
			if step.Column.Type = widened(step.Was.Type, c.Type); step.Column == step.Was {
				continue
			}
		}
		if len(steps) == most {
			break
		}
		if apply(&root, step, table.MaxColumns-1) { // One is left for the rescue column.
			steps = append(steps, step)
			positions[c.Name] = root.Schema.Index(step.Column.Name)
		}
	}
	return steps
}

// apply makes a change if the table can take it.
func apply(root *table.Root, change table.Change, maxWidth int) bool {
	change.Generation = root.Generation
	if change.Kind == table.AddColumn && (root.Schema.Width() >= maxWidth || table.CheckColumnName(change.Column.Name) != nil) {
		return false
	}
	after, err := root.Apply(change)
	if err != nil || after.Schema.Width() > maxWidth || after.Schema.CheckTwins() != nil {
		return false
	}
	*root = after
	return true
}

// widened returns a type that also holds the values of wanted, as far as has can be widened.
func widened(has, wanted table.Type) table.Type {
	if !has.IsNested() && has.WidensTo(wanted) {
		return wanted
	} else if !has.IsNested() || has.Primitive != wanted.Primitive {
		return has
	}
	fields := slices.Clone(has.Fields())
	for _, f := range wanted.Fields() {
		if i, found := has.FieldNamed([]byte(f.Name)); found {
			fields[i].Type = widened(fields[i].Type, f.Type)
		} else {
			fields = append(fields, f)
		}
	}
	if slices.Equal(fields, has.Fields()) {
		return has
	}
	return has.WithFields(fields)
}

func (s *Service) readTable(ctx context.Context, name string) (table.Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	return s.config.Catalog.Read(ctx, name, catalog.NoTail)
}

func (s *Service) alter(ctx context.Context, by, name string, plan alter.Plan) (table.Snapshot, error) {
	return s.config.Alterer.Alter(ctx, by, func() (table.Snapshot, error) { return s.readTable(ctx, name) }, plan)
}
