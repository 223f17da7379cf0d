package topics

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/alter"
)

// world is a catalog with one topic and a few tables, and what the topic's consumers have seen of it.
type world struct {
	Catalog
	name     string
	topics   map[string]catalog.Topic
	tables   []table.Snapshot      // by id, from 1
	released map[string][]table.ID // in order

	seen      view
	mayBeRead bool
	// brought is how many records the table had when consumers of another view came to it.
	brought int64
	// given is above the offsets of all views, and givenBefore above those of the earlier ones.
	given, givenBefore int64
	// waited says that the topic has led to no table since consumers came to this view.
	waited bool
}

// view is a table as a topic shows it. Consumers of one view can go on at their positions.
type view struct {
	id    table.ID
	first int64
}

func (w *world) clone() *world {
	c := *w
	c.topics, c.tables, c.released = maps.Clone(w.topics), slices.Clone(w.tables), maps.Clone(w.released)
	return &c
}

func (w *world) Topics(context.Context, *catalog.Topics) (*catalog.Topics, error) {
	return &catalog.Topics{ByName: maps.Clone(w.topics)}, nil
}

func (w *world) SwapTopic(_ context.Context, name string, t catalog.Topic, _ map[string]catalog.Topic) (bool, error) {
	w.topics[name] = t
	return true, nil
}

func (w *world) holder(name string) *table.Snapshot {
	if i := slices.IndexFunc(w.tables, func(s table.Snapshot) bool { return s.Root.Name == name && s.Root.Dropped == 0 }); i >= 0 {
		return &w.tables[i]
	}
	return nil
}

func (w *world) Read(_ context.Context, name string, _ uint64) (table.Snapshot, error) {
	if s := w.holder(name); s != nil {
		return *s, nil
	}
	return table.Snapshot{}, table.ErrNotFound
}

func (w *world) ReadID(_ context.Context, id table.ID, _ uint64) (table.Snapshot, error) {
	return w.tables[id-1], nil
}

func (w *world) Tenures(_ context.Context, name string) (catalog.Tenures, error) {
	all := catalog.Tenures{Tables: map[table.ID]table.Epoch{}}
	for _, id := range w.released[name] {
		all.Tables[id] = 1
	}
	return all, nil
}

func (w *world) LastReleased(_ context.Context, name string) (map[table.ID]int64, error) {
	revisions := map[table.ID]int64{}
	for i, id := range w.released[name] {
		revisions[id] = int64(i + 1)
	}
	return revisions, nil
}

func (w *world) FreeOffset(_ context.Context, name string, except table.ID, _ table.Epoch) (free int64, _ error) {
	for _, id := range w.released[name] {
		if id != except {
			free = max(free, w.tables[id-1].EndOffset())
		}
	}
	return free, nil
}

// obliging is what an Alterer needs besides a world. It allows everything, and commits nothing.
type obliging struct {
	*world
	unneeded
}

type unneeded struct {
	alter.Writes
	alter.Notes
	unneededCatalog
}

type unneededCatalog struct{ alter.Catalog }

func (obliging) FreeAt(context.Context, string) (int64, error)             { return 1, nil }
func (obliging) IsLatest(context.Context, catalog.Subject) (bool, error)   { return true, nil }
func (obliging) RequireFormat(context.Context, table.Format, string) error { return nil }
func (obliging) CheckRoom(context.Context) error                           { return nil }
func (obliging) PadLog(context.Context, *table.Root) error                 { return nil }
func (obliging) AwaitStamp(context.Context) error                          { return nil }
func (obliging) AwaitLog(table.ID) error                                   { return nil }

func (obliging) Changing(context.Context, *table.Snapshot, table.Change) (func(), error) {
	return func() {}, nil
}

func (obliging) Change(context.Context, table.ID, table.Change, table.Epoch) (uint64, error) {
	return 1, nil
}

func (w *world) alterer() alter.Alterer {
	o := obliging{world: w}
	return alter.Alterer{Writes: o, Catalog: o, Notes: o}
}

func (w *world) lead(ctx context.Context, to string) error {
	s := New(ctx, Config{Catalog: w, Alterer: w.alterer(), Epoch: func() table.Epoch { return 1 }, AwaitSettings: obliging{}.AwaitStamp})
	s.reads.Gap = 0
	_, err := s.change(ctx, "", Topic{Name: w.name, Table: to, Evolve: to != ""})
	return err
}

func (w *world) create(ctx context.Context, name string, rows table.RowID) error {
	s := table.Snapshot{ID: table.ID(len(w.tables) + 1), Root: table.Root{Name: name}}
	free, err := w.FreeOffset(ctx, name, 0, 1)
	if n := s.NumberedFrom(free); n != nil {
		s.Root.Jumps = n.Jumps
	}
	s.Head.NextRow = rows
	w.tables = append(w.tables, s)
	return err
}

