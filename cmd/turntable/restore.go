package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/recovery/backup"
	"github.com/turntable-db/turntable/internal/recovery/packs"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/table"
)

func restoreCommand() *cobra.Command {
	var (
		flags     backendFlags
		options   backup.Options
		asJSON    bool
		take      bool
		failedAt  string
		previous  secretFlags
		promotion promotionFlags
	)
	cmd := &cobra.Command{
		Use:   "restore [FILE]",
		Short: "Bring back a lost catalog, or promote a mirror",
		Long: "Bring back a lost catalog, from a backup and the store. Stop every node first, and a local cluster as a whole.\n\n" +
			"Each table comes back as of the backup, the catalog that is overwritten, or its last checkpoint in the store,\n" +
			"whichever is latest, and then gets its later versions from the log that the packs have.\n" +
			"The store also has the tokens, namespaces and settings, so FILE is optional.\n\n" +
			"If that would lose or undo anything, it names each loss, changes nothing, and fails. With --accept-loss it\n" +
			"goes on: it keeps every row that still has a copy and a known place, and copies what it leaves out to the\n" +
			"store's set-aside/ folder. That is also how to give up a lost object, so that its table works again.\n\n" +
			"It says how new the stores' evidence is. Without the catalog, an old snapshot of a store looks like the real one,\n" +
			"so it asks for --failed-at, unless the cluster is a local one or the catalog is up to date.\n\n" +
			"Pack stores must all answer. Give --pack-stores if one is lost, or has another address.\n" +
			"To rehearse, use a copy of the store, and copies of the pack stores.\n\n" +
			"With --promote it makes a new cluster of a mirror, which is given as --store, in an empty catalog. That needs nothing from\n" +
			"the first region but the secret, and ends the mirror for good. --rehearse does the same on a copy, and leaves the mirror alone.\n\n" +
			"It names each retention rule, and turns it off until you confirm it with `turntable retain`.",
		Example: "  turntable restore catalog.backup --dir ./turntable-data\n" +
			"  turntable restore catalog.backup --failed-at 2027-01-08T14:05:00Z --catalog https://10.0.0.5:7800 --store s3://freight --secret-file /etc/turntable/secret\n" +
			"  turntable restore --promote --catalog https://10.1.0.5:7800 --store s3://freight-copy --secret-file /etc/turntable/secret",
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if options.FailedAt, err = parseFailedAt(failedAt, time.Now()); err != nil {
				return err
			}
			if err := promotion.check(&flags, args); err != nil {
				return err
			}
			if previous.file != "" {
				keys, err := previous.trust()
				if err != nil {
					return fmt.Errorf("--previous-secret-file: %w", err)
				}
				options.SettingsKeys, options.ProducerKey = append(options.SettingsKeys, keys.SettingsKey()), keys.ProducerKey()
				options.GraveKeys = append(options.GraveKeys, keys.GraveKey())
			}
			var saved *backup.Backup
			for _, path := range args {
				file, err := os.ReadFile(path)
				if err != nil {
					return err
				}
				if saved, err = backup.Parse(file); err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
			}
			open, isLocal := flags.open, flags.catalog.urls == nil
			if isLocal {
				local, err := startWithoutNodes(cmd.Context(), &flags)
				if err != nil {
					return err
				}
				defer local.Stop()
				open = func(ctx context.Context) (*backends, error) { return flags.openLocal(ctx, local.Info()) }
			}
			at, err := open(cmd.Context())
			if err != nil {
				return err
			}
			defer at.close()
			options.SettingsKeys = append(options.SettingsKeys, at.trust.SettingsKey())
			options.GraveKeys = append(options.GraveKeys, at.trust.GraveKey())
			printReport := func(report *backup.Report) error {
				if asJSON {
					return json.NewEncoder(cmd.OutOrStdout()).Encode(report)
				}
				return printRestored(cmd.OutOrStdout(), report)
			}
			if promotion.isWanted() {
				report, err := promotion.run(cmd.Context(), at, options)
				if err != nil {
					return err
				}
				return printReport(report)
			}
			options.PackStores, options.EmptyPackStores = at.enlistPackStores, at.countEmptyPackStores
			options.Traces, options.OwnStores, options.NamesPackStores = at.lastTraces, isLocal, at.packStores != nil
			if !isLocal { // A local cluster's stores are all in its directory, and have other ports each time.
				options.PackStores = func(ctx context.Context, cluster, setting string) ([]byte, error) {
					return at.enlistOwnPackStores(ctx, cluster, setting, take)
				}
			}
			strays := at.packs.WithStrays(at.store)
			options.FindStrays, options.CopyStrays, options.Remains = strays.Find, strays.CopyAll, strays.Remains
			report, err := backup.Restore(cmd.Context(), at.catalog, strays, saved, options)
			if err != nil {
				return withFixedTime(err, failedAt, options.FailedAt)
			}
			return errors.Join(printReport(report), strays.DeleteOriginals(cmd.Context()))
		},
	}
	flags.register(cmd.Flags())
	promotion.register(cmd.Flags())
	// Mends a catalog in place, which is no gain to measure. Off so that a mistaken address changes no catalog that has data. Give it when
	// the catalog and the store no longer agree, with every node stopped (journal/r4-30-restore-destroys-live-catalog.md).
	cmd.Flags().BoolVar(&options.Overwrite, "overwrite", false, "restore into a catalog that is not empty, and keep what is newer there")
	// Brings back all that is left, which is no gain to measure. Off so that nothing is given up unnoticed. Give it once you have read
	// what the restore says is lost, and have no copy to put back (journal/r4-30-restore-loses-silently.md).
	cmd.Flags().BoolVar(&options.AcceptLoss, "accept-loss", false, "go on although something is lost or undone")
	// Saves setting each rule again, which was not measured. Off because a rule that was lifted in a lost version would take rows at once.
	// Give it if you know that the restored rules are still the ones that you want (journal/r3-1-deletes-and-restore.md).
	cmd.Flags().BoolVar(&options.KeepRetention, "keep-retention", false, "confirm the restored retention rules, which are otherwise turned off")
	// Lets a restore go on that would be refused, which is no gain to measure. Off because a second cluster on the same pack stores deletes
	// the first one's packs. Give it if the main store has moved or been replaced (journal/r4-30-restore-took-the-wrong-pack-stores.md).
	cmd.Flags().BoolVar(&take, "take-pack-stores", false, "use the pack stores although nodes have last used them with a --store at another address")
	cmd.Flags().StringVar(&failedAt, "failed-at", "", "when the cluster failed or was stopped: a `time` such as 2027-01-08T14:05:00Z, or how long ago, such as 25m")
	cmd.Flags().StringVar(&previous.file, "previous-secret-file", "", "a file that holds the secret with which nodes last ran, if it has been changed since")
	registerGroups(cmd.Flags(), &options.Groups)
	options.Groups, cmd.Flag("groups").Usage = 0, "how many turns the tables are divided among, the same as on all nodes (default: as before)"
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

