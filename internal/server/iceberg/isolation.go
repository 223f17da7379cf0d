package iceberg

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/server/iceberg/rebase"
	"github.com/turntable-db/turntable/internal/table"
)

// Under Iceberg's default isolation level, serializable, a statement fails if rows that it might have matched have arrived since
// it read the table. Only the engine knows the statement's condition, so the engine must make that check.
//
// Java's library makes it before every commit, and PyIceberg only after a 409 (retries.go). Either has then *checked* the table up to some
// version, and its commit lands only if no row has arrived after that. The holder decides so together with the swap: see remove.Edit.

const (
	deleteIsolation, updateIsolation, mergeIsolation = "write.delete.isolation-level", "write.update.isolation-level", "write.merge.isolation-level"
	serializableLevel, snapshotLevel                 = "serializable", "snapshot"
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
func (s *Server) addIsolation(r *http.Request, properties map[string]string) {
	if s.retries(r, properties) {
		properties[retriesProperty], properties[retryWaitProperty] = strconv.Itoa(maxRetries), retryWait
	}
	if cacheIsOff(r) && !checksOnRetry(r, properties) {
		for _, key := range isolationProperties {
			properties[key] = cmp.Or(properties[key], snapshotLevel)
		}
	}
}

// demandsSerializable reports whether a user has named that level, and not just left it.
func demandsSerializable(properties map[string]string) bool {
	return slices.ContainsFunc(isolationProperties, func(key string) bool { return properties[key] == serializableLevel })
}

// checksArrivals reports whether the statement is at the level serializable, and has read the table.
// DuckDB's transactions have snapshot isolation, unless the table demands more. It never looks at new rows, so then any of them fails it.
func (y *try) checksArrivals(t *table.Snapshot, change *rebase.Change, merges bool) bool {
	properties := t.Root.Annotations.Properties
	switch hasRead := change.Removes() || y.droppedPlaceholder || merges; {
	case !hasRead || y.target != nil: // Java's overwrite spares all the rows that it has not seen.
		return false
	case fromPyIceberg(y.request):
		return checksOnRetry(y.request, properties)
	case !change.Refreshes:
		return demandsSerializable(properties)
	}
	level := deleteIsolation
	if merges || y.has((*snapshotMetadata).isMerge) {
		level = mergeIsolation
	} else if change.Adds() {
		level = updateIsolation
	}
	return properties[level] == serializableLevel || properties[level] == "" && !cacheIsOff(y.request)
}

// guards returns the changes after which the statement must not land, besides those to its own rows and keys.
func (y *try) guards(t *table.Snapshot, change *rebase.Change, removed table.RowSet, merges bool) (guards []scan.Guard) {
	if t.Root.Dropped != 0 {
		return nil // The table is being created, and no one else can write to it.
	}
	// Two overwrites conflict over the rows that both remove, and these have none. See also statement.write.
	if y.target != nil && removed.IsEmpty() {
		guards = append(guards, scan.Guard{After: y.target.Version, Conflicts: isEnginesChange, Refusal: errOverwrittenMeanwhile})
	} else if viewed, _ := versionOf(y.folder); y.droppedPlaceholder && y.fills() {
		guards = append(guards, scan.Guard{After: viewed, Conflicts: isEnginesChange, Refusal: errOverwrittenMeanwhile})
	}
	if y.checksArrivals(t, change, merges) {
		addsRows := func(_ *table.Record, w *table.Write) bool { return w.Rows > 0 }
		guards = append(guards, scan.Guard{After: y.checked, Conflicts: addsRows, Refusal: errRowsArrived})
	} else if merges && !change.Refreshes && isSerializable(t.Root.Annotations.Properties, mergeIsolation) {
		// Short of that, DuckDB's MERGE still inserts no key that another engine may just have inserted.
		enginesRows := func(_ *table.Record, w *table.Write) bool { return w.Rows > 0 && isCommit(w.Name) }
		guards = append(guards, scan.Guard{After: y.checked, Conflicts: enginesRows, Refusal: errRowsArrived})
	}
	return guards
}

func isEnginesChange(r *table.Record, w *table.Write) bool {
	return changesRows(r, w) && isCommit(w.Name)
}

func changesRows(r *table.Record, w *table.Write) bool {
	return (w.Rows > 0 || r.Removed() > 0) && !r.Settles()
}
