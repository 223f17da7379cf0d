package model

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/turntable-db/turntable/test/model/data"
)

// sortedFileBytes is so small that every file gets a sorted copy.
const sortedFileBytes = 256 << 10

type sortedTable struct {
	SortBy   []string `json:"sort_by"`
	Unsorted *int     `json:"unsorted_rows"`
}

// sortBy sets another sort order, or sometimes none. The model stays as it is, since no read may notice.
func (r *run) sortBy() {
	var terms []string
	columns, most := r.model.now().columns, data.Pick(r.random, 0, 1, 1, 2, 2, 2, 3, 3)
	for _, i := range r.random.Perm(len(columns)) {
		c, spelling := columns[i], "%s"
		if c.Type == "date" {
			spelling = data.Pick(r.random, "%s", "day(%s)", "month(%s)")
		} else if strings.HasPrefix(c.Type, "timestamp") {
			spelling = data.Pick(r.random, "%s", "hour(%s)", "day(%s)", "month(%s)")
		}
		if len(terms) < most && len(c.Fields()) == 0 {
			terms = append(terms, fmt.Sprintf(spelling, c.Name))
		}
	}
	var before, after sortedTable
	if r.call("GET", r.path(""), nil, &before); slices.Equal(before.SortBy, terms) {
		return
	}
	r.note("by %q", terms)
	if r.call("PATCH", r.path(""), map[string]any{"sort_by": terms}, &after); !slices.Equal(after.SortBy, terms) {
		r.Fatalf("sort_by is %q, want %q", after.SortBy, terms)
	}
	r.changed("edit_table")
}

// deleteFromSorted waits until all rows are sorted, and then deletes some.
func (r *run) deleteFromSorted() {
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		var now sortedTable
		if r.call("GET", r.path(""), nil, &now); now.SortBy == nil || *cmp.Or(now.Unsorted, new(1)) == 0 {
			break
		}
		if time.Now().After(deadline) {
			r.Fatalf("some rows are still unsorted after %v", patience)
		}
	}
	r.delete()
	r.checkIceberg()
}
