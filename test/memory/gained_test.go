package memory

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
	"github.com/turntable-db/turntable/test/model/data"
)

// nesting is a random type around many structs, each of which has the field a.
type nesting struct {
	typ, value string // formats for the struct's type, and for the entries
	isMap      bool
}

func randomNesting(r data.Random) nesting {
	n := nesting{"list<%s>", "[%s]", false}
	if r.OneIn(2) {
		n = nesting{"map<int,%s>", "{%s}", true}
	}
	for range r.IntN(3) {
		outer := data.Pick(r, [2]string{"list<%s>", "[%s]"}, [2]string{"map<string,%s>", `{"k":%s}`}, [2]string{"struct<s:%s>", `{"s":%s}`})
		n.typ, n.value = fmt.Sprintf(outer[0], n.typ), fmt.Sprintf(outer[1], n.value)
	}
	return n
}

// mark is the value of every a, and is in nothing else that a read returns.
const mark = "~"

func (n nesting) row(id, entries int, otherFields string) string {
	all := make([]string, entries)
	for i := range all {
		if all[i] = `{"a":"` + mark + `"` + otherFields + "}"; n.isMap {
			all[i] = fmt.Sprintf(`"%d":%s`, i, all[i])
		}
	}
	return fmt.Sprintf(`{"id":%d,"v":`+n.value+"}\n", id, strings.Join(all, ","))
}

// randomFields returns about as many as a table may have, and a value for each.
func randomFields(r data.Random) (types, values string) {
	for f, width := 0, 0; width < table.MaxColumns-100; f++ {
		field := data.Pick(r, [2]string{"long", "1"}, [2]string{"string", `"x"`}, [2]string{"decimal(30,2)", `"1.50"`}, [2]string{"boolean", "true"},
			[2]string{"list<int>", "[1]"}, [2]string{"map<string,double>", `{"k":1.5}`}, [2]string{"struct<x:date>", `{"x":"2027-01-31"}`})
		parsed, _ := table.ParseType(field[0]) // All are valid.
		types, values, width = fmt.Sprintf("%s,f%d:%s", types, f, field[0]), fmt.Sprintf(`%s,"f%d":%s`, values, f, field[1]), width+1+parsed.Width()
	}
	return types, values
}

// markCounter counts the marks that are written to it.
type markCounter int

func (c *markCounter) Write(b []byte) (int, error) {
	*c += markCounter(bytes.Count(b, []byte(mark)))
	return len(b), nil
}

// stream shows an answer's body to read, without holding it.
func (n node) stream(path, accept string, read func(io.Reader) error) {
	ctx, cancel := context.WithCancel(n.t.Context())
	defer cancel()
	answer, err := n.Caller("node-1", 0).Open(ctx, http.MethodGet, path, "", "Accept", accept)
	if err == nil {
		defer answer.Body.Close()
		if err = fmt.Errorf("status %d", answer.StatusCode); answer.StatusCode == http.StatusOK {
			err = read(answer.Body)
		}
	}
	if err != nil {
		n.t.Errorf("%s as %s: %v", path, accept, err)
	}
}

func expectMarks(want int) func(io.Reader) error {
	return func(body io.Reader) error {
		var got markCounter
		if _, err := io.Copy(&got, body); err != nil || int(got) == want {
			return err
		}
		return fmt.Errorf("it has %d structs, not %d", got, want)
	}
}

// readEveryWay reads the table t, whose row 0 is short.
func (n node) readEveryWay(rows, structs int) {
	const path = "/v1/tables/t/rows"
	n.stream(path, ndjsonType, expectMarks(structs))
	n.stream(path, csvType, expectMarks(structs))
	n.stream(fmt.Sprint(path, "?follow=true&limit=", rows), ndjsonType, expectMarks(structs))
	n.stream(path, arrowType, func(body io.Reader) error {
		batches, err := ipc.NewReader(bufio.NewReader(body))
		if err != nil {
			return err
		}
		got := 0
		for batches.Next() {
			got += int(batches.RecordBatch().NumRows())
		}
		if batches.Err() == nil && got != rows {
			return fmt.Errorf("it has %d rows, not %d", got, rows)
		}
		return batches.Err()
	})
	n.consume(rows, structs)
	var lookups sync.WaitGroup
	for range 16 {
		lookups.Go(func() { n.stream(path+"?where=id.eq.0", ndjsonType, expectMarks(1)) })
	}
	lookups.Wait()
	n.awaitText("GET /iceberg/v1/namespaces/default/tables/t", `"snapshots"`) // Engines wait for the files to be renewed.
}

