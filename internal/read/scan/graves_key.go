package scan

import (
	"context"
	"errors"

	"github.com/turntable-db/turntable/internal/table"
)

var errNoGraveKey = errors.New("only a node can tell which keys a table has removed")

// secretOf returns the secret of a run's graves. If a restore has lost their table.GraveKey, it matches none of them, so their keys are forgotten.
func (s *Scanner) secretOf(ctx context.Context, run table.Graves) (table.GraveSecret, error) {
	stored := run.Secret()
	if !stored.IsSalt() && !stored.IsSealed() {
		return stored, nil
	} else if s.graveKey == nil {
		return stored, errNoGraveKey
	}
	key, _, err := s.graveKey(ctx)
	if err != nil {
		return stored, err
	} else if stored.IsSealed() {
		return key.SecretOfSealed(run), nil
	}
	secret, _ := key.Secret(stored)
	return secret, nil
}

// nextSecret returns what a new run stores, and the secret of its graves. It keeps to the last run's if it may, so that the two can be merged.
func (s *Scanner) nextSecret(ctx context.Context, last table.GraveSecret) (stored, secret table.GraveSecret, _ error) {
	if stored = last; s.graveKey != nil {
		key, allowed, err := s.graveKey(ctx)
		if err != nil {
			return stored, secret, err
		} else if _, fits := key.Secret(last); !fits && (allowed || last.IsSalt() || last.IsSealed()) {
			stored = key.NewSalt()
		}
	}
	secret, err := s.secretOf(ctx, stored[:])
	return stored, secret, err
}
