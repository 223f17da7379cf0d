package iceberg

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/table"
)

// Spark may keep a DataFrame for as long as it runs, which is far longer than the notes of loads.go last. To count everyone's loads
// for that long would refuse each night's job for the loads of the night before. So each catalog in Java's client is told to
// send an id with its requests, and one that may overwrite a table has notes of its own there, which last for a week or two.
//
// A refusal excuses the loads before it, since the statement is then run again. But that may be from the very DataFrame that
// was refused. Java's client reports each scan, so if it has scanned the table, a refusal excuses nothing after its last scan.
// Reports may be lost, and so they only ever add to the reasons for a refusal.

const (
	clientHeader = "X-Turntable-Client"
	// clientPeriod is how many epochs' notes of a client share a prefix. That has the last epoch of the next period.
	clientPeriod = 20_160

	// Each note has a version: the one that was loaded or scanned, or the head of the refused or accepted commit.
	clientLoad, clientScan, clientRefusal, clientCommit = "load~", "scan~", "refusal~", "commit~"
	clientNote                                          = "%020d~%x"

	metricsPath = "/metrics"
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

// noteScan takes the specification's ReportMetricsRequest.
func (s *Server) noteScan(r *http.Request) (any, error) {
	name, err := tableName(r)
	if err != nil || clientPrefix(r, 0, 0) == "" {
		return nil, err
	}
	var report struct {
		Type     string `json:"report-type"`
		Snapshot int64  `json:"snapshot-id"`
	}
	if err := decode(r, &report); err != nil || report.Type != "scan-report" {
		return nil, err
	}
	t, err := s.cfg.Catalog.Read(r.Context(), name, noTail)
	if err != nil {
		return nil, err
	}
	p, _, err := s.current(r.Context(), t.ID, t.Epoch)
	if err != nil {
		return nil, err
	}
	var version uint64 // A snapshot that is no longer listed may be of any age.
	if p != nil {
		if i := slices.IndexFunc(p.Snapshots, func(v snapshot) bool { return v.ID == report.Snapshot }); i >= 0 {
			version = p.Snapshots[i].Version
		}
	}
	return nil, s.noteForClient(r, t.ID, t.Epoch, clientScan, version, 0)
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
// hasSource says that the statement is known to have read rows from somewhere.
func (y *try) clientMayHaveReadEarlier(ctx context.Context, t *table.Snapshot, target uint64, hasSource bool) (bool, error) {
	var rerunFrom uint64
	earliest, own := target, notes{own: map[uint64]bool{}}
	err := y.eachOfClient(ctx, t, clientRefusal, 0, func(version, _ uint64) bool {
		if version <= target {
			rerunFrom = max(rerunFrom, version)
		}
		return version <= target
	})
	if err == nil && hasSource && rerunFrom > 0 {
		rerunFrom, err = y.lastScan(ctx, t, rerunFrom)
	}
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

// lastScan returns the newest version that the client has scanned, if there is one and it is before limit. Otherwise it returns limit.
func (y *try) lastScan(ctx context.Context, t *table.Snapshot, limit uint64) (uint64, error) {
	var last uint64
	var found bool
	// A listing is bounded, and must not end before the last scan, so it looks at the newest versions first.
	for _, from := range slices.Compact([]uint64{limit, limit - min(limit, maxNotes-1), 0}) {
		if err := y.eachOfClient(ctx, t, clientScan, from, func(version, _ uint64) bool {
			last, found = max(last, version), true
			return version < limit
		}); err != nil || found {
			return min(last, limit), err
		}
	}
	return limit, nil
}
