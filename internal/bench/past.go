package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"runtime/debug"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/bench/age"
	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/bench/load"
)

// This file is Config.Age: what the load has done before the run. Package age makes the tables' archives,
// and the writes of their tails are sent from here. The first shard does both, and then notes that in a table, which the others wait for.

const (
	noteSchema = `{"columns": [{"name": "start", "type": "timestamptz"}, {"name": "load", "type": "string"}]}`
	// tailsAtOnce tables each have one write in flight, so that each write is a version, as it is in a quiet table.
	tailsAtOnce = 1024
	// pastSamples rows are looked up after the run.
	pastSamples = 400
)

// pastNote is the one row of that table.
type pastNote struct {
	Start time.Time `json:"start"`
	Load  string    `json:"load"`
}

// describePast has all that decides a load.Past, but for its start.
func (c *Config) describePast() string {
	s := &c.Shape
	return fmt.Sprintf("%v of %v writes/s to %d tables from %d depots, named %s, peak day %v, uneven %v, seed %d",
		c.Age, s.Rate, s.Tables, s.DepotCount(), s.Names, s.PeakDay, slices.Contains(s.Traffic, load.Uneven), s.Seed)
}

func (c *Config) notePath() string { return "/v1/tables/" + c.TablePrefix + "_past" }

// ageTables gives the tables their past, unless they have it already, and moves the run's bases past it.
func (r *run) ageTables(ctx context.Context) error {
	if r.Age == 0 {
		return nil
	}
	note, err := r.readNote(ctx)
	if err == nil && note == nil && r.Shape.Shard == 1 {
		return r.makePast(ctx)
	}
	for tries := 0; err == nil && note == nil; tries++ {
		if tries%30 == 0 {
			r.progressf("waiting for the first shard to age the tables")
		}
		time.Sleep(time.Second)
		note, err = r.readNote(ctx)
	}
	if err != nil {
		return err
	}
	if note.Load != r.describePast() {
		return fmt.Errorf("the tables have been aged by %s, and not by %s: begin with a new cluster", note.Load, r.describePast())
	}
	r.progressf("the tables have been aged already")
	if r.past, err = load.NewPast(r.Shape, r.Age, note.Start); err != nil {
		return err
	}
	_, err = r.listBases(ctx)
	return err
}

// readNote returns nil if there is none yet.
func (r *run) readNote(ctx context.Context) (note *pastNote, _ error) {
	err := r.cluster.persist(ctx, attemptTimeout, func(ctx context.Context, node int) error {
		return r.cluster.getJSON(ctx, node, r.notePath()+"/rows", &note)
	})
	if s, ok := errors.AsType[*statusError](err); ok && s.status == http.StatusNotFound || errors.Is(err, io.EOF) {
		return nil, nil
	}
	return note, err
}

func (r *run) makePast(ctx context.Context) (err error) {
	if r.Plain == nil {
		return errors.New("ageing needs the cluster's catalog and store: give --catalog, --store and the secret")
	}
	began, note := time.Now(), pastNote{r.plan.Start().Add(-r.Age), r.describePast()}
	if r.past, err = load.NewPast(r.Shape, r.Age, note.Start); err != nil {
		return err
	}
	if r.OwnProcess { // Each core has 100 MB of names in hand.
		defer debug.SetGCPercent(debug.SetGCPercent(100))
		defer debug.FreeOSMemory()
	}
	var done atomic.Int64
	stop := r.every(2*progressGap, func() {
		r.progressf("ageing: %d of about %.0f writes", done.Load(), r.Shape.Rate*r.Age.Seconds())
	})
	defer stop()
	archived, err := r.archivePast(ctx, &done)
	if err != nil {
		return err
	}
	archivedAfter := time.Since(began)
	want, err := r.sendTails(ctx, archived, &done)
	if err != nil {
		return err
	}
	have, err := r.listBases(ctx)
	if err != nil {
		return err
	}
	for t, name := range r.record.Tables {
		if have[t] != want[t] {
			r.findings.Add(history.Violationf(history.WrongAnswer, "%s has %d rows after ageing, and not %d", name, have[t], want[t]))
		}
	}
	r.progressf("aged by %v in %.0f s, %.0f of them for the archives", r.Age, time.Since(began).Seconds(), archivedAfter.Seconds())
	return r.leaveNote(ctx, note)
}

func (r *run) archivePast(ctx context.Context, done *atomic.Int64) (_ []age.Archived, err error) {
	if r.BorrowNodeCores != nil {
		if err := r.BorrowNodeCores(true); err != nil {
			return nil, err
		}
		defer func() { err = cmp.Or(err, r.BorrowNodeCores(false)) }()
	}
	return age.Archive(ctx, age.Config{Catalog: r.Plain.catalog, Store: r.Plain.store, Past: r.past, Tables: r.record.Tables, Node: "ageing", Done: done})
}

func (r *run) leaveNote(ctx context.Context, note pastNote) error {
	err := r.cluster.persist(ctx, attemptTimeout, func(ctx context.Context, node int) error {
		return r.cluster.call(ctx, node, http.MethodPut, r.notePath(), noteSchema, discard)
	})
	row, _ := json.Marshal(note) // Its types cannot fail.
	return cmp.Or(err, r.sendNamed(ctx, r.notePath(), string(row), http.Header{"Idempotency-Key": {"note"}}))
}

