package httpapi

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"iter"
	"net/http"
	"time"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/table"
)

// Tokens makes and revokes tokens, on behalf of the token by.
type Tokens interface {
	Create(ctx context.Context, by string, t *auth.Token) (secret string, err error)
	List(ctx context.Context) iter.Seq2[auth.Token, error]
	RevokeAndTrace(ctx context.Context, by, name string, all bool) (made []string, err error)
}

// unlimited keeps a token that is limited to some tables from a route that concerns them all.
func (h *handler) unlimited(serve serveFunc) serveFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := h.Auth.Authorize(bearer(r), auth.Read, auth.AllTables); err != nil {
			return err
		}
		return serve(w, r)
	}
}

// given is a field for which null is not the same as leaving it out.
type given[T any] struct {
	present bool
	value   T
}

func (g *given[T]) UnmarshalJSON(text []byte) error {
	g.present = true
	return json.Unmarshal(text, &g.value)
}

func (h *handler) createToken(w http.ResponseWriter, r *http.Request) error {
	var asked struct {
		auth.Token
		Tables   given[[]string] `json:"tables"`
		Producer given[string]   `json:"producer"`
		Expires  *time.Time      `json:"expires_at"`
	}
	if err := h.receiveJSON(w, r, &asked, `{"name": "depot-9", "right": "append", "tables": ["scans"], "producer": "depot-9"}`); err != nil {
		return err
	}
	token := asked.Token
	// A script's unset variable must not turn into a token for every table, or every producer.
	if token.Tables = asked.Tables.value; asked.Tables.present && len(token.Tables) == 0 {
		return table.Invalidf("tables is empty: name some, or leave it out to allow all")
	}
	if token.Producer = asked.Producer.value; asked.Producer.present && token.Producer == "" {
		return table.Invalidf("producer is empty: name one, or leave it out to allow any")
	}
	if asked.Expires != nil {
		token.Expires = asked.Expires.UTC()
		if token.Expires.IsZero() || token.Expires.Year() > 9999 {
			return table.Invalidf("expires_at is out of range: give a time to come, or leave it out for never")
		}
	}
	secret, err := h.Tokens.Create(r.Context(), bearer(r), &token)
	if err != nil {
		return err
	}
	h.Log.Info("made a token", "name", token.Name, "by", token.MadeBy, "right", token.Right, "tables", token.Tables, "producer", token.Producer, "expires", asked.Expires)
	w.Header().Set("Cache-Control", "no-store")
	sendJSON(w, http.StatusCreated, jsonType, struct {
		auth.Token
		Secret string `json:"token"`
	}{token, secret})
	return nil
}

// listTokens streams its answer, which may be many megabytes.
func (h *handler) listTokens(w http.ResponseWriter, r *http.Request) error {
	ctx, s := newStream(w, r)
	release, err := h.reads.Take(ctx, 1)
	if err != nil {
		return err
	}
	defer release()
	s.contentType = jsonType
	return h.send(ctx, s, func(out *bufio.Writer) error {
		_, _ = out.WriteString(`{"tokens":[`) // out keeps its first error for the last write
		encoder, separator := json.NewEncoder(out), ""
		for token, err := range h.Tokens.List(ctx) {
			if err != nil {
				return err
			}
			_, _ = out.WriteString(separator)
			if err := encoder.Encode(token); err != nil {
				return err
			}
			separator = ","
		}
		_, err := out.WriteString("]}\n")
		return err
	})
}

func (h *handler) revokeToken(w http.ResponseWriter, r *http.Request) error {
	name := r.PathValue("name")
	p := parseParameters(r)
	choice, all := p.text("made")
	if all && choice != "revoke" {
		p.fail("made must be revoke, or be left out")
	}
	if p.err != nil {
		return p.err
	}
	made, err := h.Tokens.RevokeAndTrace(r.Context(), bearer(r), name, all)
	// Revoking many tokens takes as long as it needs. This fails only on a closed connection.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(answerWait))
	if errors.Is(err, auth.ErrNoSuchToken) {
		return h.alterer.AlreadyDone(r.Context(), err)
	} else if err != nil {
		return err
	}
	h.Log.Info("revoked a token", "name", name, "made", len(made), "those_too", all)
	sendJSON(w, http.StatusOK, jsonType, struct {
		Revoked string   `json:"revoked"`
		Made    []string `json:"made,omitempty"`
	}{name, made})
	return nil
}
