package console

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// manifestsAtOnce bounds the manifests and the tails that one status reads. With more tables
// changing than that, their counts of files and their sizes lag.
const manifestsAtOnce = 32

// Table is one table and its turn.
type Table struct {
	id table.ID

	Name        string  `json:"name"`
	Version     uint64  `json:"version"`
	Rows        int64   `json:"rows"`
	Rejects     int64   `json:"rejects"`
	VersionRate float64 `json:"versions_per_second"`
	RowRate     float64 `json:"rows_per_second"`
	// Behind says that the store has no evidence of the table's last change yet. The figures are then the last for which it had, or 0.
	Behind bool `json:"behind,omitempty"`
	// KeepSeconds is the time of its retention rule, if it has one.
	KeepSeconds float64 `json:"keep_seconds,omitempty"`
	// ExpiryHeld says that the rule waits to be set again. See table.ExpiryClock.
	ExpiryHeld bool `json:"expiry_held,omitempty"`
	// Tail counts the versions whose rows are still in packs.
	Tail      uint64     `json:"tail"`
	TailBytes int64      `json:"tail_bytes"` // the size of those rows there
	DataFiles *DataFiles `json:"merged"`     // null until counted

	Owner   string   `json:"owner,omitempty"` // the node that does its maintenance
	Holder  string   `json:"holder,omitempty"`
	Ticket  string   `json:"ticket,omitempty"`
	Waiting []string `json:"waiting,omitempty"` // nodes whose claims are deferred, in ticket order
	Queued  int      `json:"queued"`            // writes that wait for a swap
}

// DataFiles sums up a table's data files.
type DataFiles struct {
	Files int   `json:"files"`
	Bytes int64 `json:"bytes"`
}

// tableWatch remembers the tables from one status to the next.
type tableWatch struct {
	known   map[table.ID]*watched
	dropped []string
	shown   map[table.ID]shown
}

// shown is what may be told of a table, since no rollback of the catalog could undo it unnoticed.
type shown struct {
	evident *sighting
	next    *sighting // the oldest that awaits evidence, which on a busy table the newest may never have
}

// sighting is a table as it was at some time.
type sighting struct {
	table.Snapshot
	when time.Time
}

// holdBack replaces each table whose last change has no evidence with an earlier state of it.
func (tw *tableWatch) holdBack(snapshots []table.Snapshot, evidentUpTo func(int64) int64) []sighting {
	now, newest := time.Now(), int64(0)
	for i := range snapshots {
		newest = max(newest, snapshots[i].Changed)
	}
	evident, all, told := evidentUpTo(newest), make(map[table.ID]shown, len(snapshots)), make([]sighting, 0, len(snapshots))
	for _, s := range snapshots {
		t := tw.shown[s.ID]
		if t.next != nil && t.next.Changed <= evident {
			t = shown{evident: t.next}
		}
		if s.Changed <= evident {
			t = shown{evident: &sighting{s, now}}
		} else if t.next == nil {
			t.next = &sighting{s, now}
		}
		if all[s.ID] = t; t.evident != nil {
			told = append(told, *t.evident)
		} else if t.next.Head.Version > 0 && s.Root.Dropped == 0 { // Otherwise it is new, or may be long gone.
			told = append(told, sighting{Snapshot: table.Snapshot{ID: s.ID, Root: table.Root{Name: s.Root.Name}}})
		}
	}
	tw.shown = all
	return told
}

type watched struct {
	id        table.ID
	head      table.Head
	root      table.Root
	when      time.Time // at which it had that head, or zero if nothing of it could be shown
	dataFiles *DataFiles
	counted   string // the manifest that dataFiles sums up
	tried     time.Time
	// tail has the size of each version up to measured, from the first that no checkpoint has taken.
	tail     []int64
	measured uint64
}

