package maintain

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

// This file decides what to archive and what to compact. It does no I/O and reads no clock.

// Limits are the sizes that maintenance works toward. Tests shrink them.
type Limits struct {
	// A checkpoint is due when (writes in the tail) × (age of the oldest, in epochs) reaches
	// TailWriteEpochs, or when the tail is TailEpochs old, or has TailWrites writes or TailBytes bytes.
	TailWriteEpochs float64
	TailEpochs      table.Epoch
	TailWrites      int
	TailBytes       int64
	slowdown        float64 // see quiet.go
	thrift          float64 // see allowance.go
	// A checkpoint takes at most Parts parts of the tail. Each becomes one file, and ends with the version that brings it
	// to PartBytes bytes, or to PartWrites writes. Small writes make longer parts: see partWrites.
	Parts, PartWrites int
	PartBytes         int64
	// If the tail is too long for that, parts have up to LongPartWrites. A checkpoint reads
	// the whole tail, so one that archived less would be the slower the further it is behind.
	LongPartWrites int

	// A compaction takes MinInputs to MaxInputs neighbours, and is at least Growth times
	// the size of each. So a row is rewritten once for every Growth times that it has grown.
	// MaxInputs neighbours are compacted whatever their sizes, which bounds the number of files.
	MinInputs, MaxInputs int
	Growth               int64
	// FileBytes, SegmentBytes and RunNames are the sizes at which compaction ends.
	FileBytes, SegmentBytes, RunNames int64
	// runGrowth is how many times RunNames a busy table's runs may have. See runNames.
	runGrowth int64
	// LargeBytes is the size from which a compaction of files runs apart, so that the small
	// ones of the same table need not wait for it.
	LargeBytes int64
	// ChunkEntries is how many final files and segments a manifest lists by itself.
	ChunkEntries int
	// A table with IndexAfter final files gets lookup indexes. Those of a few files are compacted
	// IndexInputs at a time, and compaction ends at IndexFiles.
	IndexAfter, IndexInputs, IndexFiles int
	// LiveCopyRows is the fewest deleted rows for which a file gets a live copy.
	LiveCopyRows int64

	// LeadEpochs is how much longer than an upload a compaction may take, from start to commit,
	// until it has shown that it needs more. See lead.
	LeadEpochs table.Epoch
	// GraceEpochs and PackGraceEpochs are how long objects outlive the last reference to them.
	GraceEpochs, PackGraceEpochs table.Epoch
}

// PackGraceEpochs is short because packs are many and only Turntable's own reads use
// them. A read that is slower goes on from the data file.
const PackGraceEpochs = 2

// DefaultLimits are explained in docs/reference/storage.md.
var DefaultLimits = Limits{
	TailWriteEpochs: 480, TailEpochs: 5, TailWrites: 32 << 10, TailBytes: 32 << 20,
	Parts: 32, PartWrites: 4096, LongPartWrites: 32 << 10, PartBytes: 8 << 20,
	MinInputs: 12, MaxInputs: 48, Growth: 8,
	FileBytes: 128 << 20, SegmentBytes: 8 << 20, RunNames: 256 << 10,
	LargeBytes:   8 << 20,
	ChunkEntries: 64,
	IndexAfter:   16, IndexInputs: 8, IndexFiles: 128,
	LiveCopyRows: 8192,
	LeadEpochs:   table.ManifestLeadEpochs,
	GraceEpochs:  archive.GraceEpochs, PackGraceEpochs: PackGraceEpochs,
}

// WithFileBytes returns l with another size at which compaction ends.
func (l Limits) WithFileBytes(size int64) Limits {
	l.FileBytes = cmp.Or(size, l.FileBytes)
	l.PartBytes = min(l.PartBytes, l.FileBytes)
	return l
}

// part is a stretch of a tail that becomes one file for each content of which it has any.
type part struct {
	records []table.Record
	counts  [len(table.Contents)]int64
	bytes   int64
	weight  int64 // see table.Write.Weight
}

// slow reports whether c was cut for its footer, and so takes long for its bytes.
func (l *Limits) slow(c part) bool { return c.weight >= l.PartBytes && c.weight > 2*c.bytes }

// maxSlowParts keeps a checkpoint well within LeadEpochs, after which it would have to be made again.
const maxSlowParts = 4

