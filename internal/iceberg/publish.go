package iceberg

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	noTail = math.MaxUint64 // as the version to read a tail after

	// maxTailFiles is how many copies of parts of the tail pile up before one replaces them.
	maxTailFiles = 16
	// A run of the tail ends once it has so many writes, which a merge fetches in one wave, or bytes.
	runWrites, runBytes = 128, 64 << 20
	// maxMerges is how many runs of one tail are copied at once.
	maxMerges = 4
)

func pointerKey(name string) string { return "iceberg/" + name }

// servable returns the horizon for loads: they get the first half of the grace, readers the second.
func servable(now table.Epoch) horizon { return horizonAt(now, grace/2) }

// load returns a publication that shows every write acknowledged before the call.
func (s *Server) load(ctx context.Context, name string) (*publication, error) {
	asked, err := s.cfg.Catalog.Read(ctx, name, noTail)
	if err != nil {
		return nil, err
	}
	h := servable(asked.Epoch)
	if p, _, err := s.current(ctx, name, h); err != nil || p.serves(asked.Head.Version, h) {
		return p, err
	}

	// Loads wait in line rather than share the result of the one in flight, which may
	// have read the head before they were asked. The first in line publishes the head as
	// it is by then, and so serves all that are behind it.
	line, _ := s.lines.LoadOrStore(name, make(slots, 1))
	if err := line.(slots).take(ctx); err != nil {
		return nil, err
	}
	defer line.(slots).give()
	parent, pointer, err := s.current(ctx, name, h)
	if err != nil || parent.serves(asked.Head.Version, h) {
		return parent, err
	}
	if err := s.publishing.take(ctx); err != nil {
		return nil, err
	}
	defer s.publishing.give()
	return s.publish(ctx, name, asked.Head.Version, parent, pointer)
}

// current returns the table's pointer in the catalog, and the publication that it names,
// which is nil if there is none to build on.
func (s *Server) current(ctx context.Context, name string, h horizon) (*publication, []byte, error) {
	pointer, err := s.cfg.Catalog.Setting(ctx, pointerKey(name))
	stem := string(pointer)
	if err != nil || !h.admitsKey(stem) {
		return nil, pointer, err
	}
	if p, ok := s.seen.Get(name); ok && p.Stem == stem {
		return p, pointer, nil
	}
	state, err := s.cfg.Store.Get(ctx, stem+stateSuffix, 0, -1)
	if errors.Is(err, store.ErrNotFound) {
		return nil, pointer, nil // someone emptied the prefix; all of it can be made again
	} else if err != nil {
		return nil, nil, err
	}
	p := new(publication)
	if err := json.Unmarshal(state, p); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", stem+stateSuffix, err)
	}
	s.seen.Add(name, p)
	return p, pointer, nil
}

// publish publishes the head as the child of parent, unless another node first publishes
// the wanted version or a later one.
func (s *Server) publish(ctx context.Context, name string, wanted uint64, parent *publication,
	pointer []byte,
) (*publication, error) {
	// Read after the pointer, so the head is at or past the parent's version.
	snap, err := s.cfg.Catalog.Read(ctx, name, 0)
	if err != nil {
		return nil, err
	}
	c, err := s.gather(ctx, &snap, parent)
	if err != nil {
		return nil, err
	}
	h := servable(snap.Epoch)
	// A round is lost only to a node that read the head before this load began, and each
	// of those wins once, so the rounds are bounded by the number of nodes.
	for {
		p, dropped := follow(parent, &snap, c, h)
		if err := s.upload(ctx, p, dropped, c.uploads); err != nil {
			return nil, err
		}
		if won, err := s.cfg.Catalog.SwapSetting(ctx, pointerKey(name), pointer, []byte(p.Stem)); err != nil || won {
			s.seen.Add(name, p)
			return p, err
		}
		if parent, pointer, err = s.current(ctx, name, h); err != nil || parent.serves(wanted, h) {
			return parent, err
		}
		if parent != nil && parent.Version > snap.Head.Version {
			// Later than ours, yet it lists a snapshot that has just aged: cut that off.
			return s.publish(ctx, name, wanted, parent, pointer)
		}
	}
}

