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
	"github.com/turntable-db/turntable/internal/table"
)

// A *view* is the publication that a writing engine has loaded. The table's location is a folder, named
// after the view, in the token's staging prefix. So the paths of a commit's files say what they were written for.
//
// Java's client loads a table again before it commits, with the token that came with its first load. That token carries a *pin*,
// which names the first view. Like any load, a pinned one gets the newest version. But it also gets two snapshots that
// the client looks for: the one that its statement read, as an ancestor, and the one that it has just committed.
//
// A token cannot be changed once it is handed out, so a pin's commits are noted in the store, as the names of empty objects.

const (
	// pinEpochs is for how long, at least, a pin's last commit is remembered.
	pinEpochs = grace / 2
	// viewEpochs is how long after its publication a view can be committed onto. Its base is up to a quarter of
	// the grace older, and its files must still be there. A repeat of such a commit still finds its name remembered.
	viewEpochs = min(grace-grace/4-1, table.NameEpochs-table.OpenEpochs)

	// maxPinsAtOnce bounds the requests to the store that pins cause, and the metadata files in memory.
	maxPinsAtOnce = 16

	pinMark = "~pin~"
)

var (
	viewName  = regexp.MustCompile(`^\d{1,19}-\d{1,20}-[a-z0-9]{16}(` + lastingMark + `)?$`)
	errLapsed = errors.New("the view of the table that this commit is based on has lapsed")
)

