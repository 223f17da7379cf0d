package tail

import (
	"github.com/turntable-db/turntable/internal/table"
)

// Swap is the records of a swap that has landed. It never changes.
type Swap struct {
	Group    table.Group
	Sequence uint64
	Revision int64
	Landings []Landing
	// List is its stored form, with a sound directory.
	List []byte
	// beside is the bytes of the records that are not whole in List.
	beside int
}

// Bytes is about what it takes once its records are whole, as in a window or after a fold.
func (s *Swap) Bytes() int { return len(s.List) + s.beside }

// EncodeSwap returns a swap's list, and the directory with which that begins. The key repeats
// the directory, so that no damage to the one or the other hides whose records the swap had.
func EncodeSwap(s *table.Swap) (list, directory []byte) {
	landings := make([]Landing, len(s.Versions))
	forEachVersion(s, func(i int) {
		v := &s.Versions[i]
		landings[i] = Landing{Table: v.Table, Version: v.Record.Version, Record: table.Marshal(v.Record.CatalogProto()), AfterAppend: v.AfterAppend}
	})
	return encode(landings, sharingOf(s, landings), s.Group, s.Head().Sequence)
}

// DecodeSwap is the inverse of EncodeSwap. It needs the directory only if the list's own is damaged, and returns nil if both are.
func DecodeSwap(g table.Group, sequence uint64, revision int64, list, directory []byte) *Swap {
	landings, beside, ok := decode(list, list, g, sequence)
	if !ok {
		if landings, beside, ok = decode(directory, list, g, sequence); !ok {
			return nil
		}
		list, _ = encode(landings, sharing{}, g, sequence)
	}
	for i := range landings {
		landings[i].Revision = revision
	}
	return &Swap{Group: g, Sequence: sequence, Revision: revision, Landings: landings, List: list, beside: beside}
}
