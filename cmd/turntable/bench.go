package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/bench/fault"
	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/tuning"
)

// peakDayMemory is what each node gets for the peak day, if the machine has it.
const peakDayMemory = 8 << 30

// A busy catalog's leader averages under two cores. But with only two, each collection or audit of its own
// held up all swaps for 50 to 150 ms, which a member with a machine to itself does not (journal/r5-ten-times.md).
const writesPerCatalogCore, mostCatalogCores = 5000, 6

type benchFlags struct {
	config bench.Config
	output benchOutput
	record string

	scale              float64
	singleTable        bool
	burst              time.Duration
	reconnect          time.Duration
	realDepots, drift  bool
	traffic            []string
	shard, startAt     string
	faults             []string
	faultLength        time.Duration
	outsideFaults      bool
	floodCPU           bool
	faultLog           string
	up                 up.Config
	cloud              bool
	clusterFile, store string
	urls, catalog      []string
	secret             secretFlags
}

func benchCommand() *cobra.Command {
	var f benchFlags
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Load a cluster, time every write, and check every answer",
		Long: "Send the Harrowgate load, time every write from when it was due, then read everything back and check it.\n" +
			"Without --cluster or --urls it starts a cluster of its own. It fails if any promise was broken.\n\n" +
			"Faults strike the hottest table's holder; with :owner after their name the node that maintains that table,\n" +
			"with :uploader the one that uploads for the others, and with :random any:\n" + fault.Help(),
		Example: "  turntable bench --scale 0.1 --duration 10s\n" +
			"  turntable bench --nodes 48 --cloud --json run.json\n" +
			"  turntable bench --nodes 6 --scale 0.1 --faults kill,pause,drain:random --plot faults.svg\n" +
			"  turntable bench --urls http://a:7400,http://b:7400 --shard 1/2 --start-at 2030-01-01T12:00:00Z --json 1.json",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	f.registerLoad(cmd.Flags())
	f.registerCluster(cmd.Flags())
	f.output.register(cmd.Flags())
	cmd.Flags().StringVar(&f.record, "record", "", "write every attempt and read to this file, as JSON; compressed if its name ends in .zst")
	cmd.Flags().SortFlags = false
	cmd.MarkFlagsMutuallyExclusive("scale", "rate")
	cmd.MarkFlagsMutuallyExclusive("burst", "flood")
	cmd.MarkFlagsMutuallyExclusive("door", "real-depots")
	cmd.MarkFlagsMutuallyExclusive("reconnect", "real-depots")
	cmd.MarkFlagsMutuallyExclusive("tables", "single-table")
	cmd.MarkFlagsMutuallyExclusive("cluster", "urls", "faults")
	cmd.MarkFlagsMutuallyExclusive("cluster", "urls", "flood-cpu")
	cmd.MarkFlagsMutuallyExclusive("cluster", "urls", "foreign-store")
	cmd.MarkFlagsMutuallyExclusive("cluster", "urls", "drift")
	cmd.MarkFlagsMutuallyExclusive("dir", "drift")
	cmd.AddCommand(benchReportCommand(), benchRigCommand())
	return cmd
}

