// Package rebase says what an engine's commit does to a table's rows, in terms that no append or
// compaction changes: the ids of the rows that it removes, and the rows that it adds.
//
// Compare lists the files in which the engine's snapshot differs from its parent, and Change.Rows
// reads them. The parent is always our own record of it. All else is foreign input: it is read only
// from the engine's staging prefix, each file once, and a fault in it is a table.ErrInvalid.
package rebase

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	spec "github.com/apache/iceberg-go"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// A commit may have so many manifests, and so many other files, of its own.
	maxManifests, maxFiles = 1000, 10_000
	// maxFileSize is above that of our own largest data file, which an engine may write anew.
	maxFileSize = 256 << 20
	// maxRows is for all of those files. It bounds the memory for positions in them, however scattered.
	maxRows = 1 << 30
)

// Withheld is the name of a manifest that does not exist, which an append may have kept from the list that it was shown.
// A user finds it in the error of a scan.
const Withheld = "files-from-before-an-alteration-are-being-rewritten-so-load-the-table-again-later.avro"

// ErrElsewhere means that an engine read another snapshot than the one that it commits onto, so
// the difference between the two would not be the statement's doing alone.
var ErrElsewhere = errors.New("the statement read an earlier snapshot than the one that its commit is based on")

var errTooManyFiles = table.Invalidf("a commit may add %d files", maxFiles)

// Store is what rebasing needs of *store.S3.
type Store interface {
	GetAtMost(ctx context.Context, key string, most int64) ([]byte, error)
}

// Commit is an engine's snapshot and its parent.
type Commit struct {
	Store Store
	// IDs returns the ids of the rows in one of our data files, which rise with their positions.
	IDs func(ctx context.Context, key string) (table.RowSet, error)
	// SortedIDs is the method of *scan.Scanner. It takes the place of IDs for a sorted copy.
	SortedIDs func(ctx context.Context, key string, each func(position, id table.RowID)) error

	Bucket  string // what a URL has before a key
	Table   table.ID
	Staging string // the prefix under which the engine's files must be
	// Folder is the part of Staging for statements that have read Parent.
	Folder string

	Parent string // the key of our manifest list, or empty if the table has no snapshot
	List   string // the URL of the engine's
	// Steps are the engine's snapshots, in order. The last has List.
	Steps []Step

	// Sender is the writer of the rows that it adds.
	Sender rows.Sender

	// Refreshes says that the engine loads the table again before it commits, so that its files may have been
	// written for an earlier view than Parent. The caller must then judge the commit by Change.Folders.
	Refreshes bool
	// Sparks says that a statement of Spark's wrote the files.
	Sparks bool
	// OnlyAppends says that Parent is not known, and that the snapshot is said to keep all of its files.
	OnlyAppends bool
}

// Step is one of a commit's snapshots.
type Step struct {
	ID   int64
	List string
	// Appends says that its new files hold only the engine's own rows, and Rewrites that they may hold rows that have only survived a delete.
	Appends, Rewrites bool
}

// Through returns the commit that would have ended with one of c's Steps.
func (c *Commit) Through(step int) Commit {
	earlier := *c
	earlier.Steps, earlier.List = c.Steps[:step+1], c.Steps[step].List
	return earlier
}

// file is a data file or a file of position deletes.
type file struct {
	key        string
	deletes    bool
	step       int  // which of Commit.Steps has added it
	rewrite    bool // that one Rewrites
	rows, size int64
	// Our position deletes concern only the data files with URLs from first to last.
	first, last string
}

// Change is the difference between an engine's snapshot and its parent, as files.
type Change struct {
	Commit
	added, addedDeletes []file
	// withdrawn has the files that one of its steps appends and a later one drops, if rewritten files may have their rows.
	withdrawn []file
	// parent has our files by their keys, and dropped those of them that the snapshot lacks.
	// They are not filled in for a plain append.
	parent, dropped map[string]file

	// Rows notes the positions of the rows in the commit's own files that it deletes, or that have only survived.
	deleted, survived positions
	removedRows       int64
}

