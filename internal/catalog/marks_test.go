package catalog_test

import (
	"bytes"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
)

func TestMarksGoWithAgeAndWithARestore(t *testing.T) {
	c, ctx := open(t), t.Context()
	expect := func(want string) {
		t.Helper()
		if marks, err := c.Marks(ctx); err != nil || string(bytes.Join(marks, nil)) != want {
			t.Errorf("got %q, want %q: %v", marks, want, err)
		}
	}
	must(t, c.SaveMark(ctx, "roots", 5, 10, []byte("b")))
	must(t, c.SaveMark(ctx, "packs", 4, 10, []byte("a")))
	expect("ab")
	must(t, c.SaveMark(ctx, "roots", 15, 10, []byte("c")))
	expect("bc")
	must(t, c.Overwrite(ctx, catalog.Contents{Cluster: "c", Epoch: 20}))
	expect("")
}
