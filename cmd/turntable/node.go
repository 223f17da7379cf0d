package main

import (
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/maintain"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/server/httpapi"
	"github.com/turntable-db/turntable/internal/server/node"
	"github.com/turntable-db/turntable/internal/store/packs"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

func nodeCommand() *cobra.Command {
	var (
		config    node.Config
		secret    secretFlags
		etcd      catalogFlags
		serving   servingFlags
		plaintext bool
		turns     string
		profiles  profileFlags
	)
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one database node",
		Long: "Run one database node. It keeps nothing on disk, and finds its peers through the catalog.\n\n" +
			"SIGTERM drains it: it finishes its writes and leaves without making the others wait.",
		Example: "  turntable node --catalog https://127.0.0.1:7800 --store http://127.0.0.1:7900 --secret-file /etc/turntable/secret",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if config.Turns = commit.Mode(turns); config.Turns != commit.Shared && config.Turns != commit.Classic {
				return fmt.Errorf("--turns must be %s or %s", commit.Shared, commit.Classic)
			}
			if !(config.PutBudget >= 0 && config.PutBudget <= 1e6) {
				return errors.New("--put-budget must be a number of requests a second, up to a million")
			}
			if n := len(config.PackStores); n != 0 && n != packs.Zones {
				return errors.New("--pack-stores must name three stores")
			}
			if !utf8.ValidString(config.Name + config.Advertise + config.KafkaAdvertise) {
				return errors.New("--name, --advertise and --kafka-advertise must be UTF-8")
			}
			if err := checkKafkaAdvertise(&config); err != nil {
				return err
			}
			if config.Listen, config.PeerListen, err = up.NodeAddresses(up.DefaultBasePort, config.Listen, config.PeerListen); err != nil {
				return err
			}
			if config.EpochLength < 100*time.Millisecond {
				return errors.New("--epoch-length must be at least 100ms")
			}
			if config.FileBytes < 1<<10 || config.FileBytes > 1<<30 {
				return errors.New("--file-bytes must be from 1 KiB to 1 GiB")
			}
			least := maintain.MinEraseEpochs * config.EpochLength
			if config.EraseWithin == maintain.DefaultEraseWithin {
				config.EraseWithin = max(config.EraseWithin, least)
			} else if config.EraseWithin < least {
				return fmt.Errorf("--erase-within must be at least %d epochs, which is %s", maintain.MinEraseEpochs, least)
			}
			if config.TLS, err = serving.config(); err != nil {
				return err
			}
			if config.TLS == nil && !plaintext {
				if err := requireLoopback("--listen", config.Listen, "give --tls-cert and --tls-key (see `turntable certs`), or --allow-plaintext"); err != nil {
					return err
				}
				if config.KafkaListen != "" {
					if err := requireLoopback("--kafka-listen", config.KafkaListen, "give --tls-cert and --tls-key, or --allow-plaintext"); err != nil {
						return err
					}
				}
			}
			if err := profiles.serve(plaintext); err != nil {
				return err
			}
			if config.Store == "" || etcd.urls == nil {
				return errors.New("a node needs --catalog and --store. To run a whole cluster on this machine, use `turntable up`")
			}
			if config.Trust, err = secret.trust(); err != nil {
				return err
			}
			if err := auth.CheckFirstToken(config.Token, config.Trust.AdminToken()); err != nil {
				return err
			}
			if config.Catalog, err = etcd.config(config.Trust); err != nil {
				return err
			}
			go tuning.Run(cmd.Context())
			return node.Run(cmd.Context(), config)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Name, "name", "", "the name that the API shows (default: its peer address)")
	flags.StringVar(&config.Listen, "listen", "", "the address to serve clients on (default: 127.0.0.1:7400, or the next port that is free)")
	flags.StringVar(&config.KafkaListen, "kafka-listen", "", "the address to serve Kafka producers on (default: none)")
	flags.StringVar(&config.KafkaAdvertise, "kafka-advertise", "",
		"the HOST:PORT to which Kafka producers are sent, behind NAT or a load balancer (default: --advertise and the port of --kafka-listen)")
	flags.StringVar(&config.PeerListen, "peer-listen", "", "the address to serve peers on (default: on 127.0.0.1, 600 above the port of --listen)")
	flags.StringVar(&config.Advertise, "advertise", "127.0.0.1", "the host by which peers and clients reach this node")
	flags.IPVar(&config.DialFrom, "dial-from", nil, "the local address to dial peers, the catalog and the store from")
	flags.StringVar(&config.Store, "store", "", "the store: s3://BUCKET[/PREFIX], or http[s]://HOST:PORT[/BUCKET[/PREFIX]]")
	flags.StringVar(&config.EngineRole, "engine-role", "",
		"the ARN of a role to assume for outside engines' keys, on any store but the bundled one (default: engines bring their own keys)")
	flags.StringSliceVar(&config.PackStores, "pack-stores", nil,
		"three stores for the packs, one in each zone, the same on all nodes; a pack is durable once two have it (default: --store alone)")
	flags.StringVar(&config.Token, "token", "", "the admin token (default: derived from the secret); set it as TURNTABLE_TOKEN")
	flags.StringVar(&turns, "turns", string(commit.Shared), "how nodes take turns, the same on all: shared, or classic")
	registerGroups(flags, &config.Groups)
	flags.DurationVar(&config.TurnLength, "turn-length", commit.DefaultTurnLength, "how long a shared turn lasts on one ticket")
	flags.Float64Var(&config.PutBudget, "put-budget", 0,
		"the most PUT-priced requests a second for the whole cluster, the same on all nodes; writes wait longer instead (default: no limit)")
	flags.Int64Var(&config.MaxBody, "max-body", httpapi.DefaultMaxBody, "the largest body of a write, in bytes")
	flags.Int64Var(&config.CacheBytes, "cache-bytes", 16<<20, "memory for data read from the store")
	flags.Int64Var(&config.FileBytes, "file-bytes", maintain.DefaultLimits.FileBytes, "the size of a data file at which compaction ends, the same on all nodes")
	flags.BoolVar(&config.TrustCatalog, "trust-catalog", false,
		"acknowledge without waiting for evidence in the store; quicker, but a catalog that is rolled back by a moment can then lose writes unnoticed, and a lost one costs the last writes")
	flags.BoolVar(&config.CompactCatalog, "compact-catalog", true, "compact etcd's old revisions; turn off if other users of that etcd need them")
	flags.DurationVar(&config.EpochLength, "epoch-length", table.EpochLength,
		"the unit of time in which garbage collection waits, the same on all nodes; below the default, keys are remembered for less than the promised 15 minutes")
	flags.DurationVar(&config.EraseWithin, "erase-within", maintain.DefaultEraseWithin,
		"how soon the values of removed rows and dropped columns and tables are gone from the store, the same on all nodes; at least 120 epochs")
	flags.BoolVar(&config.ChangeSettings, "change-settings", false,
		"make this node's --epoch-length and --erase-within the cluster's; refused while a node with others runs")
	flags.DurationVar(&config.CatalogLatency, "catalog-latency", 0, "imitate distance: add this to each catalog request")
	flags.DurationVar(&config.PeerLatency, "peer-latency", 0, "imitate distance: add this to each round trip between nodes")
	profiles.register(flags)
	flags.BoolVar(&plaintext, "allow-plaintext", false, "serve plain HTTP beyond loopback, where tokens and rows can be overheard")
	secret.registerMember(flags)
	etcd.register(flags)
	serving.register(flags)
	return cmd
}

func checkKafkaAdvertise(c *node.Config) error {
	if c.KafkaAdvertise == "" {
		return nil
	}
	host, port, _ := net.SplitHostPort(c.KafkaAdvertise) // both are empty if it fails
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" {
		return errors.New("--kafka-advertise must be HOST:PORT")
	}
	if c.KafkaListen == "" {
		return errors.New("--kafka-advertise needs --kafka-listen")
	}
	return nil
}