// sendTails sends the writes that are in no archive, the longest tails first, and returns how many rows each table then has.
func (r *run) sendTails(ctx context.Context, archived []age.Archived, done *atomic.Int64) (rows []int64, _ error) {
	order := rand.Perm(len(archived))
	left := func(t int) int64 { return r.past.Tables[t].Writes - archived[t].Writes }
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(left(b), left(a)) })
	rows = make([]int64, len(archived))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(tailsAtOnce)
	for _, t := range order {
		group.Go(func() error {
			rows[t] = archived[t].Rows
			for i := archived[t].Writes; i < r.past.Tables[t].Writes; i++ {
				w := r.past.Tables[t].Write(i)
				if err := r.sendNamed(ctx, "/v1/tables/"+r.record.Tables[t], string(r.past.AppendBody(nil, &w)), nameOf(r.past, &w)); err != nil {
					return fmt.Errorf("sending the tail of %s: %w", r.record.Tables[t], err)
				}
				rows[t] += int64(w.Rows)
				done.Add(1)
			}
			return nil
		})
	}
	defer r.cluster.http.CloseIdleConnections()
	return rows, group.Wait()
}

func nameOf(past *load.Past, w *load.PastWrite) http.Header {
	if w.Sequence == 0 {
		return http.Header{"Idempotency-Key": {past.Key(w)}}
	}
	return http.Header{"Turntable-Producer": {past.Producer(w.Depot)}, "Turntable-Sequence": {strconv.Itoa(int(w.Sequence))}}
}

// sendNamed sends a write until it has landed, whatever became of earlier attempts.
func (r *run) sendNamed(ctx context.Context, tablePath, body string, name http.Header) error {
	name.Set("Content-Type", "application/x-ndjson")
	return r.cluster.persist(ctx, attemptTimeout, func(ctx context.Context, node int) error {
		err := r.cluster.callWith(ctx, node, http.MethodPost, tablePath+"/rows", body, name, discard)
		if s, ok := errors.AsType[*statusError](err); ok && s.status > http.StatusInternalServerError {
			return errors.New(s.text) // Its outcome is unknown.
		}
		return err
	})
}

// listBases has the run begin at each table's present version, and returns their rows.
func (r *run) listBases(ctx context.Context) (rows []int64, _ error) {
	var list struct {
		Tables []struct {
			listedTable
			Rows int64
		}
	}
	err := r.cluster.persist(ctx, chainTimeout, func(ctx context.Context, node int) error { return r.cluster.getJSON(ctx, node, "/v1/tables", &list) })
	places := make(map[string]int, len(r.record.Tables))
	for t, name := range r.record.Tables {
		places[name] = t
	}
	rows = make([]int64, len(r.record.Tables))
	for _, listed := range list.Tables {
		if t, ok := places[listed.Name]; ok {
			r.bases[t], rows[t] = listed.Version, listed.Rows
		}
	}
	return rows, err
}

// drawsPast reports whether a row that is picked from all that the first table has had so far is one from before the run.
func (r *run) drawsPast() bool {
	return r.past != nil && r.past.Tables[0].Writes > 0 && rand.N(r.Age+max(r.now(), 0)) < r.Age
}

// findPastParcel looks up a random row of a table's past, and compares it with what was written.
func (r *run) findPastParcel(ctx context.Context, node, table int) error {
	t := &r.past.Tables[table]
	w := t.Write(rand.Int64N(t.Writes))
	row := rand.Int32N(w.Rows)
	parcel := r.past.Parcel(&w, row)
	return r.cluster.get(ctx, node, "/v1/tables/"+r.record.Tables[table]+"/rows?where=parcel.eq."+parcel, func(response *http.Response) error {
		text, err := io.ReadAll(io.LimitReader(response.Body, 4<<10))
		if err == nil && !r.past.IsRow(text, &w, row) {
			r.findings.Add(history.Violationf(history.StaleRead, "looking up parcel %s of the past of %s on %s gave %q",
				parcel, r.record.Tables[table], r.record.Nodes[node], bytes.TrimSpace(text)))
		}
		return err
	})
}

// checkPast stands in for a read-back of the past. Half of its samples are of any table, and half go by the tables' rates.
func (r *run) checkPast(ctx context.Context) error {
	if r.past == nil {
		return nil
	}
	shares := r.Shape.CumulativeShares()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readers)
	for i := range pastSamples / r.Shape.Shards {
		table := rand.IntN(len(shares))
		if i%2 == 0 {
			table, _ = slices.BinarySearch(shares, rand.Float64())
		}
		if r.past.Tables[table].Writes > 0 {
			group.Go(func() error {
				return r.cluster.persist(ctx, windowTimeout, func(ctx context.Context, node int) error { return r.findPastParcel(ctx, node, table) })
			})
		}
	}
	return group.Wait()
}

// survey returns nil if the catalog and the store can't be asked.
func (r *run) survey(ctx context.Context) *age.State {
	if r.Plain == nil || r.Shape.Shard != 1 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	state, err := age.Survey(ctx, r.Plain.catalog, r.Plain.store, r.record.Tables[0])
	if err != nil {
		return nil
	}
	return &state
}
