package main

import (
	"context"
	"os"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/cli"
)

// alterCommands drop and rename tables, and change their columns.
func alterCommands() []*cobra.Command {
	return []*cobra.Command{
		alteration("rename TABLE NAME", "Rename a table, with its rows, history and dedup index", "rename scans north.scans", 2,
			func(ctx context.Context, c *client.Client, t client.Table, args []string) (client.Table, error) {
				return c.RenameTable(ctx, t, args[1])
			}),
		alteration("rename-column TABLE COLUMN NAME", "Rename a column; writes may go on using its old name", "rename-column scans note remark", 3,
			func(ctx context.Context, c *client.Client, t client.Table, args []string) (client.Table, error) {
				return c.RenameColumn(ctx, t, args[1], args[2])
			}),
		alteration("widen-column TABLE COLUMN TYPE", "Make an int a long or a float a double, or give a decimal more digits or a struct more fields",
			"widen-column scans grams long", 3,
			func(ctx context.Context, c *client.Client, t client.Table, args []string) (client.Table, error) {
				return c.WidenColumn(ctx, t, args[1], args[2])
			}),
		alteration("set-unit TABLE COLUMN UNIT", "Let writes give a column's times as numbers since 1970: days, s, ms, us, ns, or '' for none", "set-unit scans at ms", 3,
			func(ctx context.Context, c *client.Client, t client.Table, args []string) (client.Table, error) {
				return c.SetUnit(ctx, t, args[1], args[2])
			}),
		rescueCommand(), publishCommand(), sortCommand(), dropColumnCommand(), dropCommand(), undropCommand(),
	}
}

func alteration(use, short, example string, count int,
	change func(context.Context, *client.Client, client.Table, []string) (client.Table, error),
) *cobra.Command {
	return withSession(&cobra.Command{
		Use: use, Short: short, Example: "  turntable " + example, Args: arguments(count, count), Annotations: namesATable,
	}, func(ctx context.Context, s *cli.Session, args []string) error {
		return s.Alter(ctx, args[0], func(t client.Table) (client.Table, error) { return change(ctx, s.Client, t, args) })
	})
}

func dropCommand() *cobra.Command {
	consent := cli.Consent{In: os.Stdin}
	cmd := withSession(&cobra.Command{
		Use: "drop TABLE", Short: "Drop a table, which can be brought back until it is erased",
		Example: "  turntable drop scans", Args: arguments(1, 1), Annotations: namesATable,
	}, func(ctx context.Context, s *cli.Session, args []string) error { return s.Drop(ctx, args[0], consent) })
	// See asksFirst, in delete.go.
	cmd.Flags().BoolVarP(&consent.Yes, "yes", "y", false, "do not ask first")
	return cmd
}

func dropColumnCommand() *cobra.Command {
	var keepCopies bool
	consent := cli.Consent{In: os.Stdin}
	cmd := withSession(&cobra.Command{
		Use: "drop-column TABLE COLUMN", Short: "Drop a column from every version, for good",
		Example: "  turntable drop-column scans note", Args: arguments(2, 2), Annotations: namesATable,
	}, func(ctx context.Context, s *cli.Session, args []string) error {
		return s.DropColumn(ctx, args[0], args[1], keepCopies, consent)
	})
	keepsCopies(cmd, &keepCopies)
	// See asksFirst, in delete.go.
	cmd.Flags().BoolVarP(&consent.Yes, "yes", "y", false, "do not ask first")
	return cmd
}

func undropCommand() *cobra.Command {
	var as, generation string
	cmd := withSession(&cobra.Command{
		Use: "undrop [TABLE]", Short: "Bring back a dropped table, or list those that can be",
		Example: "  turntable undrop\n  turntable undrop scans --as old_scans", Args: arguments(0, 1),
	}, func(ctx context.Context, s *cli.Session, args []string) error {
		return s.Undrop(ctx, append(args, "")[0], as, generation)
	})
	cmd.Flags().StringVar(&as, "as", "", "the name that it gets, if not the one that it had")
	cmd.Flags().StringVar(&generation, "generation", "", "which one, if several dropped tables had the name")
	return cmd
}
