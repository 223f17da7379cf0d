package iceberg

import (
	"context"
	"sort"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// A run of the tail ends once it has so many writes, which a compaction fetches in one wave, or bytes.
	runWrites, runBytes = 128, 64 << 20
	// maxCompactions is how many copies of one table are made at once.
	maxCompactions = 4
)

// copies says where the rows on either side of one version are. However long ago that
// version was, the rows to be copied are at most one data file and the tail.
type copies struct {
	after        uint64
	rest         []table.DataFile // the data file, if any, that has rows on both sides
	whole        []table.DataFile // data files with only later rows, which need no copy
	older, newer [][]table.Record // runs of the tail
}

func planCopies(compacted []table.DataFile, tail []table.Record, after uint64, columns int) copies {
	from := sort.Search(len(compacted), func(i int) bool { return compacted[i].Last > after })
	to := sort.Search(len(compacted), func(i int) bool { return compacted[i].First > after })
	older := sort.Search(len(tail), func(i int) bool { return tail[i].Version > after })
	return copies{
		after: after, rest: compacted[from:to], whole: compacted[to:], older: runs(tail[:older], 0, columns), newer: runs(tail, after, columns),
	}
}

// copied holds the files that were made for the fields of the same names in copies.
type copied struct{ rest, older, newer []table.DataFile }

// copy makes the files of c. They are in the store once all of uploads have returned nil.
func (s *Server) copy(ctx context.Context, snap *table.Snapshot, c copies) (_ copied, uploads []func() error, _ error) {
	rest, older := len(c.rest), len(c.rest)+len(c.older)
	made := make([]table.DataFile, older+len(c.newer))
	uploads = make([]func() error, len(made))
	key := func() string { return newStem(snap) + dataSuffix }
	// On a full store, copies of the tail would take the room of the checkpoint that makes them needless.
	ofTail := store.WithPurpose(ctx, store.Optional)
	g, failed := contain.WithContext(ctx) // the uploads outlive the group
	g.SetLimit(maxCompactions)
	for i := range made {
		g.Go(func() (err error) {
			switch {
			case failed.Err() != nil:
				return failed.Err()
			case i < rest:
				made[i], uploads[i], err = s.cfg.Compactor.CopyAfter(ctx, snap.ID, snap.Root, key, c.rest[i], c.after)
			case i < older:
				made[i], uploads[i], err = s.cfg.Compactor.Copy(ofTail, snap.ID, snap.Root, key, c.older[i-rest])
			default:
				made[i], uploads[i], err = s.cfg.Compactor.Copy(ofTail, snap.ID, snap.Root, key, c.newer[i-older])
			}
			// An upload holds its bytes, so only the last few may be left to finish later.
			if err == nil && i < len(made)-maxCompactions {
				err = uploads[i]()
			}
			return err
		})
	}
	return copied{made[:rest], made[rest:older], made[older:]}, uploads, g.Wait()
}

// runs cuts the versions above after into runs that have rows and are worth one file each.
func runs(tail []table.Record, after uint64, columns int) (all [][]table.Record) {
	var start, writes int
	var size int64
	for i := range tail {
		if tail[i].Version <= after {
			start = i + 1
			continue
		}
		for _, w := range tail[i].Writes {
			if w.Rows > 0 {
				writes, size = writes+1, size+w.Weight(columns)
			}
		}
		if writes >= runWrites || size >= runBytes || writes > 0 && i == len(tail)-1 {
			all = append(all, tail[start:i+1])
			start, writes, size = i+1, 0, 0
		}
	}
	return all
}
