package bench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// refusals counts failed requests by their kind and the reason that the node gave, which tells one limit from another.
type refusals map[string]int

// refused takes a node's answer, or the text of an error that ends with one.
func (r *run) refused(kind, answer string) {
	reason := "no answer, or not all of it"
	if _, detail, found := strings.Cut(answer, `"detail":"`); found {
		reason, _, _ = strings.Cut(detail, `"`)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.refusals == nil {
		r.refusals = refusals{}
	}
	r.refusals[kind+": "+reason]++
}

func (r refusals) commonest() []string {
	const shown = 3
	lines := slices.SortedFunc(maps.Keys(r), func(a, b string) int { return cmp.Or(r[b]-r[a], strings.Compare(a, b)) })
	lines = lines[:min(len(lines), shown)]
	for i, reason := range lines {
		lines[i] = fmt.Sprintf("%d × %.200s", r[reason], reason)
	}
	return lines
}
