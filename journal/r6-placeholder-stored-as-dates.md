# Debezium's placeholder was stored as 28 days of 1970

**Found by** the independent tests of outside formats, and of faults reported in other systems.

**How it showed.** An update that left a large `date[]` alone replaced its dates.

**The cause.** Values were converted for their columns before anything looked for placeholders.

**The fix.** [The placeholder is looked for](../internal/format/framed/placeholder.go) in the value as it was sent, and an event keeps a list of the fields that it lacks. The forms now include hex, and arrays of any kind of number.

**The tests.** `TestAPlaceholderIsKnownInEachForm`, `TestDebeziumCopiesEachTypeRightOrMakesRejects`, and the cases `debezium-stores-the-placeholder-of-a-date-array` and `debezium-placeholder-replaces-a-list-of-dates`.

**Not ours.** Debezium sends null for some arrays, and Connect a default for a NULL. A node can't tell those from real values. The manual's example has the settings that prevent both, and the test with real Debezium runs it.
