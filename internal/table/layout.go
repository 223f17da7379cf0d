package table

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"path"
	"regexp"
	"strconv"
	"strings"
)

// PackPrefix is where uploads go: packs/EPOCH/REVISION-..., each object holding the rows
// of one or more writes, of any tables, side by side.
const PackPrefix = "packs/"

// PackStoresSetting is the catalog's setting that lists the stores of the packs, if they are not in the main store.
const PackStoresSetting = "pack-stores"

// PackPrefixOf returns the prefix of one epoch's packs. Epochs sort as their prefixes do.
func PackPrefixOf(e Epoch) string { return fmt.Sprintf("%s%08x/", PackPrefix, uint64(e)) }

// Position is a moment in the catalog's life. Positions only rise: a restore starts the
// revisions anew, but in a higher epoch.
type Position struct {
	Epoch    Epoch
	Revision int64
}

// Less reports whether p comes before q.
func (p Position) Less(q Position) bool {
	return p.Epoch < q.Epoch || p.Epoch == q.Epoch && p.Revision < q.Revision
}

// String spells positions so that they sort as text does.
func (p Position) String() string { return fmt.Sprintf("%08x/%012x", uint64(p.Epoch), p.Revision) }

// ParsePosition reads the position with which s starts.
func ParsePosition(s string) (p Position, ok bool) {
	_, err := fmt.Sscanf(s, "%8x/%12x", &p.Epoch, &p.Revision)
	return p, err == nil
}

// StampPrefix has the packs that hold no rows, and are stored only for their stamps and their Logs. They are named as the others are.
const StampPrefix = "stamps/"

// IsPack reports whether a key, or a prefix, is that of packs with or without rows.
func IsPack(key string) bool {
	return strings.HasPrefix(key, PackPrefix) || strings.HasPrefix(key, StampPrefix)
}

// Stamped returns a pack's key with a stamp, which says that the catalog has made a swap at that revision.
func Stamped(key string, swap int64) string { return key + "." + strconv.FormatInt(swap, 16) }

// StampOf returns the stamp in a pack's key, or 0 if it has none.
func StampOf(key string) int64 {
	_, digits, stamped := strings.Cut(key, ".")
	if !stamped {
		return 0
	}
	digits, _, _ = strings.Cut(digits, ".") // see StampedIn
	swap, err := strconv.ParseInt(digits, 16, 64)
	if err != nil {
		return 0
	}
	return swap
}

// TablesPrefix is where checkpoints and compactions put their objects.
const TablesPrefix = "tables/"

// Prefix returns the prefix of all that is stored for one table alone.
func Prefix(id ID) string { return TablesPrefix + strconv.FormatUint(uint64(id), 10) + "/" }

// CreatedPrefix holds an object for each table, created-tables/ID/NAME, so that a restore can bring back a table
// of which the store has nothing else. It is a Log with the table's first root, or else empty.
const CreatedPrefix = "created-tables/"

// CreatedPrefixOf starts that key for one table.
func CreatedPrefixOf(id ID) string { return fmt.Sprintf("%s%d/", CreatedPrefix, id) }

// LoadNotesPrefix starts each LoadNotesPrefixOf.
const LoadNotesPrefix = "load-notes/"

// LoadNotesPrefixOf holds what `turntable load` has noted about one table's inputs, until the table is erased.
func LoadNotesPrefixOf(id ID) string { return fmt.Sprintf("%s%d/", LoadNotesPrefix, id) }

// LoadNoteKey names one such note. Unlike other objects, it is overwritten.
func LoadNoteKey(id ID, name string) string {
	digest := sha256.Sum256([]byte(name))
	return fmt.Sprintf("%s%x", LoadNotesPrefixOf(id), digest[:16])
}

// DroppedPrefix holds objects that tell a restore, and garbage collection, which tables a
// user has dropped. They are written only after the version that they tell of has landed.
const DroppedPrefix = "dropped-tables/"

// DroppedKey says that a table was dropped in a version. It may have been brought back since.
func DroppedKey(id ID, version uint64) string {
	return fmt.Sprintf("%s%d/%d", DroppedPrefix, id, version)
}

