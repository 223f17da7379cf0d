package iceberg

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// staged returns a way to begin tries at one commit, whose manifest list is in the store.
func (e *engine) staged() func() *try {
	list := e.load(writersPath).Metadata.Location + "/list.avro"
	_ = e.store.Put(e.t.Context(), strings.TrimPrefix(list, bucket+"/"), nil)
	return func() *try {
		node, ctx := e.server()
		return node.newTry(httptest.NewRequestWithContext(ctx, http.MethodPost, writersPath, nil), statement{Snapshots: []snapshotMetadata{{ManifestList: list}}})
	}
}

func status(y *try, failure error) int {
	if err := y.settle(failure); err != nil {
		return asRefusal(y.request, err).Code
	}
	return http.StatusOK
}

func TestARefusalHoldsForEveryTry(t *testing.T) {
	for reason, want := range map[error]int{errLapsed: 409, table.ErrStale: 409, errUnknownSource: 409, table.ErrNotFound: 404, table.ErrInvalid: 400} {
		e := newEngine(t)
		begin := e.staged()
		paused := begin()
		if got := status(begin(), reason); got != want {
			t.Errorf("%v: got %d, want %d", reason, got, want)
		}
		if err := paused.send(t.Context(), e.snap.Epoch); !errors.Is(err, errRefusedBefore) || status(paused, err) != 409 {
			t.Errorf("%v: a try that woke after the refusal got %v", reason, err)
		}
	}
}

func TestNoRefusalWhileAnotherTryMayLand(t *testing.T) {
	e := newEngine(t)
	begin := e.staged()
	first := begin()
	if err := first.send(t.Context(), e.snap.Epoch); err != nil {
		t.Fatal(err)
	}
	if got := status(begin(), errLapsed); got != 504 {
		t.Errorf("the repeat of a try that is on its way got %d", got)
	}
	if got := status(begin(), table.ErrConflict); got != 409 {
		t.Errorf("a conflict, which the holder finds for every try, got %d", got)
	}
	if e.landed = 1; status(begin(), table.ErrNotFound) != 200 {
		t.Error("the repeat of a try that has landed was refused")
	}
	if e.landed = 0; status(first, table.ErrStale) != 409 {
		t.Error("a try's own mark kept it from being refused")
	}
}

func TestACommitIsRememberedForLongerThanItsName(t *testing.T) {
	e := newEngine(t)
	begin := e.staged()
	first := begin()
	if err := first.send(t.Context(), e.snap.Epoch); err != nil {
		t.Fatal(err)
	}
	e.pass(t, table.NameEpochs)
	if err := begin().send(t.Context(), e.snap.Epoch); !errors.Is(err, table.ErrOutcomeUnknown) {
		t.Errorf("a repeat that the dedup index might not notice got %v", err)
	}
	for o := range e.store.List(t.Context(), table.StagingPrefix, "") {
		_ = e.store.Delete(t.Context(), []string{o.Key})
	}
	late := begin()
	if err := late.send(t.Context(), e.snap.Epoch); err == nil || status(late, err) != 504 {
		t.Errorf("a repeat whose marks have been swept got %v", err)
	}
}
