package table

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// FormerNamesPrefix starts each FormerNamesKey.
const FormerNamesPrefix = "former-names/"

// FormerNamesKey has the FormerNames of a table that has been altered, until it is erased. Unlike most objects, it is overwritten.
func FormerNamesKey(id ID) string { return fmt.Sprintf("%s%d.names", FormerNamesPrefix, id) }

// FormerNames is the names that a table has given up, each with the epoch in which it last did. It is the content of an ErasedKey.
type FormerNames map[string]Epoch

// UnknownNames is no table's name. Among an erased table's FormerNames, it says that there may have been others.
const UnknownNames = "?"

// Marshal gives each name a line, "EPOCH NAME", and ends in the checksum of those.
func (n FormerNames) Marshal() (b []byte) {
	for _, name := range slices.Sorted(maps.Keys(n)) {
		b = fmt.Appendf(b, "%d %s\n", n[name], name)
	}
	return fmt.Appendf(b, "%08x", Checksum(b))
}

// ParseFormerNames reports false for an object that is empty or damaged.
func ParseFormerNames(b []byte) (FormerNames, bool) {
	names := FormerNames{}
	for line := range strings.Lines(string(b)) {
		digits, name, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		if epoch, err := strconv.ParseUint(digits, 10, 64); err == nil && name != "" {
			names[name] = Epoch(epoch)
		}
	}
	return names, slices.Equal(names.Marshal(), b)
}
