package load

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

// producers names the inputs of one command, each differently.
type producers struct {
	as    string
	paths map[string][]string // of the inputs so far, by what they look like
}

// of depends on the first row and no more of the contents. So if a file has grown, or was
// edited where it is loaded already, the cluster sees a known name with another body and
// refuses, where a hash of the whole file would silently load the old rows again. Of the
// directories only partitions count, so a file that was moved is not loaded again either.
//
// Files that still look alike are numbered in the order in which they are sent. If a later
// command has them in another order, a number either meets the same rows or is refused, and
// the load stops there. Naming them by their directories would not be safe: a file's name would
// then depend on what else is in the command, and under a new name its rows land twice.
func (p producers) of(in *input) string {
	name := p.nameOf(in, in.firstRow)
	if !slices.Contains(p.paths[name], in.location) {
		p.paths[name] = append(p.paths[name], in.location)
	}
	if place := slices.Index(p.paths[name], in.location); place > 0 {
		return fmt.Sprintf("%s-%d", name, place)
	}
	return name
}

// nameOf is the name of the first input that looks like in, and has that first row.
func (p producers) nameOf(in *input, firstRow []byte) string {
	look := fmt.Sprintf("%q %q %q", p.as, filepath.Base(in.name), firstRow)
	for _, part := range partitionsOf(in.location) {
		look += fmt.Sprintf(" %q=%q", part.column, part.value)
	}
	sum := sha256.Sum256([]byte(look))
	return fmt.Sprintf("load-%x", sum[:16])
}

// withoutPlace returns what a producer shares with its look-alikes.
func withoutPlace(producer string) string {
	look, _, _ := strings.Cut(strings.TrimPrefix(producer, "load-"), "-")
	return look
}

// has reports whether a path is that of one of the command's inputs so far, other than in.
func (p producers) has(location string, in *input) bool {
	for _, paths := range p.paths {
		if location != in.location && slices.Contains(paths, location) {
			return true
		}
	}
	return false
}