// registerLoad adds the flags of the load. Its switches are off so that a plain run is the Harrowgate load, and compares with other runs.
// Each adds something to measure or to check, and has no measured gain of its own. Beside each is when to turn it on.
func (f *benchFlags) registerLoad(flags *pflag.FlagSet) {
	c := &f.config
	flags.Float64Var(&f.scale, "scale", 1, "multiple of the Harrowgate load, which is 3,000 writes/s of about 20 rows")
	// To measure many small writers, with their readers (journal/r5-peak-day-load.md).
	flags.BoolVar(&c.Shape.PeakDay, "peak-day", false, "send the peak day's load instead: at --scale 1, 100,000 writes/s of about five rows, with lookups and followers")
	flags.Float64Var(&c.Shape.Rate, "rate", 0, "writes a second over all shards, in place of --scale")
	flags.IntVar(&c.Shape.Tables, "tables", load.Tables, "how many tables: four hot ones, then a Zipf tail")
	// To find the limit of one hot table (journal/3-uneven-traffic.md).
	flags.BoolVar(&f.singleTable, "single-table", false, "send every write to one table")
	flags.StringVar(&c.TablePrefix, "table-prefix", "bench", "the tables are PREFIX_000, PREFIX_001, ...")
	flags.StringVar((*string)(&c.Shape.Names), "names", string(load.Mixed), "how writes are named: key, producer or mixed")
	// Choose gateway or kafka to time and check that door (journal/r5-many-writes-in-a-request.md, journal/r2-5-kafka.md).
	flags.StringVar(&c.Door, "door", bench.HTTP, "send the writes by http, many in a request as a gateway does, or as the batches of idempotent kafka producers")
	// To check the order of a producer that has several batches in flight. No journal entry covers the flag: see docs/reference/bench.md.
	flags.IntVar(&c.KafkaProducers, "kafka-producers", 0, "the depots share this many producers, whose batches must land in order (default: one each)")
	// To see whether a result holds under a load that is less even (journal/3-uneven-traffic.md).
	flags.StringSliceVar(&f.traffic, "traffic", nil, fmt.Sprintf("make the load uneven, with any of %v", load.AllTraffic))
	// To include the cost of a token and a TLS connection for each depot (journal/r2-5-connections.md).
	flags.BoolVar(&f.realDepots, "real-depots", false, "give each depot its own token and connection; a tenth take a second to send each body")
	// The peak day has it, since the target does. Turn it on elsewhere to see what many tokens cost (journal/r7-a-rig-for-separate-machines.md).
	flags.BoolVar(&c.DepotTokens, "depot-tokens", false, "give each depot its own token; --peak-day and --real-depots imply it")
	// To see what a wave of handshakes costs the other writes (journal/r7-a-rig-for-separate-machines.md).
	flags.DurationVar(&f.reconnect, "reconnect", 0, "a third of the depots each make a new connection within so long after the warm-up")
	flags.IntVar(&c.Shape.Depots, "depots", 0, "how many depots, over all shards; 30,000 by default")
	flags.DurationVar(&c.Duration, "duration", time.Minute, "how long to measure; with --faults, by default as long as they take")
	flags.DurationVar(&c.Warmup, "warmup", 10*time.Second, "load before that, which is checked but not timed")
	// To see in minutes what grows with time. Off because it takes minutes itself, and room in the store (journal/r7-ageing.md).
	flags.DurationVar(&c.Age, "age", 0, "begin on tables that are as they would be after so long under this load, such as 1h")
	flags.BoolVar(&f.drift, "drift", false, "with --age: run the load on a new cluster first, and show which stages of the wait have grown")
	flags.DurationVar(&c.GiveUp, "give-up", time.Minute, "how long after it was due a write is still retried")
	// To measure a cluster that is offered more than it can take (journal/3-overload.md).
	flags.BoolVar(&c.Overload, "overload", false, "do not retry a write that got 429, to measure goodput")
	// To see what clients that give up do to an overloaded cluster (journal/r3-2-overload.md).
	flags.DurationVar(&c.Impatience, "impatience", 0, "hang up on an attempt after this long, and retry at once on a new connection; 5s in a flood")
	// This, --burst and --flood-cpu are for timing the recovery from an overload (journal/r2-4-overload.md, journal/r3-2-overload.md).
	flags.Float64Var(&c.Flood.Rate, "flood", 0, "send this many writes a second when the warm-up ends, then the usual load again, and time the recovery")
	flags.DurationVar(&f.burst, "burst", 0, "a flood of twice the load for so long, in which no write is dropped")
	flags.BoolVar(&f.floodCPU, "flood-cpu", false, "like --flood, but all nodes share one node's --node-cores for that time")
	flags.DurationVar(&c.Flood.Length, "flood-length", 0, "how long the flood lasts; 15s by default")
	// To meet a cluster that has run for a while (journal/r5-peak-day-hour.md).
	flags.DurationVar(&c.Flood.After, "flood-after", 0, "begin the flood or burst so long after the warm-up")
	flags.Float64Var(&c.Flood.BestRate, "best-rate", 0, "the cluster's best rate, with which to compare its rate in the flood")
	flags.IntVar(&c.Connections, "connections", bench.DefaultConnections, "the most connections for writes, over all nodes")
	flags.Float64Var(&c.PlainRate, "plain-rate", 200, "plain commits a second, to compare the waits with; their CPU is in the catalog's and the store's")
	flags.Float64Var(&c.PlainRate, "floor-rate", 200, "")
	_ = flags.MarkDeprecated("floor-rate", "use --plain-rate") // it exists
	// To time and check reads while the cluster takes writes (used in journal/6-benchmarks.md).
	flags.StringSliceVar(&c.Probes, "probes", nil, fmt.Sprintf("time reads beside the load, any of %v; NAME=RATE gives one a rate of its own", bench.AllProbes))
	flags.Float64Var(&c.ProbeRate, "probe-rate", 5, "probes of each kind a second; with faults, 50 by default")
	// To see what deletes and expiry cost writers (journal/r3-5-mistakes.md).
	flags.DurationVar(&c.Retention, "retention", 0, "keep the four hot tables' rows for so long, and delete a parcel from each once a second")
	// To time followers, and see what they cost writers (journal/r2-4-followers.md).
	flags.IntVar(&c.Followers.Count, "followers", 0, "clients that follow a table each, spread over the nodes; what they get is checked and timed")
	flags.IntVar(&c.Followers.Tables, "followed-tables", 0, "spread the followers over only so many tables, the hottest first (default: all)")
	flags.StringVar(&c.Followers.Columns, "followed-columns", "", "the columns that followers ask for, such as parcel,depot (default: all)")
	// To time Kafka consumers, and see what they cost writers (journal/r5-kafka-fetch.md).
	flags.IntVar(&c.Consumers.Groups, "consumers", 0, "Kafka consumer groups that each read the four hot tables; what they get is checked and timed")
	flags.BoolVar(&c.Consumers.Late, "late-consumers", false, "start those after the warm-up, and time their catching up")
	flags.Uint64Var(&c.Shape.Seed, "seed", 1, "decides the schedule and random faults; the rows are new in every run")
	flags.StringVar(&f.shard, "shard", "1/1", "send part I of N of the load, and check that part")
	// For a load too large for each shard to read back. Off because most values are then compared only once all shards' reports
	// are merged (journal/r7-a-rig-for-separate-machines.md).
	flags.BoolVar(&f.config.ShareReadBack, "share-read-back", false, "with --shard: read back only a share of the rows, so that all shards together read each once")
	flags.StringVar(&f.startAt, "start-at", "", "begin at this moment (RFC 3339), so that shards begin together")
	// To check the promises, and time the stalls, while parts of the cluster fail (journal/3-stalls.md).
	flags.StringSliceVar(&f.faults, "faults", nil, "faults to inject after the warm-up, one after another")
	flags.DurationVar(&f.faultLength, "fault-length", fault.DefaultLength, "how long each fault lasts")
	// This and --fault-log are for faults that the benchmark cannot inject, as on other machines. No journal entry covers the flags: see
	// docs/reference/bench.md.
	flags.BoolVar(&f.outsideFaults, "outside-faults", false, "check as with --faults while someone else injects them")
	flags.StringVar(&f.faultLog, "fault-log", "", "like --outside-faults, with their times in this file once the load ends")
}

