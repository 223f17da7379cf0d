package store_test

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/store"
)

// Attempts that time out are tried only twice in all. So a third that succeeds shows that the first was hedged instead.
func TestAnEagerPutIsSentAgainBeforeItTimesOut(t *testing.T) {
	t.Parallel()
	hang := func(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}
	storeURL, want := objectstest.Start(t), random(100<<10)
	s, _ := behind(t, storeURL, 2, hang)
	t.Cleanup(s.Close)
	if err := s.Upload(store.Eager(t.Context()), "key", bytes.NewReader(want)); err != nil {
		t.Fatal(err)
	}
	if got, err := s.Get(t.Context(), "key", 0, -1); err != nil || !bytes.Equal(got, want) {
		t.Errorf("the store has %d other bytes, %v", len(got), err)
	}
}
