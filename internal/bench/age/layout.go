package age

import (
	"io"
	"math/rand/v2"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// MaxTail is the most writes that a table is left to be sent. A longer tail lasts a minute or so, and the warm-up makes it.
const MaxTail = 256

// sizes is how many bytes a write takes on average: in a pack, in a data file and in the history.
type sizes struct {
	batch, file, history float64
	footer               int64 // of a small file
}

// measure encodes some writes to find their sizes, whether or not the past is that long.
func (t *agedTable) measure() (s sizes, _ error) {
	const wanted = 16 << 10
	last := uint64(wanted/t.perVersion + 1)
	_, writes := t.writesOf(1, last)
	if writes > t.Writes { // Rows' times end with the past.
		last = uint64(t.Writes / t.perVersion)
		if _, writes = t.writesOf(1, last); writes == 0 {
			return s, nil
		}
	}
	t.mark(last)
	var batches int
	file, err := t.encodeFile(io.Discard, 1, last, func(batch rows.File) { batches += len(batch.Bytes) })
	history := archive.NewSeriesAddition(archive.History, t.stretches(archive.History, 1, last), nil).Size()
	each := func(bytes int64) float64 { return float64(bytes) / float64(writes) }
	return sizes{each(int64(batches)), each(file.Size), each(int64(history)), file.Footer.Length}, err
}

// layout returns the manifest that the table would have at the end of the past. Its files and segments have only versions and sizes.
func (t *agedTable) layout() *archive.Manifest {
	m, random := new(archive.Manifest), rand.New(rand.NewPCG(t.Past.Shape.Seed, uint64(t.snap.ID)))
	for {
		from, _ := t.writesOf(m.Through+1, m.Through+1)
		at := t.Due(from) + t.forecast.TailLasts(t.Rate, int64(t.sizes.batch), random.Float64())
		if from+t.perVersion > t.Writes || at >= t.Past.Age {
			break
		}
		t.checkpoint(m, max(uint64(t.WritesBefore(at)/t.perVersion), m.Through+1))
	}
	if through := (t.Writes - MaxTail + t.perVersion - 1) / t.perVersion; through > int64(m.Through) {
		t.checkpoint(m, uint64(min(through, t.Writes/t.perVersion)))
	}
	return m
}

// checkpoint adds the versions up to last to such a manifest.
func (t *agedTable) checkpoint(m *archive.Manifest, last uint64) {
	first := m.Through + 1
	if last < first {
		return
	}
	from, to := t.writesOf(first, last)
	inPart := uint64((int64(t.forecast.PartWritesOf(int(to-from), int64(t.sizes.batch))) + t.perVersion - 1) / t.perVersion)
	for v := first; v <= last; v += inPart {
		file := table.DataFile{First: v, Last: min(v+inPart-1, last), Footer: table.Extent{Length: t.sizes.footer}}
		from, to := t.writesOf(file.First, file.Last)
		file.Size = int64(float64(to-from) * t.sizes.file)
		m.Files = append(m.Files, file)
	}
	var counts [len(archive.AllSeries)]int64
	for i := from; i < to; i++ {
		if _, sequence := t.Sender(i); sequence == 0 {
			counts[archive.Keys]++
		}
	}
	counts[archive.History], counts[archive.Producers] = int64(last-first+1), to-from-counts[archive.Keys]
	for s, count := range counts {
		if count > 0 {
			size := int64(float64(to-from) * t.sizes.history) // Only the history goes by that.
			m.Segments[s] = append(m.Segments[s], archive.Segment{First: first, Last: last, Count: count, Size: size, Epoch: t.epochOf(last)})
		}
	}
	m.Through = last
	t.forecast.Compact(m, t.epochOf(last))
}