// registerCluster adds the flags of the cluster. The switches that are "as for up" are explained in up.go.
func (f *benchFlags) registerCluster(flags *pflag.FlagSet) {
	flags.IntVar(&f.up.Nodes, "nodes", 3, "nodes to start")
	// Makes waits resemble those in a cloud. Off because it only adds delay and processes, so there is no gain to measure. Turn it on for
	// figures to compare with the journal's (journal/1-baseline.md).
	flags.BoolVar(&f.cloud, "cloud", false, "three catalog members, and latencies of 25ms (store), 5ms (catalog) and 1ms (peers)")
	flags.IntVar(&f.up.CatalogMembers, "catalog-members", 1, "1, 3 or 5")
	flags.DurationVar(&f.up.StoreLatency, "store-latency", 0, "as for up")
	flags.StringVar(&f.up.StoreProfile, "store-profile", "", "as for up; with --cloud, in place of its store latency")
	flags.IntVar(&f.up.Zones, "zones", 0, "as for up")
	flags.IntVar(&f.up.PackStores, "pack-stores", 0, "as for up")
	// For this and --store-max-mib, see the store's --max-puts, in store.go.
	flags.Float64Var(&f.up.StoreThrottle.PutsPerSecond, "store-max-puts", 0, "the store answers 503 SlowDown beyond this many PUTs a second")
	flags.Float64Var(&f.up.StoreThrottle.MiBPerSecond, "store-max-mib", 0, "the same, beyond this many MiB a second")
	flags.Float64Var(&f.up.StoreThrottle.GetsPerSecond, "store-max-gets", 0, "the same, beyond this many reads a second of one table or of the packs; inf is no limit (default: 5500 if the profile is of S3 Standard)")
	// See the store's --foreign, in store.go.
	flags.BoolVar(&f.up.ForeignStore, "foreign-store", false, "the nodes treat the bundled store as they would MinIO or Ceph")
	flags.DurationVar(&f.up.CatalogLatency, "catalog-latency", 0, "as for up; with --catalog, added to a plain commit's swap")
	flags.DurationVar(&f.up.PeerLatency, "peer-latency", 0, "as for up")
	flags.StringVar(&f.up.Turns, "turns", "", "as for up")
	flags.StringVar(&f.up.Binary, "binary", "", "another turntable binary to run as the nodes and the catalog; the store is always this one")
	// See the same flag in up.go.
	flags.IntVar(&f.up.NodeCores, "node-cores", 0, "confine each node to this many cores of its own, and all else to the rest (Linux)")
	flags.StringArrayVar(&f.up.NodeArgs, "node-flag", nil, "a flag for every node, such as --node-flag=--turns=classic; may repeat")
	flags.StringArrayVar(&f.up.NodeEnv, "node-env", nil, "NAME=VALUE for every node's environment; may repeat")
	flags.BoolVar(&f.up.OwnAddresses, "own-addresses", false, "as for up; cuts imply it")
	flags.BoolVar(&f.up.TLS, "tls", false, "as for up; --real-depots implies it")
	flags.IntVar(&f.up.BasePort, "base-port", 0, "as for up (default: any that is free)")
	flags.StringVar(&f.up.Dir, "dir", "", "keep the cluster's data and logs here (default: a temporary directory)")
	flags.StringVar(&f.clusterFile, "cluster", "", "load the running cluster of this cluster.json, or of this directory")
	flags.StringSliceVar(&f.urls, "urls", nil, "load these running nodes")
	flags.StringVar(&f.config.Token, "token", "", "with --urls: a token that may create tables")
	flags.StringVar(&f.config.CAFile, "ca-file", "", "with --urls: the authority of the nodes' certificates")
	flags.StringSliceVar(&f.catalog, "catalog", nil, "with --urls, --store and the secret: as for a node, to time a plain commit")
	flags.StringVar(&f.store, "store", "", "see --catalog")
	f.secret.register(flags)
}

