package up

import (
	"os"
	"path/filepath"
	"strconv"
)

// membersFile has the number of the catalog's members, for a restore after their directories have been removed.
const membersFile = "members"

func (c *Cluster) noteMembers() error {
	return WritePrivate(filepath.Join(c.cfg.Dir, membersFile), []byte(strconv.Itoa(c.cfg.CatalogMembers)))
}

// notedMembers returns 0 if that is not known.
func notedMembers(dir string) int {
	noted, _ := os.ReadFile(filepath.Join(dir, membersFile)) // Earlier releases wrote none.
	n, _ := strconv.Atoi(string(noted))
	return n
}
