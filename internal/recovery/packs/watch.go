package packs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/recovery/settingslog"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// Together these leave the write path time to refuse writes within 5 s of two stores hanging.
	lookEvery, lookTimeout = time.Second, 1500 * time.Millisecond
	// looksToNote is for how long a node remembers that a store has returned, in case the cluster's jobs are about to pass to it.
	looksToNote = 15
	// staleEpochs is by how much a pack's epoch may lie ahead of that in which its node read the list.
	// So however long a node is paused, the packs that it sends to a former store have a last epoch.
	staleEpochs = 1
)

// Catalog is what pack stores need of *catalog.Client.
type Catalog interface {
	State(ctx context.Context) (catalog.State, error)
	SwapPackStores(ctx context.Context, old, next []byte) (bool, error)
}

// Settings is the catalog's, as *catalog.Client has them.
type Settings interface {
	Setting(ctx context.Context, key string) ([]byte, error)
	SwapSetting(ctx context.Context, key string, old, next []byte) (bool, error)
}

// Config says where the stores are.
type Config struct {
	URLs    []string // as the operator gave them: three, or none
	Open    func(url string) (*store.S3, error)
	Main    store.Store
	Catalog Catalog
	// Key signs the notes from which a restore takes the stores' addresses.
	Key settingslog.Key
	// Settings, if set, lets nodes have different addresses for Main.
	Settings Settings
	// Needed returns the packs that the tables' tails refer to, each with their files in it. Without it nothing is mended.
	Needed func(context.Context) (map[string][]table.File, error)
	Log    *slog.Logger
	// Eager sends a small pack to all three stores at once, so that it waits for the two quickest. Without it, the third is asked only
	// when one is late, which takes a third fewer requests. Nodes are eager unless they have a budget (journal/r5-the-slowest-writes.md).
	Eager bool
}

// Node is what Run needs of the node that it runs in.
type Node struct {
	Epoch func() table.Epoch
	// Keeps tells whether this node does the cluster's jobs now.
	Keeps func() bool
	// AwaitCheckpoints returns once no table needs a pack of that epoch or an earlier one, nor ever will.
	AwaitCheckpoints func(context.Context, table.Epoch) error
}

// Stores is one process's access to the pack stores.
type Stores struct {
	config Config
	mu     sync.Mutex // is held to replace the view
	view   atomic.Pointer[view]
	reads  *semaphore.Weighted // of maxReads
}

// view is the list as of one read of the catalog, with a client for each store. It never changes.
type view struct {
	catalog.State
	list  List
	zones []*zone
	// current ends when the list changes.
	current context.Context
	outdate context.CancelFunc
}

func (v *view) standings() (s [Zones]Standing) {
	for i, z := range v.zones {
		s[i] = Standing{Away: z.away.Load(), Lacking: v.list[i].LackingSince != 0, Suspect: v.list[i].Suspect, Behind: z.behind.Load()}
	}
	return s
}

// New sends no request. Until Admit or Borrow, packs are looked for in the main store.
func New(c Config) *Stores {
	s := &Stores{config: c, reads: semaphore.NewWeighted(maxReads)}
	v := &view{}
	v.current, v.outdate = context.WithCancel(context.Background())
	s.view.Store(v)
	return s
}

// Propose returns the list for a cluster that is yet to be made.
func (s *Stores) Propose(ctx context.Context) ([]byte, error) {
	l, err := s.vet(ctx, "", s.config.URLs)
	return l.Setting(), err
}

// Admit fails with rollback.ErrMismatch unless the stores that the node was given are the cluster's.
func (s *Stores) Admit(ctx context.Context, state catalog.State) error {
	l, err := ParseList(state.PackStores)
	if err != nil {
		return err
	}
	given, err := s.identify(ctx, state.Cluster, s.config.URLs)
	if err != nil {
		return err
	}
	for i, m := range given { // a store that is empty or silent may have had another address at first
		if at := slices.Index(l.URLs(), m.URL); at >= 0 && l.index(m.Name) < 0 && given.index(l[at].Name) < 0 {
			given[i].Name = l[at].Name
		}
	}
	guessed := given.nameTheSilent(l)
	unknown := slices.DeleteFunc(slices.Clone(given), func(m Member) bool { return l.index(m.Name) >= 0 })
	if len(given) == len(l) && len(unknown) > 0 && s.mayOnlyBeAway(ctx, state.Cluster, l, unknown) {
		return fmt.Errorf("%v in --pack-stores did not answer, so it is not known whether they are among the cluster's, %v", unknown.URLs(), l.URLs())
	}
	if len(given) != len(l) || len(unknown) > 0 {
		return mismatch("the cluster's pack stores are %v, and --pack-stores has %v; `turntable pack-stores` changes the cluster's", l.URLs(), given.URLs())
	}
	if err := s.adopt(state, given); err != nil {
		return err
	}
	v := s.view.Load()
	if i := v.list.index(guessed); i >= 0 {
		v.zones[i].guessed.Store(true)
	}
	s.lookAtAll(ctx, s.tend)
	if err := s.checkNoneIsTaken(ctx); err != nil {
		return err
	}
	if v = s.view.Load(); s.Ready() != nil && v.list.emptied() && s.config.Needed != nil {
		return s.mend(ctx, v) // If nothing is lost, the next try lets another empty store join.
	}
	return nil
}