// parseFailedAt returns the zero time if the flag was not given.
func parseFailedAt(value string, now time.Time) (time.Time, error) {
	if value == "" {
		return time.Time{}, nil
	}
	at, err := time.Parse(time.RFC3339, value)
	if ago, notDuration := time.ParseDuration(value); notDuration == nil {
		at, err = now.Add(-ago), nil
	}
	if err != nil || at.After(now) {
		return time.Time{}, fmt.Errorf("--failed-at must be a past time with its zone, such as 2027-01-08T14:05:00Z, or how long ago, such as 25m, and not %q", value)
	}
	return at, nil
}

// withFixedTime keeps the next run from taking the stores for old copies, which would cost all tokens, merely because time has passed.
func withFixedTime(refusal error, flag string, failedAt time.Time) error {
	if _, err := time.ParseDuration(flag); err != nil {
		return refusal
	}
	return fmt.Errorf("%w (When you run this again, give --failed-at %s, since %s will then mean a later time.)", refusal, failedAt.UTC().Format(time.RFC3339), flag)
}

func (at *backends) lastTraces(ctx context.Context, packStores string, except []string) (traces backup.Traces, err error) {
	if traces.Main, err = rollback.LastTrace(ctx, at.main, except); err == nil {
		traces.PackStores, err = at.packs.LastTrace(ctx, packStores)
	}
	return traces, err
}

// packStoreURLs returns those that were given, or else those of the cluster's setting.
func (at *backends) packStoreURLs(setting string) ([]string, error) {
	if at.packStores != nil {
		return at.packStores, nil
	}
	known, err := packs.ParseList(setting)
	if err != nil {
		err = fmt.Errorf("%w; give --pack-stores", err)
	}
	return known.URLs(), err
}