// DroppedPrefixOf starts each DroppedKey of one table.
func DroppedPrefixOf(id ID) string { return fmt.Sprintf("%s%d/", DroppedPrefix, id) }

// ErasedKey says that all of a table's objects are garbage. It stays for good, and has its FormerNames, or else is empty.
func ErasedKey(id ID) string { return fmt.Sprintf("%s%d.erased", DroppedPrefix, id) }

// ErasedEndsKey has where each of an erased table's streams ended. It stays for good too.
func ErasedEndsKey(id ID) string { return fmt.Sprintf("%s%d.ends", DroppedPrefix, id) }

// RevokedPrefix holds an empty object for each revocation that the settings log could not take, as on a full store or
// before FormatHistories. It is named after the token's hash, so that no restore brings the token back.
const RevokedPrefix = "revoked-tokens/"

// PackMovesPrefix holds the PackStoresSetting that each move or replacement has led to, and the first, named after the
// catalog's Position. So a restore from an earlier backup, or from none, looks for the packs in the right place.
const PackMovesPrefix = "pack-moves/"

// MainStoreSettings starts the catalog's setting for each address at which nodes with pack stores have had the main store since the last restore.
const MainStoreSettings = "main-stores/"

// SetAsidePrefix holds copies of what a restore has left out. Only an operator reads them.
const SetAsidePrefix = "set-aside/"

// SetAsideFolder holds the copies of the restore of one epoch, under their own keys. Garbage collection deletes them in time for erasure.
func SetAsideFolder(restore Epoch) string {
	return fmt.Sprintf("%srestore-%d/", SetAsidePrefix, restore)
}

// SetAsideIn returns the epoch of a key in a SetAsideFolder. Earlier releases named their folders otherwise, and promised to leave them alone.
func SetAsideIn(key string) (restore Epoch, ok bool) {
	_, err := fmt.Sscanf(key, SetAsidePrefix+"restore-%d/", &restore)
	return restore, err == nil
}

// NewObjectKey names a new object of a table, such as tables/17/data/EPOCH-RANDOM.parquet.
// No key is ever written with two different contents.
func NewObjectKey(id ID, folder string, e Epoch, extension string) string {
	return fmt.Sprintf("%s%s/%08x-%s.%s", Prefix(id), folder, uint64(e), strings.ToLower(rand.Text()[:20]), extension)
}

// partFolder holds the rows of outside engines' commits until a checkpoint, as packs do those of other writes.
const partFolder = "parts"

// PartLeadEpochs is how far ahead of its commit's start a part is named.
const PartLeadEpochs = 16

// NewPartKey names the object of one part of a write. See Name.Part.
func NewPartKey(id ID, e Epoch) string { return NewObjectKey(id, partFolder, e, "rows") }

// IsPartKey reports whether a key is from NewPartKey.
func IsPartKey(key string) bool { return path.Base(path.Dir(key)) == partFolder }

// ManifestLeadEpochs is how far ahead a manifest is named.
const ManifestLeadEpochs = 8

// LeadOf returns how many epochs ahead one of SparedObjects is named at most.
func LeadOf(object string) Epoch {
	switch path.Base(path.Dir(object)) {
	case markerFolder:
		return 0
	case partFolder:
		return PartLeadEpochs
	}
	return ManifestLeadEpochs
}

// SparedObjects returns the object under its table's prefix that is stored last for each entry of a version that has any:
// a checkpoint's manifest, the marker of a removal, or the last part of a write.
func SparedObjects(c *Change, writes []Write) (objects []string) {
	if c.Manifest != "" {
		return []string{c.Manifest}
	} else if c.Removal != nil && c.Removal.Marker != "" && !endsInTombstones(writes) {
		return []string{c.Removal.Marker} // An update's parts are stored before it, and a delete's after it.
	}
	for i := range writes {
		if writes[i].Name.Kind == ByPart && (i+1 == len(writes) || writes[i+1].Name.Kind != ByPart) {
			objects = append(objects, writes[i].File.Object)
		}
	}
	return objects
}

