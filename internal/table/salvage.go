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
	return fmt.Sprintf("%s%012x-%x-%08x", SalvagePrefixOf(f.Object), f.Offset, f.Length, f.Checksum)
}

// ParseSalvageKey returns the object, the offset, the length and the checksum in a key from SalvageKey.
func ParseSalvageKey(key string) (f File, ok bool) {
	f.Object = PackPrefix + strings.TrimPrefix(path.Dir(key), SalvagePrefix)
	_, err := fmt.Sscanf(path.Base(key), "%x-%x-%x", &f.Offset, &f.Length, &f.Checksum)
	return f, err == nil && salvageKey.MatchString(key) && SalvageKey(f) == key
}

const damagedMark = ".damaged-"

// DamagedKey names some bytes that were found in the place of a file, and are not that file's. No read turns to them.
// They are kept for a person who may mend them, and each pack store may have had others.
func DamagedKey(f File, found []byte) string {
	return fmt.Sprintf("%s%s%08x", SalvageKey(f), damagedMark, Checksum(found))
}

// CutDamaged returns the SalvageKey that a DamagedKey begins with, and any other key as it is.
func CutDamaged(key string) string {
	key, _, _ = strings.Cut(key, damagedMark)
	return key
}

// salvageKey allows for a cluster's prefix.
var salvageKey = regexp.MustCompile(`(?:^|/)` + SalvagePrefix + `[0-9a-f]{8}/[^/]+/[0-9a-f]{12}-[0-9a-f]+-[0-9a-f]{8}(?:\` + damagedMark + `[0-9a-f]{8})?$`)