// mayOnlyBeAway reports whether the unknown stores may be the cluster's, at other addresses than those in known. Their silence
// counts against them only if as many of the cluster's answer as a node needs, and they are still silent after that.
func (s *Stores) mayOnlyBeAway(ctx context.Context, cluster string, known, unknown List) bool {
	if slices.ContainsFunc(unknown, func(m Member) bool { return !m.silent }) {
		return false
	}
	answering := func(urls []string) List {
		l, _ := s.identify(ctx, cluster, urls) // The catalog's addresses need not lead to its stores from here.
		return slices.DeleteFunc(l, func(m Member) bool { return m.silent })
	}
	return len(answering(known.URLs())) < Copies ||
		slices.ContainsFunc(answering(s.config.URLs), func(m Member) bool { return slices.Contains(unknown.URLs(), m.URL) })
}

// nameTheSilent takes a store that does not answer for the one of known that the two others are not. It returns that name, or "".
func (l List) nameTheSilent(known List) string {
	missing := slices.DeleteFunc(slices.Clone(known), func(m Member) bool { return l.index(m.Name) >= 0 })
	i := slices.IndexFunc(l, func(m Member) bool { return m.silent && known.index(m.Name) < 0 })
	if len(missing) != 1 || i < 0 {
		return ""
	}
	l[i].Name = missing[0].Name
	return l[i].Name
}

// adopt takes the list in state. given has this process's own addresses for the stores.
func (s *Stores) adopt(state catalog.State, given List) error {
	l, err := ParseList(state.PackStores)
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.view.Load()
	switch {
	case err != nil || state.Revision < old.Revision:
		return err
	case old.Cluster != "" && len(l) != len(old.list):
		return errors.New("the cluster has been moved to or from pack stores; start this node again with the right --pack-stores")
	}
	v := &view{State: state, list: l, current: old.current, outdate: old.outdate}
	for _, m := range l {
		if i := old.list.index(m.Name); i >= 0 {
			v.zones = append(v.zones, old.zones[i])
			continue
		}
		if i := given.index(m.Name); i >= 0 {
			m = given[i]
		}
		z := &zone{url: m.URL, idKey: idOf(state.Cluster, m.Name).Key()}
		if z.S3, err = s.config.Open(m.URL); err != nil {
			return err
		}
		z.Require(z.idKey)
		z.away.Store(true)
		z.reads.Store(int64(firstPatience))
		z.writes.Store(int64(firstPatience))
		v.zones = append(v.zones, z)
	}
	if v.PackStores != old.PackStores {
		defer old.outdate()
		v.current, v.outdate = context.WithCancel(context.Background())
	}
	s.view.Store(v)
	return nil
}

func (s *Stores) refresh(ctx context.Context) error {
	state, err := s.config.Catalog.State(ctx)
	if err != nil {
		return err
	}
	return s.adopt(state, nil)
}

// freshFor reads the list again if it is too old for a pack. Run sees to it that it seldom is.
func (s *Stores) freshFor(ctx context.Context, key string) error {
	if e, ok := table.EpochOf(key); ok && table.IsPack(key) && e > s.view.Load().Epoch+staleEpochs {
		return s.refresh(ctx)
	}
	return nil
}

// Away returns the addresses of the stores that are away.
func (s *Stores) Away() (urls []string) {
	for _, z := range s.view.Load().zones {
		if z.away.Load() {
			urls = append(urls, z.url)
		}
	}
	return urls
}

// Ready fails if no pack could be made durable.
func (s *Stores) Ready() error {
	if away := s.Away(); len(away) > Zones-Copies {
		return fmt.Errorf("%w: %v", ErrAway, away)
	}
	return nil
}

// Degraded counts the stores that are away or lacking. While there are any, some packs have a single copy.
func (s *Stores) Degraded() (n int) {
	for _, store := range s.view.Load().standings() {
		if store.Away || store.Lacking {
			n++
		}
	}
	return n
}

