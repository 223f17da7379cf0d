package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	manifestSuffix = ".manifest"
	requestsAtOnce = 8 // for each table
)

// roller brings tables as far forward as the store allows.
type roller struct {
	store        store.Store
	held         store.Memory // see staged
	archive      *archive.Archive
	scanner      *scan.Scanner
	epoch        table.Epoch
	incarnation  table.Incarnation
	sources      *sources
	drops        drops
	created      map[table.ID][]store.Object // the notes of each table's creation
	log          map[table.ID]logged
	published    map[table.ID]publication // the last of each table
	wasPublished map[table.ID]bool        // by a rule, whose snapshots nodes have yet to delete if it is off
	placed       table.Files              // where the restored writes are, once lostPacks has run
	landedNames  nameSet                  // and their names
	reading      *semaphore.Weighted      // of packBytesAtOnce

	scanned scanned
	// See describeHole for these.
	hole       string
	wholeUntil int64

	// wholeLog has the parts of the log read that are older than the newest source too.
	wholeLog bool

	keepRetention, hasLanes, logWasOn bool
	// topicKeeps has the retention of each managed topic, by its table's name.
	topicKeeps map[string]time.Duration
	// endsEarly says that the cluster may have gone on beyond this store, which then has no note of a lost undrop.
	endsEarly bool
	lostTime  lostTime
}

func newRoller(s store.Store, epoch table.Epoch) *roller {
	r := &roller{
		store: s, reading: semaphore.NewWeighted(packBytesAtOnce),
		epoch: epoch, incarnation: table.Incarnation(epoch) * incarnationsPerEpoch, sources: &sources{all: []*Backup{{}}},
		scanned: scanned{convoys: map[table.ID][]table.Convoy{}, sound: map[string][]fingerprint{}, indexed: map[string]bool{}},
	}
	r.archive = archive.New(staged{Store: s, held: &r.held})
	r.scanner = scan.New(scan.Config{Store: s, Archive: r.archive})
	return r
}

// stock is all that a restore has of one table.
type stock struct {
	id      table.ID
	saved   []*table.Snapshot // in the sources, newest source first
	objects map[string]int64  // the sizes of those under its prefix
	log     logged
	// manifests are those that can be read, by key, and unreadable is the others.
	manifests  map[string]*archive.Manifest
	unreadable []string
	// unfinished are left out of both. They are those of a restore that was cut short, and what it gave up may be back by now.
	unfinished []string
}

func (s *stock) lacks(object string) bool {
	_, ok := s.objects[object]
	return !ok
}

func (s *stock) isEmpty() bool { return len(s.objects) == 0 && len(s.log.runs) == 0 }

// hasArchive reports whether the table has had a checkpoint, or one was begun.
func (s *stock) hasArchive() bool { return s.hasArchiveSince(0) }

// hasArchiveSince is hasArchive for the checkpoints of an epoch and later ones.
func (s *stock) hasArchiveSince(epoch table.Epoch) bool {
	for key := range s.objects {
		archived := strings.HasSuffix(key, manifestSuffix) || strings.HasPrefix(key, table.Prefix(s.id)+table.DataFolder+"/")
		if made, _ := table.EpochOf(key); archived && made >= epoch {
			return true
		}
	}
	return false
}

// state is one that a table has had: a manifest, and the records that follow it.
type state struct {
	key      string
	manifest *archive.Manifest
	tail     []table.Record
	saved    *table.Snapshot // where the tail is from, if anywhere
	logged   run             // what the version log adds to the tail
	// rebuilt says that the manifest stands in for a lost one. See standIn.
	rebuilt  bool
	progress progress
}

// progress says how far a history has come. One that nodes have carried on since a later
// restore is further, however short it is: that restore has abandoned the other.
type progress struct {
	restoredIn table.Epoch
	version    uint64
}

func (p progress) compare(q progress) int {
	return cmp.Or(cmp.Compare(p.restoredIn, q.restoredIn), cmp.Compare(p.version, q.version))
}

