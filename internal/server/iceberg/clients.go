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

// Spark may keep a DataFrame for as long as it runs, and overwrite a part of a table from it. That must not take rows which it never read.
// So each catalog in Java's client is told to send an id with its requests, and the scans that it reports are noted under that id for a week or two.
// Reports may be lost, and so they only ever add to the reasons for a refusal.

const (
	clientHeader = "X-Turntable-Client"
	// clientPeriod is how many epochs' notes of a client share a prefix. That has the last epoch of the next period.
	clientPeriod = 20_160

	// scanNote has the version that was scanned.
	scanNote = "%020d~0"

	metricsPath = "/metrics"
)

// clientPrefix returns where the notes of r's client are, for the period of an epoch. It is empty if that has none.
func clientPrefix(r *http.Request, id table.ID, e table.Epoch) string {
	client, caller := r.Header.Get(clientHeader), callerOf(r.Context())
	if client == "" || !forWriter(r) || caller.Authorize(auth.Admin, TableName(r)) != nil {
		return ""
	}
	return fmt.Sprintf("%s%d-client-%x~scan~", table.IcebergPrefix(id), e-e%clientPeriod+2*clientPeriod, table.Digest(fmt.Appendf(nil, "%q %q", caller.Name, client)))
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
	key := clientPrefix(r, t.ID, t.Epoch) + fmt.Sprintf(scanNote, version)
	// A report is never refused for its quota, since its note protects other tokens' rows.
	if charge := callerOf(r.Context()).Charge; charge != nil {
		charge(len(key))
	}
	return nil, s.note(r.Context(), key)
}

// eachScan calls each with the versions that the client has scanned, from one on, until it returns false. It does that for each period.
func (y *try) eachScan(ctx context.Context, t *table.Snapshot, from uint64, each func(version uint64) bool) error {
	for _, e := range []table.Epoch{t.Epoch, t.Epoch - clientPeriod}[:1+min(t.Epoch/clientPeriod, 1)] {
		prefix, seen := clientPrefix(y.request, t.ID, e), 0
		if prefix == "" {
			return nil
		}
		for o, err := range y.cfg.Store.List(ctx, prefix, fmt.Sprintf("%s%020d", prefix, from)) {
			var version uint64
			if err == nil {
				_, err = fmt.Sscanf(strings.TrimPrefix(o.Key, prefix), scanNote, &version)
			}
			if err != nil {
				return err
			} else if seen++; seen > maxNotes || !each(version) {
				break
			}
		}
	}
	return nil
}

// lastScan returns the newest version that the client has scanned, if there is one and it is before limit. Otherwise it returns limit.
func (y *try) lastScan(ctx context.Context, t *table.Snapshot, limit uint64) (uint64, error) {
	var last uint64
	var found bool
	// A listing is bounded, and must not end before the last scan, so it looks at the newest versions first.
	for _, from := range slices.Compact([]uint64{limit, limit - min(limit, maxNotes-1), 0}) {
		if err := y.eachScan(ctx, t, from, func(version uint64) bool {
			last, found = max(last, version), true
			return version < limit
		}); err != nil || found {
			return min(last, limit), err
		}
	}
	return limit, nil
}
