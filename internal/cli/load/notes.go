package load

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"time"
)

// noteLife bounds the notes: a table's are looked through once a day, and those of this age go.
const noteLife = 400 * 24 * time.Hour

// isHashed keeps pruning away from whatever is no note.
var isHashed = regexp.MustCompile(`^[0-9a-f]{32}$`)

// NotesDir returns where this user's loads keep their notes.
func NotesDir() string {
	state := os.Getenv("XDG_STATE_HOME")
	if home, err := os.UserHomeDir(); state == "" && err == nil {
		state = filepath.Join(home, ".local", "state")
	}
	if dir := filepath.Join(state, "turntable", "loads"); filepath.IsAbs(dir) && os.MkdirAll(dir, 0o700) == nil {
		return dir
	}
	return filepath.Join(os.TempDir(), fmt.Sprintf("turntable-loads-%d", os.Getuid()))
}

// notes is what this machine knows of the loads into one table, and the cluster does not: where
// the files were, and which types were inferred. A note can only stop a load. It never names a
// write or passes one over, so a load that has lost its notes still lands each write once.
type notes struct {
	dir string // empty if none are kept
	err error  // the first failure to keep one
}

func openNotes(root, tableID string) *notes {
	if root == "" || tableID == "" {
		return &notes{}
	}
	n := &notes{dir: filepath.Join(root, hashed(tableID))}
	if info, err := os.Stat(n.file("pruned")); err != nil || time.Since(info.ModTime()) > 24*time.Hour {
		n.put("pruned", true)
		n.prune(n.dir)
		n.prune(root) // the tables that are no longer loaded into
	}
	return n
}

func hashed(s string) string {
	sum := sha256.Sum256([]byte(s))
	return fmt.Sprintf("%x", sum[:16])
}

func (n *notes) file(key string) string { return filepath.Join(n.dir, hashed(key)) }

func (n *notes) get(key string, into any) (found bool) {
	if n.dir == "" {
		return false
	}
	text, err := os.ReadFile(n.file(key))
	return err == nil && json.Unmarshal(text, into) == nil
}

// put replaces a note in one step, since a load may be killed at any moment.
func (n *notes) put(key string, value any) {
	if n.dir == "" {
		return
	}
	n.note(os.MkdirAll(n.dir, 0o700))
	f, err := os.CreateTemp(n.dir, "new-")
	if err == nil {
		err = errors.Join(json.NewEncoder(f).Encode(value), f.Close())
	}
	if err == nil {
		err = os.Rename(f.Name(), n.file(key))
	}
	n.note(err)
}

func (n *notes) remove(key string) {
	if n.dir != "" {
		n.note(os.Remove(n.file(key)))
	}
}

func (n *notes) note(err error) {
	if n.err == nil && !errors.Is(err, fs.ErrNotExist) {
		n.err = err
	}
}

func (n *notes) prune(dir string) {
	entries, _ := os.ReadDir(dir) // What is missed goes on another day.
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > noteLife && isHashed.MatchString(entry.Name()) {
			n.note(os.RemoveAll(filepath.Join(dir, entry.Name())))
		}
	}
}
