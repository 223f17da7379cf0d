package store_test

import (
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/store"
)

func TestACopyIsAsOldAsItsLastObjectSays(t *testing.T) {
	s := objectstest.Client(t, objectstest.Start(t), objectstest.Keys)
	if date, err := time.Parse(time.RFC3339, string(store.Dated(s))); err != nil || time.Since(date).Abs() > time.Minute {
		t.Fatalf("a new object is dated %v, %v", date, err)
	}
	then := time.Now().Add(-time.Hour)
	for _, object := range [][2]string{{"markers/2", then.Format(time.RFC3339)}, {"markers/1", ""}} {
		if err := s.Put(t.Context(), object[0], []byte(object[1])); err != nil {
			t.Fatal(err)
		}
	}
	if trace, err := s.LastTrace(t.Context(), "markers/"); err != nil || trace.Sub(then).Abs() > time.Minute {
		t.Errorf("got %v, %v", trace, err)
	}
	if trace, err := s.LastTrace(t.Context(), "markers/", "markers/2"); err != nil || !trace.IsZero() {
		t.Errorf("an object without a date counts as of %v, %v", trace, err)
	}
}
