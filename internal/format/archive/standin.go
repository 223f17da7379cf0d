package archive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/format/pb"
)

// A lookup does not wait for the repair of a run, which needs a PUT and a checkpoint. It makes the run again in memory.
// The same names always give the same blocks, so this stand-in only takes the place of the store, and all else is as usual.

const (
	// standInCacheBytes holds the runs of a million names.
	standInCacheBytes = 64 << 20
	maxStandInsAtOnce = 2
	// standInPause keeps lookups from reading a history over and over that can't give the run either.
	standInPause = 2 * time.Second
)

type standIn struct {
	Segment // at offset 0, and with its Index
	bytes   []byte
	// failed, unless it is zero, is when the history turned out to be damaged too.
	failed time.Time
}

func (s *standIn) weight() int { return cap(s.bytes) + 1024 }

type manifestOfLookup struct{}

// forLookup allows the reads of m's runs to use stand-ins. Other reads are there to find damage, or to repair it.
func (a *Archive) forLookup(ctx context.Context, m *Manifest) context.Context {
	if !a.StandIns {
		return ctx
	}
	return context.WithValue(ctx, manifestOfLookup{}, m)
}

// standIn takes the outcome of a read of r. It returns nil unless that has found damage, and the history makes up for it.
func (r *run) standIn(ctx context.Context, cause error) *standIn {
	m, _ := ctx.Value(manifestOfLookup{}).(*Manifest)
	if m == nil || !IsDamage(r.failed(cause)) { // which has it repaired all the same
		return nil
	}
	a, key := r.archive, fmt.Sprint(r.Object, " ", r.Offset)
	if s, ok := a.standIns.Get(key); ok && !s.failed.IsZero() && time.Since(s.failed) > standInPause {
		a.standIns.Remove(key)
	}
	s, err := a.standIns.load(context.WithValue(ctx, manifestOfLookup{}, nil), key, func(ctx context.Context) (*standIn, error) {
		if err := a.standInSlots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer a.standInSlots.Release(1)
		s, err := r.remake(ctx, m)
		if IsDamage(err) {
			return &standIn{failed: time.Now()}, nil
		}
		return s, err
	})
	if err != nil || !s.failed.IsZero() {
		return nil
	}
	return s
}

func (r *run) remake(ctx context.Context, m *Manifest) (*standIn, error) {
	for _, series := range []Series{Keys, Producers} {
		i := slices.IndexFunc(m.Segments[series], func(p Segment) bool { return p.Object == r.Object && p.Offset == r.Offset })
		if i < 0 {
			continue
		}
		p, bytes, err := r.archive.rebuild(ctx, m, series, i)
		if err != nil {
			return nil, err
		}
		if p.Count == r.Count && p.Spans == r.Spans && p.bucketBytes() == r.bucketBytes() {
			return &standIn{Segment: p, bytes: bytes}, nil
		}
	}
	return nil, fmt.Errorf("%s: %w: the history gives another run", r.Object, ErrDamaged)
}

// read is readListed for blocks of r.
func (r *run) read(ctx context.Context, checksums []uint32, first int, offset int64, lengths ...int64) ([][]byte, error) {
	blocks, err := r.archive.readListed(ctx, &r.Segment, checksums, first, offset, lengths...)
	return r.orStandIn(ctx, blocks, err, offset, lengths...)
}

// orStandIn takes the outcome of a read of r's blocks, and returns it unless a stand-in has to supply them.
func (r *run) orStandIn(ctx context.Context, blocks [][]byte, err error, offset int64, lengths ...int64) ([][]byte, error) {
	if s := r.standIn(ctx, err); s != nil {
		// A copy, since whoever keeps a block counts only its own size.
		return split(slices.Clone(s.bytes[offset-r.Offset:][:sum(lengths)]), lengths)
	}
	return blocks, err
}

// readIndex is Archive.index for r.
func (r *run) readIndex(ctx context.Context) (*pb.SegmentIndex, error) {
	index, err := r.archive.index(ctx, &r.Segment, r.bucketBytes())
	if s := r.standIn(ctx, err); s != nil {
		return r.archive.index(ctx, &s.Segment, r.bucketBytes())
	}
	return index, err
}
