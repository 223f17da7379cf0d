package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/maintain/rollback"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// quietFor is how long no node may have renewed itself. They do so twice a second.
	quietFor = 2 * time.Second
	// incarnationsPerEpoch makes the new epoch, which no earlier restore had, the source of
	// incarnations that no node had: that would take a million joins in every half minute.
	incarnationsPerEpoch = 1_000_000
	// publicationSettings point at Iceberg metadata, which is made again when a table is loaded.
	publicationSettings = "iceberg/"
	tablesAtOnce        = 8
)

// Options are what an operator has confirmed.
type Options struct {
	// Overwrite allows a catalog that is not empty.
	Overwrite bool
	// KeepRetention leaves retention rules on. Otherwise they are turned off, since a rule that was
	// lifted in a lost version would take rows as soon as a node starts.
	KeepRetention bool
	// Groups need not be what it was, since nothing in the store depends on it.
	Groups int
	// PackStores, if set, makes the store lead to the cluster's packs. It is given the last known
	// table.PackStoresSetting, and returns the one that the catalog is to have.
	PackStores func(ctx context.Context, cluster, known string) ([]byte, error)
}

// Restore fills the catalog from b and the store. With b nil it uses the store alone, and
// loses the tokens and each table that has had no checkpoint. No node may be running.
func Restore(ctx context.Context, c *catalog.Client, s store.Store, b *Backup, o Options) (*Report, error) {
	state, err := c.State(ctx)
	if err != nil {
		return nil, err
	}
	markers, err := rollback.List(ctx, s)
	if err != nil {
		return nil, err
	}
	if len(markers) == 0 {
		return nil, errors.New("no cluster has used this store: check --store")
	}
	last := markers[len(markers)-1]
	if b == nil {
		b = &Backup{Cluster: last.Cluster}
	}
	view, err := c.View(ctx)
	if err != nil {
		return nil, err
	}
	noted, err := rollback.StoreFormat(ctx, s, view)
	if err != nil {
		return nil, err
	}
	known := max(table.FormatTagged, b.Format, view.Format)
	report := &Report{Format: max(noted, known), FormatRaised: noted > known}
	if err := report.Format.Check("the cluster"); err != nil {
		return nil, err
	}
	switch {
	case b.Cluster != last.Cluster:
		return nil, fmt.Errorf("the backup is of cluster %s, but the store holds cluster %s", b.Cluster, last.Cluster)
	case state.Cluster == "":
	case state.Cluster != last.Cluster:
		return nil, fmt.Errorf("the catalog belongs to another cluster, %s: check --catalog", state.Cluster)
	case !o.Overwrite:
		return nil, errors.New("the catalog is not empty: take a backup of it, and then pass --overwrite")
	default:
		if err := CheckNoNodeRuns(ctx, c); err != nil {
			return nil, err
		}
	}

	settings := map[string][]byte{}
	maps.Copy(settings, b.Settings)
	if o.PackStores != nil {
		known := cmp.Or(state.PackStores, string(settings[table.PackStoresSetting]))
		if settings[table.PackStoresSetting], err = o.PackStores(ctx, b.Cluster, known); err != nil {
			return nil, err
		}
	}
	maps.DeleteFunc(settings, func(key string, value []byte) bool {
		return value == nil && key == table.PackStoresSetting || strings.HasPrefix(key, publicationSettings)
	})

	epoch, err := unusedEpoch(ctx, s, b, table.Position{Epoch: max(state.Epoch, last.Epoch)})
	if err != nil {
		return nil, err
	}
	first := table.Incarnation(epoch) * incarnationsPerEpoch
	contents := catalog.Contents{
		Cluster: b.Cluster, Epoch: epoch, View: member.View{ID: uint64(first), Issued: first, Format: report.Format},
		Settings: settings, Groups: o.Groups,
	}
	// A new table with a used id would take over what the store still holds under it.
	lastID := max(b.LastTable, state.LastTable)
	for _, m := range markers {
		lastID = max(lastID, m.LastTable)
	}
	r := &roller{store: s, archive: archive.New(s), epoch: epoch, incarnation: first, keepRetention: o.KeepRetention}
	all, err := r.restoreAll(ctx, b, lastID)
	if err != nil {
		return nil, err
	}
	contents.LastTable = lastID
	for _, t := range all {
		contents.LastTable = max(contents.LastTable, t.id)
		if t.table != nil {
			contents.Tables = append(contents.Tables, *t.table)
		}
		if t.leftOut != "" {
			report.LeftOut = append(report.LeftOut, LeftOut{ID: t.id, Table: t.Table, Reason: t.leftOut})
		} else if t.table != nil || t.Saved != nil {
			report.Tables = append(report.Tables, t.Outcome)
		}
	}
	slices.SortFunc(report.Tables, func(a, b Outcome) int { return strings.Compare(a.Table, b.Table) })
	// From here on the lost catalog counts as too old, should it ever turn up again.
	marker := rollback.Marker{Position: table.Position{Epoch: epoch}, Cluster: b.Cluster, LastTable: contents.LastTable}
	if err := rollback.Leave(ctx, s, marker); err != nil {
		return nil, err
	}
	return report, c.Overwrite(ctx, contents)
}

