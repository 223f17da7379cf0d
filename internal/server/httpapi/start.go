package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/table"
)

// In an answer, these headers say how far the cluster has got. A client sends them back with a later
// request, to say that it began no earlier. That covers time on the way, of which the node knows nothing.
const epochHeader, revisionHeader = "Turntable-Epoch", "Turntable-Revision"

// started adds its table.Start to the context of a request that changes something, or refuses one that is too old.
func started(ctx context.Context, w http.ResponseWriter, r *http.Request) (context.Context, error) {
	var start table.Start
	var now table.Epoch
	if c := connOf(r); c != nil {
		start.Epoch, now = c.epoch, c.server.door.Epoch()
	}
	if now != 0 {
		w.Header()[epochHeader] = []string{strconv.FormatUint(uint64(now), 10)}
	}
	if r.Method == http.MethodGet || r.Method == http.MethodHead || r.Method == http.MethodOptions {
		return ctx, nil
	}
	sent, err := numberIn(r, epochHeader)
	if err != nil {
		return ctx, err
	}
	if sent != 0 && (start.Epoch == 0 || table.Epoch(sent) < start.Epoch) {
		start.Epoch = table.Epoch(sent)
	}
	// The commit judges this again, since the node may not know the newest epoch, and the request may yet be held up.
	if start.TooLongBefore(now) {
		return ctx, table.ErrTooLate
	}
	start.Revision, err = numberIn(r, revisionHeader)
	return table.WithStart(ctx, start), err
}

// awaitCluster lets a write wait for a cluster that is about to be back. Its conn knows in which epoch it began, in case the node pauses meanwhile.
func (h *handler) awaitCluster(r *http.Request) {
	if connOf(r) != nil && h.AwaitCluster != nil {
		h.AwaitCluster(r.Context())
	}
}

// numberIn returns 0 for a header that is absent.
func numberIn(r *http.Request, header string) (int64, error) {
	text := r.Header.Get(header)
	if text == "" {
		return 0, nil
	}
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil || n <= 0 {
		return 0, table.Invalidf("%s must be a number that an answer has given in that header", header)
	}
	return n, nil
}

// revokeInOrder covers the late requests that a token's own record can't turn away, because there is none. A creation must not follow
// the answer that there is no such token, and a revocation of all that a token has made must not follow one that has spared those.
func (h *handler) revokeInOrder(r *http.Request, name string, all bool) (made []string, err error) {
	if all {
		if latest, err := h.alterer.Catalog.IsLatest(r.Context(), catalog.AboutTokensMadeBy(name)); !latest {
			return nil, cmp.Or(err, table.ErrOvertaken)
		}
	}
	made, err = h.Tokens.RevokeAndTrace(r.Context(), bearer(r), name, all)
	var subject catalog.Subject
	switch {
	case errors.Is(err, auth.ErrNoSuchToken):
		subject = catalog.AboutNewToken(name)
	case err == nil && !all && len(made) > 0:
		subject = catalog.AboutTokensMadeBy(name)
	default:
		return made, err
	}
	if _, failure := h.alterer.Catalog.Supersede(r.Context(), subject); failure != nil {
		return nil, fmt.Errorf("%w: the token is gone, but an earlier request may still land: %v", table.ErrOutcomeUnknown, failure) //nolint:errorlint // it must not decide the status
	}
	return made, err
}
