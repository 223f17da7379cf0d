package httpapi

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

// A request that its sender has given up on can still arrive, when the name is another table's or a rule has been corrected.
// So one that can remove rows or values must say which generation it is meant for. The refusal shows the present one.
// Sending that at once is safe, since no one reads the answer to a request that was given up.

var errNoGeneration = errors.New("a request that can remove rows or values must say which table it is meant for")

// noGeneration is errNoGeneration, with the header's value for the table as it is now.
type noGeneration struct{ present string }

func (e noGeneration) Unwrap() error { return errNoGeneration }

func (e noGeneration) Error() string {
	return fmt.Sprintf("%v; for the table as it is now, send the header %s: %s", errNoGeneration, generationHeader, e.present)
}

// checkMeant refuses a request without a generation if its change can remove rows or values.
func checkMeant(r *http.Request, s *table.Snapshot, c *table.Change) error {
	setsRule := c.Kind == table.SetRetention && !c.Retention.IsZero()
	removes := setsRule || c.Kind == table.DropTable || c.Kind == table.DropColumn
	if removes && r.Header.Get(generationHeader) == "" {
		return noGeneration{scan.StateOf(s)}
	}
	return nil
}

// meant serves only the requests that have a generation.
func (h *handler) meant(serve serveFunc) serveFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if r.Header.Get(generationHeader) != "" {
			return serve(w, r)
		}
		s, err := h.byName(r)
		if err != nil {
			return err
		}
		return noGeneration{scan.StateOf(&s)}
	}
}