// settle works out the settings that depend on other flags.
func (f *benchFlags) settle(flags *pflag.FlagSet) (err error) {
	c := &f.config
	imply := func(when bool, defaults map[string]string) {
		for name, value := range defaults {
			if when && !flags.Changed(name) {
				err = errors.Join(err, flags.Set(name, value))
			}
		}
	}
	if f.outsideFaults || f.faultLog != "" {
		c.Faults = bench.Outside(f.faultLog)
	}
	imply(f.singleTable, map[string]string{"tables": "1"})
	if c.Shape.PeakDay {
		c.Shape.Rate = cmp.Or(c.Shape.Rate, f.scale*load.PeakRate)
		c.Shape.Ramp = c.Warmup / 2
		scale := c.Shape.Rate / load.PeakRate
		imply(true, map[string]string{
			"tables": fmt.Sprint(load.PeakTables), "depots": fmt.Sprint(load.PeakDepots),
			"probes": fmt.Sprint(bench.Lookup, "=", scale*load.PeakLookups), "followers": fmt.Sprint(int(scale * load.PeakFollowers)),
		})
		imply(c.Door != bench.Kafka, map[string]string{"tls": "true"})
		imply(c.Door == bench.HTTP, map[string]string{"depot-tokens": "true", "connections": fmt.Sprint(bench.MostConnections(max(len(f.urls), f.up.Nodes)))})
		c.Followers.OnEachNode = c.Followers.Count > 0
		tuning.FindMemory(0)
		f.up.Memory = min(tuning.Memory(), int64(f.up.Nodes)*peakDayMemory)
	}
	imply(f.cloud, map[string]string{"catalog-members": "3", "catalog-latency": "5ms", "peer-latency": "1ms"})
	imply(f.cloud && f.up.StoreProfile == "", map[string]string{"store-latency": "25ms"})
	imply(c.Flood.Rate > 0 || f.floodCPU, map[string]string{"flood-length": "15s", "duration": "25s", "impatience": "5s", "overload": "true"})
	imply(len(f.faults) > 0, map[string]string{"duration": "1s"})
	imply(len(f.faults) > 0 || c.Faults != nil, map[string]string{"probes": bench.ReadBack, "probe-rate": "50"})
	// One connection cannot race itself.
	imply((len(f.faults) > 0 || c.Faults != nil) && !f.realDepots, map[string]string{"traffic": string(load.Repeats)})
	imply(f.realDepots, map[string]string{"tls": "true"})
	if f.realDepots {
		if c.Shape.OwnConnections = c.Warmup * 4 / 5; c.Shape.OwnConnections <= 0 {
			return errors.New("--real-depots needs a --warmup, in which they connect")
		}
	}
	if f.reconnect > 0 {
		c.Shape.Reconnect = load.Span{From: c.Warmup, To: c.Warmup + f.reconnect}
	}
	if c.Door != bench.HTTP && (c.DepotTokens || f.reconnect != 0) {
		return errors.New("--depot-tokens and --reconnect are for --door http")
	}
	c.Shape.Rate = cmp.Or(c.Shape.Rate, f.scale*load.Rate)
	if f.burst != 0 {
		c.Flood.Rate, c.Flood.Length = 2*c.Shape.Rate, f.burst
	}
	f.up.CatalogCores = min(int(max(c.Shape.Rate, c.Flood.Rate)/writesPerCatalogCore), mostCatalogCores)
	for _, t := range f.traffic {
		c.Shape.Traffic = append(c.Shape.Traffic, load.Traffic(t))
	}
	if _, err := fmt.Sscanf(f.shard, "%d/%d", &c.Shape.Shard, &c.Shape.Shards); err != nil {
		return fmt.Errorf("--shard must be like 2/4, not %q", f.shard)
	}
	if f.startAt != "" && c.StartAt.UnmarshalText([]byte(f.startAt)) != nil {
		return fmt.Errorf("--start-at must be like %s, not %q", time.Now().UTC().Format(time.RFC3339), f.startAt)
	}
	if err := f.settleProbes(); err != nil {
		return err
	}
	if c.Retention != 0 && (c.Retention < 0 || len(c.Probes) > 0 || c.Followers.Count+c.Consumers.Groups > 0 || c.Shape.Shards > 1) {
		return errors.New("--retention must be above 0, and can't be checked beside probes, faults, followers, consumers or other shards")
	}
	if f.drift && (c.Age == 0 || c.Shape.Shards > 1) {
		return errors.New("--drift needs an --age, and no other shards")
	}
	if c.Age < 0 || c.Age > 0 && (c.Retention != 0 || c.Door == bench.Kafka || c.Consumers.Groups > 0) {
		return errors.New("--age must be above 0, and can't be used with --retention, --door kafka or --consumers")
	}
	if !slices.Contains([]string{bench.HTTP, bench.Gateway, bench.Kafka}, c.Door) || c.KafkaProducers < 0 {
		return errors.New("--door must be http, gateway or kafka, and --kafka-producers not below 0")
	}
	if c.Consumers.Groups > 0 && f.up.TLS {
		return errors.New("--consumers can't be used with --tls")
	}
	if c.Duration <= 0 || c.Warmup < 0 || c.ProbeRate <= 0 {
		return errors.New("--duration and --probe-rate must be above 0, and --warmup not below it")
	}
	if l := c.Flood.Length; l != 0 && (l < 0 || l%time.Second != 0 || c.Warmup%time.Second != 0 || c.Warmup == 0 || l >= c.Duration) {
		return errors.New("a flood needs a --warmup and a --flood-length of whole seconds, and a longer --duration")
	}
	if a := c.Flood.After; a < 0 || a%time.Second != 0 || a+c.Flood.Length >= c.Duration {
		return errors.New("--flood-after must be whole seconds, and let the flood end within --duration")
	}
	return errors.Join(err, c.Shape.Validate())
}