// measure sets s.progress. It leaves out the versions that a restore has added, since no client was told of them.
func (r *roller) measure(ctx context.Context, s *state) error {
	head := s.manifest.Head
	note := func(record *table.Record) {
		if !isRestore(record.Ticket.Incarnation) {
			head = record.Head()
		}
	}
	if isRestore(head.Ticket.Incarnation) && !s.rebuilt {
		const lookBack = 64 // versions, of which one restore adds at most eight
		archived := &rolled{Snapshot: table.Snapshot{Root: s.manifest.Root(s.key), Head: head}, manifest: s.manifest}
		for record, err := range r.history(ctx, archived, head.Version-min(head.Version, lookBack)) {
			if err != nil {
				return err
			}
			note(&record)
		}
	}
	for _, records := range [][]table.Record{s.tail, s.logged.records} {
		for i := range records {
			note(&records[i])
		}
	}
	s.progress = progress{restoredIn(head.Ticket.Incarnation), head.Version}
	return nil
}

// rolled is a table at its chosen state.
type rolled struct {
	table.Snapshot
	*stock
	manifest *archive.Manifest // as the root names it, but without what has been given up
	reached  uint64            // the head's version before this restore adds any
	progress progress
	replayed []table.Record // the end of its tail, which no log had
	// mended says that a replay has withheld it, and that all the packs which that needed are sound again.
	mended bool
	damage
}

// roll returns a table's newest state, or nil if it has none. It only reads.
func (r *roller) roll(ctx context.Context, s *stock) (*rolled, error) {
	states, err := r.states(ctx, s)
	if err != nil {
		return nil, err
	}
	best, others, err := r.choose(ctx, s, states)
	if best == nil || err != nil {
		return nil, err
	}
	if best.lostNames {
		if earlier, from, err := r.fallBack(ctx, best, others); err != nil {
			return nil, err
		} else if earlier != nil {
			best, states = earlier, from
		}
	}
	foreseen, err := r.foreseen(ctx, s, states)
	if err := r.addForeseen(best, foreseen, err); err != nil {
		return nil, err
	}
	if err := r.findLostWrites(ctx, best, best.replayed); err != nil {
		return nil, err
	}
	s.log.findGap(best)
	if err := r.findWitness(ctx, best); err != nil {
		return nil, err
	}
	return best, r.findAbandoned(ctx, best)
}

// choose takes the first of some states unless that has lost something, and another reaches as far without. It returns those that reach less far too.
func (r *roller) choose(ctx context.Context, s *stock, states []*state) (best *rolled, earlier []*state, _ error) {
	for i, candidate := range states {
		if best != nil && candidate.progress != best.progress {
			return best, states[i:], nil
		}
		if best != nil && len(best.losses) == 0 {
			continue
		}
		t, err := r.assemble(ctx, s, candidate)
		if err != nil {
			return nil, nil, err
		}
		if best == nil || len(t.losses) == 0 {
			best = t
		}
	}
	return best, nil, nil
}

// fallBack returns the furthest of some earlier states that knows the names of its writes, and the states from that on.
//
// A copy of the store that lags may have a manifest, and lack both the one before it and a part of the log. Clients must then send their
// last writes again, and those whose names were in that manifest would land twice. So the later manifest counts as not yet copied either.
// The table goes back only as far as a hole in the log, from which on clients send everything again anyway, and never behind a source.
func (r *roller) fallBack(ctx context.Context, furthest *rolled, states []*state) (*rolled, []*state, error) {
	s := furthest.stock
	for r.hole != "" && len(states) > 0 {
		version, last := states[0].head().Version, s.headRecord(states[0])
		nextIsLogged := r.scanned.collected == 0 || last != nil && !last.Epoch.ClosedAt(r.scanned.collected)
		behindSource := slices.ContainsFunc(s.saved, func(saved *table.Snapshot) bool { return saved.Head.Version > version })
		if !nextIsLogged || behindSource || states[0].progress.restoredIn != furthest.progress.restoredIn {
			break
		}
		t, earlier, err := r.choose(ctx, s, states)
		if err != nil {
			return nil, nil, err
		}
		if !t.lostNames {
			t.loseEnd("%s reaches version %d, but the names of some of its writes are lost, so they would land again if they were repeated. "+
				"The table goes on from version %d instead", furthest.Root.Manifest, furthest.manifest.Through, t.reached)
			return t, states, nil
		}
		states = earlier
	}
	return nil, nil, nil
}

