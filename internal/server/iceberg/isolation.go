package iceberg

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// Under Iceberg's default isolation level, serializable, a statement fails if rows that it might have matched have arrived since
// it read the table. Only the engine knows the statement's condition, so the engine must make that check.
//
// Java's library makes it before every commit. PyIceberg makes it only after a 409, and then sends a *retry*, which it has worked out
// anew on the newest files. A retry may miss rows whose files have been compacted meanwhile. So a node keeps each statement for which
// it gives PyIceberg a 409, beside the staged files. It takes the retry as word that the check has passed, and commits the kept statement.

const (
	deleteIsolation, updateIsolation, mergeIsolation = "write.delete.isolation-level", "write.update.isolation-level", "write.merge.isolation-level"
	serializableLevel, snapshotLevel                 = "serializable", "snapshot"
	retriesProperty                                  = "commit.retry.num-retries"

	// A statement is kept in so many copies, of so many bytes, at most.
	maxKeptCopies, maxKeptBytes = 16, 1 << 20
)

var isolationProperties = []string{deleteIsolation, updateIsolation, mergeIsolation}

var errRowsArrived = errors.New("rows have arrived since this statement read the table, and its isolation level is serializable")

// isSerializable reports whether a table's properties leave any of the given levels at Iceberg's default.
func isSerializable(properties map[string]string, levels ...string) bool {
	return slices.ContainsFunc(levels, func(key string) bool { return properties[key] != snapshotLevel })
}

// checksOnRetry reports whether r's client has to be refused once before it looks for new rows in a table with these properties.
func checksOnRetry(r *http.Request, properties map[string]string) bool {
	return fromPyIceberg(r) && isSerializable(properties, deleteIsolation, updateIsolation)
}

func cacheIsOff(r *http.Request) bool { return strings.EqualFold(r.Header.Get(cacheHeader), "false") }

// addIsolation adds to a table's properties those that depend on r's client. The table's own choice of a level comes first.
func addIsolation(r *http.Request, properties map[string]string) {
	if checksOnRetry(r, properties) {
		properties[retriesProperty] = "1"
	} else if cacheIsOff(r) {
		for _, key := range isolationProperties {
			properties[key] = cmp.Or(properties[key], snapshotLevel)
		}
	}
}

// demandsSerializable reports whether a user has named that level, and not just left it.
func demandsSerializable(properties map[string]string) bool {
	return slices.ContainsFunc(isolationProperties, func(key string) bool { return properties[key] == serializableLevel })
}

// checkArrivals has PyIceberg look at the rows that have arrived since its view, unless it has just done so.
// DuckDB never looks, since its transactions have snapshot isolation. If a table demands more, any new row fails its statement.
func (y *try) checkArrivals(t *table.Snapshot, view *publication) error {
	properties := t.Root.Annotations.Properties
	checked := checksOnRetry(y.request, properties) || demandsSerializable(properties) && !fromPyIceberg(y.request)
	if y.isRetry() || !checked {
		return nil
	}
	if view == nil && t.Head.Rows == 0 { // The view of an empty table has lapsed.
		return nil
	}
	if view == nil || view.nextRow() < t.Head.NextRow {
		return errRowsArrived
	}
	return nil
}

// checkOtherMerges refuses a statement that inserts the keys which its view lacks, if another engine has added rows since.
// That may have been a MERGE of the same keys. A depot's append reads nothing, so it is as good as one that came afterwards.
func (y *try) checkOtherMerges(ctx context.Context, t *table.Snapshot, view *publication) error {
	properties := map[string]string{}
	maps.Copy(properties, t.Root.Annotations.Properties)
	if addIsolation(y.request, properties); !isSerializable(properties, mergeIsolation) {
		return nil
	}
	found, err := y.findWrite(ctx, t, view.Version, anyVersion, anyRow, func(_ table.Kind, w *table.Write, _ table.RowID) bool {
		return w.Rows > 0 && isCommit(w.Name)
	})
	if found {
		return errRowsArrived
	}
	return err
}

// keptStatement is the stored form of a statement that PyIceberg may retry. Its token can write one, so it is foreign input.
type keptStatement struct {
	Snapshots          []snapshotMetadata `json:"snapshots"`
	OntoNothing        bool               `json:"onto_nothing,omitempty"`
	DroppedPlaceholder bool               `json:"dropped_placeholder,omitempty"`
}

// keptKeys returns a key for each of the statement's snapshots. A retry has the same ids, but leaves out a snapshot that no longer drops a file.
func (y *try) keptKeys(ctx context.Context) (keys []string) {
	if !fromPyIceberg(y.request) || y.list == "" {
		return nil
	}
	for _, v := range y.Snapshots[:min(len(y.Snapshots), maxKeptCopies)] {
		keys = append(keys, fmt.Sprintf("%srefused/%d.json", y.stagingPrefix(ctx, y.table), v.ID))
		if v.Summary["operation"] != "delete" { // No retry lacks this one.
			break
		}
	}
	return keys
}

// keepForRetry stores the statement, which is about to get a 409.
func (y *try) keepForRetry(ctx context.Context) error {
	keys := y.keptKeys(ctx)
	if len(keys) == maxKeptCopies { // Its retry might not be recognized, and PyIceberg sends none after a 400.
		return table.Invalidf("the table has changed during a transaction of many deletes. Nothing has been changed: run it again, or join their conditions")
	}
	body, err := json.Marshal(keptStatement{y.Snapshots, y.ontoNothing, y.droppedPlaceholder})
	for _, key := range keys {
		if err == nil {
			err = y.cfg.Store.Put(ctx, key, body)
		}
	}
	return err
}

// resume puts the kept statement in the place of its retry, if the request is one. The commit keeps the retry's name and marks.
func (y *try) resume(ctx context.Context) error {
	for _, key := range y.keptKeys(ctx) {
		body, err := y.cfg.Statements.Store.GetAtMost(ctx, key, maxKeptBytes)
		if errors.Is(err, store.ErrNotFound) {
			continue
		} else if err != nil {
			return err
		}
		var kept keptStatement
		if err := json.Unmarshal(body, &kept); err != nil || len(kept.Snapshots) == 0 {
			return table.Invalidf("%s does not hold the statement that this commit retries", y.url(key))
		}
		first := statement{Snapshots: kept.Snapshots, ontoNothing: kept.OntoNothing, droppedPlaceholder: kept.DroppedPlaceholder}
		if first.name() != y.name() { // Otherwise the refused request itself has been sent again.
			y.folder = y.newTry(y.request, first).folder
			first.retry = y.name()
			y.statement = first
		}
		break
	}
	return nil
}
