package iceberg

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// At the level serializable, Java's library and PyIceberg answer a 409 by checking the rows that have arrived. If none can match, they send
// a *retry*, which has the same ids for its snapshots, but which they have worked out anew on the newest files.
//
// PyIceberg's retry may miss rows whose files have been compacted meanwhile. So a node keeps each statement for which it gives
// PyIceberg a 409, beside the staged files. It takes the retry as word that the check has passed, and commits the kept statement.
//
// Java's retry is committed as it is. But it can't tell why it was refused, and the statement has not been run again.
// So a node keeps any refusal that is not for new rows, and gives it to the retries too.
//
// On a busy table, more rows would arrive during every check. So from the second 409 on, the table's writes wait for the retry.

const (
	retriesProperty, retryWaitProperty = "commit.retry.num-retries", "commit.retry.min-wait-ms"
	maxRetries, retryWait              = 4, "1"
	// retryHold is how long writes wait for a retry at most, times the number of retries that have been refused.
	retryHold = time.Second

	// A statement is kept in so many copies, of so many bytes, at most.
	maxKeptCopies, maxKeptBytes = 16, 1 << 20
)

// retries reports whether r's client is told to retry its commits to a table with these properties.
func (s *Server) retries(r *http.Request, properties map[string]string) bool {
	switch {
	case !fromJava(r):
		return checksOnRetry(r, properties)
	case cacheIsOff(r):
		return demandsSerializable(properties)
	}
	return isSerializable(properties, isolationProperties...)
}

// refusedKey returns the start of the keys of what is kept about the 409s of one of an engine's snapshots.
func (y *try) refusedKey(ctx context.Context, snapshot int64) string {
	return fmt.Sprintf("%srefused/%d", y.stagingPrefix(ctx, y.table), snapshot)
}

const keptSuffix, finalSuffix, sentBackSuffix = ".json", "~final", "~sent-back~"

// prepareRetry is called before a try that has taken so long gets a 409.
func (y *try) prepareRetry(ctx context.Context, t *table.Snapshot, refusal error, took time.Duration) error {
	mayPass := errors.Is(refusal, errRowsArrived)
	switch {
	case y.list == "":
		return nil
	case fromJava(y.request) && errors.Is(refusal, errRunAgainSince):
		return nil // A retry shows that the client is still waiting.
	case fromJava(y.request) && !mayPass:
		return y.cfg.Store.Put(ctx, y.refusedKey(ctx, y.last().ID)+finalSuffix, []byte(asRefusal(y.request, refusal).Message))
	case !y.isRetry():
		if err := y.keepForRetry(ctx); err != nil {
			return err
		}
	}
	if mayPass && y.retries(y.request, t.Root.Annotations.Properties) && mayAdminister(y.request)(t.Root.Name) == nil {
		y.holdForRetry(ctx, t, took)
	}
	return nil
}

// holdForRetry counts this try among those that were sent back for new rows. Writes wait only if a retry will follow, and can be back in time.
func (y *try) holdForRetry(ctx context.Context, t *table.Snapshot, took time.Duration) {
	prefix, earlier := y.refusedKey(ctx, y.last().ID)+sentBackSuffix, 0
	for _, err := range y.cfg.Store.List(ctx, prefix, "") {
		if earlier++; err != nil || earlier == maxRetries {
			return
		}
	}
	if hold := time.Duration(earlier) * retryHold; y.cfg.Store.Put(ctx, fmt.Sprint(prefix, earlier), nil) == nil && took < hold {
		y.cfg.Statements.Reserve(y.write(ctx, t), hold)
	}
}

// checkNotRefused gives a retry from Java's client the refusal that has been kept for it, if there is one.
func (y *try) checkNotRefused(ctx context.Context, t *table.Snapshot) error {
	if !fromJava(y.request) || y.list == "" {
		return nil
	}
	message, err := y.cfg.Statements.Store.GetAtMost(ctx, y.refusedKey(ctx, y.last().ID)+finalSuffix, maxKeptBytes)
	if errors.Is(err, store.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	if strings.HasPrefix(string(message), errUnknownSource.Error()) { // The retry has refreshed the table that the statement will read next time.
		err = y.noteRefusal(ctx, t, min(y.checked, t.Head.Version))
	}
	return cmp.Or[error](err, conflict("%s", message))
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
		keys = append(keys, y.refusedKey(ctx, v.ID)+keptSuffix)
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