// settleProbes takes the rates out of the probes' names.
func (f *benchFlags) settleProbes() error {
	c := &f.config
	c.ProbeRates = map[string]float64{}
	for i, probe := range c.Probes {
		name, given, hasRate := strings.Cut(probe, "=")
		rate, _ := strconv.ParseFloat(given, 64) // 0 if it is no number
		if badRate := hasRate && !(rate > 0); badRate || !slices.Contains(bench.AllProbes, name) {
			return fmt.Errorf("--probes must be among %v, each with or without a rate such as =100, not %q", bench.AllProbes, probe)
		}
		c.Probes[i], c.ProbeRates[name] = name, rate
	}
	return nil
}

func (f *benchFlags) run(cmd *cobra.Command) error {
	if err := f.settle(cmd.Flags()); err != nil {
		return err
	}
	var young *bench.Report
	if f.drift {
		first := *f
		first.config.Age = 0
		var err error
		if young, _, err = first.measure(cmd); err != nil {
			return err
		}
	}
	report, record, err := f.measure(cmd)
	if err != nil {
		return err
	}
	if young != nil {
		report.CompareWith(young)
	}
	if f.record != "" {
		err = bench.SaveRecord(f.record, record)
	}
	return errors.Join(err, f.output.write(cmd, report))
}

