# Consumers got other branches, units, names and headers than were sent

**Found by** the independent tests of outside formats, and of faults reported in other systems, the review of the design, and the test of the listed bugs.

**How it showed.** The double 2.0 came back as a long. A count changed with its column's unit. A rescued `example.com/app` was missing. A header's key in Latin-1 had U+FFFD. A `google.protobuf.Value` that held null was unset.

**The cause.** A record is made again from its row, which lacked these facts. Each was guessed.

**The fix.** The row keeps them as [notes](../internal/format/rows/kafka_notes.go), in the column and the form that its nanoseconds have, and its binding keeps the units. Older nodes pass over both, so neither waits for format 6. For an older row, a rescued name is followed through its column's type.
To tag unions of numbers, or to quote rescued names, would have changed what reads give.

**The cost.** About six bytes, before compression, for each value of a union that has several types besides null.

**The tests.** `test_random_records_are_read_and_consumed_as_they_were_sent`, `TestRescuedNamesWithDotsGoBackToTheirPlaces`, and the cases `consumer-gets-another-branch-of-an-avro-union`, `a-new-unit-changes-consumed-records`, `consumer-loses-a-rescued-field-with-a-dot` and `kafka-header-keys-that-are-not-utf8-are-changed`.

**What stays.** A Protobuf decimal's `precision` comes back as its number of digits, which leaves its value equal.
