package pbtest

import (
	"errors"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var pin = flag.Bool("pin", false, "add new forms to the golden files in testdata")

// Pinned fails the test unless each of today's forms is a line of testdata/NAME.golden, where NAME is the test's.
// It returns all of that file's lines. A released build may have stored or sent any of them, so the file only
// grows: the flag -pin adds lines, and nothing removes one.
func Pinned(t testing.TB, forms []string) []string {
	t.Helper()
	path := filepath.Join("testdata", t.Name()+".golden")
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.Fatal(err)
	}
	var lines []string
	for line := range strings.Lines(string(content)) {
		lines = append(lines, strings.TrimSuffix(line, "\n"))
	}
	for _, form := range forms {
		if slices.Contains(lines, form) {
			continue
		}
		if lines = append(lines, form); !*pin {
			t.Errorf("%s lacks %q. If that is a new form, and not a changed one, run this package's tests with -pin", path, form)
		}
	}
	if *pin {
		if err := errors.Join(os.MkdirAll("testdata", 0o750), os.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	return lines
}