// measure makes one run, on a cluster of its own unless it was given one.
func (f *benchFlags) measure(cmd *cobra.Command) (*bench.Report, *history.Record, error) {
	ctx, c := cmd.Context(), &f.config
	c.Progress, c.OwnProcess = cmd.ErrOrStderr(), true
	switch {
	case len(f.urls) > 0:
		if err := f.aimAtURLs(ctx); err != nil {
			return nil, nil, err
		}
	case f.clusterFile != "":
		info, err := up.ReadInfo(filepath.Clean(strings.TrimSuffix(f.clusterFile, "cluster.json")))
		if err != nil {
			return nil, nil, err
		}
		if err := f.aimAt(ctx, info); err != nil {
			return nil, nil, err
		}
	default:
		stop, err := f.startCluster(ctx)
		defer stop()
		if err != nil {
			return nil, nil, err
		}
	}
	report, record, err := bench.Run(ctx, *c)
	if c.Plain != nil {
		if err := c.Plain.Close(ctx); err != nil && ctx.Err() == nil {
			cmd.PrintErrln("the plain commits' objects are left in the store, under bench/:", err)
		}
	}
	return report, record, err
}

// startCluster starts the run's own cluster. stop is to be called even after an error.
func (f *benchFlags) startCluster(ctx context.Context) (stop func(), err error) {
	var cluster *up.Cluster
	var temporary string
	stop = func() {
		if cluster != nil {
			cluster.Stop()
			_ = cluster.BorrowNodeCores(true) // If that fails, so does the start of another cluster.
		}
		_ = os.RemoveAll(temporary) // nothing to be done about it
	}
	specs, err := fault.Parse(f.faults)
	if err != nil {
		return stop, err
	}
	if f.up.Dir == "" {
		if temporary, err = os.MkdirTemp("", "turntable-bench-"); err != nil {
			return stop, err
		}
		f.up.Dir, f.config.Disposable = temporary, true
	}
	c := &f.config
	f.up.OwnAddresses = f.up.OwnAddresses || fault.NeedFirewall(specs)
	f.up.OnExit = func(p up.Process, err error) {
		fmt.Fprintf(c.Progress, "%s ended by itself (%v); see %s\n", p.Name, err, p.Log)
	}
	if f.up.StoreBinary, err = os.Executable(); err != nil {
		return stop, err
	}
	if cluster, err = up.Start(ctx, f.up); err != nil {
		return stop, err
	}
	if err := cluster.KeepOffNodeCores(); err != nil {
		return stop, err
	}
	if c.Conditions = conditions(f.up); c.Door == bench.Kafka {
		c.Conditions += "; through the Kafka door"
	} else if c.Door == bench.Gateway {
		c.Conditions += "; through gateways"
	}
	c.BorrowNodeCores = cluster.BorrowNodeCores
	if f.floodCPU {
		c.Flood.Squeeze = cluster.ShareNodeCores
	}
	if len(specs) > 0 {
		if c.Faults, err = fault.New(cluster, specs, f.faultLength, c.Shape.Seed); err != nil {
			return stop, err
		}
	}
	return stop, f.aimAt(ctx, cluster.Info())
}

