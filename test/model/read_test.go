package model

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/turntable-db/turntable/test/model/data"
)

var decoders = map[string]func([]data.Column, []byte) ([]data.Row, error){
	ndjsonType: data.FromNDJSON, csvType: data.FromCSV, arrowType: data.FromArrow,
}

// drawVersion picks a change's version or the one before it, which may be a checkpoint's.
func (r *run) drawVersion() uint64 {
	// How many versions racing writes made depends on timing, so exactly one number is drawn.
	at := r.random.Float64() * float64(len(r.model))
	version := r.model[int(at)].version
	if version > 0 && at-float64(int(at)) < 0.25 {
		version--
	}
	return version
}

// drawQuery returns a read of the table at a version, which is the head unless timeTravel is set.
// What it finds there depends on timing, so it has a source of its own.
func (r *run) drawQuery(timeTravel bool) (q query) {
	version, after := r.drawVersion(), r.drawVersion()
	random := data.NewRandom(r.random.Uint64())
	if timeTravel && random.OneIn(3) {
		q.version = &version
	} else {
		version = r.model.head()
	}
	if random.OneIn(3) {
		q.after = &after
	}
	s := r.model.at(version)
	all := s.readable()
	if random.OneIn(2) {
		for _, i := range random.Perm(len(all))[:random.UpTo(len(all))] {
			q.columns = append(q.columns, all[i])
		}
	}
	if random.OneIn(4) {
		q.limit = new(random.Count(len(s.rows)+2) - 1)
	}
	for range data.Pick(random, 0, 1, 1, 1, 2, 3) {
		q.where = append(q.where, drawCondition(random, data.Pick(random, all...), s.rows))
	}
	return q
}

func drawCondition(random data.Random, c column, rows []row) condition {
	switch {
	case c.Type == "json" || c.IsNested() || random.OneIn(6):
		return condition{column: c, op: data.Pick(random, "is", "is_not")}
	case !random.OneIn(5):
		return drawComparison(random, c, rows)
	}
	drawn, size := condition{column: c, op: "in"}, 0
	for range data.Pick(random, 0, 1, 2, 5, 40, 300) {
		v := drawComparison(random, c, rows).constant
		if size += len(c.Text(v)) + 3; size < 2000 { // it has to fit in a URL
			drawn.list = append(drawn.list, v)
		}
	}
	return drawn
}

// drawComparison mostly takes a row's own value, and often the least or greatest, where bounds go wrong.
func drawComparison(random data.Random, c column, rows []row) condition {
	drawn := condition{column: c, op: data.Pick(random, append([]string{"eq"}, data.Operators...)...), constant: random.Value(c.Column)}
	if len(rows) == 0 || random.OneIn(5) {
		return drawn
	}
	from := random.IntN(len(rows))
	var best data.Value
	direction := data.Pick(random, -1, 0, 0, 1)
	for _, row := range rows[from:] {
		if v := row.value(c); v != nil && (best == nil || data.Compare(v, best)*direction > 0) {
			best = v
		}
	}
	if best != nil && len(c.Text(best)) < 2000 { // it has to fit in a URL
		drawn.constant = best
	}
	return drawn
}

func (q query) parameters() url.Values {
	p := url.Values{}
	for _, c := range q.where {
		p.Add("where", c.String())
	}
	if q.columns != nil {
		var names []string
		for _, c := range q.columns {
			names = append(names, c.Name)
		}
		p.Set("columns", strings.Join(names, ","))
	}
	if q.version != nil {
		p.Set("version", fmt.Sprint(*q.version))
	}
	if q.partial {
		p.Set("partial", "true")
	}
	if q.after != nil {
		p.Set("after", fmt.Sprint(*q.after))
	}
	if q.limit != nil {
		p.Set("limit", fmt.Sprint(*q.limit))
	}
	return p
}

func (r *run) read() {
	r.checkRead(r.drawQuery(true), data.Pick(r.random, ndjsonType, csvType, arrowType))
}

func (r *run) checkRead(q query, format string) {
	req := r.request("GET", r.path("/rows?"+q.parameters().Encode()))
	req.header["Accept"] = format
	r.note("%.300s as %s", req.path, format)
	body, version, err := r.send(req)
	if r.mayBeErased(q, err) {
		return
	}
	if q.version != nil {
		if r.hasLostRows(q) || r.hasExpired(*q.version, err) {
			if refused, _ := errors.AsType[refusal](err); refused.status != 410 {
				r.Fatalf("%s has lost rows, but got %v", req.path, err)
			}
			req.path += "&partial=true"
			body, version, err = r.send(req)
		}
	}
	r.must(err, req.path)
	if q.version == nil && version < r.model.head() || q.version != nil && version != *q.version {
		r.Fatalf("%s returned version %d, with %d acknowledged", req.path, version, r.model.head())
	}
	r.must(r.compare(r.model.at(version), q, format, body), format, " ", req.path)
}

