package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
)

// CheckReplaces fails if saving b at path would destroy anything but an empty file, a damaged backup, or one that b supersedes.
func (b *Backup) CheckReplaces(path string) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return errors.New("it is not a regular file")
	case info.Size() == 0:
		return nil
	}
	old, err := readFile(path)
	switch {
	case errors.Is(err, errDamaged):
		return nil
	case err != nil:
		return err
	case old.Cluster != b.Cluster:
		return fmt.Errorf("it is a backup of another cluster, %s", old.Cluster)
	case b.position().Less(old.position()):
		return errors.New("it is a backup of a later state than the catalog is in")
	}
	for _, t := range old.Tables {
		if slices.Contains(b.Unreadable, t.ID) {
			return fmt.Errorf("it has the table %s, whose copy in the catalog is damaged", t.Root.Name)
		}
	}
	return nil
}

// readFile looks at the start first, since a file that is no backup may have any size.
func readFile(path string) (*Backup, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	start := make([]byte, len(magic))
	if _, err := f.ReadAt(start, 0); err != nil || string(start) != magic {
		return nil, errors.New("it is not a backup that this release can read")
	}
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Parse(file)
}
