package table

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/format/pb"
)

// History identifies one unbroken life of the catalog.
//
// A catalog that comes back from a snapshot gives its last revisions and versions out again. If no client was told of them,
// nodes cannot tell that from a crash. So they begin a new history after either, and a revision means something only
// together with its history. spec/history.pml has the rules, and package rollback carries them out.
//
// A new or restored catalog is in the zero History.
//
// Before FormatHistories a node of a release without histories may join at any time, and can't read a key that names one.
// So markers then name none, and packs only while the view has no such node. What names none is taken to be of the current history.
type History struct {
	RestoredIn Epoch  // that of the last restore, or 0
	Number     uint32 // counts from 1 after each restore
	Random     uint32 // tells apart two that were begun from the same snapshot
}

// Before reports whether h comes earlier in the count than g.
func (h History) Before(g History) bool {
	return cmp.Or(cmp.Compare(h.RestoredIn, g.RestoredIn), cmp.Compare(h.Number, g.Number)) < 0
}

func (h History) String() string {
	return fmt.Sprintf("%x.%x.%x", uint64(h.RestoredIn), h.Number, h.Random)
}

// ParseHistory is the inverse of String. It returns the zero History for anything else.
func ParseHistory(s string) (h History) {
	if s == "" { // as in most keys, for which Sscanf is slow
		return History{}
	}
	if _, err := fmt.Sscanf(s, "%x.%x.%x", &h.RestoredIn, &h.Number, &h.Random); err != nil {
		return History{}
	}
	return h
}

// Proto returns its stored form, which is nil for the zero History.
func (h History) Proto() *pb.History {
	if h == (History{}) {
		return nil
	}
	return &pb.History{RestoredIn: uint64(h.RestoredIn), Number: h.Number, Random: h.Random}
}

// HistoryFromProto is the inverse of History.Proto.
func HistoryFromProto(p *pb.History) History {
	return History{Epoch(p.GetRestoredIn()), p.GetNumber(), p.GetRandom()}
}

// StampedIn is Stamped for a pack of any history. swap is 0 if the pack has no stamp. It leaves the zero History out.
func StampedIn(key string, swap int64, h History) string {
	switch {
	case h != History{}:
		return Stamped(key, swap) + "." + h.String()
	case swap != 0:
		return Stamped(key, swap)
	}
	return key
}

// NamesHistory reports whether a pack's key does.
func NamesHistory(key string) bool { return strings.Count(key, ".") > 1 }

// PredatesHistories reports whether a cluster at format f admits nodes that know no histories. It is false while f is not known.
func (f Format) PredatesHistories() bool { return f != 0 && !f.Allows(FormatHistories) }

// HistoryOf returns the history in a pack's key.
func HistoryOf(key string) History {
	_, stamp, _ := strings.Cut(key, ".")
	_, history, _ := strings.Cut(stamp, ".")
	return ParseHistory(history)
}

// Fork is the beginning of a history, which keeps what the earlier ones did up to Revision and forgets the rest.
type Fork struct {
	History  History
	Revision int64
}

// ForksPrefix holds an empty object for each Fork, which is stored before any stamp of its history.
const ForksPrefix = "histories/"

// forkKey makes the keys sort as their histories do. The facts are in the name because a full store takes only empty objects.
const forkKey = ForksPrefix + "%08x-%08x-%08x-%x"

// Key names that object.
func (f Fork) Key() string {
	return fmt.Sprintf(forkKey, uint64(f.History.RestoredIn), f.History.Number, f.History.Random, f.Revision)
}

// ParseFork is the inverse of Fork.Key.
func ParseFork(key string) (f Fork, ok bool) {
	_, err := fmt.Sscanf(key, forkKey, &f.History.RestoredIn, &f.History.Number, &f.History.Random, &f.Revision)
	return f, err == nil
}

// Lineage is the last forks that have led to a catalog's history, oldest first. It is never modified once made.
type Lineage []Fork

// maxForks bounds a Lineage. A node that sleeps through more starts afresh.
const maxForks = 64

// Current returns the history that l leads to.
func (l Lineage) Current() History { return l.Last().History }

// Last returns the beginning of the current history.
func (l Lineage) Last() Fork {
	if len(l) == 0 {
		return Fork{}
	}
	return l[len(l)-1]
}

// Then returns l with one more fork.
func (l Lineage) Then(f Fork) Lineage {
	return append(slices.Clone(l[max(len(l)+1-maxForks, 0):]), f)
}

// Has reports whether the current history includes all that h did up to a revision.
func (l Lineage) Has(h History, revision int64) bool {
	if h == l.Current() {
		return true
	}
	for i, next := range slices.Backward(l) {
		if next.History.Number == h.Number+1 {
			isParent := h == History{} || i > 0 && l[i-1].History == h
			return isParent && revision <= next.Revision
		}
	}
	return false
}

// Forgot reports whether the nodes have left behind what h did at a revision. It then counts for nothing.
// That is never so for a later history than the current one, which shows the catalog to be old.
func (l Lineage) Forgot(h History, revision int64) bool {
	return !l.Current().Before(h) && !l.Has(h, revision)
}

// Proto returns its stored form.
func (l Lineage) Proto() *pb.Lineage {
	p := new(pb.Lineage)
	for _, f := range l {
		p.Forks = append(p.Forks, &pb.Lineage_Fork{History: f.History.Proto(), Revision: f.Revision})
	}
	return p
}

// LineageFromProto is the inverse of Lineage.Proto.
func LineageFromProto(p *pb.Lineage) (l Lineage, _ error) {
	for _, f := range p.Forks {
		l = append(l, Fork{HistoryFromProto(f.History), f.Revision})
	}
	return l, nil
}
