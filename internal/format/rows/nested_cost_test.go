//go:build unix

package rows_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/compress"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// BenchmarkNested takes the same twelve values, flat and nested, through each stage, in writes of 20 rows.
func BenchmarkNested(b *testing.B) {
	for _, shape := range []struct{ name, columns, row string }{
		{"flat", "id=long street=string zip=string lat=double lon=double tag1=string tag2=string sku1=string n1=int sku2=string n2=int fuel=double",
			`{"id":%d,"street":"Street %d","zip":"%d","lat":52.%d,"lon":13.%d,"tag1":"t%d","tag2":"t%d","sku1":"S%d","n1":%d,"sku2":"S%d","n2":%d,"fuel":0.%d}`},
		{"nested", "id=long address=struct<street:string,zip:string,geo:struct<lat:double,lon:double>> tags=list<string> items=list<struct<sku:string,n:int>> rates=map<string,double>",
			`{"id":%d,"address":{"street":"Street %d","zip":"%d","geo":{"lat":52.%d,"lon":13.%d}},"tags":["t%d","t%d"],"items":[{"sku":"S%d","n":%d},{"sku":"S%d","n":%d}],"rates":{"fuel":0.%d}}`},
	} {
		b.Run(shape.name, func(b *testing.B) { benchmarkStages(b, columnsOf(b, strings.Fields(shape.columns)...), shape.row+"\n") })
	}
}

func benchmarkStages(b *testing.B, s table.Schema, row string) {
	const writes, each = 1000, 20
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	n := rand.New(rand.NewPCG(1, 2)).IntN
	bodies, files, places := make([][]byte, writes), make([][]byte, writes), make([]rows.Place, writes)
	for w := range bodies {
		for i := range each {
			bodies[w] = fmt.Appendf(bodies[w], row, w*each+i, n(100_000), 10_000+n(900), n(10_000), n(10_000), n(9), n(9), n(5000), n(9), n(5000), n(9), n(99))
		}
		places[w] = rows.Place{Version: uint64(w + 1), FirstRow: table.RowID(w * each)}
	}
	parse := func() (size int64) {
		for w, body := range bodies {
			f, err := rows.FromNDJSON(s, body)
			must(err)
			files[w], size = f.Bytes, size+int64(len(f.Bytes))
		}
		return size
	}
	var out bytes.Buffer
	var made table.DataFile
	checkpoint := func() int64 {
		out.Reset()
		m := rows.NewCompactor(s, &out, 0, writes*each)
		for w, file := range files {
			must(m.AddFile(places[w], file))
		}
		f, err := m.Close()
		must(err)
		made = f
		return f.Size
	}
	parse()
	checkpoint()
	all, err := rows.NewSelection(s, nil, nil)
	must(err)
	var text []byte
	reader, groups := all.Reader(0, writes), groupsOf(b, made, out.Bytes())
	spell := func(batch *rows.Batch) error { text = batch.AppendNDJSON(text[:0]); return nil }
	arrays, err := pqarrow.ReadTable(b.Context(), bytes.NewReader(out.Bytes()), nil, pqarrow.ArrowReadProperties{}, memory.DefaultAllocator)
	must(err)
	stage := func(name string, run func() int64) { b.Run(name, func(b *testing.B) { perWrite(b, writes, run) }) }
	stage("parse", parse)
	stage("checkpoint", checkpoint)
	stage("read writes", func() int64 { must(reader.FromFiles(places, files, spell)); return 0 })
	stage("read file", func() int64 {
		for _, g := range groups {
			must(reader.FromGroup(&g, cut(out.Bytes(), g.Chunks...), spell))
		}
		return 0
	})
	// What Arrow's library takes for the part of those stages that it could do.
	stage("pqarrow writes", func() int64 {
		properties := parquet.NewWriterProperties(parquet.WithCompression(compress.Codecs.Zstd), parquet.WithCompressionLevel(1))
		must(pqarrow.WriteTable(arrays, io.Discard, writes*each, properties, pqarrow.DefaultWriterProps()))
		return 0
	})
	stage("pqarrow reads", func() int64 {
		_, err := pqarrow.ReadTable(b.Context(), bytes.NewReader(out.Bytes()), nil, pqarrow.ArrowReadProperties{}, memory.DefaultAllocator)
		must(err)
		return 0
	})
}