// SpareKey names an empty object that is stored after each of SparedObjects, and before its swap. A store that has neither is a
// snapshot from before them, and one that has only the spare has merely lost an object. No table refers to it, so it is collected as a marker is.
func SpareKey(object string) string {
	return path.Dir(path.Dir(object)) + "/" + spareFolder + "/" + strings.TrimSuffix(path.Base(object), path.Ext(object))
}

const spareFolder = "spares"

// markerFolder holds one small object for each recent delete. See Removal.
const markerFolder = "deletes"

// NewMarkerKey names the marker of a delete whose search was of a version. No table refers to it,
// so garbage collection deletes it after the grace period.
func NewMarkerKey(id ID, e Epoch, version uint64) string {
	return NewObjectKey(id, markerFolder, e, strconv.FormatUint(version, 10))
}

// MarkersPrefix starts the keys of a table's markers.
func MarkersPrefix(id ID) string { return Prefix(id) + markerFolder + "/" }

// MarkedVersion returns the version in a key from NewMarkerKey.
func MarkedVersion(key string) (version uint64, ok bool) { return versionIn(markerFolder, key) }

// changeFolder holds a copy of each recent change to a table's columns, name or retention, for a restore.
const changeFolder = "changes"

// NewChangeKey names the copy of a change that can land in a version or a later one. It is collected as a marker is.
func NewChangeKey(id ID, e Epoch, version uint64) string {
	return NewObjectKey(id, changeFolder, e, strconv.FormatUint(version, 10))
}

// ChangedVersion returns the version in a key from NewChangeKey.
func ChangedVersion(key string) (version uint64, ok bool) { return versionIn(changeFolder, key) }

func versionIn(folder, key string) (version uint64, ok bool) {
	version, err := strconv.ParseUint(strings.TrimPrefix(path.Ext(key), "."), 10, 64)
	return version, err == nil && path.Base(path.Dir(key)) == folder
}

// icebergFolder holds what is published for outside engines. ClickHouse reads nothing outside
// a table's prefix. The folder is not the usual "metadata", where an engine that bypassed the
// Iceberg endpoint would find an outdated file and take it for the newest.
const icebergFolder = "iceberg"

// PublicationSetting is the catalog's setting that points at what was last published of a table.
func PublicationSetting(id ID) string { return fmt.Sprint("iceberg/", id) }

// IcebergPrefix is where a table's publications are.
func IcebergPrefix(id ID) string { return Prefix(id) + icebergFolder + "/" }

// NewIcebergKey starts the name of an object that publishes a version to outside engines.
// Its epoch is in decimal, because ClickHouse refuses a metadata file whose name starts otherwise.
func NewIcebergKey(id ID, e Epoch, version uint64) string {
	return fmt.Sprintf("%s%d-%d-%s", IcebergPrefix(id), e, version, strings.ToLower(rand.Text()[:16]))
}

// IcebergMetadataSuffix ends the name of a publication's metadata file.
const IcebergMetadataSuffix = ".metadata.json"

// RemovedFolder holds a table's long lists of the ids of removed rows.
const RemovedFolder = "removed"

// DataFolder holds a table's data files.
const DataFolder = "data"

// EnginePrefixes returns all that outside engines read of a table. The rest of its Prefix has what
// the API does not show to readers, such as the names of writes and the keys of deletes.
func EnginePrefixes(id ID) []string { return enginePrefixes(Prefix(id)) }

// AllEnginePrefixes is EnginePrefixes with a * in place of the id.
func AllEnginePrefixes() []string { return enginePrefixes(TablesPrefix + "*/") }

func enginePrefixes(table string) []string {
	return []string{table + DataFolder + "/", table + icebergFolder + "/"}
}

// StagingPrefix is where outside engines may write. A commit copies their rows into
// our own files, so no table refers to anything here, and garbage collection takes their files by age.
const StagingPrefix = "staging/"