// rename drops the table if there is no name, and may undrop it otherwise.
func (w *world) rename(ctx context.Context, id table.ID, name string) error {
	s := &w.tables[id-1]
	plan := alter.Drop
	if name != "" {
		plan = w.alterer().Name(ctx, name, func(string) error { return nil })
	}
	change, err := plan(s)
	if s.Root.Dropped == 0 {
		w.released[s.Root.Name] = append(slices.Clip(w.released[s.Root.Name]), id)
	}
	if s.Root.Name, s.Root.Dropped = name, 0; name == "" {
		s.Root.Dropped = 1
	} else if change.Renumbering != nil {
		s.Root.Jumps = change.Renumbering.Jumps
	}
	return err
}

// steps returns all that a user can do next.
func (w *world) steps(ctx context.Context) map[string]func(*world) error {
	all, t := map[string]func(*world) error{}, w.topics[w.name]
	for _, name := range []string{"", "scans", "a", "b"} {
		if name != t.Table {
			all[fmt.Sprintf("lead to %q", name)] = func(w *world) error { return w.lead(ctx, name) }
		}
		if w.holder(name) != nil {
			continue
		} else if name != "" && len(w.tables) < 3 {
			all["create "+name] = func(w *world) error { return w.create(ctx, name, 0) }
		}
		for _, s := range w.tables {
			if s.Root.Name != name {
				all[fmt.Sprintf("name table %d %q", s.ID, name)] = func(w *world) error { return w.rename(ctx, s.ID, name) }
			}
		}
	}
	if name := leadsTo(w.name, &t); w.holder(name) != nil {
		all["produce"] = func(w *world) error { w.holder(name).Head.NextRow++; return nil }
	}
	return all
}

// look has consumers read the topic, and returns what would go wrong for any of them if records expired.
func (w *world) look() error {
	t := w.topics[w.name]
	name := leadsTo(w.name, &t)
	s := w.holder(name)
	if s == nil {
		if w.waited = true; t.Evolve && len(w.released[name]) == 0 { // Consumers wait for its table at the first offset.
			w.seen, w.mayBeRead = view{0, t.Shift}, true
		}
		return nil
	}
	jumps := s.Root.Jumps
	if now := (view{s.ID, t.Shift + jumps.Offset(0)}); now != w.seen {
		if w.seen, w.givenBefore, w.waited = now, w.given, false; w.mayBeRead {
			w.brought = s.Head.Position()
		}
	}
	w.mayBeRead, w.given = true, max(w.given, t.Shift+s.EndOffset())
	switch spared := jumps.Position(max(t.Arrived, jumps.Arrived())); {
	case w.seen.first < w.givenBefore:
		return fmt.Errorf("the offsets begin at %d, though those below %d have been given out", w.seen.first, w.givenBefore)
	case spared < w.brought:
		return fmt.Errorf("the table brought %d records, but consumers are out of range once %d have expired", w.brought, spared+1)
	case spared > w.brought && w.brought > 0 && !w.waited:
		return fmt.Errorf("the table brought %d records, but partitions still start at 0 once %d have expired", w.brought, spared)
	}
	return nil
}

func (w *world) key() string {
	t, deleted := w.topics[w.name], catalog.Deletion{}
	if t.Deleted != nil {
		deleted = *t.Deleted
	}
	key := fmt.Sprint(len(w.topics), t.Table, t.Shift, t.Arrived, deleted, w.released, w.seen, w.mayBeRead, w.brought, w.given, w.givenBefore, w.waited)
	for i := range w.tables {
		key += fmt.Sprint(";", w.tables[i].Root.Name, w.tables[i].Root.Jumps, w.tables[i].Head.NextRow)
	}
	return key
}

func TestNoOrderOfMovesAndRenamesMakesAConsumerSkipRecords(t *testing.T) {
	const longest = 5
	for _, topic := range []string{"scans", "depot-scans"} { // No table can have the second name.
		first := &world{name: topic, topics: map[string]catalog.Topic{}, released: map[string][]table.ID{}}
		_, _ = first.create(t.Context(), "a", 2), first.create(t.Context(), "b", 3)
		reached, known, failures := map[string]*world{topic: first}, map[string]bool{}, 0
		for range longest {
			next := map[string]*world{}
			for _, path := range slices.Sorted(maps.Keys(reached)) {
				steps := reached[path].steps(t.Context())
				for _, step := range slices.Sorted(maps.Keys(steps)) {
					w := reached[path].clone()
					if err := steps[step](w); err != nil {
						t.Fatalf("%s, %s: %v", path, step, err)
					} else if err := w.look(); err != nil {
						if t.Errorf("%s, %s: %v", path, step, err); failures == 10 {
							t.FailNow()
						}
						failures++
					} else if key := w.key(); !known[key] {
						known[key], next[path+", "+step] = true, w
					}
				}
			}
			reached = next
		}
		t.Logf("%s has had %d states", topic, len(known))
	}
}
