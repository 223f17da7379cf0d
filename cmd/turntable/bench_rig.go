package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/turntable-db/turntable/internal/bench/rig"
	"github.com/turntable-db/turntable/internal/local/ports"
)

// rigLoad is the target's load and setting. A plan's own flags come after these, and so win.
var rigLoad = []string{"--peak-day", "--warmup=30s", "--zones=3", "--store-profile=s3", "--catalog-latency=5ms", "--plain-rate=0", "--share-read-back"}

// notForRigs are the benchmark's flags that a rig would otherwise pass over in silence.
var notForRigs = []string{
	"shard", "start-at", "faults", "fault-length", "outside-faults", "fault-log", "flood-cpu", "retention", "plain-rate", "floor-rate",
	"nodes", "cloud", "catalog-members", "store-latency", "pack-stores", "store-max-puts", "store-max-mib", "turns", "node-cores",
	"own-addresses", "base-port", "dir", "cluster", "urls", "token", "ca-file", "catalog", "store", "secret", "secret-file", "drift",
}

func benchRigCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rig",
		Short: "Run the benchmark on separate machines",
		Long: "Run the benchmark on separate machines: make a plan, copy it to all, and run the same command on each.\n" +
			"Each starts its own part of the cluster, and plays its own share of the faults.\n\n" + rig.EventsHelp(),
	}
	cmd.AddCommand(rigPlanCommand(), rigRunCommand(), rigRehearseCommand())
	return cmd
}

func registerPlan(flags *pflag.FlagSet, plan *rig.Plan, events []string) {
	// A run without them shows how a healthy cluster fares. Give them to time stalls (journal/r7-a-rig-for-separate-machines.md).
	flags.StringSliceVar(&plan.Events, "events", events, "what happens during the load; see `turntable bench rig --help`")
	// By default all writes come by HTTP, as the depots' do. This mixes the doors (journal/r7-the-hour-with-faults.md).
	flags.IntVar(&plan.KafkaGenerators, "kafka-generators", 0, "how many of the generators send their writes through Kafka's door")
	flags.IntVar(&plan.Copies, "copies", 2, "how many stores keep each object; with 2, the run outlives the loss of one")
	flags.DurationVar(&plan.Collapse, "collapse", 2*time.Minute, "end the load once most writes have waited over a second for so long; 0 for never")
}

// settleRig reads a plan's flags as the benchmark would.
func settleRig(plan *rig.Plan) (*rig.Run, []rig.Machine, error) {
	var f benchFlags
	flags := pflag.NewFlagSet("bench", pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	f.registerLoad(flags)
	f.registerCluster(flags)
	err := flags.ParseAll(plan.Flags, func(flag *pflag.Flag, _ string) error {
		if slices.Contains(notForRigs, flag.Name) {
			return fmt.Errorf("a rig takes no --%s", flag.Name)
		}
		return nil
	})
	if err == nil && flags.NArg() > 0 {
		err = fmt.Errorf("%q is not one of the benchmark's flags", flags.Arg(0))
	}
	if err == nil {
		err = flags.Parse(slices.Concat(rigLoad, []string{fmt.Sprint("--nodes=", len(plan.Nodes)), fmt.Sprint("--catalog-members=", len(plan.Catalog))}, plan.Flags))
	}
	if err == nil {
		err = f.settle(flags)
	}
	if err != nil {
		return nil, nil, err
	}
	f.config.Conditions = conditions(f.up)
	run := &rig.Run{Plan: plan, Load: f.config, Cluster: f.up}
	machines, err := run.Settle()
	return run, machines, err
}

// savePlan says what the machines need.
func savePlan(cmd *cobra.Command, plan *rig.Plan, dir string) ([]rig.Machine, error) {
	run, machines, err := settleRig(plan)
	if err != nil {
		return nil, err
	}
	fmt.Fprintln(cmd.OutOrStdout(), run.Needs())
	return machines, plan.Save(dir)
}

// dirAndFlags takes a directory, and after -- the benchmark's flags.
func dirAndFlags(cmd *cobra.Command, args []string) error {
	if dash := cmd.ArgsLenAtDash(); dash != 1 && (dash >= 0 || len(args) != 1) {
		return errors.New("give one directory, and any of the benchmark's flags after --")
	}
	return nil
}

func rigPlanCommand() *cobra.Command {
	var plan rig.Plan
	cmd := &cobra.Command{
		Use:   "plan DIR [-- BENCH_FLAGS]",
		Short: "Write a run's plan, secret and certificate to a directory",
		Long: "Write a run's plan, secret and certificate to a directory, of which every machine needs a copy.\n" +
			"An address is HOST, or HOST:PORT for the first of six ports. The load is the peak day, unless the flags after -- say otherwise.",
		Example: "  turntable bench rig plan hour --nodes n1,n2,n3 --catalog c1,c2,c3 --stores s1,s2,s3,s4 --generators g1,g2 \\\n" +
			"    --events rolling-restart@10m,kill@20m,pause-zone@30m,reconnect@40m,burst@50m -- --scale 0.25 --duration 1h",
		Args: dirAndFlags,
		RunE: func(cmd *cobra.Command, args []string) error {
			plan.Flags = args[1:]
			machines, err := savePlan(cmd, &plan, args[0])
			for number := 0; number < len(machines) && err == nil; number++ {
				fmt.Fprintf(cmd.OutOrStdout(), "--machine %d is %s, on %s\n", number, machines[number].Name, machines[number].Host)
			}
			return err
		},
	}
	cmd.Flags().StringSliceVar(&plan.Nodes, "nodes", nil, "the addresses of the nodes' machines")
	cmd.Flags().StringSliceVar(&plan.Catalog, "catalog", nil, "those of the catalog's 1, 3 or 5 members")
	cmd.Flags().StringSliceVar(&plan.Stores, "stores", nil, "those over which the store is spread")
	cmd.Flags().StringSliceVar(&plan.Generators, "generators", nil, "those that send the load")
	registerPlan(cmd.Flags(), &plan, nil)
	return cmd
}

func rigRunCommand() *cobra.Command {
	var local rig.Local
	cmd := &cobra.Command{
		Use:   "run DIR",
		Short: "Play one machine's share of a plan",
		Long: "Play one machine's share of the plan in DIR. Start all machines within ten minutes, in any order.\n" +
			"The first generator prints the report of all, saves it in --out, and fails if any promise was broken.",
		Example: "  turntable bench rig run hour --machine 7 --work /var/tmp/rig --out results",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			plan, err := rig.ReadPlan(args[0])
			if err != nil {
				return err
			}
			run, _, err := settleRig(plan)
			if err != nil {
				return err
			}
			local.Progress = cmd.ErrOrStderr()
			report, err := run.Play(cmd.Context(), local)
			if err != nil || report == nil {
				return err
			}
			in := func(name string) string { return filepath.Join(local.Out, name) }
			return errors.Join(
				writeFile(in("machines.json"), func(w io.Writer) error { return json.NewEncoder(w).Encode(report.Machines) }),
				writeFile(in("report.txt"), func(w io.Writer) error { return errors.Join(report.WriteMachines(w), report.Bench.WriteText(w)) }),
				report.WriteMachines(cmd.OutOrStdout()),
				(&benchOutput{json: in("report.json"), plot: in("waits.svg")}).write(cmd, report.Bench))
		},
	}
	cmd.Flags().IntVar(&local.Number, "machine", 0, "this machine's number, from 0: first the nodes, then the catalog, the stores and the generators")
	cmd.Flags().StringVar(&local.Work, "work", "/var/tmp", "where a store or a catalog member keeps its data until the end, and a generator saves its record")
	cmd.Flags().StringVar(&local.Out, "out", ".", "where logs, metrics and reports go")
	_ = cmd.MarkFlagRequired("machine") // it exists
	return cmd
}