// Run follows Admit, and works until ctx ends.
func (s *Stores) Run(ctx context.Context, n Node) {
	var jobs sync.WaitGroup
	defer jobs.Wait()
	repeat := func(job func(v *view) error) {
		jobs.Go(func() {
			ticker := time.NewTicker(lookEvery)
			defer ticker.Stop()
			for ctx.Err() == nil {
				_ = job(s.view.Load()) // it is tried again, and writes that fail for the same reason are louder
				select {
				case <-ticker.C:
				case <-ctx.Done():
				}
			}
		})
	}
	repeat(func(v *view) error {
		if len(v.list) == 0 && v.Epoch >= n.Epoch() {
			return nil
		}
		return s.refresh(ctx)
	})
	repeat(func(v *view) error {
		if !v.list.lacking() || !n.Keeps() {
			return nil
		}
		return s.catchUp(ctx, v, n)
	})
	if len(s.view.Load().zones) > 0 && s.config.Needed != nil {
		m := mender{startLooks: looksToNote}
		repeat(func(v *view) error { return m.step(ctx, s, v, n) })
	}
	for i := range s.view.Load().zones {
		var toNote int // for how many more looks
		var sample sampler
		jobs.Go(func() { s.keepNoteFresh(ctx, i, n) })
		repeat(func(v *view) error { return sample.step(ctx, s, v, i) })
		repeat(func(v *view) error {
			err := s.look(ctx, v, i, s.tend)
			// Nothing shows whether a store has come back old, so each that comes back is taken to have.
			if err == nil && toNote > 0 && n.Keeps() {
				err, toNote = s.noteLacking(ctx, v.list[i].Name, false), 0
			}
			toNote = max(toNote-1, 0)
			if err != nil {
				toNote = looksToNote
			}
			return err
		})
	}
}

// NoteLists leaves each new list in the main store, as a move does, until ctx ends. A restore that
// has no backup, or one from before a replacement, would otherwise overlook the newest packs.
func (s *Stores) NoteLists(ctx context.Context) {
	var noted *view // An empty list counts too, since the cluster may have had pack stores before.
	for ctx.Err() == nil {
		if v := s.view.Load(); (noted == nil || !noted.list.sameForRestore(v.list)) && s.noteList(ctx, v) == nil {
			noted = v
		}
		select {
		case <-time.After(lookEvery):
		case <-ctx.Done():
		}
	}
}

// noteList does nothing if the last note tells a restore the same, and is signed. Without a note there are none.
func (s *Stores) noteList(ctx context.Context, v *view) error {
	var last string
	for o, err := range s.config.Main.List(ctx, table.PackMovesPrefix, "") {
		if err != nil {
			return err
		}
		last = o.Key
	}
	var setting []byte
	var unread error // If so, one more note does no harm.
	if last != "" {
		setting, unread = s.config.Main.Get(ctx, last, 0, -1)
	}
	counts := len(setting) == 0 || settingslog.HasSignedName([]settingslog.Key{s.config.Key}, v.Cluster, last, setting)
	if l, err := ParseList(string(setting)); unread == nil && err == nil && l.sameForRestore(v.list) && counts {
		return nil
	}
	return s.putNote(ctx, v.Cluster, v.Position, v.list.Setting())
}

func (s *Stores) putNote(ctx context.Context, cluster string, at table.Position, setting []byte) error {
	return s.config.Main.Put(store.WithPurpose(ctx, store.Freeing), s.config.Key.SignedName(cluster, table.PackMovesPrefix+at.String(), setting), setting)
}

// catchUp counts the stores as whole again once the packs that they may lack are needed no more.
// If another loss has been noted meanwhile, the list has changed, and this fails.
func (s *Stores) catchUp(ctx context.Context, v *view, n Node) error {
	wait, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(v.current, cancel)()
	if err := n.AwaitCheckpoints(wait, v.Epoch+staleEpochs); err != nil {
		return err
	}
	whole := slices.Clone(v.list)
	for i := range whole {
		whole[i].LackingSince, whole[i].Replacement, whole[i].Emptied = 0, false, false
	}
	return s.swap(ctx, v, whole)
}

// A check fails unless one of a view's stores is there and is the cluster's.
type check func(ctx context.Context, v *view, i int) error

func (s *Stores) lookAtAll(ctx context.Context, c check) {
	v := s.view.Load()
	_ = survey(ctx, len(v.zones), func(limited context.Context, i int) (bool, error) {
		return s.noteLook(ctx, v.zones[i], c(limited, v, i)) == nil, nil // Away has the outcome
	})
}

