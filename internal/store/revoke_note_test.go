package store

import (
	"bytes"
	"context"
	"testing"
	"time"
)

type oneSetting struct{ value []byte }

func (s *oneSetting) Setting(context.Context, string) ([]byte, error) { return s.value, nil }

func (s *oneSetting) SwapSetting(_ context.Context, _ string, old, next []byte) (bool, error) {
	same := bytes.Equal(s.value, old)
	if same {
		s.value = next
	}
	return same, nil
}

func TestARevocationThatWaitsForTheStoreOutlivesItsNode(t *testing.T) {
	catalog := new(oneSetting)
	run := func(n *untoldNote, revoked ...string) *untoldNote {
		for _, holder := range revoked {
			n.Revoke(holder)
		}
		for range 3 {
			n.update(t.Context(), time.Now().Add(noteAfter))
		}
		return n
	}
	start := func() *untoldNote { return &untoldNote{Vendor: &Vendor{store: new(S3)}, catalog: catalog} }
	run(start(), "a")
	run(start(), "b")
	last := run(start())
	if len(last.untold) != 2 || last.untold[0].holder != "a" || last.untold[1].holder != "b" || catalog.value == nil {
		t.Fatalf("a new node has %v to tell, and the catalog %q", last.untold, catalog.value)
	}
	last.untold = nil // The store has been told.
	if run(last); catalog.value != nil || !last.clear {
		t.Errorf("the catalog still has %q", catalog.value)
	}
}