// StagingPrefixOf returns where the holder of one token, by its id, stages files for one table. Less
// its last slash, it is the table's location for an engine that writes. Tokens are kept apart, or one
// that may only append could replace the files of another's DELETE just before they are committed.
func StagingPrefixOf(id ID, tokenID string) string {
	digest := sha256.Sum256([]byte(tokenID))
	return fmt.Sprintf("%s%d/%x/", StagingPrefix, id, digest[:12])
}

const stagedFolder = StagingPrefix + `\d+/[0-9a-f]{24}/`

var stagedKey = regexp.MustCompile(`^` + stagedFolder)

// IsStagedKey reports whether a key lies under some StagingPrefixOf. Others may keep things under so common a name as StagingPrefix.
func IsStagedKey(key string) bool { return stagedKey.MatchString(key) }

// IsMaintenanceKey reports whether a key, which may begin with a cluster's prefix, is of an object
// that deletes or checkpoints write, a stamp, or a copy under SalvagePrefix. Those bring no new rows into the store, and no engine can write them.
func IsMaintenanceKey(key string) bool {
	folder := tablesKey.FindStringSubmatch(key)
	return (stampKey.MatchString(key) || salvageKey.MatchString(key) || folder != nil && folder[1] != icebergFolder && folder[1] != partFolder) &&
		!anyStagedKey.MatchString(key) && !strings.HasSuffix(key, StrayDeletesSuffix)
}

// A cluster's prefix may have any of our folders' names in it.
var (
	tablesKey    = regexp.MustCompile(`(?:^|/)` + TablesPrefix + `\d+/([^/]+)/[^/]+$`)
	stampKey     = regexp.MustCompile(`(?:^|/)` + StampPrefix + `[0-9a-f]{8}/[^/]+$`)
	anyStagedKey = regexp.MustCompile(stagedFolder)
)

// StrayDeletesSuffix ends the name of a file of position deletes from DuckDB, and of none of our objects. DuckDB
// puts those beside the data file that they concern, whatever it is told. So they are the one kind of file
// that an engine may stage under a table's EnginePrefixes.
const StrayDeletesSuffix = "-deletes.parquet"

// StrayDeletes returns the patterns of those files under some EnginePrefixes, with a * for any text.
func StrayDeletes(prefixes []string) (patterns []string) {
	for _, prefix := range prefixes {
		patterns = append(patterns, prefix+"*"+StrayDeletesSuffix)
	}
	return patterns
}

// deletesFolder holds the position deletes that are published. Later publications may use them too.
const deletesFolder = icebergFolder + "/deletes"

// NewDeleteFileKey names a position delete file whose contents have the given digest.
func NewDeleteFileKey(id ID, e Epoch, digest string) string {
	return NewObjectKey(id, deletesFolder, e, digest+".parquet")
}

// IsDeleteFileKey reports whether a key is from NewDeleteFileKey.
func IsDeleteFileKey(key string) bool { return strings.HasSuffix(path.Dir(key), deletesFolder) }

// DeleteFileDigest returns the digest in a key from NewDeleteFileKey.
func DeleteFileDigest(key string) string {
	return strings.TrimPrefix(path.Ext(strings.TrimSuffix(key, ".parquet")), ".")
}

// DeleteFilesFrom returns how to list the position delete files that are named after epoch e or a later one.
func DeleteFilesFrom(id ID, e Epoch) (prefix, after string) {
	prefix = Prefix(id) + deletesFolder + "/"
	return prefix, fmt.Sprintf("%s%08x", prefix, uint64(e))
}

// EpochOf returns the epoch in the name of a pack, or of a key from NewObjectKey or NewIcebergKey.
func EpochOf(key string) (Epoch, bool) {
	var digits string
	base := 16
	if IsPack(key) {
		_, rest, _ := strings.Cut(key, "/")
		digits, _, _ = strings.Cut(rest, "/")
	} else {
		digits, _, _ = strings.Cut(key[strings.LastIndexByte(key, '/')+1:], "-")
		if path.Base(path.Dir(key)) == icebergFolder {
			base = 10
		}
	}
	e, err := strconv.ParseUint(digits, base, 64)
	return Epoch(e), err == nil && !strings.HasSuffix(key, StrayDeletesSuffix)
}
