package main

import (
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/internal/local/etcd"
)

func catalogCommand() *cobra.Command {
	var (
		cfg      etcd.Config
		secret   secretFlags
		profiles profileFlags
	)
	cmd := &cobra.Command{
		Use:   "catalog",
		Short: "Run one member of the bundled catalog",
		Long: "Run one member of the bundled catalog, an etcd that admits only those who hold the cluster's secret.\n\n" +
			"A member whose disk is empty, damaged or may be old catches up with the others before it votes or answers.",
		Example: "  # One of three members. Give each the same --members.\n" +
			"  turntable catalog --dir /var/lib/turntable --listen 0.0.0.0:7800 --advertise a:7800 --members a:7800,b:7800,c:7800\n\n" +
			"  # Replace the third member, whose machine or disk is lost, by machine d.\n" +
			"  turntable catalog --replace --dir /var/lib/turntable --listen 0.0.0.0:7800 --advertise d:7800 --members a:7800,b:7800,d:7800",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if cfg.Trust, err = secret.trust(); err != nil {
				return err
			}
			if os.Getenv("GOGC") == "" {
				debug.SetGCPercent(400) // etcd's heap is small, and its garbage plentiful
				// Each collection holds up the swaps under way (journal/r5-the-slowest-writes.md). These bytes are never touched, so
				// they take no memory. But they count as heap, so 128 MiB more garbage gathers between collections.
				defer runtime.KeepAlive(make([]byte, 32<<20))
			}
			if err := profiles.serve(false); err != nil {
				return err
			}
			cfg.Log = slog.New(slog.NewJSONHandler(os.Stderr, nil))
			return unlessInterrupted(cmd, etcd.Run(cmd.Context(), cfg))
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&cfg.Dir, "dir", "./turntable-catalog", "where this member keeps its data")
	flags.StringVar(&cfg.Listen, "listen", "127.0.0.1:7800", "HOST:PORT for nodes; members talk to each other on the next port")
	flags.StringSliceVar(&cfg.Members, "members", nil, "HOST:PORT of all 1, 3 or 5 members, in the same order on each (default: only this one)")
	flags.StringVar(&cfg.Advertise, "advertise", "", "this member's entry in --members (default: --listen)")
	// Gets a member back without its own data, which is no gain to measure. Off because the catalog is a voter short until the copy is
	// whole. Give it once, for a member whose disk is damaged or another catalog's, or whose machine is gone
	// (journal/2-forgetful-catalog-members.md, journal/r4-30-catalog-members-deleted-sound-disks.md).
	flags.BoolVar(&cfg.Replace, "replace", false, "take the place of the member at this position in --members: set the data in --dir aside and copy from the others")
	// Starts a catalog that would otherwise wait or refuse, which is no gain to measure. Off because an old disk that votes can lose
	// acknowledged writes. Give it once, if a member will never return and you know that this disk was not rolled back, or to salvage a
	// database without its log (journal/2-forgetful-catalog-members.md, journal/r4-30-catalog-members-deleted-sound-disks.md).
	flags.BoolVar(&cfg.TrustDisk, "trust-disk", false, "vote without hearing from the others first, or as the only member start without member/wal; loses writes if this disk is old")
	flags.Int64Var(&cfg.Quota, "quota", etcd.DefaultQuota, "the most bytes that the database may take; give all members the same")
	secret.registerMember(flags)
	profiles.register(flags)
	return cmd
}

// unlessInterrupted drops the error of a server that was asked to stop while it was starting.
func unlessInterrupted(cmd *cobra.Command, err error) error {
	if cmd.Context().Err() != nil {
		return nil
	}
	return err
}
