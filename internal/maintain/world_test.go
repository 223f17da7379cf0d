package maintain

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"iter"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// The world in this file is a catalog and a store under virtual time. Real Maintainers reach
// it through links that delay, lose and pause each request and each reply.

const epochLength = 300 * minTick

var smallLimits = Limits{
	TailWriteEpochs: 6, TailEpochs: 2, TailWrites: 6, TailBytes: 1 << 20,
	Parts: 2, PartWrites: 4, PartBytes: 1 << 10,
	MinInputs: 3, MaxInputs: 6, Growth: 2,
	FileBytes: 600, SegmentBytes: 600, RunNames: 16, LargeBytes: 300,
	ChunkEntries: 4, LeadEpochs: 1, GraceEpochs: 5, PackGraceEpochs: 2,
}

// bug is a fault planted in what the maintainers rely on, to show that the checks can fail.
type bug string

const (
	noBug              bug = ""
	closedEpochsCommit bug = "the catalog commits objects of closed epochs"
	onlyManifestEpoch  bug = "a checkpoint declares only its manifest's epoch"
	tailsUnseen        bug = "the garbage collector does not see the tails"
	shortGrace         bug = "replaced objects get no grace period"
	shortPackGrace     bug = "packs get no grace period"
	deleteOnUnknown    bug = "a manifest is deleted after an unknown outcome"
	epochAhead         bug = "the maintainers' epoch runs ahead of the catalog's"
	neverTrimmed       bug = "the catalog is never trimmed"
	wrongBase          bug = "a checkpoint lands on another base than its own"
)

// row stands for a write's rows. A file is a list of them in JSON.
type row struct{ Version, ID uint64 }

type simTable struct {
	head    table.Head
	root    table.Root
	records []table.Record // all there ever were
	trimmed uint64
	rows    []row
}

type world struct {
	seed    uint64
	bug     bug
	objects store.Memory
	archive *archive.Archive // for the checks alone
	flights sync.WaitGroup

	mu      sync.Mutex
	epoch   table.Epoch
	tables  map[table.ID]*simTable
	calm    bool
	running map[*Maintainer]bool
	broken  error
	counted map[string]int
}

const (
	cold table.ID = iota + 1
	hot
	hotToo
)

var tableIDs = []table.ID{cold, hot, hotToo}

func newWorld(seed uint64, b bug) *world {
	w := &world{seed: seed, bug: b, epoch: 1, tables: map[table.ID]*simTable{}, counted: map[string]int{}, running: map[*Maintainer]bool{}}
	w.archive = archive.New(&w.objects)
	for _, id := range tableIDs {
		w.tables[id] = &simTable{}
	}
	return w
}