// atOnce is how many of a checkpoint's parts may ask for the node's budget at once. Slow ones
// side by side would hold up all other tables.
func (l *Limits) atOnce(parts []part) int {
	if slices.ContainsFunc(parts, l.slow) {
		return 1
	}
	return l.Parts
}

// partWrites returns how many writes a part should have, of a tail with so many and this weight. A part that is nearly
// full has whole row groups, so its rows are never encoded again, and its file is large enough to wait for a final compaction.
func (l *Limits) partWrites(writes int, weight int64) int {
	filling := int64(writes) * (l.PartBytes * 3 / 4) / max(weight, 1)
	return max(l.PartWrites, int(min(filling, int64(l.LongPartWrites))))
}

// evenShare returns the length of the fewest equal parts that each have at most the wanted writes, or else of as many as are allowed.
func evenShare(writes, wanted, allowed int) int {
	count := max(min((writes+wanted-1)/wanted, allowed), 1)
	return (writes + count - 1) / count
}

// parts cuts up as much of tail as one checkpoint takes, and tells how many records that is.
func (l *Limits) parts(tail []table.Record, columns int) (parts []part, taken int) {
	left, weight := 0, int64(0)
	for i := range tail {
		left += len(tail[i].Writes)
		for j := range tail[i].Writes {
			weight += tail[i].Writes[j].Weight(columns)
		}
	}
	wanted := l.partWrites(left, weight)
	for slow := 0; taken < len(tail) && len(parts) < l.Parts && slow < maxSlowParts; {
		var c part
		start := taken
		// Parts of equal length leave no small file, whose rows a compaction would have to encode again.
		most := wanted
		if left > most {
			most = min(evenShare(left, most, l.Parts-len(parts)), max(l.LongPartWrites, most))
		}
		for writes := 0; taken < len(tail) && writes < most && c.weight < l.PartBytes; taken++ {
			left -= len(tail[taken].Writes)
			for _, w := range tail[taken].Writes {
				writes, c.bytes, c.weight = writes+1, c.bytes+w.File.Length, c.weight+w.Weight(columns)
				c.counts[table.OfRows] += w.Rows
				c.counts[table.OfRejects] += w.Rejects
			}
		}
		c.records = tail[start:taken]
		if parts = append(parts, c); l.slow(c) {
			slow++
		}
	}
	return parts, taken
}

// pieces cuts up the records of a checkpoint for its history and names. Each piece has about TailWrites, and all are made side by side.
// So a checkpoint takes hardly longer for having fallen behind, which would make the next one longer still.
func (l *Limits) pieces(records []table.Record) (pieces [][]table.Record) {
	left := 0
	for i := range records {
		left += len(records[i].Writes)
	}
	for count := min((left+l.TailWrites/2)/max(l.TailWrites, 1), l.Parts); count > 1 && len(records) > 1; count-- {
		n, writes := 0, 0
		for ; n == 0 || n < len(records)-1 && writes < left/count; n++ {
			writes += len(records[n].Writes)
		}
		pieces, records, left = append(pieces, records[:n]), records[n:], left-writes
	}
	return append(pieces, records)
}

// window is the neighbours from … to-1 of a list. A final one reaches the target size.
type window struct {
	from, to int
	final    bool
}

// windows picks what to compact among sizes[from:]. None of its windows overlap.
// A final window is picked only if mayFinish, and starts at from. Neighbours whose mean size is at least waiting wait for that.
func (l *Limits) windows(sizes []int64, from int, target, waiting int64, mayFinish bool) []window {
	var total int64
	for to := from + 1; mayFinish && to <= min(len(sizes), from+l.MaxInputs); to++ {
		if total += sizes[to-1]; total >= target {
			return append([]window{{from, to, true}}, l.windows(sizes, to, target, waiting, false)...)
		}
	}
	for ; from < len(sizes); from++ {
		best := 0
		var total, largest int64
		for to := from + 1; to <= min(len(sizes), from+l.MaxInputs) && total < target; to++ {
			total, largest = total+sizes[to-1], max(largest, sizes[to-1])
			canWait := total/int64(to-from) >= waiting
			grows := to-from >= l.MinInputs && total >= l.Growth*largest
			if grows && !canWait || to-from == l.MaxInputs {
				best = to
			}
		}
		if best > 0 {
			return append([]window{{from, best, false}}, l.windows(sizes, best, target, waiting, false)...)
		}
	}
	return nil
}

