package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/duration"
	"github.com/turntable-db/turntable/internal/table"
)

// session is a mirror's work on one line of heads. It begins with nothing but what the store says, and ends when another mirror moves the head.
type session struct {
	*mirror
	source *source // nil after any trouble
	timing timing

	head      *head
	committed cut // the head's
	// work is what the next cut will be. Each of its tables is at least as new as the last cut's round, unless it is marked as behind.
	work  cut
	round struct {
		look
		began time.Time
	}
	// life is the catalog's at the session's first look, and tried is when its last round began.
	life  *life
	tried time.Time
	epoch table.Epoch // at the start of that round
	// lineage is the catalog's in that life.
	lineage table.Lineage
	// notesListed is when the listing of work's notes began.
	notesListed time.Time
	// uncommitted says that the last round has stored no cut. The head must not move without one, or a sweep would take work's bundles.
	uncommitted bool
	// failed has the tables whose last advance has.
	failed map[table.ID]error
	doubts map[table.ID]doubt

	copier    *copier
	manifests *semaphore.Weighted // bounds the reads of the source's
	sweeper   *sweeper
	scrubber  scrubber
	// sweepBegan is when the last sweep did, and swept is for head.Swept.
	sweepBegan, swept time.Time
	sweeping          atomic.Bool
	// lostOwn says that the store lacks objects of the head under table.MirrorPrefix.
	lostOwn    bool
	background sync.WaitGroup
}

// doubt is a reason to read a table again although it may have no new version.
type doubt int

const (
	// mayDiffer is for a table whose objects the copy may lack, or whose versions the catalog may have given out again.
	mayDiffer doubt = iota + 1
	tailLost
)

type source struct {
	*Source
	archive *archive.Archive
}

// goal is the moment that Config.Once began at.
type goal struct {
	look
	began time.Time
}

// errNewLife ends a session, because what it was still copying may be of versions that no longer count.
var errNewLife = errors.New("the catalog has been restored, or has begun a new history")

func (m *mirror) runSession(ctx context.Context) error {
	s := &session{
		mirror: m, failed: map[table.ID]error{}, doubts: map[table.ID]doubt{},
		manifests: semaphore.NewWeighted(smallAtOnce),
	}
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		s.background.Wait()
		s.closeSource()
	}()
	if err := s.begin(ctx); err != nil {
		return err
	}
	return s.run(ctx)
}

func (s *session) begin(ctx context.Context) (err error) {
	if s.head, err = s.lease.read(ctx, s.reader); err == nil {
		s.progress.noteHead(s.head)
	} else if !errors.Is(err, errNoHead) {
		return fmt.Errorf("the mirror's store: %w", err)
	}
	own, err := s.openSource(ctx)
	if err != nil {
		return err
	}
	if s.head == nil {
		if _, err = claim(ctx, s.reader, own); err == nil {
			s.head, err = s.lease.read(ctx, s.reader)
		}
		if err != nil {
			return fmt.Errorf("the mirror's store: %w", err)
		}
	}
	if err := s.checkOwn(own); err != nil {
		return err
	}
	if s.head.WholeBefore.IsZero() { // No write is older than the cluster.
		if age, err := rollback.ClusterAge(ctx, s.source.Main); err == nil {
			s.progress.hasAllBefore(s.progress.now().Add(-age - time.Second))
		}
	}
	if err := s.load(ctx); err != nil {
		return fmt.Errorf("the mirror's store: %w", err)
	}
	return nil
}

// checkOwn takes the head that the source would give a new copy.
func (s *session) checkOwn(own head) error {
	if s.head.Cluster != own.Cluster {
		return refusef("its store is a mirror of the cluster %s, and this is the cluster %s. Nothing there has been changed. Check --to", s.head.Cluster, own.Cluster)
	} else if s.head.Origin != own.Origin {
		return refusef("its store is a mirror of this cluster as it ran in another store, before or beside a promotion. Nothing there has been changed. " +
			"Give --to an empty bucket or prefix")
	}
	// A restore on a copy of the store, as in a rehearsal, looks like one of the first region. So do nodes on copies of the store and the catalog.
	isElsewhere := s.head.Source != "" && s.head.Source != own.Source && s.head.Index.Object != ""
	hasTheCut := s.life.RestoredIn == s.head.RestoredIn && s.lineage.Has(table.ParseHistory(s.head.History), s.head.Revision)
	if isElsewhere && !hasTheCut {
		return refusef("its store is a mirror of this cluster as it runs in %s, and the one in %s has gone another way since, as a rehearsal does. "+
			"Nothing there has been changed. Check --catalog and --store, or give --to an empty bucket or prefix", s.head.Source, own.Source)
	}
	return nil
}