func (tw *tableWatch) read(ctx context.Context, c *Config) ([]Table, error) {
	tw.dropped = nil
	began, wait := time.Now(), listWait
	if c.Report().Problem != "" {
		wait = gatherWait
	}
	listing, stop := context.WithTimeout(ctx, wait)
	defer stop()
	all, err := c.Tables(listing)
	if err != nil {
		return []Table{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, max(gatherWait-time.Since(began), afterListWait))
	defer cancel()
	evident := c.Evident
	if evident == nil {
		evident = func(revision int64) int64 { return revision }
	}
	snapshots := slices.DeleteFunc(tw.holdBack(all, evident), func(s sighting) bool {
		if s.Root.Dropped != 0 {
			tw.dropped = append(tw.dropped, s.Root.Name)
		}
		return s.Root.Dropped != 0
	})
	tables, known := make([]Table, len(snapshots)), make(map[table.ID]*watched, len(snapshots))
	var expiryClocks map[string][]byte
	if c.Settings != nil && slices.ContainsFunc(snapshots, func(s sighting) bool { return !s.Root.Retention.IsZero() }) {
		if expiryClocks, err = c.Settings(ctx, table.ExpiryClockSettings); err != nil {
			return []Table{}, err
		}
	}
	var stale []*watched
	for i, s := range snapshots {
		t := Table{id: s.ID, Name: s.Root.Name, Version: s.Head.Version, Rows: s.Head.Rows, Rejects: s.Head.Rejects.Held, Tail: s.Head.Version - s.Root.Through}
		t.KeepSeconds, t.Behind = s.Root.Retention.Keep.Seconds(), tw.shown[s.ID].next != nil
		clock, _ := table.ParseExpiryClock(expiryClocks[table.ExpiryClockSetting(s.ID)], &s.Root)
		t.ExpiryHeld = clock.Held
		w := tw.known[s.ID]
		if w == nil {
			w = &watched{id: s.ID}
		} else if interval := s.when.Sub(w.when); interval <= maxInterval && t.Version > w.head.Version {
			t.VersionRate = float64(t.Version-w.head.Version) / interval.Seconds()
			t.RowRate = float64(s.Head.NextRow-w.head.NextRow) / interval.Seconds()
		}
		w.head, w.root, w.when = s.Head, s.Root, s.when
		if s.Root.Manifest == "" && !s.when.IsZero() {
			w.dataFiles, w.counted = new(DataFiles), ""
		}
		if s.Root.Manifest != w.counted || w.measured < s.Head.Version {
			stale = append(stale, w)
		}
		tables[i], known[s.ID] = t, w
	}
	tw.known = known

	slices.SortStableFunc(stale, func(a, b *watched) int { return a.tried.Compare(b.tried) })
	var counting sync.WaitGroup
	for _, w := range stale[:min(len(stale), manifestsAtOnce)] {
		counting.Go(contain.Func(func() { w.count(ctx, c); w.measure(ctx, c) }))
	}
	counting.Wait()
	for i := range tables {
		w := known[tables[i].id]
		tables[i].DataFiles = w.dataFiles
		for _, size := range w.tail {
			tables[i].TailBytes += size
		}
	}
	return tables, nil
}

// count keeps the old figures if the store fails.
func (w *watched) count(ctx context.Context, c *Config) {
	w.tried = time.Now()
	if w.root.Manifest == w.counted {
		return
	}
	manifest, err := c.Manifest(ctx, w.root)
	if err != nil {
		return
	}
	w.dataFiles, w.counted = &DataFiles{Files: len(manifest.Files)}, w.root.Manifest
	for i := range manifest.Files {
		w.dataFiles.Bytes += manifest.Files[i].Size
	}
}

// measure reads only the versions that it has not seen, and keeps the old figure if the catalog fails.
func (w *watched) measure(ctx context.Context, c *Config) {
	s, err := c.Tail(ctx, w.id, w.measured)
	if err != nil {
		return
	}
	for i := range s.Tail {
		var size int64
		for _, write := range s.Tail[i].Writes {
			size += write.File.Length
		}
		w.tail = append(w.tail, size)
	}
	w.measured = s.Head.Version
	// It goes by the root whose data files were counted, so that no row is in both figures.
	w.tail = w.tail[len(w.tail)-min(len(w.tail), int(w.measured-w.root.Through)):]
}

// addTurns puts together what each node knows of each turn.
func addTurns(tables []Table, view member.View, reports map[string]*Report, hot placement.Hot, groups int) {
	turns := map[table.Group][]commit.Turn{}
	for _, r := range reports {
		for _, t := range r.Turns {
			turns[t.Group] = append(turns[t.Group], t)
		}
	}
	for i := range tables {
		t := &tables[i]
		t.Owner = hot.Owner(&view, t.id).Name
		var held table.Ticket
		var claims []table.Ticket
		for _, part := range turns[t.id.Group(groups)] {
			// Reports are not of one instant, so a turn that was moving can be in two.
			if held.Less(part.Held) {
				held = part.Held
			}
			claims, t.Queued = append(claims, part.Deferred...), t.Queued+part.Queued[t.id]
		}
		if holder, ok := view.Find(held.Incarnation); ok {
			t.Holder, t.Ticket = holder.Name, held.String()
		}
		sort.Slice(claims, func(i, j int) bool { return claims[i].Less(claims[j]) })
		for _, claim := range slices.Compact(claims) {
			if waiter, ok := view.Find(claim.Incarnation); ok && claim != held {
				t.Waiting = append(t.Waiting, waiter.Name)
			}
		}
	}
}
