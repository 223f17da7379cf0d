package iceberg

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/table"
)

// Spark may keep a DataFrame for as long as it runs, which is far longer than the notes of loads.go last. To count everyone's loads
// for that long would refuse each night's job for the loads of the night before. So each catalog in Java's client is told to
// send an id with its requests, and one that may overwrite a table has notes of its own there, which last for a week or two.

const (
	clientHeader = "X-Turntable-Client"
	// clientPeriod is how many epochs' notes of a client share a prefix. That has the last epoch of the next period.
	clientPeriod = 20_160

	// Each note has a version: the one that was loaded, or the head of the refused or accepted commit.
	clientLoad, clientRefusal, clientCommit = "load~", "refusal~", "commit~"
	clientNote                              = "%020d~%x"
)

// clientPrefix returns where the notes of r's client are, for the period of an epoch. It is empty if that has none.
func clientPrefix(r *http.Request, id table.ID, e table.Epoch) string {
	client, caller := r.Header.Get(clientHeader), callerOf(r.Context())
	if client == "" || !forWriter(r) || caller.Authorize(auth.Admin, TableName(r)) != nil {
		return ""
	}
	return fmt.Sprintf("%s%d-client-%x~", table.IcebergPrefix(id), e-e%clientPeriod+2*clientPeriod, table.Digest(fmt.Appendf(nil, "%q %q", caller.Name, client)))
}

// noteForClient makes a note of some kind, if r's client has any.
func (s *Server) noteForClient(r *http.Request, id table.ID, now table.Epoch, kind string, version, commit uint64) error {
	prefix := clientPrefix(r, id, now)
	if prefix == "" {
		return nil
	}
	return s.note(r.Context(), prefix+kind+fmt.Sprintf(clientNote, version, commit))
}

// eachOfClient calls each with the notes of a kind whose versions are from one on, until it returns false. It does that for each period.
func (y *try) eachOfClient(ctx context.Context, t *table.Snapshot, kind string, from uint64, each func(version, commit uint64) bool) error {
	for _, e := range []table.Epoch{t.Epoch, t.Epoch - clientPeriod}[:1+min(t.Epoch/clientPeriod, 1)] {
		prefix, seen := clientPrefix(y.request, t.ID, e), 0
		if prefix == "" {
			return nil
		}
		for o, err := range y.cfg.Store.List(ctx, prefix+kind, fmt.Sprintf("%s%s%020d", prefix, kind, from)) {
			var version, commit uint64
			if err == nil {
				_, err = fmt.Sscanf(strings.TrimPrefix(o.Key, prefix+kind), clientNote, &version, &commit)
			}
			if err != nil {
				return err
			} else if seen++; seen > maxNotes || !each(version, commit) {
				break
			}
		}
	}
	return nil
}

// clientMayHaveReadEarlier is mayHaveReadEarlier for the client's own loads, however old. Only a refusal of this very client excuses them.
func (y *try) clientMayHaveReadEarlier(ctx context.Context, t *table.Snapshot, target uint64) (bool, error) {
	var rerunFrom uint64
	earliest, own := target, notes{own: map[uint64]bool{}}
	err := y.eachOfClient(ctx, t, clientRefusal, 0, func(version, _ uint64) bool {
		if version <= target {
			rerunFrom = max(rerunFrom, version)
		}
		return version <= target
	})
	if err == nil {
		err = y.eachOfClient(ctx, t, clientLoad, rerunFrom, func(version, _ uint64) bool {
			earliest = min(earliest, version)
			return false
		})
	}
	if err != nil || earliest == target {
		return false, err
	}
	err = y.eachOfClient(ctx, t, clientCommit, earliest, func(_, commit uint64) bool {
		own.own[commit] = true
		return true
	})
	if err != nil {
		return false, err
	}
	return y.changedBetween(ctx, t, earliest, target, own.isOthers)
}
