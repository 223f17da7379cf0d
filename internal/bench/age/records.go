package age

import (
	"iter"
	"math"
	"time"

	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// versionGap is how often a busy table gets a version: once for each pack of one of two uploaders.
	versionGap = 8 * time.Millisecond
	// markEvery is at which versions a table notes the id of the next row.
	markEvery = 64
	// firstSerial is above the serial numbers of any node's own attempts.
	firstSerial = 1 << 40
)

// agedTable is one table's past, as versions. Each of those is an append of perVersion writes.
type agedTable struct {
	*ageing
	*load.PastTable
	snap       table.Snapshot // as it was before
	perVersion int64
	marks      []table.RowID

	// These are of its archive, once that is stored. They stay zero if it would have had no checkpoint yet.
	head     table.Head
	manifest string
}

func (a *ageing) newTable(past *load.PastTable, snap table.Snapshot) *agedTable {
	writes := math.Round(past.Rate * versionGap.Seconds())
	return &agedTable{ageing: a, PastTable: past, snap: snap, perVersion: min(max(int64(writes), 1), table.MaxConvoyWrites)}
}

// writesOf returns the first write of some versions, and the one after their last.
func (t *agedTable) writesOf(first, last uint64) (from, to int64) {
	return int64(first-1) * t.perVersion, int64(last) * t.perVersion
}

func (t *agedTable) rowsOf(first, last uint64) (rows int64) {
	for i, to := t.writesOf(first, last); i < to; i++ {
		rows += int64(t.Rows(i))
	}
	return rows
}

// mark must come before firstRow is asked about the versions up to last.
func (t *agedTable) mark(last uint64) {
	t.marks = []table.RowID{0}
	for v := uint64(markEvery); v <= last; v += markEvery {
		t.marks = append(t.marks, t.marks[len(t.marks)-1]+table.RowID(t.rowsOf(v-markEvery+1, v)))
	}
}

func (t *agedTable) firstRow(version uint64) table.RowID {
	i := (version - 1) / markEvery
	return t.marks[i] + table.RowID(t.rowsOf(i*markEvery+1, version-1))
}

// madeAt returns how long after the start of the past a version was made.
func (t *agedTable) madeAt(version uint64) time.Duration {
	return t.Due(int64(version)*t.perVersion - 1)
}

func (t *agedTable) epochOf(version uint64) table.Epoch {
	return t.first + table.Epoch(t.madeAt(version)/t.timing.EpochLength)
}

// records returns some versions with those of their writes that belong in a series.
func (t *agedTable) records(s archive.Series, first, last uint64) []table.Record {
	records := make([]table.Record, 0, last-first+1)
	next := t.firstRow(first)
	head := table.Head{Version: first - 1, Rows: int64(next), NextRow: next}
	var body []byte
	for version := first; version <= last; version++ {
		r := table.Record{
			Kind: table.Append, Change: table.Change{Kind: table.Append}, Ticket: t.ticket, Node: t.Node,
			Time: t.Past.Start().Add(t.madeAt(version)).UnixMicro(), Epoch: t.epochOf(version),
		}
		for i, to := t.writesOf(version, version); i < to; i++ {
			if _, sequence := t.Sender(i); s != archive.History && (s == archive.Keys) != (sequence == 0) {
				continue
			}
			w := t.Write(i)
			body = t.Past.AppendBody(body[:0], &w)
			attempt := table.Attempt{Origin: t.ticket.Incarnation, Serial: firstSerial + uint64(i)}
			r.Writes = append(r.Writes, table.Write{Name: t.nameOf(&w), Digest: table.Digest(body), Attempt: attempt, Rows: int64(w.Rows)})
		}
		r.Follow(head)
		records, head = append(records, r), r.Head()
	}
	return records
}

// stretches yields the same records a few at a time, since those of a large run would take gigabytes.
func (t *agedTable) stretches(s archive.Series, first, last uint64) iter.Seq[[]table.Record] {
	return func(yield func([]table.Record) bool) {
		for from := first; from <= last; {
			records := t.records(s, from, min(from+markEvery-1-(from-1)%markEvery, last))
			from += uint64(len(records))
			for i := range records {
				records[i].MadeIn = records[i].Epoch // without which the history would have its oldest form
			}
			if !yield(records) {
				return
			}
		}
	}
}

func (t *agedTable) nameOf(w *load.PastWrite) table.Name {
	if w.Sequence == 0 {
		return table.Name{Kind: table.ByKey, Key: t.Past.Key(w)}
	}
	return table.Name{Kind: table.ByProducer, Key: t.Past.Producer(w.Depot), Sequence: uint64(w.Sequence)}
}

// producersBefore returns the last name of each producer before a version.
func (t *agedTable) producersBefore(version uint64) (names []table.Name) {
	end, _ := t.writesOf(version, version)
	for i := max(end-t.Depots, 0); i < end; i++ {
		var w load.PastWrite
		if w.Depot, w.Sequence = t.Sender(i); w.Sequence != 0 {
			names = append(names, t.nameOf(&w))
		}
	}
	return names
}
