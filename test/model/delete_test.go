package model

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/test/model/data"
)

// deletion is a request that deletes rows, and its answer.
type deletion struct {
	request
	where   []condition
	receipt deleteReceipt
}

type deleteReceipt struct {
	Version   uint64
	Rows      int
	Duplicate bool
}

func (d *deletion) matches(r row) bool {
	return !slices.ContainsFunc(d.where, func(c condition) bool { return !c.holds(r) })
}

func (r *run) drawDeletion() *deletion {
	s, random := r.model.now(), data.NewRandom(r.random.Uint64())
	d := new(deletion)
	for range data.Pick(random, 1, 1, 2, 2, 3) {
		d.where = append(d.where, drawCondition(random, data.Pick(random, s.readable()...), s.rows))
	}
	parameters := query{where: d.where}.parameters()
	if r.keying != nil && slices.ContainsFunc(d.where, func(c condition) bool { return c.column == versionColumn }) {
		parameters.Set("remove_keys", "true")
	}
	d.request = r.request("DELETE", r.path("/rows?keep_copies=true&"+parameters.Encode()))
	r.writes++
	d.header["Idempotency-Key"] = fmt.Sprint("delete-", r.writes)
	r.note("DELETE %.300s", d.path)
	return d
}

func (r *run) sendDeletion(q request) (receipt deleteReceipt, err error) {
	body, _, err := r.send(q)
	if err == nil {
		err = json.Unmarshal(body, &receipt)
	}
	return receipt, err
}

// delete sends up to four deletes at once, which often overlap. Each must count just the rows
// that the ones before it left.
func (r *run) delete() {
	deletions := make([]*deletion, data.Pick(r.random, 1, 1, 2, 4))
	var sending errgroup.Group
	for i := range deletions {
		deletions[i] = r.drawDeletion()
	}
	for _, d := range deletions {
		sending.Go(func() (err error) {
			d.receipt, err = r.sendDeletion(d.request)
			return err
		})
	}
	r.must(sending.Wait(), "deleting")
	repeated := *data.Pick(r.random, deletions...)
	slices.SortFunc(deletions, func(a, b *deletion) int { return int(a.receipt.Version) - int(b.receipt.Version) })
	before := len(r.model)
	for _, d := range deletions {
		if d.receipt.Version <= r.model.head() {
			r.Fatalf("a delete landed in version %d, with %d acknowledged", d.receipt.Version, r.model.head())
		}
		if n := r.removeRows(d.receipt.Version, "delete", d.matches); d.receipt.Rows != n {
			r.Fatalf("%s removed %d rows in version %d, want %d", d.path, d.receipt.Rows, d.receipt.Version, n)
		}
		r.reached.add("deletes with rows", min(d.receipt.Rows, 1))
	}

	repeated.node, repeated.receipt.Duplicate = data.Pick(r.random, r.nodes...), true
	if again, err := r.sendDeletion(repeated.request); err != nil || again != repeated.receipt {
		r.Fatalf("a repeat of %s got %+v, %v; want %+v", repeated.path, again, err, repeated.receipt)
	}
	if r.erases && !r.keyed {
		r.awaitErasure(r.model[before:])
	}
}

// removeRows adds a version that removes the matching rows, and returns how many they are.
func (r *run) removeRows(version uint64, kind string, matches func(row) bool) int {
	gone := map[rowKey]bool{}
	for _, row := range r.model.now().rows {
		if matches(row) {
			gone[row.key()] = true
		}
	}
	history := historyLine{Kind: kind, Removed: len(gone)}
	if r.keying != nil && len(gone) > 0 {
		history.Writes = []historyWrite{{Rows: len(gone)}}
	}
	r.model = append(r.model, change{
		version: version, history: history, removes: gone,
		apply: func(s *state) {
			if r.keying != nil {
				s.forget(r.keying, version, gone)
			}
			s.rows = slices.DeleteFunc(s.rows, func(r row) bool { return gone[r.key()] })
		},
	})
	return len(gone)
}

// awaitErasure waits until no version shows the rows of some changes.
func (r *run) awaitErasure(changes []change) {
	for i := range changes {
		changes[i].erased = true
	}
	version := changes[0].version - 1
	want := len(r.model.at(version).rows)
	r.await("the erasure", func() bool {
		path := r.path(fmt.Sprint("/rows?columns=_turntable_version&partial=true&version=", version))
		body, _, err := r.send(request{node: r.nodes[0], method: "GET", path: path})
		r.must(err, path)
		return bytes.Count(body, []byte("\n")) == want
	})
	r.reached.add("erasures", min(len(changes[0].removes), 1))
}

