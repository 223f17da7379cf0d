package iceberg

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/turntable-db/turntable/internal/table"
)

// prefix holds all that this package writes. Keys start with their epoch, so the oldest list first.
const prefix = "iceberg/"

// maxSnapshots bounds the list of snapshots, which every load sends whole.
const maxSnapshots = 100

// The objects of a publication are its stem and one of these.
const (
	stateSuffix    = ".state.json"
	metadataSuffix = ".metadata.json"
	listSuffix     = ".list.avro"
	manifestSuffix = ".manifest.avro"
)

// newStem names objects that no other publisher, and no other try of this one, will write.
func newStem(snap *table.Snapshot) string {
	return fmt.Sprintf("%s%08x-%s-%d-%s", prefix, uint64(snap.Epoch), snap.Table, snap.Head.Version,
		strings.ToLower(rand.Text()[:16]))
}

// publication is one Iceberg metadata file, with what the next publisher needs to build
// on it. It is stored beside that file and never changes.
type publication struct {
	Stem    string       `json:"stem"`
	Table   string       `json:"table"`
	Version uint64       `json:"version"`
	Time    int64        `json:"time"` // of Version, in Unix microseconds
	Schema  table.Schema `json:"schema"`
	// Files are the newest snapshot's, in version order. Those above Through are this
	// package's copies of the tail.
	Files   []file `json:"files"`
	Through uint64 `json:"through"`
	// Snapshots is oldest first, each the parent of the next. It is empty until there are rows.
	Snapshots []snapshot `json:"snapshots"`
}

type file struct {
	table.MergedFile
	AddedIn uint64 `json:"added_in"` // the snapshot that brought it in
}

// snapshot is an Iceberg snapshot. Its id and its sequence number are both Version.
type snapshot struct {
	Version uint64            `json:"version"`
	Parent  uint64            `json:"parent"` // 0 if none
	Time    int64             `json:"time"`
	Columns int               `json:"columns"`
	Stem    string            `json:"stem"`
	Summary map[string]string `json:"summary"`
	// Epoch is the one from which the life of its shortest-lived object is counted.
	Epoch table.Epoch `json:"epoch"`
}

// contents is a version's rows as files that an outside engine can open.
type contents struct {
	files []table.MergedFile
	epoch table.Epoch // as snapshot.Epoch
	// uploads wait for the files that may still be on their way, beside the metadata.
	uploads []func() error
}

// horizon is the oldest epoch whose objects may still be handed out.
type horizon table.Epoch

// horizonAt returns the horizon that lets objects be handed out for life epochs.
func horizonAt(now, life table.Epoch) horizon { return horizon(max(now+1, life) - life) }

func (h horizon) admits(e table.Epoch) bool { return e >= table.Epoch(h) }

func (h horizon) admitsKey(key string) bool {
	e, ok := table.EpochOf(key)
	return ok && h.admits(e)
}

// listable returns the newest run of p's snapshots that may still be handed out.
// Cutting only at the old end keeps the parent chain whole. p may be nil.
func (p *publication) listable(h horizon) []snapshot {
	if p == nil {
		return nil
	}
	i := len(p.Snapshots)
	for i > 0 && h.admits(p.Snapshots[i-1].Epoch) {
		i--
	}
	return p.Snapshots[i:]
}

// serves reports whether p can answer a load that must show version. p may be nil.
func (p *publication) serves(version uint64, h horizon) bool {
	return p != nil && p.Version >= version && len(p.listable(h)) == len(p.Snapshots)
}

// follow returns the publication of snap that continues parent, which may be nil and is
// at no later version, and the files that its newest snapshot drops.
func follow(parent *publication, snap *table.Snapshot, c contents, h horizon) (p *publication, dropped []file) {
	p = &publication{
		Stem: newStem(snap), Table: snap.Table, Version: snap.Head.Version, Time: snap.Head.Time,
		Schema: snap.Root.Schema, Through: snap.Root.Through, Snapshots: parent.listable(h),
	}
	next := snapshot{Version: p.Version, Time: p.Time, Columns: len(p.Schema), Stem: p.Stem, Epoch: c.epoch}
	var before []file
	if len(p.Snapshots) > 0 {
		if parent.Version == p.Version { // only the old end of the list has aged
			p.Files = parent.Files
			return p, nil
		}
		before, next.Parent = parent.Files, parent.Version
	}
	if len(c.files) == 0 {
		return p, nil
	}

	addedIn := make(map[string]uint64, len(before))
	for _, f := range before {
		addedIn[f.Object] = f.AddedIn
	}
	var added []file
	for _, m := range c.files {
		f := file{MergedFile: m, AddedIn: addedIn[m.Object]}
		if f.AddedIn == 0 {
			f.AddedIn = p.Version
			added = append(added, f)
		}
		delete(addedIn, m.Object)
		p.Files = append(p.Files, f)
	}
	for _, f := range before {
		if addedIn[f.Object] != 0 {
			dropped = append(dropped, f)
		}
	}
	next.Summary = summarize(p.Files, added, dropped)
	kept := p.Snapshots[max(0, len(p.Snapshots)+1-maxSnapshots):]
	p.Snapshots = append(slices.Clone(kept), next)
	return p, dropped
}

// summarize describes a snapshot in Iceberg's words.
func summarize(all, added, dropped []file) map[string]string {
	summary := map[string]string{"total-delete-files": "0", "total-position-deletes": "0", "total-equality-deletes": "0"}
	count := func(files []file, filesKey, rowsKey, sizeKey string) (rows int64) {
		var size int64
		for _, f := range files {
			rows, size = rows+f.Rows, size+f.Size
		}
		if len(files) > 0 {
			summary[filesKey] = strconv.Itoa(len(files))
			summary[rowsKey], summary[sizeKey] = strconv.FormatInt(rows, 10), strconv.FormatInt(size, 10)
		}
		return rows
	}
	count(all, "total-data-files", "total-records", "total-files-size")
	rowsIn := count(added, "added-data-files", "added-records", "added-files-size")
	rowsOut := count(dropped, "deleted-data-files", "deleted-records", "removed-files-size")
	switch {
	case len(dropped) == 0:
		summary["operation"] = "append"
	case rowsIn == rowsOut:
		summary["operation"] = "replace"
	default:
		// Old and new rows share a file. An incremental reader would deliver the old ones
		// twice if this were called an append, and miss the new ones if it were a replace.
		summary["operation"] = "overwrite"
	}
	return summary
}
