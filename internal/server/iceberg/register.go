package iceberg

import (
	"context"
	"errors"

	"github.com/turntable-db/turntable/internal/table"
)

// An outside catalog takes no condition with a change, so a slow or paused node may undo what another has done there since it looked.
// Whoever changes that catalog therefore reads Turntable's own again afterwards, and mends the entry if it has been overtaken.

// maxMendings bounds that. Each further one takes another publication or rename while the one before is under way.
const maxMendings = 4

// register takes the last step of a publication. With the name "" it only takes the table out of the outside catalog.
func (s *Server) register(ctx context.Context, p *published, name string) error {
	if s.cfg.Outside == nil {
		return nil
	}
	if p.Outside != name {
		stale, err := s.mayBeRegisteredAs(ctx, p)
		if err != nil {
			return err
		}
		delete(stale, name)
		for former := range stale {
			if err := s.setEntry(ctx, p.id, former, ""); err != nil {
				return err
			}
		}
		if err := s.point(ctx, p, publishedPointer{p.Number, p.Stem, name, p.Failure}); err != nil {
			return err
		}
	}
	if name == "" {
		return nil
	}
	return s.setEntry(ctx, p.id, name, s.url(metadataKey(p.id, p.Number)))
}

// mayBeRegisteredAs returns the names under which the outside catalog may have a table.
func (s *Server) mayBeRegisteredAs(ctx context.Context, p *published) (map[string]bool, error) {
	if p.Outside == "" {
		return nil, nil
	} else if p.Outside != table.AnyName {
		return map[string]bool{p.Outside: true}, nil
	}
	t, err := s.cfg.Catalog.ReadID(ctx, p.id, noTail)
	if err != nil {
		return nil, err
	}
	names := map[string]bool{t.Root.Name: true}
	releases, err := s.cfg.Catalog.Releases(ctx, p.id)
	for _, r := range releases {
		names[r.Name] = true
	}
	return names, err
}

// setEntry points a name in the outside catalog at a table's metadata file. With "" it removes that table's entry.
func (s *Server) setEntry(ctx context.Context, id table.ID, name, metadata string) error {
	write := func(ctx context.Context) error {
		if metadata == "" {
			return s.cfg.Outside.Unregister(ctx, name, s.url(table.Prefix(id)))
		}
		return s.cfg.Outside.Register(ctx, name, metadata, s.url(table.TablesPrefix))
	}
	failure := write(ctx)
	if errors.Is(ctx.Err(), context.DeadlineExceeded) { // The node may have been paused, and its request have arrived all the same.
		var cancel func()
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
		defer cancel()
	}
	for range maxMendings {
		owner, due, err := s.dueEntry(ctx, name)
		if err != nil || due == metadata {
			return errors.Join(failure, err)
		}
		if metadata = due; due != "" {
			id = owner
		}
		failure = write(ctx)
	}
	return errors.Join(failure, errOvertaken)
}

// dueEntry returns the table that the outside catalog should have under a name, with its metadata file. That is "" if there is none.
func (s *Server) dueEntry(ctx context.Context, name string) (table.ID, string, error) {
	t, err := s.cfg.Catalog.Read(ctx, name, noTail)
	if errors.Is(err, table.ErrNotFound) {
		return 0, "", nil
	} else if err != nil || ruleOf(&t.Root) == (table.Publishing{}) {
		return 0, "", err
	}
	p, err := s.findPublished(ctx, t.ID)
	if err != nil || p.Outside != name || p.publication == nil {
		return 0, "", err
	}
	return t.ID, s.url(metadataKey(t.ID, p.Number)), s.announce(ctx, &p)
}
