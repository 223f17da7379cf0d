package up

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/turntable-db/turntable/internal/table"
)

// The format file is written before any data. By it the directories of earlier releases are refused
// without starting their catalog or their store, which would write to them. The first release wrote none.
const (
	formatFile = "format"
	format     = "3\n"
	oldFormat  = "2\n"
)

// CheckFormat reports why this release cannot use dir, which need not exist. It changes nothing.
func CheckFormat(dir string) error {
	found, err := os.ReadFile(filepath.Join(dir, formatFile))
	switch {
	case string(found) == oldFormat:
		return fmt.Errorf("the directory %s %w", dir, table.ErrOldFormat)
	case err == nil && string(found) != format:
		return fmt.Errorf("the directory %s has format %q, which this release does not know: upgrade Turntable", dir, found)
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	for _, part := range []string{RoleStore, partName(RoleCatalog, 0)} {
		if _, err := os.Stat(filepath.Join(dir, part)); err == nil {
			return fmt.Errorf("the directory %s %w", dir, table.ErrOldFormat)
		}
	}
	return nil
}

func (c *Cluster) writeFormat() error {
	return WritePrivate(filepath.Join(c.cfg.Dir, formatFile), []byte(format))
}