func (at *backends) enlistPackStores(ctx context.Context, cluster, setting string) ([]byte, error) {
	urls, err := at.packStoreURLs(setting)
	if err != nil {
		return nil, err
	}
	if err := at.packs.CheckPlace(ctx, setting, urls); err != nil {
		return nil, err
	}
	list, err := at.packs.Enlist(ctx, cluster, urls)
	if err != nil {
		err = fmt.Errorf("%w (if a pack store is lost for good, give --pack-stores with an empty store in its place)", err)
	}
	return list, err
}

// enlistOwnPackStores also refuses those that go with another copy of the main store, unless they
// are to be taken, and those that may be copies themselves, unless the operator has named them.
func (at *backends) enlistOwnPackStores(ctx context.Context, cluster, setting string, take bool) ([]byte, error) {
	list, err := at.enlistPackStores(ctx, cluster, setting)
	if err == nil && at.packStores == nil {
		err = at.packs.CheckInUse(ctx)
	}
	if err != nil || take {
		return list, err
	}
	return list, at.packs.CheckMain(ctx, at.main)
}

func (at *backends) countEmptyPackStores(ctx context.Context, cluster, setting string) (int, error) {
	urls, err := at.packStoreURLs(setting)
	if err != nil {
		return 0, err
	}
	if err := at.packs.CheckPlace(ctx, setting, urls); err != nil {
		return 0, err
	}
	return at.packs.CountEmpty(ctx, cluster, setting, urls)
}

// startWithoutNodes runs a stopped local cluster's catalog and store, on any free ports.
func startWithoutNodes(ctx context.Context, b *backendFlags) (*up.Cluster, error) {
	if _, err := os.Stat(filepath.Join(b.dir, up.RoleStore)); err != nil {
		return nil, fmt.Errorf("found no local cluster, so give --dir, or --catalog, --store and the secret: %w", err)
	}
	secret, err := b.secret.value()
	if err != nil {
		return nil, err
	}
	return up.Start(ctx, up.Config{Dir: b.dir, Secret: secret, WithoutNodes: true})
}

// printRule prints no command for a dropped table, since its name may be another table's by now.
func printRule(w io.Writer, o backup.Outcome) {
	switch rule := o.Retention; {
	case rule == nil:
	case o.Dropped && rule.On:
		fmt.Fprintf(w, "If it is undropped, rows leave it once their %s is older than %s.\n", rule.Column, rule.Keep)
	case o.Dropped:
		fmt.Fprintf(w, "Its retention rule, which kept rows for %s by their %s, is OFF. If you undrop it, set that again.\n", rule.Keep, rule.Column)
	case rule.On:
		fmt.Fprintf(w, "\nRetention is on for %s: rows leave once their %s is older than %s.\n", o.Table, rule.Column, rule.Keep)
	default:
		fmt.Fprintf(w, "\nRetention is OFF for %s. If its restored rule is still wanted, confirm it:\n"+
			"  turntable retain %s --column %s --keep %s\n", o.Table, tableForShell(o.Table), forShell(rule.Column), rule.Keep)
	}
}

