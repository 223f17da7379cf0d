//go:build linux

// Peers sends one load to Apache Kafka, replicated Postgres and Turntable in turn, each with three
// copies on this machine's disk. It prints their waits, rates and CPU, once every row has been read
// back and compared. Run it with `make peers`. journal/r5-peers.md says what is not like for like.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

// A system is three running servers that have the load's tables.
type system interface {
	// connect makes a client of its own for one writer, which lasts as long as ctx.
	connect(ctx context.Context, writer, table int) (sender, error)
	// watch is called before a write to probedTable is sent. Once that is acknowledged,
	// the finder gets its first row through another client.
	watch(w *write) finder
	// scan calls each with every row of a table, as JSON.
	scan(ctx context.Context, table int, each func(row []byte) error) error
}

type (
	sender func(context.Context, *write) error // returns once the write is acknowledged
	finder func(context.Context) (row []byte, err error)
)

var systems = map[string]func(context.Context, *servers) (system, error){
	"kafka": func(ctx context.Context, s *servers) (system, error) { return startKafka(ctx, s) },
	"kafka-fsync": func(ctx context.Context, s *servers) (system, error) {
		// Each of these threads waits for one fsync at a time, so the default 8 and 1 would be a handicap.
		return startKafka(ctx, s, "log.flush.interval.messages=1", "num.io.threads=32", "num.replica.fetchers=8")
	},
	"postgres":        startPostgres,
	"turntable":       byClient.startTurntable,
	"turntable-named": byNumbers.startTurntable,
	"turntable-kafka": byKafka.startTurntable,
}

var (
	names       = pflag.StringSlice("systems", []string{"kafka", "kafka-fsync", "postgres", "turntable", "turntable-named", "turntable-kafka"}, "what to run, in order")
	rates       = pflag.IntSlice("rates", []int{3000, 20_000, 200_000}, "writes a second to offer; one that is out of reach shows the highest rate")
	window      = pflag.Duration("window", 8*time.Second, "how long each rate is measured")
	warmRate    = pflag.Int("warm-rate", 12_000, "writes a second in the warm-up")
	warmUp      = pflag.Duration("warmup", 14*time.Second, "load that is checked but not timed")
	writers     = pflag.Int("writers", 900, "clients, each with one write in flight")
	serverCores = pflag.String("server-cores", "0-11", "the cores that all of a system's processes share, as for taskset")
	binary      = pflag.String("turntable", "bin/turntable", "the turntable command")
	kafkaJars   = pflag.String("kafka", "bin/kafka-broker", "the directory of Kafka's jars")
)

func main() {
	pflag.Parse()
	log.SetFlags(0)
	if *writers < tables {
		log.Fatalf("each of the %d tables needs a writer", tables)
	}
	for _, name := range *names {
		if systems[name] == nil {
			log.Fatalf("there is no system %q: see --help", name)
		}
	}
	debug.SetGCPercent(400)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	fmt.Printf("%-15s %s\n", "system", heading)
	var failures error
	for _, name := range *names {
		if err := trial(ctx, name); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s FAILED: %w", name, err))
		}
	}
	if stop(); failures != nil {
		log.Fatal(failures)
	}
}

// trial starts one system, loads it at each rate, and prints the figures only if all its answers were right.
func trial(ctx context.Context, name string) error {
	running, err := newServers()
	if err != nil {
		return err
	}
	defer running.stop()
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute+2*(*warmUp+time.Duration(len(*rates))**window))
	defer cancel()
	sys, err := systems[name](ctx, running)
	if err != nil {
		return fmt.Errorf("%w\n%s", err, running.endOfLog())
	}
	g, err := newGenerator(ctx, sys, *writers, running.cpuSeconds)
	if err != nil {
		return err
	}
	if _, err := g.offer(ctx, *warmRate, *warmUp); err != nil {
		return err
	}
	if db, ok := sys.(*postgres); ok {
		if err := db.checkpoint(ctx); err != nil {
			return err
		}
	}
	var results []figures
	for _, rate := range *rates {
		syscall.Sync() // so that this rate does not wait for the last one's files
		result, err := g.offer(ctx, rate, *window)
		if err != nil {
			return err
		}
		results = append(results, result)
	}
	if err := check(ctx, sys, g.phases); err != nil {
		return err
	}
	for _, result := range results {
		fmt.Printf("%-15s %v\n", name, result)
	}
	return nil
}
