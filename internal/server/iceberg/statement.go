package iceberg

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/server/iceberg/rebase"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
	"github.com/turntable-db/turntable/internal/write/remove"
)

// Statements is what engines' commits of rows need.
type Statements struct {
	Store rebase.Store
	// IDs, Edit, Recall and FormerTables are the methods of *scan.Scanner, *remove.Remover, *write.Service and *catalog.Client.
	IDs          func(ctx context.Context, key string) (table.RowSet, error)
	Edit         func(context.Context, remove.Edit) (table.Receipt, error)
	Recall       func(write.Write) (version uint64, _ error)
	FormerTables func(ctx context.Context, name string) (map[table.ID]table.Epoch, error)
}

// A node works on maxCommits at once, of which one may be large. The token that has fewest goes next.
const maxCommits = 4

// commitName tells one commit from all others, and stays the same when its request is sent again.
type commitName struct {
	snapshot int64  // the engine's id for its last snapshot
	digest   uint64 // of where its manifest list is
}

// write names the commit among a table's writes. No producer is called "", so no other client can use the name up.
func (n commitName) write(ctx context.Context, t *table.Snapshot) write.Write {
	return write.Write{
		Table: t.ID, Generation: t.Root.Generation, Digest: n.digest,
		Name: table.ProducerKey("", fmt.Sprintf("iceberg/%s/%d", callerOf(ctx).Name, n.snapshot)),
	}
}

// name is zero for a commit that changes no rows.
func (st *statement) name() commitName {
	if len(st.Snapshots) == 0 {
		return commitName{}
	}
	last := &st.Snapshots[len(st.Snapshots)-1]
	return commitName{last.ID, table.Digest([]byte(last.ManifestList))}
}

// commitStatement commits an engine's change of rows to t, which has no tail, unless it has landed already.
// The caller's token has the right to write to the table in r's path.
func (s *Server) commitStatement(r *http.Request, t *table.Snapshot, st statement) error {
	if err := st.check(); err != nil {
		return err
	}
	release, err := s.commits.Await(r.Context(), 1)
	if err != nil {
		return err
	}
	defer release()
	err = s.rebase(r, t, st)
	switch {
	case err == nil, errors.Is(err, table.ErrOutcomeUnknown):
		return err
	case errors.Is(err, table.ErrConflict), errors.Is(err, rebase.ErrElsewhere), errors.Is(err, errLapsed), errors.Is(err, table.ErrStale):
		err = errors.Join(conflict("%v. Nothing has been changed: run the statement again", err), err)
	case errors.Is(err, table.ErrNameReused):
		return table.Invalidf("another commit has had this snapshot's id")
	}
	return s.unlessLanded(r.Context(), t, st, err)
}

// unlessLanded returns a refusal only if it is the whole truth. It may be of a repeat whose files have gone,
// or whose view has lapsed, since the first try landed.
func (s *Server) unlessLanded(ctx context.Context, t *table.Snapshot, st statement, refusal error) error {
	switch version, err := s.cfg.Statements.Recall(st.name().write(ctx, t)); {
	case err != nil:
		return fmt.Errorf("%w: this try has failed, and the node cannot tell whether an earlier one landed: %w", table.ErrOutcomeUnknown, refusal)
	case version == 0:
		return refusal
	}
	return nil
}

// check refuses the snapshots whose meaning would be lost in a difference of rows.
func (st *statement) check() error {
	for i, v := range st.Snapshots {
		switch operation := v.Summary["operation"]; {
		case operation == "replace":
			return unsupported("an engine's rewriting of files or manifests: it compacts tables itself")
		case operation != "append" && operation != "overwrite" && operation != "delete":
			return unsupported("the operation %.40q", operation)
		case v.Summary["spark.sql.streaming.epochId"] != "" || v.Summary["flink.max-committed-checkpoint-id"] != "":
			// After a restart they look for their last commit in the summaries, which are not kept, and would make it again.
			return unsupported("the streaming sinks of Spark and Flink: send streams through Kafka's protocol or HTTP")
		case i > 0 && (v.Parent == nil || *v.Parent != st.Snapshots[i-1].ID):
			return table.Invalidf("each of a commit's snapshots must be the child of the one before")
		}
	}
	return nil
}

func (s *Server) rebase(r *http.Request, t *table.Snapshot, st statement) error {
	ctx := r.Context()
	caller, w := callerOf(ctx), st.name().write(ctx, t)
	commit, err := s.parentOf(ctx, t, st)
	if err != nil {
		return err
	}
	change, err := rebase.Compare(ctx, commit)
	if err != nil {
		return err
	}
	right := auth.Write
	if change.Removes() {
		right = auth.Admin
	}
	authorize := func() (string, error) { return caller.Name, caller.Authorize(right, TableName(r)) }
	if _, err := authorize(); err != nil {
		return err
	}
	if change.IsLarge() {
		release, err := s.largeCommits.Await(ctx, 1)
		if err != nil {
			return err
		}
		defer release()
	}
	removed, added, err := change.Rows(ctx, &t.Root)
	if err != nil {
		return err
	}
	_, err = s.cfg.Statements.Edit(ctx, remove.Edit{
		Table: t.ID, TableName: t.Root.Name, Generation: t.Root.Generation, Name: w.Name, Digest: w.Digest,
		Remove: removed, Add: added, Authorize: authorize,
	})
	return err
}

// parentOf finds our own record of the snapshot that st is based on. The path of its manifest list names the view.
func (s *Server) parentOf(ctx context.Context, t *table.Snapshot, st statement) (rebase.Commit, error) {
	c := rebase.Commit{
		Store: s.cfg.Statements.Store, IDs: s.cfg.Statements.IDs, Bucket: s.url(""), Table: t.ID,
		Staging: s.stagingPrefix(ctx, t.ID), List: st.Snapshots[len(st.Snapshots)-1].ManifestList,
		Rewrites: map[int64]bool{},
	}
	for _, v := range st.Snapshots {
		// Java's library names itself. It writes position deletes as it is told, so what it overwrites with is the statement's own.
		c.Rewrites[v.ID] = v.Summary["operation"] == "overwrite" && v.Summary["iceberg-version"] == ""
	}
	parent := cmp.Or(st.Snapshots[0].Parent, new(int64(-1)))
	inStaging, ok := strings.CutPrefix(c.List, c.Bucket+c.Staging)
	name, _, _ := strings.Cut(inStaging, "/")
	if !ok || !viewName.MatchString(name) {
		return c, table.Invalidf("%.300q is not under the location that this token was given for the table", c.List)
	}
	p, err := s.view(ctx, t, name)
	if err != nil {
		return c, err
	}
	// A restore may give lost rows' ids to new rows. It is noted as the former table 0.
	former, err := s.cfg.Statements.FormerTables(ctx, t.Root.Name)
	if err != nil {
		return c, err
	}
	if !horizon(former[0]).admitsKey(p.Stem) {
		return c, errLapsed
	}
	current := snapshot{ID: -1}
	if n := len(p.Snapshots); n > 0 {
		current = p.Snapshots[n-1]
		c.Parent, c.Folder = current.Stem+listSuffix, c.Staging+name+"/"
	}
	switch *parent {
	case current.ID:
		return c, nil
	case -1:
		return c, unsupported("replacing a table: drop it and create it again, or overwrite its rows")
	default:
		return c, rebase.ErrElsewhere
	}
}
