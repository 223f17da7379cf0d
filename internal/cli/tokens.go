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

// CreateTokens makes a token like t for each name, and prints each name with its secret.
func (s *Session) CreateTokens(ctx context.Context, t client.Token, names []string) error {
	tokens := make([]client.Token, len(names))
	for i, name := range names {
		t.Name = name
		tokens[i] = t
	}
	tokens, err := s.Client.CreateTokens(ctx, tokens)
	if err != nil {
		return err
	}
	return s.show(tokens, func() error {
		fmt.Fprintf(s.Err, "These tokens have the right to %s on %s. They cannot be shown again:\n", t.Right, tablesOf(t))
		for _, t := range tokens {
			if _, err := fmt.Fprintln(s.Out, t.Name, t.Secret); err != nil {
				return err
			}
		}
		return nil
	})
}

// Tokens lists the tokens, or a page of them.
func (s *Session) Tokens(ctx context.Context, after string, limit int) (err error) {
	var list struct {
		Tokens []client.Token `json:"tokens"`
		Next   string         `json:"next,omitempty"`
	}
	if after == "" && limit == 0 {
		list.Tokens, err = s.Client.Tokens(ctx)
	} else {
		list.Tokens, list.Next, err = s.Client.TokensAfter(ctx, after, limit)
	}
	if err != nil {
		return err
	}
	return s.show(list, func() error {
		if list.Next != "" {
			defer fmt.Fprintf(s.Err, "There are more: add --after %s\n", list.Next)
		}
		return printGrid(s.Out, list.Tokens, func(t client.Token) []string {
			expires := "never"
			if !t.ExpiresAt.IsZero() {
				expires = t.ExpiresAt.Format(time.RFC3339)
			}
			quota := "none"
			if t.Quota.BytesPerSecond != 0 {
				quota = fmt.Sprint(t.Quota.BytesPerSecond, " B/s")
			}
			where := "all"
			if t.Where.Column != "" {
				where = t.Where.Column + "=" + t.Where.Value
			}
			return []string{t.Name, t.Right, tablesOf(t), cmp.Or(t.Producer, "any"), t.Created.Format(time.RFC3339), expires, cmp.Or(t.MadeBy, "unknown"), quota, where}
		}, "TOKEN", "RIGHT", "TABLES", "PRODUCER", "CREATED", "EXPIRES", "MADE BY", "QUOTA", "ROWS")
	})
}

// RevokeToken revokes one, and names those that it has made.
func (s *Session) RevokeToken(ctx context.Context, r client.Revocation) error {
	revoked, err := s.Client.RevokeAndReport(ctx, r)
	if err != nil {
		return err
	}
	answer, text := map[string]any{"revoked": r.Name}, fmt.Sprintf("Revoked %s. Within five seconds no node accepts it.\n", r.Name)
	if made := revoked.Made; len(made) > 0 {
		fate := "They go on working. To end them, run this again with --made revoke."
		if r.Made {
			fate = "They are revoked too."
		}
		answer["made"] = made
		text += fmt.Sprintf("These tokens were made with it, or with those: %s\n%s\n", strings.Join(made, ", "), fate)
	}
	if len(revoked.Spared) > 0 {
		answer["spared"] = revoked.Spared
		text += fmt.Sprintf("These tokens descend from an earlier token called %s, and GO ON WORKING: %s\n"+
			"If that is the one that was stolen, run this again before you reuse the name.\n", r.Name, strings.Join(revoked.Spared, ", "))
	}
	return s.show(answer, func() error {
		_, err := fmt.Fprint(s.Out, text)
		return err
	})
}

func tablesOf(t client.Token) string { return cmp.Or(strings.Join(t.Tables, ","), "all tables") }