// CheckNoNodeRuns fails if a node answers.
func CheckNoNodeRuns(ctx context.Context, c *catalog.Client) error {
	runs, err := c.AnyNodeRuns(ctx, quietFor)
	if runs {
		return errors.New("nodes are using this catalog: stop them all first")
	}
	return err
}

// unusedEpoch returns an epoch in which everything uploaded so far is closed. It is no higher
// than that, because the names of writes are forgotten by epochs.
func unusedEpoch(ctx context.Context, s store.Store, b *Backup, seen table.Position) (table.Epoch, error) {
	for _, t := range b.Tables {
		seen.Epoch = max(seen.Epoch, t.Epoch)
	}
	for {
		next := table.Position{Epoch: seen.Epoch + 1}
		above, err := rollback.PackAbove(ctx, s, next)
		if err != nil || above == next {
			return seen.Epoch + table.OpenEpochs, err
		}
		seen = above
	}
}

// listTables returns the keys under each table's prefix.
func listTables(ctx context.Context, s store.Store) (map[table.ID]map[string]bool, error) {
	objects := map[table.ID]map[string]bool{}
	for o, err := range s.List(ctx, table.TablesPrefix, "") {
		if err != nil {
			return nil, err
		}
		digits, _, _ := strings.Cut(strings.TrimPrefix(o.Key, table.TablesPrefix), "/")
		n, err := strconv.ParseUint(digits, 10, 64)
		if err != nil || strings.HasSuffix(o.Key, table.StrayDeletesSuffix) {
			continue // not ours
		}
		id := table.ID(n)
		if objects[id] == nil {
			objects[id] = map[string]bool{}
		}
		// Publications are made anew. Earlier builds let clients name objects among them, which could pass for any of ours.
		if !strings.HasPrefix(o.Key, table.IcebergPrefix(id)) {
			objects[id][o.Key] = true
		}
	}
	return objects, nil
}

// restoreAll deals with every table that the backup or the store knows, in order of id. That
// includes each id up to last that was given out after the backup, even if nothing else is known of it.
func (r *roller) restoreAll(ctx context.Context, b *Backup, last table.ID) ([]restored, error) {
	objects, err := listTables(ctx, r.store)
	if err != nil {
		return nil, err
	}
	if r.drops, err = listDrops(ctx, r.store); err != nil {
		return nil, err
	}
	if r.created, err = listCreated(ctx, r.store); err != nil {
		return nil, err
	}
	saved := map[table.ID]*table.Snapshot{}
	for i, t := range b.Tables {
		saved[t.ID] = &b.Tables[i]
	}
	var ids []table.ID
	for _, known := range []iter.Seq[table.ID]{maps.Keys(objects), maps.Keys(saved), maps.Keys(r.created), maps.Keys(r.drops.erased)} {
		ids = slices.AppendSeq(ids, known)
	}
	for id := b.LastTable + 1; id <= last; id++ {
		ids = append(ids, id)
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)

	all := make([]restored, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(tablesAtOnce)
	for i, id := range ids {
		group.Go(func() (err error) {
			if all[i], err = r.restore(ctx, id, saved[id], objects[id]); err != nil {
				return fmt.Errorf("the table %s under %s: %w", all[i].Table, table.Prefix(id), err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	separateNames(all)
	return all, nil
}

// separateNames gives each of tables, which are in order of id, a name of its own. Two can have
// the same if the first, or its drop or rename, was lost, and the name was used again. The newer keeps the
// name. The older is kept too, since only a user may decide that rows are not wanted.
func separateNames(tables []restored) {
	owners := map[string]table.ID{}
	for _, t := range tables {
		if t.table != nil && !t.Dropped {
			owners[t.Table] = t.id
		}
	}
	for i := range tables {
		t := &tables[i]
		for n := t.id; t.table != nil && !t.Dropped && owners[t.Table] != t.id; n++ {
			if name := fmt.Sprint("restored.table_", n); owners[name] == 0 {
				t.Table, t.table.Root.Name, owners[name] = name, name, t.id
			}
		}
	}
}
