package iceberg

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/server/iceberg/rebase"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
	"github.com/turntable-db/turntable/internal/write/remove"
)

// Statements is what engines' commits of rows need.
type Statements struct {
	Store rebase.Store
	// IDs and Forecast are the methods of *scan.Scanner, Edit and Reserve of *remove.Remover, Recall and InFormerTables of *write.Service, and FormerTables of *catalog.Client.
	IDs            func(ctx context.Context, key string) (table.RowSet, error)
	Forecast       func(ctx context.Context, id table.ID, name string, p scan.Proposal) (scan.Forecast, error)
	Edit           func(context.Context, remove.Edit) (table.Receipt, error)
	Reserve        func(write.Write, time.Duration)
	Recall         func(write.Write) (version uint64, _ error)
	InFormerTables func(_ context.Context, _ write.Write, bare bool) ([]write.Earlier, error)
	FormerTables   func(ctx context.Context, name string) (map[table.ID]table.Epoch, error)
}

// A node works on maxCommits at once, of which one may be large. The token that has fewest goes next.
const maxCommits = 4

// maxRebases bounds how often a commit begins again because the table has been altered while a node worked on it.
const maxRebases = 20

// These start the keys of commits' names. No producer is called "", so no other client can use one up.
const commitPrefix, fillPrefix = "iceberg/", commitPrefix + "/overwrite-of-empty/"

// commitName tells one commit from all others, and stays the same when its request is sent again.
type commitName struct {
	snapshot int64  // the engine's id for its last snapshot
	digest   uint64 // of where its manifest list is
}

// write names the commit among a table's writes.
func (n commitName) write(ctx context.Context, t *table.Snapshot) write.Write {
	return write.Write{
		Table: t.ID, Generation: t.Root.Generation, Digest: n.digest,
		Name: table.ProducerKey("", fmt.Sprintf("%s%s/%d", commitPrefix, callerOf(ctx).Name, n.snapshot)),
	}
}

func (st *statement) last() *snapshotMetadata { return &st.Snapshots[len(st.Snapshots)-1] }

func (st *statement) name() commitName {
	return cmp.Or(st.retry, commitName{st.last().ID, table.Digest([]byte(st.last().ManifestList))})
}

func (st *statement) isRetry() bool { return st.retry != commitName{} }

// parent returns the id of the snapshot that the commit is based on, or -1.
func (st *statement) parent() int64 { return *cmp.Or(st.Snapshots[0].Parent, new(int64(-1))) }

// write names the commit among a table's writes. Overwrites of one empty snapshot remove no row over which
// they could conflict, so they all get the same name, and the holder lets only one of them land.
func (y *try) write(ctx context.Context, t *table.Snapshot) write.Write {
	w := y.name().write(ctx, t)
	if name, isMicroBatch := y.microBatch(); isMicroBatch {
		w.Name, w.Digest = name, y.microBatchDigest(name)
	} else if y.fills() {
		w.Name = table.ProducerKey("", fmt.Sprint(fillPrefix, y.parent()))
	}
	return w
}

func (st *statement) fills() bool {
	if st.droppedPlaceholder {
		return st.last().count("total-records") > 0
	}
	v := &st.Snapshots[0]
	return v.overwrites() && v.count("deleted-records") == 0 && v.count("total-records") == v.count("added-records")
}

func (st *statement) has(is func(*snapshotMetadata) bool) bool {
	return slices.ContainsFunc(st.Snapshots, func(v snapshotMetadata) bool { return is(&v) })
}

// commitStatement commits an engine's change of rows to the table that find returns without its tail, unless it has landed
// already. It returns the table's id. The caller's token has the right to write to the table in r's path.
func (s *Server) commitStatement(r *http.Request, st statement, find func() (table.Snapshot, error)) (table.ID, error) {
	release, err := s.commits.Await(r.Context(), 1)
	if err != nil {
		return 0, err
	}
	defer release()
	y, began := s.newTry(r, st), time.Now()
	if err := y.resume(r.Context()); err != nil {
		return y.table, y.settle(err)
	}
	var t table.Snapshot
	for range maxRebases {
		if t, err = find(); err == nil {
			err = s.notePinsCommit(r, &t, st.name())
		}
		if err == nil {
			err = y.rebase(r.Context(), &t)
		}
		if !errors.Is(err, table.ErrStale) || errors.Is(err, table.ErrOutcomeUnknown) {
			break
		}
	}
	err = y.settle(err)
	if refused := asRefusal(r, err); refused != nil && refused.Code == http.StatusConflict {
		err = cmp.Or(y.prepareRetry(r.Context(), &t, err, time.Since(began)), err)
	}
	return y.table, err
}