// consume reads the table t as a topic. A keyed table's topic keeps its deleted rows.
func (n node) consume(rows, structs int) {
	consumer, err := kgo.NewClient(kgo.SeedBrokers(n.Part("node-1").Kafka), kgo.ConsumeTopics("t"), kgo.SASL(plain.Auth{User: "any", Pass: n.Info().Token}.AsMechanism()))
	if err != nil {
		n.t.Fatal(err)
	}
	defer consumer.Close()
	ctx, cancel := context.WithTimeout(n.t.Context(), 2*time.Minute)
	defer cancel()
	for rows > 0 || structs > 0 {
		if ctx.Err() != nil {
			n.t.Fatalf("a consumer lacks %d rows and %d structs", rows, structs)
		}
		consumer.PollFetches(ctx).EachRecord(func(r *kgo.Record) {
			rows, structs = rows-1, structs-bytes.Count(r.Value, []byte(mark))
		})
	}
}

func (n node) awaitText(request, text string) {
	cluster.Eventually(n.t, 2*time.Minute, func() error {
		if status, answer := n.send(request, nil); !bytes.Contains(answer, []byte(text)) {
			return fmt.Errorf("%s got %d without %s: %.300s", request, status, text, answer)
		}
		return nil
	})
}

// Without care, the gained fields of one write's structs would take 250 MB in each reader and each job.
func TestRandomNestedTablesThatGainFields(t *testing.T) {
	const structsInWrite = 30_000
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			// With small files, the few checkpoints are compacted and sorted.
			r, n := data.NewRandom(seed), start(t, 2*time.Second, "TURNTABLE_FILE_BYTES=262144")
			n.enforceMemory()
			shape, keyed := randomNesting(r), seed%2 == 1
			definition := fmt.Sprintf(`"columns":[{"name":"id","type":"long","required":true},{"name":"v","type":"`+shape.typ+`"}]`, "struct<a:string>")
			if keyed {
				definition += `,"key":["id"]`
			}
			n.must("PUT /v1/tables/t", []byte("{"+definition+"}"))
			rows, structs := 0, 0
			write := func(otherFields string, total, each int) {
				body := shape.row(rows, 1, otherFields)
				for rows, structs = rows+1, structs+1+total; total > 0; rows, total = rows+1, total-each {
					body += shape.row(rows, each, otherFields)
				}
				n.must("POST /v1/tables/t/rows", []byte(body))
			}
			write("", structsInWrite, data.Pick(r, 100, 1000, structsInWrite))
			n.awaitCheckpoint("t")
			write("", structsInWrite, data.Pick(r, 1000, structsInWrite))
			types, values := randomFields(r)
			n.must("PATCH /v1/tables/t/columns/v", fmt.Appendf(nil, `{"type":"`+shape.typ+`"}`, "struct<a:string"+types+">"))
			write(values, 2, 2)
			if !keyed {
				n.must("PATCH /v1/tables/t", []byte(`{"sort_by":["id"]}`))
			}
			n.readEveryWay(rows, structs)

			n.must(fmt.Sprint("DELETE /v1/tables/t/rows?where=id.eq.", rows-1), nil)
			n.awaitCheckpoint("t")
			if keyed {
				n.awaitText("GET /v1/tables/t/versions", `"settle"`)
			} else {
				n.awaitText("GET /v1/tables/t", `"unsorted_rows":0`)
			}
			n.readEveryWay(rows-1, structs-2)
		})
	}
}
