package iceberg

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/server/iceberg/rebase"
	"github.com/turntable-db/turntable/internal/table"
)

// A commit's request may be sent again while its first *try* lies in a paused node. An engine that is refused runs its
// statement again, so a refusal may be given only if no try has landed and none ever will. The table's dedup index tells
// the first, for a while. The second cannot be seen from the reason, which may have arisen since another try was let through.
//
// So tries leave *marks*, which are empty objects beside the commit's manifest list. A try that is about to be sent to
// the holder puts one and then lists them, and so does a try that is about to be refused. Of two that disagree, at least one
// sees the other's mark: either the one gives up, or the other says that the outcome is unknown.
//
// Marks are younger than the manifest list, so they are swept no sooner. They therefore also remember
// a commit for as long as it could be sent again, which is longer than the dedup index does.

const (
	// A mark's key is that of the list, the id of the snapshot, and one of these.
	sentMark, refusedMark = "~sent~", "~refused"
	// maxListKey leaves room for a mark within the longest key that stores take.
	maxListKey = 900
	// maxMarks bounds a listing. Each is from a try whose outcome was unknown.
	maxMarks = 1000
	// nameEpochs is for how long after a try began the dedup index is sure to know of its landing.
	nameEpochs = table.NameEpochs - table.OpenEpochs + 1
)

var (
	errRefusedBefore = errors.New("another try at this commit has been refused")
	errNotCompared   = errors.New("a micro-batch with this number has landed, whose rows may be others")
	errForgotten     = fmt.Errorf("%w: this commit was made so long ago that the table may have forgotten its landing", table.ErrOutcomeUnknown)
)

// try is one request's work on a commit of rows.
type try struct {
	*Server
	statement
	request *http.Request
	table   table.ID // that the commit's files were staged for, whatever it is called now, or 0
	list    string   // the key of the manifest list, or empty if the caller cannot have staged it
	folder  string   // the name of the view for which its statement was staged
	mark    string   // the key of this try's own, once it may have been put
	// checked is the last version whose rows the engine has seen, or has found not to match the statement. See isolation.go.
	checked uint64
	// lostView says that a restore may have lost the version for which the statement was staged.
	lostView bool
	// target is the view whose rows it overwrites, if it is an overwrite from Java's client.
	target *publication
	// rowsDigest is of the rows that it adds, once they have been read, or 0. See reruns.go.
	rowsDigest uint64
	// mayBeOtherBatch says that it is a micro-batch whose name has landed, and that checkRepeat has failed.
	mayBeOtherBatch bool
}

func (s *Server) newTry(r *http.Request, st statement) *try {
	y := &try{Server: s, statement: st, request: r}
	key, _ := strings.CutPrefix(st.last().ManifestList, s.url(""))
	if _, err := fmt.Sscanf(key, table.StagingPrefix+"%d/", &y.table); err == nil &&
		strings.HasPrefix(key, s.stagingPrefix(r.Context(), y.table)) && rebase.IsPlainKey(key) && len(key) <= maxListKey {
		y.list, y.folder = key, folderOf(key)
		y.checked, _ = versionOf(y.folder)
	}
	return y
}

func (y *try) stem() string { return fmt.Sprintf("%s~%d", y.list, y.name().snapshot) }

// marks is what a listing shows of a commit.
type marks struct {
	staged  bool          // Its manifest list is there. Without that, no try is sent.
	age     time.Duration // of that list
	refused bool
	sent    bool        // by another try
	oldest  table.Epoch // when the first of those began
}

func (y *try) look(ctx context.Context) (m marks, _ error) {
	if y.list == "" {
		return m, nil
	}
	seen := 0
	for o, err := range y.cfg.Store.List(ctx, y.list, "") {
		if err != nil {
			return m, err
		} else if seen++; seen > maxMarks {
			return m, fmt.Errorf("%w: this commit has been tried too often", table.ErrOutcomeUnknown)
		}
		suffix := strings.TrimPrefix(o.Key, y.stem())
		if m.refused = m.refused || suffix == refusedMark; o.Key == y.list {
			m.staged, m.age = true, o.Age
		}
		var began table.Epoch
		if _, err := fmt.Sscanf(suffix, sentMark+"%d~", &began); err == nil && o.Key != y.mark && (!m.sent || began < m.oldest) {
			m.sent, m.oldest = true, began
		}
	}
	return m, nil
}

