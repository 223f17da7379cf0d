package table

import (
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
)

// PackPrefix is where uploads go: packs/EPOCH/..., each object holding the Parquet
// files of one or more writes side by side.
const PackPrefix = "packs/"

// PackPrefixOf returns the prefix of one epoch's packs. Epochs sort as their prefixes do.
func PackPrefixOf(e Epoch) string { return fmt.Sprintf("%s%08x/", PackPrefix, uint64(e)) }

// TablesPrefix is where upkeep's objects go.
const TablesPrefix = "tables/"

// Prefix returns the prefix of all that upkeep writes for one table.
func Prefix(table string) string { return TablesPrefix + table + "/" }

// NewObjectKey names a new object of a table, such as tables/scans/data/EPOCH-RANDOM.parquet.
// No key is ever written with two different contents.
func NewObjectKey(table, folder string, e Epoch, extension string) string {
	return fmt.Sprintf("%s%s/%08x-%s.%s", Prefix(table), folder, uint64(e), strings.ToLower(rand.Text()[:20]), extension)
}

// EpochOf returns the epoch in the name of a pack, or of a key from NewObjectKey.
func EpochOf(key string) (Epoch, bool) {
	var digits string
	if rest, ok := strings.CutPrefix(key, PackPrefix); ok {
		digits, _, _ = strings.Cut(rest, "/")
	} else {
		digits, _, _ = strings.Cut(key[strings.LastIndexByte(key, '/')+1:], "-")
	}
	e, err := strconv.ParseUint(digits, 16, 64)
	return Epoch(e), err == nil
}
