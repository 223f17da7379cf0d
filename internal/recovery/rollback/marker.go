// Package rollback notices a catalog that is older than the store has seen it, or that is
// not this store's at all, before a node acts on it.
//
// A rollback marker is an object whose name holds a position that the catalog has reached,
// and the cluster's id. The name of every pack starts with a position too, so each write leaves
// evidence at no cost. Markers cover what packs don't: packs are deleted within minutes, and
// a table's creation is followed by none. The very last swaps are shown by stamps (stamps.go).
//
// The marker of position zero is the cluster-id object, and is never deleted. The newest marker is
// recorded in the catalog. Every node keeps looking for it, and uploads and deletes nothing without
// it, and so notices a store that is unreachable, empty, old or a copy. age.go has those rules.
package rollback

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	prefix = "rollback-markers/"
	// sparePrefix has a second object for each marker that may be the recorded one.
	sparePrefix = "spare-markers/"
	// oldPrefix is where the first release kept its markers, of which it never deleted the first.
	oldPrefix = "watermarks/"
)

// Marker is one rollback marker. Its key is rollback-markers/POSITION-LASTTABLE[.COUNT[.HISTORY[_LOGGED]]]-CLUSTER.
type Marker struct {
	table.Position
	// LastTable is an id that the catalog had given out. A table that has had no checkpoint leaves
	// no other lasting trace in the store, and a restore must not give its id to another.
	LastTable table.ID
	Cluster   string
	// Count is one more than that of the marker which the catalog had recorded, or zero until a node has joined, and at format 3.
	// Unlike a revision, nothing but a node that has checked the catalog can raise it. A restore starts it anew.
	Count   uint64
	History table.History
	// Logged, unless it is zero, is the epoch and the stamp of a part of the version log that had been stored.
	Logged table.Position
}

// leftBehindBy reports whether m is of an earlier history than the catalog's. Whoever began that has seen m, unless m came too late to count.
// A restore's marker has neither a history nor a count, and is above every epoch before it.
func (m Marker) leftBehindBy(state catalog.State) bool {
	ofRestore := m.Count == 0 && m.History == table.History{}
	unnamed := state.Format.PredatesHistories() && m.History == table.History{}
	return m.Cluster == state.Cluster && !ofRestore && !unnamed && leftBehind(m.History, state)
}

func leftBehind(h table.History, state catalog.State) bool {
	return h != state.History && !state.History.Before(h)
}

// Key returns the name of its object.
func (m Marker) Key() string {
	if m.Logged != (table.Position{}) {
		return fmt.Sprintf("%s%s-%d.%d.%s_%d.%d-%s", prefix, m.Position, m.LastTable, m.Count, m.History, m.Logged.Epoch, m.Logged.Revision, m.Cluster)
	}
	if m.History != (table.History{}) {
		return fmt.Sprintf("%s%s-%d.%d.%s-%s", prefix, m.Position, m.LastTable, m.Count, m.History, m.Cluster)
	}
	if m.Count > 0 {
		return fmt.Sprintf("%s%s-%d.%d-%s", prefix, m.Position, m.LastTable, m.Count, m.Cluster)
	}
	return fmt.Sprintf("%s%s-%d-%s", prefix, m.Position, m.LastTable, m.Cluster)
}

func (m Marker) spareKey() string { return sparePrefix + strings.TrimPrefix(m.Key(), prefix) }

func parseMarker(key string) (Marker, bool) {
	fields := strings.SplitN(strings.TrimPrefix(key, prefix), "-", 3)
	if len(fields) != 3 {
		return Marker{}, false
	}
	position, ok := table.ParsePosition(fields[0])
	lastTable, counted, _ := strings.Cut(fields[1], ".")
	counted, history, _ := strings.Cut(counted, ".")
	var logged table.Position
	history, part, _ := strings.Cut(history, "_")
	_, _ = fmt.Sscanf(part, "%d.%d", &logged.Epoch, &logged.Revision) // It may have none.
	last, err := strconv.ParseUint(lastTable, 10, 64)
	count, badCount := strconv.ParseUint(cmp.Or(counted, "0"), 10, 64)
	return Marker{position, table.ID(last), fields[2], count, table.ParseHistory(history), logged}, ok && err == nil && badCount == nil
}

