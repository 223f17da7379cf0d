package bench

import (
	"context"
	"hash/crc32"
	"runtime"
	"slices"
	"sync"

	"github.com/turntable-db/turntable/internal/bench/history"
)

// Rows are compared by sums of their text's hashes. Sums can be added in any order, so the parts of a
// table can be read side by side, and by different shards, and no row needs to be read twice.

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// rowHash takes a row with its line's end.
func rowHash(line []byte) uint32 { return crc32.Checksum(line, castagnoli) }

// placed is a row's part of a sum that depends on the rows' order. Its place counts from the run's first row in the table.
func placed(hash uint32, place int64) uint64 {
	x := uint64(hash)<<32 + uint64(place)
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9 // SplitMix64's finaliser
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// tableText sums up the rows of one table that this shard has read back. Index i is of the i-th version after the base.
type tableText struct {
	base    uint64
	rows    []int64  // up to and with that version, by the history
	ordered []uint64 // the sum of that version's placed rows
	plain   []uint64 // and of their hashes
	read    []bool
}

func newTableText(base uint64, chain []history.Version) *tableText {
	n := len(chain) + 1
	t := &tableText{base: base, rows: make([]int64, n), ordered: make([]uint64, n), plain: make([]uint64, n), read: make([]bool, n)}
	for i, v := range chain {
		t.rows[i+1] = t.rows[i] + v.Rows()
	}
	return t
}

// begin returns what takes a window's rows, in order. It forgets an earlier reading of that window.
// Different windows may be read at the same time.
func (t *tableText) begin(window *history.Read) func(line []byte) {
	at, last := int(window.After-t.base)+1, int(window.Version-t.base)
	if last >= len(t.rows) || at > last {
		return func([]byte) {} // The history has a gap, which its own check finds.
	}
	for i := at; i <= last; i++ {
		t.ordered[i], t.plain[i], t.read[i] = 0, 0, true
	}
	place := t.rows[at-1]
	return func(line []byte) {
		for at < last && place >= t.rows[at] {
			at++
		}
		hash := rowHash(line)
		t.ordered[at] += placed(hash, place)
		t.plain[at] += uint64(hash)
		place++
	}
}

// agrees reports whether a follower got just the rows between two of its marks. It can only count those of versions that were not read.
func (t *tableText) agrees(from, to mark) bool {
	if to.version < from.version || to.version-t.base >= uint64(len(t.rows)) {
		return false
	}
	first, end := from.version-t.base+1, to.version-t.base+1
	counted := to.rows == t.rows[end-1]
	return counted && (slices.Contains(t.read[first:end], false) || to.sum-from.sum == sum(t.ordered[first:end]))
}

func sum(parts []uint64) (total uint64) {
	for _, part := range parts {
		total += part
	}
	return total
}

// Digest is what some shards that share the read-back know of one table. All of them together know whether every row is right.
type Digest struct {
	// Rows is how many the history has, or -1 if the shards saw different histories.
	Rows int64 `json:"rows"`
	// Sent sums up the rows of these shards' writes that are in the history, and Read those that they have read.
	Sent history.Tally `json:"sent"`
	Read uint64        `json:"read"`
	// Ordered is Read with the rows' places, as the followers ask for them. Followed has that sum for each follower that got all rows.
	Ordered  uint64   `json:"ordered"`
	Followed []uint64 `json:"followed,omitempty"`
}

// sumSent makes the rows of the writes that have landed once more, and adds them to their tables' digests.
func (r *run) sumSent(ctx context.Context, landed []bool, digests []Digest) {
	var (
		mu      sync.Mutex
		parts   sync.WaitGroup
		writers = runtime.GOMAXPROCS(0)
	)
	for part := range writers {
		parts.Go(func() {
			var row []byte
			sent := make([]history.Tally, len(digests))
			for i := len(landed) * part / writers; i < len(landed)*(part+1)/writers && ctx.Err() == nil; i++ {
				w := &r.plan.Writes[i]
				for n := int32(0); landed[i] && n < w.Rows; n++ {
					row = r.plan.AppendLine(row[:0], int32(i), n)
					sent[w.Table].Count++
					sent[w.Table].Sum += uint64(rowHash(row))
				}
			}
			mu.Lock()
			defer mu.Unlock()
			for table, more := range sent {
				digests[table].add(Digest{Rows: digests[table].Rows, Sent: more})
			}
		})
	}
	parts.Wait()
}

func (d *Digest) add(o Digest) {
	if d.Rows != o.Rows {
		d.Rows = -1
	}
	d.Sent.Count += o.Sent.Count
	d.Sent.Sum += o.Sent.Sum
	d.Read += o.Read
	d.Ordered += o.Ordered
	d.Followed = append(d.Followed, o.Followed...)
}

// mergeDigests adds those of other shards. Once it has all shards', it compares what they read with what they sent.
func (r *Report) mergeDigests(other []Digest) {
	if len(other) != len(r.Digests) { // A shard could not read everything back, and has said so.
		r.Digests = nil
	}
	for table := range r.Digests {
		r.Digests[table].add(other[table])
	}
	if r.Digests == nil || len(r.Shards) < r.Shape.Shards {
		return
	}
	var findings history.Findings
	for table, d := range r.Digests {
		// A shard may have read the history while another was still writing. Or a stranger has written too.
		if d.Rows != d.Sent.Count {
			continue
		}
		r.Counts.RowsCompared += d.Rows
		if d.Read != d.Sent.Sum {
			findings.Add(history.Violationf(history.Damaged, "the %d rows that the shards read of table number %d are not those that they sent", d.Rows, table))
		}
		if slices.ContainsFunc(d.Followed, func(followed uint64) bool { return followed != d.Ordered }) {
			findings.Add(history.Violationf(history.Damaged, "a follower of table number %d did not get exactly the rows that the shards read", table))
		}
	}
	r.Violations, r.Digests = append(r.Violations, findings.List()...), nil
}
