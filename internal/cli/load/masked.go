package load

import (
	"cmp"
	"path/filepath"
	"strings"
)

// A directory named COLUMN=VALUE holds a value of its files' rows, and a note outlives those rows. So a note has only a hash of such a value.

// masked returns an absolute path as a note has it.
func masked(path string) string { return mapDirectories(path, maskedDirectory) }

func maskedDirectory(name string) string {
	if column, _, found := strings.Cut(name, "="); found && column != "" {
		return column + "=#" + hashed(name)
	}
	return name
}

// pathOf undoes masked for the note of a load that is like this one, and so had the same partitions.
func (w *watch) pathOf(v visit) string {
	own := map[string]string{}
	for name := range strings.SplitSeq(filepath.Dir(w.in.location), string(filepath.Separator)) {
		own[maskedDirectory(name)] = name
	}
	return mapDirectories(v.Location, func(name string) string { return cmp.Or(own[name], name) })
}

func mapDirectories(path string, change func(name string) string) string {
	names := strings.Split(path, string(filepath.Separator))
	for i, name := range names[:len(names)-1] {
		names[i] = change(name)
	}
	return strings.Join(names, string(filepath.Separator))
}
