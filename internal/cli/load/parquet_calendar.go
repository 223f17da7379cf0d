package load

import (
	"fmt"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// Spark 2 counts old days by the Julian calendar, and so does a later Spark in its LEGACY mode: 0001-01-01 is stored
// as what Parquet calls 0000-12-30. Only a note in the footer says so. An old time also has the offset that Java
// then gave the writer's zone, which the file need not name. So such values are refused, from the same days on as in Spark.
var (
	firstSureDate = time.Date(1582, time.October, 15, 0, 0, 0, 0, time.UTC)
	firstSureTime = time.Date(1900, time.January, 1, 0, 0, 0, 0, time.UTC)
)

const julianAdvice = "is so old that Spark has stored it by the Julian calendar, and it would be read as another day. " +
	"Write the file again with spark.sql.parquet.datetimeRebaseModeInWrite and int96RebaseModeInWrite set to CORRECTED"

// julianTest returns nil if a file can have no such values in a column of type t.
func julianTest(file *parquet.File, t parquet.Type) func(parquet.Value) bool {
	note, major, minor := "org.apache.spark.legacyDateTime", 0, 0
	version, fromSpark := file.Lookup("org.apache.spark.version")
	_, _ = fmt.Sscanf(version, "%d.%d", &major, &minor) // One that can't be read counts as old.
	old := major < 3
	if t.Kind() == parquet.Int96 {
		note, old = "org.apache.spark.legacyINT96", old || major == 3 && minor == 0
	}
	if _, noted := file.Lookup(note); !noted && (!fromSpark || !old) {
		return nil
	}
	if t.Kind() == parquet.Int96 {
		return func(v parquet.Value) bool { return int96Micros(v) < firstSureTime.UnixMicro() }
	}
	if t.LogicalType() == nil {
		return nil
	}
	switch l := t.LogicalType().Value.(type) {
	case *format.DateType:
		return func(v parquet.Value) bool { return int64(v.Int32())*24*60*60 < firstSureDate.Unix() }
	case *format.TimestampType:
		first := firstSureTime.UnixMicro()
		if _, millis := l.Unit.Value.(*format.MilliSeconds); millis {
			first = firstSureTime.UnixMilli()
		}
		if l.IsAdjustedToUTC { // Spark never shifts a time without a zone.
			return func(v parquet.Value) bool { return v.Int64() < first }
		}
	}
	return nil
}

func (f *parquetFile) checkCalendar(row parquet.Row) error {
	for i, v := range row {
		if c := &f.columns[i]; c.isJulian != nil && !v.IsNull() && c.isJulian(v) {
			return fmt.Errorf("row %d: the value of column %q %s", f.rows+1, c.name, julianAdvice)
		}
	}
	return nil
}
