package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/cli"
)

func createCommand() *cobra.Command {
	var key []string
	var newestBy string
	var provenance bool
	cmd := withSession(&cobra.Command{
		Use:   "create TABLE NAME:TYPE[:UNIT][:required]...",
		Short: "Create a table",
		Long: "Create a table, unless it is there already with these columns.\n\n" +
			"Types: boolean int long float double decimal(P,S) date timestamp timestamptz string uuid binary json\n" +
			"struct<NAME:TYPE,...> list<TYPE> map<TYPE,TYPE>.\n" +
			"A UNIT lets writes give a date or time as a number since 1970: days s ms us ns.",
		Example: "  turntable create scans parcel:string:required at:timestamptz grams:int 'charge:decimal(9,2)'",
		Args:    arguments(2, -1),
	}, func(ctx context.Context, s *cli.Session, args []string) error {
		if provenance {
			for _, c := range client.WithProvenance(nil) {
				args = append(args, c.Name+":"+c.Type)
			}
		}
		return s.Create(ctx, args[0], args[1:], key, newestBy)
	})
	cmd.Flags().StringSliceVar(&key, "key", nil, "show one row for each value of these required `columns`")
	cmd.Flags().StringVar(&newestBy, "newest-by", "", "the required `column` whose greatest value marks a key's row (default: the row that landed last)")
	cmd.Flags().BoolVar(&provenance, "provenance", false, "add the columns _turntable_writer and _turntable_arrived, in which the nodes note who wrote each row, and when")
	return cmd
}
