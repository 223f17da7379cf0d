package up

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/turntable-db/turntable/internal/cluster/trust"
)

// previousSecretFile has the secret before the last change, which a restore may need.
const previousSecretFile = secretFile + ".previous"

// loadSecret keeps in the directory the secret with which nodes have last been started, so that a plain start never goes back to an earlier one.
func (c *Cluster) loadSecret() error {
	path := filepath.Join(c.cfg.Dir, secretFile)
	stored, err := os.ReadFile(path)
	kept, isNew := strings.TrimSpace(string(stored)), errors.Is(err, os.ErrNotExist)
	switch {
	case isNew:
		c.cfg.Secret = cmp.Or(c.cfg.Secret, trust.NewSecret())
	case err != nil:
		return err
	default:
		c.cfg.Secret = cmp.Or(c.cfg.Secret, kept)
	}
	if c.trust, err = trust.New(c.cfg.Secret); err != nil || c.cfg.Secret == kept {
		return err
	}
	if !isNew {
		if c.cfg.WithoutNodes {
			return nil
		}
		if err := WritePrivate(filepath.Join(c.cfg.Dir, previousSecretFile), stored); err != nil {
			return err
		}
	}
	return WritePrivate(path, []byte(c.cfg.Secret+"\n"))
}
