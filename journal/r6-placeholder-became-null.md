# A new column made a rescued large value null

**Found by** the independent test of faults reported in other systems, and the record of all kinds of client.

**How it showed.** Once a rescued field had a column, its key's next update stored null in both places.

**The cause.** The rescue column was read only for fields without a column, and a null counted as the last value.

**The fix.** A null is never taken for a large value. The rescued value is looked for under each of the column's names, and converted by the event's schema. Without one, the event is a reject.

**The cost.** A source that sends the placeholder for a null too would get rejects. Postgres does not. Oracle's connector may, for LOBs; it was not tried.

**The tests.** `TestARescuedLargeValueIsConvertedForItsNewColumn`, and the case `debezium-loses-a-rescued-large-value-once-it-has-a-column`.
