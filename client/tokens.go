package client

import (
	"context"
	"net/http"
	"net/url"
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
	// Secret is what a client sends. Only CreateToken returns it.
	Secret string `json:"token,omitempty"`
}

// CreateToken makes a token with t's name, right, tables, producer and expiry. If an answer is lost on the way,
// it fails with token_exists: revoke that token, whose secret no one has, and call it again.
func (c *Client) CreateToken(ctx context.Context, t Token) (Token, error) {
	return callOnName[Token](ctx, c, http.MethodPost, "/v1/tokens", Token{Name: t.Name, Right: t.Right, Tables: t.Tables, Producer: t.Producer, ExpiresAt: t.ExpiresAt})
}

// Tokens lists the tokens that CreateToken has made.
func (c *Client) Tokens(ctx context.Context) ([]Token, error) {
	list, err := call[struct{ Tokens []Token }](ctx, c, http.MethodGet, "/v1/tokens", nil)
	return list.Tokens, err
}

// RevokeToken ends a token on every node within five seconds.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	_, err := callOnName[struct{}](ctx, c, http.MethodDelete, "/v1/tokens/"+url.PathEscape(name), nil)
	return err
}
