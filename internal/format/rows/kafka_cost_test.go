//go:build unix

package rows_test

import (
	"bytes"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// BenchmarkKafkaColumns takes writes of 20 records without the Kafka columns, with no keys or headers in them, and with a key and a header each.
func BenchmarkKafkaColumns(b *testing.B) {
	const writes, each = 2000, 20
	s, random := schemaOf(b, scanColumns), rand.New(rand.NewPCG(1, 2))
	values, bare, keyed := make([][][]byte, writes), make([]rows.KafkaRecord, writes*each), make([]rows.KafkaRecord, writes*each)
	for w := range values {
		values[w] = slices.Collect(bytes.Lines([]byte(scans(w, each))))
	}
	for i := range bare {
		bare[i].Timestamp = 1.8e12 + int64(i/3)
		keyed[i] = rows.KafkaRecord{
			Timestamp: bare[i].Timestamp, Key: strconv.AppendInt([]byte("parcel-"), int64(math.Pow(1e7, random.Float64())), 10),
			Headers: []rows.Header{{Key: []byte("trace"), Value: strconv.AppendUint(nil, random.Uint64(), 16)}},
		}
	}
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	for _, kind := range []struct {
		name   string
		rest   []rows.KafkaRecord
		stored table.Schema
	}{{"without", nil, s}, {"bare", bare, s.WithKafka()}, {"keyed", keyed, s.WithKafka()}} {
		files := make([]rows.File, writes)
		parse := func() (size int64) {
			for w := range files {
				r := rows.NewRecords(s)
				if kind.rest != nil {
					r.KeepKafka(table.PartitionNumbered(int32(w % 16)))
				}
				for i, value := range values[w] {
					if kind.rest != nil {
						r.Begin(&kind.rest[w*each+i])
					}
					must(r.JSON(value))
				}
				f, err := r.File()
				must(err)
				files[w], size = f, size+int64(len(f.Bytes))
			}
			return size
		}
		checkpoint := func() int64 {
			m := rows.NewCompactor(kind.stored, io.Discard, 0, writes*each)
			for w, f := range files {
				must(m.AddFile(rows.Place{Version: uint64(w + 1), FirstRow: table.RowID(w * each)}, f.Bytes))
			}
			f, err := m.Close()
			must(err)
			return f.Size
		}
		parse()
		b.Run(kind.name+"/parse", func(b *testing.B) { perWrite(b, writes, parse) })
		b.Run(kind.name+"/checkpoint", func(b *testing.B) { perWrite(b, writes, checkpoint) })
	}
}
