package iceberg

import (
	"context"
	"errors"
	"math"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const noTail = math.MaxUint64 // as the version to read a tail after

// publishTimeout bounds the making of one publication.
const publishTimeout = 5 * time.Minute

// maxRedrafts bounds how often a publication begins again because its inputs have been replaced.
const maxRedrafts = 3

func pointerKey(id table.ID) string { return table.PublicationSetting(id) }

// load returns a publication that shows at least the version of a table that a read of the catalog has found.
// keepFiles is draft.keepFiles.
func (s *Server) load(ctx context.Context, asked table.Snapshot, keepFiles bool) (*publication, error) {
	asked.Root = table.Root{} // Thousands of loads may wait below, and must not each keep a wide table's columns.
	if p, _, err := s.current(ctx, asked.ID, asked.Epoch); err != nil || p.serves(asked.Head.Version, asked.Epoch) {
		return p, err
	}

	// Loads wait in line rather than share the result of the one in flight, which may
	// have read the head before they were asked. The first in line publishes the head as
	// it is by then, and so serves all that are behind it.
	line, _ := s.lines.LoadOrStore(asked.ID, semaphore.NewWeighted(1))
	if err := line.(*semaphore.Weighted).Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer line.(*semaphore.Weighted).Release(1)
	parent, pointer, err := s.current(ctx, asked.ID, asked.Epoch)
	if err != nil || parent.serves(asked.Head.Version, asked.Epoch) {
		return parent, err
	}
	release, err := s.publishing.Await(ctx, 1)
	if err != nil {
		return nil, err
	}
	defer release()
	if s.cfg.PutRate != nil {
		if err := s.awaitPut(ctx); err != nil {
			return nil, err
		}
		// Another node may have published meanwhile.
		if parent, pointer, err = s.current(ctx, asked.ID, asked.Epoch); err != nil || parent.serves(asked.Head.Version, asked.Epoch) {
			return parent, err
		}
	}
	// Copying a large tail may take longer than a request or its client will wait. If that ended the
	// work, each retry would begin it again, and none would ever be answered.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), publishTimeout)
	defer cancel()
	return s.publish(ctx, asked.ID, asked.Head.Version, parent, pointer, keepFiles)
}

// awaitPut makes loads wait for their part of a budget, since whatever they spend is taken from the writers' packs.
func (s *Server) awaitPut(ctx context.Context) error {
	if s.cfg.PutRate == nil {
		return nil
	}
	s.puts.SetLimit(rate.Limit(s.cfg.PutRate()))
	return s.puts.Wait(ctx)
}

// current returns the table's pointer in the catalog, and the publication that it names,
// which is nil if there is none to build on.
func (s *Server) current(ctx context.Context, id table.ID, now table.Epoch) (*publication, []byte, error) {
	pointer, err := s.cfg.Catalog.Setting(ctx, pointerKey(id))
	stem := string(pointer)
	if alive := servable(now).admitsKey(stem) || strings.HasSuffix(stem, lastingMark); err != nil || !alive {
		return nil, pointer, err
	}
	p, err := s.fetch(ctx, id, stem)
	if p != nil {
		s.seen.Add(id, p, 1)
	}
	return p, pointer, err
}

// fetch returns a publication, or nil if the store has lost it. Whoever would end a lasting chain for that must use recall.
func (s *Server) fetch(ctx context.Context, id table.ID, stem string) (*publication, error) {
	p, err := s.recall(ctx, id, stem)
	if archive.IsDamage(err) {
		return nil, nil
	}
	return p, err
}

// recall returns a publication from memory, or else from the store.
func (s *Server) recall(ctx context.Context, id table.ID, stem string) (*publication, error) {
	if p, ok := s.seen.Get(id); ok && p.Stem == stem {
		return p, nil
	}
	if p, ok := s.seenPublished.Get(id); ok && p.Stem == stem {
		return p, nil
	}
	return s.readSealed(ctx, stateKey(stem))
}

// publish publishes the head as the child of parent, unless another node first publishes
// the wanted version or a later one.
func (s *Server) publish(ctx context.Context, id table.ID, wanted uint64, parent *publication,
	pointer []byte, keepFiles bool,
) (*publication, error) {
	// A round is lost only to a node that read the head before this load began, and each
	// of those wins once, so the rounds are bounded by the number of nodes.
	for redrafts := 0; ; {
		// Read after the pointer, so the head is at or past the parent's version.
		snap, err := s.cfg.Catalog.ReadID(catalog.Showing(ctx), id, 0)
		if err != nil {
			return nil, err
		}
		d, err := s.draft(ctx, &snap, parent, idFor(snap.Head.Version, pointer), drafting{keepFiles: keepFiles})
		if errors.Is(err, store.ErrNotFound) && redrafts < maxRedrafts {
			redrafts++ // A checkpoint has overtaken a long copy, and the packs have been deleted.
			continue
		}
		if err == nil {
			if stem := string(pointer); parent == nil && strings.HasSuffix(stem, lastingMark) {
				d.doWithoutSealed(stateKey(stem))
			}
			err = d.upload(ctx)
			for range len(d.objects) + len(d.uploads) {
				s.puts.Reserve() // which the next load waits for
			}
		}
		if err != nil {
			return nil, err
		}
		swap := s.cfg.Catalog.SwapSetting
		if d.Lasting != nil {
			swap = d.swapLasting
		}
		won, err := swap(ctx, pointerKey(id), pointer, []byte(d.Stem))
		if err != nil {
			return nil, err
		}
		if won {
			s.seen.Add(id, d.publication, 1)
			return d.publication, nil
		}
		if parent, pointer, err = s.current(ctx, id, snap.Epoch); err != nil || parent.serves(wanted, snap.Epoch) {
			return parent, err
		}
	}
}

// idFor returns the id for the newest snapshot of a version: the version itself, unless that
// may have been used. The pointer tells, since it outlives the publication that it names.
func idFor(version uint64, pointer []byte) int64 {
	if last, ok := versionOf(string(pointer)); pointer == nil || ok && last < version {
		return int64(version)
	}
	return drawID()
}
