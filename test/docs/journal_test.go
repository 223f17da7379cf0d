package docs

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"testing"
)

//go:generate go test -run TestTheJournalsIndexListsEveryEntry -update
var update = flag.Bool("update", false, "write the journal's index")

const (
	indexPage = "journal/README.md"
	// Everything below this line of the index is generated, so that no change has to edit it.
	generatedBelow = "<!-- go generate ./test/docs writes the rest. -->\n"
)

// An entry that the index's written part does not list gets a generated line, for which it needs a title.
func TestTheJournalsIndexListsEveryEntry(t *testing.T) {
	written, _, found := strings.Cut(prose(t, indexPage), generatedBelow)
	if !found {
		t.Fatalf("%s lacks the line %q", indexPage, generatedBelow)
	}
	index := written + generatedBelow
	entries, _ := fs.Glob(repository, "journal/*.md") // the pattern is well formed
	for _, entry := range entries {
		if entry == indexPage || strings.Contains(written, "]("+path.Base(entry)+")") {
			continue
		}
		first, _, _ := strings.Cut(prose(t, entry), "\n")
		title, titled := strings.CutPrefix(first, "# ")
		if !titled {
			t.Errorf("%s does not begin with a title", entry)
		}
		index += fmt.Sprintf("- [%s](%s)\n", title, path.Base(entry))
	}
	if *update {
		if err := os.WriteFile("../../"+indexPage, []byte(index), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}
