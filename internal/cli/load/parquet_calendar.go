package load

import (
	"fmt"
	"time"

	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/schema"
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
func (f *footer) julianTest(t *schema.PrimitiveNode) func(value) bool {
	note, major, minor := "org.apache.spark.legacyDateTime", 0, 0
	version, fromSpark := f.notes["org.apache.spark.version"]
	_, _ = fmt.Sscanf(version, "%d.%d", &major, &minor) // One that can't be read counts as old.
	old := major < 3
	if t.PhysicalType() == parquet.Types.Int96 {
		note, old = "org.apache.spark.legacyINT96", old || major == 3 && minor == 0
	}
	if _, noted := f.notes[note]; !noted && (!fromSpark || !old) {
		return nil
	}
	if t.PhysicalType() == parquet.Types.Int96 {
		return func(v value) bool { return int96Micros(v) < firstSureTime.UnixMicro() }
	}
	switch l := t.LogicalType().(type) {
	case schema.DateLogicalType:
		return func(v value) bool { return v.number*24*60*60 < firstSureDate.Unix() }
	case schema.TimestampLogicalType:
		first := firstSureTime.UnixMicro()
		if l.TimeUnit() == schema.TimeUnitMillis {
			first = firstSureTime.UnixMilli()
		}
		if l.IsAdjustedToUTC() { // Spark never shifts a time without a zone.
			return func(v value) bool { return v.number < first }
		}
	}
	return nil
}
