// Package generated keeps the pages that tests write from the code up to date.
package generated

import (
	"os"
	"testing"
)

const notice = "<!-- Generated from the code by `go generate ./test/docs`. Do not edit. -->\n\n"

// Check fails the test unless the page at path has this text. With update, it writes the page first.
func Check(t *testing.T, path, text string, update bool) {
	t.Helper()
	want := notice + text
	if update {
		if err := os.WriteFile(path, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	got, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if string(got) != want {
		t.Errorf("%s differs from the code; run `go generate ./test/docs`", path)
	}
}
