package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"time"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/table"
)

// Tokens makes and revokes tokens, on behalf of the token by.
type Tokens interface {
	Create(ctx context.Context, by string, t *auth.Token) (secret string, err error)
	CreateAll(ctx context.Context, by string, tokens []*auth.Token) (secrets []string, err error)
	List(ctx context.Context) iter.Seq2[auth.Token, error]
	ListAfter(ctx context.Context, after string, step int) iter.Seq2[auth.Token, error]
	RevokeAndTrace(ctx context.Context, by, name string, all bool) (made []string, err error)
	MadeBy(name string) []string
	ConfiningColumns() map[string]bool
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
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return decoder.Decode(&g.value)
}

type askedToken struct {
	auth.Token
	Tables   given[[]string]    `json:"tables"`
	Producer given[string]      `json:"producer"`
	Expires  *time.Time         `json:"expires_at"`
	Quota    *auth.Quota        `json:"quota"`
	Where    given[table.Where] `json:"where"`
}

func (asked *askedToken) token() (*auth.Token, error) {
	token := asked.Token
	// A script's unset variable must not turn into a token for every table, or every producer.
	if token.Tables = asked.Tables.value; asked.Tables.present && len(token.Tables) == 0 {
		return nil, table.Invalidf("tables is empty: name some, or leave it out to allow all")
	}
	if token.Producer = asked.Producer.value; asked.Producer.present && token.Producer == "" {
		return nil, table.Invalidf("producer is empty: name one, or leave it out to allow any")
	}
	if token.Where = asked.Where.value; asked.Where.present {
		if err := token.Where.Check(); err != nil {
			return nil, err
		}
	}
	if asked.Quota != nil {
		if token.Quota = *asked.Quota; token.Quota.BytesPerSecond < 1 {
			return nil, table.Invalidf("a quota needs bytes_per_second of 1 or more: give that, or leave the quota out for none")
		}
	}
	if asked.Expires != nil {
		token.Expires = asked.Expires.UTC()
		if token.Expires.IsZero() || token.Expires.Year() > 9999 {
			return nil, table.Invalidf("expires_at is out of range: give a time to come, or leave it out for never")
		}
	}
	return &token, nil
}

// askedTokens is one token, or an array.
type askedTokens struct {
	one  askedToken
	many []askedToken
}

func (a *askedTokens) UnmarshalJSON(text []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if text[0] != '[' {
		return decoder.Decode(&a.one)
	}
	_, err := decoder.Token()
	// One too many is enough for a refusal.
	for a.many = []askedToken{}; err == nil && decoder.More() && len(a.many) <= auth.MaxBatch; {
		a.many = append(a.many, askedToken{})
		err = decoder.Decode(&a.many[len(a.many)-1])
	}
	return err
}

type madeToken struct {
	*auth.Token
	Secret string `json:"token"`
}

func (h *handler) createToken(w http.ResponseWriter, r *http.Request) error {
	var asked askedTokens
	if err := h.receiveJSON(w, r, &asked, `{"name": "depot-9", "right": "append", "tables": ["scans"], "producer": "depot-9"}`); err != nil {
		return err
	}
	w.Header().Set("Cache-Control", "no-store")
	if asked.many != nil {
		return h.createTokens(w, r, asked.many)
	}
	token, err := asked.one.token()
	if err != nil {
		return err
	}
	secret, err := h.Tokens.Create(r.Context(), bearer(r), token)
	if err != nil {
		return err
	}
	h.Log.Info("made a token", "name", token.Name, "by", token.MadeBy, "right", token.Right, "tables", token.Tables, "producer", token.Producer, "where", token.Where, "expires", asked.one.Expires)
	sendJSON(w, http.StatusCreated, jsonType, madeToken{token, secret})
	return nil
}

func (h *handler) createTokens(w http.ResponseWriter, r *http.Request, asked []askedToken) (err error) {
	tokens, highest := make([]*auth.Token, len(asked)), auth.Read
	for i := range asked {
		if tokens[i], err = asked[i].token(); err != nil {
			return fmt.Errorf("token %d: %w", i+1, err)
		}
		highest = max(highest, tokens[i].Right)
	}
	secrets, err := h.Tokens.CreateAll(r.Context(), bearer(r), tokens)
	if err != nil {
		return err
	}
	made := make([]madeToken, len(tokens))
	for i, token := range tokens {
		made[i] = madeToken{token, secrets[i]}
	}
	h.Log.Info("made tokens", "count", len(tokens), "first", tokens[0].Name, "last", tokens[len(tokens)-1].Name, "by", tokens[0].MadeBy, "highest_right", highest)
	sendJSON(w, http.StatusCreated, jsonType, made)
	return nil
}

// listTokens streams its answer, which may be many megabytes.
func (h *handler) listTokens(w http.ResponseWriter, r *http.Request) error {
	p := parseParameters(r)
	after, limit, isPaged := p.page()
	if p.err != nil {
		return p.err
	}
	ctx, s := newStream(w, r)
	release, err := h.reads.Take(ctx, 1)
	if err != nil {
		return err
	}
	defer release()
	s.contentType = jsonType
	tokens := h.Tokens.List(ctx)
	if limit > 0 {
		tokens = h.Tokens.ListAfter(ctx, after, int(limit)+1)
	} else if isPaged {
		tokens = h.Tokens.ListAfter(ctx, after, maxPage)
	}
	return h.send(ctx, s, func(out *bufio.Writer) error {
		_, _ = out.WriteString(`{"tokens":[`) // out keeps its first error for the last write
		encoder, separator := json.NewEncoder(out), ""
		for token, err := range tokens {
			if err != nil {
				return err
			}
			if limit == 0 {
				_, err := fmt.Fprintf(out, "],\"next\":%q}\n", after) // A name needs no escaping.
				return err
			}
			after, limit = token.Name, limit-1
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
	made, err := h.revokeInOrder(r, name, all)
	// Revoking many tokens takes as long as it needs. This fails only on a closed connection.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(answerWait))
	if errors.Is(err, auth.ErrNoSuchToken) {
		return h.alterer.AlreadyDone(r.Context(), err)
	} else if err != nil {
		return err
	}
	var spared []string
	if all {
		spared = h.Tokens.MadeBy(name)
	}
	h.Log.Info("revoked a token", "name", name, "made", len(made), "those_too", all, "spared", len(spared))
	sendJSON(w, http.StatusOK, jsonType, struct {
		Revoked string   `json:"revoked"`
		Made    []string `json:"made,omitempty"`
		Spared  []string `json:"spared,omitempty"`
	}{name, made, spared})
	return nil
}