func (r *run) compare(s state, q query, format string, body []byte) error {
	if r.keyed && q.after != nil {
		if s, q = s.asChanges(q); format == ndjsonType {
			body = spellDeleted(body)
		}
	}
	columns, want := s.answer(q)
	got, err := decoders[format](columns, body)
	if err != nil {
		return err
	}
	r.reached.add("reads with rows", min(1, len(want)))
	if slices.ContainsFunc(columns, data.Column.IsNested) {
		r.reached.add("reads with nested values", min(1, len(want)))
	}
	return data.Diff(columns, got, want)
}

func (r *run) readInEveryWay() {
	r.checkRead(query{}, data.Pick(r.random, ndjsonType, csvType, arrowType))
	for _, format := range []string{ndjsonType, csvType, arrowType} {
		r.checkRead(r.drawQuery(true), format)
	}
	r.checkDescription()
	r.checkHistory()
	r.checkIceberg()
}

func (r *run) checkDescription() {
	var got struct {
		Columns      []data.Column
		Version      uint64
		Rows         int
		Rescue       string
		EarlierNames map[string]string `json:"earlier_names"`
	}
	r.call("GET", r.path(""), nil, &got)
	r.checkIntake(got.Rescue, got.EarlierNames)
	if s := r.model.now(); !slices.Equal(got.Columns, plain(s.columns)) || got.Rows != len(s.rows) || got.Version < r.model.head() {
		r.Fatalf("the table is described as %+v, want %d rows of %v", got, len(s.rows), s.columns)
	}
}

func (r *run) readWithCommand() {
	q, format := r.drawQuery(true), data.Pick(r.random, "ndjson", "csv", "arrow")
	if q.version != nil && r.mayBeTrimmed(*q.version) {
		return
	}
	q.partial = r.hasLostRows(q)
	if looksBack := q.version != nil || q.after != nil; r.keyed && r.erases && looksBack {
		return
	}
	// To the command a limit of 0 is none, and an argument can't hold a NUL.
	if q.limit != nil && *q.limit == 0 {
		q.limit = nil
	}
	q.where = slices.DeleteFunc(q.where, func(c condition) bool { return strings.Contains(c.String(), "\x00") })
	args, s := []string{"read", r.table, "--format", format}, r.model.now()
	for name, values := range q.parameters() {
		for _, value := range values {
			if name != "columns" {
				args = append(args, "--"+name+"="+value)
			}
		}
	}
	if namesVersion := q.after != nil || q.version != nil; namesVersion && r.hasNamesake {
		args = append(args, "--generation="+r.forThisTable(request{node: r.nodes[0]}).header["Turntable-Generation"])
	}
	for _, c := range q.columns { // the flag's value is CSV
		args = append(args, `--columns="`+strings.ReplaceAll(c.Name, `"`, `""`)+`"`)
	}
	if q.version != nil {
		s = r.model.at(*q.version)
	}
	mediaType := map[string]string{"ndjson": ndjsonType, "csv": csvType, "arrow": arrowType}[format]
	r.must(r.compare(s, q, mediaType, r.command(args...)), args)
}

// follow opens a stream, changes the table under it, and checks the rows up to each mark.
func (r *run) follow() {
	q := r.drawQuery(false)
	if r.keyed && r.hasNamesake {
		q.after = nil // forThisTable would make it a read of the rows that are left.
	}
	parameters := q.parameters()
	parameters.Set("follow", "true")
	parameters.Set("marks", "true")
	req := r.request("GET", r.path("/rows?"+parameters.Encode()))
	resp, err := r.open(req)
	if refused, _ := errors.AsType[refusal](err); refused.status == 410 && q.after != nil && r.hasGapAfter(*q.after) {
		return // A follower never passes a gap.
	}
	if r.mayBeErased(q, err) {
		return
	}
	r.must(err, req.path)
	defer resp.Body.Close()
	first, _ := strconv.ParseUint(resp.Header.Get("Turntable-Version"), 10, 64)
	if q.columns == nil {
		q.columns = r.model.now().columns // a stream keeps the columns that it began with
	}
	// A node breaks off a stream that nobody reads, so this one is read meanwhile.
	lines, failed := make(chan []byte, 1<<18), make(chan error, 1)
	go func() {
		defer close(lines)
		for in := bufio.NewReader(resp.Body); ; {
			line, err := in.ReadBytes('\n')
			if err != nil {
				failed <- err
				return
			}
			lines <- line
		}
	}()
	for range r.random.IntN(4) {
		data.Pick(r.random, r.write, r.write, r.writeAtOnce, r.addColumn, r.awaitCheckpoint)()
	}
	r.write()

	var body []byte
	for line := range lines {
		var mark struct {
			Version uint64 `json:"_turntable_mark"`
		}
		if !bytes.HasPrefix(line, []byte(`{"_turntable_mark"`)) {
			body = append(body, line...)
			continue
		}
		r.must(json.Unmarshal(line, &mark))
		r.must(r.compareFollowed(first, mark.Version, q, body), "at mark ", mark.Version, " of ", req.path)
		if mark.Version >= r.model.head() {
			return
		}
	}
	if err := <-failed; !errors.Is(err, io.EOF) || q.limit == nil || bytes.Count(body, []byte("\n")) < *q.limit {
		r.Fatalf("%s ended before its limit: %v", req.path, err)
	}
	r.must(r.compareFollowed(first, r.model.head(), q, body), req.path)
}
