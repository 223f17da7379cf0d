package settingslog

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
)

const readsAtOnce = 64

// State is the logged keys as of a position.
type State struct {
	Position
	Values catalog.Logged

	// Found says that the store has a log, BeganEarlier that some of it is older than the given state, and Snapshot that one of its snapshots was used.
	Found, BeganEarlier, Snapshot bool
	// EndKnown says that the store has a note of how far the log went.
	EndKnown bool
	// Gap, if set, is the last object before or in which changes are missing. Any earlier token may have been revoked there, so Values has none.
	Gap string
	// Unsigned, if set, is an object that none of the keys has signed. Such objects have only taken values away.
	Unsigned string
}

type verdict uint8

const (
	signed verdict = iota
	unsigned
	damaged
)

type opened struct {
	object
	verdict verdict
	changes []byte
}

// Reader reads the log for a restore.
type Reader struct {
	Store   store.Store
	Cluster string
	Keys    []Key
}

// Replay brings a state as far forward as the log goes.
func (r Reader) Replay(ctx context.Context, s *State) error {
	all, err := list(ctx, r.Store)
	if err != nil {
		return err
	}
	s.Found = len(all) > 0
	s.BeganEarlier = s.Found && all[0].Before(s.Position)
	steps, err := r.openAfter(ctx, all, s.Position)
	if err != nil {
		return err
	}
	for _, o := range steps {
		if o.verdict != damaged && s.Before(o.Position) {
			s.apply(o)
		}
	}
	if n := len(steps); n > 0 && s.Before(steps[n-1].Position) {
		s.SkipGap(steps[n-1].Key)
	}
	ends, err := listEnds(ctx, r.Store)
	if s.EndKnown = len(ends) > 0; s.EndKnown && s.Before(ends[len(ends)-1]) {
		s.SkipGap(Prefix + strings.TrimPrefix(endKey(ends[len(ends)-1]), endsPrefix) + "-*")
	}
	return err
}

// SkipGap sets Gap.
func (s *State) SkipGap(key string) {
	s.Gap = key
	s.Values.RemoveAllTokens()
}

// apply treats an object that it can't decode as missing.
func (s *State) apply(o opened) {
	if !o.follows(s.Position) {
		s.SkipGap(o.Key)
	}
	if o.isSnapshot() {
		all := catalog.Logged{}
		if all.Apply(o.changes, false) != nil {
			return
		} else if o.verdict == signed {
			s.Values, s.Snapshot = all, true
		} else {
			s.Values.KeepOnly(all)
		}
	} else if s.Values.Apply(o.changes, o.verdict != signed) != nil {
		return
	}
	if s.Position = o.Position; o.verdict != signed {
		s.Unsigned = o.Key
	}
}

// openAfter returns the objects after a position in order, from the last signed snapshot on. Of those that end alike, the best comes first.
func (r Reader) openAfter(ctx context.Context, all []object, from Position) (steps []opened, _ error) {
	for _, o := range slices.Backward(all) {
		if !o.isSnapshot() || !from.Before(o.Position) {
			continue
		}
		snapshot, err := r.open(ctx, o)
		if err != nil {
			return nil, err
		}
		if steps = append(steps, snapshot); snapshot.verdict == signed {
			from = o.Position
		}
	}
	all = slices.DeleteFunc(all, func(o object) bool { return o.isSnapshot() || !from.Before(o.Position) })
	parts := make([]opened, len(all))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readsAtOnce)
	for i, o := range all {
		reads.Go(func() (err error) {
			parts[i], err = r.open(ctx, o)
			return err
		})
	}
	err := reads.Wait()
	steps = append(steps, parts...)
	slices.SortStableFunc(steps, func(a, b opened) int { return cmp.Or(a.compare(b.Position), cmp.Compare(a.verdict, b.verdict)) })
	return steps, err
}

func (r Reader) open(ctx context.Context, o object) (opened, error) {
	body, err := store.ReadChecked(ctx, r.Store, o.Key, 0, -1, func(b []byte) error {
		if end := len(b) - sealSize; end < 0 || sha256.Sum256(b[:end]) != [sha256.Size]byte(b[end:]) {
			return store.ErrDamaged
		}
		return nil
	})
	if archive.IsDamage(err) {
		return opened{o, damaged, nil}, nil
	} else if err != nil {
		return opened{}, err
	}
	end := len(body) - sealSize
	digest, signature := body[end:end+sha256.Size], body[end+sha256.Size:]
	if slices.ContainsFunc(r.Keys, func(k Key) bool { return hmac.Equal(k.seal(r.Cluster, o.name).sign(digest), signature) }) {
		return opened{o, signed, body[:end]}, nil
	}
	return opened{o, unsigned, body[:end]}, nil
}
