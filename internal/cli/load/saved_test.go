package load

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/compress"
	"github.com/apache/arrow-go/v18/parquet/file"
	"github.com/apache/arrow-go/v18/parquet/schema"
	"golang.org/x/text/encoding/charmap"

	"github.com/turntable-db/turntable/client"
)

// asSent returns a new table's types and its first write, or else the error.
func asSent(t *testing.T, name, text string, d Dialect) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	l := Loader{Dialect: d, Inferring: func(string) {}}
	columns, err := l.Infer(t.Context(), []string{path})
	if err != nil {
		return err.Error()
	}
	d.table = client.Table{Columns: columns}
	in, err := openFile(path, d)
	if err != nil {
		t.Fatalf("%q stops only once its table is there: %v", text, err)
	}
	defer func() { _ = in.close() }()
	b, err := in.next()
	if err == nil {
		b, err = in.prepare(b, l.exactIn(d.table))
	}
	if err != nil {
		t.Fatalf("%q stops only once its table is there: %v", text, err)
	}
	var types string
	for _, c := range columns {
		types += c.Type + " "
	}
	return types + string(b.body) + "$"
}

func TestTextAsPeopleSaveIt(t *testing.T) {
	none := Dialect{}
	labelled := func(labels ...string) (d Dialect) {
		if err := d.SetTotalLabels(labels); err != nil {
			t.Fatal(err)
		}
		return d
	}
	for _, c := range []struct {
		Dialect
		text, want string
	}{
		{none, "a, b\nx, y\nz,\"p, q\"\nw, \"r, s\"\n", "a,b\nx,y\nz,\"p, q\"\nw,\"r, s\"\n$"},
		{none, "a, b, c\nx, y,\"p \"\"q\"\"\"\n", "a,b,c\nx,y,\"p \"\"q\"\"\"\n$"},
		{none, "// exported today\n[\n {\"a\": 1}]\n", "below a comment"},
		{none, "a | b\nx | 1\n", "string long a,b\nx,1\n$"},
		{none, "Report, January\n\nto;n\nAl;1\nBo;2\n", "string long to,n\nAl,1\nBo,2\n$"},
		{none, "# Source: x\nto,by\nAl,Bo\n", "string string to,by\nAl,Bo\n$"},
		{none, "name\nSmith, Anna\nJones, Bob\n", "line 2: it has 2 fields"},
		{none, "sep=;\nTitle\n\na;b\n1;2\n3;4\n;\n5\n", "line 8: it has 1 fields"},
		{none, "n,\n1,\n,\n2,\n", "long n\n1\n2\n$"},
		{none, "a,b\n1,2,\n3,4,\n", "a,b\n1,2\n3,4\n$"},
		{none, "to;weight, kg\nAl;1,5\n", "--delimiter"},
		{none, "\xff\xfea\x00\n\x00\xe9\x00\n\x00", "a\né\n$"},
		{none, "a\n\xe9\n", "--encoding"},
		{none, "\ufeffa\n\xe9\n", "--encoding"},
		{Dialect{Encoding: charmap.Windows1252}, "a\n\xe9\n", "a\né\n$"},

		{none, "kg\n1.125\n2.500\n", "double kg\n1.125\n2.500\n$"},
		{none, "g\n1.200\n80\n", "--decimal-comma"},
		{none, "g\n\"1,200.5\"\n80\n", "Give --decimal-point"},
		{none, "g\n(5)\n80\n", `"(5)"`},
		{none, "g\n1.5\n-inf\n80\n", "--null '-inf'"},
		{none, "until\n2027-01-31\ninfinity\n", "--null 'infinity'"},
		{none, "car\nFord\nInfinity\n", "string car\nFord\nInfinity\n$"},
		{none, "g\n\u22125\n 80 \n", "long g\n-5\n80\n$"},
		{Dialect{DecimalPoint: true}, "g\n\"1,200\"\n80\n", "long g\n1200\n80\n$"},
		{Dialect{DecimalComma: true}, "g;s\n1\u00a0234,5;1,5\n-1.200;x\n", "double string g,s\n1234.5,\"1,5\"\n-1200,x\n$"},
		{Dialect{DecimalComma: true}, "g\n1.200\n14.5\n", "line 3: column \"g\" has 14.5"},

		{none, "d,v\n2027/1/31,1.2.10\n1 Feb 2027,1.2.11\n", "date string d,v\n2027-01-31,1.2.10\n2027-02-01,1.2.11\n$"},
		{none, "d\n1/31/27\n", "Give --month-first"},
		{Dialect{MonthFirst: true}, "d\n1/2/27 12:05 AM\n1/2/2027 1:05:09 PM\n", "timestamp d\n2027-01-02T00:05:00\n2027-01-02T13:05:09\n$"},

		{none, "P1,Leeds\nP2,York\n", "--no-header"},
		{none, "a,b\nx,y\na,b\nz,w\n", "comes again"},
		{none, "to,w\n,kg\nAl,1\nBo,2\n", "units"},
		{Dialect{NoHeader: true}, "1,x\n2\n", "line 2: it has 1 fields"},

		{none, "to,n\nAl,5\nBo,7\nTotal,9\n", "Total,9\n$"},
		{none, "to,n\nAl,1\nBo,2\n,3\n", ",3\n$"},
		{none, "to,n\nAl,5\nBo,7\nTotal,12\n", "line 4: \"Total,12\""},
		{none, "to,n\nAl,5\nBo,7\nCy,8\n,20\n", "--skip-totals"},
		{Dialect{SkipTotals: true}, "id,n\n1,5\n2,7\nSumme,12\n", "long long id,n\n1,5\n2,7\n\n$"},
		{labelled("* Total"), "to,n\nAl,5\nBo,7\n2027 Total,12\n", "Bo,7\n\n$"},
		{Dialect{SkipTotals: true}, "to,n,a,b\nAl,5,1 kg,0:10\nBo,7,2 kg,0:20\nTotal,12,3 kg,0:30\n", "0:20\n\n$"},
		{Dialect{SkipTotals: true}, "to,n,a,b\nAl,5,1 kg,0:10\nTotal,5,3 kg,0:30\n", "0:30\n$"},
		{none, "to,n\r\r\nAl,5\r\r\nBo,7\r\r\n\r\r\nPrinted on Monday,\r\r\n", "looks like a note"},
		{Dialect{KeepTotals: true}, "to,n\nAl,5\nBo,7\nTotal,12\n", "Total,12\n$"},
		{none, "to,by,n\nAl,x,5\nBo,y,7\nall,Total,12\n", "--skip-totals"},
		{none, "to,fee\nAl,$5.10\nBo,$7.00\nTotal,$12.10\n", "--skip-totals"},
		{Dialect{SkipTotals: true}, "to,by,n\nAl,x,5\nTotal Logistics,,7\n", "is no sum"},
		{Dialect{SkipTotals: true}, "to,kg,n\nAl,1,5\nTotal Logistics,,7\n", "Total Logistics,,7\n$"},
		{Dialect{SkipTotals: true}, "to,n\nAl,5\nTotal Logistics,5\n", "may be a row"},
		{Dialect{SkipTotals: true}, "to,n\nAl,5\nBo,7\nTotal Logistics,12\n", "--total-label"},
		{Dialect{SkipTotals: true}, "to,n\nAl,5\nBo,7\nColgate Total,12\n", "--total-label"},
		{Dialect{SkipTotals: true}, "to,by,n\nAl,x,5\nBo,y,7\nTotal Logistics,,12\n", "--total-label"},
		{Dialect{SkipTotals: true}, "to,by,n\nAl,x,5\nBo,y,7\nCy,z,8\nDi,,20\n", "--total-label"},
		{Dialect{SkipTotals: true}, "to,n\nAl,5\nBo,7\nCy,8\n,20\n", "Cy,8\n\n$"},
		{labelled("Total Leeds"), "to,n\nAl,5\nBo,7\nTotal Leeds,12\nCy,1\nDi,2\nTotal Logistics,3\n", "line 7: \"Total Logistics,3\" may be a row"},
		{labelled("a.c", "All (*)"), "to,n\nabc,5\n\"All (2, \"\"x\"\")\",9\nBo,7\nTotal,12\n", "abc,5\n\nBo,7\n\n$"},
		{labelled("Total Leeds"), "to,n\nAl,5\nBo,7\nTotal Leeds,12\n", "Bo,7\n\n$"},
		{labelled("Total Leeds"), "to\nAl\nTotal Leeds\nBo\n", "file of one column"},
		{none, "to,by,n\nAl,x,5\nBo,y,7\nTotal weight,,13\n", "is no sum"},
		{labelled("Total weight"), "to,by,n\nAl,x,520\nBo,y,713\nTotal weight,,1234\n", "Bo,y,713\n\n$"},
		{labelled("Total *"), "to,by,n\nAl,,5\nTotal A,,5\nBo,y,7\nTotal B,,7\nCy,z,2\nTotal C,,2\nTotal B and C,,9\n", "Cy,z,2\n\n\n$"},
		{labelled("Total A"), "to,by,n\nAl,x,5\nTotal A,,5\nBo,y,7\nTotal B,,70\n", "is no sum"},
		{Dialect{SkipTotals: true}, "bay,to,by\nA1,Hull,x\n7,York,y\n9,Ely,z\n3,Bath,\n", "3,Bath,\n$"},

		{none, "at\n2027-01-05 9:00-11:30\n", "string at\n2027-01-05 9:00-11:30\n$"},
		{none, "at\n2027-01-05 13:00-17:00\n", "a second time"},
		{none, "at\n2027/01/05 9:00-11:30\n", "a second time"},
		{none, "at\n2027-01-05T08:00-05:00\n2027-01-05 08:00:00-05\n", "timestamptz at"},

		{none, "to,n\nAl,5\nBo,7\nEnd of report,\n", "line 4"},
		{none, "to\tby\tn\nAl\tx\t1\nBo\t\"\t2\nCy\t\"\t3\n", `line 3: column "by" seems to have ditto marks`},
		{none, "n,by\r\n1,x\r\n2,\"\r\n3,y\r\n4,\"\r\n", "ditto marks"},
		{none, "to\tsize\tn\nAl\t\"big\t1\nBo\tx\t2\nCy\t5\"\t3\n", "inch marks"},
		{none, "n\tby\n1\t\"a\nb\"\n2\t\"a\tb\nc\"\n", "2,\"a\tb\nc\"\n$"},
		{none, "n,to\n1,\"1 High St\nLeeds, UK\"\n", "UK\"\n$"},
		{none, "n,by\r1,x\r2,\"\r3,y\r4,\"\r", "ditto marks"},
		{none, "n,by\r\r\n1,x\r\r\n2,\"\r\r\n3,y\r\r\n4,\"\r\r\n", "ditto marks"},
		{none, "n, by\n1, x\n2, \"\n3, y\n4, \"\n", "ditto marks"},
		{none, "by;n\nx;1\n\";2\n\";3\n", "ditto marks"},
		{none, "n,by\n1,x\n2,\"\nAl, Bo\n\"\n3,\"a,\nb\"\n", "3,\"a,\nb\"\n$"},
		{Dialect{KeepTotals: true}, "n,by\n1,x\n2,\"\n3,\"\n", "--multiline"},
		{Dialect{Multiline: true}, "n,by\n1,x\n2,\"\n3,\"\n", "2,\"\n3,\"\n$"},
		{none, "to,n\nAl,5\nBo,7\n\ndepot,vans\nYork,2\n", "another table"},
		{none, "to,n\nAl,5\n\nBo,\nNew York,\n", "New York,\n$"},
		{none, "\"a\";\"b\"\nx;1\n\ufeff\"a\";\"b\"\nz;2\n", "joined"},
		{none, "at\n2027-01-05 8:15 PM +0100\n2027-01-05 08:15:00 UTC\n", "timestamptz at\n2027-01-05T20:15:00+0100\n2027-01-05T08:15:00Z\n$"},
		{none, "\xff\xfea\x00\n\x00\xfd\xff\n\x00", "a\n\ufffd\n$"},
		{Dialect{Encoding: charmap.Windows1252}, "a\nx\n\x81\n", "line 3 has bytes"},
		{Dialect{DecimalComma: true}, "to;kg\nAl;2,500\n", "Al,2.5000\n$"},

		{none, "{\"n\":1}\r{\"n\":2}\r", "long {\"n\":1}\n{\"n\":2}\n$"},
		{none, `[{"n":1}] [] [{"n":2}]`, "long {\"n\":1}\n{\"n\":2}\n$"},
		{none, `[{"n":1}`, "no end"},
	} {
		if got := asSent(t, "f", c.text, c.Dialect); !strings.Contains(got, c.want) {
			t.Errorf("%q: got %q, want %q", c.text, got, c.want)
		}
	}
	for text, want := range map[string]string{"a;b\n1;2\n": "long long a,b\n1,2\n$", "a\nx,y\n": "string a\n\"x,y\"\n$"} {
		if got := asSent(t, "f.tsv", text, none); got != want {
			t.Errorf("%q: got %q", text, got)
		}
	}
}

