package main

import (
	"crypto/tls"
	"errors"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/internal/local/objects"
	"github.com/turntable-db/turntable/internal/sys/socket"
)

func storeCommand() *cobra.Command {
	var (
		config   objects.Config
		listen   string
		secret   secretFlags
		serving  servingFlags
		profiles profileFlags
	)
	cmd := &cobra.Command{
		Use:   "store",
		Short: "Run the bundled S3-compatible object store",
		Long: "Run the bundled S3-compatible object store: one bucket, named turntable, on one machine.\n\n" +
			"An object is neither acknowledged nor visible before it is on disk. Unless --access-key is\n" +
			"given, both pairs of keys are derived from the cluster's secret.",
		Example: "  turntable store --listen 127.0.0.1:7900 --dir /var/lib/turntable/store --secret-file /etc/turntable/secret",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if config.Keys == (objects.Keys{}) {
				cluster, err := secret.trust()
				if err != nil {
					return err
				}
				config.Keys.Access, config.Keys.Secret = cluster.StoreKeys()
				if config.ReadOnlyKeys == (objects.Keys{}) {
					config.ReadOnlyKeys.Access, config.ReadOnlyKeys.Secret = cluster.StoreReadKeys()
				}
				if config.EngineKeys == (objects.Keys{}) {
					config.EngineKeys.Access, config.EngineKeys.Secret = cluster.StoreEngineKeys()
				}
			}
			secure, err := serving.config()
			if err != nil {
				return err
			}
			if err := profiles.serve(false); err != nil {
				return err
			}
			server, err := objects.Open(config)
			if err != nil {
				return err
			}
			// Only now, so that whoever can connect will be answered.
			listener, err := socket.Listen(listen)
			if err == nil {
				if secure != nil {
					listener = tls.NewListener(listener, secure)
				}
				slog.Info("the store is serving", "address", listener.Addr().String(), "dir", config.Dir)
				err = server.Serve(cmd.Context(), listener)
			}
			return errors.Join(err, server.Close())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&listen, "listen", "127.0.0.1:7900", "the address to serve S3 on")
	flags.StringVar(&config.Dir, "dir", "./turntable-store", "where the objects are kept")
	// Gets the sound objects out of a damaged log, which is no gain to measure. Off because the damaged records' objects are lost. Give it
	// once, if the store refuses to start and you have no copy of its directory (journal/r4-30-damaged-log-record.md).
	flags.BoolVar(&config.AcceptLoss, "accept-loss", false, "start although records of the log are damaged, and give up their objects")
	// This and --store-profile make a benchmark on one machine wait as it would for cloud storage. They are off because they only add
	// delay, so there is no gain to measure. Set one for benchmarks and tests (journal/r2-3-measuring-cost.md).
	flags.DurationVar(&config.Latency, "latency", 0, "imitate cloud storage: add this to each request at the median, and five times this at p99")
	flags.StringVar(&config.Profile, "store-profile", "", "in place of --latency: s3, s3-together or s3-long-tail imitates S3 Standard, and s3-express S3 Express One Zone")
	// Lets a store with the s3-express profile be a main store, which is no gain to measure. Off because real directory buckets list in no
	// order (journal/r3-3-pack-stores.md), and tests must meet that. Turn it on for such a main store. No journal entry covers the flag.
	flags.BoolVar(&config.OrderedListings, "ordered-listings", false, "list in order even with s3-express, as a main store must")
	// This and --max-mib show how a cluster copes with a store that throttles. They are off because they only refuse requests, so there is
	// no gain to measure. Set them for tests of overload (journal/r2-4-overload.md).
	flags.Float64Var(&config.Throttle.PutsPerSecond, "max-puts", 0, "imitate a store that throttles: answer 503 SlowDown beyond this many PUTs a second")
	flags.Float64Var(&config.Throttle.MiBPerSecond, "max-mib", 0, "the same, beyond this many MiB a second")
	flags.Float64Var(&config.Throttle.GetsPerSecond, "max-gets", 0, "the same, beyond this many reads a second of one table or of the packs; inf is no limit (default: 5500 if the profile is of S3 Standard)")
	// Shows what nodes pay on MinIO or Ceph. Off because it only takes away shortcuts and checks. Set it for benchmarks (journal/r7-a-store-that-flatters-less.md).
	flags.BoolVar(&config.Foreign, "foreign", false, "pass for any S3 server, so that nodes make all the checks that they make of one")
	flags.StringVar(&config.Keys.Access, "access-key", "", "the access key that may read and write")
	flags.StringVar(&config.Keys.Secret, "secret-key", "", "its secret; set it as TURNTABLE_SECRET_KEY, since other users can see a command line")
	flags.StringVar(&config.ReadOnlyKeys.Access, "read-access-key", "", "an access key that may only read")
	flags.StringVar(&config.ReadOnlyKeys.Secret, "read-secret-key", "", "its secret; set it as TURNTABLE_READ_SECRET_KEY")
	flags.StringVar(&config.EngineKeys.Access, "engine-access-key", "", "an access key that may read all tables, and write only where engines stage their files")
	flags.StringVar(&config.EngineKeys.Secret, "engine-secret-key", "", "its secret; set it as TURNTABLE_ENGINE_SECRET_KEY")
	secret.register(flags)
	serving.register(flags)
	profiles.register(flags)
	return cmd
}
