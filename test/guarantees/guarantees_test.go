// Package guarantees keeps the promises and the known issues from naming evidence that is gone.
package guarantees

import (
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestThePageNamesOnlyWhatExists(t *testing.T) {
	repository := os.DirFS("../..")
	read := func(path string) string {
		b, err := fs.ReadFile(repository, path)
		if err != nil {
			t.Fatal(err)
		}
		return string(b)
	}
	exists := map[string]bool{"not_written": true} // an outcome that is spelt like a guard
	note := func(pattern, text string) {
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
			exists[match[1]] = true
		}
	}
	note(`(\w+)`, read("spec/configurations"))
	err := fs.WalkDir(repository, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case path != "." && entry.IsDir() && (entry.Name()[0] == '.' || path == "bin"):
			return fs.SkipDir
		case strings.HasSuffix(path, "_test.go"):
			note(`(?m)^func (\w+)\(`, read(path))
		case strings.HasSuffix(path, ".script"):
			exists[strings.TrimSuffix(entry.Name(), ".script")] = true
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}

	evidence := regexp.MustCompile("`((?:Test|Fuzz)\\w+|\\d\\d-[\\w-]+|[a-z]+_[a-z_]+)`")
	promises := read("docs/guarantees.md")
	names := evidence.FindAllStringSubmatch(promises+read("docs/reference/fault-tests.md"), -1)
	if len(names) < 100 {
		t.Errorf("found only %d names on the pages", len(names))
	}
	goTest := regexp.MustCompile("`(Test\\w+)")
	for promise := 1; promise <= 5; promise++ {
		_, rest, _ := strings.Cut(promises, fmt.Sprintf("\n## %d. ", promise))
		if section, _, _ := strings.Cut(rest, "\n## "); !goTest.MatchString(section) {
			t.Errorf("promise %d names no test", promise)
		}
	}
	names = append(names, goTest.FindAllStringSubmatch(read("README.md")+read("docs/known-issues.md"), -1)...)
	for _, name := range names {
		if !exists[name[1]] {
			t.Errorf("there is no test, script, property or guard called %s", name[1])
		}
	}
}