// Compare reads the manifests of c.
func Compare(ctx context.Context, c Commit) (*Change, error) {
	change := &Change{Commit: c, parent: map[string]file{}, dropped: map[string]file{}}
	ours, err := change.parentManifests(ctx)
	if err != nil {
		return nil, err
	}
	missing := slices.Clone(ours)
	entries, err := change.readSnapshot(ctx, c.List, func(listed listEntry) bool {
		url := listed.URL
		if c.OnlyAppends || path.Base(url) == Withheld {
			return c.isOurs(url)
		}
		n := len(missing)
		missing = slices.DeleteFunc(missing, func(m spec.ManifestFile) bool { return m.FilePath() == url })
		return len(missing) < n
	})
	if err != nil {
		return nil, err
	}
	if c.OnlyAppends {
		entries = slices.DeleteFunc(entries, func(e entry) bool { return c.isOurs(e.File.URL) })
	}
	hasDeletes := slices.ContainsFunc(entries, func(e entry) bool { return e.File.Content != dataContent })
	if c.OnlyAppends && hasDeletes {
		return nil, table.Invalidf("an append cannot have delete files")
	}
	if len(missing) > 0 || hasDeletes {
		for _, m := range ours {
			if err := change.readParent(ctx, m, slices.Contains(missing, m)); err != nil {
				return nil, err
			}
		}
	}
	if err := change.sort(entries); err != nil {
		return nil, err
	}
	return change, change.findWithdrawn(ctx)
}

// sort takes each live entry of the engine's manifests for a file that it adds, or for one of ours that it keeps.
func (c *Change) sort(entries []entry) error {
	seen, rowsLeft := map[string]bool{}, int64(maxRows)
	steps, rewrites := map[int64]int{}, map[int64]bool{}
	for i, s := range c.Steps {
		steps[s.ID], rewrites[s.ID] = i, s.Rewrites
	}
	for _, e := range entries {
		url := e.File.URL
		if seen[url] {
			return table.Invalidf("the snapshot lists %.300q twice", url)
		}
		seen[url] = true
		if key, ok := strings.CutPrefix(url, c.Bucket); ok && c.dropped[key].key != "" {
			delete(c.dropped, key)
			continue
		}
		key, err := c.stagedKey(url, e.File.Content == positionsContent)
		f := file{key: key, rows: e.File.Rows, size: e.File.Size, deletes: e.File.Content == positionsContent, step: steps[*e.Snapshot], rewrite: rewrites[*e.Snapshot]}
		switch {
		case err != nil:
			return err
		case e.File.Content != dataContent && !f.deletes:
			return table.Invalidf("Turntable does not support equality deletes: have the engine write position deletes")
		case !strings.EqualFold(e.File.Format, "parquet"):
			return table.Invalidf("Turntable does not support files in the format %.20q: have the engine write Parquet", e.File.Format)
		case f.size <= 0 || f.size > maxFileSize:
			return table.Invalidf("%s has %d bytes, and a file may have %d MiB", url, f.size, maxFileSize>>20)
		case len(c.added)+len(c.addedDeletes) == maxFiles:
			return errTooManyFiles
		case f.rows < 0 || f.rows > rowsLeft:
			return table.Invalidf("a commit's files may have %d rows", maxRows)
		case f.deletes:
			c.addedDeletes = append(c.addedDeletes, f)
		default:
			c.added = append(c.added, f)
		}
		rowsLeft -= f.rows
	}
	// Engines list the newest manifest first, and in a keyed table the last row to land wins.
	slices.SortStableFunc(c.added, func(a, b file) int { return a.step - b.step })
	if c.Removes() && c.isElsewhere() && !c.Refreshes {
		return ErrElsewhere
	}
	return nil
}

// isElsewhere reports whether any of the engine's files was written for another view than Parent.
func (c *Change) isElsewhere() bool {
	return slices.ContainsFunc(slices.Concat(c.added, c.addedDeletes), func(f file) bool {
		return strings.HasPrefix(f.key, c.Staging) && !strings.HasPrefix(f.key, c.Folder)
	})
}