// states returns every state that the stock can make, the furthest first.
func (r *roller) states(ctx context.Context, s *stock) (states []*state, _ error) {
	if err := r.readManifests(ctx, s); err != nil {
		return nil, err
	}
	for _, saved := range s.saved {
		if key := saved.Root.Manifest; key == "" {
			states = append(states, &state{manifest: &archive.Manifest{}, tail: saved.Tail, saved: saved})
		} else if s.manifests[key] == nil && len(saved.Tail) > 0 {
			states = append(states, &state{key: key, manifest: r.standIn(s, saved), tail: saved.Tail, saved: saved, rebuilt: true})
		}
		for key, m := range s.manifests {
			if tail := continuation(saved, m.Head, s.manifests[saved.Root.Manifest]); tail != nil {
				states = append(states, &state{key: key, manifest: m, tail: tail, saved: saved})
			}
		}
	}
	// A manifest need not have landed: it was made from versions that had.
	for key, m := range s.manifests {
		states = append(states, &state{key: key, manifest: m})
	}
	states = append(states, s.log.replay(states)...)
	if s.log.first != nil {
		first := &state{manifest: &archive.Manifest{}, saved: &table.Snapshot{Root: *s.log.first}}
		// A table that has lost its checkpoints is left out, with all its objects, rather than emptied.
		if states = append(states, s.log.replay([]*state{first})...); !s.hasArchive() {
			states = append(states, first)
		}
	}
	for _, each := range states {
		if err := r.measure(ctx, each); err != nil {
			return nil, err
		}
	}
	standing := func(s *state) int {
		switch {
		case s.rebuilt:
			return 2
		case s.saved != nil && s.key == s.saved.Root.Manifest:
			return 0
		}
		return 1
	}
	source := func(of *state) int {
		// Nodes have logged a later restore's own versions, so readers may have seen them.
		if of.logged.restoredIn > r.sources.newest().RestoredIn && !madeByRestore(of.key, of.manifest) {
			return -1
		}
		if i := slices.Index(s.saved, of.saved); i >= 0 && of.logged.records == nil {
			return i
		}
		return len(s.saved)
	}
	// A repair that nothing is known to have followed comes last, since what it gave up may be back.
	bareRepair := func(s *state) int {
		if madeByRestore(s.key, s.manifest) && s.tail == nil && s.logged.records == nil {
			return 1
		}
		return 0
	}
	slices.SortFunc(states, func(a, b *state) int {
		return cmp.Or(b.progress.compare(a.progress), cmp.Compare(source(a), source(b)), cmp.Compare(bareRepair(a), bareRepair(b)),
			cmp.Compare(b.logged.restoredIn, a.logged.restoredIn), cmp.Compare(b.manifest.Through, a.manifest.Through),
			cmp.Compare(len(b.tail)+len(b.logged.records), len(a.tail)+len(a.logged.records)), cmp.Compare(standing(a), standing(b)), strings.Compare(b.key, a.key))
	})
	return states, nil
}

// readManifests fills in s.manifests, s.unreadable and s.unfinished.
func (r *roller) readManifests(ctx context.Context, s *stock) error {
	var mu sync.Mutex
	s.manifests = map[string]*archive.Manifest{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestsAtOnce)
	for key := range s.objects {
		if _, ours := table.EpochOf(key); !ours || !strings.HasSuffix(key, manifestSuffix) {
			continue
		}
		group.Go(func() error {
			m, err := r.archive.Manifest(ctx, table.Root{Manifest: key})
			mu.Lock()
			defer mu.Unlock()
			switch {
			case archive.IsDamage(err):
				s.unreadable = append(s.unreadable, key)
			case err != nil:
				return err
			case r.cutShort(key, m):
				s.unfinished = append(s.unfinished, key)
			case m.Through > 0: // or else it is a manifest chunk
				s.manifests[key] = m
			}
			return nil
		})
	}
	return group.Wait()
}

// madeByRestore reports whether a manifest is a restore's repair. A node's may end in a restore's version too, but has a later epoch.
func madeByRestore(key string, m *archive.Manifest) bool {
	by := m.Head.Ticket.Incarnation
	return isRestore(by) && epochOf(key) == restoredIn(by)
}

// cutShort reports whether a manifest is from a restore whose epoch no catalog, marker or pack has reached. See unusedEpoch.
func (r *roller) cutShort(key string, m *archive.Manifest) bool {
	return madeByRestore(key, m) && epochOf(key)+table.OpenEpochs > r.epoch
}

