package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/admission"
)

// The dedup index knows a write only by its name and digest. To tell a corrected file from a new one, and a file
// from its look-alike, `turntable load` needs more, on whichever machine it runs next. So it keeps notes beside
// the table. A node never looks into one, and a note can only stop a load: it neither adds a row nor skips one.

const (
	maxNoteSize = 16 << 10
	noteWait    = 8 * time.Second
)

// note is the body of a request for one, and of the answer. A Note of null is none.
type note struct {
	Note json.RawMessage `json:"note"`
}

func (h *handler) getNote(w http.ResponseWriter, r *http.Request) error {
	var found note
	err := h.withNote(r, func(ctx context.Context, key string) (err error) {
		switch found.Note, err = h.LoadNotes.Get(ctx, key, 0, -1); {
		case errors.Is(err, store.ErrNotFound):
			return nil
		case errors.Is(err, store.ErrDamaged), err == nil && !json.Valid(found.Note):
			found.Note = json.RawMessage(`{"damaged":true}`) // Asking again would not help, and the caller can replace it.
			return nil
		}
		return err
	})
	if err == nil {
		sendJSON(w, http.StatusOK, jsonType, found)
	}
	return err
}

func (h *handler) putNote(w http.ResponseWriter, r *http.Request) error {
	var given note
	if err := h.receiveJSON(w, r, &given, `{"note": {}}`); err != nil {
		return err
	}
	if len(given.Note) == 0 || len(given.Note) > maxNoteSize {
		return table.Invalidf("a note is 1 to %d bytes of JSON", maxNoteSize)
	}
	err := h.withNote(r, func(ctx context.Context, key string) error {
		if string(given.Note) == "null" {
			return h.LoadNotes.Delete(ctx, []string{key})
		}
		return h.LoadNotes.Put(ctx, key, given.Note)
	})
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}

// withNote gives use the key of the request's note. A bound token's notes are its producer's own, as its series are.
func (h *handler) withNote(r *http.Request, use func(ctx context.Context, key string) error) error {
	holder, err := h.Auth.Identify(bearer(r))
	if err == nil {
		err = checkPrintable("a note's name", r.PathValue("name"))
	}
	if err != nil {
		return err
	}
	return h.asWrite(r, maxNoteSize, func() error {
		snap, err := readTable(r.Context(), h.Catalog, r.PathValue("table"), noTail)
		if err != nil {
			return err
		}
		ctx, cancel := store.WithTimeout(r.Context(), h.LoadNotes, noteWait)
		defer cancel()
		key := table.LoadNoteKey(snap.ID, holder.Series(r.PathValue("name")))
		if err := use(ctx, key); err != nil {
			return fmt.Errorf("%w: the note %s: %w", table.ErrUnavailable, key, err)
		}
		return nil
	})
}

// asWrite charges work that is done for the sake of a write as if it were one of that size.
func (h *handler) asWrite(r *http.Request, size int64, work func() error) error {
	charge := &admission.Write{}
	charge.Client = clientOf(r)
	defer h.Account.Release(charge, false)
	if err := h.Writes.Ready(); err != nil {
		return err
	}
	if err := h.Account.Admit(charge, size); err != nil {
		return err
	}
	return work()
}
