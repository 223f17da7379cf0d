package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// Token describes a token.
type Token struct {
	Name    string    `json:"name"`
	Right   string    `json:"right"`            // read, write or admin; each includes those before it
	Tables  []string  `json:"tables,omitempty"` // none means all
	Created time.Time `json:"created,omitzero"`
	// Secret is what a client sends. Only CreateToken returns it.
	Secret string `json:"token,omitempty"`
}

// CreateToken makes a token with t's name, right and tables. If an answer is lost on the way,
// it fails with token_exists: revoke that token, whose secret no one has, and call it again.
func (c *Client) CreateToken(ctx context.Context, t Token) (Token, error) {
	return call[Token](ctx, c, http.MethodPost, "/v1/tokens", Token{Name: t.Name, Right: t.Right, Tables: t.Tables})
}

// Tokens lists the tokens that CreateToken has made.
func (c *Client) Tokens(ctx context.Context) ([]Token, error) {
	list, err := call[struct{ Tokens []Token }](ctx, c, http.MethodGet, "/v1/tokens", nil)
	return list.Tokens, err
}

// RevokeToken ends a token on every node within five seconds.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	_, err := call[struct{}](ctx, c, http.MethodDelete, "/v1/tokens/"+url.PathEscape(name), nil)
	return err
}
