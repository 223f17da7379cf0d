package main

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/internal/cli"
)

func groupsCommand() *cobra.Command {
	return withSession(&cobra.Command{
		Use:   "groups [N]",
		Short: "Show or raise the number of turns that the tables are divided among",
		Long: "Show or raise the number of turns that the tables are divided among.\n\n" +
			"More groups spread the commits over more nodes, and cost the catalog more CPU. Writes go on meanwhile.\n" +
			"Leave the nodes' --groups as it is. Only a restore can lower the number.",
		Example: "  turntable groups 16",
		Args:    arguments(0, 1),
	}, func(ctx context.Context, s *cli.Session, args []string) error {
		if len(args) == 0 {
			return s.ShowGroups(s.Client.Cluster(ctx))
		}
		groups, err := strconv.Atoi(args[0])
		if err != nil {
			return fmt.Errorf("%q is not a number of groups", args[0])
		}
		return s.ShowGroups(s.Client.RaiseGroups(ctx, groups))
	})
}