// A rehearsal is small enough for a laptop, and has every event that the peak day does.
var (
	rehearsalLoad = []string{
		"--scale=0.004", "--tables=50", "--depots=3000", "--connections=300", "--warmup=4s", "--duration=90s", "--node-env=TURNTABLE_MEMORY=1GiB",
	}
	rehearsalEvents = []string{"rolling-restart@2s+5s", "kill@22s+4s", "pause-zone@34s+12s", "lose-store@52s", "reconnect@68s+5s", "burst@76s+5s"}
)

func rigRehearseCommand() *cobra.Command {
	var (
		plan  rig.Plan
		nodes int
	)
	cmd := &cobra.Command{
		Use:     "rehearse DIR [-- BENCH_FLAGS]",
		Short:   "Play a small plan with all its machines as processes on this one",
		Long:    "Play a small plan with all its machines as processes on this one, and leave the plan, the logs and the results in DIR.",
		Example: "  turntable bench rig rehearse /tmp/rehearsal",
		Args:    dirAndFlags,
		RunE: func(cmd *cobra.Command, args []string) error {
			const catalog, stores, generators, mostNodes = 3, 3, 2, 100
			if nodes < 1 || nodes > mostNodes {
				return fmt.Errorf("--nodes must be 1 to %d", mostNodes)
			}
			offsets := make([]int, (nodes+catalog+stores+generators)*rig.PortsEach)
			for i := range offsets {
				offsets[i] = i
			}
			port, release, err := ports.Reserve(offsets)
			if err != nil {
				return err
			}
			defer release()
			take := func(n int) (addresses []string) {
				for ; len(addresses) < n; port += rig.PortsEach {
					addresses = append(addresses, ports.Loopback(port))
				}
				return addresses
			}
			plan.Nodes, plan.Catalog, plan.Stores, plan.Generators = take(nodes), take(catalog), take(stores), take(generators)
			plan.Flags = slices.Concat(rehearsalLoad, args[1:])
			machines, err := savePlan(cmd, &plan, args[0])
			if err != nil {
				return err
			}
			return rehearse(cmd, args[0], machines, len(machines)-generators)
		},
	}
	cmd.Flags().IntVar(&nodes, "nodes", 3, "how many nodes")
	registerPlan(cmd.Flags(), &plan, rehearsalEvents)
	return cmd
}

// rehearse runs on this machine what each of the plan's would run. It shows the output of all but the generators after the first.
func rehearse(cmd *cobra.Command, dir string, machines []rig.Machine, firstGenerator int) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	ended := make(chan error)
	for number, m := range machines {
		process := exec.CommandContext(cmd.Context(), self, "bench", "rig", "run", dir, fmt.Sprint("--machine=", number), "--work", dir, "--out", dir)
		process.Cancel = func() error { return process.Process.Signal(syscall.SIGTERM) }
		if number <= firstGenerator {
			process.Stdout, process.Stderr = os.Stdout, os.Stderr
		}
		go func() {
			if err := process.Run(); err != nil {
				ended <- fmt.Errorf("%s: %w", m.Name, err)
				return
			}
			ended <- nil
		}()
	}
	for range machines {
		err = errors.Join(err, <-ended)
	}
	return err
}
