package sim

import (
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/turntable-db/turntable/internal/catalog/tail"
	"github.com/turntable-db/turntable/internal/table"
)

// lists is the model catalog's keys. It stores, folds and reads them with the shipped package tail, and holders load what that gives.
// A fold goes on by a step or so with each swap, and is often given up. Its chances are its own, so that it changes no other draw.
type lists struct {
	chances  *rand.Rand
	unfolded tail.Window
	folded   [table.MaxGroups]uint64
	own      map[table.ID][][]byte // each table's lists, in order of their newest versions
	folds    [table.MaxGroups]foldUnderWay
}

type foldUnderWay struct {
	through uint64 // or 0 if there is none
	moves   []tail.Move
}

func newLists(seed uint64) lists {
	return lists{chances: rand.New(rand.NewPCG(seed, 0)), own: map[table.ID][][]byte{}}
}

func decoded(list []byte) []tail.Landing {
	landings, _ := tail.Decode(list)
	return landings
}

func newestIn(list []byte) uint64 {
	landings := decoded(list)
	return landings[len(landings)-1].Version
}

// storeSwap takes one that has landed.
func (c *catalog) storeSwap(s *table.Swap) {
	l, g := &c.lists, s.Group
	list, _ := tail.EncodeSwap(s)
	l.unfolded.Add(tail.DecodeSwap(g, s.Head().Sequence, c.stamps.revision, list, nil))
	switch f := &l.folds[g]; {
	case l.chances.IntN(16) == 0:
		swaps := l.unfolded.Run(g, l.folded[g], s.Head().Sequence)
		f.through = swaps[l.chances.IntN(len(swaps))].Sequence
		if f.moves = tail.Fold(swaps, f.through); c.Bug == HastyFold {
			l.unfolded.Drop(g, f.through)
			l.folded[g] = f.through
		}
	case len(f.moves) > 0:
		l.move(&f.moves[0], c.table(f.moves[0].Table).root.Through)
		f.moves = f.moves[1:]
	case f.through != 0:
		l.unfolded.Drop(g, f.through)
		l.folded[g], f.through = f.through, 0
	}
}

func (l *lists) move(m *tail.Move, archived uint64) {
	own := l.own[m.Table]
	if m.MayJoin() {
		end := len(own)
		for end > 0 && newestIn(own[end-1]) >= m.Records[0].Version {
			end--
		}
		var older [][]tail.Landing
		for _, list := range slices.Backward(own[max(end-tail.MostJoined, 0):end]) {
			older = append(older, decoded(list))
		}
		own = slices.Delete(own, end-m.Join(older, archived), end)
	}
	for len(own) > 0 && newestIn(own[0]) <= m.Archived {
		own = own[1:]
	}
	for _, list := range m.Lists() {
		at := len(own)
		for at > 0 && newestIn(own[at-1]) > list[len(list)-1].Version {
			at--
		}
		own = slices.Insert(own, at, tail.Encode(list))
	}
	l.own[m.Table] = own
}

// restoreLists follows a catalog that has gone back to where a table is now. Like a restore, it leaves no swap unfolded.
func (c *catalog) restoreLists(t *history) {
	l := &c.lists
	for g := range table.Group(table.MaxGroups) {
		for _, m := range tail.Fold(l.unfolded.Run(g, l.folded[g], c.groups[g].head.Sequence), c.groups[g].head.Sequence) {
			l.move(&m, 0)
		}
		l.unfolded.Drop(g, c.groups[g].head.Sequence)
		l.folded[g], l.folds[g] = c.groups[g].head.Sequence, foldUnderWay{}
	}
	l.own[t.id] = nil
	for _, r := range t.records[t.root.Through:] {
		l.own[t.id] = append(l.own[t.id], tail.Encode([]tail.Landing{{Table: t.id, Version: r.Version, Record: table.Marshal(r.CatalogProto())}}))
	}
}

// stored returns a snapshot whose tail has been read from the keys. It must be the one that has landed.
func (c *catalog) stored(s table.Snapshot) table.Snapshot {
	want := tail.Want{Table: s.ID, After: s.Head.Version - uint64(len(s.Tail))}
	var landings []tail.Landing
	for own := c.lists.own[s.ID]; len(own) > 0 && newestIn(own[len(own)-1]) > want.After; own = own[:len(own)-1] {
		landings = append(landings, decoded(own[len(own)-1])...)
	}
	for g := range table.Group(table.MaxGroups) {
		if run := c.lists.unfolded.Run(g, c.lists.folded[g], c.groups[g].head.Sequence); len(run) > 0 {
			landings = c.lists.unfolded.Pick(landings, run, []tail.Want{want})
		}
	}
	if landings = tail.Merge(want, landings); len(landings) != len(s.Tail) {
		c.violate(Readable, "the catalog's keys have %d of the %d records of table %d above version %d", len(landings), len(s.Tail), s.ID, want.After)
	}
	s.Tail = slices.Clone(s.Tail)
	for i := range s.Tail {
		r, err := table.Unmarshal(landings[len(landings)-1-i].Record, table.RecordFromProto)
		if err != nil || !proto.Equal(r.Proto(), s.Tail[i].Proto()) {
			c.violate(Readable, "the catalog's keys have another version %d of table %d than has landed: %v", s.Tail[i].Version, s.ID, err)
		}
		s.Tail[i] = r
	}
	return s
}