// thinning picks small compactions that leave fewer files for few bytes. Without them, small
// files that lie between large ones would pile up for as long as a large compaction takes.
func (l *Limits) thinning(sizes []int64, from int) (windows []window) {
	for from < len(sizes) {
		to, total := from+1, sizes[from]
		for ; to < min(len(sizes), from+l.MaxInputs) && total+sizes[to] < l.LargeBytes; to++ {
			total += sizes[to]
		}
		if saved := int64(to - from - 1); saved > 0 && total <= saved*2*l.waitingSize(l.FileBytes) {
			windows, from = append(windows, window{from, to, false}), to
		} else {
			from++
		}
	}
	return windows
}

// waitingSize is the size of which MaxInputs neighbours are about enough for a final one. So those need be written only once more.
func (l *Limits) waitingSize(target int64) int64 { return target * 3 / 4 / int64(l.MaxInputs) }

// finalFiles returns how many of the first files are never compacted again. Three quarters
// of the target is enough: a compaction's result is smaller than its inputs, and a second
// compaction to make up the difference would rewrite it all.
func (l *Limits) finalFiles(files []table.DataFile) int {
	n := len(files)
	for n > 0 && files[n-1].Weight() < l.FileBytes*3/4 {
		n--
	}
	return n
}

// compaction combines some neighbours into one: files, or else segments of one series.
type compaction struct {
	content table.Content
	base    *archive.Manifest // of that content
	window
	index   *indexing // if set, it is all that there is to this compaction
	drops   string    // likewise: a derived object to take out of the manifest
	ofFiles bool
	series  archive.Series
	rebuild bool // its one input is damaged, and is made again from the history
	sign    bool // its one input is unsigned, and is copied
	// without is the hidden rows in its files, and erases says that a round of erasure waits for one of those files, or for its index.
	without   table.RowSet
	erases    bool
	live      bool // its result does not replace its one input, but is that file's live copy
	sorts     bool // likewise, but it is the sorted copy
	renews    bool // its one input is outdated
	extraLead table.Epoch

	// Its result, once uploaded. The file has no Object if no row was left.
	file    table.DataFile
	segment archive.Segment
}

func (m *compaction) files() []table.DataFile { return m.base.Files[m.from:m.to] }

func (m *compaction) bytes() (n int64) {
	if m.ofFiles {
		for _, f := range m.files() {
			n += f.Weight()
		}
	}
	return n
}

// epoch returns the epoch that m's result is named after, or 0 if it has no object.
func (m *compaction) epoch() table.Epoch {
	object := cmp.Or(m.file.Object, m.segment.Object)
	if m.index != nil && m.index.places != nil {
		object = m.index.places[0].Object()
	}
	e, _ := table.EpochOf(object)
	return e
}

// compactions returns those that m is due for. It leaves alone the files up to version busy,
// which large compactions are working on, and picks large ones only if there are none.
func (l *Limits) compactions(m *archive.Manifest, busy uint64) (small, large []*compaction) {
	sizes := make([]int64, len(m.Files))
	from := l.finalFiles(m.Files)
	for i, f := range m.Files {
		if sizes[i] = f.Weight(); f.First <= busy {
			from = max(from, i+1)
		}
	}
	windows := l.windows(sizes, from, l.FileBytes, l.waitingSize(l.FileBytes), busy == 0)
	if crowded := len(sizes)-l.finalFiles(m.Files) > l.MaxInputs; crowded && busy != 0 {
		windows = l.thinning(sizes, from)
	}
	for _, w := range windows {
		if next := (&compaction{base: m, window: w, ofFiles: true}); next.bytes() < l.LargeBytes {
			small = append(small, next)
		} else if len(large) < maxLargeCompactionsAtOnce && busy == 0 {
			large = append(large, next)
		}
	}
	for _, s := range archive.AllSeries {
		sizes, target := make([]int64, len(m.Segments[s])), l.runNames(s, m.Segments[s])
		for i, p := range m.Segments[s] {
			if sizes[i] = p.Count; s == archive.History {
				sizes[i], target = p.Size, l.SegmentBytes
			}
		}
		waiting := target // Runs don't wait, since each costs every write some time.
		if s == archive.History {
			waiting = l.waitingSize(target)
		}
		for _, w := range l.windows(sizes, archive.CountFinal(m.Segments[s]), target, waiting, true) {
			small = append(small, &compaction{base: m, window: w, series: s})
		}
	}
	return small, large
}

