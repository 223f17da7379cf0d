package maintain

import (
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// The larger files of a table with a sort order each get a sorted copy for engines: see table.DataFile.Sorted.
// Like a live copy, it has no value that its file lacks, and leaves the manifest with it.

// A file is sorted once it has 1/sortedShare of Limits.FileBytes. An engine reads a smaller one with a few requests anyway.
const sortedShare = 64

// sorting is what a table's owner knows of its sorted copies.
type sorting struct {
	order   string // by which it last planned some
	through uint64 // of the last manifest that was found to lack none
	asked   bool   // the next checkpoint is to plan some, even if it has nothing else to do
}

// sortOrder returns the order by which this node may sort a table's files, or none.
func (m *Maintainer) sortOrder(root *table.Root) string {
	order := root.SortedBy()
	if order == "" || m.Sort == nil || root.Dropped != 0 {
		return ""
	}
	return order
}

// tendSorting has the owner begin as soon as the order has changed, and go on after a failure or a restart although the table is idle.
func (m *Maintainer) tendSorting(snap *table.Snapshot) {
	order := m.sortOrder(&snap.Root)
	if order == "" {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	t := m.table(snap.ID)
	stalled := settled(snap) && !t.changesFiles() && t.sorting.through != snap.Root.Through
	if stalled || t.sorting.order != order {
		t.sorting.asked = true
		t.backlog.hurry(t.id, time.Now())
	}
}

// planSorting adds the sorted copies that a manifest lacks to its other copies, or as many as one checkpoint should bring in.
func (m *Maintainer) planSorting(done *outcome) {
	if done.order = m.sortOrder(&done.snap.Root); done.order == "" {
		return
	}
	var bytes int64
	done.sorted = true
	for i := range done.manifest.Files {
		file := &done.manifest.Files[i]
		if f := file.LiveOrSelf(); file.Weight() >= m.Limits.FileBytes/sortedShare && !f.IsSortedBy(done.order) {
			if done.sorted = false; len(done.copies) >= maxRewrites || bytes >= max(m.Limits.FileBytes, m.Limits.LargeBytes) {
				return
			}
			if !takes(done.copies, i) { // Otherwise its new live copy is sorted later.
				done.copies = append(done.copies, &compaction{base: done.manifest, window: window{from: i, to: i + 1}, ofFiles: true, sorts: true})
				bytes += f.Weight()
			}
		}
	}
}

// note takes in the outcome of a checkpoint.
func (s *sorting) note(done *outcome) {
	if s.order, s.asked = done.order, false; done.sorted {
		s.through = done.manifest.Through
	}
}

// applySorted gives m's input its sorted copy, if engines would still read that very input.
func (m *compaction) applySorted(next *archive.Manifest) (ok bool) {
	input := m.files()[0].LiveOrSelf().Object
	i := slices.IndexFunc(next.Files, func(f table.DataFile) bool { return f.LiveOrSelf().Object == input })
	if i >= 0 {
		setSorted(next, i, new(m.file))
	}
	return i >= 0
}

// dropOtherOrders drops the sorted copies that are not in the table's order.
func dropOtherOrders(next *archive.Manifest, root *table.Root) {
	order := root.SortedBy()
	for i := range next.Files {
		if f := next.Files[i].LiveOrSelf(); f.Sorted != nil && !f.IsSortedBy(order) {
			setSorted(next, i, nil)
		}
	}
}

func setSorted(next *archive.Manifest, i int, sorted *table.DataFile) {
	next.Files[i].SetSorted(sorted)
	if chunked, _ := next.Chunked(); i < chunked {
		next.Unchunk()
	}
}
