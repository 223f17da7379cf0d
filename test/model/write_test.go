package model

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/test/model/data"
)

const (
	ndjsonType, csvType, arrowType = "application/x-ndjson", "text/csv", "application/vnd.apache.arrow.stream"

	jsonType = "application/json"

	maxRowsInAWrite = 50_000
	maxBody         = 16 << 20
)

func (r *run) create() {
	var columns []column
	for i, c := range r.random.Columns() {
		columns = append(columns, column{c, i + 1})
	}
	request := map[string]any{}
	if r.keyed {
		columns = r.drawKey(columns, request)
	}
	request["columns"] = plain(columns)
	r.firstColumns, r.lastID = len(columns), len(columns)
	r.note("columns: %v", columns)
	r.call("PUT", r.path(""), request, new(any))
	r.model = model{{apply: func(s *state) { s.columns, s.floors = slices.Clone(columns), map[string]data.Value{} }}}
}

func (r *run) addColumn() { r.add(r.random.Column(r.lastID + 1)) }

func (r *run) add(c data.Column) column {
	r.lastID++
	added := column{c, r.lastID}
	added.Name = r.nameOr(added.Name)
	r.call("POST", r.path("/columns"), added.Column, new(any))
	r.model = append(r.model, change{
		version: r.nextChange().Version,
		history: historyLine{Kind: "add_column", Column: added.Column},
		apply:   func(s *state) { s.columns = append(s.columns, added) },
	})
	return added
}

// write is some rows, and a request that appends them.
type write struct {
	request
	key     string
	rows    []data.Row // by column id
	rejects [][]byte
	removes []bool // whether each row removes its key; may be nil
	version uint64 // once it has landed
	// partition is as in a row.
	partition int32
}

// drawRows draws up to most rows for some of the columns. The second result has them by column id.
func (r *run) drawRows(most int) (columns []data.Column, rows, byID []data.Row) {
	all := r.model.now().columns
	given := all
	if kept := data.Pick(r.random, all...); r.random.OneIn(4) {
		given = slices.DeleteFunc(slices.Clone(all), func(c column) bool { return c != kept && !c.Required && r.random.OneIn(2) })
	}
	width := len(all)
	for _, c := range all {
		width += 3 * strings.Count(c.Type, "<")
	}
	most = max(1, min(most, r.valueRoom/width))
	n := data.Pick(r.random, r.random.Count(most), r.random.Count(most), r.random.Count(most), most)
	r.valueRoom -= n * width
	rows = r.random.Rows(plain(given), n, r.longBytes)
	if r.keying != nil {
		r.giveKeys(given, rows)
	}
	for _, values := range rows {
		full := make(data.Row, all[len(all)-1].id)
		for i, c := range given {
			full[c.id-1] = values[i]
		}
		byID = append(byID, full)
	}
	return plain(given), rows, byID
}

func (r *run) encode(format string, columns []data.Column, rows []data.Row) []byte {
	switch format {
	case ndjsonType:
		return r.random.NDJSON(columns, rows)
	case jsonType:
		return r.random.JSON(columns, rows)
	case csvType:
		return r.random.CSV(columns, rows)
	default:
		body, err := r.random.Arrow(columns, rows)
		r.must(err)
		return body
	}
}

// withColumn returns the rows with one more field, of any type and in any place.
func (r *run) withColumn(name string, columns []data.Column, rows []data.Row) ([]data.Column, []data.Row) {
	extra, at := r.random.Column(0), r.random.IntN(len(columns)+1)
	extra.Name = name
	wider := r.random.Rows([]data.Column{extra}, len(rows), 100)
	for i := range wider {
		wider[i] = slices.Concat(rows[i][:at], wider[i], rows[i][at:])
	}
	return slices.Insert(slices.Clone(columns), at, extra), wider
}

