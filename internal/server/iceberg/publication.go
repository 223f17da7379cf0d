package iceberg

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/turntable-db/turntable/internal/table"
)

const (
	// maxSnapshots bounds the list of snapshots, which every load sends whole. One that follows a gap
	// is never the last of its publication, and does not count, so the list may be twice as long.
	maxSnapshots = 256
	// A new base is due once the last one has so many files or snapshots on top of it.
	maxAppendedFiles, maxAppendedSnapshots = 16, 32
)

// The objects of a publication are its stem and one of these.
const (
	metadataSuffix = table.IcebergMetadataSuffix
	listSuffix     = ".list.avro"
	manifestSuffix = ".manifest.avro"
	dataSuffix     = ".parquet"
	// writersInfix comes before the suffix of a manifest or a list that is for engines that write.
	writersInfix = ".rw"
)

// newStem names objects that no other publisher, and no other attempt of this one, will write.
func newStem(snap *table.Snapshot) string {
	return table.NewIcebergKey(snap.ID, snap.Epoch, snap.Head.Version)
}

// versionOf returns the version in a stem.
func versionOf(stem string) (version uint64, ok bool) {
	_, err := fmt.Sscanf(path.Base(stem), "%d-%d-", new(uint64), &version)
	return version, err == nil
}

// publication is what one Iceberg metadata file is rendered from, and what the next
// publisher builds on. It is stored inside that file and never changes. Its size does not
// depend on how many files the table has.
type publication struct {
	Stem      string        `json:"stem"`
	Table     table.ID      `json:"table"`
	Version   uint64        `json:"version"`
	Time      int64         `json:"time"` // of Version, in Unix microseconds
	Schema    []column      `json:"schema"`
	LastField table.FieldID `json:"last_field"`
	// Properties are those that users have set.
	Properties map[string]string `json:"properties,omitempty"`
	SortOrder  []sortField       `json:"sort_order,omitempty"`
	// Generation is the table's. Earlier has the last columns of each earlier one that a snapshot is of.
	Generation uint64              `json:"generation,omitempty"`
	Earlier    map[uint64][]column `json:"earlier,omitempty"`
	// Snapshots is oldest first, each the parent of the next, and starts with a base.
	// It is empty until the table has had rows.
	Snapshots []snapshot `json:"snapshots"`
	// Appended are the files that the snapshots since the newest base have added.
	Appended []file `json:"appended"`
	// BaseManifest is the table's own manifest from which the newest base was made.
	BaseManifest string `json:"merged"`
	// Removed is how many rows had ever left the table by Version.
	Removed int64 `json:"removed,omitempty"`
	// Lasting is nil if its snapshots die of age.
	Lasting *lasting `json:"lasting,omitempty"`
}

// file is a data file, with the snapshot that added it.
type file struct {
	table.DataFile
	Snapshot int64  `json:"snapshot"`
	Version  uint64 `json:"version"` // of that snapshot
}

// snapshot is an Iceberg snapshot. There are two kinds.
//
// A base adds every file of the table anew, and drops all that its parent had. It is a
// `replace`, which incremental readers pass over. Once it has become the oldest in the list
// it is shown as an `append` without a parent, so that a new stream starts with every row.
// A base that lacks rows of its parent's is a `delete` instead. An oldest one with position deletes
// is an `overwrite`, at which a new stream fails: it would read the files without applying them.
//
// Any other is an `append`, whose files hold exactly the rows that were appended since its parent.
type snapshot struct {
	ID      int64  `json:"id"`
	Version uint64 `json:"version"` // also its sequence number
	Time    int64  `json:"time"`    // from which on the table was as it shows, in Unix microseconds
	// It has the first so many columns of that generation, which make the schema with this id.
	Columns    int    `json:"columns"`
	Generation uint64 `json:"generation,omitempty"`
	SchemaID   int    `json:"schema_id,omitempty"`
	Stem       string `json:"stem"` // of its manifest list, which is its parent's if it adds no file
	Added      count  `json:"added,omitzero"`
	Base       *base  `json:"base,omitempty"`
	// Incremental marks the append before a base that removes rows. It has those rows beside the new
	// ones, as the table may never have had, so only an incremental read may use it. See unreadable.
	Incremental bool `json:"incremental,omitempty"`
	// Outdated marks the append before a base that follows an alteration. It has new columns over the earlier
	// base's files, so an engine that those would mislead may use it only for an incremental read.
	Outdated bool `json:"outdated,omitempty"`
	Floats   bool `json:"floats,omitempty"` // as in base
	// GapFrom, if it is not zero, is the time from which, until Time, the table was not as the snapshot before shows it.
	GapFrom int64 `json:"gap_from,omitempty"`
	// ForWriters says that it has a second manifest list, for engines that write.
	ForWriters bool `json:"for_writers,omitempty"`
	// Changed is until when the table was exactly as the snapshot before shows it, or zero if that is not known.
	Changed int64 `json:"changed,omitempty"`
	// Detached says that it is from before the table took another's name, and serves only time travel. See names.go.
	Detached bool `json:"detached,omitempty"`
	// Files is for a lasting snapshot before the newest base. It has the files that it added, by their keys within
	// the table's prefix. A base leaves out those that the next base has too.
	Files []string `json:"files,omitempty"`
}

