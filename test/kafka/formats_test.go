package kafka

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

var formats = []string{"AVRO", "PROTOBUF", "JSON", "plain"}

// scanSchema has id/10 fields, which are numbers and strings by turns, in the format that the id's last digit picks.
func scanSchema(id int) (format, text string) {
	format = formats[id%10]
	var fields []string
	for i := range id / 10 {
		fields = append(fields, map[string]string{
			"AVRO":     fmt.Sprintf(`{"name":"field_%d","type":%q}`, i, []string{"long", "string"}[i%2]),
			"PROTOBUF": fmt.Sprintf("%s field_%d = %d;", []string{"int64", "string"}[i%2], i, i+1),
			"JSON":     fmt.Sprintf(`"field_%d":{"type":%q}`, i, []string{"integer", "string"}[i%2]),
		}[format])
	}
	return format, map[string]string{
		"AVRO":     `{"type":"record","name":"Scan","fields":[` + strings.Join(fields, ",") + "]}",
		"PROTOBUF": `syntax = "proto3"; message Scan {` + strings.Join(fields, "") + "}",
		"JSON":     `{"properties":{` + strings.Join(fields, ",") + "}}",
	}[format]
}

// scan returns a new record. Every other string is unique, and a few of the rest are far commoner than the others.
func scan(format, fields int) []byte {
	record := append(make([]byte, 0, 24*fields), frame(fields*10+format)...)
	if formats[format] == "plain" {
		record = record[:0]
	} else if formats[format] == "PROTOBUF" {
		record = append(record, 0) // the first message
	}
	for i := range fields {
		n, text := rand.Int64N(100_000), strconv.AppendInt(append(make([]byte, 0, 32), "depot "...), int64(rand.ExpFloat64()*20), 10)
		if i%4 == 1 {
			text = strconv.AppendInt(text[:0], rand.Int64N(1e18), 10)
		}
		switch number := i%2 == 0; {
		case formats[format] == "AVRO" && number:
			record = binary.AppendVarint(record, n)
		case formats[format] == "AVRO":
			record = append(binary.AppendVarint(record, int64(len(text))), text...)
		case formats[format] == "PROTOBUF" && number:
			record = protowire.AppendVarint(protowire.AppendTag(record, protowire.Number(i+1), protowire.VarintType), uint64(n))
		case formats[format] == "PROTOBUF":
			record = protowire.AppendBytes(protowire.AppendTag(record, protowire.Number(i+1), protowire.BytesType), text)
		default:
			record = append(strconv.AppendInt(append(append(record, "{,"[min(i, 1)]), `"field_`...), int64(i), 10), `":`...)
			if number {
				record = strconv.AppendInt(record, n, 10)
			} else {
				record = append(append(append(record, '"'), text...), '"')
			}
			if i == fields-1 {
				record = append(record, '}')
			}
		}
	}
	return record
}

// BenchmarkFormats has eight idempotent producers send to one table as fast as three nodes of four cores take it, on S3's latency. It needs 24 cores.
func BenchmarkFormats(b *testing.B) {
	const producers = 8
	c := cluster.Start(b, up.Config{
		Nodes: 3, NodeCores: 4, CatalogMembers: 3, StoreProfile: "s3", CatalogLatency: 5 * time.Millisecond, PeerLatency: time.Millisecond,
		Env: []string{mockRegistry(b, scanSchema)},
	})
	cpu := func() (seconds float64) {
		for _, node := range c.Info().Role(up.RoleNode) {
			seconds += c.Metric(node.Name, "process_cpu_seconds_total")
		}
		return seconds
	}
	admin, tables := c.Caller("node-1", patience), 0
	for _, shape := range []struct {
		fields int
		keyed  string
	}{{10, ""}, {10, "-keyed"}, {100, ""}} {
		for format, name := range formats {
			fields := shape.fields
			b.Run(fmt.Sprint(name, "/", fields, shape.keyed), func(b *testing.B) {
				tables++
				topic, each := fmt.Sprint("t", tables), b.N*10/fields/producers
				admin.Expect(b, http.StatusCreated, "PUT", "/v1/topics/"+topic, `{"table": "`+topic+`", "evolve": true}`)
				if err := newProducer(b, c).ProduceSync(b.Context(), &kgo.Record{Topic: topic, Value: scan(0, fields)}).FirstErr(); err != nil {
					b.Fatal(err)
				}
				began, spent := time.Now(), cpu()
				var sending sync.WaitGroup
				for range producers {
					p := newProducer(b, c, kgo.ProducerBatchCompression(kgo.NoCompression()), kgo.MaxBufferedRecords(1<<20), kgo.MaxBufferedBytes(10<<20))
					sending.Go(func() {
						for n := range each {
							r := &kgo.Record{Topic: topic, Partition: int32(n % 16), Value: scan(format, fields)}
							if shape.keyed != "" { // A few keys are far busier than the rest, and each header is new.
								r.Key = strconv.AppendInt([]byte("parcel-"), int64(math.Pow(1e7, rand.Float64())), 10)
								r.Headers = []kgo.RecordHeader{{Key: "trace", Value: strconv.AppendUint(nil, rand.Uint64(), 16)}}
							}
							p.Produce(b.Context(), r, nil)
						}
						p.Flush(b.Context())
					})
				}
				sending.Wait()
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(each*producers)/time.Since(began).Seconds(), "records/s")
				b.ReportMetric((cpu()-spent)*1e6/float64(max(each*producers, 1)), "node-µs/record")
				var table struct{ Rows int }
				if json.Unmarshal([]byte(admin.Expect(b, http.StatusOK, "GET", "/v1/tables/"+topic, "").Body), &table); table.Rows != each*producers+1 {
					b.Fatalf("the table has %d rows for %d records", table.Rows, each*producers+1)
				}
				admin.Expect(b, http.StatusNoContent, "DELETE", "/v1/tables/"+topic, "") // or its maintenance would count for the next
			})
		}
	}
}
