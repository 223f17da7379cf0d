package model

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/turntable-db/turntable/test/model/data"
)

// readAsOthers reads as a confined token, with newest, and as a copy that begins late.
// It has a source of its own, so the seeds keep their meanings.
func (r *run) readAsOthers(step int) {
	s, random := r.model.now(), r.random
	r.random = data.NewRandom(r.seed<<8 + uint64(step))
	defer func() { r.random = random }()
	plain := slices.DeleteFunc(slices.Clone(s.columns), func(c column) bool { return c.Type == "json" || c.IsNested() })
	if len(plain) == 0 {
		return
	}
	among := plain
	if r.keyed && r.random.OneIn(2) {
		among = slices.DeleteFunc(slices.Clone(plain), func(c column) bool { return !r.keying.has(c) })
	}
	picks := drawComparison(r.random, data.Pick(r.random, among...), s.rows)
	picks.op = "eq"
	r.readConfined(picks)
	if !r.keyed {
		r.readNewest(picks, data.Pick(r.random, plain...))
	} else if r.keying.newestBy == nil { // With it, such a copy lacks the earlier removals, which is a known issue.
		r.beginCopyLate()
	}
}

func (k *keying) has(c column) bool {
	return slices.ContainsFunc(k.key, func(part column) bool { return part.id == c.id })
}

// readConfined expects a token to get what its condition would give as a filter, but no changes from which that would hide removals.
func (r *run) readConfined(own condition) {
	value := own.column.Text(own.constant)
	if value == "" || len(value) > 256 || strings.ContainsFunc(own.column.Name+value, unicode.IsControl) {
		return
	}
	var made struct{ Token string }
	r.tokens++
	r.call("POST", "/v1/tokens", map[string]any{
		"name": fmt.Sprint("seed-", r.seed, "-", r.tokens), "right": "read", "where": map[string]string{"column": own.column.Name, "value": value},
	}, &made)
	for range 3 {
		q, format := r.drawQuery(false), data.Pick(r.random, ndjsonType, csvType, arrowType)
		req := r.request("GET", r.path("/rows?"+q.parameters().Encode()))
		req.header["Accept"], req.header["Authorization"] = format, "Bearer "+made.Token
		body, version, err := r.send(req)
		if r.keyed && q.after != nil && !r.keying.has(own.column) {
			if refused, _ := errors.AsType[refusal](err); refused.status != 403 {
				r.Fatalf("a token for %v can't hear of removals, but %s got %v", own, req.path, err)
			}
			r.reached.add("refusals of confined readers", 1)
		} else if !r.mayBeErased(q, err) {
			r.must(err, own, " ", req.path)
			q.where = append(q.where, own)
			r.must(r.compare(r.model.at(version), q, format, body), own, " ", req.path)
			r.reached.add("confined reads", 1)
		}
	}
}

// readNewest expects the greatest value to win, a null to lose, and the last row to break a tie.
func (r *run) readNewest(picks condition, by column) {
	q := query{where: []condition{picks}}
	parameters := q.parameters()
	parameters.Set("newest", picks.column.Name)
	parameters.Set("by", by.Name)
	body, version, err := r.send(r.request("GET", r.path("/rows?"+parameters.Encode())))
	r.must(err, parameters)
	s := r.model.at(version)
	var newest []row
	for _, next := range s.rows {
		loses := len(newest) > 0 && newest[0].value(by) != nil && (next.value(by) == nil || data.Holds(next.value(by), "lt", newest[0].value(by)))
		if picks.holds(next) && !loses {
			newest = []row{next}
		}
	}
	s.rows = newest
	r.must(r.compare(s, q, ndjsonType, body), parameters)
	r.reached.add("newest rows", len(newest))
}

// beginCopyLate checks both reads of a copy that begins at some version, and that they add up to the table.
func (r *run) beginCopyLate() {
	from, now := r.drawVersion(), r.model.now()
	if from == 0 {
		return
	}
	r.checkRead(query{version: &from}, ndjsonType)
	r.checkRead(query{after: &from}, ndjsonType)
	changes, _ := now.asChanges(query{after: &from})
	changes.rows = slices.DeleteFunc(changes.rows, func(change row) bool { return change.version <= from })
	keysOf := func(rows []row) map[string]uint64 {
		shown := map[string]uint64{}
		for _, next := range rows {
			if shown[r.keying.of(next)] = next.version; next.removes {
				delete(shown, r.keying.of(next))
			}
		}
		return shown
	}
	if copied, shown := keysOf(slices.Concat(r.model.at(from).rows, changes.rows)), keysOf(now.rows); !maps.Equal(copied, shown) {
		r.Fatalf("a copy that begins at version %d differs from the table, with %d keys against %d", from, len(copied), len(shown))
	}
	r.reached.add("copies that begin late", 1)
}
