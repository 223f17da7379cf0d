package disk

import (
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// A large file that no record names is most often an upload that a crash cut short. But it may be a sound
// object whose part of the log is missing, as while a copy of the directory is under way. So it is set aside,
// and comes back if a later start finds its record.

// orphansKept is long enough to notice a mistake, and well within the default deadline for erasure.
const orphansKept = 24 * time.Hour

func (d *Disk) orphanDir() string { return filepath.Join(d.dir, "orphans") }

func (d *Disk) orphanPath(id uint64) string { return filepath.Join(d.orphanDir(), fileName(id)) }

// sortLargeFiles puts each large file where it belongs. logged holds those that the log has ever
// named: one of them that is not in use has been deleted or replaced, and goes at once.
func (d *Disk) sortLargeFiles(logged map[uint64]bool) error {
	used := make(map[uint64]bool)
	d.index.Scan(func(_ string, e entry) bool {
		if e.large != 0 {
			used[e.large] = true
		}
		return true
	})
	orphans, err := fileIDs(d.orphanDir())
	for _, id := range orphans {
		if logged[id] {
			err = errors.Join(err, os.Rename(d.orphanPath(id), d.largePath(id)))
		}
	}
	ids, unread := fileIDs(d.largeDir())
	if err = errors.Join(err, unread); err != nil {
		return err
	}
	for _, id := range ids {
		switch {
		case used[id]:
		case logged[id]:
			d.removeLarge(id)
		default:
			slog.Warn("setting aside a large file that the store's log does not name", "file", d.orphanPath(id), "for", orphansKept)
			now := time.Now()
			if err := errors.Join(os.Chtimes(d.largePath(id), now, now), os.Rename(d.largePath(id), d.orphanPath(id))); err != nil {
				// As when large/ is a volume of its own. It is as safe where it is.
				slog.Warn("could not set it aside, so it stays", "error", err)
			}
		}
	}
	if len(orphans) == 0 {
		return nil
	}
	return d.syncDir(d.largeDir())
}

// dropTornEnd cuts a segment off. Damage to a batch that was acknowledged just before the crash looks the same, so the bytes are kept for a while.
func (d *Disk) dropTornEnd(f *os.File, contents []byte, from int64) error {
	aside := d.orphanPath(rand.Uint64() | 1)
	slog.Warn("dropping the end of the store's log, which a crash cut short", "bytes", int64(len(contents))-from, "kept", aside, "for", orphansKept)
	// A full disk must still start, since only deletes can free it.
	if err := d.setAside(aside, contents[from:]); err != nil && !errors.Is(asFull(err), ErrFull) {
		return err
	}
	return f.Truncate(from)
}

// expireOrphans removes the files that were set aside over orphansKept ago.
func (d *Disk) expireOrphans() error { return removeOlder(d.orphanDir(), "", orphansKept) }

// DropLeftovers removes the orphans and the damaged records that were set aside over so long ago. They may hold deleted values.
func (d *Disk) DropLeftovers(age time.Duration) error {
	return errors.Join(removeOlder(d.orphanDir(), "", age), removeOlder(d.dir, damagedPrefix, age))
}

// removeOlder removes the old files in a directory whose names are a prefix and a fileName, perhaps with more after a dash.
func removeOlder(dir, prefix string, age time.Duration) error {
	files, err := os.ReadDir(dir)
	for _, f := range files {
		rest, hasPrefix := strings.CutPrefix(f.Name(), prefix)
		name, _, _ := strings.Cut(rest, "-")
		if id, _ := strconv.ParseUint(name, 16, 64); !hasPrefix || fileName(id) != name {
			continue
		}
		if info, unread := f.Info(); unread == nil && time.Since(info.ModTime()) > age {
			err = errors.Join(err, os.Remove(filepath.Join(dir, f.Name())))
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil // An operator may remove them sooner.
	}
	return err
}
