package bench

import (
	"sort"
	"time"

	"github.com/turntable-db/turntable/internal/bench/history"
)

// checkFollowers demands that at each mark a follower had exactly the text that an ordinary read gives up to that
// version. The read-back checks such a read against what was sent. It returns the sums of those that got all the table's rows.
func (r *run) checkFollowers(table int, text *tableText) (whole []uint64) {
	for _, f := range r.following.all {
		if f.table != table {
			continue
		}
		for i, m := range f.marks[1:] {
			if !text.agrees(f.marks[i], m) {
				r.findings.Add(history.Violationf(history.Damaged, "a follower of %s did not get exactly the rows between its marks %d and %d",
					r.record.Tables[table], f.marks[i].version, m.version))
				break
			}
		}
		if last := f.marks[len(f.marks)-1]; last.rows == text.rows[len(text.rows)-1] {
			whole = append(whole, last.sum)
		}
	}
	return whole
}

// reportFollowers times every write that was due before end at every follower of its table.
// Rows that came before the acknowledgment count as no wait.
func (r *run) reportFollowers(report *Report, end time.Duration) {
	if len(r.following.all) == 0 {
		return
	}
	report.Counts.Followers, report.Counts.BrokenFollows = int64(len(r.following.all)), r.following.broken.Load()
	acknowledged := make([][]history.Fate, len(r.record.Tables))
	for i, fate := range r.record.Fates() {
		if w := r.record.Writes[i]; fate.Version != 0 && w.Due >= r.Warmup && w.Due < end {
			acknowledged[w.Table] = append(acknowledged[w.Table], fate)
		}
	}
	waits := newWaits(fine)
	for _, f := range r.following.all {
		for _, fate := range acknowledged[f.table] {
			if i := sort.Search(len(f.marks), func(i int) bool { return f.marks[i].version >= fate.Version }); i < len(f.marks) {
				waits.add(f.marks[i].at - fate.Ended)
			} else {
				waits.add(longestWait)
			}
		}
	}
	report.Waits[classFollow] = waits
}