// runEpochs is how long a busy table's final run of keys takes to fill. Its first keys are kept that much longer.
const runEpochs = 4

// forMemory returns the limits for a cluster whose smallest member has so many bytes. Any member may have to make a lost run again, in memory.
func (l Limits) forMemory(bytes int64) *Limits {
	const mostGrowth = 16
	l.runGrowth = min(bytes/tuning.LeastMemory, mostGrowth)
	return &l
}

// runNames returns the size at which the compaction of a series of runs ends. Every new name is tried against each run, so a busier
// table gets larger runs, and not more. Producers' names never expire, and the larger their runs, the more producers fit into one chain.
func (l *Limits) runNames(s archive.Series, runs []archive.Segment) int64 {
	most := l.RunNames * max(l.runGrowth, 1)
	if s != archive.Keys {
		return most
	}
	var recent int64
	var newest table.Epoch
	for i := range slices.Backward(runs) {
		if newest = max(newest, runs[i].Epoch); runs[i].Epoch+runEpochs > newest {
			recent += runs[i].Count
		}
	}
	return min(max(recent, l.RunNames), most)
}

// apply puts m's result in the place of its inputs, if they are all still in next.
func (m *compaction) apply(next *archive.Manifest) (ok bool) {
	if m.drops != "" {
		return next.DropDerived(m.drops)
	}
	if m.index != nil {
		return m.index.apply(next)
	}
	if m.ofFiles {
		chunked, _ := next.Chunked()
		if m.live {
			return m.applyLive(next, chunked)
		}
		if m.sorts {
			return m.applySorted(next)
		}
		if m.erases || m.renews || !m.without.IsEmpty() {
			return m.applyRewrite(next, chunked)
		}
		next.Files, ok = replace(next.Files, chunked, m.files(), m.file, func(f table.DataFile) string { return f.Object })
		return ok
	}
	next.Segments[m.series], ok = replace(next.Segments[m.series], 0, m.base.Segments[m.series][m.from:m.to], m.segment,
		func(p archive.Segment) string { return fmt.Sprint(p.Object, " ", p.Offset) })
	if inPlace := m.rebuild || m.sign; ok && inPlace && m.final {
		next.Unchunk()
	}
	return ok
}

// applyRewrite is apply for files from which rows or columns were erased. That happens to final ones too.
func (m *compaction) applyRewrite(next *archive.Manifest, chunked int) (ok bool) {
	i := slices.IndexFunc(next.Files, func(f table.DataFile) bool { return f.Object == m.files()[0].Object })
	if next.Files, ok = replace(next.Files, 0, m.files(), m.file, func(f table.DataFile) string { return f.Object }); !ok {
		return false
	}
	if m.file.Object == "" {
		next.Files = slices.Delete(next.Files, i, i+1)
	}
	if i < chunked {
		next.Unchunk()
	}
	return true
}

// replace swaps inputs for output in list, unless they are gone or begin before least.
func replace[T any](list []T, least int, inputs []T, output T, object func(T) string) ([]T, bool) {
	same := func(a, b T) bool { return object(a) == object(b) }
	i := slices.IndexFunc(list, func(v T) bool { return same(v, inputs[0]) })
	if i < least || !slices.EqualFunc(list[i:min(len(list), i+len(inputs))], inputs, same) {
		return list, false
	}
	return slices.Replace(list, i, i+len(inputs), output), true
}

// chunkDue reports whether m lists enough final files and segments to move them to a manifest chunk.
func (l *Limits) chunkDue(m *archive.Manifest) bool {
	files, segments := m.Chunked()
	return l.finalFiles(m.Files)+archive.CountFinal(m.Segments[archive.History])+
		archive.CountFinal(m.Segments[archive.Producers])-files-segments >= l.ChunkEntries
}

// oldestNew returns the lowest epoch among the objects that a checkpoint brings in: key,
// which holds next, and all that next has and base has not. Working it out from the
// result means that no kind of object can be forgotten.
func oldestNew(base, next *archive.Manifest, key string) table.Epoch {
	had := objectSet(base)
	oldest, _ := table.EpochOf(key)
	for object := range next.Objects() {
		if !had[object] {
			e, _ := table.EpochOf(object)
			oldest = min(oldest, e)
		}
	}
	return oldest
}

func objectSet(m *archive.Manifest) map[string]bool {
	set := map[string]bool{}
	for object := range m.Objects() {
		set[object] = true
	}
	return set
}