func (w *world) locked(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

// The methods from here to link need mu held.

func (w *world) breakf(format string, args ...any) {
	if w.broken == nil {
		w.broken = fmt.Errorf("epoch %d: "+format, append([]any{w.epoch}, args...)...)
	}
}

func (w *world) snapshot(id table.ID) table.Snapshot {
	t := w.tables[id]
	return table.Snapshot{ID: id, Head: t.head, Root: t.root, Tail: slices.Clip(t.records[t.root.Through:]), Epoch: w.epoch}
}

// reachable returns every object that a read starting now could need.
func (w *world) reachable() map[string]bool {
	all := map[string]bool{}
	for id, t := range w.tables {
		m, err := w.archive.Manifest(context.Background(), t.root)
		if err != nil {
			w.breakf("lost: %v", err)
			continue
		}
		all[t.root.Manifest] = true
		for object := range m.Objects() {
			all[object] = true
		}
		for _, r := range w.snapshot(id).Tail {
			for _, write := range r.Writes {
				all[write.File.Object] = true
			}
		}
	}
	delete(all, "")
	return all
}

// swap is the catalog's transaction.
func (w *world) swap(id table.ID, r table.Record, oldest table.Epoch) (uint64, error) {
	if oldest.ClosedAt(w.epoch) && w.bug != closedEpochsCommit {
		w.counted["refused as too old: "+r.Kind.String()]++
		return 0, table.ErrUnavailable
	}
	t := w.tables[id]
	if w.bug == wrongBase {
		r.Change.Base = t.root.Manifest
	}
	had := w.reachable()
	root, err := t.root.Apply(r.Change)
	if err != nil {
		w.counted["superseded"]++
		return 0, err
	}
	r.Follow(t.head)
	r.Epoch = max(w.epoch, oldest)
	if r.Kind != table.Append {
		r.Writes = []table.Write{{Name: table.Name{Kind: table.ByNode, Key: fmt.Sprint(r.Version)}}}
	}
	for _, write := range r.Writes {
		if write.Rows > 0 {
			t.rows = append(t.rows, row{r.Version, write.Digest})
		}
	}
	t.head, t.root, t.records = r.Head(), root, append(t.records, r)
	w.counted[r.Kind.String()]++
	for object := range w.reachable() {
		if _, err := w.objects.Get(context.Background(), object, 0, 0); err != nil {
			w.breakf("lost: version %d of table %d refers to %v", r.Version, id, err)
		}
		// The bugs that commit closed epochs must show by a loss, not by this warning of one.
		if Garbage(object, w.epoch, had) && w.bug != closedEpochsCommit && w.bug != onlyManifestEpoch {
			w.breakf("version %d of table %d brings in %s, which may be garbage by now", r.Version, id, object)
		}
	}
	return r.Version, nil
}

// link is one node's way to the world.
type link struct {
	store.Store // for methods that maintenance does not use
	*world
	name string
}

// dice depend on the seed, the virtual time and what is being done, and not on the order
// in which goroutines happen to run.
func (l *link) dice(what string) *rand.Rand {
	h := fnv.New64a()
	fmt.Fprint(h, l.name, what, time.Now().UnixNano())
	return rand.New(rand.NewPCG(l.seed, h.Sum64()))
}

// call runs effect in the world. The request may outlive its caller's patience, or its life.
func call[T any](ctx context.Context, l *link, what string, effect func() (T, error)) (none T, _ error) {
	if ctx.Err() != nil {
		return none, ctx.Err()
	}
	var calm bool
	l.locked(func() { calm = l.calm })
	dice := l.dice(what)
	delay := func() time.Duration {
		if !calm && dice.IntN(150) == 0 {
			return time.Duration(dice.Int64N(int64(14 * epochLength)))
		}
		return time.Duration(dice.Int64N(int64(epochLength / 50)))
	}
	there, back := delay(), delay()
	var timeout <-chan time.Time
	if !calm && dice.IntN(40) == 0 {
		timeout = time.After(time.Duration(dice.Int64N(int64(there + back))))
	}
	var (
		result T
		err    error
		done   = make(chan struct{})
	)
	l.flights.Go(func() {
		time.Sleep(there)
		l.locked(func() { result, err = effect() })
		time.Sleep(back)
		close(done)
	})
	select {
	case <-done:
		return result, err
	case <-timeout:
		return none, table.ErrOutcomeUnknown
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

func (l *link) do(ctx context.Context, what string, effect func() error) error {
	_, err := call(ctx, l, what, func() (struct{}, error) { return struct{}{}, effect() })
	return err
}

func (l *link) Put(ctx context.Context, key string, body []byte) error {
	return l.do(ctx, "put"+path.Dir(key), func() error { return l.objects.Put(ctx, key, body) })
}

func (l *link) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	return call(ctx, l, "get"+path.Dir(key), func() ([]byte, error) { return l.objects.Get(ctx, key, offset, length) })
}

func (l *link) List(ctx context.Context, prefix, after string) iter.Seq2[store.Object, error] {
	return func(yield func(store.Object, error) bool) {
		if err := l.do(ctx, "list", func() error { return nil }); err != nil {
			yield(store.Object{}, err)
			return
		}
		l.objects.List(ctx, prefix, after)(yield)
	}
}

func (l *link) Delete(ctx context.Context, keys []string) error {
	return l.do(ctx, "delete", func() error {
		reachable := l.reachable()
		for _, key := range keys {
			if reachable[key] {
				l.breakf("lost: %s deleted %s, which is in use", l.name, key)
			}
		}
		l.counted["deleted"] += len(keys)
		return l.objects.Delete(ctx, keys)
	})
}

// maintainerLink adds the planted bugs that only maintainers suffer.
type maintainerLink struct{ *link }

func (l maintainerLink) see(id table.ID) table.Snapshot {
	snap := l.snapshot(id)
	if l.bug == epochAhead {
		snap.Epoch += 2 * table.NameEpochs / 3
	}
	return snap
}

func (l maintainerLink) ReadID(ctx context.Context, id table.ID, _ uint64) (table.Snapshot, error) {
	return call(ctx, l.link, fmt.Sprint("read", id), func() (table.Snapshot, error) { return l.see(id), nil })
}

func (l maintainerLink) LastID(ctx context.Context) (table.ID, table.Epoch, error) {
	epoch, err := call(ctx, l.link, "last", func() (table.Epoch, error) { return l.see(cold).Epoch, nil })
	return hotToo, epoch, err
}

// Heads reads each table at another moment, as the catalog may.
func (l maintainerLink) Heads(ctx context.Context, ids []table.ID) (all []table.Snapshot, _ error) {
	for _, id := range ids {
		snap, err := call(ctx, l.link, fmt.Sprint("head", id), func() (table.Snapshot, error) {
			snap := l.see(id)
			if snap.Tail = nil; l.bug == tailsUnseen && id == hot {
				snap.Head.Version = 0
			}
			return snap, nil
		})
		if err != nil {
			return nil, err
		}
		all = append(all, snap)
	}
	return all, nil
}

func (maintainerLink) HasAllReleases(context.Context) (bool, error) { return true, nil }

func (maintainerLink) Forget(context.Context, table.ID) error { return nil }

func (maintainerLink) Releases(context.Context, table.ID) ([]catalog.Release, error) { return nil, nil }

func (l maintainerLink) Trim(ctx context.Context, id table.ID, through uint64) error {
	return l.do(ctx, fmt.Sprint("trim", id), func() error {
		t := l.tables[id]
		if through > t.root.Through {
			l.breakf("lost: table %d trimmed through %d, but archived only through %d", id, through, t.root.Through)
		}
		if l.bug != neverTrimmed {
			t.trimmed = max(t.trimmed, through)
		}
		return nil
	})
}

func (l maintainerLink) Change(ctx context.Context, id table.ID, c table.Change, oldest table.Epoch) (uint64, error) {
	if l.bug == onlyManifestEpoch {
		oldest, _ = table.EpochOf(c.Manifest)
	}
	v, err := call(ctx, l.link, fmt.Sprint("change", id), func() (uint64, error) {
		return l.swap(id, table.Record{Kind: c.Kind, Change: c}, oldest)
	})
	if errors.Is(err, table.ErrOutcomeUnknown) {
		l.locked(func() { l.counted["unknown outcome"]++ })
		if l.bug == deleteOnUnknown {
			_ = l.Delete(ctx, []string{c.Manifest})
		}
	}
	return v, err
}

func (l *link) Epoch() (e table.Epoch) {
	l.locked(func() { e = l.epoch })
	return e
}

// rivalView makes the maintainers, who all think that they are incarnation 1, rivals for
// everything but the cold table. Its owner does nothing, so they are its standbys.
var rivalView = sync.OnceValue(func() *member.View {
	for other := table.Incarnation(2); ; other++ {
		v := &member.View{Members: []member.Member{{Incarnation: 1}, {Incarnation: other}}}
		ok := !owns(v, 1, cold, placement.Hot{}) && owns(v, 1, hot, placement.Hot{}) && owns(v, 1, hotToo, placement.Hot{})
		for e := range table.Epoch(2 * stormyEpochs) {
			ok = ok && clusterJobOwner(v, e) == 1
		}
		if ok {
			return v
		}
	}
})

func (maintainerLink) Standing() (*member.View, table.Incarnation, bool) { return rivalView(), 1, true }

// notice tells every running maintainer of a write.
func (w *world) notice(id table.ID, bytes int64) {
	w.locked(func() {
		for m := range w.running {
			m.Notice(id, 1, bytes)
		}
	})
}

// readRows reads data files and then the files in a tail.
func readRows(ctx context.Context, s store.Store, compacted []table.DataFile, tail []table.Record) (all []row, _ error) {
	read := func(object string, offset, length int64, version uint64) error {
		b, err := s.Get(ctx, object, offset, length)
		if err != nil {
			return err
		}
		var rows []row
		err = json.Unmarshal(b, &rows)
		for _, r := range rows {
			all = append(all, row{cmp.Or(version, r.Version), r.ID})
		}
		return err
	}
	for _, f := range compacted {
		if err := read(f.Object, 0, -1, 0); err != nil {
			return nil, err
		}
	}
	for _, r := range tail {
		for _, w := range r.Writes {
			if w.Rows > 0 {
				if err := read(w.File.Object, w.File.Offset, w.File.Length, r.Version); err != nil {
					return nil, err
				}
			}
		}
	}
	return all, nil
}

func (l maintainerLink) Compact(ctx context.Context, _ table.ID, _ table.Root, key func() string, compacted []table.DataFile, tail []table.Record) (table.DataFile, error) {
	object := key()
	rows, err := readRows(ctx, l, compacted, tail)
	if err != nil {
		return table.DataFile{}, err
	}
	b, _ := json.Marshal(rows)
	f := table.DataFile{Object: object, Size: int64(len(b)), Rows: int64(len(rows)), First: rows[0].Version, Last: rows[len(rows)-1].Version}
	return f, l.Put(ctx, object, b)
}