// list returns the key of the snapshot's manifest list.
func (s *snapshot) list(forWriters bool) string {
	if forWriters && s.ForWriters {
		return s.Stem + writersInfix + listSuffix
	}
	return s.Stem + listSuffix
}

// base is what only a base has.
type base struct {
	// Epoch is when it was made. Nothing that it or the appends after it need is older.
	Epoch        table.Epoch `json:"epoch"`
	ManifestSize int64       `json:"manifest_size"`
	// WritersManifestSize is there if the snapshot is ForWriters.
	WritersManifestSize int64 `json:"writers_manifest_size,omitempty"`
	// Removes says that it lacks rows which its parent has.
	Removes bool `json:"removes,omitempty"`
	// Outdated says that it has too many outdated files to copy, and Floats that some of those have floats for a double.
	Outdated bool `json:"outdated,omitempty"`
	Floats   bool `json:"floats,omitempty"`
	// Deletes counts its position delete files, and the positions in them.
	Deletes            count `json:"deletes,omitzero"`
	DeleteManifestSize int64 `json:"delete_manifest_size,omitempty"`

	// Only a lasting one needs the rest. Made is in Unix microseconds.
	Made int64 `json:"made,omitempty"`
	// ManifestChecksum is 0 if an earlier release has made the base, or has continued its chain.
	ManifestChecksum uint32 `json:"manifest_checksum,omitempty"`
	// Unless they are 0, values were removed from the epoch Ends on that the snapshots before it show, and from Holds on that its own files have.
	Ends  table.Epoch `json:"ends,omitempty"`
	Holds table.Epoch `json:"holds,omitempty"`
}

// count sums up some files.
type count struct {
	Files int64 `json:"files"`
	Rows  int64 `json:"rows"`
	Bytes int64 `json:"bytes"`
}

func (c count) plus(d count) count {
	return count{c.Files + d.Files, c.Rows + d.Rows, c.Bytes + d.Bytes}
}

func countOf(files []table.DataFile) (c count) {
	for i := range files {
		c = c.plus(count{1, files[i].Rows, files[i].Size})
	}
	return c
}

// A stream remembers its place as a snapshot's id and a position among that snapshot's new
// files, so an id must never come back with other files. The last snapshot of a version's
// first publication has the version as its id. All others draw one from a range that no
// version reaches, and that a JSON reader's doubles still hold exactly.
const (
	firstDrawnID = 1 << 52
	drawnIDs     = 1 << 51
)

func drawID() int64 { return firstDrawnID + rand.Int64N(drawnIDs) }

// horizon is the oldest epoch whose objects may still be handed out.
type horizon table.Epoch

// horizonAt returns the horizon that lets objects be handed out for life epochs.
func horizonAt(now, life table.Epoch) horizon { return horizon(max(now+1, life) - life) }

// servable returns the horizon for loads: they get the first half of the grace, readers the second.
func servable(now table.Epoch) horizon { return horizonAt(now, grace/2) }

// young returns the horizon behind which a base is followed by a new one, even on an idle
// table. A stream that keeps loading then moves on long before its own snapshot is dropped.
func young(now table.Epoch) horizon { return horizonAt(now, grace/4) }

func (h horizon) admits(e table.Epoch) bool { return e >= table.Epoch(h) }

