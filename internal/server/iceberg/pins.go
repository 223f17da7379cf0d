package iceberg

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/server/iceberg/rebase"
	"github.com/turntable-db/turntable/internal/table"
)

// A *view* is the publication that a writing engine has loaded. The table's location is a folder, named
// after the view, in the token's staging prefix. So the paths of a commit's files say what it has read.
//
// Java's client loads a table again before it commits, and gives up if files have been replaced since. It
// does so with the token that came with its first load. That token therefore carries a *pin*, with which
// loads get the same view again. No commit is right or wrong because of a pin: it only lets it be sent.
//
// A token cannot be changed once it is handed out, so a pin's moves are noted in the store, as the names
// of empty objects. Trying to commit releases a pin, and so does staying on one view for pinEpochs.
// The next load then pins the newest view.

const (
	// pinEpochs is as long as a reader is promised, and far below the shortest time to erasure.
	pinEpochs = grace / 2
	// viewEpochs is how long after its publication a view can be committed onto. Its base is up to a quarter of
	// the grace older, and its files must still be there. A repeat of such a commit still finds its name remembered.
	viewEpochs = min(grace-grace/4-1, table.NameEpochs-table.OpenEpochs)

	// maxPinsAtOnce bounds the requests to the store that pins cause, and the metadata files in memory.
	maxPinsAtOnce = 16

	pinMark = "~pin~"
)

var (
	viewName  = regexp.MustCompile(`^\d{1,19}-\d{1,20}-[a-z0-9]{16}$`)
	errLapsed = errors.New("the view of the table that this commit is based on has lapsed")
)

// writersProperties make engines write position deletes, and leave conflicts to us.
var writersProperties = map[string]string{
	"write.delete.mode": "merge-on-read", "write.update.mode": "merge-on-read", "write.merge.mode": "merge-on-read",
	"write.delete.isolation-level": "snapshot", "write.update.isolation-level": "snapshot", "write.merge.isolation-level": "snapshot",
	"write.delete.granularity":      "partition", // or Spark copies our position deletes into its own
	"write.target-file-size-bytes":  "67108864",
	"commit.manifest-merge.enabled": "false",
	"commit.retry.num-retries":      "0", // A 409 means that the whole statement must be run again.
	// A page and a dictionary of every column must fit in memory at once. DuckDB has one page for each row group, and takes this size for its rows.
	"write.parquet.page-size-bytes": "8192", "write.parquet.dict-size-bytes": "8192", "write.parquet.page-row-limit": "1024",
}

// WithoutPin returns the token that a pin was made from, which alone decides what a request may do.
// The rest needs no signature, since it can only choose among views that the token may load anyway.
func WithoutPin(token string) string {
	parent, _, _ := strings.Cut(token, pinMark)
	return parent
}

// pin is what a token carries after pinMark.
type pin struct {
	table  table.ID
	issued table.Epoch
	id     uint64
	view   string
}

const pinFormat = "%d~%d~%x~%s"

// mayPin keeps pins from mere readers, who must always get the newest rows.
func mayPin(r *http.Request, name string) bool {
	return forWriter(r) && callerOf(r.Context()).Authorize(auth.Write, name) == nil
}

// pinOf returns the request's pin, if it has one for t. Anyone can make one up, and its view ends up in keys.
func pinOf(r *http.Request, t *table.Snapshot) (p pin, ok bool) {
	_, text, _ := strings.Cut(r.Header.Get("Authorization"), pinMark)
	_, err := fmt.Sscanf(text, pinFormat, &p.table, &p.issued, &p.id, &p.view)
	return p, err == nil && viewName.MatchString(p.view) && p.table == t.ID && p.issued <= t.Epoch && mayPin(r, TableName(r))
}

// newPin returns a token for r's client with which it gets the view p again.
func newPin(r *http.Request, p *publication, now table.Epoch) string {
	_, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	return WithoutPin(strings.TrimSpace(token)) + pinMark + fmt.Sprintf(pinFormat, p.Table, now, table.Digest([]byte(rand.Text())), path.Base(p.Stem))
}

// pinState is where a pin has got to.
type pinState struct {
	prefix string      // of the keys of its moves in this period of pinEpochs, which garbage collection takes together
	number int         // of its last move. They count down, so that a listing starts with the newest.
	view   string      // or released
	since  table.Epoch // when it moved to the view
	commit commitName  // the last that was tried with it, or zero. With a view, it has landed.
}

const (
	released   = "-"
	moveFormat = "%09d~%x~%x~%d~%s"
	firstMove  = 999_999_998
)

func (s *Server) stateOf(ctx context.Context, p pin, t *table.Snapshot) (pinState, error) {
	start := t.Epoch - (t.Epoch-p.issued)%pinEpochs
	owner := table.Digest(fmt.Append(nil, p.id, callerOf(ctx).Name))
	prefix := func(e table.Epoch) string { return fmt.Sprintf("%s%d-pin-%x~", table.IcebergPrefix(t.ID), e, owner) }
	state := pinState{prefix: prefix(start), number: firstMove, view: p.view, since: p.issued}
	found, err := s.lastMove(ctx, prefix(start), &state)
	if !found && err == nil && start > p.issued {
		_, err = s.lastMove(ctx, prefix(start-pinEpochs), &state)
	}
	// Keys that may stage position deletes can also put something that reads as a move.
	if t.Epoch >= state.since+pinEpochs || !viewName.MatchString(state.view) {
		state.view = released
	}
	return state, err
}

