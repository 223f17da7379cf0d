package maintain

import (
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// Forecast says what maintenance that keeps up would make of steady appends, without doing any of it. It asks the
// rules that maintenance goes by, so the benchmark's aged tables (package bench/age) follow a change to those.
type Forecast struct {
	*Limits
	epochLength time.Duration
}

// NewForecast takes the Limits, EpochLength and EraseWithin of c, for a cluster with so many tables and with room in its catalog.
// Its smallest member has so much memory.
func NewForecast(c Config, tables int, memory int64) Forecast {
	m := New(c)
	m.lastID.Store(uint64(tables))
	return Forecast{m.Limits.forMemory(memory).slowedBy(m.Slowdown()), m.EpochLength}
}

// TailLasts returns the time from a tail's first write until its checkpoint, for so many writes a second of so many bytes each.
// chance, from 0 to 1, decides its jitter.
func (f Forecast) TailLasts(rate float64, bytes int64, chance float64) time.Duration {
	patience := 1 + jitter*(2*chance-1)
	longest := time.Duration(float64(f.TailEpochs) * f.slowdown * patience * float64(f.epochLength))
	return time.Millisecond * time.Duration(sort.Search(int(longest/time.Millisecond), func(ms int) bool {
		age := time.Duration(ms) * time.Millisecond
		writes := 1 + int(rate*age.Seconds())
		return f.exceeded(writes, int64(writes)*bytes, float64(age)/float64(f.epochLength)/patience)
	}))
}

// PartWritesOf returns how many writes of so many bytes each go into one file of a checkpoint that takes a tail of those.
func (f Forecast) PartWritesOf(tail int, bytes int64) int {
	return evenShare(tail, f.partWrites(tail, int64(tail)*bytes), f.Parts)
}

// Compact does to the lists of m what follows a checkpoint in an epoch. Its files and segments need only their versions and sizes.
func (f Forecast) Compact(m *archive.Manifest, now table.Epoch) {
	m.Segments[archive.Keys] = m.Segments[archive.Keys][m.ExpiredKeys(now):] // without the few epochs in which they lapse
	small, large := f.compactions(m, 0)
	all := slices.Concat(small, large)
	slices.SortFunc(all, func(a, b *compaction) int { return b.from - a.from }) // so that none moves another's inputs
	for _, c := range all {
		if c.ofFiles {
			merged := m.Files[c.from]
			for _, file := range m.Files[c.from+1 : c.to] {
				merged.Last, merged.Size = file.Last, merged.Size+file.Size
			}
			m.Files = slices.Replace(m.Files, c.from, c.to, merged)
			continue
		}
		list := m.Segments[c.series]
		merged := list[c.from]
		for _, p := range list[c.from+1 : c.to] {
			merged.Last, merged.Epoch, merged.Size, merged.Count = p.Last, p.Epoch, merged.Size+p.Size, merged.Count+p.Count
		}
		merged.Final = c.final
		m.Segments[c.series] = slices.Replace(list, c.from, c.to, merged)
	}
}

// Indexes returns the positions of the files that would share each lookup index, had they become final one by one.
func (f Forecast) Indexes(files []table.DataFile) (shared [][]int) {
	m, made := new(archive.Manifest), 0
	for _, file := range files[:f.finalFiles(files)] {
		m.Files = append(m.Files, file)
		for batch := f.indexings(m, false); batch != nil; batch = f.indexings(m, false) {
			for _, c := range batch {
				made++
				c.index.places = rows.LayOutIndex(c.index.files)
				c.index.places[0].Index.Object = strconv.Itoa(made)
				c.index.apply(m)
			}
		}
	}
	for _, x := range archive.LookupIndexes(m.Files) {
		shared = append(shared, x.Positions)
	}
	return shared
}

// FinalFiles returns how many of a manifest's first files are never compacted again.
func (l *Limits) FinalFiles(m *archive.Manifest) int { return l.finalFiles(m.Files) }

// ChunkDue reports whether a checkpoint would move those, and the final segments, to a manifest chunk.
func (f Forecast) ChunkDue(m *archive.Manifest) bool { return f.chunkDue(m) }

// NewKey names a new object in the folder, and with the extension, that maintenance gives its kind.
func NewKey(id table.ID, kind ObjectKind, e table.Epoch) string {
	return table.NewObjectKey(id, kind.folder, e, kind.extension)
}

// ObjectKind is one kind of a table's objects.
type ObjectKind struct{ folder, extension string }

// The kinds that a table of appends has.
var (
	DataObject     = ObjectKind{dataFolder, "parquet"}
	RunObject      = ObjectKind{indexFolder, "index"}
	HistoryObject  = ObjectKind{historyFolder, "history"}
	LookupObject   = ObjectKind{lookupFolder, "filters"}
	ManifestObject = ObjectKind{manifestFolder, "manifest"}
)