func (h horizon) admitsKey(key string) bool {
	e, ok := table.EpochOf(key)
	return ok && h.admits(e)
}

// listable returns the newest run of snapshots that may be handed out in epoch now. Cutting
// only at the old end, and only at a base, keeps the chain whole from its first row.
func (p *publication) listable(snapshots []snapshot, now table.Epoch) []snapshot {
	oldest, needed, most, alive := len(snapshots), 0, maxSnapshots, servable(now)
	if l := p.Lasting; l != nil {
		needed, most, alive = l.oldestNeeded(snapshots, now), l.most(), 0
	}
	for counted := 0; oldest > needed && counted < most; oldest-- {
		if snapshots[oldest-1].GapFrom == 0 {
			counted++
		}
	}
	for i, s := range snapshots {
		if s.Base == nil || !alive.admits(s.Base.Epoch) || i < oldest {
			continue
		}
		kept := slices.Clone(snapshots[i:])
		if i > 0 {
			kept[0].GapFrom = beginningOfTime
		}
		return kept
	}
	return nil
}

// sinceBase returns the newest base and the snapshots after it.
func (p *publication) sinceBase() []snapshot {
	for i, s := range slices.Backward(p.Snapshots) {
		if s.Base != nil {
			return p.Snapshots[i:]
		}
	}
	return nil
}

// total counts the files of the newest snapshot.
func (p *publication) total() (c count) {
	for _, s := range p.sinceBase() {
		c = c.plus(s.Added)
	}
	return c
}

// nextRow returns the id of the first row that arrived after p's version.
func (p *publication) nextRow() table.RowID {
	rows := p.Removed
	if len(p.Snapshots) > 0 {
		rows += p.total().Rows - p.sinceBase()[0].Base.Deletes.Rows
	}
	return table.RowID(rows)
}

func (p *publication) lists(id int64) bool {
	return slices.ContainsFunc(p.Snapshots, func(s snapshot) bool { return s.ID == id })
}

// serves reports whether p can answer a load that must show version. p may be nil.
func (p *publication) serves(version uint64, now table.Epoch) bool {
	if p == nil || p.Version < version {
		return false
	}
	if len(p.Snapshots) == 0 {
		return p.Removed == 0 // An emptied table needs a snapshot, so that time travel finds a gap before it.
	}
	return p.listsAll(now) && !p.isAged(now)
}

// listsAll reports whether all of p's snapshots may still be handed out.
func (p *publication) listsAll(now table.Epoch) bool {
	if p.Lasting != nil {
		return p.Lasting.oldestNeeded(p.Snapshots, now) == 0
	}
	return len(p.Snapshots) == 0 || servable(now).admits(p.Snapshots[0].Base.Epoch)
}

// isAged reports whether p's newest base is no longer young. That does not matter in the published chain, onto which no engine commits.
func (p *publication) isAged(now table.Epoch) bool {
	return !p.isPublished() && !young(now).admits(p.sinceBase()[0].Base.Epoch)
}

// summary describes a snapshot in Iceberg's words, given the files that it has and that it drops,
// and its position deletes.
func summary(s *snapshot, oldest bool, total, dropped, deletes count) map[string]string {
	words := map[string]string{
		"operation": "append", "turntable.version": strconv.FormatUint(s.Version, 10),
		"total-equality-deletes": "0",
	}
	say := func(c count, keys string) {
		for i, key := range strings.Fields(keys) {
			words[key] = strconv.FormatInt([]int64{c.Files, c.Rows, c.Bytes}[i], 10)
		}
	}
	if !s.Incremental { // An engine may answer count(*) from the totals.
		say(total.plus(count{Bytes: deletes.Bytes}), "total-data-files total-records total-files-size")
		say(deletes, "total-delete-files total-position-deletes")
	}
	say(s.Added, "added-data-files added-records added-files-size")
	if dropped.Files > 0 {
		words["operation"] = "replace"
		say(dropped, "deleted-data-files deleted-records removed-files-size")
	}
	if s.Base != nil && deletes.Files > 0 {
		say(deletes, "added-delete-files added-position-deletes")
	}
	switch {
	case s.Detached, oldest && deletes.Files > 0:
		words["operation"] = "overwrite"
	case !oldest && s.Base != nil && s.Base.Removes:
		words["operation"] = "delete"
	}
	return words
}
