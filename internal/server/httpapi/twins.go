package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
)

// A token's limits put the names of its writes into a space of their own (auth.Identity.Space). But a writer may get another token
// between two attempts at one write. So before a write is submitted, it is looked for under its twins: the names that it would
// have in the other spaces in which its rows could have been written.
//
// A limited token learns nothing of other writers by that. A twin in another's space counts only if it has the very same body,
// and is looked for only once that body has turned out to have none but the token's own rows.

// errOtherToken refuses a whole series. Its pieces can't all be compared with the other token's, so a changed one would land twice.
var errOtherToken = errors.New("a token with other limits has begun this series of writes")

// naming is what a write's token has made of the name that its client gave.
type naming struct {
	name  table.Name
	where table.Where // the token's
	// space is the one in which name is, and key is the name's key without that. bound says that it is a producer's.
	space, key   string
	bound        bool
	beginsSeries bool
}

func namingOf(holder *auth.Identity, g givenName, name table.Name) naming {
	n := naming{name: name, where: holder.Where, key: name.Key, beginsSeries: g.series != nil && name.Sequence == 1}
	n.bound = holder.Producer != "" && g.producer == nil
	if confined := holder.Producer == "" && !holder.Where.IsZero(); confined || n.bound {
		n.space, n.key = table.CutProducerKey(name.Key)
	}
	return n
}

func (n *naming) in(space string) table.Name {
	name := n.name
	name.Key = auth.InSpace(space, n.key)
	return name
}

// isConfinedByStamp reports whether the token's rows are its own only by what the node fills in. The same body is then another write from anyone else.
func (n *naming) isConfinedByStamp() bool { return table.IsFilledName(n.where.Column) }

// twin is another space in which a write is looked for.
type twin struct {
	space string
	// own says that the space is the token's own, under an earlier name of its column.
	own bool
	// anyBody says that another body under the name there stops the write, too.
	anyBody bool
}

// earlierSpaces returns those that a confined token's names had before its column was renamed.
func (n *naming) earlierSpaces(root *table.Root) []string {
	if n.space == "" || n.bound {
		return nil
	}
	return auth.Identity{Where: n.where}.EarlierSpaces(root)
}

// twinsOf takes the file that a write has been parsed into. Where no token is confined it returns nothing, at once.
func (h *handler) twinsOf(n *naming, root *table.Root, file *rows.File) (twins []twin, _ error) {
	// A bound token's keys are its producer's alone: two depots may well send the same rows under the same key.
	if n.name == (table.Name{}) || n.bound && !n.beginsSeries || n.isConfinedByStamp() {
		return nil, nil
	}
	for _, space := range n.earlierSpaces(root) {
		twins = append(twins, twin{space: space, own: true, anyBody: n.name.Kind == table.ByProducer})
	}
	if n.space != "" {
		twins = append(twins, twin{})
	}
	if h.Tokens == nil || file.Rejects > 0 { // A confined token leaves no rejects.
		return twins, nil
	}
	confining := h.Tokens.ConfiningColumns()
	if len(confining) == 0 {
		return twins, nil
	}
	unlimited := n.space == "" && n.where.IsZero()
	for i := range root.Schema {
		c := &root.Schema[i]
		if !confining[c.Name] && len(root.Intake.Renamed) == 0 {
			continue
		}
		names := append(root.Intake.EarlierNames(c.ID), c.Name)
		if !slices.ContainsFunc(names, func(name string) bool { return confining[name] }) {
			continue
		}
		value, isOnly, err := rows.OnlyValue(*c, file.Bytes)
		if err != nil {
			return nil, err
		} else if !isOnly {
			continue
		}
		for _, name := range names {
			confined := auth.Identity{Where: table.Where{Column: name, Value: value}}
			twins = n.with(twins, twin{space: confined.Space(), anyBody: unlimited && n.beginsSeries})
		}
	}
	return twins, nil
}

func (n *naming) with(twins []twin, t twin) []twin {
	if t.space == n.space || slices.ContainsFunc(twins, func(other twin) bool { return other.space == t.space }) {
		return twins
	}
	return append(twins, t)
}