// Leave stores m. Its body is for LastTrace.
func Leave(ctx context.Context, s store.Store, m Marker) error {
	if m.Position != (table.Position{}) { // An id object is no trace of use.
		// A full bundled store still takes empty objects, and needs markers in order to be emptied.
		if err := s.Put(ctx, m.Key(), store.Dated(s)); !errors.Is(err, store.ErrFull) {
			return err
		}
	}
	return s.Put(ctx, m.Key(), nil)
}

// LastTrace tells when nodes left their last marker in s, except for those with some keys. It is zero if that holds no time.
func LastTrace(ctx context.Context, s *store.S3, except []string) (time.Time, error) {
	return s.LastTrace(ctx, prefix, except...)
}

// findMarker fails with store.ErrNotFound if s lacks a marker. Only its name matters to nodes, so a damaged body must not stop them.
func findMarker(ctx context.Context, s store.Store, key string) error {
	if _, err := s.Get(ctx, key, 0, -1); !errors.Is(err, store.ErrDamaged) {
		return err
	}
	return nil
}

// LeaveWithSpare stores a marker that the catalog is about to record.
func LeaveWithSpare(ctx context.Context, s store.Store, m Marker) error {
	if err := Leave(ctx, s, m); err != nil {
		return err
	}
	return s.Put(ctx, m.spareKey(), nil)
}

// List returns the store's markers, lowest first. It fails with table.ErrOldFormat if the
// store is the first release's.
func List(ctx context.Context, s store.Store) (markers []Marker, err error) {
	for o, err := range s.List(ctx, prefix, "") {
		if err != nil {
			return nil, err
		}
		if m, ok := parseMarker(o.Key); ok {
			markers = append(markers, m)
		}
	}
	if len(markers) > 0 {
		return markers, nil // so a running cluster does not pay for a second listing
	}
	for _, err := range s.List(ctx, oldPrefix, "") {
		if err != nil {
			return nil, err
		}
		return nil, fmt.Errorf("the store %w", table.ErrOldFormat)
	}
	return nil, nil
}

// EpochOfSpares returns the highest epoch of a spare marker. That is above all markers' only if the store has lost some.
func EpochOfSpares(ctx context.Context, s store.Store) (epoch table.Epoch, _ error) {
	for o, err := range s.List(ctx, sparePrefix, "") {
		if err != nil {
			return 0, err
		}
		if m, ok := parseMarker(strings.TrimPrefix(o.Key, sparePrefix)); ok {
			epoch = max(epoch, m.Epoch)
		}
	}
	return epoch, nil
}

// PackAbove returns the position of a pack, with or without rows, that was named after p, or else p.
func PackAbove(ctx context.Context, s store.Store, p table.Position) (table.Position, error) {
	return packAbove(ctx, s, catalog.State{Position: p})
}

// packAbove is PackAbove for a catalog's position, but passes over the packs of its earlier histories.
func packAbove(ctx context.Context, s store.Store, state catalog.State) (table.Position, error) {
	p := state.Position
	for _, folder := range []string{table.PackPrefix, table.StampPrefix} {
		for o, err := range s.List(ctx, folder, folder+p.String()+"~") {
			if err != nil {
				return p, err
			}
			unnamed := state.Format.PredatesHistories() && !table.NamesHistory(o.Key)
			counts := unnamed || !leftBehind(table.HistoryOf(o.Key), state)
			if above, ok := table.ParsePosition(strings.TrimPrefix(o.Key, folder)); ok && counts {
				return above, confirm(ctx, s, o.Key)
			}
		}
	}
	return p, nil
}

// confirm asks for a listed object by name. A listing has no checksum, and one damaged
// byte in it must not condemn a healthy catalog.
func confirm(ctx context.Context, s store.Store, key string) error {
	_, err := s.Get(ctx, key, 0, 0)
	return err
}

// Youngest returns the key of the highest marker, and the least age of any.
func Youngest(ctx context.Context, s store.Store) (highest string, age time.Duration, _ error) {
	for o, err := range s.List(ctx, prefix, "") {
		if err != nil {
			return "", 0, err
		}
		if highest == "" || o.Age < age {
			age = o.Age
		}
		highest = o.Key
	}
	return highest, age, nil
}

// Behind reports whether markers, which were listed before state was read, show that its catalog is empty or has been further.
func Behind(state catalog.State, markers []Marker) bool {
	return state.Cluster == "" || slices.ContainsFunc(markers, func(m Marker) bool {
		further := state.Less(m.Position) || m.Epoch == state.Epoch && m.Count > recordedIn(state).Count+1
		return further && !m.leftBehindBy(state)
	})
}