func (s *Server) lastMove(ctx context.Context, prefix string, into *pinState) (found bool, _ error) {
	if err := s.awaitPut(ctx); err != nil { // A listing costs as much.
		return false, err
	}
	for o, err := range s.cfg.Store.List(ctx, prefix, "") {
		if err == nil {
			_, err = fmt.Sscanf(o.Key[len(prefix):], moveFormat, &into.number, &into.commit.snapshot, &into.commit.digest, &into.since, &into.view)
		}
		return true, err
	}
	return false, nil
}

func (s *Server) move(ctx context.Context, to pinState) error {
	number := to.number - 1
	if to.view == released {
		number-- // It wins over a load that moves the pin at the same time, perhaps to a view without the commit.
	}
	s.puts.Reserve()
	return s.cfg.Store.Put(ctx, to.prefix+fmt.Sprintf(moveFormat, number, to.commit.snapshot, to.commit.digest, to.since, to.view), nil)
}

// unpin releases the request's pin, if it has one, so that its client sees the commit even if this node dies in
// the middle of it. The result does so again afterwards, since another thread's load may have pinned a view meanwhile.
//
// But a statement that read an earlier view than the pin's gets the pin back. A client that keeps its table loads
// it only in order to commit, so each of its statements would otherwise be one view behind, for ever.
func (s *Server) unpin(r *http.Request, t *table.Snapshot, st statement) (again func(outcome error), _ error) {
	p, pinned := pinOf(r, t)
	if !pinned {
		return func(error) {}, nil
	}
	release := func(restore *pinState) (pinState, error) {
		leave, err := s.pins.Await(r.Context(), 1)
		if err != nil {
			return pinState{}, err
		}
		defer leave()
		was, err := s.stateOf(r.Context(), p, t)
		if err != nil {
			return was, err
		}
		to := was
		to.view, to.commit = released, st.name()
		if restore != nil && to == was { // Nothing else has moved it.
			to.view, to.commit = restore.view, restore.commit
		}
		return was, s.move(r.Context(), to)
	}
	before, err := release(nil)
	return func(outcome error) {
		restore := &before
		if !errors.Is(outcome, rebase.ErrElsewhere) {
			restore = nil
		}
		_, _ = release(restore) // Its failure must not hide the commit's outcome.
	}, err
}

// addAlias lists the current snapshot a second time, under the id that an engine gave to its own, and on no
// branch. A client whose reply was lost looks for that id. It does nothing for the id 0.
func (m *tableMetadata) addAlias(id int64) {
	if id == 0 || len(m.Snapshots) == 0 || slices.ContainsFunc(m.Snapshots, func(s snapshotMetadata) bool { return s.ID == id }) {
		return
	}
	alias := m.Snapshots[len(m.Snapshots)-1]
	alias.ID = id
	m.Snapshots = append(m.Snapshots, alias)
}

// loadPinned returns a pin's view, and its last commit if that has landed in or before the view.
func (s *Server) loadPinned(ctx context.Context, t *table.Snapshot, pin pin) (*publication, commitName, error) {
	leave, err := s.pins.Await(ctx, 1)
	if err != nil {
		return nil, commitName{}, err
	}
	defer leave()
	state, err := s.stateOf(ctx, pin, t)
	if err != nil {
		return nil, commitName{}, err
	}
	p, err := s.view(ctx, t, state.view)
	if !errors.Is(err, errLapsed) {
		return p, state.commit, err
	}
	if state.commit != (commitName{}) {
		version, err := s.cfg.Statements.Recall(state.commit.write(ctx, t))
		if err != nil {
			return nil, commitName{}, fmt.Errorf("%w: %v", table.ErrUnavailable, err) //nolint:errorlint // A question has no outcome to be unknown.
		}
		if version == 0 {
			state.commit = commitName{}
		}
	}
	if p, err = s.load(ctx, *t); err != nil {
		return nil, commitName{}, err
	}
	state.view, state.since = path.Base(p.Stem), t.Epoch
	return p, state.commit, s.move(ctx, state)
}

// view returns a publication of t by its name, or errLapsed.
func (s *Server) view(ctx context.Context, t *table.Snapshot, name string) (*publication, error) {
	stem := table.IcebergPrefix(t.ID) + name
	if !viewName.MatchString(name) || !horizonAt(t.Epoch, viewEpochs).admitsKey(stem) {
		return nil, errLapsed
	}
	p, err := s.fetch(ctx, t.ID, stem)
	if p == nil && err == nil {
		return nil, errLapsed
	}
	return p, err
}

// stagingFor returns the URL of the prefix under which r's client has a folder for each view of a table.
func (s *Server) stagingFor(r *http.Request, id table.ID) string {
	return s.url(s.stagingPrefix(r.Context(), id))
}