func (r *run) await(what string, done func() bool) {
	for deadline := time.Now().Add(patience); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("%s did not come", what)
		}
	}
}

// hasExpired reports whether err is a 410 that the model allows for a version.
func (r *run) hasExpired(version uint64, err error) bool {
	refused, _ := errors.AsType[refusal](err)
	return refused.status == 410 && r.mayBeTrimmed(version)
}

// hasLostRows reports whether erasure has taken a row from the versions that a read asks for.
func (r *run) hasLostRows(q query) bool {
	if q.version == nil {
		return false
	}
	_, had := r.unerasedAt(*q.version).answer(query{after: q.after})
	_, left := r.model.at(*q.version).answer(query{after: q.after})
	return len(left) < len(had)
}

func (r *run) unerasedAt(version uint64) state {
	unerased := slices.Clone(r.model)
	for i := range unerased {
		unerased[i].erased = false
	}
	return unerased.at(version)
}

// hasGapAfter reports whether a row that was appended after a version has expired or been erased.
func (r *run) hasGapAfter(version uint64) bool {
	return slices.ContainsFunc(r.model, func(c change) bool {
		return (c.erased || c.history.Kind == "expire") &&
			slices.ContainsFunc(r.unerasedAt(c.version-1).rows, func(gone row) bool { return gone.version > version && c.removes[gone.key()] })
	})
}

// mayBeTrimmed reports whether a later version has expired rows, and all of this one's are gone.
func (r *run) mayBeTrimmed(version uint64) bool {
	mayBeGone := r.keyed && r.erases || len(r.model.at(version).rows) == 0
	return mayBeGone &&
		slices.ContainsFunc(r.model, func(c change) bool { return c.history.Kind == "expire" && c.version > version })
}

// retain turns retention on until it has done its work, and then off, so that no later step races it.
func (r *run) retain() {
	s, random := r.model.now(), data.NewRandom(r.random.Uint64())
	times := slices.DeleteFunc(slices.Clone(s.columns), func(c column) bool { return c.Type != "date" && !strings.HasPrefix(c.Type, "timestamp") })
	// Steps that depend on the rows draw from their own source.
	outer := r.random
	r.random = random
	defer func() { r.random = outer }()
	if len(times) == 0 {
		return
	}
	c := data.Pick(random, times...)
	keep := time.Duration(data.Pick(random, 1, 30, 3650, 20_000, 100_000)) * 24 * time.Hour
	oldAt := func(now time.Time) func(row) bool {
		cutoff := now.Add(-keep).UnixMicro()
		return func(r row) bool {
			v, ok := r.value(c).(int64)
			if c.Type == "date" {
				v = (v+1)*24*3600e6 - 1
			}
			return ok && v < cutoff
		}
	}
	old, soon := oldAt(time.Now()), oldAt(time.Now().Add(2*patience))
	if slices.ContainsFunc(s.rows, func(r row) bool { return old(r) != soon(r) }) {
		return
	}
	set := func(rule any) {
		r.call("PATCH", r.path(""), map[string]any{"retention": rule}, new(any))
		r.model = append(r.model, change{version: r.nextChange().Version, history: historyLine{Kind: "set_retention"}, apply: func(*state) {}})
	}
	set(map[string]string{"column": c.Name, "keep": data.Pick(random, keep.String(), fmt.Sprint(keep.Hours()/24, "d"))})
	if slices.ContainsFunc(s.rows, old) {
		r.await("the expiry", func() bool {
			var described struct{ Rows int }
			r.call("GET", r.path(""), nil, &described)
			return described.Rows < len(s.rows)
		})
		r.removeRows(r.nextChange().Version, "expire", old)
		// These rows were there before the rule, so earlier versions show them until they are erased.
		if r.erases && !r.keyed {
			r.awaitErasure(r.model[len(r.model)-1:])
		}
		r.reached.add("expiries", 1)
	}
	set(nil)
	// An owner and a standby may both have found the same rows. The later takes none.
	for _, line := range r.history(r.nodes[0], fmt.Sprint("?after=", r.model[len(r.model)-2].version)) {
		if line.Kind == "expire" || line.Kind == "set_retention" {
			if last := &r.model[len(r.model)-1]; line.Version > last.version {
				last.history = historyLine{Kind: "expire"}
				r.model = append(r.model, change{version: line.Version, history: historyLine{Kind: "set_retention"}, apply: last.apply})
			}
		}
	}
}