// forShell returns text as one word of a POSIX shell, in which nothing is expanded.
func forShell(text string) string {
	if !strings.ContainsAny(text, "\"$`\\!") {
		return `"` + text + `"`
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// tableForShell quotes only a name that no user can have given. A restore takes names from objects that nothing signs.
func tableForShell(name string) string {
	if table.CheckName(name) != nil {
		return forShell(name)
	}
	return name
}

func printRestored(w io.Writer, report *backup.Report) error {
	columns := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(columns, "TABLE\tVERSION IN THE BACKUP\tVERSION NOW\tROWS")
	for _, o := range report.Tables {
		saved := "-"
		if o.Saved != nil {
			saved = fmt.Sprint(*o.Saved)
		}
		fmt.Fprintf(columns, "%s\t%s\t%d\t%d\n", o.Table, saved, o.Version, o.Rows)
	}
	if len(report.Topics) > 0 {
		fmt.Fprintln(columns, "\nKafka's producers have lost only the records that were told a higher offset:\nTOPIC\tLAST OFFSET KEPT")
	}
	for _, name := range slices.Sorted(maps.Keys(report.Topics)) {
		fmt.Fprintf(columns, "%s\t%d\n", name, report.Topics[name])
	}
	// Only the lists above have columns. A tab in the name of a table's column must stay one.
	if err := columns.Flush(); err != nil {
		return err
	}
	return printNotes(bufio.NewWriter(w), report)
}

func printNotes(w *bufio.Writer, report *backup.Report) error {
	for _, o := range report.Tables {
		switch {
		case o.Erased:
			fmt.Fprintf(w, "\nThe table %s of the backup has since been dropped and erased, and stays so.\n", o.Table)
		case o.Dropped:
			fmt.Fprintf(w, "\nThe table %s at version %d is dropped, and stays so.\n", o.Table, o.Version)
		}
		if o.RenumberedFrom != 0 {
			fmt.Fprintf(w, "\nThe versions of %s from %d on may have other writes than before. Its readers must go on from version %d at the latest.\n", o.Table, o.RenumberedFrom, o.RenumberedFrom-1)
		}
		printRule(w, o)
		if o.Rescue != "" && !o.Dropped {
			fmt.Fprintf(w, "\nThe rescue column of %s is %s.\n", o.Table, o.Rescue)
		}
		for _, object := range o.LostIndexes {
			fmt.Fprintf(w, "\nThe store has lost %s, an index of %s. Nodes make it again when they first need it.\n", object, o.Table)
		}
	}
	for _, t := range report.LeftOut {
		if t.Already {
			fmt.Fprintf(w, "\nAs before, %s\n", t)
		}
	}
	for _, f := range report.Foreign {
		if !f.Used {
			fmt.Fprintf(w, "\nNote: %s No node had used it.\n", f)
		}
	}
	for _, e := range report.Evidence {
		if e.Doubt == "" {
			fmt.Fprintf(w, "\nNote: %s\n", e)
		}
		if !e.ResendFrom.IsZero() {
			fmt.Fprintf(w, "\nHave clients send their writes since %s again, under the same names: all that were acknowledged after that time, or not at all.\n", e.ResendFrom.Format(time.RFC3339))
		} else if e.ResendUnknown {
			fmt.Fprintln(w, "\nNo time is known from which clients should send their writes again. Those with a producer and a sequence can be sent again, unless a warning says that they may land again.\n"+
				"One with a key may also land twice if it is over 15 minutes older than the failure. Look for the rows of such writes first.")
		}
	}
	if report.Promoted && !report.ResendFrom.IsZero() {
		fmt.Fprintf(w, "\nresend_from: %s\n", report.ResendFrom.Format(time.RFC3339))
	}
	if report.KeysForgotten {
		fmt.Fprintln(w, "\nWARNING: some tables of the mirror had fallen far behind the others, which may have forgotten the keys of that time.\n"+
			"Writes with a producer and a sequence can be sent again. For one with a key that is over 15 minutes older than the mirror's newest evidence, look for its rows first.")
	}
	for _, loss := range report.Losses() {
		fmt.Fprintf(w, "\nWARNING: %s\n", loss)
	}
	if report.SetAside != "" {
		fmt.Fprintf(w, "\nWhat was left out is copied to %s in the store. Copy what you need from there soon:\n"+
			"nodes delete it after about an eighth of --erase-within, which is 21 hours by default.\n", report.SetAside)
	}
	for _, name := range report.Revoked {
		fmt.Fprintf(w, "\nThe token %s of the backup has since been revoked or has expired, and stays so.\n", name)
	}
	if report.NoSettingsLog {
		fmt.Fprintln(w, "\nThe store has no copy of the tokens and namespaces, as before format 5. Make again any that are newer than the backup.")
	}
	if report.Migrated {
		fmt.Fprintf(w, "\nThe cluster has been raised from format 3 to format %d. Releases without that format are refused.\n", report.Format)
	}
	if report.FormatGuessed {
		fmt.Fprintf(w, "\nThe store had lost its note of the format, so the cluster is now at format %d. Releases without that format are refused.\n", report.Format)
	} else if report.FormatRaised {
		fmt.Fprintf(w, "\nThe cluster is now at format %d, which only the store knew of. Releases without that format are refused.\n", report.Format)
	}
	fmt.Fprintln(w, "\nStart the nodes.")
	return w.Flush()
}
