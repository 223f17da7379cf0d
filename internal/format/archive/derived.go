package archive

import (
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// Derived returns those of m's objects that are made from its data files, and that it can do without: lookup indexes, and live and sorted copies.
func (m *Manifest) Derived() (objects []string) {
	for _, x := range LookupIndexes(m.Files) {
		objects = append(objects, x.Object)
	}
	for i := range m.Files {
		objects = append(objects, copiesOf(&m.Files[i])...)
	}
	return objects
}

func copiesOf(f *table.DataFile) (objects []string) {
	for _, c := range []*table.DataFile{f.Live, f.LiveOrSelf().Sorted} {
		if c != nil {
			objects = append(objects, c.Object)
		}
	}
	return objects
}

// DropDerived takes one of Derived out of m, and reports whether m had it.
func (m *Manifest) DropDerived(object string) bool {
	i := slices.IndexFunc(m.Files, func(f table.DataFile) bool { return slices.Contains(copiesOf(&f), object) })
	if i < 0 {
		return m.DropIndexes(func(x Indexed) bool { return x.Object == object })
	}
	if f := &m.Files[i]; f.Live != nil && f.Live.Object == object {
		f.Live = nil
	} else {
		f.SetSorted(nil)
	}
	if chunked, _ := m.Chunked(); i < chunked {
		m.Unchunk()
	}
	return true
}