// checkTwins comes before a write is submitted. It answers one that has landed under another token, with a receipt or an error.
func (h *handler) checkTwins(in *incoming) (answered bool, err error) {
	var begun []beginner
	if in.beginsSeries {
		if begun, err = h.beginners(in); err != nil {
			return false, err
		}
		for _, b := range begun {
			if later, ok := in.laterFrameOf(b.FrameOf); ok {
				if taken, err := h.taken(&in.prepared, later); err != nil {
					return false, err
				} else if taken {
					return true, h.recall(in, table.ErrNameReused)
				}
			}
			if twoDepots := b.Bound && in.bound; !twoDepots && !in.isConfinedByStamp() {
				in.twins = in.with(in.twins, twin{space: b.Space})
			}
		}
	}
	for _, t := range in.twins {
		w := in.prepared
		w.Name = in.in(t.space)
		switch version, taken, err := h.lookFor(&w, t); {
		case err != nil:
			return false, err
		case !taken:
		case in.beginsSeries && !t.own:
			return true, h.recall(in, errOtherToken)
		case version == 0:
			return true, h.recall(in, table.ErrNameReused)
		default:
			in.prepared.Name = w.Name
			return true, h.countRepeat(in, write.Earlier{Table: w.Table, TableName: w.TableName, Version: version})
		}
	}
	if in.beginsSeries {
		err = h.noteBeginner(in, begun)
	}
	return false, err
}

// lookFor returns the version in which w has landed under a twin's name. If that is 0, taken says that another body there stops it.
func (h *handler) lookFor(w *write.Write, t twin) (version uint64, taken bool, err error) {
	if t.anyBody {
		if taken, err = h.taken(w, w.Name); !taken || err != nil {
			return 0, false, err
		}
	}
	switch version, err = h.Writes.Recall(*w); {
	case errors.Is(err, table.ErrForgotten) && t.own:
		return 0, false, err
	case errors.Is(err, table.ErrForgotten): // That would tell of another's name. A request that is too old is refused under its own.
		return 0, taken, nil
	case err != nil:
		return 0, false, fmt.Errorf("%w: %v", table.ErrUnavailable, err) //nolint:errorlint // a question changes nothing, so its outcome is not unknown
	}
	return version, taken || version != 0, nil
}

func (h *handler) taken(in *write.Write, name table.Name) (bool, error) {
	return h.Writes.Taken(&table.Snapshot{ID: in.Table, Root: table.Root{Generation: in.Generation}}, name)
}

// beginner is a space in which a series of some name may have begun. A series is a whole job, so it can afford a note in the store
// for that. The note also finds a bound token's series, which its rows do not show, and one whose token has long gone.
type beginner struct {
	Space string `json:"space"`
	Bound bool   `json:"bound,omitempty"`
	// FrameOf is the producer of a frame in its later form. See frames.go.
	FrameOf string `json:"frame_of,omitempty"`
}

// maxBeginners bounds that note. It keeps the latest.
const maxBeginners = 16

// beginnersKey is no client's note, since a name and a space never begin with a line end.
func beginnersKey(in *incoming) string {
	series := in.key
	if _, earlier, ok := in.asLaterFrame(); ok {
		series = earlier
	}
	return table.LoadNoteKey(in.prepared.Table, "\n"+series)
}

func (h *handler) beginners(in *incoming) (begun []beginner, _ error) {
	err := h.useNotes(in.ctx, func(ctx context.Context) error {
		stored, err := h.fetchNote(ctx, beginnersKey(in))
		if err == nil {
			return json.Unmarshal(stored, &begun)
		} else if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrDamaged) { // The rows' own twins are still looked for.
			return nil
		}
		return err
	})
	return begun, err
}

func (h *handler) noteBeginner(in *incoming, begun []beginner) error {
	own := beginner{Space: in.space, Bound: in.bound || in.isConfinedByStamp()}
	if producer, _, ok := in.asLaterFrame(); ok {
		own.FrameOf = producer
	}
	if own == (beginner{}) || slices.Contains(begun, own) { // The plain space is always looked in.
		return nil
	}
	note, _ := json.Marshal(append(begun[max(len(begun)+1-maxBeginners, 0):], own)) // only strings and booleans
	return h.useNotes(in.ctx, func(ctx context.Context) error { return h.storeNote(ctx, beginnersKey(in), note) })
}