func TestPagesInTheOlderLZ4OrWithoutValuesAreRead(t *testing.T) {
	var out bytes.Buffer
	root := schema.MustGroup(schema.NewGroupNode("t", parquet.Repetitions.Required, schema.FieldList{schema.NewInt64Node("n", parquet.Repetitions.Required, -1)}, -1))
	w := file.NewParquetWriter(&out, root, file.WithWriterProps(parquet.NewWriterProperties(
		parquet.WithCompression(compress.Codecs.Lz4), parquet.WithDictionaryDefault(false))))
	group, _ := w.AppendRowGroupChecked()
	column, _ := group.NextColumn()
	longs, _ := column.(*file.Int64ColumnChunkWriter)
	plain, levels := parquet.Encodings.Plain, parquet.Encodings.RLE
	if err := longs.WriteDataPage(file.NewDataPageV1(memory.NewBufferBytes([]byte{0}), 0, plain, levels, levels, 0)); err != nil {
		t.Fatal(err)
	}
	if _, err := longs.WriteBatch([]int64{7, 8}, nil, nil); err != nil || w.Close() != nil {
		t.Fatal("the file could not be written:", err)
	}
	if got := asNodeReads(t, "n:long", parquetBatches(t, out.Bytes(), "n:long")[0]); got != "{\"n\":7}\n{\"n\":8}\n" {
		t.Errorf("got %s", got)
	}
}

func TestHadoopsFramesAndPagesOfNoBytesAreDecoded(t *testing.T) {
	lz4, _ := compress.GetCodec(compress.Codecs.Lz4)
	text := bytes.Repeat([]byte("abc"), 100)
	block := lz4.Encode(make([]byte, 1000), text)
	frame := append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(text))), uint32(len(block))), block...)
	if got, err := compress.Decode(lz4, make([]byte, 2*len(text)), bytes.Repeat(frame, 2)); !bytes.Equal(got, bytes.Repeat(text, 2)) {
		t.Errorf("got %q, %v", got, err)
	}
	snappy, _ := compress.GetCodec(compress.Codecs.Snappy)
	if _, err := compress.Decode(snappy, nil, nil); err != nil {
		t.Error(err)
	}
}