// gather returns snap's rows as files of their own: the merged files as they are, then
// copies of the tail, of which it makes only those that parent lacks.
func (s *Server) gather(ctx context.Context, snap *table.Snapshot, parent *publication) (contents, error) {
	copies, copied := reusable(snap, parent)
	var manifest *archive.Manifest
	g, failed := errgroup.WithContext(ctx) // the uploads outlive the group
	g.SetLimit(1 + maxMerges)
	g.Go(func() (err error) {
		manifest, err = s.cfg.Archive.Manifest(failed, snap.Root)
		return err
	})
	key := func() string { return newStem(snap) + ".parquet" }
	missing := runs(snap.Tail, copied)
	made, uploads := make([]table.MergedFile, len(missing)), make([]func() error, len(missing))
	for i, run := range missing {
		g.Go(func() (err error) {
			if failed.Err() != nil {
				return failed.Err()
			}
			made[i], uploads[i], err = s.cfg.Merger.Copy(ctx, snap.Root.Schema, key, run)
			// An upload holds its bytes, so only the last few may be left to finish later.
			if err == nil && i < len(missing)-maxMerges {
				err = uploads[i]()
			}
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return contents{}, err
	}
	return contents{files: slices.Concat(manifest.Files, copies.files, made), epoch: copies.epoch, uploads: uploads}, nil
}

// reusable returns parent's copies of the tail and the version that they reach, if they
// still start where the merged files end and have most of their life before them.
func reusable(snap *table.Snapshot, parent *publication) (contents, uint64) {
	none := contents{epoch: snap.Epoch}
	if parent == nil || parent.Through != snap.Root.Through {
		return none, snap.Root.Through
	}
	c, young := none, horizonAt(snap.Epoch, grace/4)
	for _, f := range parent.Files {
		if f.Last <= parent.Through {
			continue
		}
		e, _ := table.EpochOf(f.Object)
		c.files, c.epoch = append(c.files, f.MergedFile), min(c.epoch, e)
	}
	if len(c.files) >= maxTailFiles || !young.admits(c.epoch) {
		return none, snap.Root.Through
	}
	return c, parent.Version
}

// runs cuts the versions above after into runs that have rows and are worth one file each.
func runs(tail []table.Record, after uint64) (all [][]table.Record) {
	var start, writes int
	var size int64
	for i := range tail {
		if tail[i].Version <= after {
			start = i + 1
			continue
		}
		for _, w := range tail[i].Writes {
			if w.Rows > 0 {
				writes, size = writes+1, size+w.File.Length
			}
		}
		if writes >= runWrites || size >= runBytes || writes > 0 && i == len(tail)-1 {
			all = append(all, tail[start:i+1])
			start, writes, size = i+1, 0, 0
		}
	}
	return all
}

// upload writes p's objects, all at once: no one looks for them before the pointer moves.
func (s *Server) upload(ctx context.Context, p *publication, dropped []file, begun []func() error) (err error) {
	objects := map[string][]byte{}
	if n := len(p.Snapshots); n > 0 && p.Snapshots[n-1].Stem == p.Stem {
		if objects[manifestSuffix], objects[listSuffix], err = s.manifests(p, dropped); err != nil {
			return err
		}
	}
	if objects[metadataSuffix], err = json.Marshal(s.metadata(p)); err != nil {
		return err
	}
	if objects[stateSuffix], err = json.Marshal(p); err != nil {
		return err
	}
	g, ctx := errgroup.WithContext(ctx)
	for _, uploaded := range begun {
		g.Go(uploaded)
	}
	for suffix, body := range objects {
		g.Go(func() error { return s.cfg.Store.Put(ctx, p.Stem+suffix, body) })
	}
	return g.Wait()
}
