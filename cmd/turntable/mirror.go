package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/recovery/mirror"
)

func mirrorCommand() *cobra.Command {
	var (
		flags   backendFlags
		config  mirror.Config
		metrics string
	)
	cmd := &cobra.Command{
		Use:   "mirror --to URL",
		Short: "Keep a copy of the cluster in another region's store",
		Long: "Keep a copy of the cluster in another store, until it is stopped. If the first region is lost, `turntable restore --promote`\n" +
			"makes a new cluster of that copy, and clients send their last writes again.\n\n" +
			"The copy always has each table whole up to one version, and the tokens, topics and settings. --to must be empty at first.\n" +
			"The mirror keeps nothing itself. It may be killed at any time, and a second one stands by.\n" +
			"Run it in the first region. Once its store has been promoted, it makes the first region's nodes refuse all requests, and ends with an error.",
		Example: "  turntable mirror --to s3://freight-copy --to-region eu-west-1 --metrics-listen :7450 \\\n" +
			"    --catalog https://10.0.0.5:7800 --store s3://freight --secret-file /etc/turntable/secret",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if config.To.URL == "" {
				return errors.New("say where the copy is to be, with --to")
			} else if config.Interval <= 0 {
				return errors.New("--interval must be above zero")
			} else if (config.To.AccessKey == "") != (config.To.SecretKey == "") {
				return errors.New("--to-access-key and --to-secret-key go together")
			}
			keys, err := flags.trust()
			if err != nil {
				return err
			}
			config.To.FallbackAccessKey, config.To.FallbackSecretKey = keys.StoreKeys()
			config.To.LastWait, config.SettingsKey, config.GraveKey = commandsLastWait, keys.SettingsKey(), keys.GraveKey()
			config.OpenSource, config.Log = flags.openSource, slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			if metrics != "" {
				registry := prometheus.NewRegistry()
				registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
				stop, err := serveMetrics(metrics, registry)
				if err != nil {
					return err
				}
				defer stop()
				config.Metrics = registry
			}
			if err := mirror.Run(cmd.Context(), config); err != nil || !config.Once {
				return err
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), "The copy has every write that was acknowledged before this command began.")
			return err
		},
	}
	flags.register(cmd.Flags())
	cmd.Flags().StringVar(&config.To.URL, "to", "", "the store that holds the copy, as a `URL` like that of --store")
	cmd.Flags().StringVar(&config.To.Region, "to-region", "", "that store's region (default: that of the AWS configuration)")
	cmd.Flags().StringVar(&config.To.AccessKey, "to-access-key", "", "that store's access key, if it takes others than --store")
	cmd.Flags().StringVar(&config.To.SecretKey, "to-secret-key", "", "the secret of that key; better given as TURNTABLE_TO_SECRET_KEY")
	cmd.Flags().DurationVar(&config.Interval, "interval", mirror.DefaultInterval, "the least time from one state of the copy to the next")
	// Is no gain to measure. Off because a copy is only as new as its last run. Give it for a planned move, once the writers have stopped (journal/r7-a-second-region.md).
	cmd.Flags().BoolVar(&config.Once, "once", false, "stop when the copy has all that was acknowledged before the start")
	cmd.Flags().StringVar(&metrics, "metrics-listen", "", "serve /metrics on this `address`, without TLS or a token")
	return cmd
}

// trust needs neither the catalog nor the store.
func (b *backendFlags) trust() (*trust.Trust, error) {
	if b.catalog.urls != nil {
		return b.secret.trust()
	}
	info, err := b.local()
	if err != nil {
		return nil, err
	}
	return trust.New(info.Secret)
}

func (b *backendFlags) openSource(ctx context.Context, onRequest func(method string, bodyBytes int)) (*mirror.Source, error) {
	counted := *b // A mirror may open several at once.
	counted.onRequest = onRequest
	at, err := counted.open(ctx)
	if err != nil {
		return nil, err
	}
	if err := at.packs.Borrow(ctx); err != nil {
		at.close()
		return nil, err
	}
	return &mirror.Source{Catalog: at.catalog, Main: at.main, Store: at.store, Close: at.close}, nil
}

func serveMetrics(address string, registry *prometheus.Registry) (stop func(), _ error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--metrics-listen: %w", err)
	}
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	const patience = 10 * time.Second
	server := &http.Server{Handler: routes, ReadTimeout: patience, WriteTimeout: patience, IdleTimeout: 2 * time.Minute}
	go func() { _ = server.Serve(listener) }() // It ends only with stop.
	return func() { _ = server.Close() }, nil
}