func (r *run) newWrite(columns []data.Column, rows, byID []data.Row) *write {
	r.writes++
	path, format := "/rows?", data.Pick(r.random, ndjsonType, jsonType, csvType, arrowType)
	ignores := r.random.OneIn(4)
	columns, rows, byID = r.asAnotherFirmware(format, ignores, columns, rows, byID)
	if ignores {
		path += "unknown=ignore"
		columns, rows = r.withColumn("nonesuch", columns, rows)
	}
	w := &write{request: r.request("POST", r.path(path)), key: fmt.Sprint("w", r.writes)}
	if r.random.OneIn(2) {
		w.header["Idempotency-Key"] = w.key
	} else {
		w.header["Turntable-Producer"], w.header["Turntable-Sequence"] = "p", fmt.Sprint(r.writes)
		w.key = fmt.Sprint("p/", r.writes)
	}
	w.header["Content-Type"] = format
	for w.body = r.encode(format, columns, rows); len(w.body) > maxBody; w.body = r.encode(format, columns, rows) {
		rows = rows[:len(rows)/2]
	}
	w.rows = byID[:len(rows)]
	if len(w.body) < maxBody/2 {
		w.body, w.rejects = r.spoilBody(format, w.body, len(columns))
	}
	if w.rejects != nil {
		w.path += "&bad_rows=divert"
	}
	r.note("%s: %d rows as %s, %d bytes", w.key, len(rows), format, len(w.body))

	switch r.random.IntN(8) {
	case 0:
		var out bytes.Buffer
		z, _ := gzip.NewWriterLevel(&out, gzip.BestSpeed)
		z.Write(w.body)
		z.Close()
		w.header["Content-Encoding"], w.body = "gzip", out.Bytes()
	case 1:
		w.header["Content-Encoding"], w.body = "zstd", zstdEncoder.EncodeAll(w.body, nil)
	}
	return w
}

var zstdEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))

// land sends a write, and notes its version.
func (r *run) land(w *write) error {
	body, _, err := r.send(w.request)
	var receipt struct{ Version uint64 }
	if err == nil {
		err = json.Unmarshal(body, &receipt)
	}
	if err == nil && w.version != 0 && w.version != receipt.Version {
		err = fmt.Errorf("it landed in version %d, and its repeat in %d", w.version, receipt.Version)
	}
	w.version = receipt.Version
	return err
}

// appended adds to the model one version's writes, in their order.
func (r *run) appended(writes ...*write) {
	c := change{version: writes[0].version, history: historyLine{Kind: "append"}}
	if c.version <= r.model.head() {
		r.Fatalf("a write landed in version %d, after version %d was acknowledged", c.version, r.model.head())
	}
	var rows []row
	for _, w := range writes {
		r.producerHasGoneOn = r.producerHasGoneOn || w.header["Turntable-Producer"] != ""
		c.history.Writes = append(c.history.Writes, historyWrite{w.key, len(w.rows), len(w.rejects)})
		for _, record := range w.rejects {
			r.rejects = append(r.rejects, reject{c.version, record})
		}
		for i, values := range w.rows {
			if rows = append(rows, row{version: c.version, values: values, partition: w.partition}); w.removes != nil && w.removes[i] {
				rows[len(rows)-1] = r.keying.removal(c.version, values)
			}
		}
	}
	c.apply = func(s *state) { s.rows = append(s.rows, rows...) }
	if r.keying != nil {
		c.apply = func(s *state) { s.upsert(r.keying, rows) }
	}
	r.model = append(r.model, c)
	r.reached.add("rows", len(rows))
}

func (r *run) write() {
	w := r.newWrite(r.drawRows(maxRowsInAWrite))
	r.must(r.land(w), w.key)
	r.appended(w)
	if w.node = data.Pick(r.random, r.nodes...); r.random.OneIn(8) {
		r.must(r.land(w), "a repeat of ", w.key)
	}
}

// writeAtOnce lets writes race. The history says in which order they landed, and reads must agree.
func (r *run) writeAtOnce() {
	writes := map[string]*write{}
	for range 2 + r.random.IntN(14) {
		w := r.newWrite(r.drawRows(100))
		writes[w.key] = w
	}
	var sending errgroup.Group
	for _, w := range writes {
		sending.Go(func() error { return r.land(w) })
	}
	r.must(sending.Wait())
	for _, line := range r.history(r.nodes[0], fmt.Sprint("?after=", r.model.head())) {
		var together []*write
		for _, listed := range line.Writes {
			if w := writes[listed.Key]; w == nil || w.version != line.Version {
				r.Fatalf("version %d lists %s, which was not acknowledged in it", line.Version, listed.Key)
			}
			together = append(together, writes[listed.Key])
			delete(writes, listed.Key)
		}
		if len(together) > 0 {
			r.appended(together...)
			r.reached.add("writes that shared a version", len(together)-1)
		}
	}
	if len(writes) > 0 {
		r.Fatalf("the history lacks %d acknowledged writes", len(writes))
	}
}