// Folders returns the names of those in Staging that have any of the commit's data files or position deletes.
func (c *Change) Folders() []string {
	names := map[string]bool{}
	for _, f := range slices.Concat(c.added, c.addedDeletes) {
		if rest, ok := strings.CutPrefix(f.key, c.Staging); ok {
			name, _, _ := strings.Cut(rest, "/")
			names[name] = true
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// Adds reports whether the commit has data files.
func (c *Change) Adds() bool { return len(c.added) > 0 }

// InsertsBeside reports whether the commit has position deletes, and more new rows than an update of the removed ones would bring.
func (c *Change) InsertsBeside(removed table.RowSet) bool {
	return len(c.addedDeletes) > 0 && !removed.IsEmpty() && countRows(c.added) > removed.Len()
}

// DropsFiles reports whether the commit lacks any of its parent's data files.
func (c *Change) DropsFiles() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(c.dropped)), func(f file) bool { return !f.deletes })
}

// isOurs reports whether a URL is of an object that engines may read of the table, and that none of them can have written.
func (c *Commit) isOurs(url string) bool {
	key, inBucket := strings.CutPrefix(url, c.Bucket)
	return inBucket && IsPlainKey(key) && slices.Contains(table.EnginePrefixes(c.Table), path.Dir(key)+"/") && !strings.HasSuffix(key, table.StrayDeletesSuffix)
}

// IsPlainKey reports whether every store takes a key from an engine as it is. Some, and proxies before them, resolve "..".
func IsPlainKey(key string) bool {
	const maxKeySize = 1024
	odd := func(r rune) bool { return r < ' ' || r > '~' || r == '\\' || r == '%' }
	return path.Clean(key) == key && len(key) <= maxKeySize && !strings.ContainsFunc(key, odd)
}

// Removes reports whether the commit does more than append.
func (c *Change) Removes() bool { return len(c.dropped)+len(c.addedDeletes) > 0 }

// stagedKey returns the key in a URL from an engine.
func (c *Change) stagedKey(url string, deletes bool) (string, error) {
	key, inBucket := strings.CutPrefix(url, c.Bucket)
	stray := deletes && strings.HasSuffix(key, table.StrayDeletesSuffix) && slices.Contains(table.EnginePrefixes(c.Table), path.Dir(key)+"/")
	if !inBucket || !stray && !strings.HasPrefix(key, c.Staging) || !IsPlainKey(key) {
		return "", table.Invalidf("%.300q is not under %s, where this token stages its files for this table", url, c.Bucket+c.Staging)
	}
	return key, nil
}

// fetchStaged returns a file of the engine's that has no more than most bytes.
func (c *Change) fetchStaged(ctx context.Context, key string, most int64) ([]byte, error) {
	body, err := c.Store.GetAtMost(ctx, key, most+1)
	switch {
	case errors.Is(err, store.ErrNotFound):
		return nil, table.Invalidf("%s does not exist", c.Bucket+key)
	case int64(len(body)) > most:
		return nil, table.Invalidf("%s has over %d bytes", c.Bucket+key, most)
	}
	return body, err
}

// fetchOurs is for what a view that has not lapsed still has.
func (c *Change) fetchOurs(ctx context.Context, key string) ([]byte, error) {
	return c.Store.GetAtMost(ctx, key, maxFileSize)
}

func (c *Change) parentManifests(ctx context.Context) ([]spec.ManifestFile, error) {
	if c.Parent == "" {
		return nil, nil
	}
	body, err := c.fetchOurs(ctx, c.Parent)
	if err != nil {
		return nil, err
	}
	return spec.ReadManifestList(bytes.NewReader(body))
}

// readParent notes the files in one of our manifests. If the snapshot lacks it, they count as dropped
// until one of the engine's manifests is found to have them.
func (c *Change) readParent(ctx context.Context, m spec.ManifestFile, missing bool) error {
	body, err := c.fetchOurs(ctx, strings.TrimPrefix(m.FilePath(), c.Bucket))
	if err != nil {
		return err
	}
	entries, err := spec.ReadManifest(m, bytes.NewReader(body), true)
	if err != nil {
		return fmt.Errorf("%s: %w", m.FilePath(), err)
	}
	for _, e := range entries {
		d := e.DataFile()
		f := file{
			key: strings.TrimPrefix(d.FilePath(), c.Bucket), deletes: d.ContentType() != spec.EntryContentData, rows: d.Count(), size: d.FileSizeBytes(),
			first: string(d.LowerBoundValues()[pathField]), last: string(d.UpperBoundValues()[pathField]),
		}
		c.parent[f.key] = f
		if missing {
			c.dropped[f.key] = f
		}
	}
	return nil
}