// look fails if the store has been away at any time during a check. It counts as away once the check is late.
// But the check goes on, so that a store which has only become slow is back with its answer.
func (s *Stores) look(ctx context.Context, v *view, i int, c check) error {
	z, done := v.zones[i], make(chan error, 1)
	limited, cancel := store.WithTimeout(ctx, z, lookTimeout)
	defer cancel()
	go func() { done <- c(ctx, v, i) }()
	select {
	case err := <-done:
		return s.noteLook(ctx, z, err)
	case <-limited.Done():
		late := s.noteLook(ctx, z, limited.Err())
		return cmp.Or(s.noteLook(ctx, z, <-done), late)
	}
}

// noteLook takes the outcome of a check, and returns it.
func (s *Stores) noteLook(ctx context.Context, z *zone, err error) error {
	if was := z.away.Swap(err != nil); !was && err != nil && ctx.Err() == nil {
		s.config.Log.Warn("a pack store is away", "store", z.url, "error", err)
	} else if was && err == nil {
		z.guessed.Store(false)
		s.config.Log.Info("a pack store is there", "store", z.url)
	}
	return err
}

// hasID is the check that changes nothing.
func hasID(ctx context.Context, v *view, i int) error {
	_, err := v.zones[i].Get(ctx, v.zones[i].idKey, 0, -1)
	return err
}

// tend is hasID, but gives an empty store its id object, once the catalog says that it lacks packs.
func (s *Stores) tend(ctx context.Context, v *view, i int) error {
	if err := hasID(ctx, v, i); !errors.Is(err, store.ErrNotFound) {
		return err
	}
	z, name := v.zones[i], v.list[i].Name
	z.away.Store(true)
	switch found, err := nameIn(ctx, z, z.url, v.Cluster); {
	case err != nil || found == name: // another node was quicker
		return err
	case found != "":
		return mismatch("%s leads to another of the pack stores", z.url)
	case z.guessed.Load():
		return fmt.Errorf("%s is empty, and nothing shows that it is this cluster's pack store; `turntable pack-stores replace` makes it one", z.url)
	case v.Joined: // before that there were no packs
		if err := v.list.mayEnlist(name); err != nil {
			return err
		}
		// One that cannot take its id stays away. Otherwise every node would note its loss every second.
		if err := s.tryPut(ctx, z.url); err != nil {
			return err
		}
		s.config.Log.Warn("a pack store is empty, and will count for new packs only", "store", z.url)
		if err := s.noteLacking(ctx, name, true); err != nil {
			return err
		}
	}
	if err := rollback.Leave(ctx, z, idOf(v.Cluster, name)); err != nil {
		return err
	}
	// Two addresses may have come to lead to one empty store. Whichever is second sees both ids.
	_, err := nameIn(ctx, z, z.url, v.Cluster)
	if errors.Is(err, rollback.ErrMismatch) {
		return errors.Join(err, z.Delete(ctx, []string{z.idKey}))
	}
	return err
}

// tryPut uses a client of its own, since a zone's puts nothing without the id object.
func (s *Stores) tryPut(ctx context.Context, url string) error {
	bucket, err := s.config.Open(url)
	if err != nil {
		return err
	}
	defer bucket.Close()
	return bucket.Put(ctx, scratchKey(), nil)
}

// mayEnlist refuses a second empty store while packs may lie only on the two disks that have gone. Those disks must
// then come back, and the packs that had gone to the two empty ones in the meantime would be lost in their turn.
func (l List) mayEnlist(name string) error {
	if i := slices.IndexFunc(l, func(m Member) bool { return m.Emptied && m.Name != name }); i >= 0 {
		return fmt.Errorf("it is empty, as %s was, and packs that are needed may have been only on those two; put the right disk back", l[i].URL)
	}
	return nil
}

func (s *Stores) noteLacking(ctx context.Context, name string, emptied bool) error {
	if err := s.refresh(ctx); err != nil {
		return err
	}
	v := s.view.Load()
	l := slices.Clone(v.list)
	if i := l.index(name); i >= 0 {
		l[i].LackingSince, l[i].Emptied = v.Revision, l[i].Emptied || emptied
	}
	if err := v.list.mayEnlist(name); err != nil && emptied { // by the very list that is swapped, so that two cannot join at once
		return err
	}
	return s.swap(ctx, v, l)
}

// swap replaces the catalog's list if it is still that of v, and reads it again.
func (s *Stores) swap(ctx context.Context, v *view, next List) error {
	swapped, err := s.config.Catalog.SwapPackStores(ctx, []byte(v.PackStores), next.Setting())
	if err == nil && !swapped {
		err = errors.New("the list of pack stores has just changed; try again")
	}
	return cmp.Or(err, s.refresh(ctx))
}
