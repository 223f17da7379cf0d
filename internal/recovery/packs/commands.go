package packs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// This file is for commands, which look at the stores once and do not call Run.

const copiesAtOnce = 32

// moving is the folders that a move takes along. The packs without rows have most of the version log of a quiet cluster.
var moving = []string{table.PackPrefix, table.StampPrefix}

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

// CountEmpty returns how many of these stores answer, and can have none of the cluster's last packs: they are
// empty, or have been replaced. known is the last setting that the cluster is known to have had. It changes nothing.
func (s *Stores) CountEmpty(ctx context.Context, cluster, known string, urls []string) (n int, _ error) {
	last, _ := ParseList(known) // A damaged one rules out no store.
	l, err := s.identify(ctx, cluster, urls)
	for _, m := range l {
		if m.blank || !m.silent && last != nil && last.index(m.Name) < 0 {
			n++
		}
	}
	return n, err
}

// CheckPlace fails if urls are of a time before the packs were moved, so that they would be looked for on the wrong side. known is as for CountEmpty.
func (s *Stores) CheckPlace(ctx context.Context, known string, urls []string) error {
	switch {
	case (known == "") == (len(urls) == 0):
		return nil
	case len(urls) == 0:
		return mismatch("the cluster's packs are in pack stores, so leave --pack-stores out, or give it three, with an empty store in the place of each that is lost")
	}
	// An empty setting may also mean that the list is not known. Then the main store has no packs but those of scratchKey.
	newest, err := newestPack(ctx, s.config.Main, table.Position{})
	if err != nil || newest == (table.Position{}) {
		return err
	}
	// Or the main store is a copy from before the move. Then the pack stores have packs that are later than all that it has.
	markers, err := rollback.List(ctx, s.config.Main)
	if err != nil {
		return err
	}
	if n := len(markers); n > 0 && newest.Less(markers[n-1].Position) {
		newest = markers[n-1].Position
	}
	for _, url := range urls {
		bucket, err := s.config.Open(url)
		if err != nil {
			return err
		}
		defer bucket.Close()
		if later, err := newestPack(ctx, bucket, newest); err != nil || later != newest {
			return err
		}
	}
	return mismatch("the cluster's packs are in the main store, and these pack stores have no later ones, so give no --pack-stores")
}

