package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/cli"
)

func tokenCommand() *cobra.Command {
	var token client.Token
	var where []string
	var create *cobra.Command
	create = withSession(&cobra.Command{
		Use:     "create NAME...",
		Short:   "Make a token for each name, and print it",
		Example: "  turntable token create depot-9 --right append --tables scans,weights --producer depot-9",
		Args:    arguments(1, 1000),
	}, func(ctx context.Context, s *cli.Session, args []string) error {
		// A script's unset variable must not turn into a token for every table.
		if token.Name = args[0]; token.Tables != nil && len(token.Tables) == 0 {
			return errors.New("--tables is empty: name some, or leave it out to allow all")
		}
		if token.Producer == "" && create.Flags().Changed("producer") {
			return errors.New("--producer is empty: name one, or leave it out to allow any")
		}
		if token.Quota.BytesPerSecond < 1 && create.Flags().Changed("bytes-per-second") {
			return errors.New("--bytes-per-second must be 1 or more: leave it out for no quota")
		}
		if create.Flags().Changed("where") {
			if len(where) == 1 {
				column, value, _ := strings.Cut(where[0], "=")
				token.Where.Column, token.Where.Value = strings.TrimSpace(column), cli.Unquote(strings.TrimSpace(value))
			}
			if token.Where.Column == "" || token.Where.Value == "" || strings.ContainsAny(token.Where.Column, "!<>") {
				return errors.New("--where must be one COLUMN=VALUE, such as depot=york")
			}
		}
		if len(args) > 1 {
			return s.CreateTokens(ctx, token, args)
		}
		return s.CreateToken(ctx, token)
	})
	create.Flags().StringVar(&token.Right, "right", "read", "read, append (rows, and nothing else), write (both of those) or admin")
	create.Flags().StringVar(&token.Producer, "producer", "", "bind it to this producer: it can use no other's sequence numbers or keys")
	// Keeps one client from filling the store. Off because only you know what a client needs. Set it for every client that you do not run
	// yourself (journal/r5-quotas.md).
	create.Flags().Int64Var(&token.Quota.BytesPerSecond, "bytes-per-second", 0, "its quota for writes to the whole cluster (default: none)")
	create.Flags().TimeVar(&token.ExpiresAt, "expires-at", time.Time{}, []string{time.RFC3339, time.DateOnly}, "end it at this RFC 3339 time, or as this date begins in UTC (default: never)")
	create.Flags().StringArrayVar(&where, "where", nil, "confine it to the rows with this COLUMN=VALUE: it can write and read no others (default: all rows)")
	create.Flags().StringSliceVar(&token.Tables, "tables", nil, "limit it to these tables (default: all)")

	cmd := &cobra.Command{
		Use: "token", Short: "Make, list and revoke tokens",
		Example: "  turntable token create analysts\n  turntable token list\n  turntable token revoke analysts",
	}
	cmd.AddCommand(create, firstTokenCommand(), listTokensCommand(), revokeTokenCommand())
	return cmd
}

func listTokensCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the tokens", Example: "  turntable token list", Args: arguments(0, 0)}
	after := cmd.Flags().String("after", "", "list only the tokens whose names sort after this")
	limit := cmd.Flags().Int("limit", 0, "list at most so many, up to 10,000, in order of name (default: all)")
	return withSession(cmd, func(ctx context.Context, s *cli.Session, _ []string) error { return s.Tokens(ctx, *after, *limit) })
}

func revokeTokenCommand() *cobra.Command {
	var made string
	cmd := &cobra.Command{
		Use: "revoke NAME", Short: "End a token on every node", Args: arguments(1, 1),
		Example: "  turntable token revoke depot-9\n  turntable token revoke stolen-admin --made revoke",
	}
	// With revoke, a thief loses the tokens that they have made. Off because retiring an admin's token would then stop every client that it
	// set up. Choose it for a stolen token (journal/r5-who-made-a-token.md).
	cmd.Flags().StringVar(&made, "made", "keep", "what becomes of the tokens that it has made, and of theirs: keep or revoke")
	return withSession(cmd, func(ctx context.Context, s *cli.Session, args []string) error {
		if made != "keep" && made != "revoke" {
			return fmt.Errorf("--made must be keep or revoke, not %q", made)
		}
		return s.RevokeToken(ctx, client.Revocation{Name: args[0], Made: made == "revoke"})
	})
}

func firstTokenCommand() *cobra.Command {
	var secret secretFlags
	cmd := &cobra.Command{
		Use:   "first",
		Short: "Print the first admin token, which comes from the cluster's secret",
		Long: "Print the first admin token, which comes from the cluster's secret. No node is asked.\n" +
			"Nodes that were started with TURNTABLE_TOKEN take that token instead.",
		Example: "  export TURNTABLE_TOKEN=$(turntable token first --secret-file /etc/turntable/secret)",
		Args:    arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			trust, err := secret.trust()
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), trust.AdminToken())
			return err
		},
	}
	secret.register(cmd.Flags())
	return cmd
}