const runAgain = "%v. Nothing has been changed: run the statement again"

// explain words the failure of a try for the user, who is told it only if it holds for all tries.
func (y *try) explain(err error) error {
	reused := errors.Is(err, table.ErrNameReused)
	if _, isMicroBatch := y.microBatch(); reused && isMicroBatch {
		return errors.Join(err, errOtherMicroBatch) // A refusal in err says more.
	}
	if reused && !y.fills() {
		return errors.Join(refusal(http.StatusBadRequest, "another commit has had this snapshot's id, or else a restore has lost a part of this one. "+
			"After a restore, look for its rows before you add them again"), err)
	}
	why := err
	if reused {
		why = errOverwrittenMeanwhile
	}
	for _, reason := range []error{
		table.ErrConflict, table.ErrStale, rebase.ErrElsewhere, errLapsed, errRefusedBefore, errUnknownSource, errTooManyLoads,
		errOverwrittenMeanwhile, errUpdatedMeanwhile, errRowsArrived, errRunAgainSince,
	} {
		if errors.Is(why, reason) {
			return errors.Join(conflict(runAgain, why), err)
		}
	}
	return err
}

// check refuses the snapshots whose meaning would be lost in a difference of rows.
func (st *statement) check() error {
	if err := st.checkSink(); err != nil {
		return err
	}
	for i, v := range st.Snapshots {
		switch operation := v.Summary["operation"]; {
		case operation == "replace":
			return unsupported("an engine's rewriting of files or manifests: it compacts tables itself")
		case operation != "append" && operation != "overwrite" && operation != "delete":
			return unsupported("the operation %.40q", operation)
		case i > 0 && (v.Parent == nil || *v.Parent != st.Snapshots[i-1].ID):
			return table.Invalidf("each of a commit's snapshots must be the child of the one before")
		}
		for key := range v.Summary {
			if !harmlessKey.MatchString(key) {
				return unsupported("the snapshot property %.100q: summaries are not kept, so it could not be read back. "+
					"To load a batch exactly once, write it over HTTP with a name", key)
			}
		}
	}
	return nil
}

func (y *try) rebase(ctx context.Context, t *table.Snapshot) error {
	if err := y.statement.check(); err != nil {
		return err
	}
	if err := y.checkNotRefused(ctx, t); err != nil {
		return err
	}
	former, err := y.inFormerTable(ctx, t)
	if err != nil {
		return err
	}
	caller, w := callerOf(ctx), y.write(ctx, t)
	commit, view, err := y.parentOf(ctx, t)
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
	name := t.Root.Name
	if isUnfinished := t.Root.Dropped != 0; isUnfinished {
		name = TableName(y.request)
	}
	authorize := func() error { return caller.Authorize(right, name) }
	if err := authorize(); err != nil {
		return err
	}
	if change.IsLarge() {
		release, err := y.largeCommits.Await(ctx, 1)
		if err != nil {
			return err
		}
		defer release()
	}
	removed, added, err := change.Rows(ctx, &t.Root)
	if err != nil {
		return err
	}
	if former.Table != 0 {
		return y.checkRepeat(ctx, t, former, added)
	}
	if removed, err = y.judge(ctx, t, view, change, removed); err != nil {
		return err
	}
	merges := y.has((*snapshotMetadata).insertsUnmatched) || change.InsertsBeside(removed)
	edit := remove.Edit{
		Table: t.ID, TableName: t.Root.Name, Generation: t.Root.Generation, Name: w.Name, Digest: w.Digest, Remove: removed, Add: y.digesting(t.Root.Schema, added),
		Guards: y.guards(t, change, removed, merges),
		Authorize: func() (string, error) {
			if err := y.send(ctx, t.Epoch); err != nil {
				return "", err
			}
			return caller.Name, authorize()
		},
	}
	if t.Root.Keyed {
		if err := y.judgeKeys(ctx, t, change, &edit, merges); err != nil {
			return err
		}
	}
	receipt, err := y.cfg.Statements.Edit(ctx, edit)
	if errors.Is(err, table.ErrNameReused) {
		receipt, err = y.recallUncounted(w, err)
	}
	if err != nil || !receipt.Duplicate {
		return err
	}
	return y.checkRepeat(ctx, t, write.Earlier{Table: t.ID, Version: receipt.Version}, added)
}

