package rollback

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// When the catalog is lost and the backup is older than an upgrade, a restore has only the store to
// tell it the cluster's format. The store must know before the format rises, but the rise may then
// be refused. So formats/N.VIEW says that the view with that id was proposed at format N, and
// formats/N says that the cluster has reached N.
const formatPrefix = "formats/"

// LeaveFormat notes in the store that the cluster has reached format f.
func LeaveFormat(ctx context.Context, s store.Store, f table.Format) error {
	return s.Put(ctx, fmt.Sprint(formatPrefix, f), nil)
}

// Proposer is what RaiseFormat needs of *catalog.Client.
type Proposer interface {
	Propose(context.Context, member.Propose) (now member.View, taken bool, err error)
}

// RaiseFormat proposes a view with a higher format, and keeps the store's notes of that.
func RaiseFormat(ctx context.Context, c Proposer, s store.Store, next member.View) (taken bool, _ error) {
	proposal := fmt.Sprintf("%s%d.%d", formatPrefix, next.Format, next.ID)
	if err := s.Put(ctx, proposal, nil); err != nil {
		return false, fmt.Errorf("noting the format in the store: %w", err)
	}
	now, taken, err := c.Propose(ctx, member.Propose{Next: next})
	if err != nil {
		return false, fmt.Errorf("the format may or may not have risen: %w", err)
	}
	// Either request may fail. The proposal's note then stays, and StoreFormat errs on the safe side.
	if now.Format >= next.Format {
		_ = LeaveFormat(ctx, s, next.Format)
	} else if now.ID >= next.ID {
		_ = s.Delete(ctx, []string{proposal})
	}
	return taken, nil
}

// CheckStore fails with table.ErrOldFormat if the store is of a release from which there is no upgrade.
func CheckStore(ctx context.Context, s store.Store) error {
	// A cluster notes its format before it leaves a marker, so the markers are listed first.
	if markers, err := List(ctx, s); err != nil || len(markers) == 0 {
		return err
	}
	f, err := StoreFormat(ctx, s, member.View{})
	if err == nil && f <= table.FormatTagged {
		return f.Check("the store")
	} else if err == nil && !f.Allows(table.FormatGuarded) {
		_, err = checkLineage(ctx, s)
	}
	return err
}

// checkLineage refuses the store of a build that had format 3 before data files got their lineage columns. Neither
// build can read the other's files, and nothing else in the store tells them apart. One file is enough, but there may be none.
func checkLineage(ctx context.Context, s store.Store) (found bool, _ error) {
	for o, err := range s.List(ctx, table.TablesPrefix, "") {
		if err != nil {
			return false, err
		}
		if _, ours := table.EpochOf(o.Key); !ours || path.Base(path.Dir(o.Key)) != table.DataFolder || path.Ext(o.Key) != ".parquet" {
			continue
		}
		var unread error
		_, err := rows.GroupsOf(o.Size, func(offset, length int64) (b []byte, _ error) {
			b, unread = s.Get(ctx, o.Key, offset, length)
			return b, unread
		})
		switch {
		case err == nil:
			return true, nil
		case errors.Is(err, rows.ErrNoLineage):
			return true, fmt.Errorf("the store, whose file %s lacks the lineage columns, %w", o.Key, table.ErrOldFormat)
		case unread != nil && !errors.Is(unread, store.ErrNotFound) && !errors.Is(unread, store.ErrDamaged):
			return false, unread
		} // A file that is gone or damaged says nothing.
	}
	return false, nil
}

// checkBuild keeps a node out of a cluster of format 3 until that has shown that its data files have lineage columns, or will have.
func (g *Guard) checkBuild(ctx context.Context) error {
	if found, err := checkLineage(ctx, g.Store); found || err != nil {
		return err
	}
	view, err := g.Catalog.View(ctx)
	if err != nil {
		return err
	}
	return checkMembers(view, g.Address, func(members []member.Member) map[string]time.Time {
		told := g.Clocks(ctx, members)
		for _, m := range members {
			if _, answered := told[m.Address]; !answered && g.Stopped(ctx, m.Address) {
				told[m.Address] = time.Now() // It can make no file and may never come back, so it passes.
			}
		}
		return told
	})
}

// checkMembers goes by two things that came after the lineage columns, and before the first release of format 3:
// a departure has the highest incarnation, and a member that is asked tells the time.
func checkMembers(view member.View, self string, clocks func([]member.Member) map[string]time.Time) error {
	errEarly := fmt.Errorf("the cluster, whose nodes are of a build from before the first release of format 3, %w", table.ErrOldFormat)
	if n := len(view.Departures); n > 0 {
		if view.Departures[n-1].Issued == 0 {
			return errEarly
		}
		return nil
	}
	older := slices.DeleteFunc(slices.Clone(view.Members), func(m member.Member) bool {
		return m.Address == self || m.NewestFormat.Allows(table.FormatGuarded)
	})
	if len(older) == 0 {
		return nil
	}
	var silent error
	told := clocks(older)
	for _, m := range older {
		if clock, answered := told[m.Address]; !answered {
			silent = fmt.Errorf("the cluster has no data file yet, and %s has not said which build it runs; start that node again, or any node with the release before", m.Name)
		} else if clock.IsZero() {
			return errEarly
		}
	}
	return silent
}

// StoreFormat returns the highest format that the store's objects may be in. known is a view that
// the cluster has had, or the zero View. Formats only rise, so it refutes any proposal of a higher
// format that it has overtaken.
func StoreFormat(ctx context.Context, s store.Store, known member.View) (table.Format, error) {
	highest := table.FormatTagged // which left no note
	for o, err := range s.List(ctx, formatPrefix, "") {
		if err != nil {
			return 0, err
		}
		var format table.Format
		var view uint64
		_, err := fmt.Sscanf(o.Key, formatPrefix+"%d.%d", &format, &view)
		if refuted := err == nil && view <= known.ID && known.Format < format; !refuted {
			highest = max(highest, format)
		}
	}
	return highest, nil
}