// writeBadRow sends good rows and then a bad one. Later reads show that none of them landed.
func (r *run) writeBadRow() {
	columns, rows, _ := r.drawRows(10_000)
	q := r.request("POST", r.path("/rows"))
	q.body = append(r.random.NDJSON(columns, rows[:min(len(rows), 1+maxBody/100/len(columns)/4)]), r.misnamedRow(columns, rows[0])...)
	var refused refusal
	if _, _, err := r.send(q); !errors.As(err, &refused) || refused.status != 400 {
		r.Fatalf("a write with a misnamed field got %v", err)
	}
}

var emptyRow = regexp.MustCompile(`(?m)^[ \t]*,[, \t]*\r?$`)

// load appends a file with the command. The file is small, so that it becomes one write.
func (r *run) load() {
	longBytes := r.longBytes
	r.longBytes = min(longBytes, 2000)
	columns, rows, byID := r.drawRows(50)
	r.longBytes = longBytes
	format := data.Pick(r.random, "ndjson", "csv", "parquet")
	columns, rows, byID = r.asAnotherFirmware(map[string]string{"ndjson": ndjsonType}[format], false, columns, rows, byID)

	files := map[string][]byte{"ndjson": r.random.NDJSON(columns, rows), "csv": r.random.CSV(columns, rows)}
	var err error
	files["parquet"], err = data.Parquet(columns, rows)
	r.must(err)
	if format == "csv" && emptyRow.Match(files[format]) {
		format = "ndjson" // The command passes over such a row of CSV.
	}
	r.writes++
	path := filepath.Join(r.TempDir(), fmt.Sprint("file", r.writes, ".", format))
	r.must(os.WriteFile(path, files[format], 0o600))
	r.command("load", "--allow-rounding", "--decimal-point", "--mix-with-kafka", "--table", r.table, path)
	line := r.nextChange()
	if len(line.Writes) != 1 {
		r.Fatalf("loading %d rows as %s made %+v", len(rows), format, line)
	}
	r.appended(&write{key: line.Writes[0].Key, rows: byID, version: line.Version})
}

// awaitCheckpoint returns once a checkpoint has followed the last change.
func (r *run) awaitCheckpoint() {
	node := data.Pick(r.random, r.nodes...)
	for deadline := time.Now().Add(patience); r.model.head() > 0; time.Sleep(100 * time.Millisecond) {
		if slices.ContainsFunc(r.history(node, fmt.Sprint("?after=", r.model.head())), func(line historyLine) bool { return line.Kind != "settle" }) {
			return
		}
		if time.Now().After(deadline) {
			r.Fatalf("no checkpoint has followed version %d in %v", r.model.head(), patience)
		}
	}
}

// provokeCompaction makes more files of about one size than docs/reference/storage.md says are left uncompacted.
// The size is kept by shuffling the same rows. Some files have more columns than the others.
func (r *run) provokeCompaction() {
	const files = 14
	columns, rows, byID := r.drawRows(r.valueRoom / files / len(r.model.now().columns))
	r.awaitCheckpoint()
	for range files {
		if r.random.OneIn(files) {
			r.addColumn()
		}
		if r.random.OneIn(files / 2) {
			data.Pick(r.random, r.renameColumn, r.widenColumn, r.dropColumn)()
			columns, rows = r.model.now().answerFor(byID)
		}
		rows, byID = slices.Clone(rows), slices.Clone(byID)
		r.random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j], byID[i], byID[j] = rows[j], rows[i], byID[j], byID[i] })
		w := r.newWrite(columns, rows, byID)
		r.must(r.land(w), w.key)
		r.appended(w)
		r.awaitCheckpoint()
	}
	r.read() // perhaps while the compaction is under way
	node := data.Pick(r.random, r.nodes...)
	for range 30 {
		if len(r.icebergFiles(node).files) < files {
			r.reached.add("data files", 1)
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
}