// send returns nil if the try, which began in the given epoch, may go to the holder. The dedup index has been asked already.
func (y *try) send(ctx context.Context, began table.Epoch) error {
	if y.mark == "" {
		y.mark = fmt.Sprintf("%s%s%d~%s", y.stem(), sentMark, began, rand.Text()[:12])
	}
	if err := y.cfg.Store.Put(ctx, y.mark, nil); err != nil {
		return err
	}
	m, err := y.look(ctx)
	switch {
	case err != nil:
		return err
	case m.refused:
		return errRefusedBefore
	case !m.staged:
		return table.Invalidf("%s does not exist", y.url(y.list))
	case m.sent:
		if err := y.checkRemembered(ctx, m.oldest); err != nil {
			return err
		}
	}
	return y.checkNotRerun(ctx, m.age)
}

// checkRemembered fails unless the dedup index, when it was last asked, knew of every try that began in an epoch or later.
// A restore that gives up a part of the history may keep a commit's rows without its name.
func (y *try) checkRemembered(ctx context.Context, since table.Epoch) error {
	t, err := y.cfg.Catalog.ReadID(ctx, y.table, noTail)
	if err == nil && (t.Epoch >= since+nameEpochs || t.Root.HasLostSince(since)) {
		return errForgotten
	}
	return err
}

// settle turns this try's failure into the truth about the commit. That is nil if another try has landed,
// a refusal only if none ever will, and otherwise an error from which an engine concludes nothing.
func (y *try) settle(failure error) error {
	ctx := y.request.Context()
	if failure == nil || errors.Is(failure, table.ErrOutcomeUnknown) {
		return failure
	}
	unknown := func(why any) error {
		return fmt.Errorf("%w: this try has failed (%v), but another may land, or have landed: %v", table.ErrOutcomeUnknown, failure, why) //nolint:errorlint // It is no refusal.
	}
	if y.mark != "" {
		_ = y.cfg.Store.Delete(ctx, []string{y.mark}) // If it stays, later tries say "unknown" where they might have refused.
	}
	refusal := y.explain(failure)
	final := asRefusal(y.request, refusal) != nil
	m, err := y.look(ctx)
	if err == nil && final && m.staged && !m.refused && !m.sent {
		if err = y.cfg.Store.Put(ctx, y.stem()+refusedMark, nil); err == nil {
			m, err = y.look(ctx)
		}
	}
	if err != nil {
		return unknown(err)
	}
	switch landed, err := y.hasLanded(ctx); {
	case errors.Is(err, table.ErrNotFound):
		return refusal // There has never been such a table, or nothing is left of it.
	case err != nil:
		return unknown(err)
	case landed:
		return nil
	case !final:
		return failure
	}
	// The holder refuses every try for these reasons, which never pass.
	forAll := errors.Is(failure, table.ErrConflict) || errors.Is(failure, table.ErrNameReused)
	viewed, hasView := epochOfView(y.folder)
	switch {
	case m.sent && !forAll:
		return unknown("it has been sent on")
	case m.sent:
		err = y.checkRemembered(ctx, m.oldest)
	case !m.staged && hasView: // The marks may have been swept.
		err = y.checkRemembered(ctx, viewed)
	}
	if err != nil {
		return unknown(err)
	}
	return refusal
}

func (y *try) hasLanded(ctx context.Context) (bool, error) {
	if y.table == 0 || y.mayBeOtherBatch {
		return false, nil
	}
	t, err := y.cfg.Catalog.ReadID(ctx, y.table, noTail)
	if err != nil {
		return false, err
	}
	w := y.write(ctx, &t)
	for _, w.Digest = range y.digests() {
		version, err := y.cfg.Statements.Recall(w)
		if _, isMicroBatch := y.microBatch(); isMicroBatch && version != 0 {
			return false, errNotCompared
		} else if err != nil || version != 0 {
			return err == nil, err
		}
	}
	return false, nil
}
