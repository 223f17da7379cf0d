package load

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"

	"github.com/turntable-db/turntable/client"
)

// Dialect is what the user has said about how a text file is written. Of each pair, at most one is set.
// With neither, a file that can be read in both ways stops the load.
type Dialect struct {
	// Delimiter separates the fields. If it is 0, the file's extension or its first lines decide.
	Delimiter byte
	// Nulls are the fields that stand for null, unless they are in quotes.
	Nulls []string
	// Encoding is nil for UTF-8.
	Encoding encoding.Encoding

	Header, NoHeader           bool
	DecimalComma, DecimalPoint bool
	DayFirst, MonthFirst       bool
	SkipTotals, KeepTotals     bool
	// TotalLabels matches the fields by which the user has named rows to leave out. It may be nil.
	TotalLabels *regexp.Regexp
	// Multiline takes all quotes as CSV has them, even those that look like ditto marks.
	Multiline bool

	likely  byte         // the delimiter that the file's extension suggests
	table   client.Table // that the file is for; it has no columns if it is yet to be created
	diverts bool         // A bad row will be a reject, and so does not stop the load.

	spellsAsBefore bool // see asSpeltBefore

	takesPartitions bool
	partitions      []partition // of the file, if they are taken
}

const encodingAdvice = "If the file has another encoding, name it, as in --encoding windows-1252"

// ParseEncoding takes the names that browsers do.
func ParseEncoding(name string) (found encoding.Encoding, _ error) {
	if name == "" {
		return found, nil
	}
	named, err := htmlindex.Get(name)
	if err != nil {
		return nil, fmt.Errorf("--encoding needs a name such as windows-1252, utf-16le or shift_jis, not %q", name)
	}
	if named != unicode.UTF8 { // Its decoder would replace bad bytes, which must be refused.
		found = named
	}
	return found, nil
}

// ParseDelimiter reads a delimiter as a person would give it on a command line.
func ParseDelimiter(s string) (byte, error) {
	switch {
	case s == "":
		return 0, nil
	case s == "tab" || s == `\t`:
		return '\t', nil
	case len(s) == 1 && !strings.ContainsAny(s, "\"\r\n"):
		return s[0], nil
	}
	return 0, fmt.Errorf("the delimiter must be tab or one ASCII character, but no quote or line end: not %q", s)
}

// SetTotalLabels has the rows left out that have one of these fields, and other totals too. A * stands for any text.
func (d *Dialect) SetTotalLabels(labels []string) error {
	if len(labels) == 0 {
		return nil
	}
	patterns := make([]string, len(labels))
	for i, label := range labels {
		if strings.Trim(label, "* ") == "" || !utf8.ValidString(label) {
			return fmt.Errorf("--total-label needs a text such as 'Total for *', not %q", label)
		}
		patterns[i] = strings.ReplaceAll(regexp.QuoteMeta(strings.TrimSpace(label)), `\*`, ".*")
	}
	d.SkipTotals, d.TotalLabels = true, regexp.MustCompile("^(?:"+strings.Join(patterns, "|")+")$")
	return nil
}

func (d Dialect) forFile(name string) Dialect {
	extension := filepath.Ext(strings.TrimSuffix(strings.ToLower(name), ".gz"))
	if extension == ".tsv" || extension == ".tab" {
		d.likely = '\t'
	}
	return d
}
