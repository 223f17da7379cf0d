package rows_test

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

func fromKafka(s table.Schema) *rows.Records {
	r := rows.NewRecords(s, rows.Divert("t", time.Time{}))
	r.SplitLines = true
	r.KeepKafka(table.PartitionNumbered(7))
	return r
}

// fileOfRecords gives each value the same rest.
func fileOfRecords(t *testing.T, s table.Schema, rest rows.KafkaRecord, values ...string) rows.File {
	t.Helper()
	r := fromKafka(s)
	for _, value := range values {
		r.Begin(&rest)
		if err := r.JSON([]byte(value)); err != nil {
			t.Fatal(err)
		}
	}
	f, err := r.File()
	if err != nil {
		t.Fatal(err)
	}
	return f
}

// expectStored checks some columns of a write's file, and of the data file that a checkpoint makes of it.
func expectStored(t *testing.T, s table.Schema, file rows.File, shown table.Schema, want ...string) {
	t.Helper()
	var out bytes.Buffer
	m := rows.NewCompactor(s.WithKafka(), &out, 0, 0)
	if err := m.AddFile(at(1), file.Bytes); err != nil {
		t.Fatal(err)
	}
	f, err := m.Close()
	if err != nil || !f.HasKafka() {
		t.Fatal(f, err)
	}
	for _, got := range []string{picked(t, shown, nil, file.Bytes, 1), picked(t, shown, &f, out.Bytes(), 1)} {
		if got = strings.ReplaceAll(got, "_turntable_", ""); got != strings.Join(want, "\n")+"\n" {
			t.Errorf("got\n%.2000s\nwant %.2000q", got, want)
		}
	}
}

func TestEachRowAndRejectKnowsItsRecordsPlace(t *testing.T) {
	s, shift := schemaOf(t, "n:long"), table.KafkaSchema[table.KafkaShift]
	f := fileOfRecords(t, s, rows.KafkaRecord{}, `{"n":0}`, "1", "{\"n\":2}\n{\"n\":\"x\"}\n{\"n\":2}\n{}", `{"n":3}`, `{"n":4,"_turntable_key":""}`)
	if f.Partition.Number() != 7 {
		t.Errorf("the partition is %d", f.Partition.Number())
	}
	expectStored(t, s, f, table.Schema{s[0], shift}, `{"n":0,"shift":null}`, `{"n":2,"shift":1}`, `{"n":2,"shift":null}`, `{"n":null,"shift":-1}`, `{"n":3,"shift":-1}`)
	expectStored(t, table.RejectSchema, f, table.Schema{table.RejectSchema[0], shift}, `{"token":"t","shift":1}`, `{"token":"t","shift":1}`, `{"token":"t","shift":2}`)
	for _, content := range []table.Schema{s, table.RejectSchema} {
		if err := rows.NewCompactor(content, new(bytes.Buffer), 0, 0).AddFile(at(1), f.Bytes); err == nil {
			t.Error("a compaction has dropped the Kafka columns")
		}
	}
}

func TestOddRecordsKeepWhatTheyHad(t *testing.T) {
	s := schemaOf(t, "at:timestamptz")
	r := fromKafka(s)
	for i, rest := range []rows.KafkaRecord{
		{Timestamp: -1},
		{Key: []byte{}, Timestamp: math.MaxInt64, Headers: []rows.Header{{Key: []byte("a\xff")}, {Value: []byte{}}}},
		{Key: []byte{0xff}, Timestamp: 1.8e15},
		{Timestamp: -2},
	} {
		if r.Begin(&rest); i == 1 {
			r.SetFrame([]byte{0, 0, 0, 0, 9})
		}
		if err := r.Slot(0).Time(time.Unix(0, int64(i%2*5+1000))); err != nil || r.EndRow() != nil {
			t.Fatal(err)
		}
	}
	f, _ := r.File()
	const row = `{"at":"1970-01-01T00:00:00.000001Z","key":%s,"headers":[%s],"timestamp":%s,"partition":7,"shift":null,"frame":%s,"raw_timestamp":%s,"nanoseconds":%s}`
	expectStored(t, s, f, s.WithKafka(),
		fmt.Sprintf(row, "null", "", "null", "null", "-1", "null"),
		fmt.Sprintf(row, `""`, "{\"key\":\"a\uFFFD\",\"value\":null},"+`{"key":"","value":""}`, "null", `"AAAAAAk="`, "9223372036854775807", `"xf7//weCwv0HAQU="`),
		fmt.Sprintf(row, `"/w=="`, "", "null", "null", "1800000000000000", "null"),
		fmt.Sprintf(row, "null", "", `"1969-12-31T23:59:59.998000Z"`, "null", "null", `"AQU="`))
}

func TestTheWidestTableHasRoomForTheKafkaColumns(t *testing.T) {
	var columns, fields []string
	for c := range table.MaxColumns {
		columns, fields = append(columns, fmt.Sprint("c", c, ":int")), append(fields, fmt.Sprintf(`"c%d":1`, c))
	}
	s := schemaOf(t, strings.Join(columns, " "))
	const count = 250 // several blocks
	values := strings.Fields(strings.Repeat("{"+strings.Join(fields, ",")+"} ", count))
	f := fileOfRecords(t, s, rows.KafkaRecord{Key: []byte("k")}, values...)
	expectStored(t, s, f, table.KafkaSchema[:1], strings.Fields(strings.Repeat(`{"key":"aw=="} `, count))...)
}

func TestALongKeyIsNotRepeatedWithoutBound(t *testing.T) {
	f := fileOfRecords(t, schemaOf(t, "n:long"), rows.KafkaRecord{Key: make([]byte, 100<<10)}, "{}\n{}", strings.Repeat("{}\n", 1000), "{}")
	if f.Rows != 3 || f.Rejects != 1 || f.ExtraLines != 1 {
		t.Errorf("%d rows, %d rejects and %d extra lines", f.Rows, f.Rejects, f.ExtraLines)
	}
}

func TestTheKafkaColumnsKeepTheirFieldIDs(t *testing.T) {
	var got string
	for _, c := range table.KafkaSchema.Leaves() {
		if got += fmt.Sprint(c.ID%100, " ", c.Name, " ", c.Type, ", "); !c.ID.IsKafka() {
			t.Errorf("%s has the id %d", c.Name, c.ID)
		}
	}
	const want = "60 _turntable_key binary, 69 key string, 70 value binary, 62 _turntable_timestamp timestamptz, 63 _turntable_partition int, " +
		"64 _turntable_shift long, 65 _turntable_frame binary, 66 _turntable_raw_timestamp long, 67 _turntable_nanoseconds binary, "
	if got != want {
		t.Errorf("they are %s", got)
	}
}