// conditions describes a cluster for the report.
func conditions(c up.Config) string {
	text := fmt.Sprintf("%s turns, %d in the catalog, latency: store %s, catalog %v, peers %v",
		cmp.Or(c.Turns, "default"), c.CatalogMembers, cmp.Or(c.StoreProfile, c.StoreLatency.String()), c.CatalogLatency, c.PeerLatency)
	if c.PackStores > 0 {
		text += "; three pack stores"
	}
	if c.NodeCores > 0 {
		text += fmt.Sprintf("; %d cores a node", c.NodeCores)
	}
	if t := c.StoreThrottle; t.PutsPerSecond > 0 || t.MiBPerSecond > 0 {
		text += fmt.Sprintf("; the store throttles above %v PUTs/s or %v MiB/s (0 is no limit)", t.PutsPerSecond, t.MiBPerSecond)
	}
	if gets := c.StoreThrottle.GetsPerSecond; gets != 0 {
		text += fmt.Sprintf("; the store throttles above %v reads/s", gets)
	}
	if c.ForeignStore {
		text += "; a foreign store"
	}
	if c.Binary != "" {
		text += "; binary " + c.Binary
	}
	if extra := slices.Concat(c.NodeEnv, c.NodeArgs); len(extra) > 0 {
		text += "; nodes with " + strings.Join(extra, " ")
	}
	return text
}

func (f *benchFlags) aimAt(ctx context.Context, info up.Info) (err error) {
	f.config.Aim(info)
	f.config.Plain, err = bench.OpenLocalPlain(ctx, info)
	return err
}

func (f *benchFlags) aimAtURLs(ctx context.Context) (err error) {
	c := &f.config
	plain := len(f.catalog) > 0 && f.store != ""
	if plain || c.Token == "" {
		t, err := f.secret.trust()
		if err != nil {
			return fmt.Errorf("--urls needs --token or the cluster's secret, and timing a plain commit needs the secret: %w", err)
		}
		c.Token = cmp.Or(c.Token, t.AdminToken())
		objects := store.Config{URL: f.store}
		objects.FallbackAccessKey, objects.FallbackSecretKey = t.StoreKeys()
		if plain {
			c.Plain, err = bench.OpenPlain(ctx, objects, catalog.Config{Endpoints: f.catalog, TLS: t.ClientTLS(), Latency: f.up.CatalogLatency})
		}
		if err != nil {
			return err
		}
	}
	c.Nodes, err = bench.NodesAt(ctx, f.urls, c.Token, c.CAFile)
	return err
}
