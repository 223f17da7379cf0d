package archive

import (
	"cmp"
	"iter"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// Manifest lists all that the store holds of a table's versions up to Through.
type Manifest struct {
	Table   table.ID
	Through uint64
	// Files hold every row of those versions, in version order. No version is split
	// between two files, and versions without rows may be in none.
	Files    []table.DataFile
	Segments Segments
	// Name, Schema, LastField and Head are the table's as of Through, so that a restore needs
	// nothing but the store. Added is the versions that gave out the last of the field ids.
	Name      string
	Schema    table.Schema
	LastField table.FieldID
	Head      table.Head
	Added     []uint64
	// Generation and Dropped are as of Through too. Former is how columns that it still has were
	// before they were renamed or widened, oldest first.
	Generation uint64
	Dropped    table.Epoch
	Former     []FormerColumn
	// Intake and Annotations are as of Through as well.
	Intake      table.Intake
	Annotations table.Annotations
	// Retention is the table's rule when the manifest was made, and Rules is how often it had changed.
	Retention table.Retention
	Rules     uint64

	Removed Removed
	// Trimmed is the last version that retention has dropped from the history, or 0.
	Trimmed uint64
	// Jumps is the root's as of Through. See ends.go for the others.
	Jumps             table.Jumps
	ends, trimmedEnds table.Ends
	expiredEnd        table.RowID
	// LastExpiry is what the last archived expiry has stored, if anything.
	LastExpiry *table.Expired

	// lapses are those of the runs of Keys, oldest first.
	lapses []lapse

	// rejects has the Head, Files and Removed of the table's rejects. It is nil until there has been one.
	rejects *Manifest

	// unsaved is the bytes of the segments that have no Object yet.
	unsaved []byte

	// The first so many files and segments are listed by this manifest chunk instead.
	chunk           string
	chunkedFiles    int
	chunkedSegments [len(AllSeries)]int
	// indexes is the lookup indexes of all files, until the chunk has been read.
	indexes []*table.LookupIndex
}

// FormerColumn is a column as it was in the versions below Until.
type FormerColumn struct {
	Until uint64
	table.Column
}

// Clone returns a copy whose lists may be changed.
func (m *Manifest) Clone() *Manifest {
	c := *m
	c.Files, c.Added = slices.Clone(m.Files), slices.Clone(m.Added)
	c.Former, c.lapses = slices.Clone(m.Former), slices.Clone(m.lapses)
	c.Removed.Deleted = slices.Clone(m.Removed.Deleted)
	for s := range c.Segments {
		c.Segments[s] = slices.Clone(m.Segments[s])
	}
	if m.rejects != nil {
		c.rejects = m.rejects.Clone()
	}
	return &c
}

// Of returns the part of m that lists the files and the removed rows of one content.
func (m *Manifest) Of(c table.Content) *Manifest {
	switch {
	case c == table.OfRows:
		return m
	case m.rejects == nil:
		return &Manifest{Head: m.Head.Of(c)}
	}
	return m.rejects
}

// Unerased returns what Root.Unerased is under m.
func (m *Manifest) Unerased() table.Epoch {
	rows, rejects := m.Removed.Since(), m.Of(table.OfRejects).Removed.Since()
	return min(cmp.Or(rows, rejects), cmp.Or(rejects, rows))
}

// Root returns the table's root as of Through, given the key that m is stored under.
func (m *Manifest) Root(key string) table.Root {
	return table.Root{
		Name: m.Name, Schema: m.Schema, LastField: m.LastField, Manifest: key, Through: m.Through,
		Generation: m.Generation, Dropped: m.Dropped, Intake: m.Intake, Annotations: m.Annotations,
		Retention: m.Retention, Rules: m.Rules, Unerased: m.Unerased(), Keyed: m.Schema.IsKeyed(), Jumps: m.Jumps,
	}
}

// Extend adds the first taken records of snap's tail, given the files and the addition made
// of them. The new segments cannot be read until Save has uploaded them.
func (m *Manifest) Extend(snap *table.Snapshot, taken int, files []table.DataFile, addition Addition) {
	m.Table, m.Head = snap.ID, snap.Tail[taken-1].Head()
	if m.Head.Rejects.Received > 0 {
		m.rejects = m.Of(table.OfRejects)
		m.rejects.Head = m.Head.Of(table.OfRejects)
	}
	root := snap.Root.Before(snap.Tail[taken:])
	m.Name, m.Schema, m.LastField, m.Through = root.Name, root.Schema, root.LastField, m.Head.Version
	m.Generation, m.Dropped, m.Annotations = root.Generation, root.Dropped, root.Annotations
	m.Files, m.Retention, m.Rules = append(m.Files, files...), root.Retention, root.Rules
	m.Jumps = root.Jumps
	m.extendEnds(snap.Tail[:taken], root.Keyed)
	if m.Schema.Field(m.Retention.Field) < 0 {
		m.Retention = table.Retention{} // after a restore another column could get that id
	}
	for s, segments := range addition.segments {
		for _, segment := range segments {
			if segment.Object == "" {
				segment.Offset += int64(len(m.unsaved))
			}
			if Series(s) == History && m.ends.Through == segment.Last {
				segment.Ends = new(m.ends)
			}
			m.Segments[s] = append(m.Segments[s], segment)
		}
	}
	m.unsaved = slices.Concat(m.unsaved, addition.bytes)
	for i := range snap.Tail[:taken] {
		r := &snap.Tail[i]
		if root.Keyed {
			m.Removed.Settlement.Advance(r)
		}
		for _, c := range r.Change.Steps() {
			m.Intake = m.Intake.After(&c)
			for range c.NewFields() {
				m.Added = append(m.Added, r.Version)
			}
			switch c.Kind {
			case table.RenameColumn, table.WidenColumn:
				m.Former = append(m.Former, FormerColumn{r.Version, c.Was})
			case table.DropColumn:
				m.Former = slices.DeleteFunc(m.Former, func(f FormerColumn) bool { return f.ID == c.Was.ID })
				m.Removed.ColumnsSince = cmp.Or(m.Removed.ColumnsSince, r.Epoch+1)
			default:
			}
		}
	}
}

// ExpiredKeys returns how many of the oldest runs of keys need not be remembered in epoch now.
func (m *Manifest) ExpiredKeys(now table.Epoch) (runs int) {
	for all := m.Segments[Keys]; runs < len(all) && now > all[runs].Epoch+table.KeyEpochs; {
		runs++
	}
	return runs
}

// Chunked returns how many of the first files, and how many segments in all, SaveChunk has moved.
func (m *Manifest) Chunked() (files, segments int) {
	return m.chunkedFiles, m.chunkedSegments[History] + m.chunkedSegments[Producers]
}

// Unchunk makes m list everything by itself again, so that a final segment can be replaced.
func (m *Manifest) Unchunk() { m.setChunk("", &Manifest{}) }

// Objects yields every object that m refers to, some more than once.
func (m *Manifest) Objects() iter.Seq[string] {
	return func(yield func(string) bool) {
		if m.chunk != "" && !yield(m.chunk) {
			return
		}
		for _, list := range m.Removed.listsAndGraves() {
			if list.Object != "" && !yield(list.Object) {
				return
			}
		}
		for i := range m.Files {
			if f := &m.Files[i]; !yield(f.Object) || f.Filter.Index != nil && !yield(f.Filter.Object()) || f.Live != nil && !yield(f.Live.Object) {
				return
			}
			if sorted := m.Files[i].LiveOrSelf().Sorted; sorted != nil && !yield(sorted.Object) {
				return
			}
		}
		for _, segments := range m.Segments {
			for i := range segments {
				if !yield(segments[i].Object) {
					return
				}
			}
		}
		if m.rejects != nil {
			m.rejects.Objects()(yield)
		}
	}
}

// Rebuildable returns those of m's objects that hold only lookup indexes or runs of the dedup index.
// Nodes make them again, from the data files and the history, when they find them missing.
func (m *Manifest) Rebuildable() map[string]bool {
	objects := map[string]bool{}
	for _, x := range LookupIndexes(m.Files) {
		objects[x.Object] = true
	}
	for _, run := range slices.Concat(m.Segments[Keys], m.Segments[Producers]) {
		objects[run.Object] = true
	}
	for _, segment := range m.Segments[History] {
		delete(objects, segment.Object)
	}
	return objects
}

// storedAt gives the segments that share m's object that object's key.
func (m *Manifest) storedAt(key string) {
	m.unsaved = nil
	for _, segments := range m.Segments {
		for i := range segments {
			if segments[i].Object == "" {
				segments[i].Object = key
			}
		}
	}
}

func (m *Manifest) setChunk(key string, chunk *Manifest) {
	m.chunk, m.chunkedFiles = key, len(chunk.Files)
	for s := range m.Segments {
		m.chunkedSegments[s] = len(chunk.Segments[s])
	}
}

// prepend completes a decoded manifest with what its chunk lists.
func (m *Manifest) prepend(chunk *Manifest) {
	m.setChunk(m.chunk, chunk)
	m.Files, m.indexes = slices.Concat(chunk.Files, m.Files), nil
	for s := range m.Segments {
		m.Segments[s] = slices.Concat(chunk.Segments[s], m.Segments[s])
	}
}

func (m *Manifest) weight() int {
	const perEntry, perColumn, perEnds = 200, 80, 8 * table.MaxPartitions
	n := perEntry + 2*perEnds + perColumn*m.Schema.Width()
	if m.rejects != nil {
		n += m.rejects.weight()
	}
	for _, list := range m.Removed.listsAndGraves() {
		n += perEntry + 3*len(list.data)
	}
	for i := range m.Files {
		// The chunk's cache counts what m shares with its chunk.
		if n += perEntry; i >= m.chunkedFiles {
			n += perColumn * len(m.Files[i].Columns)
		}
	}
	for _, segments := range m.Segments {
		for i := range segments {
			if n += perEntry + len(segments[i].Index) + len(segments[i].Filter); segments[i].Ends != nil {
				n += perEnds
			}
		}
	}
	return n
}
