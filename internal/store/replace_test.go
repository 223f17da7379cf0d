package store_test

import (
	"net/http"
	"testing"

	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/store"
)

func TestALateReplacementUndoesNoOther(t *testing.T) {
	raise := func(s *store.S3, key, to string) {
		if err := s.Replace(t.Context(), key, []byte(to), func(old []byte) bool { return string(old) >= to }); err != nil {
			t.Error(err)
		}
	}
	url := objectstest.Start(t)
	other := objectstest.Client(t, url, objectstest.Keys)
	raise(other, "old", "1")
	for _, key := range []string{"old", "new"} {
		late, _ := behind(t, url, 2, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if r.Method == http.MethodPut {
				raise(other, key, "3")
			}
			next.ServeHTTP(w, r)
		})
		raise(late, key, "2")
		if got, err := other.Get(t.Context(), key, 0, -1); string(got) != "3" {
			t.Errorf("%s has %q: %v", key, got, err)
		}
	}
}
