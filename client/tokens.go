package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// Token describes a token.
type Token struct {
	Name   string   `json:"name"`
	Right  string   `json:"right"`           // read, append, write (which is both) or admin
	Tables []string `json:"tables,omitzero"` // nil means all, and an empty list is refused
	// Producer, if set, is the only one under which the token may number its writes. The token's
	// idempotency keys are then that producer's own.
	Producer string    `json:"producer,omitempty"`
	Created  time.Time `json:"created,omitzero"`
	// ExpiresAt, if set, is the time from which the token is as if revoked.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	Quota     Quota     `json:"quota,omitzero"`
	// Where, if set, confines the token to some rows. It can write and read those, and learn nothing of the others.
	Where Where `json:"where,omitzero"`
	// MadeBy is the name of the token that made this one. It is empty if that was not recorded.
	MadeBy string `json:"made_by,omitempty"`
	// Secret is what a client sends. Only CreateToken returns it.
	Secret string `json:"token,omitempty"`
}

// Where picks the rows that have a value in a column. The value is spelt as in a filter.
type Where struct {
	Column string `json:"column"`
	Value  string `json:"value"`
}

// Quota limits what a token may write to the whole cluster. The zero value is no limit.
type Quota struct {
	BytesPerSecond int64 `json:"bytes_per_second"`
}

// CreateToken makes a token with t's name, right, tables, producer, expiry, quota and where. If an answer is lost on the way,
// it fails with token_exists: revoke that token, whose secret no one has, and call it again.
func (c *Client) CreateToken(ctx context.Context, t Token) (Token, error) {
	return callOnName[Token](ctx, c, http.MethodPost, "/v1/tokens", t.asked())
}

// asked leaves out what a node fills in.
func (t Token) asked() Token {
	t.Created, t.MadeBy, t.Secret = time.Time{}, "", ""
	return t
}

// CreateTokens is CreateToken for up to 1,000 tokens. It makes all of them or none, and returns them in the same order.
func (c *Client) CreateTokens(ctx context.Context, tokens []Token) ([]Token, error) {
	asked := make([]Token, len(tokens))
	for i, t := range tokens {
		asked[i] = t.asked()
	}
	return callOnName[[]Token](ctx, c, http.MethodPost, "/v1/tokens", asked)
}

// TokensAfter is TablesAfter for tokens. A limit of 0 means all.
func (c *Client) TokensAfter(ctx context.Context, after string, limit int) (page []Token, next string, _ error) {
	query := url.Values{"after": {after}}
	if limit != 0 {
		query.Set("limit", strconv.Itoa(limit))
	}
	list, err := call[struct {
		Tokens []Token
		Next   string
	}](ctx, c, http.MethodGet, "/v1/tokens?"+query.Encode(), nil)
	return list.Tokens, list.Next, err
}

// Tokens lists the tokens that CreateToken has made.
func (c *Client) Tokens(ctx context.Context) ([]Token, error) {
	list, err := call[struct{ Tokens []Token }](ctx, c, http.MethodGet, "/v1/tokens", nil)
	return list.Tokens, err
}

// RevokeToken ends a token on every node within five seconds. The tokens that it has made go on working.
// If an answer is lost on the way, it fails with token_not_found.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	_, err := c.Revoke(ctx, Revocation{Name: name})
	return err
}

// Revocation says which tokens to end.
type Revocation struct {
	Name string
	// Made also ends the tokens that this one has made, and theirs, even if this one has gone already. Set it for a token that was stolen.
	Made bool
}

// Revoke is RevokeToken, and returns the names of the tokens that the token has made, and of theirs.
func (c *Client) Revoke(ctx context.Context, r Revocation) (made []string, _ error) {
	answer, err := c.RevokeAndReport(ctx, r)
	return answer.Made, err
}

// Revoked names the tokens that a revocation concerns.
type Revoked struct {
	// Made has the tokens that the revoked one has made, and theirs.
	Made []string
	// Spared, if the others were ended too, has those of earlier tokens with the same name. To end them, revoke the name again.
	Spared []string
}

// RevokeAndReport is Revoke for a stolen token whose name may have passed to a new one.
func (c *Client) RevokeAndReport(ctx context.Context, r Revocation) (Revoked, error) {
	path := "/v1/tokens/" + url.PathEscape(r.Name)
	if r.Made {
		path += "?made=revoke"
	}
	return callOnName[Revoked](ctx, c, http.MethodDelete, path, nil)
}
