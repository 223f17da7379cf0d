package rollback

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/turntable-db/turntable/internal/cluster/member"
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
	if err := s.Put(ctx, fmt.Sprint(formatPrefix, f), nil); err != nil {
		return err
	}
	dropEarlierFormats(ctx, s, f)
	return nil
}

// dropEarlierFormats deletes the notes that the one of f replaces, which would pass for the last if that were lost. Nothing else depends on that, so it may fail.
func dropEarlierFormats(ctx context.Context, s store.Store, f table.Format) {
	var earlier []string
	for o, err := range s.List(ctx, formatPrefix, "") {
		if err != nil {
			return
		}
		var format table.Format
		if _, err := fmt.Sscanf(o.Key, formatPrefix+"%d", &format); err == nil && format < f {
			earlier = append(earlier, o.Key)
		}
	}
	if len(earlier) > 0 {
		_ = s.Delete(ctx, earlier)
	}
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
	}
	return err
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
	if highest > table.FormatTagged {
		return highest, nil
	}
	// Markers have counts only in formats that leave a note, so then the store has lost it.
	markers, err := List(ctx, s)
	if slices.ContainsFunc(markers, func(m Marker) bool { return m.Count > 0 }) {
		return cmp.Or(known.Format, table.NewestFormat()), nil
	}
	return highest, err
}

// HasFormatNote reports whether StoreFormat has more to go by than a guess.
func HasFormatNote(ctx context.Context, s store.Store) (bool, error) {
	for _, err := range s.List(ctx, formatPrefix, "") {
		return err == nil, err
	}
	return false, nil
}

// replaceLostFormat notes the cluster's format again if the store lacks that note. After a failure the next node to start tries.
func replaceLostFormat(ctx context.Context, s store.Store, f table.Format) {
	if has, err := exists(ctx, s, fmt.Sprint(formatPrefix, f)); !has && err == nil {
		_ = LeaveFormat(ctx, s, f)
	}
}