// judge refuses a statement that may have been misled about the table's rows. Of the rows that it would remove, it returns those that are to go.
func (y *try) judge(ctx context.Context, t *table.Snapshot, view *publication, change *rebase.Change, removed table.RowSet) (table.RowSet, error) {
	if err := y.checkOverwrite(ctx, t, view, change, removed); err != nil {
		return removed, err
	}
	if !change.Refreshes || view == nil {
		return removed, nil
	}
	spareFrom, err := y.checkSources(ctx, t, view, change)
	if err != nil {
		return removed, err
	}
	if _, end := removed.Bounds(); end > spareFrom {
		removed = removed.Within(0, spareFrom)
	}
	if removed, err = y.checkDrop(ctx, t, view, change, removed); err != nil {
		return removed, err
	}
	return removed, y.noteSession(ctx, t, y.write(ctx, t).Name)
}

// folderOf returns the name of the view in whose folder a staged key lies.
func folderOf(key string) string {
	const depth = 3 // staging/TABLE/TOKEN/
	if parts := strings.SplitN(key, "/", depth+2); len(parts) > depth {
		return parts[depth]
	}
	return ""
}

func epochOfView(name string) (table.Epoch, bool) {
	e, ok := table.EpochOf(table.IcebergPrefix(0) + name)
	return e, ok && viewName.MatchString(name)
}

// parentOf finds our own record of the snapshot that the commit is based on. The path of its manifest list names the view.
// A plain append needs neither, so if its view has lapsed, that is nil.
func (y *try) parentOf(ctx context.Context, t *table.Snapshot) (_ rebase.Commit, view *publication, _ error) {
	c := rebase.Commit{
		Store: y.cfg.Statements.Store, IDs: y.cfg.Statements.IDs, SortedIDs: y.cfg.SortedIDs, Bucket: y.url(""), Table: t.ID,
		Staging: y.stagingPrefix(ctx, t.ID), List: y.last().ManifestList, Steps: y.steps(), Refreshes: y.last().isJavas(),
		Sparks: y.has((*snapshotMetadata).isSparks), Sender: callerOf(ctx).Sender,
	}
	name := y.folder
	if y.table != t.ID || !viewName.MatchString(name) {
		return c, nil, table.Invalidf("%.300q is not under the location that this token was given for the table", c.List)
	}
	appends := !y.has(func(v *snapshotMetadata) bool { return v.Summary["operation"] != "append" || v.insertsUnmatched() })
	var p *publication
	err := y.checkNotRestored(ctx, t, name)
	if err == nil && y.isRetry() {
		err = y.checkNotRestored(ctx, t, folderOf(y.list))
	}
	if y.lostView = err != nil; err == nil {
		p, err = y.view(ctx, t, name)
	} else if errors.Is(err, errLapsed) && appends {
		if err := y.checkColumnsKept(ctx, t, name); err != nil {
			return c, nil, err
		}
	}
	if errors.Is(err, errLapsed) && appends && (y.parent() != -1 || y.ontoNothing) {
		c.OnlyAppends = true
		return c, nil, nil
	} else if err != nil {
		return c, nil, err
	}
	// Another thread may have refreshed Java's table since it chose the parent.
	i := slices.IndexFunc(p.Snapshots, func(v snapshot) bool { return v.ID == y.parent() && !v.Incremental })
	switch {
	case y.parent() == -1 && len(p.Snapshots) == 0:
	case i >= 0 && (i == len(p.Snapshots)-1 || c.Refreshes):
		c.Parent, c.Folder = p.Snapshots[i].list(true), c.Staging+name+"/"
		if i < len(p.Snapshots)-1 {
			y.checked = p.Snapshots[i].Version
		}
	case y.parent() == -1 && !y.ontoNothing:
		return c, nil, unsupported("replacing a table: drop it and create it again, or overwrite its rows")
	case appends:
		c.OnlyAppends = true
	default:
		return c, nil, rebase.ErrElsewhere
	}
	return c, p, nil
}

// steps describes the snapshots. Java's library writes position deletes as it is told, so what it overwrites with is the statement's own.
func (st *statement) steps() []rebase.Step {
	steps := make([]rebase.Step, len(st.Snapshots))
	for i, v := range st.Snapshots {
		operation := v.Summary["operation"]
		steps[i] = rebase.Step{ID: v.ID, List: v.ManifestList, Appends: operation == "append", Rewrites: operation == "overwrite" && !v.isJavas()}
	}
	return steps
}