// load prepares the store, and reads what it has.
func (s *session) load(ctx context.Context) (err error) {
	if err := s.writer.Put(ctx, table.MirrorOpenKey, nil); err != nil {
		return err
	}
	if err := rollback.LeaveFormat(ctx, s.writer, s.head.Format); err != nil {
		return err
	}
	// By this marker even the nodes of an earlier release refuse the store.
	if err := rollback.Leave(ctx, s.writer, rollback.Marker{Cluster: s.head.Cluster}); err != nil {
		return err
	}
	if s.head.Index.Object == "" {
		if err := checkConditions(ctx, s.writer, s.head); err != nil {
			return err
		}
	}
	s.committed, err = readCut(ctx, s.reader, s.head)
	s.round.look, s.round.began = s.head.look, s.head.Began
	if isLost(err) {
		if err := s.checkHead(ctx); err != nil {
			return err
		}
		s.Log.Warn("the copy's index is lost, so all tails are copied again", "error", err)
		s.committed, err = readCut(ctx, s.reader, &head{})
		s.head.summary, s.round.began = summary{}, time.Time{}
	}
	if err != nil {
		return err
	}
	if s.work = s.committed.clone(); !s.head.isSignedBy(s.SettingsKey) {
		s.work.tokens = stored{}
	}
	for id, t := range s.work.tables {
		if t.behind != nil { // It may be of an earlier life than the head.
			s.doubts[id] = mayDiffer
		}
	}
	s.swept = s.head.Swept
	s.copier, err = newCopier(ctx, s.writer)
	s.sweeper = &sweeper{store: s.writer, copier: s.copier, log: s.Log}
	return err
}

// checkHead fails with errOvertaken unless the store still has the session's head.
func (s *session) checkHead(ctx context.Context) error {
	h, err := s.lease.read(ctx, s.reader)
	if errors.Is(err, errNoHead) {
		return fmt.Errorf("%w: %w", errStoreChanged, err)
	} else if err == nil && !slices.Equal(h.stored, s.head.stored) {
		if h.Writer == s.name || h.ID != s.head.ID || h.Serial < s.head.Serial {
			return errStoreChanged
		}
		return errOvertaken
	}
	return err
}

// errStoreChanged ends a session whose store was emptied or has gone back, or has taken a head after the request seemed to have failed.
var errStoreChanged = errors.New("the mirror's store is not as this mirror left it")

// openSource returns the head that the source would give a new copy.
func (s *session) openSource(ctx context.Context) (own head, _ error) {
	opened, err := s.OpenSource(ctx, s.progress.countToCluster)
	if err != nil {
		if !s.proven && !errors.Is(err, table.ErrUnavailable) {
			return own, refusef("%w", err)
		}
		return own, err
	}
	s.source = &source{Source: opened, archive: archive.New(opened.Store)}
	if own, err = s.identifySource(ctx); err != nil {
		s.closeSource()
	}
	return own, err
}

func (s *session) identifySource(ctx context.Context) (own head, _ error) {
	state, err := s.source.Catalog.State(ctx)
	if err != nil {
		return own, err
	}
	// An old catalog lacks acknowledged writes, which the copy may have.
	err = rollback.Check(ctx, s.source.Catalog, s.source.Store)
	if err == nil && !state.Joined {
		err = fmt.Errorf("%w: no node has ever started on the catalog", rollback.ErrMismatch)
	}
	if isVerdict := errors.Is(err, rollback.ErrMismatch) || errors.Is(err, catalog.ErrRewound); isVerdict && !s.proven {
		return own, refusef("%w", err)
	} else if err != nil {
		return own, err
	}
	if s.timing, err = readTiming(ctx, s.source.Catalog); err != nil {
		return own, err
	}
	s.progress.compareClocks(s.source.Main.Now())
	own = head{Format: state.Format, Cluster: state.Cluster, Source: s.source.Main.Location() + " at " + s.source.Main.Endpoint(), Swept: s.progress.now()}
	if own.Origin, err = originOf(ctx, s.source.Source); err != nil {
		return own, err
	}
	_, err = s.look(ctx) // for the life, in which the session then stays
	s.address = own.Source
	return own, err
}

