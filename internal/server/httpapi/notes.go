package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/admission"
)

// The dedup index knows a write only by its name and digest. To tell a corrected file from a new one, and a file
// from its look-alike, `turntable load` needs more, on whichever machine it runs next. So it keeps notes beside
// the table. A node never looks into one. A note may name a load's writes, so a damaged one must never be believed.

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
	err := h.withNote(r, func(ctx context.Context, keys []string) (err error) {
		for _, key := range keys {
			switch found.Note, err = h.fetchNote(ctx, key); {
			case errors.Is(err, store.ErrDamaged):
				found.Note = json.RawMessage(`{"damaged":true}`) // Asking again would not help, and the caller can replace it.
				return nil
			case !errors.Is(err, store.ErrNotFound):
				return err
			}
		}
		return nil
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
	err := h.withNote(r, func(ctx context.Context, keys []string) error {
		if string(given.Note) == "null" {
			return h.LoadNotes.Delete(ctx, keys)
		}
		return h.storeNote(ctx, keys[0], given.Note)
	})
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}

// withNote gives use the key of the request's note, which is in its token's space, as its series are.
// Then come the keys that it had before the token's column was renamed, the latest first.
func (h *handler) withNote(r *http.Request, use func(ctx context.Context, keys []string) error) error {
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
		var keys []string
		for _, space := range append([]string{holder.Space()}, holder.EarlierSpaces(&snap.Root)...) {
			keys = append(keys, table.LoadNoteKey(snap.ID, auth.InSpace(space, r.PathValue("name"))))
		}
		return h.useNotes(r.Context(), func(ctx context.Context) error { return use(ctx, keys) })
	})
}

func (h *handler) useNotes(ctx context.Context, use func(context.Context) error) error {
	ctx, cancel := store.WithTimeout(ctx, h.LoadNotes, noteWait)
	defer cancel()
	if err := use(ctx); err != nil {
		return fmt.Errorf("%w: a note of the table's loads: %w", table.ErrUnavailable, err)
	}
	return nil
}

// sealNote adds a checksum. That is spelt in white space, so earlier releases read the same JSON as without it.
func sealNote(text []byte) []byte {
	sealed := append(slices.Clip(text), '\n')
	for sum, bit := table.Checksum(text), 0; bit < 32; bit++ {
		sealed = append(sealed, " \t"[sum>>bit&1])
	}
	return sealed
}

func (h *handler) storeNote(ctx context.Context, key string, text []byte) error {
	return h.LoadNotes.Put(ctx, key, sealNote(text))
}

// fetchNote fails with store.ErrDamaged only after several tries, since the damage may be in one answer alone.
// A note of an earlier release has no checksum, and is believed once two answers agree.
func (h *handler) fetchNote(ctx context.Context, key string) ([]byte, error) {
	textOf := func(stored []byte) []byte { return bytes.TrimRight(stored, " \t\r\n") }
	isSealed := func(stored []byte) bool { return bytes.Equal(stored, sealNote(textOf(stored))) }
	stored, err := h.LoadNotes.Get(ctx, key, 0, -1)
	if doubtful := err == nil && !isSealed(stored); doubtful || errors.Is(err, store.ErrDamaged) {
		stored, err = store.ReadTwice(ctx, h.LoadNotes, key, 0, -1)
	}
	if err != nil {
		return nil, err
	}
	text := textOf(stored)
	if hasSeal := len(text) < len(stored); !json.Valid(text) || hasSeal && !isSealed(stored) {
		return nil, store.ErrDamaged
	}
	return text, nil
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
