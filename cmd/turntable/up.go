package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/internal/local/demo"
	"github.com/turntable-db/turntable/internal/local/etcd"
	"github.com/turntable-db/turntable/internal/local/up"
)

func upCommand() *cobra.Command {
	var (
		cfg      up.Config
		secret   secretFlags
		withDemo bool
	)
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a whole cluster on this machine",
		Long: "Run a whole cluster on this machine, each part its own process, until Ctrl-C.\n\n" +
			"Once every node takes writes, DIR/cluster.json holds the token, the addresses and each part's command.\n" +
			"Nodes inherit TURNTABLE_* variables, so any flag of `turntable node` can be set for all of them.",
		Example: "  turntable up --demo\n" +
			"  turntable up --nodes 48 --catalog-members 3 --store-latency 25ms --catalog-latency 5ms --peer-latency 1ms",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if cfg.Nodes == 0 || cfg.CatalogMembers == 0 {
				return errors.New("--nodes and --catalog-members cannot be 0")
			}
			if !cmd.Flags().Changed("catalog-members") {
				cfg.CatalogMembers = 0 // as many as the directory has
			}
			if cfg.Secret, err = secret.value(); err != nil {
				return err
			}
			cfg.OnExit = func(p up.Process, err error) {
				how := "exited"
				if err != nil {
					how = fmt.Sprintf("died (%v)", err)
				}
				cmd.PrintErrf("%s (pid %d) %s and is not restarted; see %s\n", p.Name, p.PID, how, p.Log)
			}
			began := time.Now()
			cluster, err := up.Start(cmd.Context(), cfg)
			if err != nil {
				return unlessInterrupted(cmd, err)
			}
			defer cluster.Stop()
			announce(cmd, cluster.Info(), cfg.Dir, time.Since(began))
			if withDemo {
				return unlessInterrupted(cmd, demo.Run(cmd.Context(), cluster.Info().NodeURLs(), cluster.Info().Token, cmd.OutOrStdout()))
			}
			<-cmd.Context().Done()
			return nil
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&cfg.Nodes, "nodes", 3, "database nodes")
	flags.IntVar(&cfg.CatalogMembers, "catalog-members", 1, "1, 3 or 5; fixed on a directory's first run")
	// See the node's --zone, in node.go. Here all zones share one machine, so set it only to try the loss of one.
	flags.IntVar(&cfg.Zones, "zones", 0, "deal the nodes, catalog members and pack stores out among this many zones")
	flags.Int64Var(&cfg.CatalogQuota, "catalog-quota", etcd.DefaultQuota, "the most bytes that the catalog's database may take")
	flags.StringVar(&cfg.Dir, "dir", up.DefaultDir, "where all data goes, and one log file for each process")
	flags.IntVar(&cfg.BasePort, "base-port", up.DefaultBasePort, "the first node's HTTP port, and the first of the 1000 that may be used; 0 picks a free one")
	// See the node's --turns, in node.go.
	flags.StringVar(&cfg.Turns, "turns", "", "how nodes take turns: classic or shared (default shared)")
	// For this and --store-profile, see the store's --latency, in store.go.
	flags.DurationVar(&cfg.StoreLatency, "store-latency", 0, "imitate cloud storage: the median added to a store request, with five times that at p99")
	flags.StringVar(&cfg.StoreProfile, "store-profile", "", "in place of --store-latency: s3, s3-together or s3-long-tail imitates S3 Standard, and s3-express the latency of S3 Express")
	// See the node's --pack-stores, in node.go. Here all stores share one machine, so turn it on only to try or to measure them.
	flags.IntVar(&cfg.PackStores, "pack-stores", 0, "3 keeps the packs in three more stores, which imitate S3 Express if the main store has any latency")
	// For this and --peer-latency, see the node's flags, in node.go.
	flags.DurationVar(&cfg.CatalogLatency, "catalog-latency", 0, "round trip added between a node and the catalog")
	flags.DurationVar(&cfg.PeerLatency, "peer-latency", 0, "round trip added between nodes")
	// Lets a test cut single links, which is no gain to measure. Off because it needs Linux. Turn it on to cut links with a firewall. No
	// journal entry covers it: see docs/reference/bench.md.
	flags.BoolVar(&cfg.OwnAddresses, "own-addresses", false, "give each process its own 127.x.y.z address, so that a firewall can cut any link (Linux)")
	// Makes nodes behave as on small machines, which is no gain to measure. Off because it needs Linux, and keeps nodes from idle cores.
	// Set it to measure what a node of that size can carry (journal/r2-3-measuring-cost.md).
	flags.IntVar(&cfg.NodeCores, "node-cores", 0, "confine each node to this many cores of its own, and the other parts to the rest (Linux)")
	// See --tls-cert, in serving.go. Off here because `up` listens only on loopback. Turn it on to try or to measure clients over TLS.
	flags.BoolVar(&cfg.TLS, "tls", false, "serve HTTPS, with a certificate whose authority is in DIR/certs/ca.pem")
	// Gives a newcomer rows to look at, which is no gain to measure. Off because it makes tables and keeps writing to them. Turn it on for
	// a first try. No journal entry covers it.
	flags.BoolVar(&withDemo, "demo", false, "keep a few freight tables filling, so that there is something to look at")
	secret.register(flags)
	cmd.MarkFlagsMutuallyExclusive("tls", "demo")
	return cmd
}

func announce(cmd *cobra.Command, info up.Info, dir string, took time.Duration) {
	urls := info.NodeURLs()
	nodes := urls[0]
	if len(urls) > 1 {
		nodes += " to " + urls[len(urls)-1]
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Turntable is up after %.1f s. Ctrl-C stops it.\n  nodes  %s\n  token  in %s\n  logs   %s\n",
		took.Seconds(), nodes, filepath.Join(dir, "cluster.json"), filepath.Join(dir, "logs"))
}