// originOf returns the head.Origin of a cluster's copies.
func originOf(ctx context.Context, source *Source) (string, error) {
	origin, err := readHead(ctx, source.Main)
	if errors.Is(err, errNoHead) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	return origin.ID, nil
}

func (s *session) closeSource() {
	if s.source != nil {
		s.source.Close()
		s.source = nil
	}
}

// run makes rounds. It returns nil only once it has reached the goal of Config.Once.
func (s *session) run(ctx context.Context) error {
	for failures := 0; ; {
		began := time.Now()
		err := s.step(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if s.Once && s.hasReachedGoal() {
			if err = s.finishOnce(ctx); err == nil {
				return nil
			}
		}
		if errors.Is(err, store.ErrFull) {
			err = fmt.Errorf("the mirror's store is full: %w", err)
			s.sweeper.sweep(ctx, s.head, s.committed, s.timing, true) // The next round shows whether that has helped.
		}
		if err != nil {
			if _, absent := s.reader.Get(ctx, table.MirrorOpenKey, 0, 0); errors.Is(absent, store.ErrNotFound) {
				err = errStoreChanged // A new session finds out why.
			}
		}
		endsSession := errors.Is(err, errStoreChanged) || errors.Is(err, errOvertaken) || errors.Is(err, errNewLife)
		switch {
		case endsSession || s.isFinal(err):
			return err
		case err != nil:
			if failures++; s.Once && failures == maxFailures {
				return refusef("%w", err)
			}
			s.Log.Warn("the copy is falling behind", "error", err)
			s.closeSource()
		default:
			failures = 0
		}
		duration.Sleep(ctx, min(tick, s.timing.interval(s.Interval))-time.Since(began))
	}
}

// step looks at the catalog, and makes a round if one is due.
func (s *session) step(ctx context.Context) error {
	if s.source == nil {
		own, err := s.openSource(ctx)
		if err == nil {
			err = s.checkOwn(own)
		}
		if err != nil {
			return err
		}
	}
	asked := time.Now()
	now, err := s.look(ctx)
	if err != nil {
		return err
	}
	began := s.progress.adjust(asked) // The look has compared the clocks.
	if s.goal == nil {
		s.goal = &goal{now, began}
	} else if s.Once && s.hasReachedGoal() {
		return nil
	}
	_ = s.takeSweep() // The sweep has logged it, and the head will show it.
	isIdle := s.head.hasAllOf(now) && !s.needsMending()
	if s.progress.noteIdle(isIdle); isIdle {
		s.progress.hasAllBefore(began)
	}
	interval := s.timing.interval(s.Interval)
	// The notes and a few settings change without a swap, and the sweep needs a cut of a recent epoch.
	if isIdle && time.Since(s.tried) < s.timing.sweepInterval() {
		if began.Sub(s.head.Began) < interval {
			return nil
		}
		return s.refreshHead(ctx, now, began)
	}
	if time.Since(s.tried) < interval && !s.Once {
		return nil
	}
	s.tried = time.Now()
	if err := s.checkHead(ctx); err != nil {
		return err
	}
	if err := s.makeRound(ctx, now, began); err != nil {
		return err
	}
	s.startSweep(ctx)
	s.proven = true
	return s.tableFailure()
}

// tableFailure names one of the tables that could not be copied, if there are any.
func (s *session) tableFailure() error {
	for id := range s.failed {
		return s.failureOf(id)
	}
	return nil
}

func (s *session) failureOf(id table.ID) error {
	name := "a new table"
	if s.work.has(id) {
		name = s.work.tables[id].root.Name
	}
	return fmt.Errorf("%d tables could not be copied, such as %s (id %d): %w", len(s.failed), name, id, s.failed[id])
}

func (s *session) needsMending() bool {
	return len(s.doubts) > 0 || s.lostOwn || s.uncommitted || s.work.tokens.Object == ""
}

func (s *session) hasReachedGoal() bool {
	if s.goal == nil {
		return false
	} else if s.head.Writer == s.name {
		return !s.head.WholeBefore.Before(s.goal.began)
	}
	return s.head.hasAllOf(s.goal.look)
}

// finishOnce waits for the objects that no cut waits for, and sweeps.
func (s *session) finishOnce(ctx context.Context) error {
	s.background.Wait()
	s.scrub(ctx, s.head, s.committed, s.sweeper.sweep(ctx, s.head, s.committed, s.timing, true))
	if err := s.takeSweep(); err != nil {
		return err
	}
	if s.needsMending() {
		s.goal = nil
		return errors.New("the mirror's store lacks objects of the copy")
	}
	return nil
}
