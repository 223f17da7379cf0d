package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/pflag"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/recovery/packs"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// backendFlags are the flags of the commands that go to the catalog and the store
// themselves, and so work with no node running.
type backendFlags struct {
	dir, store string
	packStores []string
	catalog    catalogFlags
	secret     secretFlags
	onRequest  func(method string, bodyBytes int) // see store.Config
}

func (b *backendFlags) register(flags *pflag.FlagSet) {
	flags.StringVar(&b.dir, "dir", up.DefaultDir, "the directory of a local cluster, used unless --catalog is given")
	b.catalog.register(flags)
	flags.StringVar(&b.store, "store", "", "the store, as the nodes are given it")
	flags.StringSliceVar(&b.packStores, "pack-stores", nil, "the pack stores, as the nodes are given them (default: those that the catalog or the backup lists)")
	b.secret.registerMember(flags)
}

// backends are a cluster's catalog and stores. store has the packs too, once packs has been told where they are.
type backends struct {
	catalog    *catalog.Client
	store      store.Store
	main       *store.S3
	packs      *packs.Stores
	packStores []string // as the user or cluster.json gave them
	trust      *trust.Trust
	close      func()
}

func (b *backends) describePacks(w io.Writer) {
	for _, line := range b.packs.Describe() {
		fmt.Fprintln(w, line)
	}
}

// open returns clients that the caller must close.
func (b *backendFlags) open(ctx context.Context) (*backends, error) {
	if b.catalog.urls == nil {
		info, err := b.local()
		if err != nil {
			return nil, err
		}
		return b.openLocal(ctx, info)
	}
	if b.store == "" {
		return nil, errors.New("--catalog needs --store too")
	}
	return b.connect(ctx, store.Config{URL: b.store})
}

// local is for flags without a catalog.
func (b *backendFlags) local() (info up.Info, err error) {
	if b.store != "" {
		return info, errors.New("--store needs --catalog too. For a local cluster, give only --dir")
	}
	if err := up.CheckFormat(b.dir); err != nil {
		return info, err
	}
	if info, err = up.FindInfo(b.dir); err != nil {
		return info, fmt.Errorf("found no local cluster, so give --dir, or --catalog, --store and the secret: %w", err)
	}
	return info, nil
}

func (b *backendFlags) openLocal(ctx context.Context, info up.Info) (*backends, error) {
	local := backendFlags{catalog: catalogFlags{urls: info.Catalog.Endpoints}, secret: secretFlags{secret: info.Secret}, packStores: info.URLs(up.RolePackStore), onRequest: b.onRequest}
	return local.connect(ctx, store.Config{URL: info.Store.Endpoint, AccessKey: info.Store.AccessKey, SecretKey: info.Store.SecretKey})
}

// commandsLastWait is how slow a store may be at a command's first request. See store.Config.
const commandsLastWait = 15 * time.Second

func (b *backendFlags) connect(ctx context.Context, config store.Config) (*backends, error) {
	trust, err := b.secret.trust()
	if err != nil {
		return nil, err
	}
	catalogConfig, err := b.catalog.config(trust)
	if err != nil {
		return nil, err
	}
	config.FallbackAccessKey, config.FallbackSecretKey = trust.StoreKeys()
	config.LastWait, config.OnRequest = commandsLastWait, b.onRequest
	bucket, err := store.Open(ctx, config)
	if err == nil {
		err = bucket.CheckAsMain()
	}
	if err != nil {
		return nil, err
	}
	client, err := catalog.Open(catalogConfig)
	if err != nil {
		bucket.Close()
		return nil, err
	}
	stores := packs.New(packs.Config{
		URLs: b.packStores, Main: bucket, Catalog: client, Key: trust.SettingsKey(), Log: slog.New(slog.DiscardHandler),
		Open: func(url string) (*store.S3, error) {
			other := config
			other.URL = url
			return store.Open(ctx, other)
		},
	})
	opened := &backends{client, stores.Over(bucket), bucket, stores, b.packStores, trust, func() { client.Close(); bucket.Close() }}
	if err := checkFormat(ctx, client, bucket); err != nil {
		opened.close()
		return nil, err
	}
	return opened, nil
}

// checkFormat refuses an earlier release's catalog or store. A store that does not answer is
// no reason to refuse, because a backup must be possible without it.
func checkFormat(ctx context.Context, c *catalog.Client, s store.Store) error {
	if err := c.CheckFormat(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	if err := rollback.CheckStore(ctx, s); errors.Is(err, table.ErrOldFormat) {
		return err
	}
	return nil
}
