package store

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"time"
)

// RevokeParameter marks a POST to the bucket whose body has, one on each line, the holders whose keys must
// stop working. Only the bundled store knows it, and no other is sent it.
const RevokeParameter = "revoke-sessions"

// revokeBatch keeps a request within the 16 KiB that the store reads.
const revokeBatch = 200

// revocation is a holder of whom the store has yet to be told.
type revocation struct {
	holder string
	at     time.Time
}

// Revoke has the keys that were made for a holder or an array, on any node, stop working if the store can do that. It does not block.
func (v *Vendor) Revoke(holder string) {
	if v.role != "" || v.store.amazon {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	// None is dropped. Each has cost a transaction in the catalog, and waits for KeyLife at most, which bounds the list.
	v.untold = append(v.untold, revocation{holder, time.Now()})
	select {
	case v.revoked <- struct{}{}:
	default:
	}
}

// Run tells the store of revocations until ctx ends. It tries each again for as long as keys could work.
func (v *Vendor) Run(ctx context.Context) {
	var again <-chan time.Time
	for failing := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-v.revoked:
		case <-again:
		}
		err := v.tellAll(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			slog.Warn("could not yet tell the store to refuse a revoked token's keys", "error", err)
		}
		if failing = err != nil; failing {
			again = time.After(failAgain)
		}
	}
}

func (v *Vendor) tellAll(ctx context.Context) error {
	for {
		v.mu.Lock()
		batch := v.untold[:min(len(v.untold), revokeBatch)]
		if len(batch) == 0 {
			v.untold = nil
		}
		v.mu.Unlock()
		if len(batch) == 0 {
			return nil
		}
		if err := v.tell(ctx, batch); err != nil && time.Since(batch[len(batch)-1].at) < KeyLife {
			return err
		}
		v.mu.Lock()
		v.untold = v.untold[len(batch):]
		v.mu.Unlock()
	}
}

func (v *Vendor) tell(ctx context.Context, batch []revocation) error {
	// Keys that allow nothing show whether this is the bundled store.
	if _, err := v.Keys(ctx, Access{}); errors.Is(err, ErrNoKeys) {
		return nil
	} else if err != nil {
		return err
	}
	var body strings.Builder
	for _, r := range batch {
		body.WriteString(r.holder + "\n")
	}
	_, err := v.store.do(ctx, request{method: http.MethodPost, query: RevokeParameter + "=", body: []byte(body.String())})
	return err
}