// writersProperties make engines write position deletes, in files that a node can read.
var writersProperties = map[string]string{
	"write.delete.mode": "merge-on-read", "write.update.mode": "merge-on-read", "write.merge.mode": "merge-on-read",
	"write.delete.granularity":      "partition", // or Spark copies our position deletes into its own
	"write.target-file-size-bytes":  "67108864",
	"commit.manifest-merge.enabled": "false",
	retriesProperty:                 "0", // A 409 means that the whole statement must be run again, but see retries.go.
	// By its own statistics, a transaction's later delete would drop a file with its nulls: see dataFile. Nodes use none of them.
	"write.metadata.metrics.default": "none",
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

// errPinLost refuses the commits that only a pin can tell from those which would lose another thread's rows.
var errPinLost = table.Invalidf("the engine has renewed its JWT since it loaded the table, so the commit does not say what its statement has read. Nothing has been changed. " +
	"Load the table again, as Spark's REFRESH TABLE does, and repeat the statement. If it outlasts a JWT, set the catalog's cache-enabled and header." + cacheHeader + " to false")

// hasLostPin reports whether Java's client has put a new JWT in the place of the token that came with its first load of t.
func hasLostPin(r *http.Request, t *table.Snapshot) bool {
	_, pinned := pinOf(r, t)
	return !pinned && fromJava(r) && callerOf(r.Context()).Renews
}

// newPin returns a token for r's client that names the view p.
func newPin(r *http.Request, p *publication, now table.Epoch) string {
	_, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	return WithoutPin(strings.TrimSpace(token)) + pinMark + fmt.Sprintf(pinFormat, p.Table, now, table.Digest([]byte(rand.Text())), path.Base(p.Stem))
}

// pinState is what the store has of a pin.
type pinState struct {
	prefix string     // of the keys of its notes in this period of pinEpochs, which garbage collection takes together
	number int        // of its last note. They count down, so that a listing starts with the newest.
	commit commitName // the last that was tried with it, or zero
}

const (
	// Earlier releases keep a pin on one view. They read the end of a note as an order to let that go.
	commitFormat, released  = "%09d~%x~%x~", "0~-"
	firstNumber, numberStep = 999_999_998, 2
)

func (p pinState) hasSeveralCommits() bool { return p.number < firstNumber-numberStep }

func (s *Server) stateOf(ctx context.Context, p pin, t *table.Snapshot) (pinState, error) {
	start := t.Epoch - (t.Epoch-p.issued)%pinEpochs
	owner := table.Digest(fmt.Append(nil, p.id, callerOf(ctx).Name))
	prefix := func(e table.Epoch) string { return fmt.Sprintf("%s%d-pin-%x~", table.IcebergPrefix(t.ID), e, owner) }
	state := pinState{prefix: prefix(start), number: firstNumber}
	found, err := s.lastCommit(ctx, prefix(start), &state)
	if !found && err == nil && start > p.issued {
		_, err = s.lastCommit(ctx, prefix(start-pinEpochs), &state)
	}
	return state, err
}

func (s *Server) lastCommit(ctx context.Context, prefix string, into *pinState) (found bool, _ error) {
	if err := s.awaitPut(ctx); err != nil { // A listing costs as much.
		return false, err
	}
	for o, err := range s.cfg.Store.List(ctx, prefix, "") {
		if err == nil {
			_, err = fmt.Sscanf(o.Key[len(prefix):], commitFormat, &into.number, &into.commit.snapshot, &into.commit.digest)
		}
		return true, err
	}
	return false, nil
}

// notePinsCommit notes a commit for the request's pin, if it has one, so that its client can find it even if this node dies in the middle of it.
func (s *Server) notePinsCommit(r *http.Request, t *table.Snapshot, commit commitName) error {
	p, pinned := pinOf(r, t)
	if !pinned {
		return nil
	}
	state, err := s.stateOf(r.Context(), p, t)
	if err != nil || state.commit == commit {
		return err
	}
	key := func(number int, c commitName) string {
		return state.prefix + fmt.Sprintf(commitFormat, number, c.snapshot, c.digest) + released
	}
	s.puts.Reserve()
	if isRetry := state.commit.snapshot == commit.snapshot; !isRetry {
		return s.cfg.Store.Put(r.Context(), key(state.number-numberStep, commit), nil)
	}
	if err := s.cfg.Store.Put(r.Context(), key(state.number, commit), nil); err != nil {
		return err
	}
	return s.cfg.Store.Delete(r.Context(), []string{key(state.number, state.commit)})
}

// addAlias lists the current snapshot a second time, under the id that an engine gave to its own, and on no
// branch. A client whose reply was lost looks for that id.
func (m *tableMetadata) addAlias(id int64) {
	if len(m.Snapshots) == 0 || slices.ContainsFunc(m.Snapshots, func(s snapshotMetadata) bool { return s.ID == id }) {
		return
	}
	alias := m.Snapshots[len(m.Snapshots)-1]
	alias.ID = id
	m.Snapshots = append(m.Snapshots, alias)
}

// addAncestor puts the current snapshot of an earlier view before the oldest that is listed, unless it is listed itself. Java's client
// gives up a commit unless the snapshot that it read is an ancestor of the head, and other readers may have pushed that off the list.
// Between the two comes an append that cannot be read, so that a stream fails there, and does not get every row again.
func (m *tableMetadata) addAncestor(earlier *tableMetadata, missingList string) {
	oldest := slices.IndexFunc(m.Snapshots, func(s snapshotMetadata) bool { return s.Summary[gapKey] == "" })
	if oldest < 0 || earlier.CurrentSnapshotID == nil {
		return
	}
	ancestor := earlier.Snapshots[len(earlier.Snapshots)-1]
	ancestor.Parent = nil
	between := ancestor
	between.ID, between.Parent, between.ManifestList = drawID(), &ancestor.ID, missingList
	between.Summary = map[string]string{"operation": "append", gapKey: "true"}
	m.Snapshots[oldest].Parent = &between.ID
	m.Snapshots = slices.Insert(m.Snapshots, 0, ancestor, between)
}

// addPinned adds to m, which shows p, the snapshots that a pin's client looks for.
func (s *Server) addPinned(ctx context.Context, m *tableMetadata, p *publication, t *table.Snapshot, pin pin) error {
	leave, err := s.pins.Await(ctx, 1)
	if err != nil {
		return err
	}
	defer leave()
	if first, _ := versionOf(pin.view); len(p.Snapshots) > 0 && first <= p.Snapshots[0].Version {
		view, err := s.view(ctx, t, pin.view)
		if err != nil && !errors.Is(err, errLapsed) {
			return err
		}
		if err == nil && len(view.Snapshots) > 0 && !p.lists(view.Snapshots[len(view.Snapshots)-1].ID) {
			m.addAncestor(new(s.metadataFor(view, true)), s.location(t.ID)+"/"+gapList)
		}
	}
	state, err := s.stateOf(ctx, pin, t)
	if err != nil || state.commit == (commitName{}) {
		return err
	}
	// Without the alias, the client takes the outcome to be unknown, as it then is.
	if version, err := s.cfg.Statements.Recall(state.commit.write(ctx, t)); err == nil && version != 0 && version <= p.Version {
		m.addAlias(state.commit.snapshot)
	}
	return nil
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
