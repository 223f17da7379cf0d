package table

import (
	"fmt"
	"path"
	"regexp"
	"strings"
)

// SalvagePrefix holds a copy of each write that has stayed in a tail for so long that its pack has to go,
// since that also has other tables' values. It is in the main store. maintain/salvage.go makes the copies.
const SalvagePrefix = "salvage/"

// SalvagePrefixOf starts the keys of the copies from one pack.
func SalvagePrefixOf(pack string) string {
	return SalvagePrefix + strings.TrimPrefix(pack, PackPrefix) + "/"
}

// SalvageKey names the copy of a file that lies in a pack. It has just that file's bytes.
func SalvageKey(f File) string {
	return fmt.Sprintf("%s%012x-%x", SalvagePrefixOf(f.Object), f.Offset, f.Length)
}

// ParseSalvageKey returns the object, the offset and the length in a key from SalvageKey.
func ParseSalvageKey(key string) (f File, ok bool) {
	f.Object = PackPrefix + strings.TrimPrefix(path.Dir(key), SalvagePrefix)
	_, err := fmt.Sscanf(path.Base(key), "%x-%x", &f.Offset, &f.Length)
	return f, err == nil && salvageKey.MatchString(key) && SalvageKey(f) == key
}

// salvageKey allows for a cluster's prefix.
var salvageKey = regexp.MustCompile(`(?:^|/)` + SalvagePrefix + `[0-9a-f]{8}/[^/]+/[0-9a-f]{12}-[0-9a-f]+$`)