// newestPack returns the highest position of a pack above from, or else from.
func newestPack(ctx context.Context, s store.Store, from table.Position) (table.Position, error) {
	for _, folder := range moving {
		for o, err := range s.List(ctx, folder, folder+from.String()+"~") {
			if err != nil {
				return from, err
			}
			if at, ok := table.ParsePosition(strings.TrimPrefix(o.Key, folder)); ok && from.Less(at) {
				from = at
			}
		}
	}
	return from, nil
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
		} else if v.list[i].Suspect {
			state = "suspect: no store has a pack that is needed, so two may be on old disks"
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
// too for a pack that is written by a node which has not heard of the change. A store can come back old
// without any node having seen it away, or damage a pack, so the packs of the tables' tails are read as well.
func (s *Stores) Replace(ctx context.Context, old, next string, tables []table.Snapshot) error {
	v := s.view.Load()
	var urls []string
	for _, z := range v.zones {
		urls = append(urls, z.url)
	}
	i := slices.Index(urls, old)
	switch {
	case i < 0:
		return fmt.Errorf("%s is not among the cluster's pack stores, %v", old, urls)
	case v.list[i].Replacement || slices.Delete(slices.Clone(v.list), i, i+1).lacking():
		return errors.New("a pack store may still lack older packs; wait until `turntable pack-stores` shows that they are checkpointed")
	case slices.ContainsFunc(s.Away(), func(url string) bool { return url != old }):
		return fmt.Errorf("the two stores that stay must both be there, and %v is away", s.Away())
	}
	urls[i] = next
	vetted, err := s.vet(ctx, v.Cluster, urls)
	if err != nil {
		return err
	}
	if next != old && vetted[i].Name == v.list[i].Name { // Nodes know a store by its name, and keep their own address for it.
		return fmt.Errorf("running nodes would take %s for %s, and stay with that one: give an empty store, at a new address. "+
			"If the store has only moved, change --pack-stores and restart the nodes instead", next, old)
	}
	if err := s.relieve(ctx, v, i, tables); err != nil {
		return err
	}
	l := slices.Clone(v.list)
	l[i] = Member{Name: vetted[i].Name, URL: next, LackingSince: v.Revision, Replacement: true}
	return s.swap(ctx, v, l)
}

// relieve makes sure that the i-th store has no needed write, and no part of the version log, that is not sound in another.
func (s *Stores) relieve(ctx context.Context, v *view, i int, tables []table.Snapshot) error {
	staying := []store.Store{v.zones[(i+1)%Zones], v.zones[(i+2)%Zones]}
	kept, err := keysIn(ctx, moving, staying...)
	if err != nil {
		return err
	}
	needed, isSalvaged := table.Files{}, s.isSalvaged(ctx)
	for _, t := range tables {
		needed.Add(t.Tail)
		for _, r := range t.Tail {
			for _, w := range r.Writes {
				if key := w.File.Object; strings.HasPrefix(key, table.PackPrefix) && !kept[key] && !isSalvaged(w.File) {
					return fmt.Errorf("neither of the two stores that stay has %s, which the table %s needs until its next checkpoint", key, t.Root.Name)
				}
			}
		}
	}
	var leaving []store.Store
	if !v.zones[i].away.Load() {
		leaving = append(leaving, v.zones[i])
	}
	return eachPack(ctx, maps.Keys(kept), func(ctx context.Context, key string) error {
		if _, hasLog := table.LogOffset(key); !hasLog && needed[key] == nil && !table.HasTag(key) {
			return nil
		}
		err := transfer{key: key, needed: needed[key], from: leaving, to: staying, copies: 1, isSalvaged: isSalvaged}.run(ctx)
		if errors.Is(err, store.ErrNotFound) { // It was listed, so garbage collection has taken it.
			return nil
		}
		return err
	})
}

// Move follows Borrow, and takes a cluster's packs from the main store to the stores at urls or, without
// urls, back. No node should be running. If it is cut short, it can be run again.
func (s *Stores) Move(ctx context.Context, urls []string, c *catalog.Client) error {
	if err := errors.Join(s.refresh(ctx), s.allThere()); err != nil {
		return err
	}
	v, main := s.view.Load(), s.config.Main
	if v.Cluster == "" {
		return errors.New("no node has ever started on this catalog; give the first one --pack-stores")
	}
	if err := rollback.CheckOwn(ctx, c, main); err != nil {
		return err
	}
	// The move raises the epoch, after which nothing would show that the catalog had gone back.
	if err := rollback.CheckAndReplay(ctx, c, s.Over(main), s.config.Log); err != nil {
		return err
	}
	if err := errors.Join(s.refresh(ctx), s.allThere()); err != nil { // The move must follow the replay's swaps.
		return err
	}
	v = s.view.Load()
	if err := s.noteList(ctx, v); err != nil { // An earlier run may have been cut short before its note.
		return err
	}
	switch {
	case len(urls) == 0 && len(v.list) == 0:
		return errors.New("the cluster's packs are in the main store already")
	case len(urls) == 0:
		// A merged listing would do without one store, which may have a pack's only copy.
		keys, err := keysIn(ctx, moving, v.zones...)
		if err != nil {
			return err
		}
		return s.move(ctx, c, nil, keys)
	case len(v.list) > 0 && !slices.Equal(urls, v.list.URLs()):
		return fmt.Errorf("the cluster has the pack stores %v already; replace them one at a time", v.list.URLs())
	}
	keys, err := keysIn(ctx, moving, main)
	if err != nil {
		return err
	}
	if len(v.list) > 0 { // an earlier run was cut short at its last step, but nothing shows that it saw these packs
		if err := s.copyPacks(ctx, c, v, keys); err != nil {
			return err
		}
		permit, err := commitMove(ctx, c, v, []store.Store{main}, v.list.Setting(), v.Epoch)
		if err != nil {
			return err
		}
		return permit.deletePacks(ctx, keys)
	}
	return s.move(ctx, c, urls, keys)
}

// move copies packs that were listed after the view was read, changes the list, and deletes the originals.
//
// A node that was only paused may wake at any time. If it commits a pack before the list changes, the change is refused.
// The change also closes every epoch in which it could still send a pack to the old place, so it can commit none afterwards.
func (s *Stores) move(ctx context.Context, c *catalog.Client, urls []string, keys map[string]bool) error {
	v, target := s.view.Load(), New(s.config)
	setting, err := target.Enlist(ctx, v.Cluster, urls)
	if err != nil {
		return err
	}
	if err := s.copyPacks(ctx, c, target.view.Load(), keys); err != nil {
		return err
	}
	if err := target.noteMainInAll(ctx); err != nil {
		return err
	}
	permit, err := commitMove(ctx, c, v, s.placesOf(v), setting, v.Epoch+staleEpochs+table.OpenEpochs)
	if err != nil {
		return err
	}
	if err := s.putNote(ctx, v.Cluster, table.Position{Epoch: v.Epoch + staleEpochs + table.OpenEpochs}, setting); err != nil {
		return fmt.Errorf("the packs have moved, but a restore will not know that, so take a new backup: %w", err)
	}
	return permit.deletePacks(ctx, keys)
}

// commitMove sets the list and the epoch, unless the catalog has been used since a view. It returns the permit for the stores that the packs leave.
func commitMove(ctx context.Context, c *catalog.Client, v *view, from []store.Store, list []byte, epoch table.Epoch) (permit, error) {
	p, err := newPermit(ctx, from...)
	if err != nil {
		return p, err
	}
	if moved, err := c.MovePacks(ctx, v.Revision, list, epoch); !moved {
		return p, cmp.Or(err, p.deletePacks(ctx, nil), errors.New("a node has used the catalog meanwhile: stop them all, and run this again"))
	}
	return p, nil
}

// copyPacks gives the stores of a view, or else the main store, the packs that the other side has.
// It ends by checking the main store again, since the originals go next.
func (s *Stores) copyPacks(ctx context.Context, c *catalog.Client, to *view, keys map[string]bool) error {
	if err := revokePermits(ctx, s.placesOf(to)); err != nil {
		return err
	}
	needed, unreadable, err := neededIn(ctx, c)
	if err != nil {
		return err
	}
	main, isSalvaged := []store.Store{s.config.Main}, s.isSalvaged(ctx)
	var zones []store.Store
	for _, z := range s.view.Load().zones {
		zones = append(zones, z)
	}
	err = eachPack(ctx, maps.Keys(keys), func(ctx context.Context, key string) error {
		t := transfer{key: key, needed: needed[key], from: zones, to: main, copies: 1}
		if len(to.zones) > 0 {
			t = to.among(key, needed[key])
			t.from = main
		}
		if unreadable != nil && len(t.readAll(ctx).bodies()) != 1 {
			return fmt.Errorf("a copy of %s is damaged, and it is not known which of its writes are needed: %w", key, unreadable)
		}
		t.isSalvaged = isSalvaged
		return t.run(ctx)
	})
	if err != nil {
		return err
	}
	return rollback.CheckOwn(ctx, s.config.Catalog, s.config.Main)
}

// eachPack stops at the first error.
func eachPack(ctx context.Context, keys iter.Seq[string], do func(ctx context.Context, key string) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(copiesAtOnce)
	for key := range keys {
		group.Go(func() error { return do(ctx, key) })
	}
	return group.Wait()
}

// neededIn returns the writes in the tails of a catalog's tables, and why it has had to leave out a table, if it has.
func neededIn(ctx context.Context, c *catalog.Client) (needed table.Files, unreadable, err error) {
	ids, err := c.TableIDs(ctx)
	if err != nil {
		return nil, nil, err
	}
	needed = table.Files{}
	for _, id := range ids {
		switch t, err := c.ReadID(ctx, id, 0); {
		case errors.Is(err, catalog.ErrUnreadable):
			unreadable = err
		case err == nil:
			needed.Add(t.Tail)
		case !errors.Is(err, table.ErrNotFound):
			return nil, nil, err
		}
	}
	return needed, unreadable, nil
}

// packsIn returns the packs that any of the stores has. They must all answer.
func packsIn[S store.Store](ctx context.Context, stores ...S) (map[string]bool, error) {
	return keysIn(ctx, []string{table.PackPrefix}, stores...)
}

func keysIn[S store.Store](ctx context.Context, folders []string, stores ...S) (map[string]bool, error) {
	keys := map[string]bool{}
	for _, s := range stores {
		for _, folder := range folders {
			for o, err := range s.List(ctx, folder, "") {
				if err != nil {
					return nil, err
				}
				keys[o.Key] = true
			}
		}
	}
	return keys, nil
}
