package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/pflag"

	"github.com/turntable-db/turntable/internal/recovery/backup"
	"github.com/turntable-db/turntable/internal/recovery/mirror"
	"github.com/turntable-db/turntable/internal/store"
)

// promotionFlags make a restore one of a mirror.
type promotionFlags struct {
	promote  bool
	rehearse string
}

func (p *promotionFlags) register(flags *pflag.FlagSet) {
	// Is no gain to measure. Off because it ends the mirror for good. Give it when the first region is lost (journal/r7-a-second-region.md).
	flags.BoolVar(&p.promote, "promote", false, "make a new cluster of the mirror that --store names, and end that mirror")
	flags.StringVar(&p.rehearse, "rehearse", "", "copy the mirror at this `URL` to --store, which must be empty, and promote that copy instead")
}

func (p *promotionFlags) isWanted() bool { return p.promote || p.rehearse != "" }

func (p *promotionFlags) check(flags *backendFlags, files []string) error {
	switch {
	case !p.isWanted():
	case flags.catalog.urls == nil || flags.store == "":
		return errors.New("a promotion needs an empty catalog as --catalog, the mirror as --store, and the first region's secret")
	case len(files) > 0:
		return errors.New("a promotion takes no backup file, since the mirror has all that one would have")
	case flags.packStores != nil:
		return errors.New("a promoted cluster keeps its packs in --store, so leave --pack-stores out. `turntable pack-stores` can move them afterwards")
	}
	return nil
}

func (p *promotionFlags) run(ctx context.Context, at *backends, options backup.Options) (*backup.Report, error) {
	if p.rehearse != "" {
		config := store.Config{URL: p.rehearse, LastWait: commandsLastWait}
		config.FallbackAccessKey, config.FallbackSecretKey = at.trust.StoreKeys()
		original, err := store.Open(ctx, config)
		if err != nil {
			return nil, fmt.Errorf("--rehearse: %w", err)
		}
		defer original.Close()
		return mirror.Rehearse(ctx, at.catalog, original, at.main, options)
	}
	return mirror.Promote(ctx, at.catalog, at.main, options)
}
