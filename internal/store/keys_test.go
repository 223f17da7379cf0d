package store_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
)

func TestAKeyThatAProxyCouldResolveIsNeverPut(t *testing.T) {
	s, requests := behind(t, objectstest.Start(t), 0, nil)
	for _, key := range []string{"a/../b", "../b", "a/..", "a/./b"} {
		if err := s.Put(t.Context(), key, nil); err == nil || requests.Load() > 0 {
			t.Errorf("%s: %v, after %d requests", key, err, requests.Load())
		}
	}
}

// Engines name the files that they stage, and a quote takes five bytes in XML.
func TestLongKeysHoldUpNoDelete(t *testing.T) {
	s, _ := behind(t, objectstest.Start(t), 0, nil)
	keys := []string{"secret"}
	for i := range 999 {
		keys = append(keys, fmt.Sprint(i, strings.Repeat(`"`, 1000)))
	}
	if err := s.Put(t.Context(), keys[0], nil); err != nil {
		t.Fatal(err)
	}
	if err := s.Delete(t.Context(), keys); err != nil {
		t.Fatal(err)
	}
	for o, err := range s.List(t.Context(), "", "") {
		t.Errorf("left: %s, %v", o.Key, err)
	}
}