// continuation returns the saved records that follow head. There are none if the backup is of a history that an
// earlier restore has abandoned, and so does not pass through head. own is the backup's manifest, if that can be read.
func continuation(saved *table.Snapshot, head table.Head, own *archive.Manifest) []table.Record {
	if saved.Head.Version <= head.Version || saved.Root.Through > head.Version {
		return nil
	}
	covered := head.Version - saved.Root.Through
	switch next := &saved.Tail[covered]; {
	case covered > 0 && saved.Tail[covered-1].Head() != head, covered == 0 && own != nil && own.Head != head:
		return nil
	case next.Ticket.Less(head.Ticket) || next.FirstRow != head.NextRow:
		return nil
	}
	return saved.Tail[covered:]
}

// assemble makes a table of a state, and finds what that has lost.
func (r *roller) assemble(ctx context.Context, s *stock, from *state) (*rolled, error) {
	t, err := s.tableAt(from)
	if err != nil {
		return nil, err
	}
	return t, r.findDamage(ctx, t, from)
}

func (s *stock) tableAt(from *state) (*rolled, error) {
	t := &rolled{stock: s, manifest: from.manifest, progress: from.progress}
	t.Snapshot = table.Snapshot{ID: s.id, Root: from.manifest.Root(from.key), Head: from.manifest.Head, Tail: from.tail}
	if from.key == "" {
		t.Root = from.saved.FirstRoot()
	}
	if err := t.apply(from.tail); err != nil {
		return nil, err
	}
	if from.rebuilt {
		t.Root = from.saved.Root // Not all of it can be worked back to the manifest's version.
	}
	if err := t.apply(from.logged.records); err != nil {
		return nil, err
	}
	for _, saved := range s.saved {
		// An earlier build's manifest lacks the count. If it fell, a late request for an old rule would fit again.
		t.Root.Rules = max(t.Root.Rules, saved.Root.Rules)
	}
	t.Tail, t.reached = append(slices.Clip(t.Tail), from.logged.records...), t.Head.Version
	return t, nil
}

// apply brings t's root and head forward.
func (t *rolled) apply(records []table.Record) (err error) {
	for i := range records {
		record := &records[i]
		if record.Kind == table.RenameTable || record.Kind == table.DropTable {
			t.Root.Name = record.Change.OldName // which a restore may have given it without a version; see separateNames
		}
		if record.Kind == table.AddColumn || record.Kind.Alters() || record.Kind == table.SetRetention {
			t.Root.Generation = record.Change.Generation // which a restore may have raised by more than one
			if t.Root, err = t.Root.Apply(record.Change); err != nil {
				return fmt.Errorf("version %d: %w", record.Version, err)
			}
		}
		t.Head = record.Head()
	}
	return nil
}

// history yields those of t's records above after that it still has.
func (r *roller) history(ctx context.Context, t *rolled, after uint64) iter.Seq2[table.Record, error] {
	return func(yield func(table.Record, error) bool) {
		for record, err := range r.archive.History(ctx, t.Snapshot, max(after, t.manifest.Trimmed)) {
			// A damaged part counts as lacking what is looked for, which errs on the side of a refusal.
			if archive.IsDamage(err) || !yield(record, err) {
				return
			}
		}
	}
}

// land makes the tail's last checkpoint that of the root's manifest, as maintenance expects.
func (r *roller) land(t *table.Snapshot) {
	var last string
	for i := range t.Tail {
		last = cmp.Or(t.Tail[i].Change.Manifest, last)
	}
	if last != t.Root.Manifest {
		r.skipVersion(t)
	}
}

// skipVersion gives t a version that changes nothing: a checkpoint of the manifest that its root has.
func (r *roller) skipVersion(t *table.Snapshot) {
	r.extend(t, table.Change{Kind: table.Checkpoint, Manifest: t.Root.Manifest, Through: t.Root.Through, Unerased: t.Root.Unerased})
}

// extend gives t a version of the restore's own, with a change that its root already has.
func (r *roller) extend(t *table.Snapshot, change table.Change) {
	record := table.Record{
		Kind: change.Kind, Change: change, Time: time.Now().UnixMicro(),
		Ticket: table.Ticket{Counter: t.Head.Ticket.Counter + 1, Incarnation: r.incarnation}, Node: table.Restorer, Epoch: r.epoch,
		Writes: []table.Write{{Name: unusedName(), Attempt: table.Attempt{Origin: r.incarnation}}},
	}
	record.Follow(t.Head)
	t.Tail, t.Head = append(slices.Clip(t.Tail), record), record.Head()
}

func unusedName() table.Name { return table.Name{Kind: table.ByNode, Key: rand.Text()} }
