package main

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/maintain"
	"github.com/turntable-db/turntable/internal/recovery/packs"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/server/httpapi"
	"github.com/turntable-db/turntable/internal/server/kafka/registry"
	"github.com/turntable-db/turntable/internal/server/node"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

var zoneName = regexp.MustCompile(`^[\w.-]{0,63}$`)

func nodeCommand() *cobra.Command {
	var (
		config    node.Config
		secret    secretFlags
		etcd      catalogFlags
		serving   servingFlags
		plaintext bool
		turns     string
		memory    string
		profiles  profileFlags
		oidc      oidcFlags
		publish   publishFlags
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
			config.SparePuts = !cmd.Flags().Changed("put-budget")
			if n := len(config.PackStores); n != 0 && n != packs.Zones {
				return errors.New("--pack-stores must name three stores")
			}
			if !utf8.ValidString(config.Name + config.Advertise + config.KafkaAdvertise) {
				return errors.New("--name, --advertise and --kafka-advertise must be UTF-8")
			}
			if address := cmd.Flag("schema-registry").Value.String(); address != "" {
				if config.SchemaRegistry, err = registry.ParseURL(address); err != nil {
					return fmt.Errorf("--schema-registry: %w", err)
				}
			}
			if config.PublishCatalog, err = publish.catalog(); err != nil {
				return err
			}
			if !zoneName.MatchString(config.Zone) {
				return errors.New("--zone must be up to 63 letters, digits, dots, hyphens and underscores")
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
			if err := findMemory(memory); err != nil {
				return err
			}
			if config.Issuer, err = oidc.issuer(); err != nil {
				return err
			}
			if !cmd.Flags().Changed("cache-bytes") {
				config.CacheBytes = tuning.Memory() / 4
			}
			if !cmd.Flags().Changed("index-bytes") {
				config.IndexBytes = indexBytesFor(tuning.Memory())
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
			tuning.AskForHugePages()
			go tuning.Run(cmd.Context())
			return node.Run(cmd.Context(), config)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Name, "name", "", "the name that the API shows (default: its peer address)")
	// Keeps a lost zone from taking most turns, their successors and the uploaders with it. Off because only the operator knows
	// the zone. Set it on every node of a cluster that spans several (journal/r5-zones.md).
	flags.StringVar(&config.Zone, "zone", "", "the node's availability zone; once all nodes have one, turns and uploads are spread over the zones")
	flags.StringVar(&config.Listen, "listen", "", "the address to serve clients on (default: 127.0.0.1:7400, or the next port that is free)")
	// Serves Kafka's producers and consumers with no broker: three nodes of four cores took 810,000 to 1,040,000 Avro records a second
	// (journal/r5-kafka-columns.md). Off because it opens another port. Turn it on if you have such clients, as `up` always does.
	flags.StringVar(&config.KafkaListen, "kafka-listen", "", "the address to serve Kafka's clients on (default: none)")
	// Lets all nodes share one address for producers. That gain was not measured. Off because only the operator knows the address, and a
	// node then hangs up to send a producer elsewhere. Set it behind NAT or a load balancer (journal/r3-5-depots.md).
	flags.StringVar(&config.KafkaAdvertise, "kafka-advertise", "",
		"the HOST:PORT to which Kafka's clients are sent, behind NAT or a load balancer (default: --advertise and the port of --kafka-listen)")
	// Makes rows of Avro and Protobuf records, which are otherwise rejects. Off because only you know the address.
	// Set it if your producers' serializers use a registry (journal/r5-schema-registry.md).
	flags.String("schema-registry", "", "the URL of a schema registry with Confluent's API, for Kafka records in Avro, Protobuf or JSON Schema (default: none)")
	flags.StringVar(&config.PeerListen, "peer-listen", "", "the address to serve peers on (default: on 127.0.0.1, 600 above the port of --listen)")
	flags.StringVar(&config.Advertise, "advertise", "127.0.0.1", "the host by which peers and clients reach this node")
	flags.IPVar(&config.DialFrom, "dial-from", nil, "the local address to dial peers, the catalog and the store from")
	flags.StringVar(&config.Store, "store", "", "the store: s3://BUCKET[/PREFIX], or http[s]://HOST:PORT[/BUCKET[/PREFIX]]")
	// Gives engines short-lived store keys that open no more than their token does. That gain was not measured, and it has not run against
	// Amazon's STS. Off because a store that ignored the session policy would hand out all of a node's rights. Set it if engines use a
	// store whose STS obeys that policy. The bundled store needs no role (journal/r3-6-store-keys.md).
	flags.StringVar(&config.EngineRole, "engine-role", "",
		"the ARN of a role to assume for outside engines' keys, on any store but the bundled one (default: engines bring their own keys)")
	// With imitated S3 and S3 Express, pack stores about halve both a write's p99 and the bill (docs/performance.md has the runs). Off
	// because it needs three more stores in three zones, and has not run on AWS. Turn it on where zonal storage is quicker or cheaper than
	// the main store (journal/r3-3-pack-stores.md).
	flags.StringSliceVar(&config.PackStores, "pack-stores", nil,
		"three stores for the packs, one in each zone, the same on all nodes; a pack is durable once two have it (default: --store alone)")
	flags.StringVar(&config.Token, "token", "", "the admin token (default: derived from the secret); set it as TURNTABLE_TOKEN")
	// Classic turns are plain Ricart-Agrawala. They saved a little of the catalog's CPU, 1.0-1.2 ms a write against 1.3-1.4, but are off
	// because the hottest table's p99 was 1,324-2,094 ms against 79-85. Those figures are from before groups and stamps. Choose classic
	// only to compare the two (journal/3-ways-of-taking-turns.md).
	flags.StringVar(&turns, "turns", string(commit.Shared), "how nodes take turns, the same on all: shared, or classic")
	registerGroups(flags, &config.Groups)
	flags.DurationVar(&config.TurnLength, "turn-length", commit.DefaultTurnLength, "how long a shared turn lasts on one ticket")
	// With imitated S3 and 3,000 writes a second, a budget of 60 cuts the bill to about a third, and adds about 35 ms to a write's p99
	// (docs/performance.md has the runs). Set it if that wait is worth less than the requests (journal/r7-the-bill-follows-the-load.md).
	flags.Float64Var(&config.PutBudget, "put-budget", 0,
		"the most PUT-priced requests a second for the whole cluster, the same on all nodes; writes wait longer instead; 0 is no limit (default: packs follow the load)")
	flags.Int64Var(&config.MaxBody, "max-body", httpapi.DefaultMaxBody, "the largest body of a write, in bytes")
	flags.StringVar(&memory, "memory", "", "how much the node may use, such as 8GiB (default: GOMEMLIMIT, or its container's limit, or half of the machine's)")
	flags.Int64Var(&config.IndexBytes, "index-bytes", indexBytesFor(tuning.LeastMemory), "the most memory for the index that spares lookups the store, at 3.3 bytes a row; the default is for 1 GiB of --memory, and grows by 40% of any more")
	flags.Int64Var(&config.CacheBytes, "cache-bytes", 256<<20, "the most memory for rows, indexes and footers that reads have fetched; the default is for 1 GiB of --memory, and grows with that")
	flags.Int64Var(&config.MaxKeys, "max-keys", table.MaxKeys, "the most keys that a keyed table may have, the same on all nodes")
	flags.Int64Var(&config.FileBytes, "file-bytes", maintain.DefaultLimits.FileBytes, "the size of a data file at which compaction ends, the same on all nodes")
	flags.BoolVar(&config.CompactCatalog, "compact-catalog", true, "compact etcd's old revisions; turn off if other users of that etcd need them")
	flags.DurationVar(&config.EpochLength, "epoch-length", table.EpochLength,
		"the unit of time in which garbage collection waits, the same on all nodes; below the default, keys are remembered for less than the promised 15 minutes")
	flags.DurationVar(&config.EraseWithin, "erase-within", maintain.DefaultEraseWithin,
		"how soon the values of removed rows and dropped columns and tables are gone from the store, the same on all nodes; at least 120 epochs")
	// Lets the cluster's two settings change, which is no gain to measure. Off because one node's mistaken flag would shorten a promise
	// for all. Give it for one start, after stopping every node (journal/r4-29-one-node-changed-settings.md).
	flags.BoolVar(&config.ChangeSettings, "change-settings", false,
		"make this node's --epoch-length and --erase-within the cluster's; refused while a node with others runs")
	// These two let one machine imitate a cluster's distances. They are off because they only add delay, so there is no gain to measure.
	// Set them for benchmarks and tests. No journal entry is about them, but journal/1-baseline.md uses them.
	flags.DurationVar(&config.CatalogLatency, "catalog-latency", 0, "imitate distance: add this to each catalog request")
	flags.DurationVar(&config.PeerLatency, "peer-latency", 0, "imitate distance: add this to each round trip between nodes")
	profiles.register(flags)
	// Lets a node serve other machines without a certificate. What that saves was not measured. Off because tokens and rows could be
	// overheard. Turn it on behind a proxy that does the TLS. No journal entry covers it: see docs/security.md.
	flags.BoolVar(&plaintext, "allow-plaintext", false, "serve plain HTTP beyond loopback, where tokens and rows can be overheard")
	secret.registerMember(flags)
	oidc.register(flags)
	publish.register(flags)
	etcd.register(flags)
	serving.register(flags)
	return cmd
}

func findMemory(flag string) error {
	given, err := humanize.ParseBytes(cmp.Or(flag, "0"))
	if outOfRange := given < tuning.LeastMemory || given > 1<<50; err != nil || flag != "" && outOfRange {
		return errors.New("--memory must be a size of 1GiB or more")
	}
	tuning.FindMemory(int64(given))
	return nil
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

// indexBytesFor leaves alone the half GiB that every node needs for its other work.
func indexBytesFor(memory int64) int64 { return (memory - tuning.LeastMemory/2) * 2 / 5 }
