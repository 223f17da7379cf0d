package model

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"

	"github.com/turntable-db/turntable/test/model/data"
)

// Half of the seeds mix bad records into their writes. Every other read then shows that rejects are
// no rows. All that concerns rejects is drawn from r.spoiler, which is nil in the other seeds.

type reject struct {
	Version uint64
	Record  []byte
}

// spoil puts bad records before some of a write's, and returns them too. end follows each.
func (r *run) spoil(records [][]byte, end string) (all, bad [][]byte) {
	if r.spoiler == nil || r.spoiler.OneIn(4) {
		return records, nil
	}
	oneIn := max(1, len(records)/data.Pick(*r.spoiler, 1, 5, 300))
	for _, record := range records {
		// Most of these go wrong only after some of their values have been taken.
		if whole := bytes.TrimSpace(record); len(whole) > 0 && r.spoiler.OneIn(oneIn) {
			whole = whole[:min(len(whole), 2000)]
			spoilt := data.Pick(*r.spoiler, whole[:len(whole)-1], slices.Concat(whole, []byte{0xff}), []byte("[]"))
			if json.Valid(spoilt) {
				spoilt = []byte("[]")
			}
			all, bad = append(all, slices.Concat(spoilt, []byte(end))), append(bad, spoilt)
		}
		all = append(all, record)
	}
	return all, bad
}

// spoilBody is spoil for the body of a request, whose rows have so many fields.
func (r *run) spoilBody(format string, body []byte, fields int) (spoilt []byte, bad [][]byte) {
	switch {
	case r.spoiler == nil:
	case format == ndjsonType:
		lines, bad := r.spoil(slices.Collect(bytes.Lines(body)), "\n")
		return slices.Concat(lines...), bad
	case format == jsonType && body[0] == '[':
		item := []byte(data.Pick(*r.spoiler, `null`, `[{}]`, `{"novel":1,"\ud800":2}`))
		return slices.Concat(body[:1], item, []byte(","), body[1:]), [][]byte{item}
	case format == csvType:
		line := bytes.Repeat([]byte("?,"), fields)
		return slices.Concat(body, line), [][]byte{line}
	}
	return body, nil
}

// tendRejects follows each step. It may write only bad rows, or delete rejects, and then reads them.
func (r *run) tendRejects() {
	if r.spoiler == nil {
		return
	}
	outer := r.random
	r.random = *r.spoiler
	defer func() { r.random = outer }()
	switch r.random.IntN(8) {
	case 0:
		w := &write{request: r.request("POST", r.path("/rows?bad_rows=divert")), key: fmt.Sprint("bad-", len(r.model)), rejects: [][]byte{[]byte("?")}}
		w.header["Idempotency-Key"], w.body = w.key, []byte("?\r\n")
		r.must(r.land(w), w.key)
		r.appended(w)
	case 1:
		r.deleteRejects()
	}
	after := r.drawVersion()
	for path, want := range map[string][]reject{
		"/rejects":                           r.rejects,
		fmt.Sprint("/rejects?after=", after): slices.DeleteFunc(slices.Clone(r.rejects), func(x reject) bool { return x.Version <= after }),
	} {
		body, _, err := r.send(request{node: r.nodes[int(after)%len(r.nodes)], method: "GET", path: r.path(path)})
		r.must(err, path)
		var got []reject
		for line := range bytes.Lines(body) {
			var x reject
			r.must(json.Unmarshal(line, &x))
			got = append(got, x)
		}
		if len(got)+len(want) > 0 && !reflect.DeepEqual(got, want) {
			r.Fatalf("%s has %d rejects, want %d:\n%.1000s", path, len(got), len(want), body)
		}
	}
}

func (r *run) deleteRejects() {
	version, op := r.drawVersion(), data.Pick(r.random, "eq", "le", "gt")
	var receipt struct {
		Version       uint64
		Rows, Rejects int
	}
	r.call("DELETE", r.path(fmt.Sprintf("/rejects?where=version.%s.%d", op, version)), nil, &receipt)
	before := len(r.rejects)
	r.rejects = slices.DeleteFunc(r.rejects, func(x reject) bool { return data.Holds(int64(x.Version), op, int64(version)) })
	if receipt.Rows != before-len(r.rejects) || receipt.Rejects != len(r.rejects) {
		r.Fatalf("a delete of %d rejects of %d got %+v", before-len(r.rejects), before, receipt)
	}
	r.model = append(r.model, change{version: receipt.Version, history: historyLine{Kind: "delete"}, apply: func(*state) {}})
	r.reached.add("deleted rejects", receipt.Rows)
}
