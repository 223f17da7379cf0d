package packs

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// This file is for commands, which look at the stores once and do not call Run.

const copiesAtOnce = 32

// Borrow is Admit for a command that changes nothing. It goes by the catalog's list, and takes
// from Config.URLs only other addresses for the same stores.
func (s *Stores) Borrow(ctx context.Context) error {
	state, err := s.config.Catalog.State(ctx)
	if err != nil {
		return err
	}
	given, err := s.identify(ctx, state.Cluster, s.config.URLs)
	if err == nil {
		err = s.adopt(state, given)
	}
	s.lookAtAll(ctx, hasID)
	return err
}

// Enlist is Admit for stores that the catalog does not list yet. They must all answer, and those that
// are empty become the cluster's. It returns the setting that lists them, each as lacking packs.
func (s *Stores) Enlist(ctx context.Context, cluster string, urls []string) ([]byte, error) {
	l, err := s.vet(ctx, cluster, urls)
	if err != nil {
		return nil, err
	}
	for i := range l {
		l[i].LackingSince = 1
	}
	state := catalog.State{Cluster: cluster, PackStores: string(l.Setting())}
	state.Epoch = 1 << 62 // so that no pack has the catalog's list read in place of this one
	if err := s.adopt(state, nil); err != nil {
		return nil, err
	}
	s.lookAtAll(ctx, s.tend)
	return l.Setting(), s.allThere()
}

func (s *Stores) allThere() error {
	if away := s.Away(); away != nil {
		return fmt.Errorf("this needs all three pack stores, and %v cannot be used", away)
	}
	return nil
}

// Describe returns a line for each store.
func (s *Stores) Describe() (lines []string) {
	v := s.view.Load()
	for i, z := range v.zones {
		state := "ok"
		if z.away.Load() {
			state = "AWAY"
		} else if v.list[i].LackingSince != 0 {
			state = "may lack older packs, until they are checkpointed"
		}
		lines = append(lines, fmt.Sprintf("pack store %s: %s", z.url, state))
	}
	return lines
}

// Replace follows Borrow, and puts another store in the place of one. Running nodes follow by themselves.
//
// Every pack has a copy in one of the two stores that stay, unless one of those has lost packs. That holds
// too for a pack that is written by a node which has not heard of the change.
func (s *Stores) Replace(ctx context.Context, old, next string) error {
	v := s.view.Load()
	var urls []string
	for _, z := range v.zones {
		urls = append(urls, z.url)
	}
	i := slices.Index(urls, old)
	switch {
	case i < 0:
		return fmt.Errorf("%s is not among the cluster's pack stores, %v", old, urls)
	case v.list.lacking():
		return errors.New("a pack store may still lack older packs; wait until `turntable pack-stores` shows that they are checkpointed")
	case slices.ContainsFunc(s.Away(), func(url string) bool { return url != old }):
		return fmt.Errorf("the two stores that stay must both be there, and %v is away", s.Away())
	}
	urls[i] = next
	vetted, err := s.vet(ctx, v.Cluster, urls)
	if err != nil {
		return err
	}
	l := slices.Clone(v.list)
	l[i], l[i].LackingSince = vetted[i], v.Revision
	return s.swap(ctx, v, l)
}

// Move follows Borrow, and takes a cluster's packs from the main store to the stores at urls or, without
// urls, back. No node should be running. If it is cut short, it can be run again.
func (s *Stores) Move(ctx context.Context, urls []string, advance func(context.Context, table.Epoch) error) error {
	v, target := s.view.Load(), New(s.config)
	from := s.config.Main
	if len(urls) == 0 {
		from = s.Over(from)
	}
	switch {
	case len(urls) == 0 && len(v.list) == 0:
		return errors.New("the cluster's packs are in the main store already")
	case len(urls) > 0 && len(v.list) > 0 && !slices.Equal(urls, v.list.URLs()):
		return fmt.Errorf("the cluster has the pack stores %v already; replace them one at a time", v.list.URLs())
	}
	setting, err := target.Enlist(ctx, v.Cluster, urls)
	if err = errors.Join(err, s.allThere()); err != nil {
		return err
	}
	to, copied := target.Over(s.config.Main), map[string]bool{}
	if err := copyPacks(ctx, from, to, copied); err != nil {
		return err
	}
	if err := s.swapSetting(ctx, v, setting); err != nil {
		return err
	}
	// A node that was only paused may yet send packs to the old place. Closing their epochs
	// makes it impossible to commit any more of them, and the second pass finds those that were.
	for last := table.Epoch(0); ; {
		state, err := s.config.Catalog.State(ctx)
		if err != nil {
			return err
		}
		if last == 0 {
			last = state.Epoch + staleEpochs
		}
		if last.ClosedAt(state.Epoch) {
			break
		}
		if err := advance(ctx, state.Epoch); err != nil {
			return err
		}
	}
	if err := copyPacks(ctx, from, to, copied); err != nil {
		return err
	}
	return from.Delete(ctx, slices.Collect(maps.Keys(copied)))
}

func copyPacks(ctx context.Context, from, to store.Store, copied map[string]bool) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(copiesAtOnce)
	for o, err := range from.List(ctx, table.PackPrefix, "") {
		if err != nil {
			return errors.Join(group.Wait(), err)
		}
		if copied[o.Key] {
			continue
		}
		copied[o.Key] = true
		group.Go(func() error {
			body, err := from.Get(ctx, o.Key, 0, -1)
			if err != nil {
				return err
			}
			return to.Put(ctx, o.Key, body)
		})
	}
	return group.Wait()
}
