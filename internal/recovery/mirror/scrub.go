package mirror

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/recovery/verify"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// Damage inside the copy's objects can be mended only while the first region has the originals. So a scrub follows each sweep, and
// reads one share of the objects back. The epoch says which, so a mirror that starts again goes on where the last one was.

const (
	// A copy is divided into shares of about these sizes, but into no more than maxShares. With default epochs, so many sweeps take under six days.
	shareBytes, shareObjects, maxShares = 16 << 20, 256, 2048
	scrubbedAtOnce                      = 8
)

// shares is those with the numbers from first to last, of a copy that is divided into count.
type shares struct{ first, last, count uint64 }

// sharesOf returns a power of two, so that an object keeps its turn when the copy grows.
func sharesOf(v *inventory) (count uint64) {
	for count = 1; count < maxShares && int64(count) < max(v.bytes/shareBytes, v.objects/shareObjects); {
		count *= 2
	}
	return count
}

func (s shares) have(key string) bool {
	return (table.Digest([]byte(key))-s.first)%s.count <= s.last-s.first
}

type scrubber struct {
	running atomic.Bool
	// next is the first share that has not been read, or 0 before the first scrub.
	next uint64
	// damagedOwn has objects under table.MirrorPrefix, which only a round can make again.
	damagedOwn atomic.Pointer[map[string]bool]
}

// scrub follows a sweep of a head and its cut. It does nothing if that could not list the store.
func (s *session) scrub(ctx context.Context, h *head, c cut, v *inventory) {
	if v.objects == 0 || !s.scrubber.running.CompareAndSwap(false, true) {
		return
	}
	defer s.scrubber.running.Store(false)
	due := shares{last: uint64(h.Epoch / sweepEpochs), count: sharesOf(v)}
	if due.first = due.last; s.scrubber.next != 0 {
		due.first = min(s.scrubber.next, due.last)
	}
	if err := errors.Join(s.scrubOwn(ctx, h, &c, due), s.scrubTables(ctx, &c, due)); err != nil && ctx.Err() == nil {
		s.Log.Warn("some of the copy could not be checked for damage, or not be mended", "error", err)
	}
	s.scrubber.next = due.last + 1 // One object that always fails must not keep the others from their turns.
}

func (s *session) scrubOwn(ctx context.Context, h *head, c *cut, due shares) (failure error) {
	keys, damaged := c.ownObjects(), map[string]bool{}
	keys[h.Index.Object] = true
	for key := range keys {
		if !due.have(key) || key == "" {
			continue
		}
		if _, err := getCompressed(ctx, s.reader, key); errors.Is(err, store.ErrDamaged) {
			damaged[key] = true
		} else if !isLost(err) && err != nil { // What is absent is the sweep's business.
			failure = err
		}
	}
	if len(damaged) > 0 {
		s.scrubber.damagedOwn.Store(&damaged)
	}
	return failure
}

func (s *session) scrubTables(ctx context.Context, c *cut, due shares) error {
	var opened *Source // The session closes its own after any trouble.
	open := sync.OnceValues(func() (_ *Source, err error) {
		opened, err = s.OpenSource(ctx, s.progress.countToCluster)
		return opened, err
	})
	manifests := archive.New(s.reader)
	var tables errgroup.Group
	tables.SetLimit(scrubbedAtOnce)
	for id, t := range c.tables {
		tables.Go(func() error {
			keys, err := s.sweeper.manifests.objectsOf(ctx, manifests, id, t)
			if archive.IsDamage(err) { // The sweep has found that too.
				return nil
			}
			keys = slices.Clone(keys)
			for _, p := range t.parts {
				keys = append(keys, p.object)
			}
			if keys = slices.DeleteFunc(keys, func(key string) bool { return !due.have(key) }); err != nil || len(keys) == 0 {
				return err
			}
			source, err := open()
			if err != nil {
				return err
			}
			return s.scrubTable(ctx, source, id, dataChecksums(ctx, manifests, t.root), keys)
		})
	}
	err := tables.Wait()
	if opened != nil {
		opened.Close()
	}
	return err
}

// dataChecksums returns those of a table's data files. It has none if the manifest can't be read.
func dataChecksums(ctx context.Context, a *archive.Archive, root table.Root) map[string]uint32 {
	sums := map[string]uint32{}
	if m, err := a.Manifest(ctx, root); err == nil {
		for _, content := range table.Contents {
			for _, f := range m.Of(content).Files {
				sums[f.Object] = f.Checksum
			}
		}
	}
	return sums
}

// scrubTable holds each object against its known checksum, or else against the original. It never replaces one by an original that is damaged itself.
func (s *session) scrubTable(ctx context.Context, source *Source, id table.ID, known map[string]uint32, keys []string) (failures error) {
	checkTable := sync.OnceValue(func() error { return checkOriginal(ctx, source, id) })
	scrubObject := func(key string) error {
		sum, unread := checksumOf(ctx, s.reader, key)
		want, isKnown := known[key]
		if errors.Is(unread, store.ErrNotFound) || unread == nil && isKnown && sum == want {
			return nil
		} else if unread != nil && !errors.Is(unread, store.ErrDamaged) {
			return unread
		}
		switch original, err := checksumOf(ctx, source.Main, key); {
		case errors.Is(err, store.ErrNotFound): // It has been replaced since the cut.
			return nil
		case err != nil:
			return err
		case isKnown && original != want:
			return errors.New("it is damaged in both regions")
		case unread == nil && sum == original:
			return nil
		case !isKnown && checkTable() != nil:
			return fmt.Errorf("the copy differs from the original, which may be the one that is damaged: %w", checkTable())
		}
		s.Log.Warn("an object of the copy is damaged, and is copied again", "object", key)
		return s.copier.copy(ctx, source.Main, key)
	}
	for _, key := range keys {
		if err := scrubObject(key); err != nil {
			failures = fmt.Errorf("%s: %w", key, err)
		}
	}
	return failures
}

// checkOriginal fails unless a table is sound in the first region.
func checkOriginal(ctx context.Context, source *Source, id table.ID) error {
	snap, err := source.Catalog.ReadID(ctx, id, catalog.NoTail)
	if err != nil {
		return err
	}
	for report, err := range verify.Listed(ctx, source.Catalog, source.Store, []table.Snapshot{snap}) {
		if err != nil {
			return err
		} else if len(report.Problems) > 0 {
			return errors.New(report.Problems[0])
		}
	}
	return nil
}

// checksumOf returns the table.Checksum of an object of any size.
func checksumOf(ctx context.Context, s *store.S3, key string) (uint32, error) {
	if body, err := s.GetAtMost(ctx, key, stretchBytes); err != nil || len(body) < stretchBytes {
		return table.Checksum(body), err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body, err := openLarge(ctx, s, key)
	if err != nil {
		return 0, err
	}
	sum := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	_, err = io.Copy(sum, body)
	return sum.Sum32(), err
}
