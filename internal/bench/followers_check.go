package bench

import (
	"bufio"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/bench/history"
)

// checkFollowers demands that at each mark a follower had exactly the text that an ordinary
// read gives up to that version. The read-back checks such a read against what was sent.
func (r *run) checkFollowers(ctx context.Context, table int, chain []history.Version) error {
	var sums []uint32
	for _, f := range r.following.all {
		if f.table != table {
			continue
		}
		if sums == nil {
			var err error
			if sums, err = r.readSums(ctx, table, chain, f.marks); err != nil {
				return err
			}
		}
		for i, m := range f.marks[1:] {
			if before := f.marks[i].version; m.version < before || m.version-r.bases[table] >= uint64(len(sums)) || sums[m.version-r.bases[table]] != m.sum {
				r.findings.Add(history.Violationf(history.Damaged, "a follower of %s did not get exactly the rows between its marks %d and %d",
					r.record.Tables[table], before, m.version))
				break
			}
		}
	}
	return nil
}

// readSums returns the checksum of the rows up to each version, starting with the run's base. A long table is read in stretches, side by side.
// Each begins with a follower's sum at one of its marks, which the stretch before bears out or shows to be wrong.
func (r *run) readSums(ctx context.Context, table int, chain []history.Version, marks []mark) ([]uint32, error) {
	sums, base := make([]uint32, 1+len(chain)), r.bases[table]
	stretches, ctx := errgroup.WithContext(ctx)
	stretches.SetLimit(readers)
	from, rows := marks[0], int64(0)
	for i, v := range chain {
		version := base + uint64(i+1)
		for len(marks) > 1 && marks[0].version < version {
			marks = marks[1:]
		}
		if rows += v.Rows(); i < len(chain)-1 && (rows < windowRows || marks[0].version != version) {
			continue
		}
		start, at := from, from.version-base
		stretches.Go(func() error {
			return r.cluster.persist(ctx, chainTimeout, func(ctx context.Context, node int) error {
				return r.cluster.get(ctx, node, r.followedPath(table, start.version, fmt.Sprint("version=", version)), func(response *http.Response) error {
					return sumVersions(response.Body, start.sum, chain[at:i+1], sums[at+1:])
				})
			})
		})
		from, rows = marks[0], 0
	}
	return sums, stretches.Wait()
}

// sumVersions adds the rows of each version to sum, and notes in sums what that has come to.
func sumVersions(text io.Reader, sum uint32, versions []history.Version, sums []uint32) error {
	lines := bufio.NewReaderSize(text, 32<<10)
	for i, v := range versions {
		for range v.Rows() {
			line, err := lines.ReadSlice('\n')
			if err != nil {
				return err
			}
			sum = crc32.Update(sum, castagnoli, line)
		}
		sums[i] = sum
	}
	return nil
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
