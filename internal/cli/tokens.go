package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/turntable-db/turntable/client"
)

// CreateToken prints only the secret on Out, so that a script can capture it.
func (s *Session) CreateToken(ctx context.Context, t client.Token) error {
	t, err := s.Client.CreateToken(ctx, t)
	if err != nil {
		return err
	}
	return s.show(t, func() error {
		fmt.Fprintf(s.Err, "Token %s has the right to %s on %s. It cannot be shown again:\n", t.Name, t.Right, tablesOf(t))
		_, err := fmt.Fprintln(s.Out, t.Secret)
		return err
	})
}

// Tokens lists the tokens.
func (s *Session) Tokens(ctx context.Context) error {
	tokens, err := s.Client.Tokens(ctx)
	if err != nil {
		return err
	}
	return s.show(map[string]any{"tokens": tokens}, func() error {
		return printGrid(s.Out, tokens, func(t client.Token) []string {
			expires := "never"
			if !t.ExpiresAt.IsZero() {
				expires = t.ExpiresAt.Format(time.RFC3339)
			}
			return []string{t.Name, t.Right, tablesOf(t), cmp.Or(t.Producer, "any"), t.Created.Format(time.RFC3339), expires}
		}, "TOKEN", "RIGHT", "TABLES", "PRODUCER", "CREATED", "EXPIRES")
	})
}

// RevokeToken revokes one.
func (s *Session) RevokeToken(ctx context.Context, name string) error {
	if err := s.Client.RevokeToken(ctx, name); err != nil {
		return err
	}
	return s.show(map[string]any{"revoked": name}, func() error {
		_, err := fmt.Fprintf(s.Out, "Revoked %s. Within five seconds no node accepts it.\n", name)
		return err
	})
}

func tablesOf(t client.Token) string { return cmp.Or(strings.Join(t.Tables, ","), "all tables") }
