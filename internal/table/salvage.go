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

const convoysMark = "convoys-"

// SalvagedConvoysKey names one table's part of a pack's index. With it a restore can replay writes whose record is lost, after their pack has gone.
func SalvagedConvoysKey(pack string, id ID) string {
	return fmt.Sprintf("%s%s%x", SalvagePrefixOf(pack), convoysMark, uint64(id))
}

// SalvagedFrom returns the pack of any key under SalvagePrefix that is ours.
func SalvagedFrom(key string) (pack string, ok bool) {
	return PackPrefix + strings.TrimPrefix(path.Dir(key), SalvagePrefix), strings.HasPrefix(key, SalvagePrefix) && salvageKey.MatchString(key)
}

// IsSalvagedConvoysKey reports whether a key is from SalvagedConvoysKey.
func IsSalvagedConvoysKey(key string) bool {
	_, ours := SalvagedFrom(key)
	return ours && strings.HasPrefix(path.Base(key), convoysMark)
}

// ParseSalvagedConvoys reads such an object. It is the MarshalIndex of convoys from ParseIndex, whose Start counts from their pack's first byte.
func ParseSalvagedConvoys(key string, body []byte) ([]Convoy, error) {
	convoys, err := ParseIndex("", body) // The pack's tag tells of other tables too.
	if err == nil && len(convoys) == 0 {
		err = ErrMalformed
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	pack, _ := SalvagedFrom(key)
	for i := range convoys {
		convoys[i].Object, convoys[i].Start = pack, convoys[i].Start-IndexLength(body)
	}
	return convoys, nil
}

// salvageKey allows for a cluster's prefix.
var salvageKey = regexp.MustCompile(`(?:^|/)` + SalvagePrefix + `[0-9a-f]{8}/[^/]+/` +
	`(?:[0-9a-f]{12}-[0-9a-f]+-[0-9a-f]{8}(?:\` + damagedMark + `[0-9a-f]{8})?|` + convoysMark + `[0-9a-f]+)$`)
